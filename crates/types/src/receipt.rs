//! Proofs that clients check, knowing nothing of any protocol.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::ID_EARLY_MAX;
use crate::*;

/// Consecutive headers of one epoch, the last of which is sealed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    pub headers: Vec<Header>,
    pub certificate: Certificate,
}

impl Finality {
    pub fn check(self, epochs: &EpochChain) -> Result<Verified<Self>, ProofError> {
        let sealed = self.headers.last().ok_or(ProofError::BrokenChain)?;
        if !self.headers.is_sorted_by(|a, b| b.parent == a.hash() && b.epoch == a.epoch) {
            return Err(ProofError::BrokenChain);
        }
        epochs.check_header(sealed, &self.certificate)?;
        Ok(Verified::new(self))
    }

    pub fn header(&self, height: Height) -> Option<&Header> {
        self.headers.iter().find(|header| header.height == height)
    }
}

/// An entry and its path to a block's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    pub height: Height,
    /// Its place among the block's entries.
    pub position: u32,
    pub entry: Entry,
    pub path: Vec<Digest>,
}

impl Inclusion {
    pub fn check(&self, finality: &Verified<Finality>) -> Result<(), ProofError> {
        let Self { height, position, entry, path } = self;
        check_leaf(finality, *height, entry.submission.content.id, entry.hash(), *position, path)
    }
}

/// Checks that the block at `height` holds the `leaf` of the submission with this `id`.
pub(crate) fn check_leaf(
    finality: &Verified<Finality>,
    height: Height,
    id: SubmissionId,
    leaf: Digest,
    position: u32,
    path: &[Digest],
) -> Result<(), ProofError> {
    let root = |header: &Header| MerkleTree::root_from(leaf, position, header.entries, path);
    // Keys that have retired can then vouch for no later submission, even in a block of their own time.
    let is_timely = |header: &Header| id.time() <= header.time + ID_EARLY_MAX;
    match finality.header(height) {
        Some(header) if root(header) == Some(header.entries_root) && is_timely(header) => Ok(()),
        _ => Err(ProofError::NotIncluded { height }),
    }
}

/// All that it takes, beside the genesis, to prove a submission's outcomes final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// Those that begin an era, up to the block's.
    pub handoffs: Vec<Handoff>,
    pub finality: Finality,
    pub inclusion: Inclusion,
}

/// Who vouches for a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Provenance {
    pub signers: Signers,
    pub protocol: String,
    /// The earlier epochs that trusted every member, of those that the checker believes.
    pub crash_epochs: u64,
}

impl Receipt {
    pub fn check(&self, genesis: &Genesis) -> Result<Provenance, ProofError> {
        self.check_from(EpochChain::new(genesis))
    }

    /// Takes what the checker knows already, such as a checkpoint.
    pub fn check_from(&self, epochs: EpochChain) -> Result<Provenance, ProofError> {
        let (finality, provenance) = prove_final(epochs, &self.handoffs, &self.finality)?;
        self.inclusion.check(&finality).map(|()| provenance)
    }
}

pub(crate) fn prove_final(
    mut epochs: EpochChain,
    handoffs: &[Handoff],
    finality: &Finality,
) -> Result<(Verified<Finality>, Provenance), ProofError> {
    handoffs.iter().try_for_each(|handoff| epochs.extend(handoff))?;
    let finality = finality.clone().check(&epochs)?;
    let header = &finality.headers[0];
    let (signers, crash_epochs) = (epochs.signers(header.epoch)?, epochs.crash_epochs_before(header.epoch));
    let provenance = Provenance { signers, protocol: epochs.protocol_of(header).into(), crash_epochs };
    Ok((finality, provenance))
}
