//! What protocols order.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::limits::*;
use crate::*;

const PROPOSAL: HashDomain = HashDomain::new("switchyard 1 proposal");
/// Set in the length of a revised proposal's memo. Releases up to 0.5.0 refuse such a length, so none has ordered one.
const REVISED: u32 = 1 << 31;

/// A proposal's hash. An epoch's own id stands for its proposal 0.
pub type ProposalId = Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchRef {
    pub id: BatchId,
    /// Who gave it to the proposer, by the proposer's word.
    pub source: ValidatorId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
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
pub struct Proposal(Arc<(ProposalId, Body)>);

#[derive(Debug, PartialEq, Eq)]
struct Body {
    content: ProposalContent,
    is_revised: bool,
}

impl Proposal {
    pub fn new(content: ProposalContent) -> Self {
        Self::of(Body { content, is_revised: true })
    }

    /// As releases up to 0.5.0 made it.
    pub fn unrevised(content: ProposalContent) -> Self {
        Self::of(Body { content, is_revised: false })
    }

    /// Another proposal, which is revised if this one is.
    #[must_use]
    pub fn with_content(&self, content: ProposalContent) -> Self {
        Self::of(Body { content, is_revised: self.is_revised() })
    }

    fn of(body: Body) -> Self {
        Self(Arc::new((PROPOSAL.hash_value(&body), body)))
    }

    /// Whether it puts the ledger's revised rules in force.
    pub fn is_revised(&self) -> bool {
        self.0.1.is_revised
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
        &self.0.1.content
    }
}

impl BorshSerialize for Body {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let ProposalContent { parent, sequence, round, proposer, time, memo, batches } = &self.content;
        let length = memo.len() as u32 | if self.is_revised { REVISED } else { 0 };
        (parent, sequence, round, proposer, time, length).serialize(writer)?;
        writer.write_all(memo)?;
        batches.serialize(writer)
    }
}

impl BorshSerialize for Proposal {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.1.serialize(writer)
    }
}

impl BorshDeserialize for Proposal {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let require =
            |holds: bool| holds.then_some(()).ok_or_else(|| io::Error::other("the proposal exceeds a limit"));
        let (parent, sequence, round, proposer, time) = BorshDeserialize::deserialize_reader(reader)?;
        let length = u32::deserialize_reader(reader)?;
        let (memo_bytes, is_revised) = ((length & !REVISED) as usize, length & REVISED != 0);
        require(memo_bytes <= MEMO_BYTES_MAX)?;
        let mut memo = vec![0; memo_bytes];
        reader.read_exact(&mut memo)?;
        let batches = Vec::deserialize_reader(reader)?;
        let content = ProposalContent { parent, sequence, round, proposer, time, memo, batches };
        let proposal = Self::of(Body { content, is_revised });
        require(
            proposal.batches.len() <= PROPOSAL_BATCHES_MAX && proposal.batch_bytes() <= PROPOSAL_BYTES_MAX,
        )?;
        Ok(proposal)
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
