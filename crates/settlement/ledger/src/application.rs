//! The ledger as the consensus core sees it.

use switchyard_application::{Application, Fetcher, Snapshot, Unreadable};
use switchyard_types::{Batch, Commit, Execution, Fate, Header, Proposal, Step, Submission};

use crate::{Decided, Fetched, Ledger};

impl Application for Ledger {
    type Fetched = Fetched;

    fn check(&self, submission: &Submission) -> Option<Fate> {
        self.junk_fate(submission)
    }

    fn fetcher(&self) -> Fetcher<Fetched> {
        let shelved = self.shelved();
        Box::new(|batches| shelved.fetch(batches))
    }

    fn execute(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        names: Fetched,
    ) -> Result<Execution, Unreadable> {
        self.execute_with(proposal, batches, names)
    }

    fn skim(&mut self, step: &Step, names: Fetched) -> Result<Execution, Unreadable> {
        self.skim(step, names).map(Decided::finish)
    }

    fn commit(&mut self, commit: &Commit) {
        self.commit(commit);
    }

    fn certified(&self) -> &Header {
        self.certified()
    }

    fn snapshot(&self) -> Option<Snapshot<Self>> {
        self.snapshot()
    }
}
