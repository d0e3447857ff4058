//! The normal case: pre-prepare, prepare, commit.

use switchyard_protocol::*;

use crate::notes::{Body, PREPARE};
use crate::replica::Replica;
use crate::rules;

impl Replica {
    pub fn propose(&mut self, now: Time, host: &mut dyn Host) {
        let Some(tip) = self.tip.filter(|_| self.offers.is_empty()) else { return };
        let Some((memo, is_called_for)) = self.next_memo(now, tip, host) else { return };
        let opens_view = self.is_inherited(tip, host) && !tip.fills_pipeline(self.anchor.sequence);
        if (opens_view || is_called_for || !self.awaits_panel(now, host) && host.is_due(tip.id))
            && let Some(proposal) = host.propose(tip.id, self.view, memo)
        {
            self.offers.insert(proposal.sequence, proposal.clone());
            let quorums = self.handover_quorum(tip, host).into_iter().collect();
            let note = Note { proposals: vec![proposal], quorums, ..Note::of(&Body::PrePrepare) };
            backstop::send_proposal(self.committee, self.me, note, host);
        }
    }

    /// Whether it is known to have been proposed in an earlier view, though it may have been prepared again in this one.
    pub fn is_inherited(&self, place: Place, host: &dyn Host) -> bool {
        let proposed = if place.id == self.anchor.id {
            self.anchor.round
        } else {
            host.proposal(place.id).map_or(place.round, |proposal| proposal.round)
        };
        proposed < self.view
    }

    /// Sends all that a follower needs to join in, whatever it has missed.
    pub fn resend_lead(&self, tip: Place, host: &mut dyn Host) {
        let mut lock = self.lock.clone().filter(|_| !self.is_inherited(self.locked(), host));
        if let (None, Some(new_view)) = (&lock, &self.new_view) {
            host.send(Recipient::Others, new_view.clone(), Release::Now);
        }
        let prepared = lock.as_ref().map_or(Sequence(0), |lock| lock.statement.slot.sequence);
        let is_open = |proposal: &&Proposal| {
            proposal.round == self.view && (proposal.sequence > prepared || proposal.id() == tip.id)
        };
        let ancestry = std::iter::successors(host.proposal(tip.id), |child| host.proposal(child.parent));
        let open: Vec<_> =
            ancestry.take_while(is_open).filter(|its| its.proposer == self.me).cloned().collect();
        for proposal in open.into_iter().rev() {
            let (proposals, quorums) = (vec![proposal], lock.take().into_iter().collect());
            let note = Note { proposals, quorums, ..Note::of(&Body::PrePrepare) };
            backstop::send_proposal(self.committee, self.me, note, host);
        }
    }

    pub fn on_pre_prepare(
        &mut self,
        now: Time,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let [proposal] = &note.proposals[..] else { return Err(Misbehaviour::Malformed) };
        let seating = self.seating_in(&proposal.memo);
        let names_transferee = seating.is_some_and(|its| its.transferee.is_some());
        let may_lead = names_transferee || sender == self.leader_of(proposal.round);
        require(may_lead && sender == proposal.proposer, "only a view's leader proposes in it")?;
        require(seating.is_some(), "a memo names panels of validators")?;
        if let Some(lock) = note.quorum_of(PREPARE)? {
            self.on_prepared(now, lock.clone(), host);
        }
        let reached = self.tip.unwrap_or(self.anchor).sequence;
        let is_near = proposal.sequence > reached && proposal.sequence.0 - reached.0 <= CHAIN_DEPTH_MAX;
        if proposal.round != self.view || !is_near {
            return Ok(());
        }
        if sender != self.leader() {
            self.succession.keep_unannounced(proposal.clone());
        } else {
            // A second offer is no proof of a lie: a leader sends before it writes, and may have restarted.
            self.offers.entry(proposal.sequence).or_insert_with(|| proposal.clone());
        }
        Ok(())
    }

    pub fn prepare(&mut self, now: Time, host: &mut dyn Host) {
        if let Some(again) = self.tip.and_then(|tip| rules::prepare_again(self.view, tip, self.anchor))
            && host.is_ready(again.id)
        {
            self.tip = Some(again);
            self.cast_prepare(again, None, host);
        }
        while let Some(tip) = self.tip {
            self.follow_transferee(now, tip, host);
            self.offers.retain(|sequence, _| *sequence > tip.sequence);
            self.accept_offers(tip, host);
            let Some((next, panel)) = self.next_offered(tip, host).or_else(|| self.next_locked(tip, host))
            else {
                return;
            };
            self.tip = Some(next);
            if next.sequence > tip.sequence {
                self.cast_prepare(next, panel, host);
            }
        }
    }

    /// Only those that lead on from the tip. The core keeps all that is ready in this view, so a leader that could
    /// name any parent could fill it with forks.
    /// Nor one that waits for a handover, since the core takes a ready proposal for work that is done.
    fn accept_offers(&self, tip: Place, host: &mut dyn Host) {
        let mut parent = tip;
        for offer in self.offers.values() {
            if offer.parent != parent.id {
                return;
            }
            if host.proposal(offer.id()).is_none() {
                if self.panel_after(parent, host).is_none() {
                    return;
                }
                host.accept(offer.clone());
            }
            if self.transferee_in(offer).is_some_and(|transferee| transferee != offer.proposer) {
                return;
            }
            parent = Place::of(offer);
        }
    }

    fn next_offered(&self, tip: Place, host: &dyn Host) -> Option<(Place, Panel)> {
        if tip.sequence.0 >= self.anchor.sequence.0 + CHAIN_DEPTH_MAX {
            return None;
        }
        let child = self.offers.get(&tip.sequence.next())?;
        let is_fit = rules::may_prepare(self.view, self.leader(), tip, child)
            && host.is_ready_and_timely(child.id())
            && (self.succession.transferee().is_none() || self.transferee_in(child).is_some());
        is_fit.then(|| Some((Place::of(child), self.panel_for(tip, child, host)?)))?
    }

    /// The lock, if it has overtaken the tip. It still gets a vote: liars may have shown theirs to few.
    fn next_locked(&self, tip: Place, host: &dyn Host) -> Option<(Place, Panel)> {
        let lock = self.locked();
        (lock != tip && rules::may_follow(self.view, Some(tip), lock) && host.is_ready(lock.id))
            .then(|| (lock, self.locked_panel()))
    }

    pub fn on_prepared(&mut self, now: Time, quorum: Verified<Quorum>, host: &mut dyn Host) {
        let prepared = Place::of_quorum(&quorum);
        // An older view's quorum must not raise the lock: the claim for this view is already signed.
        if prepared.round < self.view || prepared.sequence <= self.anchor.sequence {
            return;
        }
        if prepared.round > self.view || self.tip.is_none() {
            self.follow(now, prepared);
        }
        host.fetch(prepared.id, prepared.sequence);
        self.take_quorum(quorum, host);
    }

    pub fn commit(&mut self, quorum: Verified<Quorum>, host: &mut dyn Host) {
        let (prepared, before) = (Place::of_quorum(&quorum), self.locked());
        if prepared.rank() > self.locked().rank() {
            self.lock = Some(quorum);
        }
        if rules::may_commit(self.view, self.locked(), prepared) && prepared.rank() >= before.rank() {
            self.seal_ancestors(prepared, before, host);
            host.seal(prepared.id, self.view);
        }
    }

    /// Seals those of this view whose own quorums have not come since the lock `before`. A certificate needs the same proposal
    /// from every site, so one relay that failed would otherwise cost everybody that proposal's.
    fn seal_ancestors(&self, prepared: Place, before: Place, host: &mut dyn Host) {
        let ancestry = std::iter::successors(host.proposal(prepared.id), |child| host.proposal(child.parent));
        let is_open = |place: &Place| place.round == self.view && place.rank() > before.rank();
        let open = Vec::from_iter(ancestry.skip(1).map(Place::of).take_while(is_open));
        open.into_iter().rev().for_each(|ancestor| host.seal(ancestor.id, self.view));
    }

    /// Moves the tip to a proposal that is known to have a prepare quorum.
    pub fn follow(&mut self, now: Time, prepared: Place) {
        if rules::may_follow(self.view, self.tip, prepared) {
            self.start_view(now, prepared.round, prepared);
        }
    }
}
