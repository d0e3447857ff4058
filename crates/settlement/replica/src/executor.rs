//! Carries out the engine's ledger jobs.

use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};

use parking_lot::RwLock;
use switchyard_application::{Application, Unreadable};
use switchyard_engine::LedgerJob;
use switchyard_ledger::{Decided, Prepared, Preparer};
use switchyard_types::{Batch, Commit, Execution, Height, Proposal, Step};

use crate::any_ledger::Fetched;
use crate::archive::Archive;
use crate::delta::DeltaTrigger;
use crate::snapshot::{TipProof, Trigger};
use crate::{AnyLedger, ReplicaError};

/// A replay executes its last blocks in full, since clients may be reading at their heights.
const UNSKIMMED_BLOCKS: u64 = 64;
/// It also computes a state root after so many transfers, which bounds the list of the cells that they wrote.
const SKIMMED_TRANSFERS_MAX: u32 = 100_000;
/// A fetch takes about as long as an execution, so a few at once keep a replay fed.
const FETCHES_AT_ONCE: usize = 3;
/// So many steps may wait for a replay's hasher, which takes as long for one root as the skimming before it.
const UNHASHED_STEPS_MAX: usize = 32;

/// A job, with its submissions decoded if another thread has done that.
pub struct PreparedJob(LedgerJob, Option<Prepared>);

impl PreparedJob {
    pub fn new(job: LedgerJob, preparer: &mut Preparer) -> Self {
        let LedgerJob::Execute { batches, .. } = &job else { return job.into() };
        let prepared = preparer.prepare(batches);
        Self(job, Some(prepared))
    }
}

impl From<LedgerJob> for PreparedJob {
    fn from(job: LedgerJob) -> Self {
        Self(job, None)
    }
}

pub struct Executor {
    pub(crate) ledger: Arc<RwLock<AnyLedger>>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) trigger: Trigger,
    pub(crate) deltas: DeltaTrigger,
    /// That of the newest block that it has committed.
    proof: Option<TipProof>,
    preparer: Preparer,
    is_stopped: bool,
    /// Since the last state root that a replay has computed.
    skimmed_transfers: u32,
}

impl Executor {
    pub(crate) fn new(
        ledger: Arc<RwLock<AnyLedger>>,
        archive: Arc<Archive>,
        trigger: Trigger,
        deltas: DeltaTrigger,
    ) -> Self {
        Self {
            ledger,
            archive,
            trigger,
            deltas,
            proof: None,
            preparer: Preparer::lasting(),
            is_stopped: false,
            skimmed_transfers: 0,
        }
    }

    /// From now on it executes nothing.
    pub(crate) fn stop(&mut self) {
        self.is_stopped = true;
    }

    /// Returns the answer to an `Execute`. If the names that it needs are damaged there is none, to it or to any
    /// later one: the validator stands still until the chores have mended them and asked for a new start.
    pub fn run(&mut self, job: LedgerJob) -> Option<Arc<Execution>> {
        self.decide(job.into()).map(|decided| Arc::new(decided.finish()))
    }

    /// As [`Self::run`], but it leaves the hashing to whoever gets the answer.
    pub fn decide(&mut self, PreparedJob(job, prepared): PreparedJob) -> Option<Decided> {
        match job {
            LedgerJob::Execute { .. } if self.is_stopped => {}
            LedgerJob::Execute { proposal, batches } => match self.execute(&proposal, &batches, prepared) {
                Ok(decided) => return Some(decided),
                Err(Unreadable) => {
                    self.is_stopped = true;
                    self.archive.restart_when_whole();
                }
            },
            LedgerJob::Commit(commit) => {
                let is_snapshot_due = self.trigger.count(&commit, self.ledger.read().size());
                self.commit(&commit, is_snapshot_due);
                if self.deltas.is_due(self.trigger.transfers) {
                    self.take_delta();
                }
            }
        }
        None
    }

    /// For a planned stop, after the last job and before [`Chores::finish`](crate::Chores::finish).
    pub fn finish(&mut self) {
        if self.deltas.is_due_at_stop(self.trigger.transfers) {
            self.take_delta();
        }
    }

    fn take_delta(&mut self) {
        if let Some(proof) = self.proof.take().filter(|_| !self.is_stopped) {
            self.deltas.take(self.trigger.manifest(proof), &self.ledger.read());
        }
    }

    /// Reads of the ledger go on while the disk is awaited.
    fn execute(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        prepared: Option<Prepared>,
    ) -> Result<Decided, Unreadable> {
        let prepared = prepared.unwrap_or_else(|| self.preparer.prepare(batches));
        let fetch = self.ledger.read().fetcher_for(prepared);
        let names = fetch(batches)?;
        self.ledger.write().decide(proposal, batches, names)
    }

    fn commit(&mut self, commit: &Commit, is_snapshot_due: bool) {
        self.ledger.write().commit(commit);
        self.deltas.follow(&self.ledger);
        self.proof = TipProof::of(commit).or(self.proof.take());
        if is_snapshot_due {
            self.trigger.take(commit, &self.ledger);
        }
    }

    /// Executes stored commits again, which must give the same blocks. The log ends at `tip`.
    ///
    /// It takes the snapshot that a crash cut short, so that the next start has less to replay.
    pub(crate) fn replay(&mut self, commits: &[Commit], tip: Height) -> Result<(), ReplicaError> {
        let mut first = 0;
        for (last, commit) in commits.iter().enumerate() {
            let is_snapshot_due = self.trigger.count(commit, self.ledger.read().size());
            if is_snapshot_due || commit.handoff().is_some() || last + 1 == commits.len() {
                self.execute_again(&commits[first..=last], tip, is_snapshot_due)?;
                commits[first..last].iter().for_each(|earlier| self.commit(earlier, false));
                self.commit(commit, is_snapshot_due);
                first = last + 1;
            }
        }
        Ok(())
    }

    /// The `commits` are of one epoch. None is committed yet, so other cores can fetch for later steps while this one
    /// decides, and another can hash the earlier ones.
    fn execute_again(
        &mut self,
        commits: &[Commit],
        tip: Height,
        needs_roots: bool,
    ) -> Result<(), ReplicaError> {
        let (to_hasher, decided) = sync_channel::<(Decided, &Step)>(UNHASHED_STEPS_MAX);
        let (result, agrees) = std::thread::scope(|scope| {
            let agrees = |(again, step): (Decided, &Step)| again.finish().headers == step.execution.headers;
            let hasher = scope.spawn(move || decided.into_iter().all(agrees));
            let result = self.decide_again(commits, tip, needs_roots, to_hasher);
            (result, hasher.join().expect("hashing does not panic"))
        });
        if agrees { result } else { Err(self.divergence()) }
    }

    fn divergence(&self) -> ReplicaError {
        ReplicaError::Diverged { after: self.ledger.read().certified().height }
    }

    fn decide_again<'a>(
        &mut self,
        commits: &'a [Commit],
        tip: Height,
        needs_roots: bool,
        hasher: SyncSender<(Decided, &'a Step)>,
    ) -> Result<(), ReplicaError> {
        let (mut steps, mut ready) = (commits.iter().flat_map(|commit| &commit.steps), Vec::new());
        loop {
            let next = Vec::from_iter(
                steps.by_ref().take(FETCHES_AT_ONCE).map(|step| (step, self.ledger.read().fetcher())),
            );
            let (executed, fetched) = switchyard_parallel::join(
                true,
                || {
                    ready.into_iter().try_for_each(|(step, names): (_, Result<_, Unreadable>)| {
                        let again = self.repeat(step, names?, tip, needs_roots)?;
                        hasher.send((again, step)).map_err(|_| self.divergence())
                    })
                },
                || switchyard_parallel::map(next, |(step, fetch)| (step, fetch(&step.batches))),
            );
            if executed.is_err() || fetched.is_empty() {
                return executed;
            }
            ready = fetched;
        }
    }

    fn repeat(
        &mut self,
        step: &Step,
        names: Fetched,
        tip: Height,
        needs_roots: bool,
    ) -> Result<Decided, Unreadable> {
        let headers = &step.execution.headers;
        let is_old = headers.last().is_some_and(|last| last.height.0 + UNSKIMMED_BLOCKS <= tip.0);
        if is_old && !needs_roots && self.skimmed_transfers < SKIMMED_TRANSFERS_MAX {
            self.skimmed_transfers += headers.iter().map(|header| header.transfers).sum::<u32>();
            self.ledger.write().decide_again(step, names)
        } else {
            self.skimmed_transfers *= u32::from(headers.is_empty());
            self.ledger.write().decide(&step.proposal, &step.batches, names)
        }
    }
}
