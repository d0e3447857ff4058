//! Connects the router to the peers, the module's notes and the pool.

use switchyard_protocol::{Conditions, Fitness, Recipient};

use super::*;
use crate::routing::{Offence, PeerView};
use crate::tuning::{FLAT_SPREAD_MAX, FREEZE_MIN, SHARD_LIFETIME};
use crate::waste::Waste;
use crate::wire::dialect::TIERS_WIRE_MIN;
use crate::wire::{Label, LadenNote, Payload, Plan, ShardFrame};

/// A leader disperses any note whose copies for everybody would come to more than this, such as a large network's
/// proof that a view may start.
const COPIES_BYTES_MAX: usize = 4 << 20;

impl Core {
    pub(super) fn has_steady_leader(&self) -> bool {
        self.protocol().is_some_and(|protocol| protocol.steady_leader)
    }

    /// Whether small batches go to the leader alone, which sends them on with its proposals. That needs a steady leader.
    pub fn is_carrying(&self) -> bool {
        self.has_steady_leader() && self.router.carries()
    }

    pub(super) fn review_routes(&mut self) {
        let (now, peers) = (self.now, &self.peers);
        // One that is far behind has no room for the newest batches, and will fetch them when it gets there.
        let is_dated = |its: ValidatorId| peers[its].wire.is_some_and(|wire| wire < TIERS_WIRE_MIN);
        // No release that speaks only wire version 8 can follow the chain past version 4, so a liar gains nothing by saying so.
        let has_left_8 = self.chain.epochs.current().version > FormatVersion::V4;
        let has_use = |&its: &ValidatorId| {
            peers.is_live(now, its)
                && !peers[its].is_off_stream
                && peers[its].pursuit.behind <= SHARD_LIFETIME
                && !(has_left_8 && is_dated(its) && self.config.release.wire.newest >= TIERS_WIRE_MIN)
        };
        let live: ValidatorSet =
            self.chain.epochs.current().committee().validators().filter(has_use).collect();
        let live: ValidatorSet = live.iter().filter(|&its| !peers.is_as_good_as_gone(now, its)).collect();
        let those = |holds: &dyn Fn(ValidatorId) -> bool| live.iter().filter(|&its| holds(its)).collect();
        // Relays that have too much to do vote late and trail a little, which is no reason to leave the work to fewer.
        let is_able = |its| {
            peers.fitness(now, its) <= Fitness::Doubtful && peers[its].pursuit.behind <= SHARD_LIFETIME / 2
        };
        // Shards have queued through a freeze, and their lateness says nothing of the relays.
        let thawing = FREEZE_MIN.saturating_sub(now - peers.thawed);
        let peer_view = PeerView {
            live,
            slow: those(&|its| peers[its].slow),
            voters: those(&is_able),
            sound: those(&|its| self.fitness(its) == Fitness::Fit),
            helpers: those(&|its| !peers[its].slow && !peers.is_convicted(now, its)),
            queueing: peers.uplink.delay().max(peers.queueing(now)).max(thawing),
            farthest: live
                .iter()
                .map(|its| peers.distance(its))
                .max()
                .unwrap_or_default()
                .min(FLAT_SPREAD_MAX),
            is_dated: live.iter().any(is_dated),
            is_rejoining: self.is_rejoining(),
        };
        self.router.is_uplink_narrow = peers.uplink.is_narrow();
        self.router.busy =
            peers.committee().validators().filter(|&its| self.mempool.pool.credit.is_busy(its)).collect();
        self.router.review(now, peer_view, |one, other| peers.distances.between(one, other));
        self.router
            .review_roughly(now, peers.usual_strain(now), |one, other| peers.distances.between(one, other));
        if self.leader == Some(self.me()) {
            self.router.revise_plan(now, self.epoch_number(), &mut self.outbox);
        }
    }

    /// Sends a note to all. One with a fresh proposal is dispersed with the proposal's batches, if the plan allows.
    pub(super) fn broadcast_note(&mut self, note: WireNote) {
        let (now, epoch, mark) = (self.now, self.epoch_number(), self.outbox.mark);
        let own = note.proposals.first().filter(|its| its.proposer == self.me() && self.has_steady_leader());
        let Some(proposal) = own.filter(|own| self.router.prepare(now, epoch, own, &mut self.outbox)) else {
            return self.broadcast_bare_note(note);
        };
        let batches = self.mempool.to_carry(now, proposal);
        self.router.disperse(now, Payload::Note(LadenNote { note, mark, batches }));
        self.run_coder();
    }

    /// While work is overdue it goes directly whatever its size, since progress must rest on no relay.
    fn broadcast_bare_note(&mut self, note: WireNote) {
        let (now, epoch, mark) = (self.now, self.epoch_number(), self.outbox.mark);
        let rounds = note.proposals.iter().map(|proposal| proposal.round);
        let round = rounds.chain(note.votes.iter().map(|vote| vote.statement.slot.round)).next();
        let may_disperse = self.leader == Some(self.me())
            && self.has_steady_leader()
            && self.mempool.arrears.overdue.is_none()
            && encode(&note).len() * self.peers.committee().size() > COPIES_BYTES_MAX;
        if may_disperse && round.is_some_and(|round| self.router.open(now, epoch, round, &mut self.outbox)) {
            self.router.disperse(now, Payload::Note(LadenNote { note, mark, batches: Vec::new() }));
            self.run_coder();
        } else {
            self.outbox.send(Recipient::Others, &Message::Note { epoch, note, mark });
        }
    }

    pub(super) fn on_plan(&mut self, from: ValidatorId, plan: Plan) {
        self.router.take_plan(from, plan);
        self.follow_leader();
    }

    /// A validator that may not vote has no module to say who leads, and goes by the newest commit.
    pub fn follow_leader(&mut self) {
        let leader = self.leader.or(self.epoch.last_proposer).filter(|_| self.has_steady_leader());
        for (from, frame) in self.router.follow(leader, self.epoch_number()) {
            self.on_frame(from, &frame);
        }
    }

    pub(super) fn on_shard(&mut self, from: ValidatorId, shard: &ShardFrame) {
        if self.peers.is_convicted(self.now, from) {
            return;
        }
        self.stream.shard_bytes += shard.frame.len();
        if self.router.is_spare(shard) {
            self.mempool.pool.wasted.waste(Waste::SpareShard, shard.frame.len());
        }
        match self.router.take_shard(self.now, from, shard, &self.chain.epochs, &mut self.outbox) {
            Ok(true) => self.run_coder(),
            Ok(false) => {}
            Err(Offence { by, what }) => self.peers.convict(self.now, by, &what),
        }
    }

    /// Call it whenever a payload is to be cut or rebuilt.
    pub(super) fn run_coder(&mut self) {
        match self.router.next_job(self.now, || self.guard.payload_signer()) {
            Some(job) if job.is_light() => self.on_coded(job.finish()),
            Some(job) => self.outbox.push(Output::Code(job.into())),
            None => {}
        }
    }

    pub fn on_coded(&mut self, coded: Coded) {
        for taken in self.router.take_coded(self.now, coded, &mut self.outbox) {
            match taken {
                Ok((Label { author, .. }, _)) if !self.peers.is_peer(author) => {}
                Ok((label, Payload::Batch(batch, number))) => self.on_dispersed(label.author, batch, number),
                Ok((Label { author, epoch, .. }, Payload::Note(LadenNote { note, mark, .. }))) => {
                    self.peers.hear(self.now, author);
                    self.chain.stirred = true;
                    let message = Message::Note { epoch, note, mark };
                    let bytes = borsh::object_length(&message).expect("counting cannot fail");
                    if self.is_sound(author, &message, bytes) {
                        self.on_decoded(author, message, bytes);
                    }
                }
                Err(Offence { by, what }) => self.peers.convict(self.now, by, &what),
            }
        }
        self.run_coder();
    }

    /// In a backlog the shards are probably still on their way, and everybody asks for them.
    pub(super) fn on_lacking(&mut self, from: ValidatorId, label: Label, held: &[bool]) {
        if !self.peers.uplink.is_backlogged() {
            self.router.serve(self.now, from, label, held, &mut self.outbox);
        }
    }

    /// Gives the pool the batches that came with proposals which now have room. They belong to their proposal, and
    /// count against nobody's share or ration.
    pub(super) fn take_carried_batches(&mut self) {
        let gathering = self.chain.tree.gathering().map(|node| &node.proposal);
        let carried: Vec<_> = gathering.filter_map(|proposal| self.router.take_batches(proposal)).collect();
        for (author, batches) in carried {
            for batch in batches {
                self.mempool.pool.count_repeat(batch.id(), Waste::Recarried);
                self.on_batch(author, batch, None);
            }
        }
    }
}
