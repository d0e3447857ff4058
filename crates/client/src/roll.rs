//! Whether an honest validator could be serving this client. Bytes prove nothing until their message is whole, so a liar's
//! look just like those of a slow line. They keep a call open past its timeout only while more validators than can
//! lie sign, again and again, that they are in touch with a quorum.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use switchyard_api::question::Call;
use switchyard_api::{AccountsReply, AccountsRequest, HandoffsRequest};
use tokio::time::{Instant, timeout, timeout_at};

use crate::Client;
use crate::link::Link;

/// An answered roll call holds for the timeout, and at least this long. On a full line it takes seconds.
const LEASE_MIN: Duration = Duration::from_secs(5);
/// How often a call whose bytes are arriving sees to the roll.
pub(crate) const ROLL_INTERVAL: Duration = Duration::from_millis(500);

/// A roll call that is open may fail at any moment, so it excuses a wait only this long at a time.
const OPEN_ROLL_INTERVAL: Duration = Duration::from_millis(25);

/// When a call first sees to the roll: well before a second sender shares its line, and so as to leave it [`LEASE_MIN`].
pub(crate) fn roll_delay(timeout: Duration) -> Duration {
    timeout.saturating_sub(LEASE_MIN).max(ROLL_INTERVAL).min(timeout / 4)
}

/// All calls share one roll call.
#[derive(Default)]
pub(crate) struct Roll {
    is_open: bool,
    answered_at: Option<Instant>,
    failed_at: Option<Instant>,
}

impl Client {
    /// Opens the roll's connections before the first long answer is asked for. Once that fills a slow line, a handshake
    /// loses packets until its time is up.
    pub(crate) async fn connect_for_roll(&self) {
        let (links, until) = (self.other_links(), Instant::now() + roll_delay(self.timeout));
        let greet = |link: &Arc<Link>| {
            let (mut api, request) =
                (link.api.clone(), HandoffsRequest { known_epoch: u64::MAX, ..Default::default() });
            async move { api.get_handoffs(request).await.is_ok() }
        };
        let connect = || async {
            if links.iter().filter(|link| link.line.has_been_heard()).count() < self.witnesses() {
                timeout_at(until, enough(links.iter().map(greet).collect(), self.witnesses())).await.ok();
            }
        };
        // The first call may have a longer timeout than this one.
        timeout_at(until, self.shared.roll_connected.get_or_init(connect)).await.ok();
    }

    /// The latest end for a wait that `began` then, whatever bytes arrive. It calls the roll if that is due.
    pub(crate) fn attended_until(&self, began: Instant) -> Instant {
        if self.only.is_some() {
            return began + self.overtime_for_one;
        }
        let (lease, roll) = (self.timeout.max(LEASE_MIN), &mut *self.shared.roll.lock());
        let is_past = |time: Option<Instant>, span| time.is_none_or(|time| time.elapsed() >= span);
        if !roll.is_open
            && began.elapsed() >= roll_delay(self.timeout)
            && is_past(roll.answered_at, lease / 3)
            && is_past(roll.failed_at, ROLL_INTERVAL)
        {
            roll.is_open = true;
            // On the call's own connections, it would wait behind the very answer whose wait it is to allow.
            let (outcome, call) =
                (self.shared.roll.clone(), call(self.other_links().to_vec(), self.witnesses()));
            tokio::spawn(async move {
                let is_answered = timeout(lease, call).await == Ok(true);
                let roll = &mut *outcome.lock();
                *if is_answered { &mut roll.answered_at } else { &mut roll.failed_at } = Some(Instant::now());
                roll.is_open = false;
            });
        }
        match roll.answered_at.max(Some(began)) {
            heard_at if roll.failed_at > heard_at => began + self.timeout,
            Some(heard_at) if roll.is_open => (heard_at + lease).min(Instant::now() + OPEN_ROLL_INTERVAL),
            heard_at => heard_at.unwrap_or(began) + lease,
        }
    }
}

/// A validator gives its latest state only after it has heard from a quorum.
async fn call(links: Vec<Arc<Link>>, witnesses: usize) -> bool {
    let latest = || Call::GetAccounts(AccountsRequest { without_proofs: true, ..AccountsRequest::default() });
    let calls = links.iter().map(|link| link.witness::<AccountsReply>(latest()).map(|reply| reply.is_ok()));
    enough(calls.collect(), witnesses).await
}

/// Whether `needed` of the calls succeed.
async fn enough(mut open: FuturesUnordered<impl Future<Output = bool>>, needed: usize) -> bool {
    let mut good = 0;
    while good < needed && good + open.len() >= needed {
        good += usize::from(open.next().await == Some(true));
    }
    good == needed
}
