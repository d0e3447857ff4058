//! Making a crash epoch's last certificate by seals alone.
//!
//! Whoever holds that certificate may lie, withhold it, and lead the others' module wherever it likes. But more honest validators
//! have sealed the last block than can lie. They vote for [no rival](Chain::is_barred) and repeat their seals, and the rest follow.

use super::*;

impl Core {
    pub(super) fn finish_exit(&mut self) {
        if self.chain.epochs.current().model == FaultModel::Crash && self.may_sign() && !self.is_disk_hung() {
            self.keep_last_seal();
            self.follow_last_seals();
        }
    }

    fn is_last_seal(&self, seal: &Statement) -> bool {
        self.chain.is_exit(seal.claim) && !seal.slot.round.is_decided()
    }

    /// Puts it back among the votes that are repeated, after a restart or a flood of later votes.
    fn keep_last_seal(&mut self) {
        let is_dropped = |seal: &Statement| {
            self.is_last_seal(seal)
                && self.chain.tree.get(seal.subject).is_some()
                && self.epoch.own_votes.iter().all(|vote| vote.statement != *seal)
        };
        if let Some(seal) = self.guard.high_water().into_iter().find(is_dropped) {
            self.cast(seal);
        }
    }

    /// Each vote has come on its signer's own link, so one of these signers is honest, and has seen the subject committed.
    fn follow_last_seals(&mut self) {
        let liars = self.chain.epochs.current().committee().liars_max();
        let sent = self.epoch.tally.sent_by_more_than(liars, self.me());
        for (seal, signers) in Vec::from_iter(sent.filter(|(seal, _)| self.is_last_seal(seal))) {
            self.join_seal(seal, signers);
        }
    }

    /// Seals the subject of a `seal` that is known to be committed, once it has been fetched from its `signers` and executed.
    pub(super) fn join_seal(&mut self, seal: Statement, signers: ValidatorSet) {
        self.chain.want(self.now, seal.subject, seal.slot.sequence, signers);
        self.chain.want_seal(seal.subject, seal.slot.round);
        self.seal_if_executed(seal.subject);
    }
}
