//! A run of a table's leaves, with the subtree over them. Tables grow by whole pages, so growing moves nothing.

use bytes::{Bytes, BytesMut};
use switchyard_crypto::{hash_each, prefetch};
use switchyard_types::{Digest, STATE_LEAF, STATE_NODE, Siblings};

pub const PAGE_DEPTH: usize = 4;
pub const PAGE_LEAVES: usize = 1 << (2 * PAGE_DEPTH);
/// Where each level begins among a page's families, from the leaves' hashes up, and where the last one ends.
const LEVEL_STARTS: [usize; PAGE_DEPTH + 1] = [0, 64, 80, 84, 85];
/// So many pages of 64 KiB, and the allocator's own record of them, fill two huge pages of the processor.
pub const SLAB_PAGES: usize = 63;

/// Four siblings, in two cache lines.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub struct Family(pub [[u8; 32]; 4]);

impl Family {
    pub fn bytes(&self) -> &[u8; 128] {
        self.0.as_flattened().try_into().expect("four digests have 128 bytes")
    }

    pub fn without(&self, position: usize) -> Siblings {
        std::array::from_fn(|i| Digest(self.0[i + usize::from(i >= position % 4)]))
    }
}

/// All the nodes below a page's root. The default is that of a blank page.
#[derive(Clone, Default)]
pub struct Subtree(Box<[Family]>);

impl Subtree {
    pub fn over<const LEAF: usize>(page: &[u8]) -> Self {
        let mut subtree = Self(vec![Family::default(); LEVEL_STARTS[PAGE_DEPTH]].into());
        let leaves = page.as_chunks::<LEAF>().0;
        rehash_within(std::slice::from_mut(&mut subtree), 0, (0..PAGE_LEAVES).collect(), leaves);
        subtree
    }

    pub fn of_zeros<const LEAF: usize>() -> Self {
        Self::over::<LEAF>(&vec![0; PAGE_LEAVES * LEAF])
    }

    pub fn is_blank(&self) -> bool {
        self.0.is_empty()
    }

    pub fn root(&self) -> Digest {
        STATE_NODE.hash(self.family(PAGE_DEPTH - 1, 0).bytes())
    }

    /// The one at this `level` on the path from a `leaf`.
    pub fn family(&self, level: usize, leaf: usize) -> &Family {
        &self.0[family_above(level, leaf)]
    }
}

/// The default is *blank*: it stands for a page of zeros, and takes no memory.
#[derive(Clone, Default)]
pub struct Page {
    pub bytes: BytesMut,
    pub subtree: Subtree,
}

impl Page {
    pub fn hashed<const LEAF: usize>(bytes: Vec<u8>) -> Self {
        Self { subtree: Subtree::over::<LEAF>(&bytes), bytes: Bytes::from(bytes).into() }
    }

    pub fn root(&self) -> Digest {
        self.subtree.root()
    }
}

/// Moves the pages' bytes into one allocation. The allocator wastes a seventh as much again on pages that lie alone.
pub fn put_in_one_slab<'a>(pages: impl IntoIterator<Item = &'a mut Page>) {
    let pages = Vec::from_iter(pages);
    let mut slab = BytesMut::with_capacity(pages.iter().map(|page| page.bytes.len()).sum());
    for page in pages {
        slab.extend_from_slice(&page.bytes);
        page.bytes = slab.split();
    }
}

/// The place of the family at this `level` on the path from a `leaf`.
fn family_above(level: usize, leaf: usize) -> usize {
    LEVEL_STARTS[level] + ((leaf % PAGE_LEAVES) >> (2 * level + 2))
}

/// Hashes the `leaves`, whose `dirty` positions ascend, and the nodes above them in their pages. `subtrees` are a table's
/// from position `first` on. Returns the position and the new root of each page that has changed.
pub fn rehash_within<const LEAF: usize>(
    subtrees: &mut [Subtree],
    first: usize,
    mut dirty: Vec<usize>,
    leaves: &[[u8; LEAF]],
) -> Vec<(usize, [u8; 32])> {
    let (page_of, mut digests) = (|leaf: usize| leaf / PAGE_LEAVES - first, Vec::with_capacity(dirty.len()));
    let leaf = |i: usize| {
        let subtree = &subtrees[page_of(dirty[i])];
        (0..PAGE_DEPTH).for_each(|level| prefetch(subtree.family(level, dirty[i])));
        &leaves[i]
    };
    hash_each(&STATE_LEAF, dirty.len(), leaf, |_, digest| digests.push(digest));
    for level in 0..PAGE_DEPTH {
        for (&leaf, digest) in dirty.iter().zip(digests.drain(..)) {
            subtrees[page_of(leaf)].0[family_above(level, leaf)].0[(leaf >> (2 * level)) % 4] = digest;
        }
        dirty.dedup_by_key(|leaf| *leaf >> (2 * level + 2));
        let family = |i: usize| subtrees[page_of(dirty[i])].family(level, dirty[i]).bytes();
        hash_each(&STATE_NODE, dirty.len(), family, |_, digest| digests.push(digest));
    }
    dirty.into_iter().map(|leaf| leaf / PAGE_LEAVES).zip(digests).collect()
}
