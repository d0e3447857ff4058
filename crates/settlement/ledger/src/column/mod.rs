//! One table with its Merkle tree, now and as it was some blocks ago.
//!
//! Cells lie in pages, each a whole subtree. A block's [`Undo`] keeps the old cells, and the
//! old nodes from the pages' roots upwards. Old nodes within a page are hashed again when asked for.

mod capture;
mod closing;
mod proving;

pub use capture::Capture;
pub use closing::sorted_by_key;
use switchyard_types::*;

use crate::pages::{Family, PAGE_DEPTH, PAGE_LEAVES, Page};

type Level = Vec<Family>;

/// What one block overwrote.
#[derive(Default)]
pub struct Undo<const CELL: usize> {
    /// By ascending number.
    pub cells: Vec<(u32, [u8; CELL])>,
    /// By ascending [`node_key`].
    nodes: Vec<(u32, [u8; 32])>,
}

/// Those of the newest blocks, oldest first. A method named `before` answers as if they were undone.
pub trait Undos<'a, const CELL: usize>: DoubleEndedIterator<Item = &'a Undo<CELL>> + Clone {}
impl<'a, const CELL: usize, T: DoubleEndedIterator<Item = &'a Undo<CELL>> + Clone> Undos<'a, CELL> for T {}

fn node_key(level: usize, position: usize) -> u32 {
    (level << 24 | position) as u32
}

fn put_back(levels: &mut [Level], nodes: &[(u32, [u8; 32])]) {
    for (key, node) in nodes {
        let (level, position) = (*key as usize >> 24, *key as usize & 0xff_ffff);
        levels[level][position / 4].0[position % 4] = *node;
    }
}

/// The entries of a sorted list whose keys are among the `count` from `first`.
fn within<T>(sorted: &[(u32, T)], first: u32, count: usize) -> impl Iterator<Item = &(u32, T)> {
    let start = sorted.partition_point(|(key, _)| *key < first);
    sorted[start..].iter().take_while(move |(key, _)| ((key - first) as usize) < count)
}

impl<const CELL: usize> Undo<CELL> {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.cells[..]) + size_of_val(&self.nodes[..])
    }
}

/// A leaf has `LEAF` bytes. A node with no page below it is zero.
pub struct Column<const CELL: usize, const LEAF: usize> {
    pages: Vec<Page>,
    /// From the pages' roots up to the table's.
    levels: Vec<Level>,
    /// How many pages the tree covers. The rest were added by the open block.
    pages_hashed: usize,
    /// Each cell that the open block has written, with the value before, in the order of writing.
    written: Vec<(u32, [u8; CELL])>,
    old_pages: Box<proving::OldPages<LEAF>>,
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    const LEAF_CELLS: usize = LEAF / CELL;
    pub const PAGE_CELLS: usize = PAGE_LEAVES * Self::LEAF_CELLS;
    pub const PAGE_BYTES: usize = PAGE_LEAVES * LEAF;

    /// Each of the `pages` is hashed or blank.
    pub fn new(pages: Vec<Page>) -> Self {
        let levels = vec![Level::new(); Table::DEPTH - PAGE_DEPTH + 1];
        let mut column =
            Self { pages, levels, pages_hashed: 0, written: Vec::new(), old_pages: Box::default() };
        let roots = column.take_in_new_pages();
        column.raise(roots);
        column
    }

    /// Hashes a page, which zeros fill up.
    pub fn page_of(mut bytes: Vec<u8>) -> Page {
        bytes.resize(Self::PAGE_BYTES, 0);
        Page::hashed::<LEAF>(bytes)
    }

    pub fn into_pages(self) -> Vec<Page> {
        self.pages
    }

    pub fn pages_for(cells: u32) -> usize {
        (cells as usize).div_ceil(Self::PAGE_CELLS)
    }

    pub fn root(&self) -> Digest {
        Digest(self.levels[self.levels.len() - 1][0].0[0])
    }

    pub fn get(&self, number: u32) -> &[u8; CELL] {
        let index = number as usize;
        self.pages[index / Self::PAGE_CELLS]
            .bytes
            .as_chunks()
            .0
            .get(index % Self::PAGE_CELLS)
            .unwrap_or(&[0; CELL])
    }

    /// The cell may be the first of a new page.
    #[inline]
    pub fn set(&mut self, number: u32, cell: [u8; CELL]) {
        let before = std::mem::replace(self.cell_mut(number as usize), cell);
        self.written.push((number, before));
    }

    /// As [`Self::set`], for a cell that has been written before and is changed in its place.
    #[inline(always)]
    pub fn change(&mut self, number: u32) -> &mut [u8; CELL] {
        let (page, place) = (number as usize / Self::PAGE_CELLS, number as usize % Self::PAGE_CELLS);
        let cell = &mut self.pages[page].bytes.as_chunks_mut().0[place];
        self.written.extend(std::iter::once_with(|| (number, *cell)));
        cell
    }

    /// As [`Self::set`], for long runs of new cells. It keeps no old value in a page that the open block has added,
    /// since an undo drops that page. So [`Self::go_back`] cannot pass it.
    #[inline]
    pub fn append(&mut self, number: u32, cell: [u8; CELL]) {
        match (number as usize) < self.pages_hashed * Self::PAGE_CELLS {
            true => self.set(number, cell),
            false => *self.cell_mut(number as usize) = cell,
        }
    }

    /// Adds the blank pages that so many `cells` need. No cell in such a page can be proved.
    pub fn extend_to(&mut self, cells: u32) {
        self.pages.resize(self.pages.len().max(Self::pages_for(cells)), Page::default());
    }

    pub fn writes(&self) -> usize {
        self.written.len()
    }

    pub fn written_after(&self, writes: usize) -> impl Iterator<Item = u32> {
        self.written[writes..].iter().map(|(number, _)| *number)
    }

    /// Takes back all but the first so many `writes`, after which there were so many `cells`. It tells `note` the
    /// number of each cell that it changes, its bytes, and those that it gets back.
    pub fn go_back(
        &mut self,
        writes: usize,
        cells: u32,
        mut note: impl FnMut(u32, &[u8; CELL], &[u8; CELL]),
    ) {
        for (number, before) in self.written.split_off(writes).into_iter().rev() {
            note(number, &std::mem::replace(self.cell_mut(number as usize), before), &before);
        }
        self.pages.truncate(Self::pages_for(cells));
    }

    #[inline]
    fn cell_mut(&mut self, index: usize) -> &mut [u8; CELL] {
        if index == self.pages.len() * Self::PAGE_CELLS {
            self.pages.push(Page::unhashed(vec![0; Self::PAGE_BYTES]));
        }
        let page = &mut self.pages[index / Self::PAGE_CELLS];
        if page.is_blank() {
            *page = Self::page_of(Vec::new());
        }
        &mut page.bytes.as_chunks_mut().0[index % Self::PAGE_CELLS]
    }

    /// Undoes the newest block, before which there were so many `cells`.
    pub fn undo(&mut self, undo: &Undo<CELL>, cells: u32) {
        for (number, cell) in &undo.cells {
            *self.cell_mut(*number as usize) = *cell;
        }
        put_back(&mut self.levels, &undo.nodes);
        self.pages.truncate(Self::pages_for(cells));
        self.fit_levels();
        let leaves = self.pages.len() * PAGE_LEAVES;
        self.rehash_pages(Self::leaves_of(&undo.cells).take_while(|leaf| *leaf < leaves).collect());
    }

    fn leaves_of(cells: &[(u32, [u8; CELL])]) -> impl Iterator<Item = usize> {
        cells.iter().map(|(number, _)| *number as usize / Self::LEAF_CELLS)
    }

    fn fit_levels(&mut self) {
        self.pages_hashed = self.pages.len();
        let mut nodes = self.pages.len();
        for level in &mut self.levels {
            nodes = nodes.div_ceil(4);
            level.resize(nodes.max(1), Family::default());
        }
    }

    /// None unless `bytes` are the page at `position` in the table that has this `root`.
    pub fn check_page(root: Digest, position: usize, bytes: Vec<u8>, path: &[Siblings]) -> Option<Page> {
        let has_shape = bytes.len() == Self::PAGE_BYTES && path.len() == Table::DEPTH - PAGE_DEPTH;
        has_shape
            .then(|| Self::page_of(bytes))
            .filter(|page| Table::climb(page.root(), position, path) == root)
    }

    pub fn get_before<'a>(&self, number: u32, mut undos: impl Undos<'a, CELL>) -> [u8; CELL] {
        let first_change = undos.find_map(|undo| within(&undo.cells, number, 1).next());
        first_change.map_or(*self.get(number), |(_, cell)| *cell)
    }

    /// What those blocks overwrote in a page, newest first, by the cells' places in it.
    fn overwritten_in<'a>(
        position: usize,
        undos: impl Undos<'a, CELL>,
    ) -> impl Iterator<Item = (usize, &'a [u8; CELL])> {
        let first = (position * Self::PAGE_CELLS) as u32;
        let changes = undos.rev().flat_map(move |undo| within(&undo.cells, first, Self::PAGE_CELLS));
        changes.map(move |(number, cell)| ((number - first) as usize, cell))
    }

    pub fn page_before<'a>(&self, position: usize, undos: impl Undos<'a, CELL>) -> Vec<u8> {
        let mut page = self.pages[position].bytes.to_vec();
        page.resize(Self::PAGE_BYTES, 0);
        Self::overwritten_in(position, undos).for_each(|(place, cell)| page.as_chunks_mut().0[place] = *cell);
        page
    }

    /// From the page's root upwards.
    fn page_path_before<'a>(&self, position: usize, undos: impl Undos<'a, CELL>) -> Vec<Siblings> {
        let siblings = |level: usize| {
            let position = position >> (2 * level);
            let now = self.levels[level][position / 4];
            // A node that is zero now has always been.
            let mut known: [bool; 4] = std::array::from_fn(|i| i == position % 4 || now.0[i] == [0; 32]);
            let mut family = now;
            for undo in undos.clone() {
                if known == [true; 4] {
                    break;
                }
                for (key, node) in within(&undo.nodes, node_key(level, position & !3), 4) {
                    if !std::mem::replace(&mut known[*key as usize % 4], true) {
                        family.0[*key as usize % 4] = *node;
                    }
                }
            }
            family.without(position)
        };
        (0..self.levels.len() - 1).map(siblings).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_were_never_written_take_no_memory_and_have_the_tree_of_any_others() {
        type Words = Column<8, 256>;
        let cells = 9 * Words::PAGE_CELLS as u32;
        let mut sparse = Words::new(Vec::new());
        let mut dense = Words::new(vec![Words::page_of(Vec::new()); 9]);
        sparse.extend_to(cells);
        let undos = [cells / 2, cells - 700].map(|number| {
            [&mut sparse, &mut dense].into_iter().for_each(|column| column.set(number, [1; 8]));
            let (undo, _) = (sparse.close_block(), dense.close_block());
            assert_eq!(sparse.root(), dense.root());
            undo
        });
        assert_eq!(Vec::from_iter((0..9).filter(|page| !sparse.pages[*page].is_blank())), [4, 8]);
        sparse.undo(&undos[1], cells);
        sparse.undo(&undos[0], 0);
        assert_eq!(sparse.root(), Digest::ZERO);
    }
}
