//! The short hashes by which ids and names are remembered.
//!
//! Keys have 112 bits, so nobody can hit another's id or name. The other hashes only tell a retry from a
//! conflict, and neither of those moves money.

use switchyard_crypto::{HashDomain, hash_each};

use crate::formats::*;
use crate::names::NameRecord;
use crate::register::{KEY_BYTES, Key, Stamp};

const ID: HashDomain = HashDomain::new("switchyard 1 id memo");
const TURN: HashDomain = HashDomain::new("switchyard 1 turn memo");
const NAME: HashDomain = HashDomain::new("switchyard 1 name memo");
const JOB: HashDomain = HashDomain::new("switchyard 1 job memo");
const CONTENTS_MEMO: HashDomain = HashDomain::new("switchyard 1 contents memo");
const LONG_CONTENTS: HashDomain = HashDomain::new("switchyard 1 long contents");

/// The key, and 6 bytes for the contents.
pub const ID_MEMO_BYTES: usize = 20;
/// The key, 8 bytes for the contents, 8 for the job, and the member whose quota it uses.
pub const NAME_MEMO_BYTES: usize = 32;

const JOB_OFFSET: usize = KEY_BYTES + 8;
const MEMBER_OFFSET: usize = JOB_OFFSET + 8;

fn prefix<const BYTES: usize>(digest: Digest) -> [u8; BYTES] {
    std::array::from_fn(|i| digest.0[i])
}

/// Inputs of exactly one BLAKE3 block can be hashed many at once, in a tenth of the time.
type Padded = [u8; 64];

fn padded_id(scope: Scope, id: &SubmissionId) -> Padded {
    let mut padded = [0; 64];
    borsh::to_writer(&mut padded[..], &(scope, id)).expect("a scope and an id fit");
    padded
}

/// A member's orders and its validator's rejoins take turns apart, since different keys sign them.
pub fn turn_key(scope: Scope, is_order: bool, second: u64) -> Key {
    prefix(TURN.hash_value(&(scope, is_order, second)))
}

pub fn name_key(scope: Scope, label: &str, part: u32) -> Key {
    prefix(NAME.hash_value(&(scope, label, part)))
}

pub struct NameMemo(pub [u8; NAME_MEMO_BYTES]);

impl NameMemo {
    /// That of a submission that has a name, charged to no member in particular.
    pub fn of(submission: &Submission) -> Option<Self> {
        submission.content.name.as_ref()?;
        let encoding = encode(submission);
        Candidate::of_all([(submission.clone(), &encoding[..], 0)].into_iter())[0].name_memo(ValidatorId(0))
    }

    pub fn key(&self) -> &Key {
        self.0.first_chunk().expect("a memo starts with its key")
    }

    pub fn contents(&self) -> [u8; 8] {
        std::array::from_fn(|i| self.0[KEY_BYTES + i])
    }

    pub fn job(&self) -> [u8; 8] {
        std::array::from_fn(|i| self.0[JOB_OFFSET + i])
    }

    pub fn record(&self, Stamp { height, time }: Stamp, result: Option<FirstResult>) -> NameRecord {
        NameRecord { contents: self.contents(), first: FirstUse { height, time, job: self.job(), result } }
    }

    pub fn member(&self) -> ValidatorId {
        ValidatorId(u16::from_le_bytes([self.0[MEMBER_OFFSET], self.0[MEMBER_OFFSET + 1]]))
    }
}

/// A submission whose signature has been checked, with the hashes that admission needs.
pub struct Candidate<'a> {
    pub submission: Submission,
    pub encoding: &'a [u8],
    /// The place of its batch in the proposal.
    pub batch: u32,
    pub id_key: Key,
    /// Covers the name and the action, so it is the same under another id, key or signature.
    contents: [u8; 8],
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
        let pad = |Self { submission: Submission { content, .. }, encoding, .. }: &Self| {
            let contents = &encoding[Submission::CONTENT_OFFSET + size_of::<SubmissionId>()..];
            (padded_id(content.scope(), &content.id), padded_contents(contents))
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

    pub fn name_memo(&self, member: ValidatorId) -> Option<NameMemo> {
        let name = self.submission.content.name.as_ref()?;
        let key = name_key(self.submission.content.scope(), &name.label, part_of(name));
        let mut memo = [0; NAME_MEMO_BYTES];
        memo[..KEY_BYTES].copy_from_slice(&key);
        memo[KEY_BYTES..JOB_OFFSET].copy_from_slice(&self.contents);
        memo[JOB_OFFSET..MEMBER_OFFSET].copy_from_slice(&prefix::<8>(JOB.hash(&name.job)));
        memo[MEMBER_OFFSET..].copy_from_slice(&member.0.to_le_bytes());
        Some(NameMemo(memo))
    }
}

/// An encoded name and action, or their hash if they are long, and last a byte that tells these apart.
fn padded_contents(contents: &[u8]) -> [u8; 64] {
    let mut padded = [0; 64];
    if contents.len() < padded.len() {
        padded[..contents.len()].copy_from_slice(contents);
        padded[63] = contents.len() as u8;
    } else {
        padded[..32].copy_from_slice(&LONG_CONTENTS.hash(contents).0);
    }
    padded
}
