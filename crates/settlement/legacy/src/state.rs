//! The state after the newest executed block, and the versions by which it goes back.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::accounts::{Accounts, AccountsUndo};
use crate::formats::*;
use crate::governance::Governance;
use crate::memo::{ID_MEMO_BYTES, NAME_MEMO_BYTES};
use crate::names::{Book, BookEnd, NamePage, Quota, QuotaOutline};
use crate::register::{Extent, Register};
use crate::revision::Revision;
use crate::shares::{Capacity, Shares};

const REST: HashDomain = HashDomain::new("switchyard 1 state rest");

/// What no block changes.
pub struct Charter {
    pub network: NetworkId,
    /// Those of the genesis. [`State::operators`] gives the ones in force.
    pub operators: Vec<PublicKey>,
    pub protocols: Vec<(String, FaultModel)>,
    pub capacity: Capacity,
}

impl Charter {
    pub fn new(genesis: &Genesis, protocols: &[(&str, FaultModel)]) -> Self {
        Self {
            network: genesis.id(),
            operators: genesis.operators(),
            protocols: protocols.iter().map(|&(name, model)| (name.to_owned(), model)).collect(),
            capacity: Capacity::default(),
        }
    }
}

/// The small parts of the state that version 2 added. All but the revision have their default values throughout version 1.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Additions {
    pub book: BookEnd,
    pub quota: QuotaOutline,
    pub shares: Shares,
    /// It follows the rest in an outline of either version.
    #[borsh(skip)]
    pub revision: Revision,
}

/// The small parts of a state, with the hashes of the large. The state root covers all of it.
#[derive(Clone)]
pub struct Outline {
    pub accounts: u32,
    pub balances: Digest,
    pub holders: Digest,
    pub ids: Extent,
    pub names: Extent,
    pub names_held: Arc<Vec<u32>>,
    pub governance: Arc<Governance>,
    pub added: Additions,
}

/// What an outline holds beside the accounts.
struct Rest<'a>(&'a Outline);

impl BorshSerialize for Rest<'_> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Outline { ids, names, names_held, governance, added, .. } = self.0;
        (ids, names, names_held, governance).serialize(writer)?;
        governance.epoch.version.write_added(added, writer)?;
        added.revision.serialize(writer)
    }
}

impl BorshSerialize for Outline {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.accounts, self.balances, self.holders, Rest(self)).serialize(writer)
    }
}

impl BorshDeserialize for Outline {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (accounts, balances, holders, ids, names, names_held) =
            BorshDeserialize::deserialize_reader(reader)?;
        let governance = Arc::<Governance>::deserialize_reader(reader)?;
        let added = governance.epoch.version.read_added(reader)?;
        let added = Additions { revision: Revision::deserialize_reader(reader)?, ..added };
        Ok(Self { accounts, balances, holders, ids, names, names_held, governance, added })
    }
}

impl Outline {
    pub fn summary(&self) -> StateSummary {
        let Self { accounts, balances, holders, .. } = self;
        let rest = REST.hash_value(&Rest(self));
        StateSummary { accounts: *accounts, balances: *balances, holders: *holders, rest }
    }
}

/// The state as one block left it.
pub struct Version {
    pub header: Header,
    pub outline: Outline,
    /// Leads back to the version before.
    pub undo: Arc<AccountsUndo>,
}

pub struct State {
    pub charter: Charter,
    pub accounts: Accounts,
    pub ids: Register<ID_MEMO_BYTES>,
    /// The names of version 1 that are not in the book yet,
    pub names: Register<NAME_MEMO_BYTES>,
    /// and how many of them each member holds.
    pub names_held: Arc<Vec<u32>>,
    pub book: Book,
    pub quota: Quota,
    pub governance: Arc<Governance>,
    pub added: Additions,
}

impl State {
    pub fn opening(genesis: &Header, charter: Charter, accounts: Accounts) -> Self {
        let mut state = Self {
            accounts,
            ids: Register::new(Extent::EMPTY, VecDeque::new()),
            names: Register::new(Extent::EMPTY, VecDeque::new()),
            names_held: Arc::new(vec![0; charter.operators.len()]),
            book: Book::new(BookEnd::default(), NamePage::default()),
            quota: Quota::new(QuotaOutline::default(), Vec::new()),
            governance: Arc::new(Governance::new(genesis)),
            added: Additions::default(),
            charter,
        };
        if state.version() == FormatVersion::V2 {
            state.upgrade();
        }
        state
    }

    /// The version whose rules apply to the open block, or else to the next.
    pub fn version(&self) -> FormatVersion {
        self.governance.epoch.version
    }

    pub fn operators(&self) -> &[PublicKey] {
        match self.version() {
            FormatVersion::V1 => &self.charter.operators,
            _ => &self.governance.epoch.operators,
        }
    }

    /// Sets up what version 2 added: at its genesis, or as the last block of version 1 closes.
    pub fn upgrade(&mut self) {
        let epoch = &mut Arc::make_mut(&mut self.governance).epoch;
        (epoch.version, epoch.operators) = (FormatVersion::V2, self.charter.operators.clone());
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
            added: self.added.clone(),
        }
    }

    /// Unless it `hashes_accounts`, their trees and their undo are left to the next block that does.
    pub fn close_block(&mut self, hashes_accounts: bool) -> AccountsUndo {
        self.ids.close_run();
        self.names.close_run();
        self.book.close_block();
        let name_counts = self.quota.counts.close_block();
        (self.added.book, self.added.quota) = (self.book.end(), self.quota.outline());
        let accounts = if hashes_accounts { self.accounts.close_block() } else { AccountsUndo::default() };
        AccountsUndo { name_counts, ..accounts }
    }

    /// Undoes the newest block.
    pub fn undo(&mut self, undo: &AccountsUndo, before: &Outline) {
        self.accounts.undo(undo, before.accounts);
        self.ids.rewind(before.ids);
        self.names.rewind(before.names);
        self.names_held = before.names_held.clone();
        self.book.rewind(before.added.book);
        self.quota.undo(&undo.name_counts, &before.added.quota);
        self.governance = before.governance.clone();
        self.added = before.added.clone();
    }
}
