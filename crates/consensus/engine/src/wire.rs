//! The messages between validators. A frame is one Borsh-encoded [`Message`].

mod abridging;
mod bundle;
mod check;
pub(crate) mod covers;
pub(crate) mod dialect;
mod erasure;
mod frames;
mod holds;
mod offer;
mod packing;
mod payload;
mod plan;
mod shape;
mod stencils;

pub use abridging::{Abridger, ToldKeys, Unread};
use borsh::{BorshDeserialize, BorshSerialize};
pub use bundle::Bundle;
use bytes::Bytes;
pub use check::Unsound;
pub use frames::{Frames, ShardFrame};
pub use holds::{BatchKey, RecentHolds, Source};
pub use offer::{Offer, handoffs_in};
pub use payload::*;
pub use plan::*;
pub use shape::{Shape, Tier};
use switchyard_types::limits::BATCH_BYTES_MAX;
pub use switchyard_types::link::{Lane, WIRE_VERSION};
use switchyard_types::{
    Attestation, Batch, BatchId, BatchRef, Certificate, Digest, EpochNumber, Equivocation, Era, Generation,
    Handoff, Header, Height, Mark, Proposal, ProposalId, Quorum, RecoveryId, Sequence, Signature, Statement,
    Stretch, Time, Timestamp, ValidatorId, ValidatorSet, Vote, encode,
};

use self::packing::{pack_batch, unpack_batch};

/// The most bytes of batches that one request asks for.
pub const FETCH_BYTES_MAX: usize = BATCH_BYTES_MAX;
/// A stretch ends at the first certificate past this many bytes of batches,
pub const STRETCH_BATCH_BYTES: usize = 4 << 20;
/// or past this many bytes of proposals.
pub const STRETCH_PROPOSAL_BYTES: usize = 64 << 10;
/// The proposals that fit one frame beside a certificate.
const FRAME_PROPOSAL_BYTES_MAX: usize = BATCH_BYTES_MAX - (8 << 10);
/// A receipt holds every header from its block to the next certificate, so a laggard keeps one for so many proposals.
pub const WAYPOINT_SPACING: u64 = 4;

/// The most certificates in one [`Message::Waypoints`]. They fit a frame, and take some tens of milliseconds to check.
pub fn waypoints_max(signers: usize) -> usize {
    (FRAME_PROPOSAL_BYTES_MAX / (128 + signers * size_of::<(ValidatorId, Signature)>())).clamp(1, 64)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// The sender's own vote or seal.
    Vote {
        epoch: EpochNumber,
        statement: Statement,
        signature: Signature,
        mark: SignedMark,
    },
    /// For the epoch's module.
    Note {
        epoch: EpochNumber,
        note: WireNote,
        mark: Option<SignedMark>,
    },
    /// The sender's own batch.
    Batch(#[borsh(serialize_with = "pack_batch", deserialize_with = "unpack_batch")] Batch, BatchNumber),
    Heartbeat(Box<Heartbeat>),
    Request(Request),
    /// Consecutive proposals, oldest first, and perhaps the certificate of the last. The proposals of a
    /// long [`Stretch`] come in several messages, newest first, and only the first has the certificate.
    Proposals {
        epoch: EpochNumber,
        proposals: Vec<Proposal>,
        certificate: Option<Certificate>,
    },
    /// The sender no longer holds the history that was asked for.
    Pruned,
    /// The sender has started, and signs nothing until enough peers report.
    Hello {
        nonce: u128,
    },
    Report(Box<Report>),
    /// Asks how far the receiver has sealed, on the way out of a crash epoch.
    AskSealed {
        nonce: u128,
    },
    Sealed {
        nonce: u128,
        height: Height,
        era: Era,
    },
    /// Answers a request for a snapshot, history or names. Those are fetched, and read, outside the engine.
    Stored(Vec<u8>),
    /// Answers [`Request::Batches`]. It differs from `Batch` so that a late answer is not taken for new work.
    Fetched(Batch, BatchNumber),
    /// The sender has caught a validator signing twice, which may have fooled too few to replace it.
    Evidence(Box<Equivocation>),
    /// From a relay, in place of the votes.
    Quorum {
        epoch: EpochNumber,
        quorum: Quorum,
    },
    /// From its author or a relay.
    Shard(Box<Shard>),
    /// Asks for enough shards to complete a payload, beside those that are `held`.
    Lacking {
        label: Label,
        held: Vec<bool>,
    },
    /// From a leader, or from an origin that disperses its batches.
    Plan(Box<Plan>),
    /// Answers a heartbeat's [`Ping`] at once.
    Pong {
        nonce: u64,
    },
    /// The sender's own batches that have long been waiting, all of which it has sent to everybody.
    Manifest(Vec<BatchId>),
    /// Answers [`Request::Manifest`].
    FetchedManifest {
        origin: ValidatorId,
        batches: Vec<BatchId>,
    },
    /// Answers [`Request::Recovery`]: handoffs up to the sender's newest recovery.
    Recovery(Vec<Handoff>),
    /// Asks for an attestation. The root covers the nonces of all the sender's waiting reads.
    Probe {
        root: Digest,
    },
    /// Answers the newest `Probe`, whose root it has [bound](EpochChain::bind_to_era) to the sender's era.
    Attestation {
        root: Digest,
        generation: Generation,
        attestation: Attestation,
    },
    /// A piece of a client's question for the receiver, or of its answer. Only the gateways read it.
    ProxiedRequest(Vec<u8>),
    /// Stands for a `Batch` of each id. A receiver that lacks one answers with [`Request::Shown`].
    Shown(Vec<(BatchId, BatchNumber)>),
    /// The sender's own batch, which the receiver should pass on to the leader.
    Entrusted(Batch, BatchNumber),
    /// Answers [`Request::Waypoints`], oldest first.
    Waypoints {
        epoch: EpochNumber,
        certificates: Vec<Certificate>,
    },
    /// Answers [`Request::Landmark`]. It has none if the epoch ended sooner on the sender's chain.
    Landmark {
        epoch: EpochNumber,
        sequence: Sequence,
        landmark: Option<Landmark>,
    },
    /// Answers [`Request::Eras`].
    Eras(Vec<Handoff>),
    /// Answers [`Request::Ancestry`].
    Ancestry {
        height: Height,
        descendant: Box<Header>,
        path: Vec<Digest>,
    },
    /// Answers [`Request::Headers`], newest first.
    Headers(Vec<Header>),
    /// The sender will stop in a moment, as planned, and should be spared all duties. Since wire version 9.
    Draining,
    /// Follows each heartbeat of an idle follower, which then needs fewer from other such followers. Since wire version 9.
    Resting,
    /// Asks one who has sent a payload's bare shards for the covers that prove them. Since wire version 9.
    AskCovers(Label),
    /// Answers [`Request::Bundle`]. Since wire version 9.
    Bundle(Bundle),
    /// Whether the sender is catching up, and wants no shards meanwhile. A yes must be repeated, and a new link begins with no.
    /// Since wire version 9.
    OffStream(bool),
}

/// A committed proposal, and the newest block after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Landmark {
    pub proposal: ProposalId,
    pub height: Height,
    pub block: Digest,
}

/// Counts an origin's batches from 1, in each of its processes. The default is none. A leader sorts by it, so that few
/// submissions come before what they depend on. It is only a hint, and no batch waits for another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchNumber(pub u64);

/// What a validator asks of one peer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The certified proposals of `epoch` that follow `after`.
    Stretch {
        epoch: EpochNumber,
        after: Sequence,
        /// The lowest such proposal that the asker lacks and knows the id of. A link may have room for only the first
        /// frame of a long answer, so that answer begins here and goes backwards.
        gap: Option<Sequence>,
    },
    /// Batches of the proposal at `sequence`. Each is answered with its own message.
    Batches {
        epoch: EpochNumber,
        sequence: Sequence,
        batches: Vec<BatchId>,
    },
    /// An uncertified proposal and its ancestors beyond `after`.
    Proposal {
        proposal: ProposalId,
        after: Sequence,
    },
    /// The proof of the newest snapshot. The asker knows the epochs up to `epoch`.
    NewestSnapshot {
        epoch: EpochNumber,
    },
    SnapshotPiece {
        height: Height,
        number: u32,
    },
    /// The page of executed history that follows `after`, of which the asker has `offset` bytes.
    History {
        epoch: EpochNumber,
        after: Sequence,
        offset: u32,
    },
    /// A closed page of the book of names.
    Names {
        number: u64,
    },
    /// A manifest that the receiver's [`Holdings`] name.
    Manifest {
        origin: ValidatorId,
        digest: Digest,
    },
    /// The proof of the recovery that the receiver's [`Lineage`] names, for an asker that is in `era`.
    Recovery {
        era: Era,
    },
    /// The end of the first commit past `after` from which the receiver holds history. The asker wants no blocks from
    /// before `since`.
    Resumption {
        epoch: EpochNumber,
        after: Sequence,
        since: Timestamp,
    },
    /// The proof of the snapshot from which the receiver reads the accounts of the time `since`.
    Anchor {
        since: Timestamp,
    },
    /// Batches of the receiver's own, of which it has shown the ids. Each is answered with a [`Message::Batch`].
    Shown {
        batches: Vec<BatchId>,
    },
    /// Certificates of the proposals between these two, about [`WAYPOINT_SPACING`] apart.
    Waypoints {
        epoch: EpochNumber,
        after: Sequence,
        before: Sequence,
    },
    /// What the receiver has committed at this place.
    Landmark {
        epoch: EpochNumber,
        sequence: Sequence,
    },
    /// The next few handoffs that begin eras, for an asker that knows the epochs up to `known`.
    Eras {
        known: EpochNumber,
    },
    /// The proof that the block at `descendant`, or else the receiver's newest, descends from the one at `height`. Since wire
    /// version 9.
    Ancestry {
        height: Height,
        descendant: Height,
    },
    /// The uncertified headers from the last of this proposal down. Since wire version 9.
    Headers {
        proposal: ProposalId,
    },
    /// As `Batches`, but they may come in one [`Bundle`]. Since wire version 9.
    Bundle {
        epoch: EpochNumber,
        sequence: Sequence,
        batches: Vec<BatchId>,
    },
}

impl Request {
    pub fn frame(self) -> Bytes {
        Message::Request(self).encode()
    }
}

/// A module's note before its signatures are checked.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WireNote {
    pub body: Vec<u8>,
    pub votes: Vec<Vote>,
    pub quorums: Vec<Quorum>,
    pub proposals: Vec<Proposal>,
}

/// A mark that its validator's log has reached. Peers keep the newest, unchecked, and show it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedMark {
    pub mark: Mark,
    pub signature: Signature,
}

/// How far a validator's certified chain reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub epoch: EpochNumber,
    pub sequence: Sequence,
    pub height: Height,
    /// Says which chain it is, since a recovery may give one up.
    pub era: Era,
}

/// What lets a validator learn that a recovery has given up its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The newest recovery in the sender's chain.
    pub recovery: Option<RecoveryId>,
    /// The receiver's last position, if the sender's chain rules it out.
    pub disowns: Option<Position>,
    /// The sender would remember any recovery that it took part in, and knows of none that its chain lacks.
    pub attests: bool,
    /// The sender is in a standstill, and so may lose its links before a decision can be approved.
    pub stands_still: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub position: Position,
    pub lineage: Lineage,
    pub voting: bool,
    /// Uncertified proposals fill the room that the sender has for a leader's word.
    pub cramped: bool,
    /// Its machine is much slower than the others', so nobody should have to wait for it.
    pub slow: bool,
    pub mark: Option<SignedMark>,
    pub wall_clock: Timestamp,
    /// The time that the sender trusts, unless it has only just started.
    pub trusted_time: Option<Timestamp>,
    /// The sender's monotonic clock.
    pub sent: Time,
    /// The receiver's last `sent`, plus how long the sender has held it: the rest is the round trip.
    pub echo: Option<Time>,
    pub ping: Option<Ping>,
    /// How late the sender's timers have lately been, for want of processor time.
    pub strain_us: u32,
    /// How long its synced writes have lately taken.
    pub sync_us: u32,
    /// The serial of its newest payload, by which the loss of the last one shows.
    pub dispersed: u64,
    /// The relays that keep shards from it. Since wire version 9, it names itself if the receiver should disperse flat.
    pub blamed: ValidatorSet,
    /// All that the sender now reports.
    pub overdue: Vec<Overdue>,
    pub holdings: Vec<Holdings>,
    /// Empty reports and holdings mean that the last ones stand.
    pub overdue_stands: bool,
    /// Validators whose batches the sender lately had to fetch.
    pub withholders: ValidatorSet,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ping {
    pub nonce: u64,
    pub group: u8,
    /// The round trip that the sender has measured to each validator of that group, in tenths of a millisecond.
    pub distances: Vec<Option<u16>>,
}

/// A batch that the sender holds, and that is late or in quarantine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Overdue {
    pub batch: BatchRef,
    /// The sender knows that a quorum holds it. The batch before it is committed, or has this mark in the same list.
    pub available: bool,
}

/// Reports batches by their places in an origin's sorted manifest, with a bit for each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub origin: ValidatorId,
    pub manifest: Digest,
    pub held: Vec<u8>,
    pub available: Vec<u8>,
}

impl Holdings {
    /// When encoded.
    pub fn bytes(&self) -> usize {
        size_of::<(ValidatorId, Digest)>() + 2 * size_of::<u32>() + self.held.len() + self.available.len()
    }
}

impl Heartbeat {
    pub fn has_reports(&self) -> bool {
        !(self.overdue.is_empty() && self.holdings.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub nonce: u128,
    /// False if the sender may have forgotten its votes, in which case the report does not count.
    pub intact: bool,
    pub position: Position,
    /// The newest mark of the asker's that the sender has seen.
    pub your_mark: Option<SignedMark>,
    /// Only in a crash epoch, and once the sender has saved anything in it.
    pub saved: Option<switchyard_protocol::Reported>,
    pub version: String,
    pub protocols: Vec<String>,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        encode(self).into()
    }

    pub fn decode(frame: &[u8]) -> std::io::Result<Self> {
        Self::decode_up_to(u16::MAX, frame)
    }

    /// As a release does that speaks no wire version after `newest`.
    pub fn decode_up_to(newest: u16, frame: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(&dialect::understand(frame, newest))
    }

    /// The lane that it usually takes.
    pub fn lane(&self) -> Lane {
        match self {
            Self::Vote { .. } | Self::Quorum { .. } | Self::Pong { .. } | Self::Resting => Lane::Signals,
            Self::AskCovers(_) => Lane::Signals,
            Self::Heartbeat(heartbeat) if !heartbeat.has_reports() => Lane::Signals,
            // It follows the batches that it names, so nobody asks for one that is on its way.
            Self::Shown(_) => Lane::Batches,
            Self::Shard(_) => Lane::Shards,
            Self::Batch(..) | Self::Entrusted(..) => Lane::Batches,
            Self::Fetched(..) | Self::Proposals { .. } | Self::Pruned | Self::Stored(_) => Lane::Bulk,
            Self::Manifest(_) | Self::FetchedManifest { .. } | Self::Recovery(_) => Lane::Bulk,
            Self::ProxiedRequest(_) | Self::Waypoints { .. } | Self::Eras(_) => Lane::Bulk,
            Self::Ancestry { .. } | Self::Headers(_) | Self::Bundle(_) => Lane::Bulk,
            _ => Lane::Votes,
        }
    }

    /// The messages that carry `stretch`, each of which fits a frame. If it takes several, they leave out what follows `gap`.
    pub fn of_stretch(epoch: EpochNumber, stretch: Stretch, gap: Option<Sequence>) -> Vec<Self> {
        let Stretch { mut proposals, certificate } = stretch;
        if proposals.iter().map(proposal_bytes).sum::<usize>() > FRAME_PROPOSAL_BYTES_MAX {
            proposals.retain(|proposal| gap.is_none_or(|gap| proposal.sequence <= gap));
        }
        let mut certificate = Some(certificate);
        let mut messages = Vec::new();
        while !proposals.is_empty() {
            let proposals = take_newest(&mut proposals);
            messages.push(Self::Proposals { epoch, proposals, certificate: certificate.take() });
        }
        messages
    }
}

/// An upper bound on the encoded size of `proposal`.
pub fn proposal_bytes(proposal: &Proposal) -> usize {
    80 + proposal.memo.len() + proposal.batches.len() * size_of::<BatchRef>()
}

/// Takes as many proposals off the end as fit one frame.
pub(crate) fn take_newest(proposals: &mut Vec<Proposal>) -> Vec<Proposal> {
    let mut bytes = 0;
    let fits = |proposal: &&Proposal| {
        bytes += proposal_bytes(proposal);
        bytes <= FRAME_PROPOSAL_BYTES_MAX
    };
    let count = proposals.iter().rev().take_while(fits).count();
    proposals.split_off(proposals.len() - count)
}
