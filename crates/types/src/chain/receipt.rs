//! Proofs that clients check, knowing nothing of any protocol.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::ID_EARLY_MAX;
use crate::{
    Certificate, Digest, Entry, EpochChain, EpochNumber, Genesis, Handoff, Header, Height, MerkleTree,
    PathMemo, ProofError, Signers, SubmissionId, Verified,
};

/// Consecutive headers of one epoch, the last of which is sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finality {
    pub headers: Vec<Header>,
    pub certificate: Certificate,
    pub tie: CheckpointTie,
}

/// How a proof stands to a checkpoint. Validators leave it empty, and a client that has a checkpoint fills it in.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointTie {
    /// The receipt leaves out the handoffs that lead to this epoch.
    pub starts_in: Option<EpochNumber>,
    /// [Proves](Header::descends_from) the sealed header by the handoff that ends its era, whoever holds that era's keys.
    pub ancestry: Vec<Digest>,
}

/// A tie comes first, behind an empty list of headers. Without one, the bytes are those that every release has written.
impl BorshSerialize for Finality {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        if self.tie != CheckpointTie::default() {
            (0_u32, &self.tie).serialize(writer)?;
        }
        (&self.headers, &self.certificate).serialize(writer)
    }
}

impl BorshDeserialize for Finality {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut headers, mut tie) = (Vec::deserialize_reader(reader)?, CheckpointTie::default());
        if headers.is_empty() {
            (tie, headers) = BorshDeserialize::deserialize_reader(reader)?;
            if tie == CheckpointTie::default() {
                return Err(io::Error::other("its tie to a checkpoint is empty"));
            }
        }
        Ok(Self { headers, certificate: BorshDeserialize::deserialize_reader(reader)?, tie })
    }
}

impl Finality {
    pub fn new(headers: Vec<Header>, certificate: Certificate) -> Self {
        Self { headers, certificate, tie: CheckpointTie::default() }
    }

    /// Checks it as part of a receipt with these `handoffs`, which the `epochs` learn.
    pub fn check_after(
        self,
        handoffs: &[Handoff],
        epochs: &mut EpochChain,
    ) -> Result<Verified<Self>, ProofError> {
        if let Some(epoch) = self.tie.starts_in.filter(|epoch| *epoch > epochs.current().epoch) {
            return Err(ProofError::NeedsCheckpoint { epoch });
        }
        handoffs.iter().try_for_each(|handoff| epochs.extend(handoff))?;
        self.check_stored(epochs)
    }

    pub fn check(self, epochs: &EpochChain) -> Result<Verified<Self>, ProofError> {
        epochs.check_header_by(self.sealed()?, &self.certificate, &self.tie.ancestry)?;
        Ok(Verified::new(self))
    }

    /// For one from an archive or a saved receipt, which needs no signatures if [a rollback lists](EpochChain::rollback_listing) its
    /// last header. A validator must always show them, since a receipt of its answer would lack that rollback's handoff.
    pub fn check_stored(self, epochs: &EpochChain) -> Result<Verified<Self>, ProofError> {
        match self.certificate.signatures.is_empty() && epochs.rollback_listing(self.sealed()?).is_some() {
            true => Ok(Verified::new(self)),
            false => self.check(epochs),
        }
    }

    /// The last header, if the others lead to it.
    fn sealed(&self) -> Result<&Header, ProofError> {
        let is_chain = self.headers.is_sorted_by(|a, b| b.parent == a.hash() && b.epoch == a.epoch);
        self.headers.last().filter(|_| is_chain).ok_or(ProofError::BrokenChain)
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

    /// The same, for one of many.
    pub fn check_with(&self, paths: &mut PathMemo, finality: &Verified<Finality>) -> Result<(), ProofError> {
        let Self { height, position, entry, path } = self;
        let root = |leaves| paths.root_from(entry.hash(), *position, leaves, path);
        check_root(finality, *height, entry.submission.content.id, root)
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
    check_root(finality, height, id, |leaves| MerkleTree::root_from(leaf, position, leaves, path))
}

/// `root` gives the root to which a path leads in a tree of so many leaves.
pub(crate) fn check_root(
    finality: &Verified<Finality>,
    height: Height,
    id: SubmissionId,
    root: impl FnOnce(u32) -> Option<Digest>,
) -> Result<(), ProofError> {
    // Keys that have retired can then vouch for no later submission, even in a block of their own time.
    let is_timely = |header: &Header| id.time() <= header.time + ID_EARLY_MAX;
    let holds_it = |header: &Header| root(header.entries) == Some(header.entries_root) && is_timely(header);
    finality.header(height).is_some_and(holds_it).then_some(()).ok_or(ProofError::NotIncluded { height })
}

/// All that it takes, beside the genesis or a checkpoint, to prove a submission's outcomes final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// Those that begin an era, up to the block's. The first may be [left to a checkpoint](CheckpointTie::starts_in).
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

/// A [`Receipt`] or a [`LineReceipt`].
pub trait AnyReceipt {
    fn height(&self) -> Height;

    /// For a checker that has verified the block's finality already.
    fn check_in(&self, finality: &Verified<Finality>) -> Result<(), ProofError>;

    /// The same with another proof that its block is final.
    #[must_use]
    fn with_grounds(self, handoffs: Vec<Handoff>, finality: Finality) -> Self;
}

impl AnyReceipt for Receipt {
    fn height(&self) -> Height {
        self.inclusion.height
    }

    fn check_in(&self, finality: &Verified<Finality>) -> Result<(), ProofError> {
        self.inclusion.check(finality)
    }

    fn with_grounds(self, handoffs: Vec<Handoff>, finality: Finality) -> Self {
        Self { handoffs, finality, ..self }
    }
}

pub(crate) fn prove_final(
    mut epochs: EpochChain,
    handoffs: &[Handoff],
    finality: &Finality,
) -> Result<(Verified<Finality>, Provenance), ProofError> {
    let finality = finality.clone().check_after(handoffs, &mut epochs)?;
    let header = &finality.headers[0];
    let (signers, crash_epochs) = (epochs.signers(header.epoch)?, epochs.crash_epochs_before(header.epoch));
    let provenance = Provenance { signers, protocol: epochs.protocol_of(header).into(), crash_epochs };
    Ok((finality, provenance))
}
