//! The state after the newest executed block, and the versions by which it goes back.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::accounts::{Accounts, AccountsUndo};
use crate::admission::Capacity;
use crate::governance::Governance;
use crate::memo::{ID_MEMO_BYTES, NAME_MEMO_BYTES};
use crate::register::{Extent, Register};

const REST: HashDomain = HashDomain::new("switchyard 1 state rest");

/// What no block changes.
pub struct Charter {
    pub network: NetworkId,
    pub operators: Vec<PublicKey>,
    pub protocols: Vec<(String, FaultModel)>,
    pub capacity: Capacity,
}

impl Charter {
    pub fn new(genesis: &Genesis, protocols: &[(&str, FaultModel)]) -> Self {
        Self {
            network: genesis.id(),
            operators: genesis.members.iter().map(|member| member.operator_key).collect(),
            protocols: protocols.iter().map(|&(name, model)| (name.to_owned(), model)).collect(),
            capacity: Capacity::default(),
        }
    }
}

/// The small parts of a state, with the hashes of the large. The state root covers all of it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Outline {
    pub accounts: u32,
    pub balances: Digest,
    pub holders: Digest,
    pub ids: Extent,
    pub names: Extent,
    pub names_held: Arc<Vec<u32>>,
    pub governance: Arc<Governance>,
}

impl Outline {
    pub fn summary(&self) -> StateSummary {
        let Self { accounts, balances, holders, ids, names, names_held, governance } = self;
        let rest = REST.hash_value(&(ids, names, names_held, governance));
        StateSummary { accounts: *accounts, balances: *balances, holders: *holders, rest }
    }
}

/// The state as one block left it.
pub struct Version {
    pub header: Header,
    pub outline: Outline,
    pub summary: StateSummary,
    /// Leads back to the version before.
    pub undo: Arc<AccountsUndo>,
}

pub struct State {
    pub charter: Charter,
    pub accounts: Accounts,
    pub ids: Register<ID_MEMO_BYTES>,
    pub names: Register<NAME_MEMO_BYTES>,
    /// How much of its quota each member uses.
    pub names_held: Arc<Vec<u32>>,
    pub governance: Arc<Governance>,
}

impl State {
    pub fn opening(genesis: &Header, charter: Charter, accounts: Accounts) -> Self {
        Self {
            accounts,
            ids: Register::new(Extent::EMPTY, VecDeque::new()),
            names: Register::new(Extent::EMPTY, VecDeque::new()),
            names_held: Arc::new(vec![0; charter.operators.len()]),
            governance: Arc::new(Governance::new(genesis)),
            charter,
        }
    }

    /// Holds between blocks only.
    pub fn outline(&self) -> Outline {
        Outline {
            accounts: self.accounts.count,
            balances: self.accounts.balances.root(),
            holders: self.accounts.holders.root(),
            ids: self.ids.extent(),
            names: self.names.extent(),
            names_held: self.names_held.clone(),
            governance: self.governance.clone(),
        }
    }

    pub fn close_block(&mut self) -> AccountsUndo {
        self.ids.close_run();
        self.names.close_run();
        self.accounts.close_block()
    }

    /// Undoes the newest block.
    pub fn undo(&mut self, undo: &AccountsUndo, before: &Outline) {
        self.accounts.undo(undo, before.accounts);
        self.ids.rewind(before.ids);
        self.names.rewind(before.names);
        self.names_held = before.names_held.clone();
        self.governance = before.governance.clone();
    }
}
