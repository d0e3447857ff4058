//! What protocols order.

use std::io;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::limits::{MEMO_BYTES_MAX, PROPOSAL_BATCHES_MAX, PROPOSAL_BYTES_MAX, SALVAGE_BYTES_MAX};
use crate::{BatchId, Digest, NewerFormat, Round, Sequence, Timestamp, ValidatorId};

const PROPOSAL: HashDomain = HashDomain::new("switchyard 1 proposal");
/// A proposal's [`Rules`] stand in the two highest bits of its memo's length. Each release refuses the lengths of later
/// releases, so none has ordered a proposal whose rules it does not know.
const RULES_SHIFT: u32 = 30;

/// The rules that a proposal's release would have the ledger follow. They matter only in an epoch of version 1 or 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rules {
    /// Releases up to 0.5.0 followed those of the epoch's version.
    Original = 0b00,
    /// Release 0.6.0 revised those of version 2.
    Revised = 0b10,
    /// The proposal ends the old epoch, and upgrades the chain.
    Version3 = 0b11,
}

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
    rules: Rules,
}

impl Proposal {
    pub fn new(content: ProposalContent) -> Self {
        Self::under(Rules::Version3, content)
    }

    pub fn under(rules: Rules, content: ProposalContent) -> Self {
        Self::of(Body { content, rules })
    }

    /// Another proposal with the same rules.
    #[must_use]
    pub fn with_content(&self, content: ProposalContent) -> Self {
        Self::under(self.rules(), content)
    }

    fn of(body: Body) -> Self {
        Self(Arc::new((PROPOSAL.hash_value(&body), body)))
    }

    pub fn rules(&self) -> Rules {
        self.0.1.rules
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
        let length = memo.len() as u32 | (self.rules as u32) << RULES_SHIFT;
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
        let is_named = |rules: &Rules| *rules as u32 == length >> RULES_SHIFT;
        let rules = [Rules::Original, Rules::Revised, Rules::Version3]
            .into_iter()
            .find(is_named)
            .ok_or(NewerFormat)?;
        let memo_bytes = (length % (1 << RULES_SHIFT)) as usize;
        let has_salvage = memo_bytes > MEMO_BYTES_MAX;
        require(
            !has_salvage || Round::is_decided(round) && memo_bytes <= MEMO_BYTES_MAX + SALVAGE_BYTES_MAX,
        )?;
        let mut memo = vec![0; memo_bytes];
        reader.read_exact(&mut memo)?;
        let batches = Vec::deserialize_reader(reader)?;
        require(!has_salvage || batches.is_empty())?;
        let content = ProposalContent { parent, sequence, round, proposer, time, memo, batches };
        let proposal = Self::of(Body { content, rules });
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
