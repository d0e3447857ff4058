//! What a run of committed blocks has changed. A start applies such *deltas* to a snapshot, in place of executing the blocks.
//!
//! A delta holds the final value of each cell that its blocks have written, and all the small parts of the state. So it applies
//! to the state at any height from its beginning to its end.

mod applying;
mod columns;
mod making;

pub use applying::{Delta, DeltaBase};
use borsh::{BorshDeserialize, BorshSerialize};
pub use making::{Changes, DeltaMaker};
use switchyard_types::Table;

use crate::state::Outline;

/// The tables, and then the counts of names, which have the shape of the balances.
pub(crate) const COLUMNS: usize = Table::ALL.len() + 1;
pub(crate) type PerColumn<T> = [T; COLUMNS];

/// The table whose cells, leaves and pages are as long as the column's.
fn shape_of(column: usize) -> Table {
    Table::ALL.get(column).copied().unwrap_or(Table::Balances)
}

fn cells_in(outline: &Outline, column: usize) -> u32 {
    outline.tables.get(column).map_or(outline.added.quota.cells, |table| table.fill.cells)
}

/// Some cells of one column.
#[derive(BorshSerialize, BorshDeserialize)]
struct Cells {
    column: u8,
    /// They ascend, also from one piece to the next.
    numbers: Vec<u32>,
    bytes: Vec<u8>,
}

/// All but the cells are the pieces of the snapshot at the delta's last block.
#[derive(BorshSerialize, BorshDeserialize)]
enum Piece {
    Outline(Vec<u8>),
    Cells(Cells),
    Ids(u64, Vec<u8>),
    OpenNamePage(Vec<u8>),
    Roster(Vec<u8>),
}
