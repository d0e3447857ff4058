//! Ends a block in a column, and copies out what its tree needs to follow.

use switchyard_crypto::prefetch;
use switchyard_parallel as parallel;
use switchyard_types::Digest;

use super::tree::{Copies, SharedTree};
use super::{Column, Undo};
use crate::pages::{PAGE_LEAVES, Subtree};

/// A leaf is pulled into the cache so many leaves before it is copied.
const LEAVES_AHEAD: usize = 8;

/// What one block has changed in a column. It does not borrow the cells.
#[must_use]
pub struct Changes<const LEAF: usize> {
    tree: SharedTree<LEAF>,
    changed: Copies<LEAF>,
    added: Vec<Subtree>,
}

impl<const LEAF: usize> Changes<LEAF> {
    /// Brings the tree up to date, completes the block's `undo`, and returns the new root. Blocks must come in their order.
    pub fn hash<const CELL: usize>(self, undo: &Undo<CELL>) -> Digest {
        if self.changed.leaves.is_empty() && self.added.is_empty() {
            return self.tree.read().root();
        }
        // A reader of the tree must find the old nodes of just those blocks that have changed it.
        let mut tree = self.tree.write();
        undo.nodes.set(tree.update(&self.changed, self.added)).expect("a block is hashed once");
        tree.root()
    }
}

/// By ascending key. A radix sort is stable, and several times as fast as comparing.
pub fn sorted_by_key(mut sorted: Vec<(u32, u32)>) -> Vec<(u32, u32)> {
    let (mut spare, any) = (sorted.clone(), sorted.iter().fold(0, |any, (key, _)| any | key));
    for shift in (0..u32::BITS - any.leading_zeros()).step_by(8) {
        let (digit, mut starts) = (|key: u32| usize::from((key >> shift) as u8), [0_u32; 256]);
        sorted.iter().for_each(|(key, _)| starts[digit(*key)] += 1);
        starts.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for entry in &sorted {
            spare[starts[digit(entry.0)] as usize] = *entry;
            starts[digit(entry.0)] += 1;
        }
        std::mem::swap(&mut sorted, &mut spare);
    }
    sorted
}

/// The first entry under each key, by ascending key.
fn first_of_each<T: Copy>(entries: &[(u32, T)]) -> Vec<(u32, T)> {
    let mut sorted = sorted_by_key(entries.iter().zip(0..).map(|((key, _), place)| (*key, place)).collect());
    sorted.dedup_by_key(|(key, _)| *key);
    sorted.iter().map(|(_, place)| entries[*place as usize]).collect()
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    /// Covers all that was written since the last call. A new page is rare, and is hashed here in place of a copy.
    pub fn end_block(&mut self) -> (Undo<CELL>, Changes<LEAF>) {
        let cells = if self.written.is_empty() { Vec::new() } else { first_of_each(&self.written) };
        self.written.clear();
        self.edition += u64::from(!cells.is_empty());
        let changed = self.copy_leaves(&cells);
        let added = parallel::map(&self.pages[self.pages_closed..], |page| match page.is_empty() {
            true => Subtree::default(),
            false => Subtree::over::<LEAF>(page),
        });
        self.pages_closed = self.pages.len();
        (Undo { cells, nodes: Default::default() }, Changes { tree: self.tree.clone(), changed, added })
    }

    /// Ends the block and hashes it. Every earlier one must have been hashed.
    pub fn close_block(&mut self) -> Undo<CELL> {
        let (undo, changes) = self.end_block();
        changes.hash(&undo);
        undo
    }

    /// The leaves of those `cells` that lie in closed pages.
    pub(super) fn copy_leaves(&self, cells: &[(u32, [u8; CELL])]) -> Copies<LEAF> {
        let mut positions =
            Vec::from_iter(cells.iter().map(|(number, _)| *number as usize / Self::LEAF_CELLS));
        positions.truncate(positions.partition_point(|leaf| leaf / PAGE_LEAVES < self.pages_closed));
        positions.dedup();
        let leaf = |leaf: &usize| &self.pages[leaf / PAGE_LEAVES].as_chunks::<LEAF>().0[leaf % PAGE_LEAVES];
        let mut leaves = Vec::with_capacity(positions.len());
        for (place, position) in positions.iter().enumerate() {
            positions.get(place + LEAVES_AHEAD).map(leaf).into_iter().for_each(prefetch);
            leaves.extend_from_slice(std::slice::from_ref(leaf(position)));
        }
        Copies { positions, leaves }
    }
}
