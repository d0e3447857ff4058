//! Sees to it that each bank has all the notices that were sent to it, for as long as they are kept.
//!
//! An acknowledgement does not end that duty, since the bank may lose its database, or promote a standby that lags. So each bank has a
//! worker, which delivers what the bank lacks and keeps asking it about the rest. No refusal is final, since directories change.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use switchyard_client::now;
use switchyard_iso20022::notice::Notice;
use switchyard_types::{AccountId, Digest, Timestamp, encode};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::queue::Queue;
use super::store::{Cursor, Kept, State};
use crate::iso::courier::{NOTICE_CHECK_PATH, NOTICE_PATH};
use crate::problem::{Kind, Result};
use crate::service::Adapter;

const LOOK_INTERVAL: Duration = Duration::from_millis(500);
const DELIVERIES_AT_ONCE: usize = 16;
/// A check costs either side one short call, and the validators nothing.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// An adapter of release 0.9.0 refuses every check.
const CHECK_INTERVAL_MAX: Duration = Duration::from_secs(30);
pub(super) const CHECKED_NOTICES_MAX: usize = 256;

/// By the receiving bank's BIC.
pub(super) type Queues = Mutex<BTreeMap<String, Arc<Mutex<Queue>>>>;

impl Adapter {
    /// For as long as the adapter is no standby. The workers end with it.
    pub(in crate::iso) async fn keep_delivering_notices(self: &Arc<Self>) -> Infallible {
        let (mut reached, mut workers) = (Cursor::default(), JoinSet::new());
        self.iso.notices.queues.lock().clear();
        loop {
            if self.queue_notices(&mut reached, &mut workers).await != Ok(true) {
                sleep(LOOK_INTERVAL).await;
            }
            assert!(workers.try_join_next().is_none(), "a task has panicked");
            tokio::task::yield_now().await;
        }
    }

    /// How many sent notices each bank lacks. A standby answers for none.
    pub fn undelivered_notices(&self) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::from_iter(self.iso.directory().banks().map(|bank| (bank.bic.clone(), 0)));
        if self.require_active().is_ok() {
            let queues = self.iso.notices.queues.lock();
            counts.extend(queues.iter().map(|(bank, queue)| (bank.clone(), queue.lock().count_lacking())));
        }
        counts
    }

    /// Brings the queues up to the next rows of the store. False if there are none.
    async fn queue_notices(
        self: &Arc<Self>,
        reached: &mut Cursor,
        workers: &mut JoinSet<Infallible>,
    ) -> Result<bool> {
        let page = self.iso.notices.store.page(None, *reached)?;
        let Some(last) = page.last().map(|row| row.place) else { return Ok(false) };
        self.await_records().await?;
        for row in page.into_iter().filter(|row| row.state != State::Received) {
            let Ok(notice) = self.read_notice(row.kept.message).await else { continue };
            let bank = self.iso.bic_or_name(&notice.receiver);
            let begin = || {
                let (adapter, bank, queue) = (self.clone(), bank.clone(), Arc::<Mutex<Queue>>::default());
                workers.spawn({
                    let queue = queue.clone();
                    async move {
                        tokio::select! {
                            never = adapter.keep_sending(&queue) => never,
                            never = adapter.keep_asking(&bank, &queue) => never,
                        }
                    }
                });
                queue
            };
            let queue = self.iso.notices.queues.lock().entry(bank.clone()).or_insert_with(begin).clone();
            match row.state {
                State::Sent => queue.lock().note_taken(row.kept.digest, row.time),
                _ => queue.lock().note_lacking(row.kept.digest, Instant::now()),
            }
        }
        *reached = last;
        Ok(true)
    }

    async fn keep_sending(&self, queue: &Mutex<Queue>) -> Infallible {
        loop {
            let due = queue.lock().due(Instant::now(), DELIVERIES_AT_ONCE);
            if due.is_empty() {
                sleep(LOOK_INTERVAL).await;
            }
            let tries = due.into_iter().map(async |digest| {
                let taken = match self.iso.notices.store.sent(digest) {
                    Ok(None) => return queue.lock().forget(digest),
                    Ok(Some(kept)) => self.try_notice(kept, self.options.timeout).await,
                    Err(problem) => Err(problem),
                };
                match taken {
                    Ok(true) => queue.lock().note_taken(digest, now()),
                    taken => queue.lock().note_try(digest, taken.is_ok(), Instant::now()),
                }
            });
            join_all(tries).await;
            tokio::task::yield_now().await;
        }
    }

    async fn keep_asking(&self, bank: &str, queue: &Mutex<Queue>) -> Infallible {
        let mut pause = CHECK_INTERVAL;
        loop {
            sleep(pause).await;
            pause = match self.in_time(self.check_notices(bank, queue)).await {
                // A bank that has lost some may have lost all.
                Ok(true) => Duration::ZERO,
                Ok(false) => CHECK_INTERVAL,
                Err(_) => (2 * pause).clamp(CHECK_INTERVAL, CHECK_INTERVAL_MAX),
            };
        }
    }

    /// Asks the bank about some notices that it has taken. True if it lacks any.
    async fn check_notices(&self, bank: &str, queue: &Mutex<Queue>) -> Result<bool> {
        let store = &self.iso.notices.store;
        let asked = queue.lock().next_to_check(CHECKED_NOTICES_MAX, |time| store.may_have_dropped(time));
        if asked.is_empty() {
            return Ok(false);
        }
        let courier = self.courier_to(bank)?;
        let answer = courier.ask(NOTICE_CHECK_PATH, encode(&asked).into(), CHECKED_NOTICES_MAX).await?;
        let lacks = answer.ok_or_else(|| Kind::Unsupported.because("the bank's adapter takes no checks"))?;
        let lost = Vec::from_iter(asked.iter().zip(lacks).filter(|(_, lacks)| *lacks == 1));
        for ((digest, _), _) in &lost {
            queue.lock().note_lacking(*digest, Instant::now());
        }
        if !lost.is_empty() {
            tracing::warn!("{bank} lacks {} notices that it had taken, and gets them again", lost.len());
        }
        Ok(!lost.is_empty())
    }

    /// The receiver's side of a check: a byte for each notice, which is 1 if it is to be delivered again.
    pub(super) fn lacking_notices(&self, asked: Vec<(Digest, Timestamp)>) -> Result<Vec<u8>> {
        self.require_active()?;
        let store = &self.iso.notices.store;
        let lacks =
            |(digest, taken)| Ok((!store.may_have_dropped(taken) && !store.has_received(digest)?).into());
        asked.into_iter().map(lacks).collect()
    }

    /// Tries to deliver a stored notice, and stores the result. False if the other adapter has refused it.
    pub(super) async fn try_notice(&self, kept: Kept, patience: Duration) -> Result<bool> {
        let silence = |_| Err(Kind::Unknown.because("the other bank's adapter has not answered"));
        let taken =
            match tokio::time::timeout(patience, self.post_notice(&kept)).await.unwrap_or_else(silence) {
                Err(problem) if problem.kind.is_refusal() => Ok(false),
                taken => taken,
            };
        self.iso.notices.store.note(kept, taken == Ok(true)).await.and(taken)
    }

    async fn post_notice(&self, kept: &Kept) -> Result<bool> {
        self.tenure().await?;
        let notice = self.read_notice(kept.message.clone()).await?;
        loop {
            let courier = self.courier_to(&notice.receiver)?;
            let account = self.signing_account(&notice, kept.account).await?;
            let signing = self.sign_notice(account, kept.digest).await?;
            let is_taken = courier.post(NOTICE_PATH, encode(&(&signing, &kept.message)).into()).await;
            if is_taken || self.present_key(account).await?.public == signing.key {
                return Ok(is_taken);
            }
        }
    }

    /// Only an account that the sender has today counts. It has sent the notice for the `stored` one.
    async fn signing_account(&self, notice: &Notice, stored: AccountId) -> Result<AccountId> {
        let directory = self.iso.directory();
        let bank = directory.bank(&notice.sender)?;
        if bank.has(stored) {
            return Ok(stored);
        }
        let mut present = Vec::from_iter(bank.history.accounts.keys().filter(|account| bank.has(**account)));
        // The name may be another bank's by now.
        present.retain(|_| directory.may_have_used(&bank.bic, stored));
        for account in present {
            match self.present_key(*account).await {
                Err(problem) if problem.kind == Kind::WrongKey => {}
                key => return key.map(|_| *account),
            }
        }
        Err(Kind::Forbidden.because(format!("adapter.toml lists no key of an account of {}", bank.bic)))
    }
}
