//! The short hashes by which ids are remembered.
//!
//! Keys have 112 bits, so nobody can hit another's id or name. The other hashes only tell a retry from a
//! conflict, and neither of those moves money.

use switchyard_crypto::{HashDomain, hash_each};
use switchyard_types::*;

use crate::register::{KEY_BYTES, Key};

const ID: HashDomain = HashDomain::new("switchyard 1 id memo");
const TURN: HashDomain = HashDomain::new("switchyard 1 turn memo");

/// The key, and 6 bytes for the contents.
pub const ID_MEMO_BYTES: usize = 20;

pub fn prefix<const BYTES: usize>(digest: Digest) -> [u8; BYTES] {
    std::array::from_fn(|i| digest.0[i])
}

/// Inputs of exactly one BLAKE3 block can be hashed many at once, in a tenth of the time.
type Padded = [u8; 64];

fn padded_id(scope: Scope, id: &SubmissionId) -> Padded {
    let mut padded = [0; 64];
    borsh::to_writer(&mut padded[..], &(scope, id)).expect("a scope and an id fit");
    padded
}

pub fn id_key(scope: Scope, id: &SubmissionId) -> Key {
    prefix(ID.hash(&padded_id(scope, id)))
}

/// A member's orders and its validator's rejoins take turns apart, since different keys sign them.
pub fn turn_key(scope: Scope, is_order: bool, second: u64) -> Key {
    prefix(TURN.hash_value(&(scope, is_order, second)))
}

/// A submission whose signature has been checked, with the hashes that admission needs.
pub struct Candidate<'a> {
    pub submission: Submission,
    pub encoding: &'a [u8],
    /// The place of its batch in the proposal.
    pub batch: u32,
    pub id_key: Key,
    /// Covers the name and the action, so it is the same under another id, key or signature, and under other terms.
    pub contents: [u8; 8],
}

impl<'a> Candidate<'a> {
    /// Takes each submission with its encoding and its batch.
    pub fn of_all(submissions: impl Iterator<Item = (Submission, &'a [u8], u32)>) -> Vec<Self> {
        let unhashed = |(submission, encoding, batch)| Self {
            submission,
            encoding,
            batch,
            id_key: [0; KEY_BYTES],
            contents: [0; 8],
        };
        let mut all: Vec<_> = submissions.map(unhashed).collect();
        let mut scratch = Vec::new();
        let pad = |Self { submission: Submission { content, .. }, encoding, .. }: &Self| {
            content.copy_name_and_action(&encoding[Submission::CONTENT_OFFSET..], &mut scratch);
            (padded_id(content.scope(), &content.id), padded_contents(&scratch))
        };
        let padded: Vec<_> = all.iter().map(pad).collect();
        hash_each(&ID, all.len(), |i| &padded[i].0, |i, hash| all[i].id_key = prefix(Digest(hash)));
        hash_each(
            &CONTENTS_MEMO,
            all.len(),
            |i| &padded[i].1,
            |i, hash| all[i].contents = prefix(Digest(hash)),
        );
        all
    }

    pub fn id_memo(&self) -> [u8; ID_MEMO_BYTES] {
        let mut memo = [0; ID_MEMO_BYTES];
        memo[..KEY_BYTES].copy_from_slice(&self.id_key);
        memo[KEY_BYTES..].copy_from_slice(&self.contents[..ID_MEMO_BYTES - KEY_BYTES]);
        memo
    }
}
