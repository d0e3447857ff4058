//! Blocks: submissions in order, with what became of them.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_all};

use crate::*;

const HEADER: HashDomain = HashDomain::new("switchyard 1 header");
const ENTRY: HashDomain = HashDomain::new("switchyard 1 entry");
/// Enough entries to fill the lanes, in few enough bytes to stay in the cache.
const UNHASHED_ENTRIES_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub height: Height,
    pub parent: Digest,
    pub epoch: EpochNumber,
    /// Never less than the parent's.
    pub time: Timestamp,
    /// The proposal that it was cut from.
    pub sequence: Sequence,
    /// Its place among that proposal's blocks, from 0.
    pub part: u32,
    /// How many submissions it holds.
    pub entries: u32,
    /// The sum of their weights.
    pub transfers: u32,
    pub entries_root: Digest,
    pub state_root: Digest,
    /// Rises whenever a motion is carried or a switch takes effect.
    pub motions: u64,
    pub pending_switch: Option<Switch>,
    /// A rejoin or a new key is waiting for the epoch to end.
    pub epoch_ending: bool,
    /// The protocol that ordered it. Block 0 and the blocks of version 1 do not say.
    pub protocol: Option<String>,
    /// Present in an epoch's last header only.
    pub next_epoch: Option<Box<EpochConfig>>,
}

/// The bits of a header's byte of flags. Version 1 has only the first.
const EPOCH_ENDING: u8 = 1;
const NAMES_PROTOCOL: u8 = 2;

impl BorshSerialize for Header {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { height, parent, epoch, time, sequence, part, entries, transfers, .. } = self;
        (height, parent, epoch, time, sequence, part, entries, transfers).serialize(writer)?;
        let flags =
            u8::from(self.epoch_ending) * EPOCH_ENDING + u8::from(self.protocol.is_some()) * NAMES_PROTOCOL;
        (self.entries_root, self.state_root, self.motions, &self.pending_switch, flags).serialize(writer)?;
        self.protocol.iter().try_for_each(|protocol| protocol.serialize(writer))?;
        self.next_epoch.serialize(writer)
    }
}

impl BorshDeserialize for Header {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (height, parent, epoch, time, sequence, part, entries, transfers) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (entries_root, state_root, motions, pending_switch) =
            BorshDeserialize::deserialize_reader(reader)?;
        let flags = u8::deserialize_reader(reader)?;
        if flags > EPOCH_ENDING | NAMES_PROTOCOL {
            return Err(io::Error::other("the header has an unknown flag"));
        }
        Ok(Self {
            height,
            parent,
            epoch,
            time,
            sequence,
            part,
            entries,
            transfers,
            entries_root,
            state_root,
            motions,
            pending_switch,
            epoch_ending: flags & EPOCH_ENDING != 0,
            protocol: (flags & NAMES_PROTOCOL != 0)
                .then(|| String::deserialize_reader(reader))
                .transpose()?,
            next_epoch: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

impl Header {
    pub fn hash(&self) -> Digest {
        HEADER.hash_value(self)
    }

    /// Whether the next proposal makes a block even if it is empty.
    pub fn allows_empty_successor(&self) -> bool {
        self.pending_switch.is_some() || self.epoch_ending
    }

    /// Whether a leader should propose even if no submission waits. A far switch waits for traffic, or an idle
    /// chain would fill its disks on the way there.
    pub fn wants_successor(&self) -> bool {
        let is_near =
            |switch: &Switch| switch.height.0.saturating_sub(self.height.0) <= limits::EMPTY_BLOCKS_MAX;
        self.pending_switch.as_ref().is_some_and(is_near) || self.epoch_ending
    }
}

/// The ledger's final word on one transfer or order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Settled,
    InsufficientFunds,
    UnknownAccount,
    Frozen,
    ZeroAmount,
    Opened(AccountId),
    /// The key is of small order, or is already a validator's.
    WeakKey,
    /// The account is another member's.
    NotHeld,
    /// No more accounts can be opened.
    LedgerFull,
    /// A Byzantine quorum has not approved the motion.
    NotApproved,
    /// The motion's number has been used.
    Lapsed,
    /// The protocol is unknown or is running, or has another fault model.
    UnsuitableProtocol,
    /// The switch's height is not far enough ahead.
    HeightPassed,
    SwitchPending,
    NoSuchSwitch,
    /// This validator ended an epoch too recently.
    TooSoon,
}

impl Outcome {
    pub fn is_success(self) -> bool {
        matches!(self, Self::Settled | Self::Opened(_))
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Settled | Self::Opened(_) => "settled",
            Self::InsufficientFunds => "insufficient_funds",
            Self::UnknownAccount => "unknown_account",
            Self::Frozen => "frozen",
            Self::ZeroAmount => "zero_amount",
            Self::WeakKey => "weak_key",
            Self::NotHeld => "not_held",
            Self::LedgerFull => "ledger_full",
            Self::NotApproved => "not_approved",
            Self::Lapsed => "lapsed",
            Self::UnsuitableProtocol => "unsuitable_protocol",
            Self::HeightPassed => "height_passed",
            Self::SwitchPending => "switch_pending",
            Self::NoSuchSwitch => "no_such_switch",
            Self::TooSoon => "too_soon",
        }
    }
}

/// A leaf of a block's Merkle tree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub submission: Submission,
    /// The place of its first transfer in the block.
    pub index: u32,
    pub outcomes: Vec<Outcome>,
}

impl Entry {
    pub fn hash(&self) -> Digest {
        ENTRY.hash_value(self)
    }
}

/// Makes a block's tree from the parts of its entries, which it hashes many at once.
#[derive(Default)]
pub struct Leaves {
    hashed: Vec<Digest>,
    /// Encoded entries, and where each lies among them.
    unhashed: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Leaves {
    /// `submission` is encoded.
    pub fn push(&mut self, submission: &[u8], index: u32, outcomes: &[Outcome]) {
        let start = self.unhashed.len();
        self.unhashed.extend_from_slice(submission);
        borsh::to_writer(&mut self.unhashed, &(index, outcomes)).expect("writing to memory cannot fail");
        self.places.push(start..self.unhashed.len());
        if self.places.len() == UNHASHED_ENTRIES_MAX {
            self.hash();
        }
    }

    pub fn count(&self) -> u32 {
        (self.hashed.len() + self.places.len()) as u32
    }

    pub fn into_tree(mut self) -> MerkleTree {
        self.hash();
        MerkleTree::new(self.hashed)
    }

    fn hash(&mut self) {
        let entries: Vec<_> = self.places.drain(..).map(|place| &self.unhashed[place]).collect();
        hash_all(&ENTRY, &entries, |leaf| self.hashed.push(leaf));
        self.unhashed.clear();
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Block {
    pub header: Header,
    pub entries: Vec<Entry>,
}

impl Block {
    pub fn tree(&self) -> MerkleTree {
        MerkleTree::new(self.entries.iter().map(Entry::hash).collect())
    }
}
