//! One table with its Merkle tree, now and as it was some blocks ago.
//!
//! Cells lie in pages, each under a whole subtree. A block's [`Undo`] keeps the old cells, and the
//! old nodes from the pages' roots upwards. Old nodes within a page are hashed again when asked for.
//!
//! The tree may be some blocks behind the cells. A method named `before` is right all the same, if it undoes those blocks.

mod capture;
mod closing;
mod proving;
mod tree;

use std::sync::OnceLock;

use bytes::BytesMut;
pub use capture::Capture;
pub use closing::{Changes, sorted_by_key};
use switchyard_types::{Digest, Siblings, Table};

use self::tree::{Level, OldNodes, SharedTree, node_key, put_back};
use crate::pages::{PAGE_DEPTH, PAGE_LEAVES, Page};

/// What one block overwrote.
#[derive(Default)]
pub struct Undo<const CELL: usize> {
    /// By ascending number.
    pub cells: Vec<(u32, [u8; CELL])>,
    /// Set once the block has changed the tree.
    nodes: OnceLock<OldNodes>,
}

/// Those of the newest blocks, oldest first. A method named `before` answers as if they were undone.
pub trait Undos<'a, const CELL: usize>: DoubleEndedIterator<Item = &'a Undo<CELL>> + Clone {}
impl<'a, const CELL: usize, T: DoubleEndedIterator<Item = &'a Undo<CELL>> + Clone> Undos<'a, CELL> for T {}

/// The entries of a sorted list whose keys are among the `count` from `first`.
fn within<T>(sorted: &[(u32, T)], first: u32, count: usize) -> impl Iterator<Item = &(u32, T)> {
    let start = sorted.partition_point(|(key, _)| *key < first);
    sorted[start..].iter().take_while(move |(key, _)| ((key - first) as usize) < count)
}

impl<const CELL: usize> Undo<CELL> {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.cells[..]) + size_of_val(self.nodes())
    }

    fn nodes(&self) -> &[(u32, [u8; 32])] {
        self.nodes.get().map_or(&[], Vec::as_slice)
    }
}

/// A leaf has `LEAF` bytes.
pub struct Column<const CELL: usize, const LEAF: usize> {
    /// A blank page is empty.
    pages: Vec<BytesMut>,
    tree: SharedTree<LEAF>,
    /// How many pages there were at the end of the last block.
    pages_closed: usize,
    /// Each cell that the open block has written, with the value before, in the order of writing.
    written: Vec<(u32, [u8; CELL])>,
    /// Rises with each block or undo that changes a cell.
    edition: u64,
    old_pages: Box<proving::OldPages<LEAF>>,
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    const LEAF_CELLS: usize = LEAF / CELL;
    pub const PAGE_CELLS: usize = PAGE_LEAVES * Self::LEAF_CELLS;
    pub const PAGE_BYTES: usize = PAGE_LEAVES * LEAF;

    /// Each of the `pages` is hashed or blank.
    pub fn new(pages: Vec<Page>) -> Self {
        let pages_closed = pages.len();
        let (pages, subtrees) = pages.into_iter().map(|page| (page.bytes, page.subtree)).unzip();
        let tree = SharedTree::new(subtrees);
        Self { pages, tree, pages_closed, written: Vec::new(), edition: 0, old_pages: Box::default() }
    }

    /// Hashes a page, which zeros fill up.
    pub fn page_of(mut bytes: Vec<u8>) -> Page {
        bytes.resize(Self::PAGE_BYTES, 0);
        Page::hashed::<LEAF>(bytes)
    }

    pub fn into_pages(self) -> Vec<Page> {
        let subtrees = std::mem::take(&mut self.tree.write().subtrees);
        self.pages.into_iter().zip(subtrees).map(|(bytes, subtree)| Page { bytes, subtree }).collect()
    }

    pub fn pages_for(cells: u32) -> usize {
        (cells as usize).div_ceil(Self::PAGE_CELLS)
    }

    /// That of the newest block that has been hashed.
    pub fn root(&self) -> Digest {
        self.tree.read().root()
    }

    #[inline]
    pub fn get(&self, number: u32) -> &[u8; CELL] {
        crate::work::count(1);
        let index = number as usize;
        self.pages[index / Self::PAGE_CELLS].as_chunks().0.get(index % Self::PAGE_CELLS).unwrap_or(&[0; CELL])
    }

    /// The cell may be the first of a new page.
    #[inline]
    pub fn set(&mut self, number: u32, cell: [u8; CELL]) {
        crate::work::count(1);
        let before = std::mem::replace(self.cell_mut(number as usize), cell);
        self.written.push((number, before));
    }

    /// As [`Self::set`], for a cell that has been written before and is changed in its place.
    #[inline(always)]
    pub fn change(&mut self, number: u32) -> &mut [u8; CELL] {
        let (page, place) = (number as usize / Self::PAGE_CELLS, number as usize % Self::PAGE_CELLS);
        let cell = &mut self.pages[page].as_chunks_mut().0[place];
        self.written.extend(std::iter::once_with(|| (number, *cell)));
        cell
    }

    /// As [`Self::set`], for long runs of new cells. It keeps no old value in a page that the open block has added,
    /// since an undo drops that page. So [`Self::go_back`] cannot pass it.
    #[inline]
    pub fn append(&mut self, number: u32, cell: [u8; CELL]) {
        match (number as usize) < self.pages_closed * Self::PAGE_CELLS {
            true => self.set(number, cell),
            false => *self.cell_mut(number as usize) = cell,
        }
    }

    /// Adds the blank pages that so many `cells` need. No cell in such a page can be proved.
    pub fn extend_to(&mut self, cells: u32) {
        self.pages.resize(self.pages.len().max(Self::pages_for(cells)), BytesMut::new());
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
            self.pages.push(BytesMut::new());
        }
        let page = &mut self.pages[index / Self::PAGE_CELLS];
        if page.is_empty() {
            *page = BytesMut::zeroed(Self::PAGE_BYTES);
        }
        &mut page.as_chunks_mut().0[index % Self::PAGE_CELLS]
    }

    /// Undoes the newest block, which has been hashed, and before which there were so many `cells`.
    pub fn undo(&mut self, undo: &Undo<CELL>, cells: u32) {
        for (number, cell) in &undo.cells {
            *self.cell_mut(*number as usize) = *cell;
        }
        self.pages.truncate(Self::pages_for(cells));
        (self.pages_closed, self.edition) = (self.pages.len(), self.edition + 1);
        self.tree.write().undo(undo.nodes(), self.pages.len(), &self.copy_leaves(&undo.cells));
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
        let mut page = self.pages[position].to_vec();
        page.resize(Self::PAGE_BYTES, 0);
        Self::overwritten_in(position, undos).for_each(|(place, cell)| page.as_chunks_mut().0[place] = *cell);
        page
    }

    /// From the page's root upwards.
    fn page_path_before<'a>(levels: &[Level], position: usize, undos: impl Undos<'a, CELL>) -> Vec<Siblings> {
        let siblings = |level: usize| {
            let position = position >> (2 * level);
            let now = levels[level][position / 4];
            // A node that is zero now has always been.
            let mut known: [bool; 4] = std::array::from_fn(|i| i == position % 4 || now.0[i] == [0; 32]);
            let mut family = now;
            for undo in undos.clone() {
                if known == [true; 4] {
                    break;
                }
                for (key, node) in within(undo.nodes(), node_key(level, position & !3), 4) {
                    if !std::mem::replace(&mut known[*key as usize % 4], true) {
                        family.0[*key as usize % 4] = *node;
                    }
                }
            }
            family.without(position)
        };
        (0..levels.len() - 1).map(siblings).collect()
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
        assert_eq!(Vec::from_iter((0..9).filter(|page| !sparse.pages[*page].is_empty())), [4, 8]);
        sparse.undo(&undos[1], cells);
        sparse.undo(&undos[0], 0);
        assert_eq!(sparse.root(), Digest::ZERO);
    }
}
