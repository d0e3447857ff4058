//! The entries of an open block, which are hashed only when it closes.

use std::ops::Range;

use switchyard_types::*;

use crate::prepare::Candidate;

/// Each entry comes with the place of its first line in the block.
#[derive(Default)]
pub struct Entries<'a> {
    /// The range is that of its outcomes among the proposal's.
    included: Vec<(&'a Candidate, u32, Range<usize>)>,
    /// They follow all the submissions.
    releases: Vec<(Submission, u32)>,
    transfers: usize,
}

impl<'a> Entries<'a> {
    pub fn count(&self) -> u32 {
        (self.included.len() + self.releases.len()) as u32
    }

    pub fn transfers(&self) -> usize {
        self.transfers
    }

    pub fn include(&mut self, candidate: &'a Candidate, outcomes: Range<usize>) {
        let index = self.transfers as u32;
        self.transfers += outcomes.len();
        self.included.push((candidate, index, outcomes));
    }

    pub fn release(&mut self, submission: Submission) {
        self.releases.push((submission, self.transfers as u32));
        self.transfers += 1;
    }

    /// `batches` and `outcomes` are those of the proposal.
    pub fn tree(&self, batches: &[Batch], outcomes: &[Outcome]) -> MerkleTree {
        let mut leaves = Leaves::default();
        for (Candidate { submission, batch, bytes, .. }, index, own) in &self.included {
            let encoding = &batches[*batch as usize].bytes()[bytes.clone()];
            leaves.push(submission, encoding, *index, &outcomes[own.clone()]);
        }
        for (submission, index) in &self.releases {
            leaves.push(submission, &encode(submission), *index, &[Outcome::Released]);
        }
        leaves.into_tree()
    }
}
