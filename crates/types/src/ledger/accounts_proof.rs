//! One proof for many accounts, which shows each leaf and each step of a path only once.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ledger::state::family;
use crate::ledger::state_proof::{NO_SIBLINGS, against};
use crate::{
    Account, AccountId, AccountProof, Digest, Header, LeafProof, ProofError, STATE_LEAF, STATE_NODE,
    Siblings, StateSummary, Table,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountsProof {
    pub summary: StateSummary,
    /// Those of each account's [`AccountProof`] in turn, less any that has come before. Each path ends where it meets an
    /// earlier one.
    pub leaves: Vec<LeafProof>,
}

/// Names the node that lies `level` steps above the leaf of a cell.
fn node_above(table: Table, cell: u32, level: usize) -> u64 {
    (table as u64) << 40 | (level as u64) << 32 | (cell as usize / table.leaf_cells()) as u64 >> (2 * level)
}

/// The part of a cell's `proof` that has not been `shown`, if there is any.
fn unshown(shown: &mut BTreeSet<u64>, table: Table, cell: u32, proof: LeafProof) -> Option<LeafProof> {
    let LeafProof { leaf, mut path } = proof;
    path.truncate(
        (0..=Table::DEPTH).take_while(|level| shown.insert(node_above(table, cell, *level))).last()?,
    );
    Some(LeafProof::new(leaf, path))
}

impl AccountsProof {
    /// One that shows only what each account can spend. It takes the true proof of each one's cell among the balances.
    pub fn of_balances(
        summary: StateSummary,
        proofs: impl IntoIterator<Item = (AccountId, LeafProof)>,
    ) -> Self {
        let mut shown = BTreeSet::new();
        let leaves =
            proofs.into_iter().filter_map(|(id, proof)| unshown(&mut shown, Table::Balances, id.0, proof));
        Self { summary, leaves: leaves.collect() }
    }

    /// For one [of balances](Self::of_balances), as [`Self::check`]. All the `accounts` must exist.
    pub fn check_balances(&self, accounts: &[AccountId], header: &Header) -> Result<Vec<u64>, ProofError> {
        let (leaves, families) = Default::default();
        let mut shown = Shown { summary: &self.summary, rest: &self.leaves, leaves, families };
        let balance = |id: &AccountId| {
            let cell = shown.cell(Table::Balances, id.0).filter(|_| id.0 < self.summary.accounts)?;
            Some(u64::from_le_bytes(cell.try_into().ok()?))
        };
        let balances: Option<Vec<_>> = accounts.iter().map(balance).collect();
        against(header, self.summary.root(), balances.filter(|_| shown.rest.is_empty()))
    }

    /// Joins true proofs of one state. None if there is no proof, or one is of an earlier version.
    pub fn join(proofs: impl IntoIterator<Item = (AccountId, AccountProof)>) -> Option<Self> {
        let (mut common, mut joined, mut shown) = (None, Vec::new(), BTreeSet::new());
        for (id, proof) in proofs {
            let AccountProof::Tables { summary, leaves } = proof else { return None };
            let mut leaves = leaves.into_iter();
            let read = |table: Table, number, cell: &mut [u8]| {
                let proof = leaves.next().ok_or(())?;
                cell.copy_from_slice(table.cell_in(&proof.leaf, number).ok_or(())?);
                joined.extend(unshown(&mut shown, table, number, proof));
                Ok::<_, ()>(())
            };
            (id.0 < summary.accounts).then(|| Account::from_tables(id, read)).transpose().ok()?;
            common = Some(summary);
        }
        Some(Self { summary: common?, leaves: joined })
    }

    /// The states of `accounts` after the block of `header`, which must be final. One that does not exist has none.
    pub fn check(&self, accounts: &[AccountId], header: &Header) -> Result<Vec<Option<Account>>, ProofError> {
        let (leaves, families) = Default::default();
        let mut shown = Shown { summary: &self.summary, rest: &self.leaves, leaves, families };
        let frozen = header.roster().frozen;
        let state = |id: &AccountId| {
            let read = |table, number, cell: &mut [u8]| {
                shown.cell(table, number).map(|proved| cell.copy_from_slice(proved)).ok_or(())
            };
            let account = || Account::from_tables(*id, read).map(|account| account.frozen_with(&frozen));
            (id.0 < self.summary.accounts).then(account).transpose().ok()
        };
        let states: Option<Vec<_>> = accounts.iter().map(state).collect();
        against(header, self.summary.root(), states.filter(|_| shown.rest.is_empty()))
    }
}

/// What a proof has shown so far, by [`node_above`]. It means nothing once a cell has failed.
struct Shown<'a> {
    summary: &'a StateSummary,
    rest: &'a [LeafProof],
    leaves: BTreeMap<u64, &'a [u8]>,
    /// The children of each node.
    families: BTreeMap<u64, Box<[[u8; 32]; 4]>>,
}

impl<'a> Shown<'a> {
    fn cell(&mut self, table: Table, number: u32) -> Option<&'a [u8]> {
        if let Some(leaf) = self.leaves.get(&node_above(table, number, 0)) {
            return table.cell_in(leaf, number);
        }
        let LeafProof { leaf, path } = self.rest.split_off_first()?;
        self.leaves.insert(node_above(table, number, 0), leaf);
        let steps = self.climb(table, number, STATE_LEAF.hash(leaf), path)?;
        let is_proved =
            leaf.len() == table.leaf_bytes() && path.len() <= steps && path.last() != Some(&NO_SIBLINGS);
        table.cell_in(leaf, number).filter(|_| is_proved)
    }

    /// After how many steps `path` leads from `node` to one that is proved already, if it does.
    fn climb(&mut self, table: Table, number: u32, mut node: Digest, path: &[Siblings]) -> Option<usize> {
        for level in 0..Table::DEPTH {
            let position = (number as usize / table.leaf_cells()) >> (2 * level);
            let children = match self.families.entry(node_above(table, number, level + 1)) {
                Entry::Occupied(known) => return (known.get()[position % 4] == node.0).then_some(level),
                Entry::Vacant(new) => {
                    new.insert(family(node, position, path.get(level).unwrap_or(&NO_SIBLINGS)).into())
                }
            };
            node = STATE_NODE.hash(children.as_flattened());
        }
        (node == self.summary.tables[table as usize]).then_some(Table::DEPTH)
    }
}
