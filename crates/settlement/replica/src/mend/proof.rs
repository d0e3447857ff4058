//! Checks a peer's commit with no ledger. Its certificate names the last proposal and the newest header. Each
//! of those names the one before by hash, a proposal names its batches, and a header its entries and outcomes.
//!
//! Nothing covers the reason for which a submission was left out of the blocks, and no reader relies on it.

use switchyard_engine::budget::{COMMIT_BYTES_MAX, COMMIT_RELEASES_BYTES_MAX};
use switchyard_store::{Point, Reach, StoreError};
use switchyard_types::{
    Batch, Certificate, Digest, EpochChain, Header, Height, NetworkId, ProofError, ProposalId, Release,
    Sequence, Step, encode,
};

use super::lengths::Doublings;
use super::page::PAGE_BYTES_MAX;

/// What even an empty step counts for.
const STEP_BYTES_MIN: usize = 4 << 10;
/// Any peer may send so many steps or bytes without a certificate. The bytes hold one full step beside small ones.
pub(super) const ALLOWED_STEPS: u64 = 64;
const ALLOWED_BYTES: u64 = PAGE_BYTES_MAX as u64 + ALLOWED_STEPS * STEP_BYTES_MIN as u64;

#[derive(Debug, thiserror::Error)]
pub(super) enum Flaw {
    #[error("it lacks this history")]
    Missing,
    #[error("it cannot be decoded")]
    Malformed,
    #[error("it is longer than any commit")]
    TooLong,
    /// An honest peer may do this.
    #[error("another peer may hold it in shorter commits")]
    Overrun { doublings: u32 },
    #[error("proposal {sequence} does not match its batches or its blocks")]
    WrongStep { sequence: Sequence },
    #[error(transparent)]
    Unproved(#[from] ProofError),
    /// This validator's own failure.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// The steps since a certified place, which their ends stand for.
pub(super) struct Proof {
    point: Point,
    height: Height,
    proposal: Option<ProposalId>,
    header: Option<Digest>,
    steps: u64,
    bytes: usize,
    /// So many of those bytes are releases.
    release_bytes: usize,
}

impl Proof {
    pub fn after(Reach { point, height, .. }: Reach) -> Self {
        Self { point, height, proposal: None, header: None, steps: 0, bytes: 0, release_bytes: 0 }
    }

    pub fn point(&self) -> Point {
        self.point
    }

    pub fn take_step(&mut self, network: &NetworkId, step: &Step) -> Result<(), Flaw> {
        let Step { proposal, batches, execution } = step;
        let (id, sequence) = (proposal.id(), self.point.sequence.next());
        let (bytes, releases) = (borsh::object_length(step).map_err(|_| Flaw::TooLong)?, &execution.releases);
        // Each release counts as a longest one, so that there cannot be more of the short ones.
        let unused: usize = releases.iter().map(|its| Release::BYTES_MAX - encode(its).len()).sum();
        self.count(bytes + unused, releases.len())?;
        if proposal.sequence != sequence || self.proposal.is_some_and(|parent| parent != proposal.parent) {
            return Err(ProofError::BrokenChain.into());
        }
        let is_its_own = execution.proposal == id
            && proposal.batches.iter().map(|batch| batch.id).eq(batches.iter().map(Batch::id));
        let blocks = step.blocks_if_whole().filter(|_| is_its_own).ok_or(Flaw::WrongStep { sequence })?;
        if Batch::check_all(network, batches).contains(&None) {
            return Err(ProofError::BadSignature.into());
        }
        for block in blocks {
            let header = &block.header;
            if header.height != self.height.next() || self.header.is_some_and(|hash| hash != header.parent) {
                return Err(ProofError::BrokenChain.into());
            }
            if header.sequence != sequence || header.entries_root != block.tree().root() {
                return Err(Flaw::WrongStep { sequence });
            }
            (self.height, self.header) = (header.height, Some(header.hash()));
        }
        (self.point.sequence, self.proposal) = (sequence, Some(id));
        self.steps += 1;
        Ok(())
    }

    /// Counts a step of so many `bytes`. Its `releases` have a limit of their own, so that nothing else can use their room.
    /// All that passes can go to disk before a certificate shows it to be false.
    fn count(&mut self, bytes: usize, releases: usize) -> Result<(), Flaw> {
        self.bytes += bytes + STEP_BYTES_MIN;
        self.release_bytes += releases * Release::BYTES_MAX;
        let fits = self.bytes - self.release_bytes <= COMMIT_BYTES_MAX
            && self.release_bytes <= COMMIT_RELEASES_BYTES_MAX;
        fits.then_some(()).ok_or(Flaw::TooLong)
    }

    pub fn has_few_steps(&self) -> bool {
        self.steps < ALLOWED_STEPS
    }

    /// For a commit that goes on beyond the steps so far.
    pub fn check_length(&self, allowed: Doublings) -> Result<(), Flaw> {
        let overruns = |&doublings: &u32| {
            self.steps >> doublings >= ALLOWED_STEPS || self.bytes as u64 >> doublings >= ALLOWED_BYTES
        };
        allowed.filter(overruns).map_or(Ok(()), |doublings| Err(Flaw::Overrun { doublings }))
    }

    pub fn check_end(
        &self,
        epochs: &EpochChain,
        certificate: &Certificate,
        newest: &Header,
    ) -> Result<(), Flaw> {
        let is_sealed = self.proposal == Some(certificate.statement.subject)
            && self.height == newest.height
            && self.header.is_none_or(|hash| hash == newest.hash());
        if !is_sealed {
            return Err(ProofError::WrongBlock { height: self.height }.into());
        }
        Ok(epochs.check_commit(self.point.epoch, newest, certificate)?)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_engine::budget::{PINNED_OR_UNWRITTEN_BYTES_MAX, SEQUENCE_WINDOW};
    use switchyard_types::EpochNumber;
    use switchyard_types::limits::PROPOSAL_EXPIRIES_MAX;

    use super::*;

    #[test]
    fn a_full_window_fits_with_all_its_releases_and_no_more() {
        let point = Point { epoch: EpochNumber(1), sequence: Sequence(0) };
        let (height, proposal, header, steps, bytes, release_bytes) = Default::default();
        let mut proof = Proof { point, height, proposal, header, steps, bytes, release_bytes };
        let step_bytes = PINNED_OR_UNWRITTEN_BYTES_MAX / SEQUENCE_WINDOW as usize
            + PROPOSAL_EXPIRIES_MAX * Release::BYTES_MAX;
        (0..SEQUENCE_WINDOW).for_each(|_| proof.count(step_bytes, PROPOSAL_EXPIRIES_MAX).unwrap());
        assert!(matches!(proof.count(Release::BYTES_MAX, 1), Err(Flaw::TooLong)));
    }
}
