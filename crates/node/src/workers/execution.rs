//! The three threads that execute: the `preparer` decodes, the `executor` decides, and the `hasher` makes the headers.
//!
//! Jobs pass them in order. A small job is not worth waking three threads, so the executor does all of it, unless it would
//! then overtake another. See journal/decisions/three-stages-of-execution.md.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire};
use std::sync::mpsc::{Sender, sync_channel};
use std::time::Instant;

use switchyard_engine::{Input, LedgerJob};
use switchyard_replica::{Decided, DownloadInput, Executor, Memory, PreparedJob, Preparer, Reader};

use super::{Job, Worker};
use crate::monitor::Stage;

/// Each takes about as long as a few wakings of a thread.
const SMALL_BYTES_MAX: usize = 16 << 10;
const SMALL_TRANSFERS_MAX: usize = 64;
/// So many proposals may wait between two stages. They are several times as large there as their batches.
const WAITING_MAX: usize = 2;

/// How many jobs a stage has been given, and has not passed on.
#[derive(Clone, Default)]
struct Backlog(Arc<AtomicUsize>);

impl Backlog {
    /// Counts one more, unless the stage has none and the job `is_small`.
    fn takes(&self, is_small: bool) -> bool {
        let takes = !is_small || self.0.load(Acquire) > 0;
        self.0.fetch_add(takes.into(), AcqRel);
        takes
    }

    fn passed_on(&self) {
        self.0.fetch_sub(1, AcqRel);
    }
}

pub struct Pipeline {
    preparer: Sender<Job<LedgerJob>>,
    unprepared: Backlog,
    /// Each job says whether it has taken a place.
    executor: Sender<(Job<PreparedJob>, bool)>,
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
        let (unprepared, unhashed) = (Backlog::default(), Backlog::default());
        let ((to_hasher, decided), backlog) = (sync_channel(WAITING_MAX), unhashed.clone());
        worker.start_thread("hasher", move |worker| {
            let mut allocations = worker.monitor.allocations("hasher");
            for job in decided {
                finish(worker, job);
                backlog.passed_on();
                allocations.publish();
            }
            Ok(())
        })?;

        // The engine's thread must never wait, so the executor's queue has no limit. The preparer takes a place in it.
        let (take_place, places) = sync_channel(WAITING_MAX);
        let to_executor = worker.spawn("executor", move |worker, jobs| {
            let mut allocations = worker.monitor.allocations("executor");
            for ((asked, job), has_place) in jobs {
                if has_place {
                    places.recv().ok();
                }
                if let Some(decided) = executor.decide(job) {
                    // A seal follows its execution, and then waits for a write. So none leaves before these are remembered.
                    memory.note_accounts(reader.ledger().read().accounts_executed());
                    match unhashed.takes(decided.transfers() <= SMALL_TRANSFERS_MAX) {
                        true => _ = to_hasher.send((asked, decided)),
                        false => finish(worker, (asked, decided)),
                    }
                }
                allocations.publish();
            }
            executor.finish();
            drop(chores);
            Ok(())
        })?;

        let (next, backlog) = (to_executor.clone(), unprepared.clone());
        let preparer = worker.spawn("preparer", move |worker, jobs| {
            let (mut preparer, mut allocations) =
                (Preparer::lasting(), worker.monitor.allocations("preparer"));
            for (asked, job) in jobs {
                let has_place = matches!(job, LedgerJob::Execute { .. }) && take_place.send(()).is_ok();
                next.send(((asked, PreparedJob::new(job, &mut preparer)), has_place)).ok();
                backlog.passed_on();
                allocations.publish();
            }
            Ok(())
        })?;
        Ok(Self { preparer, unprepared, executor: to_executor })
    }

    pub fn run(&self, job: LedgerJob) {
        let is_small = match &job {
            LedgerJob::Execute { proposal, .. } => proposal.batch_bytes() <= SMALL_BYTES_MAX,
            LedgerJob::Commit(_) => true,
        };
        match self.unprepared.takes(is_small) {
            true => _ = self.preparer.send((Instant::now(), job)),
            false => _ = self.executor.send(((Instant::now(), job.into()), false)),
        }
    }
}

fn finish(worker: &Worker, (asked, decided): Job<Decided>) {
    worker.answer(Input::Executed(Arc::new(decided.finish())), Stage::Execute, asked);
}
