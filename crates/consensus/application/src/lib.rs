//! The interface through which the consensus core reaches the state machine that it replicates.
//!
//! An [`Application`] executes proposals ahead of the decision, because validators seal the blocks that execution makes.
//! It must therefore be able to undo whatever is not committed. It has no threads or clock, and every result is a
//! function of the chain.

use switchyard_types::*;

pub trait Application {
    /// What an execution needs from the disk.
    type Fetched;

    /// Why the certified state would leave the submission out, if that is clear without the disk.
    fn check(&self, submission: &Submission) -> Option<Fate>;

    /// Gives the function that makes every read for an execution before the next commit. That function does not
    /// borrow the application, so nobody else has to wait for the disk.
    fn fetcher(&self) -> Fetcher<Self::Fetched>;

    /// Undoes whatever was executed after the proposal's parent, and then executes the proposal. It reads no disk.
    ///
    /// `batches` are those that the proposal names, with their signatures checked. Panics unless the parent is the
    /// newest committed proposal, or is executed and not undone.
    fn execute(&mut self, proposal: &Proposal, batches: &[Batch], fetched: Self::Fetched) -> Execution;

    /// Executes a certified step again, and may take its state roots on trust. Until a later block has been executed
    /// in full and committed, nothing may be read or undone, and no snapshot taken.
    fn skim(&mut self, step: &Step, fetched: Self::Fetched) -> Execution;

    /// Makes the commit's steps final. Panics unless they are the oldest that are executed and uncommitted.
    fn commit(&mut self, commit: &Commit);

    /// The newest committed block's header.
    fn certified(&self) -> &Header;

    /// The state at the certified height, unless that is 0, whose state is the genesis. A [`Restore`] takes it back.
    fn snapshot(&self) -> Option<Snapshot>;

    /// Fetches and executes at once, for a caller that shares the application with no other thread.
    fn fetch_and_execute(&mut self, proposal: &Proposal, batches: &[Batch]) -> Result<Execution, Unreadable> {
        let fetched = self.fetcher()(batches)?;
        Ok(self.execute(proposal, batches, fetched))
    }
}

pub type Fetcher<Fetched> = Box<dyn FnOnce(&[Batch]) -> Result<Fetched, Unreadable>>;

/// A committed state, whose pieces can be made on another thread while execution goes on.
pub struct Snapshot {
    pub piece_count: u32,
    /// They are the same bytes on every validator.
    pub pieces: Box<dyn Iterator<Item = Vec<u8>> + Send>,
    /// How many closed pages it rests on. Those never change, so they are stored once, outside the snapshots.
    pub closed_pages: u64,
}

/// Takes the pieces of the snapshot at a certified tip, in order, from any mix of sources. It trusts only the tip's header.
pub trait Restore: Send {
    fn next_piece(&self) -> u32;

    /// A refused piece changes nothing.
    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError>;

    /// Once it has every piece: how many closed pages the state rests on, and the digest of the last.
    fn closed_pages(&self) -> Option<(u64, Digest)>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the stored names cannot be read")]
pub struct Unreadable;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PieceError {
    #[error("piece {piece} is not part of the certified state")]
    Wrong { piece: u32 },
    #[error("the snapshot lacks piece {piece}")]
    Missing { piece: u32 },
}
