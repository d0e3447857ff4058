//! The interface through which the consensus core reaches the state machine that it replicates.
//!
//! An [`Application`] executes proposals ahead of the decision, because validators seal the blocks that execution makes.
//! It must therefore be able to undo whatever is not committed. It has no threads or clock, and every result is a
//! function of the chain.

use switchyard_types::{Batch, Commit, Digest, Execution, Fate, Header, Proposal, Step, Submission};

pub trait Application {
    /// What an execution needs from the disk.
    type Fetched;

    /// Why the certified state would leave the submission out, if that is clear without the disk.
    fn check(&self, submission: &Submission) -> Option<Fate>;

    /// Gives the function that makes the reads for an execution before the next commit. That function does not
    /// borrow the application, so nobody else has to wait for the disk.
    fn fetcher(&self) -> Fetcher<Self::Fetched>;

    /// Undoes whatever was executed after the proposal's parent, and then executes the proposal. It reads the disk only for
    /// what no fetch can foresee. If such a read fails, the proposal must not be committed or built on.
    ///
    /// `batches` are those that the proposal names, with their signatures checked. Panics unless the parent is the
    /// newest committed proposal, or is executed and not undone.
    fn execute(
        &mut self,
        proposal: &Proposal,
        batches: &[Batch],
        fetched: Self::Fetched,
    ) -> Result<Execution, Unreadable>;

    /// Executes a certified step again, and may take its state roots on trust. Until a later block has been executed
    /// in full and committed, nothing may be read or undone, and no snapshot taken.
    fn skim(&mut self, step: &Step, fetched: Self::Fetched) -> Result<Execution, Unreadable>;

    /// Makes the commit's steps final. Panics unless they are the oldest that are executed and uncommitted.
    fn commit(&mut self, commit: &Commit);

    /// The newest committed block's header.
    fn certified(&self) -> &Header;

    /// The state at the certified height, unless that is 0, whose state is the genesis. A [`Restore`] takes it back.
    fn snapshot(&self) -> Option<Snapshot<Self>>;

    /// Fetches and executes at once, for a caller that shares the application with no other thread.
    fn fetch_and_execute(&mut self, proposal: &Proposal, batches: &[Batch]) -> Result<Execution, Unreadable> {
        let fetched = self.fetcher()(batches)?;
        self.execute(proposal, batches, fetched)
    }
}

pub type Fetcher<Fetched> = Box<dyn FnOnce(&[Batch]) -> Result<Fetched, Unreadable> + Send>;

/// Calls the function that it is given with the application, which executes nothing meanwhile.
pub type Lend<'a, Of> = dyn Fn(&mut dyn FnMut(&Of)) + 'a;

type PieceMaker<Of> = Box<dyn FnMut(&Lend<Of>) -> Option<Vec<u8>> + Send>;

/// A committed state, whose pieces can be made on another thread while execution goes on. They are the same bytes on
/// every validator.
pub struct Snapshot<Of: ?Sized> {
    pub piece_count: u32,
    /// How many closed pages it rests on. Those never change, so they are stored once, outside the snapshots.
    pub closed_pages: u64,
    make: PieceMaker<Of>,
}

impl<Of: 'static> Snapshot<Of> {
    pub fn new(
        piece_count: u32,
        closed_pages: u64,
        make: impl FnMut(&Lend<Of>) -> Option<Vec<u8>> + Send + 'static,
    ) -> Self {
        Self { piece_count, closed_pages, make: Box::new(make) }
    }

    /// It may borrow the application that it is of, for a moment.
    pub fn next_piece(&mut self, lend: &Lend<Of>) -> Option<Vec<u8>> {
        (self.make)(lend)
    }

    /// All the pieces that are left, for a caller that shares the application with no other thread.
    pub fn into_pieces(mut self, of: &Of) -> impl Iterator<Item = Vec<u8>> {
        std::iter::from_fn(move || self.next_piece(&|read| read(of)))
    }

    /// The same snapshot, as that of an application in which `pick` finds this one.
    pub fn within<Outer: 'static>(mut self, pick: fn(&Outer) -> Option<&Of>) -> Snapshot<Outer> {
        Snapshot::new(self.piece_count, self.closed_pages, move |lend| {
            self.next_piece(&|read| lend(&mut |outer| pick(outer).into_iter().for_each(&mut *read)))
        })
    }
}

/// How large and how busy a state is. It follows from the chain, so all validators agree on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct StateSize {
    /// Those of its snapshot.
    pub pieces: u32,
    /// So many pieces, from the second on, are *loose*: the first alone proves them, so they may come in any order.
    pub loose_pieces: u32,
    /// How many have been included so far.
    pub submissions: u64,
    /// How many have been included in about the last minute.
    pub recent_submissions: u64,
}

impl StateSize {
    pub fn is_loose(&self, piece: u32) -> bool {
        (1..=self.loose_pieces).contains(&piece)
    }
}

/// Takes the pieces of the snapshot at a certified tip, from any mix of sources. It trusts only the tip's header.
pub trait Restore: Send {
    /// The first that it lacks.
    fn next_piece(&self) -> u32;

    /// Takes the next piece. A refused piece changes nothing.
    fn push(&mut self, piece: &[u8]) -> Result<(), PieceError>;

    /// Once it has every piece: how many closed pages the state rests on, and the digest of the last.
    fn closed_pages(&self) -> Option<(u64, Digest)>;

    /// Once it has the first piece. A state that never tells its size has no loose pieces.
    fn size(&self) -> Option<StateSize> {
        None
    }

    /// Takes a loose piece, out of turn.
    fn push_loose(&mut self, number: u32, _piece: &[u8]) -> Result<(), PieceError> {
        Err(PieceError::Wrong { piece: number })
    }

    /// Reads and takes the loose pieces side by side. It leaves out any that is missing or wrong, which [`Self::push`]
    /// then comes to.
    fn push_all_loose(&mut self, _read: &(dyn Fn(u32) -> Option<Vec<u8>> + Sync)) {}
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
