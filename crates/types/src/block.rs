//! Blocks: submissions in order, with what became of them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use switchyard_crypto::{HashDomain, hash_all};

use crate::*;

const HEADER: HashDomain = HashDomain::new("switchyard 1 header");
const ENTRY: HashDomain = HashDomain::new("switchyard 1 entry");
/// Enough entries to fill the lanes, in few enough bytes to stay in the cache.
const UNHASHED_ENTRIES_MAX: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    /// Present in an epoch's last header only.
    pub next_epoch: Option<Box<EpochConfig>>,
}

impl Header {
    pub fn hash(&self) -> Digest {
        HEADER.hash_value(self)
    }

    /// Whether the next proposal makes a block even if it is empty.
    pub fn wants_successor(&self) -> bool {
        self.pending_switch.is_some() || self.epoch_ending
    }
}

/// The ledger's final word on one transfer or order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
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
