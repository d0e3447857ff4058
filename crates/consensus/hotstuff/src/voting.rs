//! A round that goes well: propose, vote, seal.

use switchyard_protocol::*;

use crate::notes::{Body, VOTE};
use crate::replica::Replica;
use crate::rules;
use crate::timeouts::found_unfit;

/// A liar can hide a quorum until its voters have forgotten the proposal. So an older quorum than this becomes the
/// lock only once its proposal is held.
const FRESH_ROUNDS: u64 = 64;

/// What a leader asks votes for, with what its note proved.
#[derive(Clone)]
pub struct Offer {
    pub place: Place,
    /// None in a repeat.
    proposal: Option<Proposal>,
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
        let Some(rota) = self.rota_after(parent, host) else { return };
        let quorums = self.lock.iter().filter(|lock| lock.statement.subject == parent.id).cloned().collect();
        let note = if parent.fills_pipeline(self.anchor.sequence) {
            let note = Note { votes: timeouts, quorums, ..Note::of(&Body::Repeat { round: self.round }) };
            self.on_repeat(self.me, self.round, &note).expect("a validator's own repeat keeps the rules");
            note
        } else {
            let remote = self.schedule.remoteness(now, self.me, host);
            let memo = rota.memo(self.round, found_unfit(self.committee, &timeouts), remote);
            let Some(proposal) = host.propose(parent.id, self.round, memo) else { return };
            let note =
                Note { votes: timeouts, quorums, proposals: vec![proposal], ..Note::of(&Body::Propose) };
            self.on_proposal(self.me, &note, host).expect("a validator's own proposal keeps the rules");
            note
        };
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
        let offer = self.read_offer(Place::of(proposal), Some(proposal.clone()), note)?;
        let extends =
            |parent: &Verified<Quorum>| rules::extends(proposal, Place::of_quorum(parent), offer.floor);
        require(offer.backed.as_ref().is_none_or(extends), "a proposal extends a high enough quorum")?;
        if proposal.id() == self.locked().id && proposal.sequence > self.anchor.sequence {
            host.accept(proposal.clone());
        }
        self.take_offer(sender, offer, note);
        Ok(())
    }

    pub fn on_repeat(&mut self, sender: ValidatorId, round: Round, note: &Note) -> Result<(), Misbehaviour> {
        let backed = Place::of_quorum(note.quorum_of(VOTE)?.ok_or(Misbehaviour::Malformed)?);
        let offer = self.read_offer(Place { round, ..backed }, None, note)?;
        require(rules::repeats(round, backed, offer.floor), "a repeat is of a high enough quorum")?;
        self.take_offer(sender, offer, note);
        Ok(())
    }

    fn read_offer(
        &self,
        place: Place,
        proposal: Option<Proposal>,
        note: &Note,
    ) -> Result<Offer, Misbehaviour> {
        let floor = rules::parent_floor(self.committee, place.round, &note.votes)
            .ok_or(Misbehaviour::BrokenRule { rule: "a quorum of timeouts ends the round before" })?;
        let (backed, unfit) = (note.quorum_of(VOTE)?.cloned(), found_unfit(self.committee, &note.votes));
        Ok(Offer { place, proposal, backed, floor, unfit, is_accepted: false })
    }

    fn take_offer(&mut self, sender: ValidatorId, offer: Offer, note: &Note) {
        if !note.votes.is_empty() {
            self.enter_after_timeouts(offer.place.round);
        }
        // A second offer is no proof of a lie: a leader sends before it writes, and may have restarted.
        let newest = &mut self.offers[sender.index()];
        if newest
            .as_ref()
            .is_none_or(|known| known.place.round < offer.place.round || known.place == offer.place)
        {
            *newest = Some(offer);
        }
    }

    pub fn vote(&mut self, host: &mut dyn Host) {
        for sender in self.committee.validators() {
            let is_valid = |offer: &&Offer| self.is_valid(sender, offer, host);
            let Some(offer) = self.offers[sender.index()].as_ref().filter(is_valid) else { continue };
            let (place, proposal) = (offer.place, offer.proposal.clone());
            let is_new = self.offers[sender.index()]
                .as_mut()
                .is_some_and(|offer| !std::mem::replace(&mut offer.is_accepted, true));
            // A repeated proposal's time was checked by those that gave it its first quorum.
            let is_fit = match proposal {
                None => host.is_ready(place.id),
                Some(proposal) => {
                    if is_new {
                        host.accept(proposal);
                    }
                    host.is_ready_and_timely(place.id)
                }
            };
            if is_fit && rules::may_vote_in(place.round, self.voted, self.timed_out()) {
                if let Some(backed) = self.offers[sender.index()].as_ref().and_then(|its| its.backed.clone())
                {
                    self.raise_lock(backed);
                }
                self.voted = place.round;
                host.vote(place.vote(VOTE));
            }
        }
    }

    /// Whether this is the current round's offer, by its rightful leader, and still lacks a vote.
    fn is_valid(&self, sender: ValidatorId, offer: &Offer, host: &dyn Host) -> bool {
        let Offer { place, proposal, backed, floor, unfit, .. } = offer;
        if place.round != self.round || self.voted >= self.round {
            return false;
        }
        let backed = backed.as_ref().map(|quorum| Place::of_quorum(quorum));
        let Some(proposal) = proposal else {
            // A repeat does not move the rota on, so a leader that could repeat at will could lead for ever.
            let rota = backed.and_then(|backed| self.rota_after(backed, host));
            return place.fills_pipeline(self.anchor.sequence)
                && rota.is_some_and(|rota| rota.leader(place.round) == sender);
        };
        let allows = |parent| {
            rules::extends(proposal, parent, *floor)
                && self.rota_after(parent, host).is_some_and(|rota| rota.allows(proposal, *unfit))
        };
        place.sequence.0 <= self.anchor.sequence.0 + CHAIN_DEPTH_MAX
            && backed.into_iter().chain([self.locked(), Place::of_anchor(&self.anchor)]).any(allows)
    }

    fn raise_lock(&mut self, quorum: Verified<Quorum>) {
        if quorum.statement.slot.round > self.locked().round {
            self.lock = Some(quorum);
        }
    }

    pub fn on_quorum(&mut self, now: Time, quorum: Verified<Quorum>, host: &mut dyn Host) {
        let backed = Place::of_quorum(&quorum);
        let is_fresh = backed.round.0 + FRESH_ROUNDS >= self.round.0;
        let is_held = backed.id == self.anchor.id || host.is_ready(backed.id);
        if is_fresh || backed.round <= self.anchor.round || is_held {
            self.raise_lock(quorum);
        }
        if let Some(wait) = self.current.wait.filter(|_| backed.round == self.round) {
            self.round_times.record(now - wait.since);
        }
        self.enter(backed.round.next());
        if backed.round <= self.anchor.round {
            return;
        }
        let mut offered = self.offers.iter().flatten().filter_map(|offer| offer.proposal.as_ref());
        if let Some(proposal) = offered.find(|proposal| proposal.id() == backed.id) {
            host.accept(proposal.clone());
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
