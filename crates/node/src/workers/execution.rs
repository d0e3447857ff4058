//! The three threads that execute: the `preparer` decodes, the `executor` decides, and the `hasher` makes the headers.
//!
//! Jobs pass them in order. A small proposal that finds all three idle is not worth waking them all, so the executor does
//! the whole of it. See journal/decisions/three-stages-of-execution.md.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::mpsc::Sender;
use std::time::Instant;

use switchyard_engine::{Input, LedgerJob};
use switchyard_replica::{Decided, DownloadInput, Executor, Memory, PreparedJob, Preparer, Reader};

use super::room::{Lease, Room};
use super::{Job, Worker};
use crate::monitor::Stage;

/// That is about a millisecond of work.
const SMALL_BYTES_MAX: usize = 48 << 10;

/// How many jobs have begun a part of the way, and not ended it.
#[derive(Clone, Default)]
struct Backlog(Arc<AtomicUsize>);

impl Backlog {
    fn is_empty(&self) -> bool {
        self.0.load(Acquire) == 0
    }

    fn begin(&self) {
        self.0.fetch_add(1, AcqRel);
    }

    fn end(&self) {
        self.0.fetch_sub(1, AcqRel);
    }
}

pub struct Pipeline {
    preparer: Sender<Job<LedgerJob>>,
    unprepared: Backlog,
    unanswered: Backlog,
    /// A proposal from the preparer comes with its lease. The hasher gets just those.
    executor: Sender<(Job<PreparedJob>, Option<Lease>)>,
    #[cfg(test)]
    pub(super) room: Arc<Room>,
}

impl Pipeline {
    /// The `chores` are kept open until the executor has ended, since they write its last delta.
    pub(super) fn start(
        worker: &Worker,
        mut executor: Executor,
        reader: Reader,
        memory: Arc<Memory>,
        chores: Sender<DownloadInput>,
    ) -> io::Result<Self> {
        let (unprepared, unanswered) = (Backlog::default(), Backlog::default());
        let backlog = unanswered.clone();
        let to_hasher = worker.spawn("hasher", move |worker, decided| {
            let mut allocations = worker.monitor.allocations("hasher");
            for (job, lease) in decided {
                finish(worker, job, &backlog);
                drop::<Lease>(lease);
                allocations.publish();
            }
            Ok(())
        })?;

        let backlog = unanswered.clone();
        let to_executor = worker.spawn("executor", move |worker, jobs| {
            let mut allocations = worker.monitor.allocations("executor");
            for ((asked, job), lease) in jobs {
                if let Some(decided) = executor.decide(job) {
                    // A seal follows its execution, and then waits for a write. So none leaves before these are remembered.
                    memory.note_accounts(reader.ledger().read().accounts_executed());
                    match lease {
                        Some(lease) => _ = to_hasher.send(((asked, decided), lease)),
                        None => finish(worker, (asked, decided), &backlog),
                    }
                }
                allocations.publish();
            }
            executor.finish();
            drop(chores);
            Ok(())
        })?;

        // The engine's thread must never wait, so the queues have no limit. The preparer waits for room before it decodes.
        let room = Arc::new(Room::default());
        let (next, backlog, lessor) = (to_executor.clone(), unprepared.clone(), room.clone());
        let preparer = worker.spawn("preparer", move |worker, jobs| {
            let (mut preparer, mut allocations) =
                (Preparer::lasting(), worker.monitor.allocations("preparer"));
            for (asked, job) in jobs {
                let lease = match &job {
                    LedgerJob::Execute { proposal, .. } => Some(lessor.lease(proposal.batch_bytes())),
                    LedgerJob::Commit(_) => None,
                };
                next.send(((asked, PreparedJob::new(job, &mut preparer)), lease)).ok();
                backlog.end();
                allocations.publish();
            }
            Ok(())
        })?;
        Ok(Self {
            preparer,
            unprepared,
            unanswered,
            executor: to_executor,
            #[cfg(test)]
            room,
        })
    }

    pub fn run(&self, job: LedgerJob) {
        let mut is_direct = self.unprepared.is_empty();
        if let LedgerJob::Execute { proposal, .. } = &job {
            is_direct &= self.unanswered.is_empty() && proposal.batch_bytes() <= SMALL_BYTES_MAX;
            self.unanswered.begin();
        }
        if is_direct {
            self.executor.send(((Instant::now(), job.into()), None)).ok();
        } else {
            self.unprepared.begin();
            self.preparer.send((Instant::now(), job)).ok();
        }
    }
}

fn finish(worker: &Worker, (asked, decided): Job<Decided>, unanswered: &Backlog) {
    worker.answer(Input::Executed(Arc::new(decided.finish())), Stage::Execute, asked);
    unanswered.end();
}
