//! What protocols order.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::limits::*;
use crate::*;

const PROPOSAL: HashDomain = HashDomain::new("switchyard 1 proposal");

/// A proposal's hash. An epoch's own id stands for its proposal 0.
pub type ProposalId = Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchRef {
    pub id: BatchId,
    /// Who gave it to the proposer, by the proposer's word.
    pub source: ValidatorId,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProposalContent {
    pub parent: ProposalId,
    /// One more than the parent's.
    pub sequence: Sequence,
    pub round: Round,
    pub proposer: ValidatorId,
    pub time: Timestamp,
    /// The protocol's own data, which comes back to it with a certificate.
    pub memo: Vec<u8>,
    pub batches: Vec<BatchRef>,
}

/// A list of batches, chained by hash to the start of its epoch. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal(Arc<(ProposalId, ProposalContent)>);

impl Proposal {
    pub fn new(content: ProposalContent) -> Self {
        Self(Arc::new((PROPOSAL.hash_value(&content), content)))
    }

    pub fn id(&self) -> ProposalId {
        self.0.0
    }

    /// The size of the batches that it names.
    pub fn batch_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.id.bytes as usize).sum()
    }

    pub fn anchor(&self) -> Anchor {
        Anchor { id: self.id(), sequence: self.sequence, round: self.round, memo: self.memo.clone() }
    }
}

impl Deref for Proposal {
    type Target = ProposalContent;

    fn deref(&self) -> &ProposalContent {
        &self.0.1
    }
}

impl BorshSerialize for Proposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.1.serialize(writer)
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let proposal = Self::new(ProposalContent::deserialize_reader(reader)?);
        let within_limits = proposal.memo.len() <= MEMO_BYTES_MAX
            && proposal.batches.len() <= PROPOSAL_BATCHES_MAX
            && proposal.batch_bytes() <= PROPOSAL_BYTES_MAX;
        if within_limits { Ok(proposal) } else { Err(io::Error::other("the proposal exceeds a limit")) }
    }
}

/// The newest certified proposal of an epoch: all that a protocol needs to find its place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub id: ProposalId,
    pub sequence: Sequence,
    pub round: Round,
    pub memo: Vec<u8>,
}
