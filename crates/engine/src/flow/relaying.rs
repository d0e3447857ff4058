//! Parcels, in and out, and the upkeep of this validator's circle.

use bytes::Bytes;
use switchyard_protocol::Recipient;

use super::*;
use crate::relay::circles::PARCEL_RELAYS;
use crate::relay::neighbours::Candidate;
use crate::tuning::{CARRYING_DELAY, CARRYING_NOTICE, RELAY_SLACK};
use crate::wire::{CARRIED_BYTES_MAX, Label, Lane, Parcel};

/// What a parcel may hold, beside its label, its signature and the lengths of its parts.
const WRAPPING_BYTES: usize = 256;
/// A parcel that brings no new work uses up its author's allowance of signature checks: so many, and one for
/// each so many bytes. That holds a liar to about 1 MB a second through each relay.
const PARCEL_CHECKS: usize = 4;
const BYTES_PER_CHECK: usize = 1 << 10;
/// A leader carries small batches if relays cut its copies to one part in so many.
const CARRYING_SAVING_MIN: usize = 3;

impl Core {
    pub(super) fn has_steady_leader(&self) -> bool {
        self.protocol().is_some_and(|protocol| protocol.steady_leader)
    }

    /// Relays need a steady leader. Under changing ones, rounds are too slow for their packets to matter.
    pub(super) fn uses_relays(&self) -> bool {
        self.has_steady_leader() && self.circles.are_used()
    }

    /// Whether `round` has a certificate. Until then its messages go directly too, since relays may have failed
    /// together with the last leader, and have yet to be dropped.
    pub(super) fn is_settled(&self, round: Round) -> bool {
        round <= self.chain.tree.anchor.round
    }

    /// Whether to tell the peers that this validator leads, and carries their small batches.
    pub(super) fn offers_to_carry(&mut self) -> bool {
        let saves = self.circles.fan_out() * CARRYING_SAVING_MIN <= self.peers.linked().len();
        if self.leader != Some(self.me()) {
            self.timers.may_carry = self.now + CARRYING_DELAY;
        }
        let offers = self.uses_relays() && saves && self.now >= self.timers.may_carry;
        if offers {
            self.timers.carrying = self.now + CARRYING_NOTICE;
        }
        offers
    }

    pub(super) fn tend_circle(&mut self) {
        let is_dry = self.parcels.take_drought(self.epoch_number(), self.chain.tree.anchor.sequence);
        if let Some(leader) =
            self.leader.filter(|&leader| is_dry && leader != self.me() && self.uses_relays())
        {
            for turn in 0..PARCEL_RELAYS as u64 {
                self.neighbours.note_miss(self.now, self.circles.parcel_duty(leader, turn).own_relays()[0]);
            }
        }
        let (now, peers) = (self.now, &self.peers);
        self.neighbours.review(now, &self.chain.tree.anchor, peers.round_trip() * 2 + RELAY_SLACK);
        let sound =
            peers.others().filter(|&peer| peers.is_voter(now, peer) && !peers.is_convicted(now, peer));
        // A steady leader is busy enough.
        let leader = self.leader.filter(|_| self.has_steady_leader());
        let sound = sound.filter(|&peer| Some(peer) != leader);
        let candidates = sound.filter_map(|peer| {
            Some(Candidate { peer, distance: peers.distances.to(peer)?, round_trip: peers[peer].round_trip? })
        });
        if self.neighbours.choose(now, candidates, peers.round_trip()) {
            self.circles.set(self.me(), self.neighbours.circle());
            self.timers.heartbeat = now;
        }
    }

    /// Sends a note to all. One with a fresh proposal goes as a parcel, with the proposal's small batches.
    pub(super) fn broadcast_note(&mut self, note: WireNote) {
        let (epoch, mark) = (self.epoch_number(), self.outbox.mark);
        let own = note.proposals.first().filter(|proposal| proposal.proposer == self.me()).cloned();
        let place = |proposal: &Proposal| (epoch, proposal.round, proposal.sequence);
        let note = Message::Note { epoch, note, mark };
        let is_carrying = self.now < self.timers.carrying;
        let Some(proposal) =
            own.filter(|own| (is_carrying || self.uses_relays()) && self.parcels.is_unsent(place(own)))
        else {
            return self.outbox.send(Recipient::Others, &note);
        };
        if !self.is_settled(proposal.round) {
            self.outbox.send(Recipient::Others, &note);
        }
        let carried =
            proposal.batches.iter().filter(|batch| is_carrying && batch.id.bytes <= CARRIED_BYTES_MAX);
        let mut batches = carried.filter_map(|batch| self.mempool.pool.checked(batch.id).cloned()).collect();
        let frame = self.send_parcel(Some(proposal.sequence), Some(note), &mut batches, None);
        self.parcels.keep(place(&proposal), frame);
        while !batches.is_empty() {
            self.send_parcel(Some(proposal.sequence), None, &mut batches, None);
        }
    }

    /// `has_them` is a validator that they have been sent to directly, and that must take them in that order.
    pub(super) fn spread_batches(&mut self, mut batches: VecDeque<Batch>, has_them: Option<ValidatorId>) {
        while !batches.is_empty() {
            self.send_parcel(None, None, &mut batches, has_them);
        }
    }

    /// Takes as many batches as fit.
    fn send_parcel(
        &mut self,
        sequence: Option<Sequence>,
        note: Option<Message>,
        batches: &mut VecDeque<Batch>,
        has_them: Option<ValidatorId>,
    ) -> Bytes {
        let (author, serial) = (self.me(), self.parcels.next_serial());
        let (start, signer, height) = (self.config.nonce, self.guard.public_key(), self.chain.tip.height);
        let label = Label { author, start, serial, signer, height, sequence, has_them };
        let mut contents = note.as_ref().map_or_else(Vec::new, encode);
        let bytes_max = label.lane().frame_bytes_max() - WRAPPING_BYTES;
        while let Some(batch) =
            batches.pop_front_if(|batch| contents.len() + batch.bytes().len() <= bytes_max)
        {
            borsh::to_writer(&mut contents, &Message::Batch(batch)).expect("writing to memory cannot fail");
        }
        let frame = Message::Parcel(Box::new(self.guard.sign_parcel(label, contents.into()))).encode();
        self.outbox.send_frame(
            self.circles.parcel_duty(author, label.turn()).onward(author, author),
            label.lane(),
            &frame,
        );
        frame
    }

    pub(super) fn on_parcel(&mut self, from: ValidatorId, parcel: &Parcel, frame: &[u8]) {
        let label @ Label { author, .. } = parcel.label;
        let duty = self.circles.parcel_duty(author, label.turn());
        let is_from_first = duty.own_relays()[0] == from;
        if is_from_first {
            self.parcels.cancel(&label);
        }
        let is_heard =
            !self.peers.is_convicted(self.now, from) || self.peers.afford_checks(self.now, from, 1);
        if !self.parcels.is_new(&label) || frame.len() > label.lane().frame_bytes_max() || !is_heard {
            return;
        }
        if label.signer != self.chain.epochs.current().config.validators[author.index()] {
            return;
        }
        if !parcel.is_signed(self.chain.epochs.network()) {
            return self.peers.convict(self.now, from, &"it passed on a parcel with a wrong signature");
        }
        self.parcels.remember(&label);
        self.peers.hear(self.now, author);
        let (note, batches) = match parcel.open() {
            Ok(contents) => contents,
            Err(error) => return self.peers.convict(self.now, author, &error),
        };
        let (mut idle_bytes, is_leaders) =
            (frame.len(), label.sequence.is_some() && self.leader == Some(author));
        for batch in batches {
            let id = batch.id();
            let was_held = self.mempool.pool.get(id).is_some();
            let is_stale = self.mempool.pool.may_be_committed_beyond(id, label.height, self.chain.tip.height);
            if label.has_them != Some(self.me()) && !is_stale {
                self.on_batch(author, batch, Some(author));
            }
            // New batches are rationed by the author's share of the pool instead.
            let is_work = !was_held && self.mempool.pool.get(id).is_some();
            idle_bytes -= if is_work { id.bytes as usize } else { 0 };
        }
        let (onward, mut later) = (duty.onward(author, from), ValidatorSet::default());
        if !is_from_first {
            later = duty.backed_up().iter().filter(|&peer| peer != author && peer != from).collect();
        }
        if !(onward.is_empty() && later.is_empty())
            && self.afford_parcel(author, if is_leaders { 0 } else { idle_bytes })
        {
            let frame = Bytes::copy_from_slice(frame);
            self.outbox.send_frame(onward, label.lane(), &frame);
            if !later.is_empty() {
                self.parcels.defer(self.now, label, later, frame);
            }
        }
        let Some((note, bytes)) = note else { return };
        if let Message::Note { note, .. } = &note
            && let Some(proposal) = note.proposals.first().filter(|_| is_leaders)
        {
            self.parcels.note_relayed(self.epoch_number(), proposal.sequence);
            let [relay, _] = self.circles.vote_duty(proposal.sequence).own_relays();
            self.neighbours.await_quorum(self.now, proposal, relay);
        }
        self.on_decoded(author, note, bytes);
    }

    fn afford_parcel(&mut self, payer: ValidatorId, bytes: usize) -> bool {
        self.peers.afford_checks(self.now, payer, PARCEL_CHECKS + bytes / BYTES_PER_CHECK)
    }

    /// Steps in for first relays that have failed, and asks the leader for the proposals that neither relay brought.
    pub(super) fn mend_parcels(&mut self) {
        while let Some((to, lane, frame)) = self.parcels.take_deferred(self.now) {
            self.outbox.send_frame(to, lane, &frame);
        }
        while let Some(sequence) = self.parcels.take_missed(self.now) {
            if let Some(leader) = self.leader.filter(|_| sequence > self.chain.tree.anchor.sequence) {
                self.counters.parcels_missed += 1;
                self.outbox.send_to(leader, &Message::Missed { sequence });
                for relay in self.circles.parcel_duty(leader, sequence.0).own_relays() {
                    self.neighbours.note_miss(self.now, relay);
                }
            }
        }
    }

    pub(super) fn on_missed(&mut self, from: ValidatorId, sequence: Sequence) {
        if let Some(frame) = self.parcels.kept(sequence).cloned()
            && self.afford_parcel(from, frame.len())
        {
            self.outbox.send_frame([from].into_iter().collect(), Lane::Votes, &frame);
        }
    }
}
