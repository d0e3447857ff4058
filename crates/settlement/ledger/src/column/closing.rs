//! Brings a column's tree up to date with what a block has written.

use switchyard_crypto::hash_each;
use switchyard_types::*;

use super::{Column, PAGE_DEPTH, PAGE_LEAVES, Undo, node_key};

/// The first entry under each key, by ascending key. A radix sort is stable, and several times as fast as comparing.
fn first_of_each<T: Copy>(entries: &[(u32, T)]) -> Vec<(u32, T)> {
    let mut sorted: Vec<(u32, u32)> =
        entries.iter().zip(0..).map(|((key, _), place)| (*key, place)).collect();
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
    sorted.dedup_by_key(|(key, _)| *key);
    sorted.iter().map(|(_, place)| entries[*place as usize]).collect()
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    /// Brings the tree up to date with all that was written since the last call.
    pub fn close_block(&mut self) -> Undo<CELL> {
        let cells = first_of_each(&self.written);
        self.written.clear();

        let new_pages = self.pages_hashed..self.pages.len();
        let mut leaves =
            Vec::from_iter(Self::leaves_of(&cells).take_while(|leaf| leaf / PAGE_LEAVES < new_pages.start));
        self.fit_levels();
        let mut repeated = None;
        for page in new_pages {
            if self.pages.repeats(page) {
                let tree = repeated.get_or_insert_with(|| Self::hash_page(self.pages.get(page)));
                for (level, nodes) in self.levels.iter_mut().zip(tree) {
                    level[page * nodes.len()..][..nodes.len()].copy_from_slice(nodes);
                }
                // One leaf is enough to have the page's root hashed, and all above it.
                leaves.push(page * PAGE_LEAVES);
            } else {
                repeated = None;
                leaves.extend(page * PAGE_LEAVES..(page + 1) * PAGE_LEAVES);
            }
        }
        Undo { nodes: self.rehash(leaves), cells }
    }

    /// Hashes the `dirty` leaves, which ascend, and all above them. Returns the nodes for an [`Undo`].
    pub(super) fn rehash(&mut self, mut dirty: Vec<usize>) -> Vec<(u32, [u8; 32])> {
        let mut overwritten = Vec::new();
        dirty.dedup();
        let (pages, leaves) = (&self.pages, &mut self.levels[0]);
        hash_each::<LEAF>(
            &STATE_LEAF,
            dirty.len(),
            |i| &pages.get(dirty[i] / PAGE_LEAVES).as_chunks().0[dirty[i] % PAGE_LEAVES],
            |i, digest| leaves[dirty[i] / 4].0[dirty[i] % 4] = digest,
        );
        for level in 1..self.levels.len() {
            dirty.iter_mut().for_each(|position| *position /= 4);
            dirty.dedup();
            let [children, parents] = &mut self.levels[level - 1..=level] else { unreachable!() };
            let store = |i: usize, digest| {
                let node = &mut parents[dirty[i] / 4].0[dirty[i] % 4];
                if level >= PAGE_DEPTH {
                    overwritten.push((node_key(level, dirty[i]), *node));
                }
                *node = digest;
            };
            hash_each(&STATE_NODE, dirty.len(), |i| children[dirty[i]].bytes(), store);
        }
        overwritten.shrink_to_fit();
        overwritten
    }
}
