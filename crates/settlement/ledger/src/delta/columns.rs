//! The state's columns by their numbers, whatever their cells are.

use std::ops::RangeInclusive;

use switchyard_crypto::prefetch;

use super::PerColumn;
use crate::column::{Column, Undo};
use crate::pages::Page;
use crate::state::State;
use crate::tables::BlockUndo;

/// So many cells are pulled into the cache at once.
const TOGETHER: usize = 32;

impl BlockUndo {
    /// Gives the number and the old value of each cell among `numbers` that the block has written.
    pub(super) fn visit(&self, column: usize, numbers: RangeInclusive<u32>, visit: impl FnMut(u32, &[u8])) {
        fn within<const CELL: usize>(
            undo: &Undo<CELL>,
            numbers: RangeInclusive<u32>,
            mut visit: impl FnMut(u32, &[u8]),
        ) {
            let from = &undo.cells[undo.cells.partition_point(|(number, _)| number < numbers.start())..];
            let cells = from.iter().take_while(|(number, _)| number <= numbers.end());
            cells.for_each(|(number, cell)| visit(*number, cell));
        }
        match column {
            0 => within(&self.balances, numbers, visit),
            1 => within(&self.holders, numbers, visit),
            2 => within(&self.reserves, numbers, visit),
            3 => within(&self.keys, numbers, visit),
            4 => within(&self.holds, numbers, visit),
            _ => within(&self.name_counts, numbers, visit),
        }
    }
}

impl State {
    /// Appends these cells, as the newest executed block has left them.
    pub(super) fn copy_cells(&self, column: usize, numbers: &[u32], bytes: &mut Vec<u8>) {
        fn copy<const CELL: usize, const LEAF: usize>(
            column: &Column<CELL, LEAF>,
            numbers: &[u32],
            bytes: &mut Vec<u8>,
        ) {
            for some in numbers.chunks(TOGETHER) {
                some.iter().for_each(|number| prefetch(column.get(*number)));
                some.iter().for_each(|number| bytes.extend_from_slice(column.get(*number)));
            }
        }
        match column {
            0 => copy(&self.accounts.balances, numbers, bytes),
            1 => copy(&self.accounts.holders, numbers, bytes),
            2 => copy(&self.accounts.reserves.column, numbers, bytes),
            3 => copy(&self.accounts.keys.slots.column, numbers, bytes),
            4 => copy(&self.holds.slots.column, numbers, bytes),
            _ => copy(&self.quota.counts, numbers, bytes),
        }
    }

    pub(super) fn into_pages(self) -> PerColumn<Vec<Page>> {
        let Self { accounts, holds, quota, .. } = self;
        [
            accounts.balances.into_pages(),
            accounts.holders.into_pages(),
            accounts.reserves.column.into_pages(),
            accounts.keys.slots.column.into_pages(),
            holds.slots.column.into_pages(),
            quota.counts.into_pages(),
        ]
    }
}
