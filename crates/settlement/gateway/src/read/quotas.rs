//! Shares the reads among their kinds and among connections.
//!
//! 1. Each kind of read has its own quota, so a flood of one kind leaves the others alone.
//! 2. Within a kind, a connection's reads queue behind each other, and only the first books a turn. So the connections
//!    take turns, and only one that asks for more than its share is answered `busy`.
//! 3. They take turns at the threads in the same way.

use std::sync::Arc;

use switchyard_api::{Cause, Refusal};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use super::turns::Source;
use crate::context::Context;
use crate::limits::*;
use crate::room::Caller;

#[derive(Clone, Copy)]
pub enum Quota {
    Balances,
    ProvedBalances,
    Outcomes,
    Receipts,
    Blocks,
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
    booking: Semaphore,
    /// For a read that keeps the disk busy for long.
    long_work: Semaphore,
    /// By source.
    jobs: [Semaphore; Source::COUNT],
}

impl Default for Lane {
    fn default() -> Self {
        Self {
            booking: Semaphore::new(1),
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
        let _first = self.queue_for(&lane.booking).await?;
        let _open = self.turns.quotas[quota as usize].turn(self, weight).await?;
        Ok(Turn { context: self, caller, lane, _open })
    }

    pub(super) async fn queue_for<'a>(&self, queue: &'a Semaphore) -> Result<SemaphorePermit<'a>, Refusal> {
        let place = timeout(READ_WAIT_MAX, queue.acquire()).await.ok().and_then(Result::ok);
        place.ok_or_else(|| self.refusal(Cause::Busy, "too many reads are waiting on this connection"))
    }
}

impl Turn<'_> {
    /// A connection does one long read of each kind at a time, and none that has begun is refused for the sake of the next.
    pub async fn begin_long_work(&self, subject: &str) -> Result<SemaphorePermit<'_>, Refusal> {
        let busy = |_| {
            self.context
                .refusal(Cause::Busy, format!("too many reads of {subject} are waiting on this connection"))
        };
        self.context.queue_for(&self.lane.long_work).await.map_err(busy)
    }

    /// As [`Context::read`], under rule 3.
    pub async fn read<T: Send + 'static>(
        &self,
        source: Source,
        read: impl Fn(&Context) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> Result<T, Refusal> {
        self.context.read_behind(Some(&self.lane.jobs[source as usize]), source, read).await
    }
}
