//! How many reads run, how often and where.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_api::{Cause, Refusal};
use switchyard_ledger::{Ledger, ReadError};
use switchyard_limits::Debt;
use switchyard_replica::AnyLedger;
use switchyard_types::Height;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::quotas::{QUOTAS, Quota};
use super::uplink::UplinkShare;
use crate::containment::PANICKED;
use crate::context::Context;
use crate::limits::*;
use crate::places::{Place, Places};
use crate::proxy::Ration;
use crate::room::Caller;
use crate::stored::behind;
use crate::usage::{Usage, Work};

/// Calls may come this much ahead of an even pace without waiting.
const BURST: Duration = Duration::from_millis(50);

pub struct Turns {
    pub(super) quotas: [ReadLimiter; QUOTAS],
    /// When a block was last asked for, to close a period.
    pub(super) closed_at: Mutex<Option<Instant>>,
    pub uplink: UplinkShare,
    pub(super) followers: Places,
    /// Apart from the streams, since the reader of a stream needs digests to check it.
    pub(super) digests: Places,
    threads: [Arc<Semaphore>; Source::COUNT],
    /// Those who are beyond their ration queue here first. So others wait only for the jobs that are running.
    overdrawn: [Arc<Semaphore>; Source::COUNT],
    old_state: Semaphore,
}

/// Each has threads of its own.
#[derive(Clone, Copy)]
pub enum Source {
    Ledger,
    /// A block for the [cache](super::cache).
    Lookup,
    /// The history, for a stream or its digest.
    Follower,
    /// The check of a decision to recover.
    Decision,
    Disk,
}

impl Source {
    pub const COUNT: usize = Self::Disk as usize + 1;
}

impl Turns {
    pub fn new() -> Self {
        let threads = || {
            [LEDGER_READS_MAX, LOOKUP_READS_MAX, FOLLOWER_READS_MAX, DECISION_CHECKS_MAX, DISK_READS_MAX]
                .map(|count| Arc::new(Semaphore::new(count)))
        };
        Self {
            quotas: Quota::ALL.map(|quota| ReadLimiter::new(quota.per_second())),
            closed_at: Mutex::default(),
            uplink: UplinkShare::new(),
            followers: Places::new(FOLLOWERS_MAX),
            digests: Places::new(FOLLOWERS_MAX),
            threads: threads(),
            overdrawn: threads(),
            old_state: Semaphore::new(DISK_READS_MAX - 1),
        }
    }

    async fn thread(&self, source: Source, usage: Option<Arc<Usage>>) -> Thread {
        let acquire = async |queues: &[Arc<Semaphore>]| {
            queues[source as usize].clone().acquire_owned().await.expect("the queue is never closed")
        };
        let is_overdrawn = || usage.as_ref().is_some_and(|its| its.is_overdrawn(Work::Jobs));
        if !is_overdrawn() {
            let place = acquire(&self.threads).await;
            // Its earlier jobs have been charged while it waited.
            if !is_overdrawn() {
                return Thread { charged: usage, _places: (place, None) };
            }
        }
        let behind = acquire(&self.overdrawn).await;
        Thread { charged: None, _places: (acquire(&self.threads).await, Some(behind)) }
    }
}

/// The right to run one job.
struct Thread {
    /// Its caller, if that has gone first.
    charged: Option<Arc<Usage>>,
    _places: (OwnedSemaphorePermit, Option<OwnedSemaphorePermit>),
}

/// A limit that delays calls before it refuses them: a client that asks in a loop is slowed, where quick
/// refusals would only make it ask faster.
pub struct ReadLimiter {
    interval: Duration,
    debt: Mutex<Debt<Instant>>,
    open: Semaphore,
}

impl ReadLimiter {
    fn new(per_second: u32) -> Self {
        let interval = Duration::from_secs(1) / per_second;
        Self { interval, debt: Debt::none(Instant::now()).into(), open: Semaphore::new(READS_OPEN_MAX) }
    }

    /// Waits for `weight` turns. The read is open until the result is dropped.
    pub async fn turn(
        &self,
        context: &Context,
        weight: usize,
        patience: Duration,
    ) -> Result<SemaphorePermit<'_>, Refusal> {
        let busy = || context.refusal(Cause::Busy, "too many reads are waiting");
        let open = self.open.try_acquire().map_err(|_| busy())?;
        let now = Instant::now();
        let turn = self.book(now, weight as u32, patience).ok_or_else(busy)?;
        if turn > now + BURST {
            sleep_until(turn - BURST).await;
        }
        Ok(open)
    }

    /// Makes later calls wait for work that has been done already.
    pub fn charge(&self, weight: usize) {
        self.debt.lock().charge(Instant::now(), self.interval * weight as u32);
    }

    fn book(&self, now: Instant, weight: u32, patience: Duration) -> Option<Instant> {
        let mut debt = self.debt.lock();
        let wait = Some(debt.owed(now)).filter(|wait| *wait <= patience)?;
        debt.charge(now, self.interval * weight);
        Some(now + wait)
    }
}

impl Context {
    pub(super) fn place_among(&self, places: &Places, caller: &Caller) -> Result<Place, Refusal> {
        places.take(caller).ok_or_else(|| self.refusal(Cause::Busy, "too many clients follow this validator"))
    }

    /// A state that the ledger has forgotten is rebuilt from the disk, which takes far longer than other reads.
    pub(super) async fn turn_for_old_state(&self) -> Result<SemaphorePermit<'_>, Refusal> {
        let turn = timeout(READ_WAIT_MAX, self.turns.old_state.acquire()).await.ok().and_then(Result::ok);
        turn.ok_or_else(|| self.refusal(Cause::Busy, "too many reads of old balances are waiting"))
    }

    /// Refuses a height that the validator has not reached.
    pub(super) fn require(&self, height: Height) -> Result<(), Refusal> {
        let newest = self.view.height();
        if height <= newest { Ok(()) } else { Err(behind(newest)) }
    }

    /// Waits for a height that the ledger or the log has a moment before the view.
    pub(super) async fn catch_up(&self, height: Height) -> Result<(), Refusal> {
        timeout(LAG_WAIT_MAX, self.view.reached(height)).await.map_err(|_| behind(self.view.height()))
    }

    /// Holds the ledger's lock for one short `read`, so it belongs within [`Self::read`].
    pub(super) fn with_ledger<T>(
        &self,
        read: impl FnOnce(&Ledger) -> Result<T, ReadError>,
    ) -> Result<T, Refusal> {
        self.sources.reader.ledger().read().live().and_then(read).map_err(|error| match error {
            ReadError::Behind { certified } => behind(certified),
            ReadError::Forgotten { oldest } => Refusal::new(Cause::Pruned, oldest.0, error.to_string()),
        })
    }

    /// Reads each of `items`, and lets execution have the ledger in between. It belongs within [`Self::read`].
    pub(crate) fn each_from_ledger<I, T, E>(
        &self,
        items: &[I],
        mut read: impl FnMut(&AnyLedger, &I) -> Result<T, E>,
    ) -> Result<Vec<T>, E> {
        let mut found = Vec::with_capacity(items.len());
        while found.len() < items.len() {
            let (ledger, since) = (self.sources.reader.ledger().read(), std::time::Instant::now());
            for item in &items[found.len()..] {
                found.push(read(&ledger, item)?);
                if since.elapsed() >= LEDGER_HOLD_MAX {
                    break;
                }
            }
        }
        Ok(found)
    }

    /// Runs `read` on another thread, and again for a while if its source has not reached the view.
    pub(crate) async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        source: Source,
        read: impl Fn(&Self) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        self.read_behind(None, source, read).await
    }

    /// The same, with a place in `queue` for each try, for which it waits so long.
    pub(super) async fn read_behind<T: Send + 'static>(
        self: &Arc<Self>,
        queue: Option<(&Semaphore, Duration)>,
        source: Source,
        read: impl Fn(&Self) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        let (read, deadline) = (Arc::new(read), Instant::now() + LAG_WAIT_MAX);
        loop {
            let place = match queue {
                Some((queue, patience)) => Some(self.queue_for(queue, patience).await?),
                None => None,
            };
            let thread = self.turns.thread(source, Usage::current()).await;
            let (context, read, ration) = (self.clone(), read.clone(), Ration::current());
            let job = move || {
                let (began, result) = (Instant::now(), context.contain(|| read(&context)));
                let result = result.unwrap_or_else(|| Err(context.refusal(Cause::Busy, PANICKED)));
                ration.inspect(|ration| ration.charge(began.elapsed()));
                thread.charged.iter().for_each(|usage| usage.charge(Work::Jobs, began.elapsed()));
                // Nobody is charged for a result until its caller takes it, so it keeps its place until then.
                (result, thread)
            };
            let result = match source {
                Source::Ledger => self.threads.on_ledger_thread(job).await.ok(),
                _ => self.threads.readers.spawn_blocking(job).await.ok(),
            };
            let (result, _) = result.ok_or_else(|| self.stopping())?;
            match result {
                Err(refusal) if refusal.cause() == Cause::Behind && Instant::now() < deadline => drop(place),
                result => return result,
            }
            sleep(LAG_POLL_INTERVAL).await;
        }
    }

    pub(super) fn stopping(&self) -> Refusal {
        self.refusal(Cause::Behind, "this validator is stopping")
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test]
    async fn a_caller_within_its_ration_waits_only_for_the_running_job_of_one_beyond_it() {
        let (turns, flooder) = (Turns::new(), Usage::new());
        let queue = |usage| Box::pin(turns.thread(Source::Decision, Some(usage)));
        let task = &mut std::task::Context::from_waker(Waker::noop());
        let running = queue(flooder.clone()).await;
        let mut flood = Vec::from_iter((0..20).map(|_| queue(flooder.clone())));
        assert!(flood.iter_mut().all(|job| job.as_mut().poll(task).is_pending()));
        let mut other = queue(Usage::new());
        assert!(other.as_mut().poll(task).is_pending());

        flooder.charge(Work::Jobs, Duration::from_secs(3600));
        drop(running);

        assert!(flood.iter_mut().all(|job| job.as_mut().poll(task).is_pending()));
        assert!(other.as_mut().poll(task).is_ready());
    }
}
