//! The types and limits that the old rules rest on. Those that version 3 is free to change are fixed here, and take the
//! place of their namesakes in `switchyard_types`.

use std::collections::BTreeSet;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
pub use switchyard_types::*;

const STATE: HashDomain = HashDomain::new("switchyard 1 state");
pub const STATE_LEAF: HashDomain = HashDomain::new("switchyard 1 state leaf");
pub const STATE_NODE: HashDomain = HashDomain::new("switchyard 1 state node");

pub const ACCOUNTS_MAX: u32 = 1 << 25;
pub const BLOCK_TRANSFERS_MAX: usize = 2_000;
pub const PROTOCOL_NAME_BYTES_MAX: usize = 32;
pub const ID_EARLY_MAX: Duration = Duration::from_secs(5);
pub const ID_LATE_MAX: Duration = Duration::from_secs(60);
pub const VERSION_1_NAME_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// What a state root hashes.
#[derive(BorshSerialize)]
pub struct StateSummary {
    pub accounts: u32,
    pub balances: Digest,
    pub holders: Digest,
    pub rest: Digest,
}

impl StateSummary {
    pub fn root(&self) -> Digest {
        STATE.hash_value(self)
    }
}

/// The shape of a run of fixed-size cells under a four-way Merkle tree.
#[derive(Clone, Copy)]
pub struct Table {
    pub cell_bytes: usize,
    pub leaf_cells: usize,
    /// The number of steps from a leaf to the root.
    pub depth: usize,
}

/// A node's three siblings, from left to right.
pub type Siblings = [Digest; 3];

impl Table {
    pub const BALANCES: Self = Self { cell_bytes: 8, leaf_cells: 32, depth: 10 };
    pub const HOLDERS: Self = Self { cell_bytes: 36, leaf_cells: 16, depth: 11 };

    pub const fn leaf_bytes(self) -> usize {
        self.cell_bytes * self.leaf_cells
    }

    /// The node to which `path` leads from `node`, which is at `position` in its level.
    pub fn climb(mut node: Digest, mut position: usize, path: &[Siblings]) -> Digest {
        for siblings in path {
            let mut children = [siblings[0].0, siblings[1].0, siblings[2].0, node.0];
            children[position % 4..].rotate_right(1);
            (node, position) = (STATE_NODE.hash(children.as_flattened()), position / 4);
        }
        node
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub member: ValidatorId,
    pub key: PublicKey,
    pub balance: u64,
    pub frozen: bool,
}

impl Account {
    /// Stands under a number that a recovery has retired. No member holds it, and its key is no point on the curve.
    pub(crate) const RETIRED: Self = {
        let mut key = [0; 32];
        key[0] = 2;
        Self { member: ValidatorId(u16::MAX), key: PublicKey(key), balance: 0, frozen: true }
    };

    pub(crate) fn holder_cell(&self) -> [u8; 36] {
        let mut cell = [0; 36];
        cell[..32].copy_from_slice(&self.key.0);
        cell[32..34].copy_from_slice(&self.member.0.to_le_bytes());
        cell[34] = self.frozen.into();
        cell
    }

    pub(crate) fn from_cells(balance: &[u8; 8], holder: &[u8; 36]) -> Self {
        let [key @ .., member_low, member_high, frozen, _] = *holder;
        Self {
            member: ValidatorId(u16::from_le_bytes([member_low, member_high])),
            key: PublicKey(key),
            balance: u64::from_le_bytes(*balance),
            frozen: frozen != 0,
        }
    }
}

impl From<switchyard_types::Account> for Account {
    fn from(account: switchyard_types::Account) -> Self {
        Self { member: account.member, key: account.key, balance: account.balance, frozen: account.frozen }
    }
}

impl From<Account> for switchyard_types::Account {
    fn from(Account { member, key, balance, frozen }: Account) -> Self {
        Self { frozen, ..Self::new(member, key, balance) }
    }
}

/// The one inclusion of a name's part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstUse {
    pub height: Height,
    pub time: Timestamp,
    /// A short hash of the name's job.
    pub job: [u8; 8],
    /// Version 1 did not keep it. A submission with several payers keeps it with the first.
    pub result: Option<FirstResult>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstResult {
    id: SubmissionId,
    /// The place of its first transfer in the block.
    index: u32,
    /// Each outcome in turn, with the number of consecutive transfers that had it.
    runs: Vec<(Outcome, u16)>,
}

impl FirstResult {
    pub(crate) fn new(id: SubmissionId, index: u32, outcomes: &[Outcome]) -> Self {
        let runs = outcomes.chunk_by(Outcome::eq).map(|run| (run[0], run.len() as u16)).collect();
        Self { id, index, runs }
    }
}

pub fn part_of(name: &Name) -> u32 {
    if let Cut::Part(part) = name.cut { part } else { 0 }
}

pub fn transfers_of(content: &Content) -> &[Transfer] {
    if let Action::Transfers(transfers) = &content.action { transfers } else { &[] }
}

/// The parts of its name that a submission takes beyond its own scope. Each further payer gives the same part, and part 0,
/// where any other job would begin.
pub fn further_parts(content: &Content) -> BTreeSet<(AccountId, u32)> {
    let (Some(name), [first, rest @ ..]) = (&content.name, transfers_of(content)) else {
        return BTreeSet::new();
    };
    let payers = rest.iter().map(|transfer| transfer.from).filter(|payer| *payer != first.from);
    payers.flat_map(|payer| [(payer, 0), (payer, part_of(name))]).collect()
}

/// Release 0.6.0 could tie an id to an era. This is false only if the id is tied to another.
pub fn suits(id: &SubmissionId, era: Option<Era>) -> bool {
    const TIED: [u8; 3] = [0x8e, 0x7a, 0xb1];
    id.0[6..9] != TIED || id.0[9..12] == era.unwrap_or_default().id.0[..3]
}
