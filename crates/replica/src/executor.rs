//! Carries out the engine's ledger jobs.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_engine::LedgerJob;
use switchyard_ledger::Ledger;
use switchyard_types::*;

use crate::ReplicaError;
use crate::snapshot::Schedule;

pub struct Executor {
    pub(crate) ledger: Arc<RwLock<Ledger>>,
    pub(crate) schedule: Schedule,
}

impl Executor {
    /// Returns the answer to an `Execute`.
    pub fn run(&mut self, job: LedgerJob) -> Option<Arc<Execution>> {
        match job {
            LedgerJob::Execute { proposal, batches } => {
                return Some(Arc::new(self.ledger.write().execute(&proposal, &batches)));
            }
            LedgerJob::Commit(commit) => self.commit(&commit),
        }
        None
    }

    /// A replay takes the snapshot that a crash cut short, so that the next start has less to replay.
    fn commit(&mut self, commit: &Commit) {
        self.ledger.write().commit(commit);
        if self.schedule.count(commit) {
            self.schedule.take(commit, &self.ledger);
        }
    }

    /// Executes a stored commit again, which must give the same blocks.
    pub(crate) fn replay(&mut self, commit: Commit) -> Result<(), ReplicaError> {
        let mut ledger = self.ledger.write();
        for Step { proposal, batches, execution } in &commit.steps {
            if ledger.execute(proposal, batches).headers != execution.headers {
                return Err(ReplicaError::Diverged { after: ledger.certified().height });
            }
        }
        drop(ledger);
        self.commit(&commit);
        Ok(())
    }
}
