//! What the ledger keeps of a name for good, when the block that used it may be long pruned.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::*;

const JOB: HashDomain = HashDomain::new("switchyard 1 job memo");
pub const CONTENTS_MEMO: HashDomain = HashDomain::new("switchyard 1 contents memo");
const LONG_CONTENTS: HashDomain = HashDomain::new("switchyard 1 long contents");

/// The one inclusion of a name's part.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstUse {
    pub height: Height,
    pub time: Timestamp,
    /// The [`job_mark`] of the name's job.
    pub job: [u8; 8],
    /// A version 1 epoch did not keep it. A submission with several payers keeps it with the first.
    pub result: Option<FirstResult>,
}

/// What an included submission did.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FirstResult {
    pub id: SubmissionId,
    /// The place of its first transfer in the block.
    pub index: u32,
    /// Each outcome in turn, with the number of consecutive transfers that had it.
    runs: Vec<(Outcome, u16)>,
}

impl FirstResult {
    pub fn new(id: SubmissionId, index: u32, outcomes: &[Outcome]) -> Self {
        let runs = outcomes.chunk_by(Outcome::eq).map(|run| (run[0], run.len() as u16)).collect();
        Self { id, index, runs }
    }

    /// One for each transfer, or one for an order.
    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.runs.iter().flat_map(|&(outcome, count)| std::iter::repeat_n(outcome, count.into()))
    }
}

/// The short hash by which the ledger remembers a [`Name::job`].
pub fn job_mark(job: &[u8; 16]) -> [u8; 8] {
    *JOB.hash(job).0.first_chunk().expect("a digest has 32 bytes")
}

/// The short hash by which the ledger tells a rerun of a submission with this name and action from a conflict.
pub fn contents_mark(name: &Name, action: &Action) -> [u8; 8] {
    let padded = padded_contents(&encode(&(Some(name), action)));
    *CONTENTS_MEMO.hash(&padded).0.first_chunk().expect("a digest has 32 bytes")
}

/// An encoded name and action, or their hash if they are long, and last a byte that tells these apart.
pub fn padded_contents(contents: &[u8]) -> [u8; 64] {
    let mut padded = [0; 64];
    if contents.len() < padded.len() {
        padded[..contents.len()].copy_from_slice(contents);
        padded[63] = contents.len() as u8;
    } else {
        padded[..32].copy_from_slice(&LONG_CONTENTS.hash(contents).0);
    }
    padded
}
