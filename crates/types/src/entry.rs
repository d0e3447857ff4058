//! The leaves of a block's Merkle tree. A submission with several lines has a tree of its own below its leaf, so that
//! one line can be proved without showing the others.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_all, hash_padded};

use crate::*;

const ENTRY: HashDomain = HashDomain::new("switchyard 1 entry");
const LIST: HashDomain = HashDomain::new("switchyard 1 list");
const LIST_ENTRY: HashDomain = HashDomain::new("switchyard 1 list entry");
const LINE: HashDomain = HashDomain::new("switchyard 1 line");
const LINE_SALTS: HashDomain = HashDomain::new("switchyard 1 line salts");
/// Enough entries to fill the lanes, in few enough bytes to stay in the cache.
const UNHASHED_ENTRIES_MAX: usize = 32;

/// Keeps whoever holds the hash of a line from guessing the line.
pub type LineSalt = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub submission: Submission,
    /// The place of its first line in the block.
    pub index: u32,
    pub outcomes: Vec<Outcome>,
}

impl Entry {
    pub fn hash(&self) -> Digest {
        let mut leaves = Leaves::default();
        leaves.push(&self.submission, &encode(&self.submission), self.index, &self.outcomes);
        leaves.into_tree().root()
    }
}

/// What the leaf of a submission with several lines hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListHead {
    pub id: SubmissionId,
    /// The hash of the submission up to its first line.
    pub submission: Digest,
    pub index: u32,
    pub lines: u32,
    pub lines_root: Digest,
}

impl ListHead {
    /// The head and the tree of the lines. There are none for a single line, or for the bytes of an earlier version.
    pub fn of(
        submission: &Submission,
        encoding: &[u8],
        index: u32,
        outcomes: &[Outcome],
    ) -> Option<(Self, MerkleTree)> {
        let content = &submission.content;
        if content.terms.generation.is_none() || outcomes.len() < 2 || outcomes.len() != content.weight() {
            return None;
        }
        let tree = MerkleTree::new(line_hashes(&line_salts(submission), content.lines(), outcomes));
        let first_line =
            Submission::CONTENT_OFFSET + content.action_offset() + size_of::<u8>() + size_of::<u32>();
        let (submission, lines) = (LIST.hash(&encoding[..first_line]), outcomes.len() as u32);
        Some((Self { id: content.id, submission, index, lines, lines_root: tree.root() }, tree))
    }

    pub fn hash(&self) -> Digest {
        LIST_ENTRY.hash_value(self)
    }
}

/// They follow from the signature, which the proof of one line does not show.
pub(crate) fn line_salts(submission: &Submission) -> Vec<LineSalt> {
    let mut salts = vec![LineSalt::default(); submission.content.weight()];
    LINE_SALTS.expand(&submission.signature.0, salts.as_flattened_mut());
    salts
}

/// Each line is padded with zeros to whole BLAKE3 blocks, so that many can be hashed at once.
pub(crate) fn line_hashes<'a>(
    salts: &[LineSalt],
    lines: impl Iterator<Item = LineRef<'a>>,
    outcomes: &[Outcome],
) -> Vec<Digest> {
    let (mut bytes, mut places) = (Vec::with_capacity(salts.len() * 128), Vec::with_capacity(salts.len()));
    lines.enumerate().for_each(|(number, line)| {
        let start = bytes.len();
        (&salts[number], line, outcomes[number])
            .serialize(&mut bytes)
            .expect("writing to memory cannot fail");
        bytes.resize(bytes.len().next_multiple_of(64), 0);
        places.push(start..bytes.len());
    });
    let padded: Vec<_> = places.into_iter().map(|place| &bytes[place]).collect();
    hash_padded(&LINE, &padded)
}

/// Makes a block's tree from the parts of its entries, which it hashes many at once.
#[derive(Default)]
pub struct Leaves {
    hashed: Vec<Digest>,
    /// Encoded entries, and where each lies among them.
    unhashed: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Leaves {
    /// `encoding` is that of `submission`.
    pub fn push(&mut self, submission: &Submission, encoding: &[u8], index: u32, outcomes: &[Outcome]) {
        if let Some((head, _)) = ListHead::of(submission, encoding, index, outcomes) {
            self.hash();
            return self.hashed.push(head.hash());
        }
        let start = self.unhashed.len();
        self.unhashed.extend_from_slice(encoding);
        borsh::to_writer(&mut self.unhashed, &(index, outcomes)).expect("writing to memory cannot fail");
        self.places.push(start..self.unhashed.len());
        if self.places.len() == UNHASHED_ENTRIES_MAX {
            self.hash();
        }
    }

    pub fn count(&self) -> u32 {
        (self.hashed.len() + self.places.len()) as u32
    }

    pub fn into_tree(mut self) -> MerkleTree {
        self.hash();
        MerkleTree::new(self.hashed)
    }

    fn hash(&mut self) {
        let entries: Vec<_> = self.places.drain(..).map(|place| &self.unhashed[place]).collect();
        hash_all(&ENTRY, &entries, |leaf| self.hashed.push(leaf));
        self.unhashed.clear();
    }
}
