//! One table with its Merkle tree, now and as it was some blocks ago.
//!
//! Cells lie in copy-on-write pages, each a whole subtree. A block's [`Undo`] keeps the old cells, and the
//! old nodes from the pages' roots upwards. Old nodes within a page are hashed again when asked for.

mod closing;

use std::borrow::Cow;

use switchyard_crypto::hash_each;
use switchyard_types::*;

use crate::pages::Pages;

const PAGE_DEPTH: usize = 4;
pub const PAGE_LEAVES: usize = 1 << (2 * PAGE_DEPTH);

/// Four siblings, in two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Family([[u8; 32]; 4]);

impl Family {
    fn bytes(&self) -> &[u8; 128] {
        self.0.as_flattened().try_into().expect("four digests have 128 bytes")
    }

    fn without(&self, position: usize) -> Siblings {
        std::array::from_fn(|i| Digest(self.0[i + usize::from(i >= position % 4)]))
    }
}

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
    pages: Pages,
    /// From the leaves' hashes up to the root.
    levels: Vec<Level>,
    /// How many pages the tree covers. The rest were added by the open block.
    pages_hashed: usize,
    /// Each cell that the open block has written, with the value before, in the order of writing.
    written: Vec<(u32, [u8; CELL])>,
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    const LEAF_CELLS: usize = LEAF / CELL;
    pub const PAGE_CELLS: usize = PAGE_LEAVES * Self::LEAF_CELLS;
    const PAGE_BYTES: usize = PAGE_LEAVES * LEAF;

    pub fn new(pages: Pages) -> Self {
        let levels = vec![Level::new(); Table::DEPTH + 1];
        let mut column = Self { pages, levels, pages_hashed: 0, written: Vec::new() };
        column.close_block();
        column
    }

    #[must_use]
    pub fn with_spares(self) -> Self {
        Self { pages: self.pages.with_spares(), ..self }
    }

    pub fn pages_for(cells: u32) -> usize {
        (cells as usize).div_ceil(Self::PAGE_CELLS)
    }

    pub fn root(&self) -> Digest {
        Digest(self.levels[self.levels.len() - 1][0].0[0])
    }

    pub fn get(&self, number: u32) -> &[u8; CELL] {
        let index = number as usize;
        &self.pages.get(index / Self::PAGE_CELLS).as_chunks().0[index % Self::PAGE_CELLS]
    }

    /// The cell may be the first of a new page.
    #[inline]
    pub fn set(&mut self, number: u32, cell: [u8; CELL]) {
        let before = std::mem::replace(self.cell_mut(number as usize), cell);
        self.written.push((number, before));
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

    /// Adds the pages of zeros that so many `cells` need. Each costs little until it is written.
    pub fn extend_to(&mut self, cells: u32) {
        self.pages.extend_to(Self::pages_for(cells), vec![0; Self::PAGE_BYTES].into());
    }

    pub fn writes(&self) -> usize {
        self.written.len()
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
            self.pages.push(vec![0; Self::PAGE_BYTES].into());
        }
        let page = self.pages.get_mut(index / Self::PAGE_CELLS);
        &mut page.as_chunks_mut().0[index % Self::PAGE_CELLS]
    }

    /// Undoes the newest block, before which there were so many `cells`.
    pub fn undo(&mut self, undo: &Undo<CELL>, cells: u32) {
        for (number, cell) in &undo.cells {
            *self.cell_mut(*number as usize) = *cell;
        }
        for (key, node) in &undo.nodes {
            let (level, position) = (*key as usize >> 24, *key as usize & 0xff_ffff);
            self.levels[level][position / 4].0[position % 4] = *node;
        }
        self.pages.truncate(Self::pages_for(cells));
        self.fit_levels();
        let leaves = self.pages.len() * PAGE_LEAVES;
        self.rehash(Self::leaves_of(&undo.cells).take_while(|leaf| *leaf < leaves).collect());
    }

    fn leaves_of(cells: &[(u32, [u8; CELL])]) -> impl Iterator<Item = usize> {
        cells.iter().map(|(number, _)| *number as usize / Self::LEAF_CELLS)
    }

    fn fit_levels(&mut self) {
        self.pages_hashed = self.pages.len();
        let mut nodes = self.pages.len() * PAGE_LEAVES;
        for level in &mut self.levels {
            nodes = nodes.div_ceil(4);
            level.resize(nodes.max(1), Family::default());
        }
    }

    /// The levels of one page's tree, below its root.
    fn hash_page(page: &[u8]) -> Vec<Level> {
        let leaves = page.as_chunks::<LEAF>().0;
        let mut levels = vec![vec![Family::default(); leaves.len() / 4]];
        hash_each(&STATE_LEAF, leaves.len(), |i| &leaves[i], |i, leaf| levels[0][i / 4].0[i % 4] = leaf);
        for level in 1..PAGE_DEPTH {
            let children = &levels[level - 1];
            let mut parents = vec![Family::default(); children.len() / 4];
            let store = |i: usize, digest| parents[i / 4].0[i % 4] = digest;
            hash_each(&STATE_NODE, children.len(), |i| children[i].bytes(), store);
            levels.push(parents);
        }
        levels
    }

    /// Whether `page` is the one at `position` in the table that has this `root`.
    pub fn is_page(root: Digest, position: usize, page: &[u8], path: &[Siblings]) -> bool {
        let page_root = || STATE_NODE.hash(Self::hash_page(page)[PAGE_DEPTH - 1][0].bytes());
        page.len() == Self::PAGE_BYTES
            && path.len() == Table::DEPTH - PAGE_DEPTH
            && Table::climb(page_root(), position, path) == root
    }

    /// A copy that shares the pages, and serves only [`Self::page_before`] and [`Self::page_path_before`].
    pub fn share_pages(&self) -> Self {
        let upper = self.levels[PAGE_DEPTH..].iter().cloned();
        let levels = std::iter::repeat_n(Level::new(), PAGE_DEPTH).chain(upper).collect();
        Self { pages: self.pages.share(), levels, pages_hashed: self.pages_hashed, written: Vec::new() }
    }

    pub fn release_page(&mut self, position: usize) {
        self.pages.release(position);
    }

    pub fn get_before<'a>(&self, number: u32, mut undos: impl Undos<'a, CELL>) -> [u8; CELL] {
        let first_change = undos.find_map(|undo| within(&undo.cells, number, 1).next());
        first_change.map_or(*self.get(number), |(_, cell)| *cell)
    }

    /// Borrowed if those blocks left the page alone.
    pub fn page_before<'a>(&self, position: usize, undos: impl Undos<'a, CELL>) -> Cow<'_, [u8]> {
        let mut page = Cow::Borrowed(self.pages.get(position));
        let first = (position * Self::PAGE_CELLS) as u32;
        let changes = undos.rev().flat_map(|undo| within(&undo.cells, first, Self::PAGE_CELLS));
        for (number, cell) in changes {
            page.to_mut().as_chunks_mut().0[(number - first) as usize] = *cell;
        }
        page
    }

    /// From the page's root upwards.
    pub fn page_path_before<'a>(&self, position: usize, undos: impl Undos<'a, CELL>) -> Vec<Siblings> {
        let siblings = |level: usize| {
            let position = position >> (2 * (level - PAGE_DEPTH));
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
        (PAGE_DEPTH..self.levels.len() - 1).map(siblings).collect()
    }

    pub fn prove_before<'a>(&self, number: u32, undos: impl Undos<'a, CELL>) -> LeafProof {
        let leaf = number as usize / Self::LEAF_CELLS;
        let (position, leaf_in_page) = (leaf / PAGE_LEAVES, leaf % PAGE_LEAVES);
        let page = self.page_before(position, undos.clone());
        let climb = |levels: &[Level], leaf: usize| -> Vec<_> {
            let siblings = |level: usize| levels[level][leaf >> (2 * level + 2)].without(leaf >> (2 * level));
            (0..PAGE_DEPTH).map(siblings).collect()
        };
        let mut path = match &page {
            Cow::Borrowed(_) => climb(&self.levels, leaf),
            Cow::Owned(page) => climb(&Self::hash_page(page), leaf_in_page),
        };
        path.extend(self.page_path_before(position, undos));
        LeafProof::new(page.as_chunks::<LEAF>().0[leaf_in_page].to_vec(), path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_that_were_never_written_share_their_memory_and_have_the_tree_of_any_others() {
        type Words = Column<8, 256>;
        let cells = 9 * Words::PAGE_CELLS as u32;
        let mut sparse = Words::new(Pages::new(Vec::new()));
        let mut dense = Words::new(Pages::new(vec![vec![0; Words::PAGE_BYTES].into(); 9]));
        sparse.extend_to(cells);
        let undos = [cells / 2, cells - 700].map(|number| {
            [&mut sparse, &mut dense].into_iter().for_each(|column| column.set(number, [1; 8]));
            let (undo, _) = (sparse.close_block(), dense.close_block());
            assert_eq!(sparse.root(), dense.root());
            undo
        });
        assert_eq!(Vec::from_iter((0..9).filter(|page| sparse.pages.repeats(*page))), [1, 2, 3, 6, 7]);
        sparse.undo(&undos[1], cells);
        sparse.undo(&undos[0], 0);
        assert_eq!(sparse.root(), Digest::ZERO);
    }
}
