//! Proofs of one account against a header's state root.
//!
//! Accounts lie in two tables, because balances change all the time and keys hardly ever. Each table is a
//! run of fixed-size cells under a four-way Merkle tree of fixed depth.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::*;

const STATE: HashDomain = HashDomain::new("switchyard 1 state");
pub const STATE_LEAF: HashDomain = HashDomain::new("switchyard 1 state leaf");
pub const STATE_NODE: HashDomain = HashDomain::new("switchyard 1 state node");

pub const ACCOUNTS_MAX: u32 = 1 << 25;

/// What a state root hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateSummary {
    /// How many accounts there are.
    pub accounts: u32,
    pub balances: Digest,
    pub holders: Digest,
    /// Stands for the remembered ids and names, the validators' keys and whatever waits for a new epoch.
    pub rest: Digest,
}

impl StateSummary {
    pub fn root(&self) -> Digest {
        STATE.hash_value(self)
    }
}

/// The shape of a table.
#[derive(Clone, Copy, Debug)]
pub struct Table {
    pub cell_bytes: usize,
    pub leaf_cells: usize,
    /// The number of steps from a leaf to the root.
    pub depth: usize,
}

impl Table {
    /// A cell is the balance, little-endian.
    pub const BALANCES: Self = Self { cell_bytes: 8, leaf_cells: 32, depth: 10 };
    /// A cell is [`Account::holder_cell`].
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

/// A node's three siblings, from left to right.
pub type Siblings = [Digest; 3];

impl Account {
    /// Stands under a number that a recovery has retired. No member holds it, and its key is no point on the curve.
    pub const RETIRED: Self = {
        let mut key = [0; 32];
        key[0] = 2;
        Self { member: ValidatorId(u16::MAX), key: PublicKey(key), balance: 0, frozen: true }
    };

    /// The key, the member (little-endian), 1 if frozen or else 0, and a zero.
    pub fn holder_cell(&self) -> [u8; 36] {
        let mut cell = [0; 36];
        cell[..32].copy_from_slice(&self.key.0);
        cell[32..34].copy_from_slice(&self.member.0.to_le_bytes());
        cell[34] = self.frozen.into();
        cell
    }

    pub fn from_cells(balance: &[u8; 8], holder: &[u8; 36]) -> Self {
        let [key @ .., member_low, member_high, frozen, _] = *holder;
        Self {
            member: ValidatorId(u16::from_le_bytes([member_low, member_high])),
            key: PublicKey(key),
            balance: u64::from_le_bytes(*balance),
            frozen: frozen != 0,
        }
    }
}

/// One leaf of a table, with its path to the table's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafProof {
    pub leaf: Vec<u8>,
    /// From the leaf upwards.
    pub path: Vec<Siblings>,
}

impl LeafProof {
    fn cell<const BYTES: usize>(&self, table: Table, account: AccountId) -> Option<&[u8; BYTES]> {
        self.leaf.as_chunks().0.get(account.0 as usize % table.leaf_cells)
    }

    fn leads_to(&self, root: Digest, table: Table, account: AccountId) -> bool {
        let position = account.0 as usize / table.leaf_cells;
        self.leaf.len() == table.leaf_bytes()
            && self.path.len() == table.depth
            && Table::climb(STATE_LEAF.hash(&self.leaf), position, &self.path) == root
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountLeaves {
    pub balance: LeafProof,
    pub holder: LeafProof,
}

impl AccountLeaves {
    /// What the leaves say of `account`, unchecked.
    pub fn account(&self, account: AccountId) -> Option<Account> {
        let balance = self.balance.cell(Table::BALANCES, account)?;
        Some(Account::from_cells(balance, self.holder.cell(Table::HOLDERS, account)?))
    }
}

/// Proves an account's state at one height, or that it does not exist there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof {
    pub summary: StateSummary,
    /// Absent if the account does not exist.
    pub leaves: Option<AccountLeaves>,
}

impl AccountProof {
    /// The state of `account` after the block of `header`, which the caller must know to be final.
    /// Nothing is proved against block 0: [`Genesis::account`] gives that state.
    pub fn check(&self, account: AccountId, header: &Header) -> Result<Option<Account>, ProofError> {
        let Self { summary, leaves } = self;
        let exists = account.0 < summary.accounts;
        let proved = summary.root() == header.state_root
            && exists == leaves.is_some()
            && leaves.as_ref().is_none_or(|leaves| {
                leaves.balance.leads_to(summary.balances, Table::BALANCES, account)
                    && leaves.holder.leads_to(summary.holders, Table::HOLDERS, account)
            });
        if !proved {
            return Err(ProofError::WrongState { height: header.height });
        }
        Ok(leaves.as_ref().and_then(|leaves| leaves.account(account)))
    }
}
