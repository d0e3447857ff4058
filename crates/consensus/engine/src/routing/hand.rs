//! The shards of one author's payloads: checking them, keeping them and passing them on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_types::{Batch, EpochChain, EpochNumber, ProposalId, Slot, Time, ValidatorId, ValidatorSet};

use super::blame::Misses;
use super::held::{Held, Seat, uplink_time};
use super::neighbours::Neighbours;
use super::ration::Ration;
use super::wants::Wants;
use crate::budget::SHARDS_BYTES_MAX;
use crate::tuning::{BLAME_PATIENCE, SHARD_LIFETIME, TICK};
use crate::voting::outbox::Outbox;
use crate::wire::{
    BatchKey, Frames, Label, Lane, Node, Payload, Plan, RecentHolds, RelayGroup, Shape, ShardFrame, Tier,
    ToldKeys, covers,
};

/// Votes and shards that are under way may still go by an earlier plan. Any liar can have an author make one at each tick, so
/// these cover a shard's lifetime.
const PLANS_KEPT: usize = (SHARD_LIFETIME.as_millis() / TICK.as_millis()) as usize + 4;
/// A large network's plans are longer, and further apart.
const LONG_PLANS_KEPT: usize = 8;
const SHORT_PLAN_MEMBERS_MAX: usize = 128;
/// If a larger share of the validators pass nothing on, a reserve does not make up for it twice over.
const FLAT_LOSS_MAX: f32 = 0.15;
const FLAT_LOSS_GAIN: f32 = 0.125;

/// A payload waits for the holds of no more batches, which keeps the list within what any payload counts for.
const AWAITED_BATCHES_MAX: usize = 256;

/// What no honest validator does.
#[derive(Debug, PartialEq, Eq)]
pub struct Offence {
    pub by: ValidatorId,
    pub what: &'static str,
}

pub struct Hand {
    me: ValidatorId,
    pub author: ValidatorId,
    plans: Plans,
    payloads: BTreeMap<u64, Held>,
    bytes: usize,
    bytes_max: usize,
    /// Payloads up to this serial are forgotten, or were dispersed before this validator listened.
    floor: u64,
    pub wants: Wants,
    pub neighbours: Neighbours,
    /// The serials of the payloads whose relay group may be short.
    unsettled: Vec<u64>,
    /// The relays have been judged on the payloads up to this serial.
    judged: u64,
    /// The share of flat shards that has lately not come.
    flat_loss: f32,
    /// How the relays have done for this author alone.
    pub misses: Misses,
    /// The serials of the payloads that wait to be rebuilt, and when one last had its turn.
    whole: VecDeque<u64>,
    /// The same for those that wait for the holds of some batches.
    citing: BTreeMap<u64, Vec<BatchKey>>,
    pub last_coded: Time,
    /// They are away while the coder has a payload of this author's.
    pub keys: ToldKeys,
    /// It passes to the same author's next hand.
    pub ration: Ration,
}

/// Oldest first, each with this validator's group in it.
struct Plans(VecDeque<(Arc<Plan>, Option<usize>)>);

impl Plans {
    fn of(&self, label: &Label) -> Option<&(Arc<Plan>, Option<usize>)> {
        let is_its = |plan: &Plan| (plan.epoch, plan.number) == (label.epoch, label.plan) && plan.carries();
        self.0.iter().rfind(|(plan, _)| is_its(plan))
    }

    fn seat(&self, me: ValidatorId, label: &Label, neighbours: &Neighbours) -> Option<Seat<'_>> {
        let (plan, group) = self.of(label)?;
        Some(Seat {
            me,
            plan,
            group: (*group)?,
            patience: neighbours.reserve_patience(),
            active: neighbours.active(),
        })
    }
}

impl Hand {
    pub fn new(me: ValidatorId, author: ValidatorId, plan: Plan, ration: Ration) -> Self {
        let mut hand = Self {
            me,
            author,
            plans: Plans(VecDeque::new()),
            payloads: BTreeMap::new(),
            bytes: 0,
            bytes_max: SHARDS_BYTES_MAX,
            floor: plan.dispersed,
            wants: Wants::after(plan.dispersed),
            neighbours: Neighbours::default(),
            unsettled: Vec::new(),
            judged: plan.dispersed,
            flat_loss: 0.0,
            misses: Misses::default(),
            whole: VecDeque::new(),
            citing: BTreeMap::new(),
            last_coded: Time(0),
            keys: ToldKeys::default(),
            ration,
        };
        hand.add_plan(plan);
        hand
    }

    pub fn with_room(self, more_bytes: usize) -> Self {
        Self { bytes_max: SHARDS_BYTES_MAX + more_bytes, ..self }
    }

    /// Whether it is for that process of its author's.
    pub fn is_of(&self, start: u64) -> bool {
        self.newest_plan().start == start
    }

    pub fn add_plan(&mut self, plan: Plan) {
        let own = plan.group_of(self.me);
        self.misses.keep_relays_of(&plan);
        // What was dispersed while this validator was left out is fetched, and not asked for in shards.
        if self.plans.0.back().is_some_and(|(_, group)| group.is_none()) {
            self.wants.skip_to(plan.dispersed);
        }
        let is_short = plan.groups.iter().flat_map(RelayGroup::members).count() <= SHORT_PLAN_MEMBERS_MAX;
        self.plans.0.push_back((Arc::new(plan), own));
        while self.plans.0.len() > if is_short { PLANS_KEPT } else { LONG_PLANS_KEPT } {
            self.plans.0.pop_front();
        }
    }

    pub fn newest_plan(&self) -> &Arc<Plan> {
        &self.plans.0.back().expect("a hand begins with a plan").0
    }

    pub fn own_group(&self) -> Option<&RelayGroup> {
        let (plan, own) = self.plans.0.back()?;
        Some(&plan.groups[(*own)?])
    }

    /// The plan for the votes in `slot`, unless they go directly, and this validator's group in it.
    pub fn plan_for(&self, epoch: EpochNumber, slot: Slot) -> Option<(&Plan, Option<usize>)> {
        let holds =
            |plan: &Plan| (plan.epoch, plan.round) == (epoch, slot.round) && slot.sequence > plan.after;
        let (plan, own) = self.plans.0.iter().rfind(|(plan, _)| holds(plan))?;
        (!plan.groups.is_empty()).then_some((plan, *own))
    }

    pub fn has_plan_of(&self, label: &Label) -> bool {
        self.is_of(label.start) && self.plans.of(label).is_some()
    }

    pub fn seat(&self, label: &Label) -> Option<Seat<'_>> {
        self.plans.seat(self.me, label, &self.neighbours)
    }

    pub fn payload(&self, serial: u64) -> Option<&Held> {
        self.payloads.get(&serial)
    }

    /// The payload that an asker means, and the plan that it names.
    pub fn asked_for(&mut self, label: &Label) -> Option<(&mut Held, Option<&Plan>)> {
        let is_current = self.is_of(label.start);
        let held = self.payloads.get_mut(&label.serial).filter(|_| is_current)?;
        // One that has no shard can only guess the plan, and asks by that.
        Some((held, self.plans.of(label).map(|(plan, _)| &**plan)))
    }

    /// For the author: disperses the flat tier of each payload from `serial` on, unless it has already.
    pub fn disperse_flat_from(&mut self, serial: u64, outbox: &mut Outbox) {
        for held in self.payloads.range_mut(serial..).map(|(_, held)| held).filter(|held| !held.is_flat) {
            let Some((plan, _)) = self.plans.of(&held.label) else { continue };
            held.is_flat = true;
            for (to, index) in plan.first_hops(held.label, held.shape, true) {
                let frame = held.frames.get(index).expect("an author keeps all");
                outbox.send_frame([to].into_iter().collect(), Lane::Shards, &Bytes::copy_from_slice(frame));
            }
        }
    }

    pub fn keep_own(&mut self, now: Time, label: Label, (shape, is_flat): (Shape, bool), shards: &[Bytes]) {
        let mut held = Held::new(now, label, shape, (Node::default(), None), shape.shards);
        held.is_flat = is_flat;
        let (shards, covers) = shards.split_at(shape.shards);
        (0..).zip(shards).for_each(|(index, frame)| held.keep(index, frame, true));
        (shape.shards..).zip(covers).for_each(|(index, frame)| held.frames.keep(index, frame));
        self.ration.charge_serials(now, 1);
        self.ration.charge(now, shape.payload_bytes);
        self.keep(held);
    }

    fn keep(&mut self, held: Held) {
        self.bytes += held.bytes();
        self.payloads.insert(held.label.serial, held);
        self.trim();
    }

    fn trim(&mut self) {
        while self.bytes > self.bytes_max {
            self.forget_oldest();
        }
    }

    /// What [`Self::shed`] can free: the payloads, the keys, and all plans but the newest.
    pub fn sheddable_bytes(&self) -> usize {
        let groups = self.plans.0.iter().rev().skip(1).flat_map(|(plan, _)| &plan.groups);
        let bytes = |its: &RelayGroup| {
            size_of::<RelayGroup>() + size_of_val(&its.relays[..]) + size_of_val(&its.rest[..])
        };
        self.bytes() + groups.map(bytes).sum::<usize>()
    }

    /// Forgets the oldest payload, or else the oldest plan, or else the keys. There must be sheddable bytes.
    pub fn shed(&mut self) {
        if !self.payloads.is_empty() {
            self.forget_oldest();
        } else if self.plans.0.len() > 1 {
            self.plans.0.pop_front();
        } else {
            self.keys = ToldKeys::default();
        }
    }

    fn forget_oldest(&mut self) {
        let (serial, oldest) = self.payloads.pop_first().expect("there is one to forget");
        (self.bytes, self.floor) = (self.bytes - oldest.bytes(), self.floor.max(serial));
        self.wants.forget_through(self.floor);
        self.unsettled.retain(|&its| its != serial);
        self.whole.retain(|&its| its != serial);
        self.citing.remove(&serial);
    }

    pub fn forget_old(&mut self, now: Time) {
        while self.payloads.first_key_value().is_some_and(|(_, oldest)| now - oldest.since > SHARD_LIFETIME) {
            self.forget_oldest();
        }
    }

    pub fn is_spare(&self, shard: &ShardFrame) -> bool {
        let index = shard.index.into();
        let is_known =
            |held: &Held| held.is_whole() || held.has(index) || held.has_cover(&shard.label, index);
        shard.label.serial <= self.floor || self.payloads.get(&shard.label.serial).is_some_and(is_known)
    }

    /// The shape that a bare shard states and the index of its cover, if it has to wait for that.
    pub fn awaited_cover(&self, shard: &ShardFrame) -> Option<(Shape, usize)> {
        let shape =
            (shard.signature.is_none() && shard.label.serial > self.floor).then(|| shard.shape())??;
        let (cover, _) = shape.cover_of(shard.index.into());
        let held = self.payloads.get(&shard.label.serial);
        held.is_none_or(|held| !held.is_whole() && !held.has_cover(&shard.label, cover))
            .then_some((shape, cover))
    }

    /// The shard's plan must be known. True if it makes its payload whole.
    pub fn take_shard(
        &mut self,
        now: Time,
        from: ValidatorId,
        shard: &ShardFrame,
        epochs: &EpochChain,
        outbox: &mut Outbox,
    ) -> Result<bool, Offence> {
        let (me, serial, index, frame) = (self.me, shard.label.serial, usize::from(shard.index), shard.frame);
        let is_useless = |held: &Held| {
            let is_duty =
                |seat: Seat| seat.plan.shard_relay(seat.group, &shard.label, index, &held.shape) == me;
            let may_pass = || from == self.author || self.seat(&held.label).is_some_and(is_duty);
            // It is not even checked, unless it may show that its author has signed a rival.
            let is_surplus = held.is_whole() && shard.signature == held.signature;
            if index >= held.shape.shards {
                return held.frames.get(index) == Some(frame);
            }
            held.has(index) && !(from == self.author && held.awaits_flat(index)) || is_surplus && !may_pass()
        };
        let is_wanted = serial > self.floor && !self.payloads.get(&serial).is_some_and(is_useless);
        let is_true = is_wanted && self.admit(now, from, shard, epochs)?;
        // A false shard that is bare counts as none. It proves no offence, since the author may have signed two covers.
        let is_void = is_wanted && !is_true && shard.signature.is_none();
        let Some(held) = self.payloads.get_mut(&serial).filter(|held| held.label == shard.label && !is_void)
        else {
            return Ok(false);
        };
        if index >= held.shape.shards {
            if is_true {
                take_cover(held, (index, frame), self.plans.seat(me, &shard.label, &self.neighbours), outbox);
            }
            return Ok(false);
        }
        let (tier, is_new) = (held.shape.tier_of(index), is_true && !held.has(index));
        let (seat, was_unsettled) =
            (self.plans.seat(me, &held.label, &self.neighbours), held.review.is_some());
        let relay = seat.map(|seat| seat.plan.shard_relay(seat.group, &shard.label, index, &held.shape));
        // What a helper sends is not passed on, since neighbours that lack it have asked for their own.
        held.helper = self.wants.helper(serial).or(held.helper);
        let is_repair = held.helper == Some(from) && relay != Some(from);
        let mut is_waste = false;
        if is_new {
            held.keep(index, frame, relay == Some(me) && tier == Tier::Reserve);
        }
        match seat {
            None => {}
            Some(seat) if tier == Tier::Flat && relay == Some(from) => held.note_flat(index, seat),
            Some(seat) if tier == Tier::Flat && relay == Some(me) && is_true && from == self.author => {
                held.note_flat(index, seat);
                held.settle_flat();
                let others = seat.plan.members().filter(|&to| to != me && to != self.author).collect();
                outbox.send_frame(others, Lane::Shards, &Bytes::copy_from_slice(frame));
            }
            // Liars can work out the tiers that an author has not dispersed, and would have everybody carry a payload twice.
            Some(_) if tier == Tier::Flat || held.is_flat => {}
            Some(seat) => {
                if is_new && !is_repair {
                    disperse_on(held, (from, index, frame), seat, outbox);
                }
                if relay == Some(from) {
                    is_waste = held.note_shared(now, index, seat) && !shard.is_stub();
                    self.neighbours.hear(from);
                } else if is_new && relay == Some(me) && !is_repair {
                    held.relay(now, index, frame, seat, outbox);
                }
            }
        }
        if is_new {
            self.wants.note_shard(now, serial, tier == Tier::Flat && !is_repair && held.seems_flat());
        }
        if is_waste {
            self.neighbours.note_waste(&held.shape);
        }
        match (was_unsettled, held.review.is_some()) {
            (false, true) => self.unsettled.push(serial),
            (true, false) => self.unsettled.retain(|&its| its != serial),
            _ => {}
        }
        if !is_new || held.count != held.shape.needed {
            return Ok(false);
        }
        if !is_repair && !held.seems_flat() {
            self.neighbours.note_whole(now - held.since);
        }
        self.wants.note_whole(serial, is_repair);
        self.whole.push_back(serial);
        Ok(true)
    }

    pub fn has_whole(&self) -> bool {
        !self.whole.is_empty()
    }

    pub fn has_payloads(&self) -> bool {
        !self.payloads.is_empty()
    }

    pub fn await_holds(&mut self, label: &Label, batches: Vec<BatchKey>) {
        if let Some(held) = self.payloads.get_mut(&label.serial).filter(|held| held.label == *label)
            && !std::mem::replace(&mut held.has_waited, true)
        {
            self.citing.insert(label.serial, batches[..batches.len().min(AWAITED_BATCHES_MAX)].to_vec());
        }
    }

    pub fn awaits_holds(&self) -> bool {
        !self.citing.is_empty()
    }

    /// Has those payloads rebuilt again whose holds have all come.
    pub fn retry_citing(&mut self, holds: &RecentHolds) {
        let have_come = |_: &u64, batches: &mut Vec<BatchKey>| {
            while batches.pop_if(|batch| holds.has(batch)).is_some() {}
            batches.is_empty()
        };
        self.whole.extend(self.citing.extract_if(.., have_come).map(|(serial, _)| serial));
    }

    /// The next payload to rebuild. There must be one.
    pub fn take_whole(&mut self, now: Time) -> (Label, Frames) {
        let held = &self.payloads[&self.whole.pop_front().expect("there is one")];
        self.last_coded = now;
        (held.label, held.frames.clone())
    }

    /// Takes the batches out of a proposal's payload.
    pub fn keep_batches(&mut self, label: &Label, payload: &mut Payload) {
        if let Payload::Note(laden) = payload
            && let Some(proposal) = laden.note.proposals.first()
            && let Some(held) = self.payloads.get_mut(&label.serial).filter(|held| held.label == *label)
            && held.batches.replace((proposal.id(), std::mem::take(&mut laden.batches))).is_none()
        {
            self.bytes += held.shape.batch_bytes_max();
            self.trim();
        }
    }

    /// True if the shard belongs to the one payload that is held for its serial. Each root's signature is checked once.
    fn admit(
        &mut self,
        now: Time,
        from: ValidatorId,
        shard: &ShardFrame,
        epochs: &EpochChain,
    ) -> Result<bool, Offence> {
        let (ShardFrame { label, .. }, index) = (shard, usize::from(shard.index));
        if shard.signature.is_none() {
            let is_its = |held: &&Held| held.label == *label && shard.shape() == Some(held.shape);
            return Ok(self.payloads.get(&label.serial).filter(is_its).is_some_and(|held| {
                let cover = held.frames.get(held.shape.cover_of(index).0);
                cover.is_some_and(|cover| covers::proves(cover, &held.shape, index, shard.data))
            }));
        }
        let forged = || Offence { by: from, what: "it passed on a false shard" };
        let (shape, signed) = shard.claim().ok_or_else(forged)?;
        let signer = &epochs.current().config.validators[self.author.index()];
        let check = || shard.is_signed(epochs.network(), signer, signed).then_some(()).ok_or_else(forged);
        let (root, signature) = if shape.has_covers() {
            (covers::contents_in(shard.data), None)
        } else {
            (signed, shard.signature)
        };
        match self.payloads.get_mut(&label.serial) {
            // The signature must be the one that was checked, or the next validator would blame this one for it.
            Some(held)
                if (held.label, held.shape, held.root, held.signature)
                    == (*label, shape, root, signature)
                    && !held.has_cover(label, index) =>
            {
                if shape.has_covers() {
                    check().map(|()| true)
                } else {
                    Ok(true)
                }
            }
            Some(held) if held.has_rival => Ok(false),
            Some(held) => {
                check()?;
                held.has_rival = true;
                Err(Offence { by: self.author, what: "it signed two payloads for one serial" })
            }
            None if self.ration.is_used_up(now) => Ok(false),
            None => {
                check()?;
                self.expect(now, label.serial);
                self.neighbours.note_payload();
                self.ration.charge(now, shape.payload_bytes);
                let room = shape.needed + self.seat(label).map_or(0, |seat| seat.reserve_max(&shape));
                self.keep(Held::new(now, *label, shape, (root, signature), room));
                Ok(self.payloads.contains_key(&label.serial))
            }
        }
    }

    /// Notes that the payloads up to `serial` have been dispersed.
    pub fn expect(&mut self, now: Time, serial: u64) {
        if !self.ration.is_used_up(now) {
            self.wants.skip_to(self.floor);
            self.ration.charge_serials(now, self.wants.expect(now, serial));
        }
    }

    pub fn take_batches(&mut self, proposal: ProposalId) -> Option<Vec<Batch>> {
        let is_its = |held: &&mut Held| held.batches.as_ref().is_some_and(|(id, _)| *id == proposal);
        let held = self.payloads.values_mut().rfind(is_its)?;
        self.bytes -= held.shape.batch_bytes_max();
        held.batches.take().map(|(_, batches)| batches)
    }

    /// How long the relays may take to draw on their reserves.
    pub fn reserve_time(&self) -> Duration {
        let has_reserve =
            self.payloads.last_key_value().is_some_and(|(_, newest)| newest.shape.has_reserve());
        if has_reserve { self.neighbours.reserve_time() } else { Duration::ZERO }
    }

    /// When it should next ask for a payload.
    pub fn asking_due(&self) -> Option<Time> {
        self.wants.due(self.reserve_time())
    }

    /// When this validator should next draw on a reserve.
    pub fn release_due(&self) -> Option<Time> {
        self.unsettled.iter().filter_map(|serial| self.payloads[serial].review).min()
    }

    pub fn release(&mut self, now: Time, outbox: &mut Outbox) {
        self.unsettled.retain(|serial| {
            let held = self.payloads.get_mut(serial).expect("an unsettled payload is held");
            if held.review.take_if(|due| *due <= now).is_some()
                && let Some(seat) = self.plans.seat(self.me, &held.label, &self.neighbours)
            {
                held.release(now, seat, outbox);
            }
            held.review.is_some()
        });
    }

    /// Counts for or against its relays each shard that has had time to come, if the payloads `count` at all.
    pub fn judge(&mut self, now: Time, counts: bool, misses: &mut Misses) {
        let reserve_time = self.reserve_time();
        let is_due = |held: &&Held| {
            let spread = if held.seems_flat() { self.wants.flat_spread } else { reserve_time };
            now - held.since >= BLAME_PATIENCE + spread + uplink_time(&held.shape)
        };
        for held in
            self.payloads.range(self.judged.saturating_add(1)..).map(|(_, held)| held).take_while(is_due)
        {
            self.judged = held.label.serial;
            if held.came_both_ways() {
                self.ration.charge(now, held.shape.payload_bytes);
            }
            let Some(seat) = self.plans.seat(self.me, &held.label, &self.neighbours) else { continue };
            let route = |index| {
                [0, seat.group].map(|hop| seat.plan.shard_relay(hop, &held.label, index, &held.shape))
            };
            let routes = Vec::from_iter(held.came(seat.plan).map(|(index, came)| (route(index), came)));
            let lost = routes.iter().filter(|(_, came)| held.seems_flat() && !came).count() as f32
                / routes.len() as f32;
            self.flat_loss += (lost - self.flat_loss) * FLAT_LOSS_GAIN;
            for record in [&mut *misses, &mut self.misses].into_iter().filter(|_| counts) {
                record.note(held.since, &routes);
            }
            self.neighbours.blamed = self.misses.blamed();
        }
    }

    /// Whether the relay groups fail this validator, or would if the author went back to them.
    pub fn wants_flat(&self) -> bool {
        self.wants.is_mostly_repaired() || self.flat_loss > FLAT_LOSS_MAX
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.keys.bytes()
    }
}

/// Keeps a new cover that has been checked, and passes it on. The author gives everybody those of the flat tier.
fn take_cover(held: &mut Held, (index, frame): (usize, &[u8]), seat: Option<Seat>, outbox: &mut Outbox) {
    held.frames.keep(index, frame);
    if let Some(seat) = seat.filter(|_| held.shape.covers()[0].contains(&index) && !held.is_flat) {
        let onward = seat.plan.cover_recipients((seat.me, seat.group), &held.label, &held.shape);
        outbox.send_frame(onward, Lane::Shards, &Bytes::copy_from_slice(frame));
    }
}

/// A disperser sends a shard to its relay in every other group. Under wire version 8, a mender shares what the author has sent it.
fn disperse_on(
    held: &Held,
    (from, index, frame): (ValidatorId, usize, &[u8]),
    seat: Seat,
    outbox: &mut Outbox,
) {
    let (Label { author, serial, .. }, Seat { me, plan, group, .. }) = (held.label, seat);
    let relay = |group| plan.shard_relay(group, &held.label, index, &held.shape);
    let is_mended = || !held.shape.is_tiered() && from == author && seat.group().mender(serial) == me;
    let mut onward = ValidatorSet::default();
    if group == 0 && relay(0) == me {
        onward = (1..plan.groups.len()).map(relay).collect();
    } else if is_mended() && relay(group) != me {
        onward = seat.group().members().collect();
    }
    [me, author].into_iter().for_each(|its| onward.remove(its));
    if !onward.is_empty() {
        outbox.send_frame(onward, Lane::Shards, &Bytes::copy_from_slice(frame));
    }
}
