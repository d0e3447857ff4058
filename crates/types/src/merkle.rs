//! The binary tree over a block's entries. A node without a sibling moves up unchanged.

use switchyard_crypto::HashDomain;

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

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let join = |pair: &[Digest]| pair.get(1).map_or(pair[0], |right| parent(&pair[0], right));
            levels.push(level.chunks(2).map(join).collect());
        }
        Self { levels }
    }

    /// Zero for no leaves.
    pub fn root(&self) -> Digest {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Digest::ZERO)
    }

    /// The siblings from leaf `position` upwards.
    pub fn path(&self, position: u32) -> Vec<Digest> {
        let sibling =
            |(depth, level): (usize, &Vec<Digest>)| level.get((position as usize >> depth) ^ 1).copied();
        self.levels.iter().enumerate().filter_map(sibling).collect()
    }

    /// The root to which `path` leads from `leaf`, if it has the right length for that place.
    pub fn root_from(leaf: Digest, mut position: u32, mut leaves: u32, path: &[Digest]) -> Option<Digest> {
        if position >= leaves {
            return None;
        }
        let (mut node, mut path) = (leaf, path.iter());
        while leaves > 1 {
            if position % 2 == 1 {
                node = parent(path.next()?, &node);
            } else if position + 1 < leaves {
                node = parent(&node, path.next()?);
            }
            (position, leaves) = (position / 2, leaves.div_ceil(2));
        }
        path.next().is_none().then_some(node)
    }
}
