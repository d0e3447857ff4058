//! A round that goes well: propose, vote, seal.

use switchyard_protocol::*;

use crate::notes::{Body, VOTE};
use crate::replica::Replica;
use crate::rules;
use crate::timeouts::found_unfit;

/// A liar can hide a quorum until its voters have forgotten the proposal. So an older quorum than this becomes the
/// lock only once its proposal is held.
const FRESH_ROUNDS: u64 = 64;

/// A proposal, with what its note proved.
#[derive(Clone)]
pub struct Offer {
    pub proposal: Proposal,
    /// The quorum that came with it.
    backed: Option<Verified<Quorum>>,
    floor: Round,
    unfit: ValidatorSet,
    is_accepted: bool,
}

impl Replica {
    pub fn propose(&mut self, now: Time, host: &mut dyn Host) {
        if self.current.leader != Some(self.me) || self.current.proposed.is_some() || self.voted >= self.round
        {
            return;
        }
        let parent = self.highest();
        let Some(timeouts) = self.reason_to_extend(parent, host) else { return };
        let Some(rota) = self.rota_after(parent.id, host) else { return };
        let remote = self.schedule.remoteness(now, self.me, host);
        let memo = rota.memo(self.round, found_unfit(self.committee, &timeouts), remote);
        let Some(proposal) = host.propose(parent.id, self.round, memo) else { return };
        let note = Note {
            votes: timeouts,
            quorums: self.lock.iter().filter(|lock| lock.statement.subject == parent.id).cloned().collect(),
            proposals: vec![proposal],
            ..Note::of(&Body::Propose)
        };
        self.on_proposal(self.me, &note, host).expect("a validator's own proposal keeps the rules");
        backstop::send_proposal(self.committee, self.me, note.clone(), host);
        self.current.proposed = Some(note);
    }

    /// The timeouts that the proposal needs, if one is called for. After a failed round it always is.
    fn reason_to_extend(&self, parent: Place, host: &dyn Host) -> Option<Vec<Verified<Vote>>> {
        if parent.round.next() < self.round {
            return self.timeouts.ended(Round(self.round.0 - 1), parent.round).map(|(_, proof)| proof);
        }
        let may_lack_seals = parent.round > self.anchor.round && self.timed_out() >= parent.round;
        (self.current.is_wanted || may_lack_seals || host.is_due(parent.id)).then(Vec::new)
    }

    pub fn on_proposal(
        &mut self,
        sender: ValidatorId,
        note: &Note,
        host: &mut dyn Host,
    ) -> Result<(), Misbehaviour> {
        let [proposal] = &note.proposals[..] else { return Err(Misbehaviour::Malformed) };
        require(proposal.proposer == sender, "a leader offers only its own proposals")?;
        let floor = rules::parent_floor(self.committee, proposal.round, &note.votes)
            .ok_or(Misbehaviour::BrokenRule { rule: "a quorum of timeouts ends the round before" })?;
        let backed = note.quorum_of(VOTE)?.cloned();
        let is_sound =
            backed.as_ref().is_none_or(|parent| rules::extends(proposal, Place::of_quorum(parent), floor));
        require(is_sound, "a proposal extends a high enough quorum")?;
        if !note.votes.is_empty() {
            self.enter_after_timeouts(proposal.round);
        }
        if proposal.id() == self.locked().id && proposal.sequence > self.anchor.sequence {
            host.accept(proposal.clone());
        }
        // A second offer is no proof of a lie: a leader sends before it writes, and may have restarted.
        let newest = &mut self.offers[sender.index()];
        if newest
            .as_ref()
            .is_none_or(|known| known.proposal.round < proposal.round || known.proposal == *proposal)
        {
            let unfit = found_unfit(self.committee, &note.votes);
            *newest = Some(Offer { proposal: proposal.clone(), backed, floor, unfit, is_accepted: false });
        }
        Ok(())
    }

    pub fn vote(&mut self, host: &mut dyn Host) {
        for sender in 0..self.offers.len() {
            let Some(offer) = self.offers[sender].as_ref().filter(|offer| self.is_valid(offer, host)) else {
                continue;
            };
            let proposal = offer.proposal.clone();
            if self.offers[sender]
                .as_mut()
                .is_some_and(|offer| !std::mem::replace(&mut offer.is_accepted, true))
            {
                host.accept(proposal.clone());
            }
            if rules::may_vote_in(proposal.round, self.voted, self.timed_out())
                && host.is_ready_and_timely(proposal.id())
            {
                if let Some(parent) = self.offers[sender].as_ref().and_then(|offer| offer.backed.clone()) {
                    self.raise_lock(parent);
                }
                self.voted = proposal.round;
                host.vote(Place::of(&proposal).vote(VOTE));
            }
        }
    }

    /// Whether this is the current round's proposal, by its rightful leader, and still lacks a vote.
    fn is_valid(&self, Offer { proposal, backed, floor, unfit, .. }: &Offer, host: &dyn Host) -> bool {
        if proposal.round != self.round || self.voted >= self.round {
            return false;
        }
        let mut parents = backed
            .iter()
            .map(|quorum| Place::of_quorum(quorum))
            .chain([self.locked(), Place::of_anchor(&self.anchor)]);
        parents.any(|parent| rules::extends(proposal, parent, *floor))
            && self.rota_after(proposal.parent, host).is_some_and(|rota| rota.allows(proposal, *unfit))
    }

    fn raise_lock(&mut self, quorum: Verified<Quorum>) {
        if quorum.statement.slot.round > self.locked().round {
            self.lock = Some(quorum);
        }
    }

    pub fn on_quorum(&mut self, now: Time, quorum: Verified<Quorum>, host: &mut dyn Host) {
        let backed = Place::of_quorum(&quorum);
        let is_fresh = backed.round.0 + FRESH_ROUNDS >= self.round.0;
        if is_fresh || backed.round <= self.anchor.round || host.is_ready(backed.id) {
            self.raise_lock(quorum);
        }
        if let Some(wait) = self.current.wait.filter(|_| backed.round == self.round) {
            self.pace.record(now - wait.since);
        }
        self.enter(backed.round.next());
        if backed.round <= self.anchor.round {
            return;
        }
        if let Some(offer) = self.offers.iter().flatten().find(|offer| offer.proposal.id() == backed.id) {
            host.accept(offer.proposal.clone());
        }
        host.fetch(backed.id, backed.sequence);
        if rules::may_seal(backed, self.locked(), self.timed_out()) {
            host.seal(backed.id, backed.round);
        } else if let Some(child) = host.proposal(backed.id)
            && let Some(parent) = host.proposal(child.parent).map(Place::of)
            && rules::is_two_chain(parent, child)
        {
            host.seal(parent.id, parent.round);
        }
    }
}
