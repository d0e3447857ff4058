//! All the [`Table`]s together: closing a block, undoing it, and reading any of them as it was some blocks ago.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Digest, LeafProof, Siblings, Table};

use crate::accounts::{Accounts, Words};
use crate::column::{Capture, Changes, Column, Undo};
use crate::holds::{Departures, HOLD_CELL_BYTES, Holds};
use crate::keys::{KEY_CELL_BYTES, Keys};
use crate::pages::{PAGE_LEAVES, Page, Subtree};
use crate::slots::{Fill, Slots};
use crate::state::State;

/// What one block overwrote.
#[derive(Default)]
pub struct BlockUndo {
    pub balances: Undo<8>,
    pub holders: Undo<8>,
    pub reserves: Undo<{ Table::Reserves.cell_bytes() }>,
    pub keys: Undo<KEY_CELL_BYTES>,
    pub holds: Undo<HOLD_CELL_BYTES>,
    pub departures: Departures,
    pub name_counts: Undo<8>,
}

impl BlockUndo {
    pub fn bytes(&self) -> usize {
        let Self { balances, holders, reserves, keys, holds, departures, name_counts } = self;
        balances.bytes()
            + holders.bytes()
            + reserves.bytes()
            + keys.bytes()
            + holds.bytes()
            + departures.bytes()
            + name_counts.bytes()
    }

    pub fn note_in(&self, tables: &mut PerTable<Capture>, name_counts: &mut Capture) {
        let [balances, holders, reserves, keys, holds] = tables;
        balances.note(&self.balances);
        holders.note(&self.holders);
        reserves.note(&self.reserves);
        keys.note(&self.keys);
        holds.note(&self.holds);
        name_counts.note(&self.name_counts);
    }
}

/// What one block has changed in the tables, for their trees.
pub struct TableChanges {
    balances: Changes<{ Table::Balances.leaf_bytes() }>,
    holders: Changes<{ Table::Holders.leaf_bytes() }>,
    reserves: Changes<{ Table::Reserves.leaf_bytes() }>,
    keys: Changes<{ Table::Keys.leaf_bytes() }>,
    holds: Changes<{ Table::Holds.leaf_bytes() }>,
}

impl TableChanges {
    /// As [`Changes::hash`], for each table.
    pub fn hash(self, undo: &BlockUndo) -> PerTable<Digest> {
        let Self { balances, holders, reserves, keys, holds } = self;
        [
            balances.hash(&undo.balances),
            holders.hash(&undo.holders),
            reserves.hash(&undo.reserves),
            keys.hash(&undo.keys),
            holds.hash(&undo.holds),
        ]
    }
}

/// Those of the newest blocks, oldest first.
pub trait Later<'a>: DoubleEndedIterator<Item = &'a BlockUndo> + Clone {}
impl<'a, T: DoubleEndedIterator<Item = &'a BlockUndo> + Clone> Later<'a> for T {}

/// Evaluates `$body` with a table's column, and a function that picks its part of a [`BlockUndo`]. Their types differ
/// from table to table.
macro_rules! with_table {
    ($state:expr, $table:expr, |$column:ident, $part:ident| $body:expr) => {
        with_table!($state, $table, $column, $part, $body;
            Balances: accounts.balances, balances;
            Holders: accounts.holders, holders;
            Reserves: accounts.reserves.column, reserves;
            Keys: accounts.keys.slots.column, keys;
            Holds: holds.slots.column, holds)
    };
    ($state:expr, $table:expr, $column:ident, $part:ident, $body:expr; $($name:ident: $($path:ident).+, $undo:ident);+) => {
        match $table {
            $(Table::$name => {
                let $column = &$state.$($path).+;
                let $part: fn(&BlockUndo) -> &Undo<_> = |undo| &undo.$undo;
                $body
            })+
        }
    };
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TableOutline {
    pub root: Digest,
    pub fill: Fill,
}

pub type PerTable<T> = [T; Table::ALL.len()];

pub fn page_cells(table: Table) -> usize {
    PAGE_LEAVES * table.leaf_cells()
}

/// None unless `bytes` are the page at `position` in the table that has this `root`.
pub fn check_page(
    table: Table,
    root: Digest,
    position: usize,
    bytes: Vec<u8>,
    path: &[Siblings],
) -> Option<Page> {
    const WIDE: usize = Table::Keys.leaf_bytes();
    match table.leaf_bytes() {
        WIDE => Column::<KEY_CELL_BYTES, WIDE>::check_page(root, position, bytes, path),
        _ => Words::check_page(root, position, bytes, path),
    }
}

/// Hashes a whole page of that table.
pub fn subtree_over(table: Table, page: &[u8]) -> Subtree {
    const WIDE: usize = Table::Keys.leaf_bytes();
    match table.leaf_bytes() {
        WIDE => Subtree::over::<WIDE>(page),
        _ => Subtree::over::<{ Table::Balances.leaf_bytes() }>(page),
    }
}

pub fn from_pages(outlines: PerTable<TableOutline>, pages: PerTable<Vec<Page>>) -> (Accounts, Holds) {
    let (fill, [balances, holders, reserves, keys, holds]) = (|table| outlines[table as usize].fill, pages);
    let accounts = || Accounts {
        count: fill(Table::Balances).cells,
        balances: Words::new(balances),
        holders: Words::new(holders),
        reserves: Slots::new(fill(Table::Reserves), reserves),
        keys: Keys::new(fill(Table::Keys), keys),
    };
    switchyard_parallel::join(true, accounts, || Holds::new(fill(Table::Holds), holds))
}

impl State {
    pub fn table_fills(&self) -> PerTable<Fill> {
        let (accounts, fill) = (&self.accounts, Fill { cells: self.accounts.count, free: 0 });
        [fill, fill, accounts.reserves.fill, accounts.keys.slots.fill, self.holds.slots.fill]
    }

    /// Those of the newest block that has been hashed.
    pub fn table_roots(&self) -> PerTable<Digest> {
        Table::ALL.map(|table| with_table!(self, table, |column, _part| column.root()))
    }

    pub fn end_tables(&mut self) -> (BlockUndo, TableChanges) {
        let mut undo = BlockUndo { departures: self.holds.take_departures(), ..BlockUndo::default() };
        let accounts = &mut self.accounts;
        fn end<const CELL: usize, const LEAF: usize>(
            column: &mut Column<CELL, LEAF>,
            undo: &mut Undo<CELL>,
        ) -> Changes<LEAF> {
            let changes;
            (*undo, changes) = column.end_block();
            changes
        }
        let changes = TableChanges {
            balances: end(&mut accounts.balances, &mut undo.balances),
            holders: end(&mut accounts.holders, &mut undo.holders),
            reserves: end(&mut accounts.reserves.column, &mut undo.reserves),
            keys: end(&mut accounts.keys.slots.column, &mut undo.keys),
            holds: end(&mut self.holds.slots.column, &mut undo.holds),
        };
        (undo, changes)
    }

    /// Undoes the newest block.
    pub fn undo_tables(&mut self, undo: &BlockUndo, before: &PerTable<TableOutline>) {
        let (accounts, [balances, _, reserves, keys, holds]) =
            (&mut self.accounts, before.map(|table| table.fill));
        accounts.count = balances.cells;
        accounts.balances.undo(&undo.balances, accounts.count);
        accounts.holders.undo(&undo.holders, accounts.count);
        accounts.reserves.undo(&undo.reserves, reserves, |_, _, _| {});
        accounts.keys.undo(&undo.keys, keys);
        self.holds.undo(&undo.holds, holds);
    }

    #[inline]
    pub fn cell_before<'a>(&self, table: Table, number: u32, later: impl Later<'a>, cell: &mut [u8]) {
        with_table!(self, table, |column, part| cell
            .copy_from_slice(&column.get_before(number, later.map(part))));
    }

    pub fn prove_before<'a>(
        &self,
        table: Table,
        number: u32,
        root: Digest,
        later: impl Later<'a>,
    ) -> LeafProof {
        with_table!(self, table, |column, part| column.prove_before(number, root, later.map(part)))
    }

    pub fn page_before<'a>(&self, table: Table, position: usize, later: impl Later<'a>) -> Vec<u8> {
        with_table!(self, table, |column, part| column.page_before(position, later.map(part)))
    }

    pub fn capture_before<'a>(&self, table: Table, later: impl Later<'a>) -> Capture {
        with_table!(self, table, |column, part| column.capture_before(later.map(part)))
    }
}
