//! Leaving a crash epoch for a Byzantine one, when too few validators have their disks to be a quorum there.
//!
//! A validator without its disk needs an *alibi* to vote in the new epoch. It asks the voters how far they have sealed.
//! If more of them had yet to seal the last block than can lie or be missing from its certificate, there was no such
//! certificate when this process started. No earlier process of this validator can then have entered the new epoch.
//!
//! That takes a majority, which may be all the voters that there are. So they hold back their seals of the last block
//! until enough validators vote or have their answers. Safety does not rest on that.
//!
//! The answers go with the epoch, whose keys gave them. So a validator says that it has them only once it has caught up with
//! the voter that asks, and has saved them. After a restart they show only that no process before the one that asked has
//! entered the new epoch. The disk has recorded all since then, so the validator asks its peers whether that disk is
//! current, as any other does.

use borsh::{BorshDeserialize, BorshSerialize};

use super::*;

/// How far a validator without its disk may have sealed.
const ANY_HEIGHT: Height = Height(u64::MAX);

/// What each voter of a crash epoch first said that it had sealed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Alibi {
    epoch: EpochNumber,
    era: Era,
    answers: Vec<Option<Height>>,
}

impl Alibi {
    /// Whether its epoch has led into a Byzantine one, by a block that had no certificate when the answers were asked for.
    /// The members' decision says for itself whom it readmits.
    fn holds_in(&self, epochs: &EpochChain) -> bool {
        let (Ok(ended), Ok(next)) = (epochs.signers(self.epoch), epochs.signers(self.epoch.next())) else {
            return false;
        };
        let Some(Handoff { header: last, certificate }) = epochs.handoffs().after(self.epoch).first() else {
            return false;
        };
        let committee = ended.committee();
        let spared = committee.size() - ended.sealers_needed(FaultModel::Byzantine);
        let witnesses = self.answers.iter().flatten().filter(|sealed| **sealed < last.height).count();
        (last.epoch, epochs.before(self.epoch).current().era()) == (self.epoch, self.era)
            && !certificate.statement.slot.round.is_decided()
            && ended.model < next.model
            && witnesses > spared + committee.liars_max()
    }
}

pub struct Exit {
    /// The answers to this start's own questions.
    answers: Vec<Option<Height>>,
    /// The same, with those of an earlier start on this disk if there were any, once they are as many as are sure to come.
    alibi: Option<Alibi>,
    /// Checkpoints beyond this mark hold the alibi.
    saved_after: Mark,
    /// When each peer without its disk last said that it is ready to seal the last block.
    seconders: Vec<Option<Time>>,
}

impl Exit {
    pub fn new(committee: Committee) -> Self {
        let (answers, seconders) = (vec![None; committee.numbers()], vec![None; committee.numbers()]);
        Self { answers, alibi: None, saved_after: Mark::default(), seconders }
    }

    pub fn alibi(&self) -> Option<Alibi> {
        self.alibi.clone()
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
            self.ask_sealed(|core, peer| {
                core.peers[peer].voting && core.epoch.exit.answers[peer.index()].is_none()
            });
        }
    }

    fn ask_sealed(&mut self, is_asked: impl Fn(&Self, ValidatorId) -> bool) {
        for peer in self.chain.epochs.current().committee().validators() {
            if self.peers.is_peer(peer) && self.peers.is_live(self.now, peer) && is_asked(self, peer) {
                self.outbox.send_to(peer, &Message::AskSealed { nonce: self.config.nonce });
            }
        }
    }

    pub(super) fn on_exit_answer(&mut self, from: ValidatorId, height: Height, era: Era) {
        let exit = &mut self.epoch.exit;
        match height {
            _ if era != self.chain.position().era => {}
            ANY_HEIGHT => exit.seconders[from.index()] = Some(self.now),
            _ => {
                exit.answers[from.index()].get_or_insert(height);
                self.note_alibi(from, height);
            }
        }
    }

    fn note_alibi(&mut self, from: ValidatorId, height: Height) {
        let (epoch, answers) = (self.chain.epochs.current(), self.epoch.exit.answers.clone());
        if let Some(alibi) = &mut self.epoch.exit.alibi {
            alibi.answers[from.index()].get_or_insert(height);
        } else if answers.iter().flatten().count() >= epoch.quorum() && self.needs_alibi() {
            self.epoch.exit.alibi = Some(Alibi { epoch: epoch.epoch, era: epoch.era(), answers });
            // The next start must not find the log short of a mark that has outlived the lost disk.
            self.pass_serial(self.peers.network_time(self.now).0);
            self.epoch.exit.saved_after = self.mark;
            self.outbox.want_checkpoint();
        }
    }

    /// Starts a validator that may have forgotten a vote, from a disk that has lost nothing since it saved the `alibi`.
    pub(super) fn resume_with(&mut self, reason: String, alibi: Alibi) {
        if !alibi.holds_in(&self.chain.epochs) {
            let epoch = self.chain.epochs.current();
            self.epoch.exit.alibi =
                Some(alibi).filter(|its| (its.epoch, its.era) == (epoch.epoch, epoch.era()));
            self.follow(reason);
        }
    }

    /// Whether this validator has all the answers that a crash epoch can be sure to give, and will still have them at its end.
    fn is_ready_to_second(&self, asker: ValidatorId) -> bool {
        let (epoch, own, its) =
            (self.chain.epochs.current(), self.chain.position(), self.peers[asker].position);
        self.needs_alibi()
            && self.guard.is_listed_in(epoch)
            && its.epoch == own.epoch
            && its <= own
            && self.epoch.exit.alibi.is_some()
            && self.outbox.mark.is_some_and(|saved| saved.mark > self.epoch.exit.saved_after)
    }

    /// Only a validator that remembers all its seals may say how far they go.
    pub(super) fn on_ask_sealed(&mut self, from: ValidatorId, nonce: u128) {
        let height = match () {
            _ if self.is_ready_to_second(from) => ANY_HEIGHT,
            _ if self.may_sign() => self.chain.sealed_height(),
            _ => return,
        };
        self.outbox.send_to(from, &Message::Sealed { nonce, height, era: self.chain.position().era });
    }

    /// Whether `batch` orders a switch out of a crash epoch that the [pilot's laggards](EpochChain::laggards_of_pilot) may make
    /// unsafe. It is judged only before it is ordered, since a chain that waited at the switch's height could neither cancel it
    /// nor replace anybody's key. The members cannot change while it is pending. A key can, and only its command checks that.
    pub(super) fn orders_hasty_exit(&self, batch: &Batch) -> bool {
        let Chain { epochs, tip, .. } = &self.chain;
        let reached =
            |member| if member == self.me() { tip.height } else { self.peers[member].position.height };
        let is_hasty = |Motion { number, switch, cancel }: &Motion| {
            let may_pass = !cancel && switch.model == FaultModel::Byzantine && *number >= tip.motions;
            let may_members_change = *number > tip.motions || tip.epoch_ending;
            may_pass && (may_members_change || !epochs.laggards_of_pilot(reached).is_empty())
        };
        epochs.current().model == FaultModel::Crash
            && batch.glances().filter(|glance| glance.is_order).any(|order| {
                matches!(order.decode().content.action,
                    Action::Member { order: MemberOrder::Switch(approved), .. } if is_hasty(&approved.motion))
            })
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
        self.chain.is_exit(seal.claim)
            && !seal.slot.round.is_decided()
            && self.chain.sealed_height() < height
            && !self.epoch.tally.has_votes(seal.slot)
            && self
                .chain
                .epochs
                .current()
                .committee()
                .validators()
                .filter(|its| self.is_ready_for_exit(*its))
                .count()
                < self.chain.epochs.current().sealers_needed(needs)
    }

    pub(super) fn review_held_seals(&mut self) {
        let held = self.chain.due_seals();
        if held.iter().any(|seal| self.chain.is_exit(seal.claim)) {
            held.into_iter().for_each(|seal| self.seal_if_executed(seal.subject));
            self.ask_sealed(|core, peer| !core.is_ready_for_exit(peer));
        }
    }

    /// `last` has opened an epoch, and `exit` is of the one before.
    pub(super) fn enter_if_cleared(&mut self, exit: Exit, last: &Commit) {
        let epochs = &self.chain.epochs;
        let alibi = exit.alibi.filter(|its| self.may_be_cleared() && its.holds_in(epochs));
        let is_own = |alibi: &Alibi| Alibi { answers: exit.answers, ..*alibi }.holds_in(epochs);
        let is_cleared = alibi.is_some();
        if alibi.as_ref().is_some_and(is_own) {
            return self.readmit();
        }
        self.rejoin_if_named(last);
        if is_cleared && self.is_following() {
            // Peers would take a mark of the new epoch for one that the disk has lost. The last checkpoint will do.
            self.outbox.forgo_checkpoint();
            self.recovery.ask(self.mark);
        }
    }
}
