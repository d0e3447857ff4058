//! Proves how a long message begins, from its hash.
//!
//! BLAKE3 is a Merkle tree in which every left subtree has a power of two of chunks. So the first 2^k chunks are one
//! subtree on the left edge, and the right siblings of that edge lead from it to the hash.

use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};

use crate::{Digest, HashDomain};

/// The shortest prefix that can be proved and that has at least `bytes`.
pub fn provable_prefix_bytes(bytes: usize) -> usize {
    bytes.max(blake3::CHUNK_LEN).next_power_of_two()
}

impl HashDomain {
    /// The subtrees that follow the first `prefix_bytes` of `message`, which must be a provable length.
    pub fn subtrees_after(&self, message: &[u8], prefix_bytes: usize) -> Vec<Digest> {
        let starts = std::iter::successors(Some(prefix_bytes), |start| Some(2 * start));
        let subtree = |start: usize| self.subtree(start, &message[start..message.len().min(2 * start)]);
        starts.take_while(|start| *start < message.len()).map(subtree).collect()
    }

    /// The hash of the message that begins with `prefix`. None if no message has this shape.
    pub fn hash_from_prefix(&self, prefix: &[u8], subtrees: &[Digest]) -> Option<Digest> {
        let (last, lower) =
            subtrees.split_last().filter(|_| provable_prefix_bytes(prefix.len()) == prefix.len())?;
        let mode = Mode::KeyedHash(self.key());
        let merge = |left, right: &Digest| merge_subtrees_non_root(&left, &right.0, mode);
        let left = lower.iter().fold(self.subtree(0, prefix).0, merge);
        Some(Digest(merge_subtrees_root(&left, &last.0, mode).into()))
    }

    fn subtree(&self, start: usize, bytes: &[u8]) -> Digest {
        let mut hasher = blake3::Hasher::new_keyed(self.key());
        Digest(hasher.set_input_offset(start as u64).update(bytes).finalize_non_root())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DOMAIN: HashDomain = HashDomain::new("a test");

    #[test]
    fn a_prefix_and_its_subtrees_give_the_hash_of_the_whole() {
        for (length, prefix) in [(1025, 1024), (2048, 1024), (4097, 4096), (8193, 1024), (300_001, 8192)] {
            let message: Vec<_> = (0..length).map(|at| (at % 251) as u8).collect();
            let subtrees = DOMAIN.subtrees_after(&message, prefix);
            assert_eq!(DOMAIN.hash_from_prefix(&message[..prefix], &subtrees), Some(DOMAIN.hash(&message)));
            assert_eq!(DOMAIN.hash_from_prefix(&message[..prefix - 1], &subtrees), None);
            assert_eq!(DOMAIN.hash_from_prefix(&message[..prefix], &[]), None);
        }
    }
}
