//! One proof for many entries of a block.
//!
//! A *joint path* has the siblings that do not follow from the leaves themselves, level by level from the bottom, and from left
//! to right. For a run of neighbours, however long, those are two on each level at most.

use crate::chain::merkle::parents;
use crate::chain::receipt::check_root;
use crate::{Digest, Entry, Finality, Height, Inclusion, Leaves, ProofError, Verified};

/// Makes a joint path from the leaves' own.
#[derive(Default)]
pub struct PathJoiner {
    levels: Vec<Vec<Digest>>,
    last: Option<u32>,
    /// The siblings to the right of the last leaf's path, by level. The next leaf shows which are needed.
    rights: Vec<(u32, Digest)>,
}

impl PathJoiner {
    /// Leaves are taken from left to right.
    pub fn takes(&self, position: u32) -> bool {
        self.last < Some(position)
    }

    pub fn push(&mut self, position: u32, path: &[[u8; 32]]) {
        assert!(self.takes(position));
        let parting = self.last.replace(position).map_or(u32::BITS, |last| (last ^ position).ilog2());
        self.keep_rights_below(parting);
        let is_left = |level: u32| position >> level & 1 == 1;
        // Above a node that is the last of its level, no node has a sibling to its right.
        let mut rights = 0..path.len() - position.count_ones() as usize;
        let levels = (0..u32::BITS).filter(|level| is_left(*level) || rights.next().is_some());
        for (sibling, level) in path.iter().copied().map(Digest).zip(levels) {
            if !is_left(level) {
                self.rights.push((level, sibling));
            } else if level < parting {
                keep(&mut self.levels, level, sibling);
            }
        }
    }

    pub fn finish(mut self) -> Vec<Digest> {
        self.keep_rights_below(u32::BITS);
        self.levels.concat()
    }

    fn keep_rights_below(&mut self, parting: u32) {
        for (level, sibling) in self.rights.drain(..).take_while(|(level, _)| *level < parting) {
            keep(&mut self.levels, level, sibling);
        }
    }
}

fn keep(levels: &mut Vec<Vec<Digest>>, level: u32, sibling: Digest) {
    levels.resize(levels.len().max(level as usize + 1), Vec::new());
    levels[level as usize].push(sibling);
}

/// The part of a tree that some leaves and their joint path show.
pub struct PartialTree {
    levels: Vec<Level>,
    pub root: Digest,
}

struct Level {
    /// Siblings lie in pairs.
    nodes: Vec<Digest>,
    /// Where those lie that follow from the leaves.
    places: Vec<usize>,
}

impl PartialTree {
    /// None unless the `positions` ascend within a tree of `width` leaves, and the path has the right length for them.
    pub fn new(
        mut positions: Vec<u32>,
        leaves: Vec<Digest>,
        mut width: u32,
        path: &[Digest],
    ) -> Option<Self> {
        if !positions.is_sorted_by(|a, b| a < b)
            || *positions.last()? >= width
            || positions.len() != leaves.len()
        {
            return None;
        }
        let (mut known, mut levels, mut path) = (leaves, Vec::new(), path.iter());
        while width > 1 {
            let (mut nodes, mut places) =
                (Vec::with_capacity(known.len() + 2), Vec::with_capacity(known.len()));
            for (number, (&position, &node)) in positions.iter().zip(&known).enumerate() {
                let is_second = position % 2 == 1;
                if is_second && nodes.len() % 2 == 0 {
                    nodes.push(*path.next()?);
                }
                places.push(nodes.len());
                nodes.push(node);
                if !is_second && position + 1 < width && positions.get(number + 1) != Some(&(position + 1)) {
                    nodes.push(*path.next()?);
                }
            }
            (known, width) = (parents(&nodes, &[nodes.len()]), width.div_ceil(2));
            positions.iter_mut().for_each(|position| *position /= 2);
            positions.dedup();
            levels.push(Level { nodes, places });
        }
        path.next().is_none().then(|| Self { levels, root: known[0] })
    }

    /// The own path of the leaf that was given as this `number`.
    pub fn path(&self, mut number: usize) -> Vec<Digest> {
        let mut path = Vec::with_capacity(self.levels.len());
        for Level { nodes, places } in &self.levels {
            path.extend(nodes.get(places[number] ^ 1));
            number = places[number] / 2;
        }
        path
    }
}

/// Entries of one block that are checked together.
#[derive(Default)]
pub struct JointInclusion {
    leaves: Leaves,
    positions: Vec<u32>,
    entries: Vec<Entry>,
}

impl JointInclusion {
    /// `encoding` is that of the entry's submission.
    pub fn push(&mut self, position: u32, entry: Entry, encoding: &[u8]) {
        self.leaves.push(&entry.submission, encoding, entry.index, &entry.outcomes);
        self.positions.push(position);
        self.entries.push(entry);
    }

    /// Gives each entry's own inclusion, which [checks](Inclusion::check) by itself.
    pub fn check(
        self,
        finality: &Verified<Finality>,
        height: Height,
        joint_path: &[Digest],
    ) -> Result<impl Iterator<Item = Inclusion> + use<>, ProofError> {
        let Self { leaves, positions, entries } = self;
        let absent = || ProofError::NotIncluded { height };
        let width = finality.header(height).ok_or_else(absent)?.entries;
        let tree = PartialTree::new(positions.clone(), leaves.into_digests(), width, joint_path)
            .ok_or_else(absent)?;
        let newest = entries.iter().map(|entry| entry.submission.content.id).max_by_key(|id| id.time());
        check_root(finality, height, newest.ok_or_else(absent)?, |_| Some(tree.root))?;
        let own =
            move |(number, (position, entry))| Inclusion { height, position, entry, path: tree.path(number) };
        Ok(positions.into_iter().zip(entries).enumerate().map(own))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MerkleTree;

    /// Every choice of leaves in every tree of up to 11.
    fn choices() -> impl Iterator<Item = (u32, MerkleTree, Vec<u32>, Vec<Digest>, Vec<Digest>)> {
        (1..=11_u32).flat_map(|width| (1..1_u32 << width).map(move |mask| (width, mask))).map(
            |(width, mask)| {
                let leaf = |position: u32| Digest([position as u8 + 1; 32]);
                let tree = MerkleTree::new((0..width).map(leaf).collect());
                let (positions, mut joiner) =
                    (Vec::from_iter((0..width).filter(|its| mask >> its & 1 == 1)), PathJoiner::default());
                for &position in &positions {
                    joiner.push(position, &Vec::from_iter(tree.siblings(position).map(|node| node.0)));
                }
                let leaves = positions.iter().copied().map(leaf).collect();
                (width, tree, positions, leaves, joiner.finish())
            },
        )
    }

    #[test]
    fn a_joint_path_gives_back_the_root_and_each_own_path() {
        for (width, tree, positions, leaves, path) in choices() {
            let part = PartialTree::new(positions.clone(), leaves, width, &path).unwrap();
            assert_eq!(part.root, tree.root());
            positions
                .iter()
                .enumerate()
                .for_each(|(number, its)| assert_eq!(part.path(number), tree.path(*its)));
            assert!(positions.len() < width as usize || path.is_empty());
        }
    }

    #[test]
    fn any_change_of_a_leaf_a_position_or_the_path_misses_the_root() {
        for (width, tree, positions, leaves, path) in choices() {
            let misses = |positions: &[u32], leaves: &[Digest], path: &[Digest]| {
                let part = PartialTree::new(positions.into(), leaves.into(), width, path);
                assert!(part.is_none_or(|part| part.root != tree.root()));
            };
            let spoilt =
                |all: &[Digest], place: usize| [&all[..place], &[Digest::ZERO], &all[place + 1..]].concat();
            misses(&positions, &leaves, &[&path[..], &[Digest::ZERO]].concat());
            misses(&[], &[], &path);
            for place in 0..path.len() {
                misses(&positions, &leaves, &spoilt(&path, place));
                misses(&positions, &leaves, &path[..place]);
            }
            for place in 0..positions.len() {
                misses(&positions, &spoilt(&leaves, place), &path);
                for other in [positions[place] + 1, positions[place].wrapping_sub(1)] {
                    misses(
                        &[&positions[..place], &[other], &positions[place + 1..]].concat(),
                        &leaves,
                        &path,
                    );
                }
            }
        }
    }
}
