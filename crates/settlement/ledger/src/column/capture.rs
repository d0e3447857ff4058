//! Takes a column's pages back to one block, however many blocks later they are copied.

use switchyard_types::Siblings;

use super::{Column, Level, Undo, Undos, put_back};

/// The place of a cell in its page.
type Place = u16;
const PLACE_BYTES: usize = size_of::<Place>();

pub struct Capture {
    /// The tree at that block, from the pages' roots up.
    levels: Vec<Level>,
    /// For each page, what later blocks have overwritten, oldest first: a [`Place`], and then the cell.
    overwritten: Vec<Vec<u8>>,
    pages_taken: usize,
    cell_bytes: usize,
    page_cells: usize,
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    /// It must be [told](Capture::note) of every later block that is committed, which may be among these `undos`.
    pub fn capture_before<'a>(&self, undos: impl Undos<'a, CELL>) -> Capture {
        let tree = self.tree.read();
        let mut levels = tree.levels.clone();
        undos.rev().for_each(|undo| put_back(&mut levels, undo.nodes()));
        let overwritten = vec![Vec::new(); self.pages.len()];
        Capture { levels, overwritten, pages_taken: 0, cell_bytes: CELL, page_cells: Self::PAGE_CELLS }
    }
}

impl Capture {
    pub fn note<const CELL: usize>(&mut self, undo: &Undo<CELL>) {
        let (awaited, entry_bytes) = (self.pages_taken..self.overwritten.len(), PLACE_BYTES + CELL);
        for (number, cell) in &undo.cells {
            let (position, place) = (*number as usize / self.page_cells, *number as usize % self.page_cells);
            if !awaited.contains(&position) {
                continue;
            }
            let entries = &mut self.overwritten[position];
            entries.extend((place as Place).to_le_bytes().iter().chain(cell));
            // Only a cell's oldest value counts, so the memory is bounded even if the disk hangs.
            if entries.len() >= 2 * self.page_cells * entry_bytes {
                let mut seen = vec![false; self.page_cells];
                let is_first = |entry: &&[u8]| !std::mem::replace(&mut seen[place_of(entry)], true);
                *entries = entries.chunks(entry_bytes).filter(is_first).flatten().copied().collect();
            }
        }
    }

    /// Takes back `page`, which is the next one, as any block that has been noted left it. Returns the path from its root.
    pub fn take_back(&mut self, page: &mut [u8]) -> Vec<Siblings> {
        let (position, cell_bytes) = (self.pages_taken, self.cell_bytes);
        self.pages_taken += 1;
        for entry in std::mem::take(&mut self.overwritten[position]).rchunks(PLACE_BYTES + cell_bytes) {
            page[place_of(entry) * cell_bytes..][..cell_bytes].copy_from_slice(&entry[PLACE_BYTES..]);
        }
        let siblings =
            |level: usize| self.levels[level][position >> (2 * level + 2)].without(position >> (2 * level));
        (0..self.levels.len() - 1).map(siblings).collect()
    }
}

fn place_of(entry: &[u8]) -> usize {
    Place::from_le_bytes(*entry.first_chunk().expect("an entry begins with its place")).into()
}

#[cfg(test)]
mod tests {
    use crate::accounts::Words;

    #[test]
    fn a_cell_that_every_block_writes_takes_bounded_memory_and_gets_its_first_value_back() {
        let mut column = Words::new(Vec::new());
        column.set(0, [7; 8]);
        column.close_block();
        let (root, mut capture) = (column.root(), column.capture_before([].iter()));
        for block in 0..3 * Words::PAGE_CELLS {
            column.set(0, block.to_le_bytes());
            capture.note(&column.close_block());
        }
        assert!(capture.overwritten[0].len() < 2 * Words::PAGE_CELLS * 10);
        let mut page = column.page_before(0, [].iter());
        let path = capture.take_back(&mut page);
        assert!(Words::check_page(root, 0, page, &path).is_some());
    }
}
