//! Keeps this validator on the canonical chain: whom it follows, and when it halts.

use super::*;
use crate::sync::lineage::has_parted;
use crate::wire::{Heartbeat, Position, Request};

impl Core {
    pub fn on_remembered(&mut self, epochs: EpochChain) {
        self.lineages.remember(&self.chain.epochs, epochs);
        self.heed_lineages();
    }

    /// Whether its record should now take in the chain that it holds.
    pub fn remembers(&self) -> bool {
        self.lineages.remembers && !self.lineages.is_torn(&self.chain.epochs)
    }

    /// Takes a peer's proof of the recovery that it names.
    pub(super) fn on_recovery(&mut self, from: ValidatorId, handoffs: &[Handoff]) {
        let own = &self.chain.epochs;
        let news = handoffs.iter().skip_while(|handoff| own.holds(handoff));
        let checks = news.map(|handoff| handoff.certificate.signatures.len()).sum();
        if self.lineages.lacks_proof_from(from, own) && self.peers.afford_checks(self.now, from, checks) {
            // An honest peer may be answering for an era that this validator has left.
            if let Ok(theirs) = own.branch(handoffs) {
                self.learn_chain(theirs, None);
            }
        }
    }

    /// Takes a peer's word and proof together, if its recovery has given up this validator's newest block.
    pub fn on_notice(
        &mut self,
        from: ValidatorId,
        (theirs, decision): (EpochChain, Option<Approved<Decision>>),
    ) {
        self.weigh_chain(&theirs, decision.as_ref());
        let own = &self.chain.epochs;
        if has_parted((own, self.chain.position()), &theirs)
            && own.precedence(&theirs, decision.as_ref()) != Precedence::Own
        {
            self.lineages.note_holder(from, &theirs);
            self.learn_chain(theirs, decision.as_ref());
        }
    }

    pub fn learn_chain(&mut self, theirs: EpochChain, decision: Option<&Approved<Decision>>) {
        // A laggard's own keys vouch for any recovery that their thieves make up.
        let proved = self.proved_epochs();
        let is_forged = proved.has_outlived(self.chain.epochs.current())
            && proved.has_missed_a_recovery_of(&theirs)
            && proved.precedence(&theirs, decision) == Precedence::Own;
        if !is_forged {
            self.lineages.learn(&self.chain.epochs, theirs, decision);
        }
        self.heed_lineages();
    }

    fn heed_lineages(&mut self) {
        let (epochs, own) = (self.chain.epochs.clone(), self.chain.position());
        self.chain.forget_certificates_if(|seal| self.lineages.rules_out(&epochs, own, seal));
        self.leave_if_given_up();
    }

    fn leave_if_given_up(&mut self) {
        if self.lineages.is_stranded(&self.chain.epochs, self.chain.position()) {
            self.halt(Halt::Stranded { height: self.chain.tip.height });
        } else if self.lineages.is_given_up(&self.chain.epochs, self.chain.position()) && !self.is_following()
        {
            self.follow("a recovery has given up its newest block".into());
        }
    }

    /// Halts if a recovery has given up this chain. A peer on another chain is neither a voter nor ahead.
    pub(super) fn compare_chains(&mut self, from: ValidatorId, heartbeat: &mut Heartbeat) {
        self.inquire_into(from, heartbeat.position.era);
        self.note_attester(from, heartbeat);
        let (epochs, own) = (&self.chain.epochs, self.chain.position());
        let is_on_this_chain =
            self.lineages.take(from, (heartbeat.position, heartbeat.lineage), (epochs, own));
        if !is_on_this_chain {
            (heartbeat.position, heartbeat.voting) = (Position::default(), false);
        }
        if self.lineages.take_turn_to_ask(self.now, from, epochs) {
            self.outbox.send_to(from, &Message::Request(Request::Recovery { era: own.era }));
        }
        // The echo dates a heartbeat that has waited in a socket while this process was frozen.
        let shares = is_on_this_chain && heartbeat.lineage.attests && !self.lineages.has_later_recovery(from);
        self.peers[from].shared_chain = heartbeat.echo.filter(|echo| shares && *echo <= self.now);
        self.leave_if_given_up();
    }

    /// The only peers to catch up from, if not all will do. Just after a start there are none, until so many have
    /// been heard that one of them took part in any recovery, and that is proved.
    pub(super) fn guides(&self) -> Option<ValidatorSet> {
        let (epoch, wary) = (self.proved_epochs().current(), self.recovery.is_young(self.now));
        let has_heard_enough = || self.heard().count() > epoch.committee().size() - epoch.quorum();
        if self.is_lost() && !self.recovery.is_drafted
            || self.is_hearing_peers()
            || self.is_between_chains()
            || wary && (!has_heard_enough() || self.lineages.lacks_any_proof(&self.chain.epochs))
        {
            return Some(ValidatorSet::default());
        }
        let guides = self.lineages.guides(&self.chain.epochs, wary);
        if !self.is_lost() {
            return guides;
        }
        // Anybody can send a draft, so that serves only where waiting for the approvals could lose the last copy of a block.
        let is_guide = |peer: &ValidatorId| guides.as_ref().is_none_or(|guides| guides.contains(*peer));
        Some(self.lineages.standstills().filter(is_guide).collect())
    }

    /// It remembers nothing, and those that it hears may have missed a recovery, or lie. They are then too few to go on without
    /// the members' decision, so it loses nothing by waiting for that.
    pub(super) fn is_lost(&self) -> bool {
        self.is_following() && !self.lineages.remembers && !self.is_informed() && !self.recovery.is_summoned
    }

    /// Whether a certificate that `from` passes on may lead this validator anywhere.
    pub(super) fn is_guided_by(&self, from: ValidatorId) -> bool {
        self.may_sign() || self.guides().is_none_or(|guides| guides.contains(from))
    }

    /// The peers that have said where they are, and are not known to be on another chain.
    fn heard(&self) -> impl Iterator<Item = ValidatorId> {
        self.peers.others().filter(|&peer| self.peers[peer].position != Position::default())
    }

    /// One that has lost both its data and its record may have taken part in a recovery without knowing it. One that
    /// stands still shows a place from before its newest blocks.
    pub(super) fn attests(&self) -> bool {
        (self.lineages.remembers || !self.is_following())
            && !self.lineages.lacks_recovery()
            && !self.recovery.stands_still()
    }

    /// Judges a `decision` by all that this validator knows. If it owns up to the chains that it gives up, the validator may
    /// leave those, even if it is not the one to seal it.
    pub(super) fn weigh_decision(
        &mut self,
        decision: &Decision,
        base: Option<Base>,
    ) -> Result<(), Objection> {
        let held = &self.chain.epochs;
        // These two are as they were at the start, so a recovery that it has committed since then has dealt with them.
        let earlier = self.lineages.remembered.iter().chain(&self.newcomer.checkpoint);
        let earlier = earlier.filter(|its| !its.has_missed_a_recovery_of(held));
        let known = earlier.chain(self.lineages.lacked()).collect();
        let progress = Some(self.chain.progress(base));
        let verdict = decision.judge(&Knowledge { held, carried_out: None, known, progress });
        if let Ok(()) | Err(Objection::Behind | Objection::HigherCertificate { .. }) = verdict {
            self.lineages.take_decision(decision);
            self.recovery.take_decision(decision);
        }
        verdict
    }
}
