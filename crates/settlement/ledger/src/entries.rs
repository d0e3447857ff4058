//! The entries of a block, which are hashed only after it has ended.

use switchyard_types::*;

use crate::prepare::{Place, Prepared};

/// Each entry comes with the place of its first line in the block.
#[derive(Default)]
pub struct Entries {
    included: Vec<(Place, u32)>,
    /// Those of the included submissions, end to end.
    outcomes: Vec<Outcome>,
    /// They follow all the submissions.
    releases: Vec<Submission>,
}

impl Entries {
    pub fn with_capacity(submissions: usize) -> Self {
        let (included, outcomes) = (Vec::with_capacity(submissions), Vec::with_capacity(2 * submissions));
        Self { included, outcomes, releases: Vec::new() }
    }

    pub fn count(&self) -> u32 {
        (self.included.len() + self.releases.len()) as u32
    }

    pub fn transfers(&self) -> usize {
        self.outcomes.len() + self.releases.len()
    }

    pub fn include(&mut self, candidate: Place, outcomes: &[Outcome]) {
        self.included.push((candidate, self.outcomes.len() as u32));
        outcomes.iter().for_each(|outcome| self.outcomes.push(*outcome));
    }

    pub fn release(&mut self, submission: Submission) {
        self.releases.push(submission);
    }

    pub fn tree(&self, proposal: &Prepared) -> MerkleTree {
        let (mut leaves, end) = (Leaves::default(), self.outcomes.len() as u32);
        let ends = self.included.iter().skip(1).map(|(_, index)| *index).chain([end]);
        for (&(place, index), end) in self.included.iter().zip(ends) {
            let (submission, encoding) = proposal.submission(place);
            leaves.push(submission, encoding, index, &self.outcomes[index as usize..end as usize]);
        }
        for (index, submission) in (end..).zip(&self.releases) {
            leaves.push(submission, &encode(submission), index, &[Outcome::Released]);
        }
        leaves.into_tree()
    }
}
