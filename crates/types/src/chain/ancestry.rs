//! The Merkle mountain range by which each header of version 3 commits to all earlier ones.
//!
//! Leaf `h` is the hash of block `h`. The leaves before a header form one perfect tree, or *mountain*, for each set bit of
//! its height. The range's root folds their peaks from the oldest on.
//!
//! The inner nodes live in the headers themselves: each holds the path from its parent to the root, which is two hashes on
//! average. The path of any block can then be put together from a few of the headers after it, and needs none before it.
//! So nobody keeps an index, and pruning takes nothing from the proofs of the blocks that remain.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::{Digest, Extensions, Header, Height, encode};

const NODE: HashDomain = HashDomain::new("switchyard 1 ancestry node");
/// The number of the header's extension.
const PARENT_PATH: u16 = 2;
/// The most that it adds to a header.
pub const PARENT_PATH_BYTES_MAX: usize = 10 + 64 * size_of::<Digest>();

fn node(left: Digest, right: Digest) -> Digest {
    NODE.hash([left.0, right.0].as_flattened())
}

/// The path from a header's parent to the root of its range. All of it lies to the left.
#[derive(BorshSerialize, BorshDeserialize)]
struct ParentPath {
    /// The peaks that the parent's leaf has joined into one mountain, lowest first.
    joined: Vec<Digest>,
    /// The fold of all the other peaks.
    older: Digest,
}

/// The peaks of the newest header's range, oldest first. Those of blocks before the upgrade are missing, and count as zero.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Peaks(Vec<Digest>);

impl Peaks {
    /// Adds the `parent` of the header at `height`, and returns that header's first extension.
    pub fn add_parent(&mut self, height: Height, parent: Digest) -> Extensions {
        let mut extensions = Extensions::default();
        extensions.set(PARENT_PATH, self.path_after_adding(height, parent));
        extensions
    }

    /// The same for a `header` that may have other extensions already.
    pub fn add_parent_of(&mut self, header: &mut Header) {
        header.extensions.set(PARENT_PATH, self.path_after_adding(header.height, header.parent));
    }

    fn path_after_adding(&mut self, height: Height, parent: Digest) -> Vec<u8> {
        let levels = 0..height.0.trailing_zeros();
        let joined = Vec::from_iter(levels.map(|_| self.0.pop().unwrap_or(Digest::ZERO)));
        let older = self.0.iter().copied().fold(Digest::ZERO, node);
        self.0.push(climb(parent, &joined));
        encode(&ParentPath { joined, older })
    }
}

fn climb(leaf: Digest, left_siblings: &[Digest]) -> Digest {
    left_siblings.iter().fold(leaf, |right, left| node(*left, right))
}

/// A sibling on a block's path, as a later header shows it.
#[derive(Clone, Copy)]
enum Shown {
    /// The left one of the two nodes of this level that the header's parent has joined.
    Left(usize),
    /// The node of this level that ends with the header's parent.
    Right(usize),
    Older,
}

/// The siblings from the leaf at `height` to the root in the header at `anchor`, each with the header that shows it. Their
/// heights never fall. It is empty unless the anchor is the later block.
fn route(Height(height): Height, Height(anchor): Height) -> Vec<(Height, Shown)> {
    if height >= anchor {
        return Vec::new();
    }
    let levels = (height ^ anchor).ilog2() as usize;
    let within_mountain = (0..levels).map(|level| {
        let shown = if height >> level & 1 == 1 { Shown::Left(level) } else { Shown::Right(level) };
        (Height((height | ((2 << level) - 1)) + 1), shown)
    });
    let end_of = |level: usize| Height(anchor >> level << level);
    let newer = (0..levels).rev().filter(|level| anchor >> level & 1 == 1);
    within_mountain
        .chain([(end_of(levels), Shown::Older)])
        .chain(newer.map(|level| (end_of(level), Shown::Right(level))))
        .collect()
}

impl Header {
    fn parent_path(&self) -> Option<ParentPath> {
        borsh::from_slice(self.extensions.get(PARENT_PATH)?).ok()
    }

    fn show(&self, shown: Shown) -> Option<Digest> {
        let ParentPath { joined, older } = self.parent_path()?;
        match shown {
            Shown::Left(level) => joined.get(level).copied(),
            Shown::Right(level) => Some(climb(self.parent, joined.get(..level)?)),
            Shown::Older => Some(older),
        }
    }

    /// False for the headers of versions 1 and 2.
    pub fn commits_to_ancestors(&self) -> bool {
        self.extensions.get(PARENT_PATH).is_some()
    }

    /// The proof that this header descends from the block at `height`. It reads under twice as many headers as this one's
    /// height has bits, in rising order, and all between the two. None unless that is an earlier block since the upgrade.
    pub fn ancestry_of<E>(
        &self,
        height: Height,
        mut read: impl FnMut(Height) -> Result<Self, E>,
    ) -> Result<Option<Vec<Digest>>, E> {
        let mut path = Vec::new();
        for steps in route(height, self.height).chunk_by(|a, b| a.0 == b.0) {
            let header = if steps[0].0 == self.height { self.clone() } else { read(steps[0].0)? };
            path.extend(steps.iter().map(|(_, shown)| header.show(*shown)));
        }
        Ok(path.into_iter().collect::<Option<Vec<_>>>().filter(|path| !path.is_empty()))
    }

    /// Whether it may descend from that block, as far as this header alone shows.
    pub(crate) fn may_follow(&self, height: Height, block: Digest) -> bool {
        height < self.height && (height.next() < self.height || block == self.parent)
    }

    pub fn descends_from(&self, ancestor: &Self, ancestry: &[Digest]) -> bool {
        self.descends_from_block(ancestor.height, ancestor.hash(), ancestry)
    }

    /// The same for the `block` at `height`, of which only the hash is known.
    pub fn descends_from_block(&self, height: Height, block: Digest, ancestry: &[Digest]) -> bool {
        let route = route(height, self.height);
        let step = |below, ((_, shown), sibling): (&(_, Shown), &Digest)| match shown {
            Shown::Right(_) => node(below, *sibling),
            Shown::Left(_) | Shown::Older => node(*sibling, below),
        };
        let root = self.parent_path().map(|path| node(path.older, climb(self.parent, &path.joined)));
        !route.is_empty()
            && route.len() == ancestry.len()
            && root == Some(route.iter().zip(ancestry).fold(block, step))
    }
}
