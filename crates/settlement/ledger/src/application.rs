//! The ledger as the consensus core sees it.

use switchyard_application::{Application, Fetcher, PieceError, Restore, Snapshot};
use switchyard_types::*;

use crate::{Fetched, Ledger, PieceChecker, Restorer};

impl Application for Ledger {
    type Fetched = Fetched;

    fn check(&self, submission: &Submission) -> Option<Fate> {
        self.junk_fate(submission)
    }

    fn fetcher(&self) -> Fetcher<Fetched> {
        let shelved = self.shelved();
        Box::new(|batches| shelved.fetch(batches))
    }

    fn execute(&mut self, proposal: &Proposal, batches: &[Batch], names: Fetched) -> Execution {
        self.execute_with(proposal, batches, names)
    }

    fn skim(&mut self, step: &Step, names: Fetched) -> Execution {
        self.skim(step, names)
    }

    fn commit(&mut self, commit: &Commit) {
        self.commit(commit);
    }

    fn certified(&self) -> &Header {
        self.certified()
    }

    fn snapshot(&self) -> Option<Snapshot> {
        let snapshot = self.snapshot()?;
        let (piece_count, closed_pages) = (snapshot.piece_count(), snapshot.name_pages());
        Some(Snapshot { piece_count, closed_pages, pieces: Box::new(snapshot.into_pieces()) })
    }
}

impl Restore for Restorer {
    fn next_piece(&self) -> u32 {
        self.next_piece()
    }

    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        self.push(piece)
    }

    fn closed_pages(&self) -> Option<(u64, Digest)> {
        self.name_pages()
    }
}

impl Restore for PieceChecker {
    fn next_piece(&self) -> u32 {
        self.next_piece()
    }

    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError> {
        self.push(piece)
    }

    fn closed_pages(&self) -> Option<(u64, Digest)> {
        self.name_pages()
    }
}
