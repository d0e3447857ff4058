//! What the ledger keeps of a name for good, when the block that used it may be long pruned.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::{HashDomain, hash_all, hash_each};

use crate::{Action, Height, Name, Outcome, Scope, SubmissionId, Timestamp, encode};

const JOB: HashDomain = HashDomain::new("switchyard 1 job memo");
const CONTENTS_MEMO: HashDomain = HashDomain::new("switchyard 1 contents memo");
const LONG_CONTENTS: HashDomain = HashDomain::new("switchyard 1 long contents");

/// What the chain has made of one scope's name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum NameState {
    Unused,
    /// The book lacks it, but an earlier version may have used it, and the members have not imported the old names yet.
    HistoryUnknown,
    Job(JobProgress),
    /// An earlier version has used it, so no further line can be included under it.
    Closed(ClosedName),
}

/// How far one actor's lines of a job have come.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct JobProgress {
    /// The [`job_mark`] of the job.
    pub job: [u8; 8],
    /// How many lines the actor has in the job.
    pub total: u32,
    /// How many of them have been included. They are always the first ones.
    pub done: u32,
    /// Consecutive cuts, from the one that holds the line that was asked for. If they end before `done`, ask again.
    pub cuts: Vec<IncludedCut>,
}

/// One actor's lines in one included submission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IncludedCut {
    pub height: Height,
    pub time: Timestamp,
    pub id: SubmissionId,
    /// The scope of `id`, which is the submission's first actor.
    pub scope: Scope,
    /// The place of the submission's first line in the block.
    pub index: u32,
    /// The offset of the first of these lines among the actor's lines of the job.
    pub first: u32,
    pub results: LineResults,
}

impl IncludedCut {
    /// The offsets of its lines among the actor's lines of the job.
    pub fn offsets(&self) -> Range<u32> {
        self.first..self.first.saturating_add(self.results.count())
    }
}

/// The place in its block and the outcome of each of some lines. It is collected from such pairs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LineResults(Vec<Run>);

/// Adjacent lines of a block that had the same outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    index: u16,
    count: u16,
    outcome: Outcome,
}

impl LineResults {
    pub fn push(&mut self, index: u32, outcome: Outcome) {
        let index = u16::try_from(index).expect("a block has 2,000 places");
        match self.0.last_mut() {
            Some(run) if run.outcome == outcome && run.index + run.count == index => run.count += 1,
            _ => self.0.push(Run { index, count: 1, outcome }),
        }
    }

    pub fn count(&self) -> u32 {
        self.0.iter().fold(0, |sum, run| sum.saturating_add(run.count.into()))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u32, Outcome)> {
        self.0
            .iter()
            .flat_map(|run| (u32::from(run.index)..).zip(std::iter::repeat_n(run.outcome, run.count.into())))
    }

    pub fn outcomes(&self) -> impl Iterator<Item = Outcome> {
        self.iter().map(|(_, outcome)| outcome)
    }
}

impl FromIterator<(u32, Outcome)> for LineResults {
    fn from_iter<I: IntoIterator<Item = (u32, Outcome)>>(lines: I) -> Self {
        let mut results = Self::default();
        lines.into_iter().for_each(|(index, outcome)| results.push(index, outcome));
        results
    }
}

/// A name that version 1 or 2 has used. Those counted submissions, so nothing says which lines of the job a part held.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClosedName {
    /// The [`job_mark`] of the job.
    pub job: [u8; 8],
    /// Consecutive parts, from the one that was asked for.
    pub parts: Vec<OldPart>,
    /// Further parts follow, so ask again.
    pub has_more: bool,
}

/// The record that version 1 or 2 left of one part of a name.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OldPart {
    /// The [`contents_mark`] of the submission.
    pub contents: [u8; 8],
    pub first: FirstUse,
}

/// The one inclusion of a name's part, in version 1 or 2.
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
    contents_marks(&[&encode(&(Some(name), action))])[0]
}

/// The same for many at once. Each is an encoded name, or its absence, and an action.
pub fn contents_marks(all: &[&[u8]]) -> Vec<[u8; 8]> {
    let long = Vec::from_iter(all.iter().copied().filter(|contents| contents.len() >= 64));
    let mut long = hash_all(&LONG_CONTENTS, &long).into_iter();
    // The last byte tells short contents from the hash of long ones.
    let pad = |contents: &&[u8]| {
        let mut padded = [0; 64];
        if contents.len() < padded.len() {
            padded[..contents.len()].copy_from_slice(contents);
            padded[63] = contents.len() as u8;
        } else {
            padded[..32].copy_from_slice(&long.next().expect("each long one has been hashed").0);
        }
        padded
    };
    let (padded, mut marks) = (Vec::from_iter(all.iter().map(pad)), Vec::with_capacity(all.len()));
    let keep = |_, hash: [u8; 32]| marks.push(*hash.first_chunk().expect("a digest has 32 bytes"));
    hash_each(&CONTENTS_MEMO, all.len(), |i| &padded[i], keep);
    marks
}
