//! The pieces of one author's parcels: checking them, keeping them and passing them on.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_types::*;

use super::blame::Misses;
use super::held::{Held, Seat, line_time};
use super::neighbours::Neighbours;
use super::ration::Ration;
use super::wants::Wants;
use crate::budget::PIECES_BYTES_MAX;
use crate::tuning::{BLAME_PATIENCE, PIECE_LIFETIME};
use crate::voting::outbox::Outbox;
use crate::wire::{
    BatchKey, Circle, Frames, Label, Lane, Node, Parcel, PieceFrame, Plan, RecentHolds, Shape, Tier,
    ToldKeys, covers,
};

/// Votes and pieces that are under way may still go by an earlier plan.
const PLANS_KEPT: usize = 8;
/// If a larger share of the validators pass nothing on, a reserve does not make up for it twice over.
const FLAT_LOSS_MAX: f32 = 0.15;
const FLAT_LOSS_GAIN: f32 = 0.125;

/// A parcel waits for the holds of no more batches, which keeps the list within what any parcel counts for.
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
    parcels: BTreeMap<u64, Held>,
    bytes: usize,
    bytes_max: usize,
    /// Parcels up to this serial are forgotten, or were dealt before this validator listened.
    floor: u64,
    pub wants: Wants,
    pub neighbours: Neighbours,
    /// The serials of the parcels whose circle may be short.
    unsettled: Vec<u64>,
    /// The relays have been judged on the parcels up to this serial.
    judged: u64,
    /// The share of flat pieces that has lately not come.
    flat_loss: f32,
    /// How the relays have done for this author alone.
    pub misses: Misses,
    /// The serials of the parcels that wait to be rebuilt, and when one last had its turn.
    whole: VecDeque<u64>,
    /// The same for those that wait for the holds of some batches.
    citing: BTreeMap<u64, Vec<BatchKey>>,
    pub last_coded: Time,
    /// They are away while the coder has a parcel of this author's.
    pub keys: ToldKeys,
    /// It passes to the same author's next hand.
    pub ration: Ration,
}

/// Oldest first, each with this validator's circle in it.
struct Plans(VecDeque<(Arc<Plan>, Option<usize>)>);

impl Plans {
    fn of(&self, label: &Label) -> Option<&(Arc<Plan>, Option<usize>)> {
        let is_its = |plan: &Plan| (plan.epoch, plan.number) == (label.epoch, label.plan) && plan.carries();
        self.0.iter().rfind(|(plan, _)| is_its(plan))
    }

    fn seat(&self, me: ValidatorId, label: &Label, neighbours: &Neighbours) -> Option<Seat<'_>> {
        let (plan, circle) = self.of(label)?;
        Some(Seat {
            me,
            plan,
            circle: (*circle)?,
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
            parcels: BTreeMap::new(),
            bytes: 0,
            bytes_max: PIECES_BYTES_MAX,
            floor: plan.dealt,
            wants: Wants::after(plan.dealt),
            neighbours: Neighbours::default(),
            unsettled: Vec::new(),
            judged: plan.dealt,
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
        Self { bytes_max: PIECES_BYTES_MAX + more_bytes, ..self }
    }

    /// Whether it is for that process of its author's.
    pub fn is_of(&self, start: u64) -> bool {
        self.newest_plan().start == start
    }

    pub fn add_plan(&mut self, plan: Plan) {
        let own = plan.circle_of(self.me);
        self.misses.keep_relays_of(&plan);
        // What was dealt while this validator was left out is fetched, and not asked for in pieces.
        if self.plans.0.back().is_some_and(|(_, circle)| circle.is_none()) {
            self.wants.skip_to(plan.dealt);
        }
        self.plans.0.push_back((Arc::new(plan), own));
        if self.plans.0.len() > PLANS_KEPT {
            self.plans.0.pop_front();
        }
    }

    pub fn newest_plan(&self) -> &Arc<Plan> {
        &self.plans.0.back().expect("a hand begins with a plan").0
    }

    pub fn own_circle(&self) -> Option<&Circle> {
        let (plan, own) = self.plans.0.back()?;
        Some(&plan.circles[(*own)?])
    }

    /// The plan for the votes in `slot`, unless they go directly, and this validator's circle in it.
    pub fn plan_for(&self, epoch: EpochNumber, slot: Slot) -> Option<(&Plan, Option<usize>)> {
        let holds =
            |plan: &Plan| (plan.epoch, plan.round) == (epoch, slot.round) && slot.sequence > plan.after;
        let (plan, own) = self.plans.0.iter().rfind(|(plan, _)| holds(plan))?;
        (!plan.circles.is_empty()).then_some((plan, *own))
    }

    pub fn has_plan_of(&self, label: &Label) -> bool {
        self.is_of(label.start) && self.plans.of(label).is_some()
    }

    pub fn seat(&self, label: &Label) -> Option<Seat<'_>> {
        self.plans.seat(self.me, label, &self.neighbours)
    }

    pub fn parcel(&self, serial: u64) -> Option<&Held> {
        self.parcels.get(&serial)
    }

    /// The parcel that an asker means, and the plan that it names.
    pub fn asked_for(&mut self, label: &Label) -> Option<(&mut Held, Option<&Plan>)> {
        let is_current = self.is_of(label.start);
        let held = self.parcels.get_mut(&label.serial).filter(|_| is_current)?;
        // One that has no piece can only guess the plan, and asks by that.
        Some((held, self.plans.of(label).map(|(plan, _)| &**plan)))
    }

    /// For the author: deals the flat tier of each parcel from `serial` on, unless it has already.
    pub fn deal_flat_from(&mut self, serial: u64, outbox: &mut Outbox) {
        for held in self.parcels.range_mut(serial..).map(|(_, held)| held).filter(|held| !held.is_flat) {
            let Some((plan, _)) = self.plans.of(&held.label) else { continue };
            held.is_flat = true;
            for (to, index) in plan.dealings(held.label, held.shape, true) {
                let frame = held.frames.get(index).expect("an author keeps all");
                outbox.send_frame([to].into_iter().collect(), Lane::Pieces, &Bytes::copy_from_slice(frame));
            }
        }
    }

    pub fn keep_own(&mut self, now: Time, label: Label, (shape, is_flat): (Shape, bool), pieces: &[Bytes]) {
        let mut held = Held::new(now, label, shape, (Node::default(), None), shape.pieces);
        held.is_flat = is_flat;
        let (pieces, covers) = pieces.split_at(shape.pieces);
        (0..).zip(pieces).for_each(|(index, frame)| held.keep(index, frame, true));
        (shape.pieces..).zip(covers).for_each(|(index, frame)| held.frames.keep(index, frame));
        self.ration.charge_serials(now, 1);
        self.ration.charge(now, shape.parcel_bytes);
        self.keep(held);
    }

    fn keep(&mut self, held: Held) {
        self.bytes += held.bytes();
        self.parcels.insert(held.label.serial, held);
        self.trim();
    }

    fn trim(&mut self) {
        while self.bytes > self.bytes_max {
            self.forget_oldest();
        }
    }

    /// What [`Self::shed`] can free: the parcels, the keys, and all plans but the newest.
    pub fn sheddable_bytes(&self) -> usize {
        let circles = self.plans.0.iter().rev().skip(1).flat_map(|(plan, _)| &plan.circles);
        let bytes =
            |its: &Circle| size_of::<Circle>() + size_of_val(&its.relays[..]) + size_of_val(&its.rest[..]);
        self.bytes() + circles.map(bytes).sum::<usize>()
    }

    /// Forgets the oldest parcel, or else the oldest plan, or else the keys. There must be sheddable bytes.
    pub fn shed(&mut self) {
        if !self.parcels.is_empty() {
            self.forget_oldest();
        } else if self.plans.0.len() > 1 {
            self.plans.0.pop_front();
        } else {
            self.keys = ToldKeys::default();
        }
    }

    fn forget_oldest(&mut self) {
        let (serial, oldest) = self.parcels.pop_first().expect("there is one to forget");
        (self.bytes, self.floor) = (self.bytes - oldest.bytes(), self.floor.max(serial));
        self.wants.forget_through(self.floor);
        self.unsettled.retain(|&its| its != serial);
        self.whole.retain(|&its| its != serial);
        self.citing.remove(&serial);
    }

    pub fn forget_old(&mut self, now: Time) {
        while self.parcels.first_key_value().is_some_and(|(_, oldest)| now - oldest.since > PIECE_LIFETIME) {
            self.forget_oldest();
        }
    }

    pub fn is_spare(&self, piece: &PieceFrame) -> bool {
        let index = piece.index.into();
        let is_known =
            |held: &Held| held.is_whole() || held.has(index) || held.has_cover(&piece.label, index);
        piece.label.serial <= self.floor || self.parcels.get(&piece.label.serial).is_some_and(is_known)
    }

    /// The shape that a bare piece states and the index of its cover, if it has to wait for that.
    pub fn awaited_cover(&self, piece: &PieceFrame) -> Option<(Shape, usize)> {
        let shape =
            (piece.signature.is_none() && piece.label.serial > self.floor).then(|| piece.shape())??;
        let (cover, _) = shape.cover_of(piece.index.into());
        let held = self.parcels.get(&piece.label.serial);
        held.is_none_or(|held| !held.is_whole() && !held.has_cover(&piece.label, cover))
            .then_some((shape, cover))
    }

    /// The piece's plan must be known. True if it makes its parcel whole.
    pub fn take_piece(
        &mut self,
        now: Time,
        from: ValidatorId,
        piece: &PieceFrame,
        epochs: &EpochChain,
        outbox: &mut Outbox,
    ) -> Result<bool, Offence> {
        let (me, serial, index, frame) = (self.me, piece.label.serial, usize::from(piece.index), piece.frame);
        let is_useless = |held: &Held| {
            let is_duty =
                |seat: Seat| seat.plan.piece_relay(seat.circle, &piece.label, index, &held.shape) == me;
            let may_pass = || from == self.author || self.seat(&held.label).is_some_and(is_duty);
            // It is not even checked, unless it may show that its author has signed a rival.
            let is_surplus = held.is_whole() && piece.signature == held.signature;
            if index >= held.shape.pieces {
                return held.frames.get(index) == Some(frame);
            }
            held.has(index) && !(from == self.author && held.awaits_flat(index)) || is_surplus && !may_pass()
        };
        let is_wanted = serial > self.floor && !self.parcels.get(&serial).is_some_and(is_useless);
        let is_true = is_wanted && self.admit(now, from, piece, epochs)?;
        // A false piece that is bare counts as none. It proves no offence, since the author may have signed two covers.
        let is_void = is_wanted && !is_true && piece.signature.is_none();
        let Some(held) = self.parcels.get_mut(&serial).filter(|held| held.label == piece.label && !is_void)
        else {
            return Ok(false);
        };
        if index >= held.shape.pieces {
            if is_true {
                take_cover(held, (index, frame), self.plans.seat(me, &piece.label, &self.neighbours), outbox);
            }
            return Ok(false);
        }
        let (tier, is_new) = (held.shape.tier_of(index), is_true && !held.has(index));
        let (seat, was_unsettled) =
            (self.plans.seat(me, &held.label, &self.neighbours), held.review.is_some());
        let relay = seat.map(|seat| seat.plan.piece_relay(seat.circle, &piece.label, index, &held.shape));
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
                outbox.send_frame(others, Lane::Pieces, &Bytes::copy_from_slice(frame));
            }
            // Liars can work out the tiers that an author has not dealt, and would have everybody carry a parcel twice.
            Some(_) if tier == Tier::Flat || held.is_flat => {}
            Some(seat) => {
                if is_new && !is_repair {
                    deal_on(held, (from, index, frame), seat, outbox);
                }
                if relay == Some(from) {
                    is_waste = held.note_shared(now, index, seat) && !piece.is_stub();
                    self.neighbours.hear(from);
                } else if is_new && relay == Some(me) && !is_repair {
                    held.relay(now, index, frame, seat, outbox);
                }
            }
        }
        if is_new {
            self.wants.note_piece(now, serial, tier == Tier::Flat && !is_repair && held.seems_flat());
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

    pub fn has_parcels(&self) -> bool {
        !self.parcels.is_empty()
    }

    pub fn await_holds(&mut self, label: &Label, batches: Vec<BatchKey>) {
        if let Some(held) = self.parcels.get_mut(&label.serial).filter(|held| held.label == *label)
            && !std::mem::replace(&mut held.has_waited, true)
        {
            self.citing.insert(label.serial, batches[..batches.len().min(AWAITED_BATCHES_MAX)].to_vec());
        }
    }

    pub fn awaits_holds(&self) -> bool {
        !self.citing.is_empty()
    }

    /// Has those parcels rebuilt again whose holds have all come.
    pub fn retry_citing(&mut self, holds: &RecentHolds) {
        let have_come = |_: &u64, batches: &mut Vec<BatchKey>| {
            while batches.pop_if(|batch| holds.has(batch)).is_some() {}
            batches.is_empty()
        };
        self.whole.extend(self.citing.extract_if(.., have_come).map(|(serial, _)| serial));
    }

    /// The next parcel to rebuild. There must be one.
    pub fn take_whole(&mut self, now: Time) -> (Label, Frames) {
        let held = &self.parcels[&self.whole.pop_front().expect("there is one")];
        self.last_coded = now;
        (held.label, held.frames.clone())
    }

    /// Takes the batches out of a proposal's parcel.
    pub fn keep_batches(&mut self, label: &Label, parcel: &mut Parcel) {
        if let Parcel::Note(laden) = parcel
            && let Some(proposal) = laden.note.proposals.first()
            && let Some(held) = self.parcels.get_mut(&label.serial).filter(|held| held.label == *label)
            && held.batches.replace((proposal.id(), std::mem::take(&mut laden.batches))).is_none()
        {
            self.bytes += held.shape.batch_bytes_max();
            self.trim();
        }
    }

    /// True if the piece belongs to the one parcel that is held for its serial. Each root's signature is checked once.
    fn admit(
        &mut self,
        now: Time,
        from: ValidatorId,
        piece: &PieceFrame,
        epochs: &EpochChain,
    ) -> Result<bool, Offence> {
        let (PieceFrame { label, .. }, index) = (piece, usize::from(piece.index));
        if piece.signature.is_none() {
            let is_its = |held: &&Held| held.label == *label && piece.shape() == Some(held.shape);
            return Ok(self.parcels.get(&label.serial).filter(is_its).is_some_and(|held| {
                let cover = held.frames.get(held.shape.cover_of(index).0);
                cover.is_some_and(|cover| covers::proves(cover, &held.shape, index, piece.data))
            }));
        }
        let forged = || Offence { by: from, what: "it passed on a false piece" };
        let (shape, signed) = piece.claim().ok_or_else(forged)?;
        let signer = &epochs.current().config.validators[self.author.index()];
        let check = || piece.is_signed(epochs.network(), signer, signed).then_some(()).ok_or_else(forged);
        let (root, signature) = if shape.has_covers() {
            (covers::contents_in(piece.data), None)
        } else {
            (signed, piece.signature)
        };
        match self.parcels.get_mut(&label.serial) {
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
                Err(Offence { by: self.author, what: "it signed two parcels for one serial" })
            }
            None if self.ration.is_used_up(now) => Ok(false),
            None => {
                check()?;
                self.expect(now, label.serial);
                self.neighbours.note_parcel();
                self.ration.charge(now, shape.parcel_bytes);
                let room = shape.needed + self.seat(label).map_or(0, |seat| seat.reserve_max(&shape));
                self.keep(Held::new(now, *label, shape, (root, signature), room));
                Ok(self.parcels.contains_key(&label.serial))
            }
        }
    }

    /// Notes that the parcels up to `serial` have been dealt.
    pub fn expect(&mut self, now: Time, serial: u64) {
        if !self.ration.is_used_up(now) {
            self.wants.skip_to(self.floor);
            self.ration.charge_serials(now, self.wants.expect(now, serial));
        }
    }

    pub fn take_batches(&mut self, proposal: ProposalId) -> Option<Vec<Batch>> {
        let is_its = |held: &&mut Held| held.batches.as_ref().is_some_and(|(id, _)| *id == proposal);
        let held = self.parcels.values_mut().rfind(is_its)?;
        self.bytes -= held.shape.batch_bytes_max();
        held.batches.take().map(|(_, batches)| batches)
    }

    /// How long the relays may take to draw on their reserves.
    pub fn reserve_time(&self) -> Duration {
        let has_reserve = self.parcels.last_key_value().is_some_and(|(_, newest)| newest.shape.has_reserve());
        if has_reserve { self.neighbours.reserve_time() } else { Duration::ZERO }
    }

    /// When it should next ask for a parcel.
    pub fn asking_due(&self) -> Option<Time> {
        self.wants.due(self.reserve_time())
    }

    /// When this validator should next draw on a reserve.
    pub fn release_due(&self) -> Option<Time> {
        self.unsettled.iter().filter_map(|serial| self.parcels[serial].review).min()
    }

    pub fn release(&mut self, now: Time, outbox: &mut Outbox) {
        self.unsettled.retain(|serial| {
            let held = self.parcels.get_mut(serial).expect("an unsettled parcel is held");
            if held.review.take_if(|due| *due <= now).is_some()
                && let Some(seat) = self.plans.seat(self.me, &held.label, &self.neighbours)
            {
                held.release(now, seat, outbox);
            }
            held.review.is_some()
        });
    }

    /// Counts for or against its relays each piece that has had time to come, if the parcels `count` at all.
    pub fn judge(&mut self, now: Time, counts: bool, misses: &mut Misses) {
        let reserve_time = self.reserve_time();
        let is_due = |held: &&Held| {
            let spread = if held.seems_flat() { self.wants.flat_spread } else { reserve_time };
            now - held.since >= BLAME_PATIENCE + spread + line_time(&held.shape)
        };
        for held in
            self.parcels.range(self.judged.saturating_add(1)..).map(|(_, held)| held).take_while(is_due)
        {
            self.judged = held.label.serial;
            if held.came_both_ways() {
                self.ration.charge(now, held.shape.parcel_bytes);
            }
            let Some(seat) = self.plans.seat(self.me, &held.label, &self.neighbours) else { continue };
            let route = |index| {
                [0, seat.circle].map(|hop| seat.plan.piece_relay(hop, &held.label, index, &held.shape))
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

    /// Whether the circles fail this validator, or would if the author went back to them.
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
        let onward = seat.plan.cover_recipients((seat.me, seat.circle), &held.label, &held.shape);
        outbox.send_frame(onward, Lane::Pieces, &Bytes::copy_from_slice(frame));
    }
}

/// A dealer sends a piece to its relay in every other circle. Under wire version 8, a mender shares what the author has sent it.
fn deal_on(held: &Held, (from, index, frame): (ValidatorId, usize, &[u8]), seat: Seat, outbox: &mut Outbox) {
    let (Label { author, serial, .. }, Seat { me, plan, circle, .. }) = (held.label, seat);
    let relay = |circle| plan.piece_relay(circle, &held.label, index, &held.shape);
    let is_mended = || !held.shape.is_tiered() && from == author && seat.circle().mender(serial) == me;
    let mut onward = ValidatorSet::default();
    if circle == 0 && relay(0) == me {
        onward = (1..plan.circles.len()).map(relay).collect();
    } else if is_mended() && relay(circle) != me {
        onward = seat.circle().members().collect();
    }
    [me, author].into_iter().for_each(|its| onward.remove(its));
    if !onward.is_empty() {
        outbox.send_frame(onward, Lane::Pieces, &Bytes::copy_from_slice(frame));
    }
}
