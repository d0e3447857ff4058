//! What the frames of a segment hold.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_packing::{WORTHWHILE_BYTES_MIN, pack, unpack};
use switchyard_types::{
    BatchId, Certificate, Checkpoint, EpochNumber, Equivocation, Execution, Height, Proposal, ProposalId,
    Sequence, Timestamp, Tip,
};

use crate::bodies::Body;
use crate::frame::Span;

/// A proposal's place in the whole chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Point {
    pub epoch: EpochNumber,
    pub sequence: Sequence,
}

impl Point {
    pub fn of(tip: &Tip) -> Self {
        let epoch = tip.header.next_epoch.as_ref().map_or(tip.header.epoch, |next| next.number);
        Self { epoch, sequence: tip.anchor.sequence }
    }
}

/// How far the certified chain reaches, by each measure that history is searched by. None ever falls.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Reach {
    pub point: Point,
    pub height: Height,
    pub time: Timestamp,
}

impl Reach {
    /// Before the first commit.
    pub(crate) const ORIGIN: Self = Self {
        point: Point { epoch: EpochNumber(1), sequence: Sequence(0) },
        height: Height(0),
        time: Timestamp(0),
    };

    pub fn of(tip: &Tip) -> Self {
        Self { point: Point::of(tip), height: tip.header.height, time: tip.header.time }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Item {
    /// A segment's first frame.
    Summary(Summary),
    /// A segment's second frame.
    Carried(Box<Carried>),
    /// The rest of the frame is batches and packs of batches, end to end.
    Bodies,
    Proposal(StoredProposal),
    Execution(Arc<Execution>),
    /// Written by version 1 only.
    Checkpoint(StoredCheckpoint),
    Commit(Box<StoredCommit>),
    Evidence(Box<Equivocation>),
    /// A segment's last frame: its commits, in order.
    Index(Vec<IndexEntry>),
    /// A patch's first frame.
    Extent(Extent),
    /// These pending proposals can never be certified.
    Abandoned(Vec<ProposalId>),
    /// A checkpoint whose state goes on with the last `kept` bytes of the one before.
    Amendment {
        start: StoredCheckpoint,
        kept: u32,
    },
    /// The rest of the frame is another item, packed.
    Packed,
}

impl Item {
    pub fn decode(mut payload: &[u8]) -> Option<Self> {
        let item = match Self::deserialize(&mut payload).ok()? {
            Self::Packed => borsh::from_slice(&unpack(&mut payload, usize::MAX).ok()?).ok()?,
            item => item,
        };
        Some(item).filter(|item| payload.is_empty() || matches!(item, Self::Bodies))
    }

    /// The places of a proposal's batches, and an execution's fates and outcomes, are mostly alike. The other items are
    /// mostly signatures, which no packing shortens.
    pub fn write(&self, buffer: &mut Vec<u8>) -> io::Result<()> {
        let start = buffer.len();
        self.serialize(buffer)?;
        if matches!(self, Self::Proposal(_) | Self::Execution(_))
            && buffer.len() - start >= WORTHWHILE_BYTES_MIN
        {
            let plain = buffer.split_off(start);
            Self::Packed.serialize(buffer)?;
            pack(&plain, buffer)?;
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Summary {
    /// Before this segment's commits.
    pub reach: Reach,
    /// The oldest segment to which this one, or any after it, refers.
    pub needs: u32,
    /// The chain jumped from the end of the segment before to `reach`, by way of a peer's snapshot.
    pub follows_gap: bool,
    /// Where the newest gap ends.
    pub unbroken_after: Height,
    /// That of the segment before.
    pub index: Option<Span>,
}

/// The part of the chain that a patch holds.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    pub from: Reach,
    pub to: Reach,
    pub index: Span,
}

impl Extent {
    pub fn number(&self) -> u32 {
        self.index.start.segment
    }
}

/// All that a start needs of the segments before.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Carried {
    pub tip: Tip,
    pub checkpoint: Option<StoredCheckpoint>,
    /// In the order logged.
    pub pending: Vec<Pending>,
    pub evidence: Vec<Equivocation>,
}

impl Carried {
    pub fn empty(tip: Tip) -> Self {
        Self { tip, checkpoint: None, pending: Vec::new(), evidence: Vec::new() }
    }
}

/// A logged proposal that no commit has settled.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pending {
    pub stored: StoredProposal,
    pub span: Span,
    pub execution: Option<Span>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredProposal {
    pub epoch: EpochNumber,
    pub proposal: Proposal,
    /// One for each of its batches.
    pub bodies: Vec<Body>,
}

impl StoredProposal {
    pub fn point(&self) -> Point {
        Point { epoch: self.epoch, sequence: self.proposal.sequence }
    }

    pub fn bodies(&self) -> impl Iterator<Item = (BatchId, Body)> {
        self.proposal.batches.iter().map(|batch| batch.id).zip(self.bodies.iter().copied())
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredCheckpoint {
    /// The mark file's count when this was written.
    pub lapses: u64,
    pub checkpoint: Checkpoint,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredCommit {
    pub epoch: EpochNumber,
    pub steps: Vec<StoredStep>,
    pub certificate: Certificate,
    /// After this commit.
    pub tip: Tip,
    pub keys: KeyRange,
    /// One for the id of each included submission, and one for its name if it has one.
    pub fingerprints: Vec<u32>,
}

impl StoredCommit {
    /// Where the chain was before it.
    pub fn start(&self) -> Point {
        let first = self.steps.first().map(|step| step.sequence).unwrap_or_default();
        Point { epoch: self.epoch, sequence: Sequence(first.0.saturating_sub(1)) }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredStep {
    pub sequence: Sequence,
    pub proposal: Span,
    pub execution: Span,
}

/// Rules out most commits in a search for a submission.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct KeyRange {
    /// The earliest and the latest time in the included ids.
    pub earliest: Timestamp,
    pub latest: Timestamp,
    pub has_names: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry {
    /// After the commit.
    pub reach: Reach,
    pub keys: KeyRange,
    pub span: Span,
}
