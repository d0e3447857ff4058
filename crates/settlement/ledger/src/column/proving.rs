//! Proves a cell as it was some blocks ago.
//!
//! Execution waits while this runs. A busy page has thousands of changes to take back, so each page is worked out once for
//! all the proofs that are wanted from it at one height.

use std::sync::Mutex;

use switchyard_crypto::hash_each;
use switchyard_types::{Digest, LeafProof, STATE_LEAF, STATE_NODE, Siblings};

use super::tree::Tree;
use super::{Column, Undos};
use crate::pages::{Family, PAGE_DEPTH, PAGE_LEAVES};

const OLD_PAGES_MAX: usize = 32;

/// Those that were last worked out. A page's position picks its slot.
#[derive(Default)]
pub(super) struct OldPages<const LEAF: usize>([Mutex<Option<Box<OldPage<LEAF>>>>; OLD_PAGES_MAX]);

/// What was different in a page.
struct OldPage<const LEAF: usize> {
    /// The page's position, the table's root then, and the edition of the cells from which it differs.
    key: (usize, Digest, u64),
    /// For each leaf that differs, its place among the `leaves`.
    places: [Option<u8>; PAGE_LEAVES],
    leaves: Vec<[u8; LEAF]>,
    /// For each level, by ascending position.
    families: [Vec<(usize, Family)>; PAGE_DEPTH],
    /// From the page's root upwards.
    path: Vec<Siblings>,
}

impl<const CELL: usize, const LEAF: usize> Column<CELL, LEAF> {
    /// `root` is the table's before those blocks.
    pub fn prove_before<'a>(&self, number: u32, root: Digest, undos: impl Undos<'a, CELL>) -> LeafProof {
        let leaf = number as usize / Self::LEAF_CELLS;
        let (position, leaf) = (leaf / PAGE_LEAVES, leaf % PAGE_LEAVES);
        let (tree, key) = (self.tree.read(), (position, root, self.edition));
        let (page, subtree) = (&self.pages[position], &tree.subtrees[position]);
        let mut slot =
            self.old_pages.0[position % OLD_PAGES_MAX].lock().expect("nothing panics under this lock");
        slot.take_if(|old| old.key != key);
        let old = slot.get_or_insert_with(|| self.old_page(&tree, key, undos).into());
        let siblings = |level: usize| {
            let (families, node) = (&old.families[level], leaf >> (2 * level));
            let place = families.binary_search_by_key(&(node / 4), |(position, _)| *position);
            place.map_or(subtree.family(level, leaf), |place| &families[place].1).without(node)
        };
        let bytes =
            old.places[leaf].map_or(&page.as_chunks().0[leaf], |place| &old.leaves[usize::from(place)]);
        LeafProof::new(
            bytes.to_vec(),
            (0..PAGE_DEPTH).map(siblings).chain(old.path.iter().copied()).collect(),
        )
    }

    fn old_page<'a>(
        &self,
        tree: &Tree<LEAF>,
        key: (usize, Digest, u64),
        undos: impl Undos<'a, CELL>,
    ) -> OldPage<LEAF> {
        let (position, page, subtree) = (key.0, &self.pages[key.0], &tree.subtrees[key.0]);
        let (mut places, mut leaves) = ([None; PAGE_LEAVES], Vec::<[u8; LEAF]>::new());
        Self::overwritten_in(position, undos.clone()).for_each(|(number, cell)| {
            let place = places[number / Self::LEAF_CELLS].get_or_insert_with(|| {
                leaves.push(page.as_chunks().0[number / Self::LEAF_CELLS]);
                (leaves.len() - 1) as u8
            });
            leaves[usize::from(*place)].as_chunks_mut().0[number % Self::LEAF_CELLS] = *cell;
        });
        let changed =
            Vec::from_iter((0..PAGE_LEAVES).filter_map(|leaf| Some((leaf, usize::from(places[leaf]?)))));
        let mut nodes = Vec::with_capacity(changed.len());
        hash_each(
            &STATE_LEAF,
            changed.len(),
            |i| &leaves[changed[i].1],
            |i, node| nodes.push((changed[i].0, node)),
        );
        let families = std::array::from_fn(|level| {
            let family = |nodes: &[(usize, [u8; 32])]| {
                let mut family = *subtree.family(level, nodes[0].0 << (2 * level));
                nodes.iter().for_each(|(position, node)| family.0[position % 4] = *node);
                (nodes[0].0 / 4, family)
            };
            let families = Vec::from_iter(nodes.chunk_by(|one, next| one.0 / 4 == next.0 / 4).map(family));
            nodes.clear();
            if level + 1 < PAGE_DEPTH {
                let note = |i: usize, node| nodes.push((families[i].0, node));
                hash_each(&STATE_NODE, families.len(), |i| families[i].1.bytes(), note);
            }
            families
        });
        OldPage { key, places, leaves, families, path: Self::page_path_before(&tree.levels, position, undos) }
    }
}
