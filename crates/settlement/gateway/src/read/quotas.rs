//! Shares the reads among their kinds and among connections.
//!
//! 1. Each kind of read has its own quota, so a flood of one kind leaves the others alone.
//! 2. Within a kind, a connection's reads queue behind each other, and only the first books a turn. So the connections
//!    take turns.
//! 3. They take turns at the threads in the same way.
//! 4. A fixed number of a connection's reads of each kind wait out a backlog. Only those beyond it are soon answered `busy`.
//! 5. A long reply is made only once the connection's earlier ones have nearly left, so none is made in vain for want of room.
//!    The reads of rule 4 wait for that as long as those replies keep leaving, however slow the machine or the uplink is.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_api::{Cause, READS_IN_FLIGHT_MAX, Refusal};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::turns::Source;
use crate::context::Context;
use crate::limits::*;
use crate::room::Caller;

/// Rule 4 counts a read of more than about a thousand items as several.
const TURNS_PER_READ_IN_FLIGHT: usize = 65;
const TOO_MANY: &str = "too many reads are waiting on this connection";

#[derive(Clone, Copy)]
pub enum Quota {
    Balances,
    ProvedBalances,
    Outcomes,
    Receipts,
    Blocks,
    /// Each institution asks once for each commit.
    Rows,
    /// Observers' downloads.
    Fetches,
    Status,
    /// Receipts wait for them after a switch.
    Handoffs,
    /// One proof of freshness may be what thousands of a client's calls wait for.
    Proofs,
    Decisions,
    /// Names, holds, currencies and signatures, for which payments may be waiting.
    Other,
}

pub const QUOTAS: usize = Quota::Other as usize + 1;

impl Quota {
    pub(super) const ALL: [Self; QUOTAS] = {
        use Quota::*;
        [
            Balances,
            ProvedBalances,
            Outcomes,
            Receipts,
            Blocks,
            Rows,
            Fetches,
            Status,
            Handoffs,
            Proofs,
            Decisions,
            Other,
        ]
    };

    pub(super) fn per_second(self) -> u32 {
        match self {
            Self::Fetches => FETCHES_PER_SECOND_MAX,
            Self::Rows => ROWS_READS_PER_SECOND_MAX,
            Self::Status => STATUS_READS_PER_SECOND_MAX,
            Self::Handoffs => HANDOFF_READS_PER_SECOND_MAX,
            Self::Decisions => DECISIONS_PER_SECOND_MAX,
            _ => READS_PER_SECOND_MAX,
        }
    }
}

/// One connection's queues.
#[derive(Default)]
pub struct Lanes([Lane; QUOTAS]);

struct Lane {
    in_flight: Semaphore,
    booking: Semaphore,
    long_reply: Semaphore,
    /// When the last one began to be made.
    long_reply_at: Mutex<Option<Instant>>,
    /// For a read that keeps the disk busy for long.
    long_work: Semaphore,
    /// By source.
    jobs: [Semaphore; Source::COUNT],
}

impl Default for Lane {
    fn default() -> Self {
        Self {
            in_flight: Semaphore::new(READS_IN_FLIGHT_MAX),
            booking: Semaphore::new(1),
            long_reply: Semaphore::new(1),
            long_reply_at: Mutex::default(),
            long_work: Semaphore::new(1),
            jobs: std::array::from_fn(|_| Semaphore::new(CONNECTION_JOBS_MAX)),
        }
    }
}

/// A read that has been let in.
pub struct Turn<'a> {
    pub context: &'a Arc<Context>,
    pub caller: &'a Caller,
    lane: &'a Lane,
    /// How long it waits in any one queue.
    patience: Duration,
    in_flight: Option<SemaphorePermit<'a>>,
    _open: SemaphorePermit<'a>,
}

impl Context {
    /// Waits until `caller` may make a read that counts as `weight` reads.
    pub(crate) async fn turn<'a>(
        self: &'a Arc<Self>,
        caller: &'a Caller,
        quota: Quota,
        weight: usize,
    ) -> Result<Turn<'a>, Refusal> {
        let lane = &caller.lanes.0[quota as usize];
        let in_flight =
            lane.in_flight.try_acquire_many(weight.div_ceil(TURNS_PER_READ_IN_FLIGHT) as u32).ok();
        let patience = if in_flight.is_some() { READ_PATIENCE } else { READ_WAIT_MAX };
        let _first = self.queue_for(&lane.booking, patience).await?;
        let open = self.turns.quotas[quota as usize].turn(self, weight, patience).await?;
        Ok(Turn { context: self, caller, lane, patience, in_flight, _open: open })
    }

    pub(super) async fn queue_for<'a>(
        &self,
        queue: &'a Semaphore,
        patience: Duration,
    ) -> Result<SemaphorePermit<'a>, Refusal> {
        let place = timeout(patience, queue.acquire()).await.ok().and_then(Result::ok);
        place.ok_or_else(|| self.refusal(Cause::Busy, TOO_MANY))
    }
}

impl Turn<'_> {
    /// A connection does one long read of each kind at a time, and none that has begun is refused for the sake of the next.
    pub async fn begin_long_work(&self, subject: &str) -> Result<SemaphorePermit<'_>, Refusal> {
        let busy = |_| {
            self.context
                .refusal(Cause::Busy, format!("too many reads of {subject} are waiting on this connection"))
        };
        self.context.queue_for(&self.lane.long_work, READ_WAIT_MAX).await.map_err(busy)
    }

    /// Rule 5, for a reply of about so many `bytes`. Keep the result until the reply is made.
    pub async fn begin_reply(&self, bytes: usize) -> Result<Option<SemaphorePermit<'_>>, Refusal> {
        if bytes <= SHORT_REPLY_BYTES_MAX {
            return Ok(None);
        }
        let making = self.queue_for_long_reply().await?;
        let left = async {
            while self.caller.unsent_bytes.load(Relaxed) > UNSENT_REPLIES_BYTES_MAX {
                sleep(LAG_POLL_INTERVAL).await;
            }
        };
        let busy = |_| self.context.refusal(Cause::Busy, "too many replies are unread on this connection");
        timeout(self.patience, left).await.map_err(busy)?;
        *self.lane.long_reply_at.lock() = Some(Instant::now());
        Ok(Some(making))
    }

    async fn queue_for_long_reply(&self) -> Result<SemaphorePermit<'_>, Refusal> {
        let (mut place, mut since) = (pin!(self.lane.long_reply.acquire()), Instant::now());
        loop {
            if let Ok(place) = timeout_at(since + self.patience, &mut place).await {
                return Ok(place.expect("the queue is never closed"));
            }
            let moved_at =
                self.lane.long_reply_at.lock().filter(|at| *at > since && self.in_flight.is_some());
            since = moved_at.ok_or_else(|| self.context.refusal(Cause::Busy, TOO_MANY))?;
        }
    }

    /// As [`Context::read`], under rule 3.
    pub async fn read<T: Send + 'static>(
        &self,
        source: Source,
        read: impl Fn(&Context) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        self.context.read_behind(Some((&self.lane.jobs[source as usize], self.patience)), source, read).await
    }
}
