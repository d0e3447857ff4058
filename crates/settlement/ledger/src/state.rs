//! The state after the newest executed block, and the versions by which it goes back.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::accounts::Accounts;
use crate::currencies::opening_currencies;
use crate::governance::Governance;
use crate::holds::Holds;
use crate::memo::{ID_MEMO_BYTES, NAME_MEMO_BYTES};
use crate::names::{Book, BookEnd, NamePage, Quota, QuotaOutline};
use crate::register::{Extent, Register};
use crate::revision::Revision;
use crate::shares::{Capacity, Shares};
use crate::slots::Fill;
use crate::tables::{BlockUndo, PerTable, TableOutline};

const REST: HashDomain = HashDomain::new("switchyard 1 state rest");

/// What no block changes.
pub struct Charter {
    pub network: NetworkId,
    /// Those of the genesis. [`State::operators`] gives the ones in force.
    pub operators: Vec<PublicKey>,
    pub protocols: Vec<(String, FaultModel)>,
    /// Those of the genesis.
    currencies: Vec<FoundingCurrency>,
    pub capacity: Capacity,
}

impl Charter {
    pub fn new(genesis: &Genesis, protocols: &[(&str, FaultModel)]) -> Self {
        Self {
            network: genesis.id(),
            operators: genesis.operators(),
            protocols: protocols.iter().map(|&(name, model)| (name.to_owned(), model)).collect(),
            currencies: genesis.currencies.clone(),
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
    pub tables: PerTable<TableOutline>,
    pub currencies: Arc<Vec<Currency>>,
    pub ids: Extent,
    pub names: Extent,
    pub names_held: Arc<Vec<u32>>,
    pub governance: Arc<Governance>,
    pub added: Additions,
}

/// What an outline holds beside the tables and the currencies.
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
        (self.tables, &self.currencies, Rest(self)).serialize(writer)
    }
}

impl BorshDeserialize for Outline {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (tables, currencies, ids, names, names_held) = BorshDeserialize::deserialize_reader(reader)?;
        let governance = Arc::<Governance>::deserialize_reader(reader)?;
        let added = governance.epoch.version.read_added(reader)?;
        let added = Additions { revision: Revision::deserialize_reader(reader)?, ..added };
        Ok(Self { tables, currencies, ids, names, names_held, governance, added })
    }
}

impl Outline {
    pub fn accounts(&self) -> u32 {
        self.tables[Table::Balances as usize].fill.cells
    }

    pub fn summary(&self) -> StateSummary {
        StateSummary {
            accounts: self.accounts(),
            tables: self.tables.map(|table| table.root),
            currencies: currencies_digest(&self.currencies),
            rest: REST.hash_value(&(self.tables.map(|table| table.fill), Rest(self))),
        }
    }
}

/// The state as one block left it.
pub struct Version {
    pub header: Header,
    pub outline: Outline,
    pub summary: StateSummary,
    /// Leads back to the version before.
    pub undo: Arc<BlockUndo>,
}

pub struct State {
    pub charter: Charter,
    pub accounts: Accounts,
    pub holds: Holds,
    pub currencies: Arc<Vec<Currency>>,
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
            currencies: opening_currencies(&charter.currencies, &accounts),
            holds: Holds::new(Fill::default(), Vec::new()),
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

    pub fn governance_mut(&mut self) -> &mut Governance {
        Arc::make_mut(&mut self.governance)
    }

    pub fn operators(&self) -> &[PublicKey] {
        self.operators_under(&self.governance)
    }

    pub fn operators_under<'a>(&'a self, governance: &'a Governance) -> &'a [PublicKey] {
        match governance.epoch.version {
            FormatVersion::V1 => &self.charter.operators,
            _ => &governance.epoch.operators,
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
            tables: self.table_outlines(),
            currencies: self.currencies.clone(),
            ids: self.ids.extent(),
            names: self.names.extent(),
            names_held: self.names_held.clone(),
            governance: self.governance.clone(),
            added: self.added.clone(),
        }
    }

    /// Unless it `hashes_tables`, their trees and their undo are left to the next block that does.
    pub fn close_block(&mut self, hashes_tables: bool) -> BlockUndo {
        self.ids.close_run();
        self.names.close_run();
        self.book.close_block();
        let name_counts = self.quota.counts.close_block();
        (self.added.book, self.added.quota) = (self.book.end(), self.quota.outline());
        let mut undo = if hashes_tables { self.close_tables() } else { BlockUndo::default() };
        undo.name_counts = name_counts;
        undo
    }

    /// Undoes the newest block.
    pub fn undo(&mut self, undo: &BlockUndo, before: &Outline) {
        self.undo_tables(undo, &before.tables);
        self.currencies = before.currencies.clone();
        self.ids.rewind(before.ids);
        self.names.rewind(before.names);
        self.names_held = before.names_held.clone();
        self.book.rewind(before.added.book);
        self.quota.undo(&undo.name_counts, &before.added.quota);
        self.governance = before.governance.clone();
        self.added = before.added.clone();
    }
}
