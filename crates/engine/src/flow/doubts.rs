//! Keeps a name that the ledger has forgotten from paying again, even if a liar is given its rerun.
//!
//! No state root covers such names, so execution cannot refuse them. A verifier *doubts* a batch unless it knows that the
//! batch has none, and a proposal with a doubted batch gets no fresh Byzantine vote. Every quorum, even a panel's, has an
//! honest signer, so only what an honest validator has cleared is ordered.
//!
//! Honest validators may know more or less, so a doubt convicts nobody, and yields to a quorum.

use super::*;
use crate::mempool::checker::Unchecked;

impl Core {
    pub(super) fn has_doubts(&self, proposal: &Proposal) -> bool {
        proposal.batches.iter().any(|batch| self.mempool.pool.is_doubted(batch.id))
    }

    /// Under the crash model every origin's door is trusted. The doubt is kept for an epoch in which it is not.
    fn heeds_doubts(&self) -> bool {
        self.chain.epochs.current().config.model == FaultModel::Byzantine
    }

    pub(super) fn note_doubt(&mut self, id: BatchId, is_doubted: bool) {
        let me = self.me();
        let Some(held) = self.mempool.pool.get_mut(id) else { return };
        held.is_doubted = is_doubted && !held.origins.contains(me);
        if held.is_doubted && self.heeds_doubts() {
            self.mempool.pool.set_aside(id);
        }
    }

    /// The log holds proposals that got no vote too, and does not say which.
    pub(super) fn doubt_logged_names(&mut self, batches: &[Batch]) {
        for batch in batches {
            let has_name = batch.submissions().any(|(submission, _)| submission.content.name.is_some());
            self.note_doubt(batch.id(), has_name);
        }
        self.review_doubts();
    }

    /// Has pinned batches judged again, as this validator may have learnt the names since. An origin repeats a loose one.
    pub(super) fn review_doubts(&mut self) {
        for id in self.mempool.pool.doubted() {
            self.note_doubt(id, true);
            if self.mempool.pool.is_pinned(id) && !self.mempool.checker.has(id) {
                self.mempool.checker.add(Unchecked { id, from: self.me(), turn: 0 });
            }
        }
    }
}
