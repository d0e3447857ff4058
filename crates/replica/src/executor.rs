//! Carries out the engine's ledger jobs.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_engine::LedgerJob;
use switchyard_ledger::Ledger;
use switchyard_types::*;

use crate::ReplicaError;
use crate::archive::Archive;
use crate::snapshot::Trigger;

pub struct Executor {
    pub(crate) ledger: Arc<RwLock<Ledger>>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) trigger: Trigger,
}

impl Executor {
    /// Returns the answer to an `Execute`. If the names that it needs are damaged there is none, to it or to any
    /// later one: the validator stands still until the chores have mended them and asked for a new start.
    pub fn run(&mut self, job: LedgerJob) -> Option<Arc<Execution>> {
        match job {
            LedgerJob::Execute { proposal, batches } => {
                let execution = self.ledger.write().try_execute(&proposal, &batches);
                return execution.inspect_err(|_| self.archive.restart_when_whole()).ok().map(Arc::new);
            }
            LedgerJob::Commit(commit) => self.commit(&commit),
        }
        None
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
        let mut ledger = self.ledger.write();
        for Step { proposal, batches, execution } in &commit.steps {
            if ledger.try_execute(proposal, batches)?.headers != execution.headers {
                return Err(ReplicaError::Diverged { after: ledger.certified().height });
            }
        }
        drop(ledger);
        self.commit(&commit);
        Ok(())
    }
}
