//! The leaves of a block's Merkle tree.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_all};

use crate::ledger::list::has_own_tree;
use crate::{Digest, Lists, MerkleTree, Outcome, Scope, Submission, encode};

const ENTRY: HashDomain = HashDomain::new("switchyard 1 entry");
/// Enough entries to fill the lanes, in few enough bytes to stay in the cache.
const UNHASHED_ENTRIES_MAX: usize = 32;
const UNHASHED_LINES_MAX: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub submission: Submission,
    /// The place of its first line in the block.
    pub index: u32,
    pub outcomes: Vec<Outcome>,
}

impl Entry {
    pub fn hash(&self) -> Digest {
        // A client does this for every receipt, and one input alone is far cheaper without the lanes.
        if !has_own_tree(&self.submission.content, &self.outcomes) {
            return ENTRY.hash_value(self);
        }
        let mut leaves = Leaves::default();
        leaves.push(&self.submission, &encode(&self.submission), self.index, &self.outcomes);
        leaves.into_tree().root()
    }

    /// Whether `account` acts in some line of it, or pays in one. Anybody can name any payer in an answer, so a refused one
    /// counts only if the ledger has found its hold.
    pub fn gives_part_to(&self, account: Scope) -> bool {
        self.submission.content.lines().zip(&self.outcomes).any(|(line, outcome)| {
            Scope::Account(line.actor()) == account
                || !matches!(outcome, Outcome::UnknownHold | Outcome::LinkedFailed)
                    && Scope::Account(line.transfer.from) == account
        })
    }
}

/// Makes a block's tree from the parts of its entries, which it hashes many at once.
#[derive(Default)]
pub struct Leaves {
    /// Zero for those that have yet to be hashed.
    leaves: Vec<Digest>,
    /// Encoded entries, and for each its position in the block and where it lies among them.
    unhashed: Vec<u8>,
    places: Vec<(usize, Range<usize>)>,
    lists: Lists,
    list_positions: Vec<usize>,
}

impl Leaves {
    /// `encoding` is that of `submission`.
    pub fn push(&mut self, submission: &Submission, encoding: &[u8], index: u32, outcomes: &[Outcome]) {
        let (position, start) = (self.leaves.len(), self.unhashed.len());
        self.leaves.push(Digest::ZERO);
        if self.lists.push(submission, encoding, index, outcomes) {
            self.list_positions.push(position);
        } else {
            self.unhashed.extend_from_slice(encoding);
            borsh::to_writer(&mut self.unhashed, &(index, outcomes)).expect("writing to memory cannot fail");
            self.places.push((position, start..self.unhashed.len()));
        }
        if self.places.len() == UNHASHED_ENTRIES_MAX {
            self.hash_entries();
        }
        if self.lists.line_count() >= UNHASHED_LINES_MAX {
            self.hash_lists();
        }
    }

    pub fn count(&self) -> u32 {
        self.leaves.len() as u32
    }

    pub fn into_tree(self) -> MerkleTree {
        MerkleTree::new(self.into_digests())
    }

    pub(crate) fn into_digests(mut self) -> Vec<Digest> {
        self.hash_entries();
        self.hash_lists();
        self.leaves
    }

    fn hash_entries(&mut self) {
        let entries: Vec<_> = self.places.iter().map(|(_, place)| &self.unhashed[place.clone()]).collect();
        let hashed = self.places.drain(..).zip(hash_all(&ENTRY, &entries));
        hashed.for_each(|((position, _), leaf)| self.leaves[position] = leaf);
        self.unhashed.clear();
    }

    fn hash_lists(&mut self) {
        if !self.list_positions.is_empty() {
            let hashed = self.list_positions.drain(..).zip(self.lists.take_leaves());
            hashed.for_each(|(position, leaf)| self.leaves[position] = leaf);
        }
    }
}
