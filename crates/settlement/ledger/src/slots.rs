//! A table whose cells are taken and given back. It is as long as the most that were ever in use at once.
//!
//! Free cells form a list. Each is zero but for its last four bytes, which hold the number of the next one plus 1.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::column::{Column, Undo};
use crate::pages::Page;

/// Where the next cell comes from.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Fill {
    /// How many have ever been in use.
    pub cells: u32,
    /// The number of the first free one plus 1, or else 0.
    pub free: u32,
}

/// A moment within the open block.
#[derive(Clone, Copy)]
pub struct Mark {
    writes: usize,
    fill: Fill,
}

pub struct Slots<const CELL: usize, const LEAF: usize> {
    pub column: Column<CELL, LEAF>,
    pub fill: Fill,
}

impl<const CELL: usize, const LEAF: usize> Slots<CELL, LEAF> {
    pub fn new(fill: Fill, pages: Vec<Page>) -> Self {
        Self { column: Column::new(pages), fill }
    }

    pub fn insert(&mut self, cell: [u8; CELL]) -> u32 {
        let number = self.fill.free.checked_sub(1).unwrap_or(self.fill.cells);
        if number == self.fill.cells {
            self.fill.cells += 1;
        } else {
            self.fill.free =
                u32::from_le_bytes(*self.column.get(number).last_chunk().expect("a cell is longer"));
        }
        self.column.set(number, cell);
        number
    }

    /// Returns the free cell, whose zeros the caller may use.
    pub fn remove(&mut self, number: u32) -> &mut [u8; CELL] {
        let cell = self.column.change(number);
        *cell = [0; CELL];
        cell[CELL - size_of::<u32>()..].copy_from_slice(&self.fill.free.to_le_bytes());
        self.fill.free = number + 1;
        cell
    }

    pub fn written_since(&self, mark: Mark) -> impl Iterator<Item = u32> {
        self.column.written_after(mark.writes)
    }

    pub fn mark(&self) -> Mark {
        Mark { writes: self.column.writes(), fill: self.fill }
    }

    /// Tells `note` the number of each cell that it changes, its bytes, and those that it gets back.
    pub fn go_back(&mut self, Mark { writes, fill }: Mark, note: impl FnMut(u32, &[u8; CELL], &[u8; CELL])) {
        self.column.go_back(writes, fill.cells, note);
        self.fill = fill;
    }

    /// Undoes the newest block, and calls `note` as [`Self::go_back`] does.
    pub fn undo(
        &mut self,
        undo: &Undo<CELL>,
        fill: Fill,
        mut note: impl FnMut(u32, &[u8; CELL], &[u8; CELL]),
    ) {
        undo.cells.iter().for_each(|(number, before)| note(*number, self.column.get(*number), before));
        self.column.undo(undo, fill.cells);
        self.fill = fill;
    }
}
