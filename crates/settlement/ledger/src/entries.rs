//! The entries of a block, which are hashed only after it has ended.

use switchyard_types::{
    BlockRows, Content, Height, InstitutionId, Leaves, MerkleTree, Outcome, Registry, RowsMark, Submission,
    each_concerned, encode,
};

use crate::accounts::Accounts;
use crate::prepare::{Place, Prepared};

/// Each entry comes with the place of its first line in the block.
#[derive(Default)]
pub struct Entries {
    included: Vec<(Place, u32)>,
    /// Those of the included submissions, end to end.
    outcomes: Vec<Outcome>,
    /// They follow all the submissions.
    releases: Vec<Submission>,
    /// The institution of each [concerned](each_concerned) account. None if the block needs no tree of rows.
    owners: Option<Vec<Option<InstitutionId>>>,
}

impl Entries {
    pub fn with_capacity(submissions: usize, has_rows: bool) -> Self {
        let (included, outcomes) = (Vec::with_capacity(submissions), Vec::with_capacity(2 * submissions));
        Self {
            included,
            outcomes,
            releases: Vec::new(),
            owners: has_rows.then(|| Vec::with_capacity(4 * submissions)),
        }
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

    /// For each entry, while the cells of its accounts are in the cache.
    #[inline]
    pub fn note_owners(&mut self, content: &Content, outcomes: &[Outcome], accounts: &Accounts) {
        if let Some(owners) = &mut self.owners {
            each_concerned(content, outcomes, |its| {
                owners.push(accounts.holder(its).and_then(|its| its.institution))
            });
        }
    }

    pub fn tree(&self, proposal: &Prepared) -> MerkleTree {
        let mut leaves = Leaves::default();
        self.each(proposal, |submission, encoding, index, outcomes| {
            leaves.push(submission, encoding, index, outcomes)
        });
        leaves.into_tree()
    }

    /// `registry` is as the block at `height` leaves it.
    pub fn rows(&self, proposal: &Prepared, registry: &Registry, height: Height) -> Option<RowsMark> {
        let (mut owners, has_rows) = (self.owners.as_ref()?.iter(), registry.with_rows_at(height));
        let mut next =
            |_| owners.next().expect("each has been noted").filter(|its| has_rows[usize::from(its.0)]);
        let mut rows = BlockRows::default();
        self.each(proposal, |submission, _, index, outcomes| {
            rows.push(submission, index, outcomes, &mut next)
        });
        Some(rows.into_tree(has_rows.len() as u16 - 1).mark())
    }

    /// `visit` gets each submission with its encoding, its index and its outcomes.
    fn each(&self, proposal: &Prepared, mut visit: impl FnMut(&Submission, &[u8], u32, &[Outcome])) {
        let end = self.outcomes.len() as u32;
        let ends = self.included.iter().skip(1).map(|(_, index)| *index).chain([end]);
        for (&(place, index), end) in self.included.iter().zip(ends) {
            let (submission, encoding) = proposal.submission(place);
            visit(submission, encoding, index, &self.outcomes[index as usize..end as usize]);
        }
        for (index, submission) in (end..).zip(&self.releases) {
            visit(submission, &encode(submission), index, &[Outcome::Released]);
        }
    }
}
