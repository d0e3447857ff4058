//! Whether an answer comes from the chain that stands. A chain that a recovery gave up has true certificates, so a
//! liar could show its receipts and blocks to a client that has not heard of that recovery.
//!
//! So nothing is shown unless enough validators have said, within the last second, which recoveries there
//! are. No block's time spares a read that question, since this machine's clock may be off the chain's by any amount.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use switchyard_api::question::Call;
use switchyard_api::{Cause, HandoffsReply, HandoffsRequest};
use switchyard_types::*;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::link::Link;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::Setback;
use crate::{Client, Error, now};

/// No recovery is decided and carried out in less.
const RECOVERY_MIN: Duration = Duration::from_secs(1);
/// A receipt that takes longer is asked about. Under load many take over a second, and a question is more load.
const RECEIPT_DELAY_MAX: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Of a call's timeout. Were the whole spent waiting for a turn, thousands of calls would each ask as they gave up.
const TURN_WAIT_SHARE: f64 = 0.9;

/// Calls take turns to ask, and share the answer.
#[derive(Default)]
pub(crate) struct Witnessed {
    turn: Mutex<()>,
    /// When the witnesses were last asked, and the height that they had all reached. It wakes all that wait at once,
    /// since a lock passes on only once in each round of a busy runtime.
    word: watch::Sender<Option<(Instant, Height)>>,
}

/// The newest recovery that a client knew when it asked for a proof.
#[derive(Clone, Copy)]
pub(crate) struct Asking(Option<Round>);

/// Whether no recovery fits between `time` and now, by this machine's clock.
pub(crate) fn is_present(time: Timestamp) -> bool {
    let now = now();
    (now - time).max(time - now) <= RECOVERY_MIN
}

/// Whether `time` lies within a call that `began` then, and so lately that the call has not waited through a recovery.
pub(crate) fn is_lately_in_call(began: Timestamp, time: Timestamp) -> bool {
    let now = now();
    began - time <= RECOVERY_MIN && now - time <= RECEIPT_DELAY_MAX && time - now <= RECOVERY_MIN
}

impl Client {
    pub(crate) fn asking(&self) -> Asking {
        Asking(self.shared.chain.newest_recovery())
    }

    pub(crate) fn has_news(&self, asking: Asking) -> bool {
        self.shared.chain.newest_recovery() != asking.0
    }

    /// Whether the block at `height`, which was proved after `asking`, stands. If not, the client has learnt of a
    /// recovery since, and must ask again. `made` is the block's time, if that is known.
    pub(crate) async fn stands(
        &self,
        height: Height,
        made: Option<Timestamp>,
        asking: Asking,
    ) -> Result<bool, Error> {
        if self.witnesses() == 1 || height == Height(0) {
            return Ok(true);
        }
        Box::pin(self.hear_witnesses(height, made.is_some_and(is_present), asking)).await
    }

    /// Repeats `ask` until its answer stands. `place` gives the newest block that the answer rests on.
    pub(crate) async fn standing<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ask: impl Fn() -> F,
        place: impl Fn(&T) -> &Header,
    ) -> Result<T, Error> {
        loop {
            let (asking, answer) = (self.asking(), ask().await?);
            let &Header { height, time, .. } = place(&answer);
            if self.stands(height, Some(time), asking).await? {
                return Ok(answer);
            }
        }
    }

    /// Among so many is an honest one that has sealed any recovery. It is not enough that one is honest, since liars can
    /// keep a validator that has missed a recovery from hearing of it.
    fn attesters(&self) -> usize {
        let committee = self.network().committee();
        let may_have_missed = committee.size() - committee.quorum(FaultModel::Byzantine);
        match self.epochs().current().model {
            FaultModel::Byzantine => may_have_missed + self.witnesses(),
            FaultModel::Crash => self.witnesses().max(may_have_missed + 1),
        }
    }

    /// A block that `is_new` may be beyond the height that the witnesses had a moment ago.
    async fn hear_witnesses(&self, height: Height, is_new: bool, asking: Asking) -> Result<bool, Error> {
        let has_news = || self.has_news(asking);
        let (began, deadline) = (Instant::now(), Instant::now() + self.timeout);
        let covers = |(asked_at, reached)| asked_at + RECOVERY_MIN >= began && (is_new || reached >= height);
        let unconfirmed = |cause: &dyn Display| Error::Unavailable {
            detail: format!("too few validators say that no recovery has undone block {height}: {cause}"),
        };
        let Witnessed { turn, word } = &self.shared.witnessed;
        let mut words = word.subscribe();
        let _turn = tokio::select! {
            biased;
            _ = words.wait_for(|word| word.is_some_and(covers)) => return Ok(!has_news()),
            turn = timeout(self.timeout.mul_f64(TURN_WAIT_SHARE), turn.lock()) => {
                turn.map_err(|_| unconfirmed(&"an earlier question is still open"))?
            }
        };
        while !has_news() && !word.borrow().is_some_and(covers) {
            let client = Self { is_bulk: false, ..self.with_timeout(deadline - Instant::now()) };
            let plan = Plan { kind: Kind::Read, prefer: None, width: self.attesters(), queues: false };
            let (asked_at, mut reached) = (Instant::now(), Vec::new());
            let judge = |its_height| {
                reached.push(its_height);
                match self.attesters().saturating_sub(reached.len()) {
                    0 => Verdict::Done(reached.iter().copied().min()),
                    more => Verdict::Needs(more),
                }
            };
            match client.race(plan, |validator| witness(client.link(validator).clone(), height), judge).await
            {
                Ok(lowest) => _ = word.send_replace(lowest.map(|lowest| (asked_at, lowest))),
                Err(_) if has_news() || Instant::now() + RETRY_PAUSE < deadline => sleep(RETRY_PAUSE).await,
                Err(error) => return Err(unconfirmed(&error)),
            }
        }
        Ok(!has_news())
    }
}

/// The validator's height, if that is at least `height`. The client then knows every recovery that it does.
async fn witness(link: Arc<Link>, height: Height) -> Result<Height, Setback> {
    let reply: HandoffsReply = link
        .witness(Call::GetHandoffs(HandoffsRequest { known_epoch: u64::MAX, ..Default::default() }))
        .await?;
    let is_known = || {
        let is_it = |known: &Header| known.hash().0 == *reply.newest_recovery;
        reply.newest_recovery.is_empty() || link.chain.recoveries().iter().any(is_it)
    };
    if !is_known() {
        link.chain.take_recovery(&link.api).await?;
    }
    if !is_known() {
        return Err(Setback::lie("it names a recovery that it does not prove"));
    }
    if reply.unconfirmed || reply.height < height.0 {
        return Err(Setback::refused(Cause::Behind, "it does not know that block to stand"));
    }
    Ok(Height(reply.height))
}
