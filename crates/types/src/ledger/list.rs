//! The tree of a submission's own lines. It lies below the submission's leaf, so that one line can be proved without
//! showing the others.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_all};

use crate::{Content, Digest, LineRef, MerkleTree, Outcome, Submission, SubmissionId};

const LIST: HashDomain = HashDomain::new("switchyard 1 list");
const LIST_ENTRY: HashDomain = HashDomain::new("switchyard 1 list entry");
const LINE: HashDomain = HashDomain::new("switchyard 1 line");
const LINE_SALTS: HashDomain = HashDomain::new("switchyard 1 line salts");

/// Keeps whoever holds the hash of a line from guessing the line.
pub type LineSalt = [u8; 16];

/// Inputs that are padded with zeros to whole BLAKE3 blocks, so that many can be hashed at once.
#[derive(Default)]
struct Padded {
    bytes: Vec<u8>,
    places: Vec<Range<usize>>,
}

impl Padded {
    fn hash_one(domain: &HashDomain, value: &impl BorshSerialize) -> Digest {
        let mut padded = Self::default();
        padded.push(|bytes| value.serialize(bytes));
        domain.hash(&padded.bytes)
    }

    #[inline]
    fn push(&mut self, write: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) {
        let start = self.bytes.len();
        write(&mut self.bytes).expect("writing to memory cannot fail");
        let end = self.bytes.len().next_multiple_of(64);
        self.bytes.extend_from_slice(&[0; 64]);
        self.bytes.truncate(end);
        self.places.push(start..end);
    }

    fn take_hashes(&mut self, domain: &HashDomain) -> Vec<Digest> {
        let inputs: Vec<_> = self.places.drain(..).map(|place| &self.bytes[place]).collect();
        let hashes = hash_all(domain, &inputs);
        self.bytes.clear();
        hashes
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
        let mut lists = Lists::default();
        lists.push(submission, encoding, index, outcomes).then(|| {
            let leaves = lists.lines.take_hashes(&LINE);
            (lists.take_heads(leaves.clone())[0], MerkleTree::new(leaves))
        })
    }

    pub fn hash(&self) -> Digest {
        Padded::hash_one(&LIST_ENTRY, self)
    }
}

/// They follow from the signature, which the proof of one line does not show.
pub(crate) fn line_salts(submission: &Submission) -> Vec<LineSalt> {
    let mut salts = vec![LineSalt::default(); submission.content.weight()];
    LINE_SALTS.expand(&submission.signature.0, salts.as_flattened_mut());
    salts
}

pub(crate) fn line_hash(salt: &LineSalt, line: LineRef, outcome: Outcome) -> Digest {
    Padded::hash_one(&LINE, &(salt, line, outcome))
}

pub(crate) fn has_own_tree(content: &Content, outcomes: &[Outcome]) -> bool {
    outcomes.len() >= 2 && content.terms.generation.is_some() && outcomes.len() == content.weight()
}

/// Lists that are hashed together, since a short one alone would leave most lanes empty.
#[derive(Default)]
pub(crate) struct Lists {
    /// Without their hashes.
    heads: Vec<ListHead>,
    starts: Padded,
    lines: Padded,
}

impl Lists {
    /// False if the submission has no tree of its own.
    pub fn push(
        &mut self,
        submission: &Submission,
        encoding: &[u8],
        index: u32,
        outcomes: &[Outcome],
    ) -> bool {
        let (content, lines) = (&submission.content, outcomes.len() as u32);
        if !has_own_tree(content, outcomes) {
            return false;
        }
        let first_line =
            Submission::CONTENT_OFFSET + content.action_offset() + size_of::<u8>() + size_of::<u32>();
        self.starts.push(|bytes| std::io::Write::write_all(bytes, &encoding[..first_line]));
        let salts = line_salts(submission);
        content.lines().enumerate().for_each(|(number, line)| {
            self.lines.push(|bytes| (&salts[number], line, &outcomes[number]).serialize(bytes));
        });
        self.heads.push(ListHead {
            id: content.id,
            submission: Digest::ZERO,
            index,
            lines,
            lines_root: Digest::ZERO,
        });
        true
    }

    pub fn line_count(&self) -> usize {
        self.lines.places.len()
    }

    fn take_heads(&mut self, line_hashes: Vec<Digest>) -> Vec<ListHead> {
        let roots =
            MerkleTree::roots(line_hashes, self.heads.iter().map(|head| head.lines as usize).collect());
        let hashes = self.starts.take_hashes(&LIST).into_iter().zip(roots);
        let fill = |(head, (submission, lines_root))| ListHead { submission, lines_root, ..head };
        self.heads.drain(..).zip(hashes).map(fill).collect()
    }

    pub fn take_leaves(&mut self) -> Vec<Digest> {
        let (line_hashes, mut heads) = (self.lines.take_hashes(&LINE), Padded::default());
        self.take_heads(line_hashes).iter().for_each(|head| heads.push(|bytes| head.serialize(bytes)));
        heads.take_hashes(&LIST_ENTRY)
    }
}
