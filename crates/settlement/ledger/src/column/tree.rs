//! A column's Merkle tree. It has a lock of its own, so that one block can be hashed while the next changes the cells.

use std::cell::LazyCell;
use std::sync::{Arc, RwLock, RwLockReadGuard, RwLockWriteGuard};

use switchyard_crypto::hash_each;
use switchyard_parallel as parallel;
use switchyard_types::{Digest, STATE_NODE, Table};

use crate::pages::{Family, PAGE_DEPTH, PAGE_LEAVES, Subtree, rehash_within};

/// Hashing fewer leaves is not worth waking a thread.
const PART_LEAVES_MIN: usize = 256;

pub type Level = Vec<Family>;
/// The nodes that a block has overwritten from the pages' roots upwards, by ascending [`node_key`].
pub type OldNodes = Vec<(u32, [u8; 32])>;
/// Pages' positions, which ascend, with their roots.
type Roots = Vec<(usize, [u8; 32])>;

pub fn node_key(level: usize, position: usize) -> u32 {
    (level << 24 | position) as u32
}

pub fn put_back(levels: &mut [Level], nodes: &[(u32, [u8; 32])]) {
    for (key, node) in nodes {
        let (level, position) = (*key as usize >> 24, *key as usize & 0xff_ffff);
        levels[level][position / 4].0[position % 4] = *node;
    }
}

/// Copies of some leaves.
#[derive(Default)]
pub struct Copies<const LEAF: usize> {
    /// They ascend.
    pub positions: Vec<usize>,
    pub leaves: Vec<[u8; LEAF]>,
}

/// A node with no page below it is zero.
pub struct Tree<const LEAF: usize> {
    pub subtrees: Vec<Subtree>,
    /// From the pages' roots up to the table's.
    pub levels: Vec<Level>,
}

#[derive(Clone)]
pub struct SharedTree<const LEAF: usize>(Arc<RwLock<Tree<LEAF>>>);

impl<const LEAF: usize> SharedTree<LEAF> {
    pub fn new(subtrees: Vec<Subtree>) -> Self {
        let mut tree =
            Tree { subtrees: Vec::new(), levels: vec![Level::new(); Table::DEPTH - PAGE_DEPTH + 1] };
        tree.update(&Copies::default(), subtrees);
        Self(Arc::new(RwLock::new(tree)))
    }

    pub fn read(&self) -> RwLockReadGuard<'_, Tree<LEAF>> {
        self.0.read().expect("nothing panics under this lock")
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, Tree<LEAF>> {
        self.0.write().expect("nothing panics under this lock")
    }
}

impl<const LEAF: usize> Tree<LEAF> {
    pub fn root(&self) -> Digest {
        Digest(self.levels[self.levels.len() - 1][0].0[0])
    }

    /// Takes in the `changed` leaves of its pages, and then the `added` pages.
    pub fn update(&mut self, changed: &Copies<LEAF>, added: Vec<Subtree>) -> OldNodes {
        let (mut roots, blank) =
            (self.rehash_pages(changed), LazyCell::new(|| Subtree::of_zeros::<LEAF>().root()));
        let root_of = |subtree: &Subtree| if subtree.is_blank() { blank.0 } else { subtree.root().0 };
        roots.extend((self.subtrees.len()..).zip(added.iter().map(root_of)));
        self.subtrees.extend(added);
        self.fit_levels();
        self.raise(roots)
    }

    /// Undoes the newest update, before which there were so many `pages`, and the `restored` leaves.
    pub fn undo(&mut self, nodes: &[(u32, [u8; 32])], pages: usize, restored: &Copies<LEAF>) {
        put_back(&mut self.levels, nodes);
        self.subtrees.truncate(pages);
        self.fit_levels();
        self.rehash_pages(restored);
    }

    /// Hashes leaves up to their pages' roots.
    fn rehash_pages(&mut self, Copies { positions, leaves }: &Copies<LEAF>) -> Roots {
        for position in positions {
            let subtree = &mut self.subtrees[position / PAGE_LEAVES];
            if subtree.is_blank() {
                *subtree = Subtree::of_zeros::<LEAF>();
            }
        }
        let share = positions.len().div_ceil(parallel::parts(positions.len(), PART_LEAVES_MIN));
        let (mut dirty, mut leaves, mut subtrees) = (&positions[..], &leaves[..], &mut self.subtrees[..]);
        let (mut first, mut parts) = (0, Vec::new());
        while let Some(last) = dirty[..share.min(dirty.len())].last() {
            let end = last / PAGE_LEAVES + 1;
            let own = ..dirty.partition_point(|leaf| leaf / PAGE_LEAVES < end);
            let part =
                subtrees.split_off_mut(..end - first).zip(dirty.split_off(own).zip(leaves.split_off(own)));
            parts.push((part.expect("every leaf lies in a page"), std::mem::replace(&mut first, end)));
        }
        parallel::map(parts, |((subtrees, (dirty, leaves)), first)| {
            rehash_within(subtrees, first, dirty.to_vec(), leaves)
        })
        .concat()
    }

    fn fit_levels(&mut self) {
        let mut nodes = self.subtrees.len();
        for level in &mut self.levels {
            nodes = nodes.div_ceil(4);
            level.resize(nodes.max(1), Family::default());
        }
    }

    /// Puts the `roots` in the tree, and hashes all above them.
    fn raise(&mut self, roots: Roots) -> OldNodes {
        let (mut dirty, mut digests): (Vec<_>, Vec<_>) = roots.into_iter().unzip();
        let (top, mut overwritten) = (self.levels.len() - 1, Vec::with_capacity(4 * dirty.len()));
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
