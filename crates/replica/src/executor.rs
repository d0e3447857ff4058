//! Carries out the engine's ledger jobs.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_engine::LedgerJob;
use switchyard_ledger::{Ledger, Unreadable};
use switchyard_types::*;

use crate::ReplicaError;
use crate::archive::Archive;
use crate::snapshot::Trigger;

pub struct Executor {
    pub(crate) ledger: Arc<RwLock<Ledger>>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) trigger: Trigger,
    /// It has left a proposal unexecuted.
    is_stopped: bool,
}

impl Executor {
    pub(crate) fn new(ledger: Arc<RwLock<Ledger>>, archive: Arc<Archive>, trigger: Trigger) -> Self {
        Self { ledger, archive, trigger, is_stopped: false }
    }

    /// Returns the answer to an `Execute`. If the names that it needs are damaged there is none, to it or to any
    /// later one: the validator stands still until the chores have mended them and asked for a new start.
    pub fn run(&mut self, job: LedgerJob) -> Option<Arc<Execution>> {
        match job {
            LedgerJob::Execute { .. } if self.is_stopped => {}
            LedgerJob::Execute { proposal, batches } => match self.execute(&proposal, &batches) {
                Ok(execution) => return Some(Arc::new(execution)),
                Err(Unreadable) => {
                    self.is_stopped = true;
                    self.archive.restart_when_whole();
                }
            },
            LedgerJob::Commit(commit) => self.commit(&commit),
        }
        None
    }

    /// Reads of the ledger go on while the disk is awaited.
    fn execute(&self, proposal: &Proposal, batches: &[Batch]) -> Result<Execution, Unreadable> {
        let shelved = self.ledger.read().shelved();
        let names = shelved.fetch(batches)?;
        Ok(self.ledger.write().execute_with(proposal, batches, names))
    }

    /// A replay takes the snapshot that a crash cut short, so that the next start has less to replay.
    fn commit(&mut self, commit: &Commit) {
        self.ledger.write().commit(commit);
        if self.trigger.count(commit) {
            self.trigger.take(commit, &self.ledger);
        }
    }

    /// Executes a stored commit again, which must give the same blocks.
    pub(crate) fn replay(&mut self, commit: Commit) -> Result<(), ReplicaError> {
        for Step { proposal, batches, execution } in &commit.steps {
            if self.execute(proposal, batches)?.headers != execution.headers {
                return Err(ReplicaError::Diverged { after: self.ledger.read().certified().height });
            }
        }
        self.commit(&commit);
        Ok(())
    }
}
