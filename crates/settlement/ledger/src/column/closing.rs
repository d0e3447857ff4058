//! Brings a column's tree up to date with what a block has written.

use std::cell::LazyCell;

use switchyard_crypto::hash_each;
use switchyard_parallel as parallel;
use switchyard_types::*;

use super::{Column, Undo, node_key};
use crate::pages::{PAGE_LEAVES, rehash_within};

/// Hashing fewer leaves is not worth waking a thread.
const PART_LEAVES_MIN: usize = 256;

/// Pages' positions, which ascend, with their roots.
type Roots = Vec<(usize, [u8; 32])>;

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
    /// Brings the tree up to date with all that was written since the last call.
    pub fn close_block(&mut self) -> Undo<CELL> {
        let cells = first_of_each(&self.written);
        self.written.clear();

        let new_pages = self.pages_hashed..self.pages.len();
        let mut leaves =
            Vec::from_iter(Self::leaves_of(&cells).take_while(|leaf| leaf / PAGE_LEAVES < new_pages.start));
        let filled = new_pages.clone().filter(|page| !self.pages[*page].is_blank());
        leaves.extend(filled.flat_map(|page| page * PAGE_LEAVES..(page + 1) * PAGE_LEAVES));
        let mut roots = self.rehash_pages(leaves);
        roots.retain(|(position, _)| *position < new_pages.start);
        roots.extend(self.take_in_new_pages());
        Undo { nodes: self.raise(roots), cells }
    }

    /// Hashes the `dirty` leaves, which ascend, up to their pages' roots.
    pub(super) fn rehash_pages(&mut self, mut dirty: Vec<usize>) -> Roots {
        dirty.dedup();
        let share = dirty.len().div_ceil(parallel::parts(dirty.len(), PART_LEAVES_MIN));
        let (mut dirty, mut pages, mut first, mut parts) = (&dirty[..], &mut self.pages[..], 0, Vec::new());
        while let Some(last) = dirty[..share.min(dirty.len())].last() {
            let end = last / PAGE_LEAVES + 1;
            let leaves = dirty.split_off(..dirty.partition_point(|leaf| leaf / PAGE_LEAVES < end));
            let own = pages.split_off_mut(..end - first).zip(leaves).expect("every leaf lies in a page");
            parts.push((own, std::mem::replace(&mut first, end)));
        }
        parallel::map(parts, |((pages, leaves), first)| rehash_within::<LEAF>(pages, first, leaves.to_vec()))
            .concat()
    }

    /// Makes room in the tree for the pages that it does not cover yet, which are hashed or blank.
    pub(super) fn take_in_new_pages(&mut self) -> Roots {
        let (first, blank) = (self.pages_hashed, LazyCell::new(|| Self::page_of(Vec::new()).root()));
        self.fit_levels();
        (first..)
            .zip(self.pages[first..].iter().map(|page| if page.is_blank() { blank.0 } else { page.root().0 }))
            .collect()
    }

    /// Puts the `roots` in the tree, and hashes all above them. Returns the nodes for an [`Undo`].
    pub(super) fn raise(&mut self, roots: Roots) -> Vec<(u32, [u8; 32])> {
        let (mut dirty, mut digests): (Vec<_>, Vec<_>) = roots.into_iter().unzip();
        let (top, mut overwritten) = (self.levels.len() - 1, Vec::new());
        for (level, families) in self.levels.iter_mut().enumerate() {
            for (position, digest) in dirty.iter_mut().zip(digests.drain(..)) {
                let node = &mut families[*position / 4].0[*position % 4];
                overwritten.push((node_key(level, *position), std::mem::replace(node, digest)));
                *position /= 4;
            }
            dirty.dedup();
            if level < top {
                hash_each(
                    &STATE_NODE,
                    dirty.len(),
                    |i| families[dirty[i]].bytes(),
                    |_, node| digests.push(node),
                );
            }
        }
        overwritten.shrink_to_fit();
        overwritten
    }
}
