//! Keeps a name that the ledger has forgotten from paying again, even if a liar is given its rerun.
//!
//! No state root covers such names, so execution cannot refuse them. A verifier *doubts* a batch unless it knows that the
//! batch has none, and a proposal with a doubted batch gets no fresh Byzantine vote. Every quorum, even a panel's, has an
//! honest signer, so only what an honest validator has cleared is ordered.
//!
//! Honest validators may know more or less, so a doubt convicts nobody, and yields to a quorum. One that rests on
//! [ignorance](Ground::Ignorance) also yields to more than f validators that have cleared the batch, since one is honest.

use switchyard_protocol::Recipient;

use super::*;
use crate::mempool::checker::Unchecked;
use crate::wire::UNSURE_PROPOSALS_MAX;

impl Core {
    pub(super) fn has_doubts(&self, proposal: &Proposal) -> bool {
        let is_cleared = |by: &ValidatorSet| by.len() > self.peers.committee().liars_max();
        match self.ground_against(proposal) {
            Some(Ground::Ignorance) => !self.epoch.clearances.get(&proposal.id()).is_some_and(is_cleared),
            ground => ground.is_some(),
        }
    }

    fn ground_against(&self, proposal: &Proposal) -> Option<Ground> {
        proposal.batches.iter().filter_map(|batch| self.mempool.pool.doubt(batch.id)).max()
    }

    /// Under the crash model every origin's door is trusted. The doubt is kept for an epoch in which it is not.
    fn heeds_doubts(&self) -> bool {
        self.chain.epochs.current().config.model == FaultModel::Byzantine
    }

    /// Takes a verifier's verdict on the names in a batch.
    pub(super) fn take_doubt(&mut self, id: BatchId, doubt: Option<&Doubt>) {
        let stands = |doubt: &&Doubt| {
            doubt.ground == Ground::Record
                || !self.heeds_doubts()
                || !self.mempool.is_vouched(id, &self.outlook())
        };
        self.note_doubt(id, doubt.filter(stands).map(|doubt| doubt.ground));
    }

    fn note_doubt(&mut self, id: BatchId, doubt: Option<Ground>) {
        let me = self.me();
        let Some(held) = self.mempool.pool.get_mut(id) else { return };
        held.doubt = doubt.filter(|_| !held.origins.contains(me));
        if held.doubt.is_some() && self.heeds_doubts() {
            self.mempool.pool.set_aside_doubted(self.now, id);
        }
    }

    /// The log holds proposals that got no vote too, and does not say which.
    pub(super) fn doubt_logged_names(&mut self, batches: &[Batch]) {
        for batch in batches {
            let has_name = batch.submissions().any(|(submission, _)| submission.content.name.is_some());
            self.note_doubt(batch.id(), has_name.then_some(Ground::Record));
        }
        self.review_doubts();
    }

    /// Has pinned batches judged again, as this validator may have learnt the names since. An origin repeats a loose one.
    pub(super) fn review_doubts(&mut self) {
        for id in self.mempool.pool.doubted() {
            self.note_doubt(id, self.mempool.pool.doubt(id));
            if self.mempool.pool.is_pinned(id) && !self.mempool.checker.has(id) {
                self.mempool.checker.add(Unchecked { id, from: self.me(), turn: 0 });
            }
        }
    }

    /// Asks everybody about the newest round's oldest proposals from which only ignorance keeps this validator's vote.
    pub(super) fn ask_for_clearance(&mut self) {
        let tree = &self.chain.tree;
        self.epoch.cleared_for = ValidatorSet::default();
        self.epoch.clearances.retain(|id, _| tree.get(*id).is_some());
        let is_unsure = |proposal: &&Proposal| {
            self.ground_against(proposal) == Some(Ground::Ignorance) && self.has_doubts(proposal)
        };
        let open = tree.ready().filter(|node| self.heeds_doubts() && !node.is_final());
        let mut unsure: Vec<_> = open.map(|node| &node.proposal).filter(is_unsure).collect();
        unsure.sort_by_key(|proposal| (std::cmp::Reverse(proposal.round), proposal.sequence, proposal.id()));
        let asked: Vec<_> = unsure.into_iter().map(Proposal::id).take(UNSURE_PROPOSALS_MAX).collect();
        if !asked.is_empty() {
            asked.iter().for_each(|id| _ = self.epoch.clearances.entry(*id).or_default());
            self.outbox.send(Recipient::Others, &Message::Unsure(asked));
        }
    }

    pub(super) fn on_unsure(&mut self, from: ValidatorId, mut proposals: Vec<ProposalId>) {
        let (tree, pool) = (&self.chain.tree, &self.mempool.pool);
        if !self.epoch.cleared_for.insert(from) {
            return;
        }
        let is_cleared =
            |batch: &BatchRef| pool.get(batch.id).is_some_and(|held| held.checked && held.doubt.is_none());
        proposals.retain(|id| tree.get(*id).is_some_and(|node| node.proposal.batches.iter().all(is_cleared)));
        if !proposals.is_empty() {
            self.outbox.send_to(from, &Message::Cleared(proposals));
        }
    }

    pub(super) fn on_cleared(&mut self, from: ValidatorId, proposals: &[ProposalId]) {
        for id in proposals {
            if let Some(by) = self.epoch.clearances.get_mut(id) {
                by.insert(from);
                self.work_stirred |= by.len() == self.peers.committee().liars_max() + 1;
            }
        }
    }
}
