//! How proposals, large batches and votes travel, at a cost that does not rise when things go wrong.
//!
//! An *author* is a steady leader, or the origin of a large batch. It groups the validators into *relay groups* of
//! neighbours, and tells everybody in a [`Plan`]. Each author has its own, so a change of leader stops no origin.
//!
//! - A large batch is one [`Payload`], and so is a proposal with its other batches. The author cuts it into coded
//!   shards, and disperses them among its own neighbours. Each of those passes its shards to the others at home, and to
//!   one relay in every other group, which passes them on there. Any large enough set of shards rebuilds the payload.
//! - A vote goes to one relay in each of the leader's groups, which changes with every proposal and hands on the whole quorum.
//!   If one fails, the next proposal's quorum serves as well.
//!
//! Relays that fail are made up for in three steps. A group's other relays [draw on a reserve](held) of shards. A validator that is
//! still short [asks its peers](mending). And if more are short than can lie, the author disperses *flat*: each shard goes to one
//! validator, which sends it to all. That takes detours and half as many bytes again, but no third of the validators can narrow it.
//! Authors also [bench](blame) the relays that many blame, which restores the reserve and keeps votes moving.
//! None of this is needed for progress: the modules repeat their notes directly, and the fetcher gets the batches.

mod blame;
mod coding;
mod early;
mod hand;
mod held;
mod mending;
mod neighbours;
#[cfg(test)]
mod night_tests;
mod ration;
mod repair;
mod sites;
#[cfg(test)]
mod tests;
mod wants;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_protocol::Probation;
use switchyard_types::{
    Batch, Committee, EpochChain, EpochNumber, Proposal, Round, Sequence, Signers, Slot, Time, ValidatorId,
    ValidatorSet,
};

use self::blame::{Bench, Misses};
use self::coding::Coding;
use self::early::{Awaited, Early};
use self::hand::Hand;
pub use self::hand::Offence;
use self::repair::Repair;
use self::sites::Sites;
use crate::budget::{ALL_SHARDS_BYTES_MAX, SHARDS_BYTES_MAX};
use crate::peers::crowd;
use crate::tuning::{PING_STRAIN_WEIGHT, SHARD_LIFETIME, STRAIN_IGNORED, TICK};
use crate::voting::outbox::Outbox;
use crate::wire::{Heartbeat, Label, Message, Payload, Plan, RelayGroup, ShardFrame, proposal_bytes};
use crate::{Dispersal, Route};
use switchyard_limits::Debt;

/// A plan costs its author a message to everybody, and among hundreds some relay's fitness is always changing. So
/// each validator beyond these adds to the least time between two revisions.
const REVISION_GAP_FROM: usize = 64;
const REVISION_GAP_PER_VALIDATOR: Duration = Duration::from_millis(2);

/// A lost cover is asked for so many times while as many shards come as are needed.
const COVER_ASKINGS: usize = 8;

/// What the router needs to know of the other validators.
#[derive(Clone, Copy, Default)]
pub struct PeerView {
    /// Those that are worth sending to.
    pub live: ValidatorSet,
    /// Those that call their machines slow.
    pub slow: ValidatorSet,
    /// Those that vote, are not slow, and have broken no rule.
    pub voters: ValidatorSet,
    /// Those that also answer promptly, and so would make good relays.
    pub sound: ValidatorSet,
    /// Those that may be asked for shards.
    pub helpers: ValidatorSet,
    /// Some of the live speak wire version 8, and so cannot read a payload that has tiers.
    pub is_dated: bool,
    /// How long this validator's frames wait on their way to the others.
    pub queueing: Duration,
    /// The round trip to the farthest of the live.
    pub farthest: Duration,
    /// This validator is off the stream and may soon rejoin, or has only just done so.
    pub is_rejoining: bool,
}

pub struct Router {
    me: ValidatorId,
    committee: Committee,
    start: u64,
    sites: Sites,
    /// The same with an allowance for the waits of starved machines, while they are starved.
    rough_sites: Option<Sites>,
    /// They outlast a leader, or relays that stall each new one would never be benched.
    misses: Misses,
    bench: Bench,
    peer_view: PeerView,
    /// Relays save packets, but parity adds bytes, and a relay sends a shard to its whole group at once.
    /// A crowd cannot do without them even so.
    pub is_uplink_narrow: bool,
    /// The origins of a large part of what commits. Only their payloads and the leader's count against relays, or any
    /// liar could have honest ones benched by sending them nothing.
    pub busy: ValidatorSet,
    /// The plans and shards of each author, this validator included.
    hands: BTreeMap<ValidatorId, Hand>,
    /// What the hands may take beyond their least room.
    more_bytes: usize,
    /// Whose plans route the votes. It stays until a successor has sent a plan.
    leader: Option<ValidatorId>,
    /// Whose plans route the votes on earlier proposals, if it has handed the lead to that one within a round.
    predecessor: Option<ValidatorId>,
    /// Each peer's newest plan, until its epoch begins.
    offered: BTreeMap<ValidatorId, Plan>,
    early: Early,
    repair: Repair,
    mending: Vec<Debt>,
    /// While it holds, this validator disperses flat. These peers say that it should.
    flat: Probation,
    wanting_flat: ValidatorSet,
    /// What this validator has sent as an author.
    plans_made: u32,
    next_revision: Time,
    dispersed: u64,
    coding: Coding,
    proposed: Option<(EpochNumber, Round, Sequence)>,
    /// Payloads for which parity was not enough, and when the last of the leader's was asked for.
    pub parcels_missed: u64,
    pub last_missed: Option<Time>,
    /// When a payload was last asked for while a relay was blamed.
    last_blamed: Option<Time>,
}

impl Router {
    pub fn new(me: ValidatorId, committee: Committee, start: u64) -> Self {
        Self {
            me,
            committee,
            start,
            sites: Sites::new(committee),
            rough_sites: None,
            misses: Misses::default(),
            bench: Bench::new(committee),
            peer_view: PeerView::default(),
            is_uplink_narrow: false,
            more_bytes: 0,
            busy: ValidatorSet::default(),
            hands: BTreeMap::new(),
            leader: None,
            predecessor: None,
            offered: BTreeMap::new(),
            early: Early::default(),
            mending: vec![Debt::default(); committee.numbers()],
            repair: Repair::new(committee),
            flat: Probation::default(),
            wanting_flat: ValidatorSet::default(),
            plans_made: 0,
            next_revision: Time(0),
            dispersed: 0,
            coding: Coding::default(),
            proposed: None,
            parcels_missed: 0,
            last_missed: None,
            last_blamed: None,
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.mending.resize_with(committee.numbers(), Default::default);
        std::iter::once(&mut self.sites)
            .chain(&mut self.rough_sites)
            .for_each(|sites| sites.reseat(committee));
        self.bench.reseat(committee);
        self.repair.reseat(committee);
    }

    fn leaders_hand(&self) -> Option<&Hand> {
        self.hands.get(&self.leader?)
    }

    fn plan(&self) -> Option<&Arc<Plan>> {
        self.leaders_hand().map(Hand::newest_plan)
    }

    /// Whether small batches go to the leader alone. A new leader is expected to do as the last one did.
    pub fn carries(&self) -> bool {
        self.plan().is_some_and(|plan| plan.carries())
    }

    /// This validator's relay group in the leader's plan.
    pub fn own_group(&self) -> Option<&RelayGroup> {
        self.leaders_hand()?.own_group()
    }

    /// To how many relays a vote goes, unless it goes to everybody.
    pub fn fan_out(&self) -> Option<usize> {
        self.plan().map(|plan| plan.groups.len()).filter(|&groups| groups > 0)
    }

    fn plan_for(&self, epoch: EpochNumber, slot: Slot) -> Option<(&Plan, Option<usize>)> {
        let hands = self.predecessor.iter().chain(&self.leader).filter_map(|author| self.hands.get(author));
        hands.filter_map(|hand| hand.plan_for(epoch, slot)).max_by_key(|(plan, _)| plan.after)
    }

    /// The leader, if its newest plan is for this round.
    fn leader_in(&self, epoch: EpochNumber, round: Round) -> Option<ValidatorId> {
        self.leader.filter(|_| self.plan().is_some_and(|plan| (plan.epoch, plan.round) == (epoch, round)))
    }

    /// Where a vote goes, unless to everybody.
    pub fn vote_relays(&self, epoch: EpochNumber, slot: Slot) -> Option<ValidatorSet> {
        let (plan, _) = self.plan_for(epoch, slot)?;
        let relays = plan.groups.iter().map(|group| group.vote_relay(slot.sequence));
        Some(relays.filter(|&relay| relay != self.me).collect())
    }

    /// Who waits for this validator to hand on the quorum.
    pub fn served(&self, epoch: EpochNumber, slot: Slot) -> ValidatorSet {
        let plan = self.plan_for(epoch, slot);
        let group = plan.and_then(|(plan, own)| Some(&plan.groups[own?]));
        let group = group.filter(|group| group.vote_relay(slot.sequence) == self.me);
        group.into_iter().flat_map(RelayGroup::members).filter(|&member| member != self.me).collect()
    }

    /// Every validator keeps the sites and the bench, so that it has a good plan from the moment that it leads.
    pub fn review(
        &mut self,
        now: Time,
        peer_view: PeerView,
        distance: impl Fn(ValidatorId, ValidatorId) -> Option<Duration>,
    ) {
        self.peer_view = peer_view;
        self.sites.review(now, peer_view.slow, distance);
        self.repair.review(now);
        self.forget_old_holds(now);
        self.review_route(now);
        for hand in self.hands.values_mut() {
            (hand.neighbours.queueing, hand.wants.flat_spread) =
                (peer_view.queueing, peer_view.farthest + peer_view.queueing);
        }
        let blamed = self.misses.blamed();
        for hand in self.hands.values_mut() {
            if self.leader == Some(hand.author) || hand.author == self.me {
                self.bench.review(now, hand.newest_plan(), blamed);
            }
            hand.forget_old(now);
        }
    }

    /// Machines that wait for a core from their start look far apart, and so would never get the relays that they need.
    pub fn review_roughly(
        &mut self,
        now: Time,
        strain: Duration,
        distance: impl Fn(ValidatorId, ValidatorId) -> Option<Duration>,
    ) {
        let blur = strain.saturating_sub(STRAIN_IGNORED) * PING_STRAIN_WEIGHT;
        if blur.is_zero() {
            self.rough_sites = None;
        } else {
            let sites = self.rough_sites.get_or_insert_with(|| Sites::new(self.committee));
            sites.review(now, self.peer_view.slow, |one, other| {
                Some(distance(one, other)?.saturating_sub(blur))
            });
        }
    }

    /// For a leader: tells everybody if the relay groups have changed since its last plan.
    pub fn revise_plan(&mut self, now: Time, epoch: EpochNumber, outbox: &mut Outbox) {
        let is_current = |place: &(_, _, _)| {
            self.leading_plan().is_some_and(|plan| (epoch, plan.round) == (place.0, place.1))
        };
        let Some(place) = self.proposed.filter(is_current).filter(|_| now >= self.next_revision) else {
            return;
        };
        self.revise(now, place, outbox);
    }

    fn revise(&mut self, now: Time, place: (EpochNumber, Round, Sequence), outbox: &mut Outbox) {
        let groups = self.draw(now);
        let is_new = |&member: &_| self.own_plan().is_some_and(|plan| plan.group_of(member).is_none());
        let joiners: ValidatorSet = groups.iter().flat_map(RelayGroup::members).filter(is_new).collect();
        joiners.iter().for_each(|member| self.coding.note_joining(now, member));
        if self.own_plan().is_none_or(|plan| plan.epoch != place.0 || plan.groups != groups) {
            let crowd = self.committee.size().saturating_sub(REVISION_GAP_FROM) as u32;
            self.next_revision = now + REVISION_GAP_PER_VALIDATOR * crowd;
            self.announce(place, groups, outbox);
        }
    }

    fn own_plan(&self) -> Option<&Arc<Plan>> {
        self.hands.get(&self.me).map(Hand::newest_plan)
    }

    fn leading_plan(&self) -> Option<&Arc<Plan>> {
        self.own_plan().filter(|plan| self.leader == Some(self.me) && plan.routes_votes())
    }

    fn draw(&self, now: Time) -> Vec<RelayGroup> {
        if self.is_uplink_narrow && crowd(self.committee) == 0 {
            return Vec::new();
        }
        let PeerView { live, voters, sound, .. } = self.peer_view;
        // Everybody waits for the leader and for the busy origins, which have the most to do already. A busy origin still
        // serves where relays are few, since each of those then has more to do.
        let sound = sound.iter().filter(|&member| !self.busy.contains(member)).collect();
        let demerit = |member| {
            (!voters.contains(member), self.bench.remaining(now, member), self.leader == Some(member))
        };
        let mut choices = std::iter::once(&self.sites)
            .chain(&self.rough_sites)
            .map(|sites| sites.groups(self.me, live, sound, demerit));
        let mut groups = choices.find(|groups| !groups.is_empty()).unwrap_or_default();
        self.leader.into_iter().for_each(|leader| sites::single_out(leader, &mut groups));
        groups
    }

    fn announce(
        &mut self,
        place: (EpochNumber, Round, Sequence),
        groups: Vec<RelayGroup>,
        outbox: &mut Outbox,
    ) {
        let (epoch, round, after) = place;
        self.plans_made = self.plans_made.wrapping_add(1);
        let (start, number, dispersed) = (self.start, self.plans_made, self.dispersed);
        let plan = Plan { start, epoch, number, dispersed, round, after, groups };
        outbox.send(crate::Recipient::Others, &Message::Plan(Box::new(plan.clone())));
        self.adopt(self.me, plan);
    }

    fn adopt(&mut self, author: ValidatorId, plan: Plan) {
        if self.leader == Some(author) || self.busy.contains(author) {
            self.misses.keep_relays_of(&plan);
        }
        match self.hands.get_mut(&author) {
            Some(hand) if hand.is_of(plan.start) => hand.add_plan(plan),
            old => {
                let ration = old.map(|old| old.ration).unwrap_or_default();
                let hand = Hand::new(self.me, author, plan, ration);
                self.hands.insert(author, hand.with_room(self.more_bytes));
            }
        }
        self.make_room();
    }

    /// Has the votes go by the plans of `leader`, once it has sent one for them.
    fn seat(&mut self, leader: ValidatorId, epoch: EpochNumber) {
        let hand = self.hands.get(&leader).filter(|hand| !hand.ration.is_leaders);
        if let Some(plan) = hand.map(Hand::newest_plan).filter(|its| its.epoch == epoch && its.routes_votes())
        {
            self.misses.keep_relays_of(plan);
            if self.leader != Some(leader) {
                (self.predecessor, self.leader) = (self.leader_in(epoch, plan.round), Some(leader));
            }
            self.hands.values_mut().for_each(|hand| hand.ration.is_leaders = hand.author == leader);
        }
    }

    /// Gives payloads so many bytes beyond their least room.
    pub fn with_room(self, more_bytes: usize) -> Self {
        Self { more_bytes, ..self }
    }

    /// Whoever holds the most makes room, but the leader last. The holds take from its part, or they would leave the others none.
    fn make_room(&mut self) {
        let leaders_bytes = SHARDS_BYTES_MAX + self.more_bytes / 2 - self.coding.holds_bytes;
        let room = (ALL_SHARDS_BYTES_MAX + self.more_bytes).saturating_sub(self.coding.all_bytes());
        while self.hands.values().map(Hand::sheddable_bytes).sum::<usize>() > room {
            let rank = |hand: &&mut Hand| {
                let bytes = hand.sheddable_bytes();
                (bytes > 0 && (self.leader != Some(hand.author) || hand.bytes() > leaders_bytes), bytes)
            };
            self.hands.values_mut().max_by_key(rank).expect("some hand holds those bytes").shed();
        }
    }

    /// For the origin of a large batch: true if it should [disperse](Self::disperse) it.
    pub fn prepare_batch(&mut self, now: Time, epoch: EpochNumber, outbox: &mut Outbox) -> bool {
        let is_current = self.own_plan().is_some_and(|plan| plan.epoch == epoch);
        if !is_current || (self.leading_plan().is_none() && now >= self.next_revision) {
            self.revise(now, (epoch, Round(0), Plan::NO_VOTES), outbox);
            self.next_revision = self.next_revision.max(now + TICK);
        }
        let hand = &self.hands[&self.me];
        hand.newest_plan().carries() && hand.ration.is_ample(now)
    }

    /// For a leader that is about to send its proposal: true if it should [disperse](Self::disperse) it.
    ///
    /// A round's first plan follows the note that opens the round, on the same lane, and shards wait for their plan.
    /// So no proposal overtakes that note, unless the note is dispersed too.
    pub fn prepare(
        &mut self,
        now: Time,
        epoch: EpochNumber,
        proposal: &Proposal,
        outbox: &mut Outbox,
    ) -> bool {
        let place = (epoch, proposal.round, proposal.sequence);
        if self.proposed.is_some_and(|last| place <= last) {
            return false;
        }
        self.proposed = Some(place);
        self.open(now, epoch, proposal.round, outbox)
    }

    /// Makes the first plan of a `round` that this validator leads, unless it has one. True if the plan lets it disperse.
    pub fn open(&mut self, now: Time, epoch: EpochNumber, round: Round, outbox: &mut Outbox) -> bool {
        if self.leading_plan().is_none_or(|plan| (plan.epoch, plan.round) < (epoch, round)) {
            (self.predecessor, self.leader) = (self.leader_in(epoch, round), Some(self.me));
            // The votes that are under way keep their relays.
            let inherited = self.predecessor.and(self.proposed).map_or(0, |(_, _, first)| first.0 - 1);
            self.announce((epoch, round, Sequence(inherited)), self.draw(now), outbox);
            self.seat(self.me, epoch);
        }
        self.carries()
    }

    /// The payload leaves once the [next job](Self::next_job) has cut it.
    pub fn disperse(&mut self, now: Time, payload: Payload) {
        let is_flat = self.flat.holds(now) && !self.peer_view.is_dated;
        let plan = self.own_plan().expect("preparing made a plan").clone();
        let leader = self.leader.filter(|&leader| leader != self.me);
        let route = match is_flat {
            true => Route::Flat(leader),
            false => Route::RelayGroups(leader.filter(|_| plan.needs_every_disperser() && self.has_room())),
        };
        self.dispersed += 1;
        let label = Label {
            author: self.me,
            start: self.start,
            epoch: plan.epoch,
            plan: plan.number,
            serial: self.dispersed,
        };
        self.coding
            .dispersals
            .push((Dispersal { label, payload, plan, shards: Vec::new(), route }, !self.peer_view.is_dated));
    }

    pub fn take_plan(&mut self, from: ValidatorId, plan: Plan) {
        self.offered.insert(from, plan);
    }

    /// Takes up the plans that have come for `epoch`. Returns the frames that should then be tried again.
    pub fn follow(&mut self, leader: Option<ValidatorId>, epoch: EpochNumber) -> Vec<(ValidatorId, Bytes)> {
        let (due, mut frames) =
            (Vec::from_iter(self.offered.extract_if(.., |_, plan| plan.epoch <= epoch)), Vec::new());
        for (author, plan) in due.into_iter().filter(|(_, plan)| plan.epoch == epoch) {
            self.adopt(author, plan);
            let hand = &self.hands[&author];
            frames.extend(self.early.take(|label, awaited| {
                awaited == Awaited::Plan && label.author == author && hand.has_plan_of(label)
            }));
        }
        leader.into_iter().for_each(|leader| self.seat(leader, epoch));
        frames
    }

    /// Checks a shard, and passes it on if that is this validator's turn. True if its payload can now be rebuilt.
    pub fn take_shard(
        &mut self,
        now: Time,
        from: ValidatorId,
        shard: &ShardFrame,
        epochs: &EpochChain,
        outbox: &mut Outbox,
    ) -> Result<bool, Offence> {
        let Label { author, epoch, .. } = shard.label;
        // A batch outlasts the epoch in which it was dispersed, but a key that has been replaced speaks for nobody.
        let is_past = epoch < epochs.current().config.number;
        let key = |signers: &Signers| signers.key_of(author).ok().copied();
        let has_same_key = || epochs.signers(epoch).is_ok_and(|then| key(&then) == key(epochs.current()));
        if author == self.me || !epochs.current().committee().has(author) || (is_past && !has_same_key()) {
            return Ok(false);
        }
        let Some(hand) = self.hands.get_mut(&author).filter(|hand| hand.has_plan_of(&shard.label)) else {
            if !is_past {
                self.early.keep(from, shard, Awaited::Plan);
            }
            return Ok(false);
        };
        if let Some((shape, cover)) = hand.awaited_cover(shard) {
            self.early.keep(from, shard, Awaited::Cover(cover));
            // Whoever passes a shard on has its cover. Each few further shards have another of them asked.
            let surplus = self.early.count(&shard.label).checked_sub(shape.needed / 2);
            if surplus.is_some_and(|surplus| surplus.is_multiple_of(shape.needed / COVER_ASKINGS)) {
                outbox.send_to(from, &Message::AskCovers(shard.label));
            }
            return Ok(false);
        }
        let bytes = hand.bytes();
        let mut taken = hand.take_shard(now, from, shard, epochs, outbox);
        let index = usize::from(shard.index);
        if hand.payload(shard.label.serial).is_some_and(|held| held.has_cover(&shard.label, index)) {
            for (from, frame) in
                self.early.take(|label, awaited| (label, awaited) == (&shard.label, Awaited::Cover(index)))
            {
                let shard = ShardFrame::read(&frame).expect("it has been read before");
                let is_whole = hand.take_shard(now, from, &shard, epochs, outbox) == Ok(true);
                taken = taken.map(|was_whole| was_whole || is_whole);
            }
        }
        if let Some(held) = hand.payload(shard.label.serial).filter(|_| taken == Ok(true)) {
            self.repair.note_payload(held.shape.payload_bytes, held.seems_flat());
        }
        if hand.bytes() > bytes {
            self.make_room();
        }
        taken
    }

    /// Whether the shard can add nothing to its payload.
    pub fn is_spare(&self, shard: &ShardFrame) -> bool {
        self.hands.get(&shard.label.author).is_some_and(|hand| hand.is_spare(shard))
    }

    /// The batches that came with `proposal`, and who answers for them. Its proposer may have been replaced since.
    pub fn take_batches(&mut self, proposal: &Proposal) -> Option<(ValidatorId, Vec<Batch>)> {
        let hand = self.hands.get_mut(&proposal.proposer)?;
        Some((hand.author, hand.take_batches(proposal.id())?))
    }

    pub fn note_commit(&mut self, proposal: &Proposal) {
        let leaders = self.leader.map(|leader| (leader, proposal.batch_bytes() + proposal_bytes(proposal)));
        let origins = proposal.batches.iter().map(|batch| (batch.source, batch.id.bytes as usize));
        for (author, bytes) in origins.filter(|(origin, _)| self.leader != Some(*origin)).chain(leaders) {
            self.hands.entry(author).and_modify(|hand| hand.ration.note_commit(bytes));
        }
    }

    /// Fills in the router's part of this validator's heartbeat to `peer`.
    pub fn report(&self, peer: ValidatorId, heartbeat: &mut Heartbeat) {
        // Everybody would ask for a payload that still waits to be cut.
        (heartbeat.dispersed, heartbeat.blamed) = (self.coding.sent, self.blamed_before(peer));
        // A validator is not its own relay, so naming itself can mean something else.
        heartbeat.blamed.remove(self.me);
        if !self.peer_view.is_dated && self.hands.get(&peer).is_some_and(|hand| hand.wants_flat()) {
            heartbeat.blamed.insert(self.me);
        }
    }

    /// The relays to blame before `peer`. A busy origin hears only of its own shards. A leader that disperses badly could
    /// otherwise get that origin's honest relays benched, and leave most of the load to liars.
    fn blamed_before(&self, peer: ValidatorId) -> ValidatorSet {
        let own = self.hands.get(&peer).filter(|_| self.busy.contains(peer) && self.leader != Some(peer));
        own.map_or(&self.misses, |hand| &hand.misses).blamed()
    }

    pub fn take_heartbeat(&mut self, now: Time, from: ValidatorId, heartbeat: &Heartbeat) {
        self.bench.take_blame(from, heartbeat.blamed);
        self.wanting_flat.remove(from);
        if heartbeat.blamed.contains(from) {
            self.wanting_flat.insert(from);
        }
        let is_served = |hand: &&mut Hand| hand.newest_plan().group_of(self.me).is_some();
        if let Some(hand) = self.hands.get_mut(&from).filter(is_served) {
            hand.expect(now, heartbeat.dispersed);
        }
    }

    pub fn on_link(&mut self, peer: ValidatorId, up: bool, outbox: &mut Outbox) {
        self.offered.remove(&peer);
        self.bench.take_blame(peer, ValidatorSet::default());
        if let Some(plan) = self.own_plan().filter(|_| up) {
            outbox.send_to(
                peer,
                &Message::Plan(Box::new(Plan { dispersed: self.dispersed, ..(**plan).clone() })),
            );
        }
    }

    /// Whether the leader or a busy origin counts on this validator as a relay.
    pub fn is_relay(&self) -> bool {
        let authors =
            self.busy.iter().chain(self.leader).filter(|&author| self.peer_view.live.contains(author));
        let mut groups = authors.filter_map(|author| self.hands.get(&author)?.own_group());
        groups.any(|group| group.relays.contains(&self.me) && group.members().count() > 1)
    }

    /// Whether shards of the leader's or a busy origin's are expected.
    pub fn awaits_shards(&self) -> bool {
        let mut hands = self.busy.iter().chain(self.leader).filter_map(|author| self.hands.get(&author));
        self.coding.bytes > 0 || hands.any(|hand| hand.asking_due().is_some() || hand.awaits_holds())
    }

    /// See [`PeerView::is_dated`].
    pub fn has_dated_peers(&self) -> bool {
        self.peer_view.is_dated
    }

    pub fn has_blamed_lately(&self, now: Time) -> bool {
        self.last_blamed.is_some_and(|then| now - then < SHARD_LIFETIME)
    }

    pub fn bytes(&self) -> usize {
        self.early.bytes() + self.coding.all_bytes() + self.hands.values().map(Hand::bytes).sum::<usize>()
    }
}
