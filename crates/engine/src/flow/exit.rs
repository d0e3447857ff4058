//! Leaving a crash epoch for a Byzantine one, when too few validators have their disks to be a quorum there.
//!
//! A validator without its disk needs an *alibi* to vote in the new epoch. It asks the voters how far they have sealed.
//! If more of them had yet to seal the last block than can lie or be missing from its certificate, there was no such
//! certificate when this process started. No earlier process of this validator can then have entered the new epoch.
//!
//! That takes a majority, which may be all the voters that there are. So they hold back their seals of the last block
//! until enough validators vote or have their answers. Safety does not rest on that.
//!
//! The answers go with the epoch, whose keys gave them, and with the engine, which a start from a snapshot replaces. So a
//! validator says that it has them only once it has caught up with the voter that asks.

use super::*;

/// How far a validator without its disk may have sealed. No read is ever settled by that answer.
const ANY_HEIGHT: Height = Height(u64::MAX);

/// The answers to probes that have this start's own nonce, which no read uses.
pub struct Exit {
    /// What each voter first said that it had sealed.
    alibi: Vec<Option<Height>>,
    /// When each peer without its disk last said that it is ready to seal the last block.
    seconders: Vec<Option<Time>>,
}

impl Exit {
    pub fn new(committee: Committee) -> Self {
        Self { alibi: vec![None; committee.size()], seconders: vec![None; committee.size()] }
    }

    /// Whether the block at `last`, which ends the crash `epoch`, had no certificate when this process started.
    fn has_alibi(&self, epoch: &Signers, last: Height) -> bool {
        let committee = epoch.committee();
        let spared = committee.size() - epoch.sealers_needed(FaultModel::Byzantine);
        self.alibi.iter().flatten().filter(|sealed| **sealed < last).count() > spared + committee.liars_max()
    }
}

impl Core {
    fn needs_alibi(&self) -> bool {
        self.may_be_cleared() && self.chain.epochs.current().config.model == FaultModel::Crash
    }

    /// Whether nothing but a forgotten vote keeps this validator from voting.
    fn may_be_cleared(&self) -> bool {
        self.is_following() && !self.recovery.stands_still() && !self.lineages.lacks_recovery()
    }

    pub(super) fn ask_for_alibi(&mut self) {
        if self.needs_alibi() {
            self.probe(|core, peer| core.peers[peer].voting && core.epoch.exit.alibi[peer.index()].is_none());
        }
    }

    fn probe(&mut self, is_asked: impl Fn(&Self, ValidatorId) -> bool) {
        for peer in self.peers.others() {
            if self.peers.is_live(self.now, peer) && is_asked(self, peer) {
                self.outbox.send_to(peer, &Message::Probe { nonce: self.config.nonce });
            }
        }
    }

    pub(super) fn on_exit_answer(&mut self, from: ValidatorId, height: Height, era: Era) {
        let exit = &mut self.epoch.exit;
        match height {
            _ if era != self.chain.position().era => {}
            ANY_HEIGHT => exit.seconders[from.index()] = Some(self.now),
            _ => _ = exit.alibi[from.index()].get_or_insert(height),
        }
    }

    /// Whether this validator has all the answers that a crash epoch can be sure to give, and will still have them at its end.
    pub(super) fn is_ready_to_second(&self, asker: ValidatorId) -> bool {
        let (epoch, own, its) =
            (self.chain.epochs.current(), self.chain.position(), self.peers[asker].position);
        self.needs_alibi()
            && self.guard.is_listed_in(epoch)
            && its.epoch == own.epoch
            && its <= own
            && self.epoch.exit.alibi.iter().flatten().count() >= epoch.quorum()
    }

    pub(super) fn offer_to_second(&mut self, to: ValidatorId, nonce: u128) {
        self.outbox
            .send_to(to, &Message::Sealed { nonce, height: ANY_HEIGHT, era: self.chain.position().era });
    }

    fn is_ready_for_exit(&self, validator: ValidatorId) -> bool {
        let (peer, offered) = (&self.peers[validator], self.epoch.exit.seconders[validator.index()]);
        // What it said on an earlier link, it may have said with another disk.
        let said = peer.shared_chain.filter(|_| peer.voting).max(offered);
        validator == self.me() || self.peers.is_live(self.now, validator) && said >= peer.linked_since
    }

    /// Whether `seal` is of the last block, and must wait. Once one validator has sealed that block, all do, so
    /// no link is needed that its certificate does not need.
    pub(super) fn holds_back(&self, seal: &Statement) -> bool {
        let Claim::Block { height, needs, .. } = seal.claim else { return false };
        let validators = || self.peers.committee().validators();
        self.chain.is_exit(seal.claim)
            && !seal.slot.round.is_decided()
            && self.chain.sealed_height() < height
            && validators().all(|its| self.epoch.tally.vote_of(its, seal.slot).is_none())
            && validators().filter(|its| self.is_ready_for_exit(*its)).count()
                < self.chain.epochs.current().sealers_needed(needs)
    }

    pub(super) fn review_held_seals(&mut self) {
        let held = self.chain.due_seals();
        if held.iter().any(|seal| self.chain.is_exit(seal.claim)) {
            held.into_iter().for_each(|seal| self.seal_if_executed(seal.subject));
            self.probe(|core, peer| !core.is_ready_for_exit(peer));
        }
    }

    /// Whether this validator may vote in the epoch that `last` has opened, by the answers that it had in the one before.
    /// The members' decision says for itself whom it readmits.
    pub(super) fn is_cleared(&self, exit: &Exit, last: &Commit) -> bool {
        let Ok(ended) = self.chain.epochs.signers(last.epoch) else { return false };
        self.may_be_cleared()
            && !last.certificate.statement.slot.round.is_decided()
            && ended.model < self.chain.epochs.current().config.model
            && exit.has_alibi(&ended, self.chain.tip.height)
    }
}
