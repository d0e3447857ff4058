//! The normal case: pre-prepare, prepare, commit.

use switchyard_protocol::*;

use crate::notes::{self, Body, PREPARE, Place};
use crate::replica::Replica;
use crate::rules;

/// How far a follower runs ahead. It may hear of a certificate later than its leader does.
const WINDOW: u64 = 2 * PIPELINE_DEPTH_MAX;

impl Replica {
    pub fn propose(&mut self, host: &mut dyn Host) {
        let Some(tip) = self.tip.filter(|_| self.leader() == self.me && self.offers.is_empty()) else {
            return;
        };
        let opens_view = tip.view < self.view;
        if (opens_view || host.is_due(tip.id))
            && let Some(proposal) = host.propose(tip.id, self.view, Vec::new())
        {
            self.offers.insert(proposal.sequence, proposal.id());
            let note = Note { proposals: vec![proposal], ..Note::of(&Body::PrePrepare) };
            host.send(Recipient::Others, note, Release::Now);
        }
    }

    /// Sends all that a follower needs to join in, whatever it has missed.
    pub fn resend_lead(&self, tip: Place, host: &mut dyn Host) {
        let lock = self.lock.clone().filter(|lock| lock.statement.slot.round == self.view);
        if let (None, Some(new_view)) = (&lock, &self.new_view) {
            host.send(Recipient::Others, new_view.clone(), Release::Now);
        }
        if let Some(proposal) = host.proposal(tip.id).filter(|proposal| proposal.round == self.view) {
            let (proposals, quorums) = (vec![proposal.clone()], lock.into_iter().collect());
            host.send(
                Recipient::Others,
                Note { proposals, quorums, ..Note::of(&Body::PrePrepare) },
                Release::Now,
            );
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
        let is_own = sender == self.leader_of(proposal.round) && sender == proposal.proposer;
        require(is_own, "only a view's leader proposes in it")?;
        if let Some(lock) = notes::lock_in(note)? {
            self.on_prepared(now, lock.clone(), host);
        }
        let reached = self.tip.unwrap_or(self.anchor).sequence;
        let is_near = proposal.sequence > reached && proposal.sequence.0 - reached.0 <= WINDOW;
        // A second offer is no proof of a lie: a leader sends before it writes, and may have restarted.
        if proposal.round == self.view
            && is_near
            && *self.offers.entry(proposal.sequence).or_insert(proposal.id()) == proposal.id()
        {
            host.accept(proposal.clone());
        }
        Ok(())
    }

    pub fn prepare(&mut self, host: &mut dyn Host) {
        while let Some(tip) = self.tip {
            self.offers.retain(|sequence, _| *sequence > tip.sequence);
            let Some(next) = self.next_offered(tip, host).or_else(|| self.next_locked(tip, host)) else {
                return;
            };
            self.tip = Some(next);
            if next.sequence > tip.sequence {
                host.vote(next.vote(PREPARE));
            }
        }
    }

    /// The tip's child. An offer vouches for its ancestors, whose own pre-prepares may have been lost.
    fn next_offered(&self, tip: Place, host: &dyn Host) -> Option<Place> {
        if tip.view == self.view && tip.sequence.0 >= self.anchor.sequence.0 + WINDOW {
            return None;
        }
        let child = self.offers.values().find_map(|offer| {
            std::iter::successors(host.proposal(*offer), |proposal| host.proposal(proposal.parent))
                .find(|proposal| proposal.sequence <= tip.sequence.next())
        })?;
        let is_fit = rules::may_prepare(self.view, self.leader(), tip, child)
            && host.is_ready(child.id())
            && host.is_timely(child);
        is_fit.then(|| Place::of(child))
    }

    /// The lock, if it has overtaken the tip. It still gets a vote: liars may have shown theirs to few.
    fn next_locked(&self, tip: Place, host: &dyn Host) -> Option<Place> {
        let lock = self.locked();
        (lock != tip && rules::may_follow(self.view, Some(tip), lock) && host.is_ready(lock.id))
            .then_some(lock)
    }

    pub fn on_prepared(&mut self, now: Time, quorum: Verified<Quorum>, host: &mut dyn Host) {
        let prepared = Place::of_quorum(&quorum);
        // An older view's quorum must not raise the lock: the claim for this view is already signed.
        if prepared.view < self.view || prepared.sequence <= self.anchor.sequence {
            return;
        }
        if prepared.view > self.view || self.tip.is_none() {
            self.follow(now, prepared);
        }
        if prepared.rank() > self.locked().rank() {
            self.lock = Some(quorum);
        }
        if rules::may_commit(self.view, self.locked(), prepared) {
            host.fetch(prepared.id, prepared.sequence);
            host.seal(prepared.id, self.view);
        }
    }

    /// Moves the tip to a proposal that is known to have a prepare quorum.
    pub fn follow(&mut self, now: Time, prepared: Place) {
        if rules::may_follow(self.view, self.tip, prepared) {
            self.start_view(now, prepared.view, prepared);
        }
    }
}
