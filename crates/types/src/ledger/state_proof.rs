//! Proofs of an account, a hold, a deal or the currencies against a header's state root.
//!
//! The caller must know the header to be final. Nothing is proved against block 0, whose state the genesis gives.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ledger::state::STATE;
use crate::{
    Account, AccountId, Currency, Digest, Header, HoldId, HoldLabels, HoldRecord, LabelTail, ProofError,
    STATE_LEAF, Siblings, StateSummary, Table, currencies_digest,
};

/// Starts an account's proof where one of version 2 has its number of accounts.
const VERSION_3: u32 = u32::MAX;
pub(crate) const NO_SIBLINGS: Siblings = [Digest::ZERO; 3];

/// One leaf of a table, with its path to the table's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafProof {
    pub leaf: Vec<u8>,
    /// From the leaf upwards, without the last steps if all their siblings are zero.
    pub path: Vec<Siblings>,
}

impl LeafProof {
    pub fn new(leaf: Vec<u8>, mut path: Vec<Siblings>) -> Self {
        while path.pop_if(|siblings| *siblings == NO_SIBLINGS).is_some() {}
        Self { leaf, path }
    }

    /// The cell with this `number`, if the proof shows it.
    fn cell(&self, summary: &StateSummary, table: Table, number: u32) -> Option<&[u8]> {
        let path = self.path.iter().chain(std::iter::repeat(&NO_SIBLINGS)).take(Table::DEPTH);
        let root = Table::climb(STATE_LEAF.hash(&self.leaf), number as usize / table.leaf_cells(), path);
        let is_proved = self.leaf.len() == table.leaf_bytes()
            && self.path.len() <= Table::DEPTH
            && self.path.last() != Some(&NO_SIBLINGS)
            && root == summary.tables[table as usize];
        table.cell_in(&self.leaf, number).filter(|_| is_proved)
    }
}

/// `value` is what a proof shows of the state that has this `root`.
pub(crate) fn against<T>(header: &Header, root: Digest, value: Option<T>) -> Result<T, ProofError> {
    value.filter(|_| root == header.state_root).ok_or(ProofError::WrongState { height: header.height })
}

/// Proves an account's state at one height, or that it does not exist there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AccountProof {
    /// The leaves are in the order in which [`Account::from_tables`] reads them. A missing account has none.
    Tables { summary: StateSummary, leaves: Vec<LeafProof> },
    /// Made in version 1 or 2, and kept by whoever asked for it.
    Old(OldAccountProof),
}

impl AccountProof {
    /// The state of `account` after the block of `header`.
    pub fn check(&self, account: AccountId, header: &Header) -> Result<Option<Account>, ProofError> {
        let (summary, mut leaves) = match self {
            Self::Tables { summary, leaves } => (summary, leaves.iter()),
            Self::Old(old) => return against(header, STATE.hash_value(&old.summary), old.account(account)),
        };
        let read = |table, number, cell: &mut [u8]| {
            let proved = leaves.next().and_then(|leaf| leaf.cell(summary, table, number));
            proved.map(|proved| cell.copy_from_slice(proved)).ok_or(())
        };
        let state = (account.0 < summary.accounts).then(|| Account::from_tables(account, read)).transpose();
        let state = against(header, summary.root(), state.ok().filter(|_| leaves.next().is_none()))?;
        Ok(state.map(|account| account.frozen_with(&header.roster().frozen)))
    }
}

impl BorshSerialize for AccountProof {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Tables { summary, leaves } => (VERSION_3, summary, leaves).serialize(writer),
            Self::Old(old) => old.serialize(writer),
        }
    }
}

impl BorshDeserialize for AccountProof {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let start = u32::deserialize_reader(reader)?;
        if start != VERSION_3 {
            let start = start.to_le_bytes();
            return OldAccountProof::deserialize_reader(&mut io::Read::chain(&start[..], reader))
                .map(Self::Old);
        }
        let (summary, leaves) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::Tables { summary, leaves })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OldAccountProof {
    /// The number of accounts, the roots of the balances and of the holders, and the hash of the rest.
    summary: (u32, Digest, Digest, Digest),
    leaves: Option<[LeafProof; 2]>,
}

impl OldAccountProof {
    /// None unless the leaves fit the summary.
    fn account(&self, AccountId(number): AccountId) -> Option<Option<Account>> {
        let (accounts, balances, holders, _) = self.summary;
        let Some([balance, holder]) = &self.leaves else { return (number >= accounts).then_some(None) };
        let cell = |LeafProof { leaf, path }: &LeafProof, root, bytes: usize, cells: usize, depth| {
            let is_proved = number < accounts
                && (leaf.len(), path.len()) == (bytes * cells, depth)
                && Table::climb(STATE_LEAF.hash(leaf), number as usize / cells, path) == root;
            is_proved.then(|| leaf[number as usize % cells * bytes..][..bytes].to_vec())
        };
        let balance = borsh::from_slice(&cell(balance, balances, 8, 32, 10)?).ok()?;
        let (key, member, frozen, _): (_, _, _, u8) =
            borsh::from_slice(&cell(holder, holders, 36, 16, 11)?).ok()?;
        Some(Some(Account { frozen, ..Account::new(member, key, balance) }))
    }
}

/// Proves the record of a hold, a deal or a share of a deal. Nothing proves that there is none.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldProof {
    pub summary: StateSummary,
    /// The number of the record's cell.
    pub cell: u32,
    pub leaf: LeafProof,
}

impl HoldProof {
    /// The record under `id` after the block of `header`.
    pub fn check(&self, id: &HoldId, header: &Header) -> Result<HoldRecord, ProofError> {
        let record = self.leaf.cell(&self.summary, Table::Holds, self.cell).and_then(HoldRecord::read);
        against(header, self.summary.root(), record.filter(|record| record.id == *id))
    }

    /// The bytes of its cell, unchecked.
    pub fn own_cell(&self) -> Option<&[u8]> {
        Table::Holds.cell_in(&self.leaf.leaf, self.cell)
    }

    /// What the cell says of its hold's labels. The proof must have been checked, and the hold must be open.
    pub fn label_tail(&self) -> LabelTail {
        self.own_cell().map_or(LabelTail::Unknown, LabelTail::read)
    }

    /// The labels in the cell with this `number` after the block of `header`.
    pub fn check_labels(&self, number: u32, header: &Header) -> Result<HoldLabels, ProofError> {
        let labels = self.leaf.cell(&self.summary, Table::Holds, number).and_then(HoldLabels::read);
        against(header, self.summary.root(), labels)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CurrenciesProof {
    pub summary: StateSummary,
    pub currencies: Vec<Currency>,
}

impl CurrenciesProof {
    /// All the currencies, by number, after the block of `header`.
    pub fn check(&self, header: &Header) -> Result<&[Currency], ProofError> {
        let is_proved = currencies_digest(&self.currencies) == self.summary.currencies;
        against(header, self.summary.root(), is_proved.then_some(&self.currencies[..]))
    }
}
