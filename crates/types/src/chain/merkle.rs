//! The binary tree over a block's entries. A node without a sibling moves up unchanged.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_each};

use crate::Digest;

const NODE: HashDomain = HashDomain::new("switchyard 1 entry node");

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    /// From the leaves up to the root.
    levels: Vec<Vec<Digest>>,
}

fn parent(left: &Digest, right: &Digest) -> Digest {
    NODE.hash([left.0, right.0].as_flattened())
}

/// The next level of several trees at once. Their `nodes` lie end to end, and `widths` says how many each has.
pub(crate) fn parents(mut nodes: &[Digest], widths: &[usize]) -> Vec<Digest> {
    let (mut pairs, mut places) = (Vec::with_capacity(nodes.len()), Vec::with_capacity(nodes.len() / 2));
    let mut parents = Vec::with_capacity(nodes.len() / 2 + widths.len());
    for width in widths {
        let (even, odd) = nodes.split_off(..*width).expect("the widths add up").split_at(width & !1);
        pairs.extend(even.iter().map(|node| node.0));
        places.extend(parents.len()..parents.len() + width / 2);
        parents.resize(parents.len() + width / 2, Digest::ZERO);
        parents.extend(odd);
    }
    let pairs = pairs.as_flattened().as_chunks::<64>().0;
    hash_each(&NODE, pairs.len(), |i| &pairs[i], |i, parent| parents[places[i]] = Digest(parent));
    parents
}

/// A step of a path that says on which side its sibling lies, so that paths through several trees can be joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sibling {
    Left(Digest),
    Right(Digest),
}

impl Sibling {
    pub fn parent_with(&self, node: &Digest) -> Digest {
        match self {
            Self::Left(sibling) => parent(sibling, node),
            Self::Right(sibling) => parent(node, sibling),
        }
    }
}

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(parents(level, &[level.len()]));
        }
        Self { levels }
    }

    /// The roots of several trees, whose leaves lie end to end. Each of the `widths` is at least 1.
    pub(crate) fn roots(mut nodes: Vec<Digest>, mut widths: Vec<usize>) -> Vec<Digest> {
        while nodes.len() > widths.len() {
            nodes = parents(&nodes, &widths);
            widths.iter_mut().for_each(|width| *width = width.div_ceil(2));
        }
        nodes
    }

    /// Zero for no leaves.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// The siblings from leaf `position` upwards.
    pub fn path(&self, position: u32) -> Vec<Digest> {
        self.siblings(position).collect()
    }

    /// The same, one by one.
    pub fn siblings(&self, position: u32) -> impl Iterator<Item = Digest> {
        let sibling =
            move |(depth, level): (usize, &Vec<Digest>)| level.get((position as usize >> depth) ^ 1).copied();
        self.levels.iter().enumerate().filter_map(sibling)
    }

    /// The same, each with its side.
    pub fn sided_path(&self, position: usize) -> impl Iterator<Item = Sibling> {
        self.levels.iter().enumerate().filter_map(move |(depth, level)| {
            let place = (position >> depth) ^ 1;
            level.get(place).copied().map(if place.is_multiple_of(2) {
                Sibling::Left
            } else {
                Sibling::Right
            })
        })
    }

    /// The root to which `path` leads from `leaf`, if it has the right length for that place.
    pub fn root_from(leaf: Digest, position: u32, leaves: u32, path: &[Digest]) -> Option<Digest> {
        climb(leaf, position, leaves, path, |_, left, right| parent(left, right))
    }
}

/// The nodes of the last path that was climbed, by level. Neighbours in a tree share most of theirs, so a block's receipts take
/// about two hashes each if they are checked in order.
#[derive(Default)]
pub struct PathMemo(Vec<Option<([Digest; 2], Digest)>>);

impl PathMemo {
    /// As [`MerkleTree::root_from`].
    pub fn root_from(&mut self, leaf: Digest, position: u32, leaves: u32, path: &[Digest]) -> Option<Digest> {
        climb(leaf, position, leaves, path, |level, left, right| {
            if level >= self.0.len() {
                self.0.resize(level + 1, None);
            }
            match self.0[level] {
                Some((children, known)) if children == [*left, *right] => known,
                _ => self.0[level].insert(([*left, *right], parent(left, right))).1,
            }
        })
    }
}

/// `parent` is also told the level of the two nodes.
fn climb(
    leaf: Digest,
    mut position: u32,
    mut leaves: u32,
    path: &[Digest],
    mut parent: impl FnMut(usize, &Digest, &Digest) -> Digest,
) -> Option<Digest> {
    if position >= leaves {
        return None;
    }
    let (mut node, mut path, mut level) = (leaf, path.iter(), 0);
    while leaves > 1 {
        if position % 2 == 1 {
            node = parent(level, path.next()?, &node);
        } else if position + 1 < leaves {
            node = parent(level, &node, path.next()?);
        }
        (position, leaves, level) = (position / 2, leaves.div_ceil(2), level + 1);
    }
    path.next().is_none().then_some(node)
}
