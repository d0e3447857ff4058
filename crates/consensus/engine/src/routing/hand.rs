//! The pieces of one author's parcels: checking them, passing them on, rebuilding parcels and asking for what is lacking.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use switchyard_types::*;

use super::blame::Misses;
use super::ration::{PARCEL_COST_BYTES, Ration};
use crate::budget::PIECES_BYTES_MAX;
use crate::tuning::{PIECE_GRACE, PIECE_LIFETIME, PIECE_PATIENCE, RELAY_PATIENCE};
use crate::voting::outbox::Outbox;
use crate::wire::{Circle, Label, Lane, Message, Node, Parcel, Piece, Plan, Shape, ToldKeys};

/// Votes and pieces that are under way may still go by an earlier plan.
const PLANS_KEPT: usize = 8;
/// A longer gap is an outage, which catching up mends.
const GAP_MAX: u64 = 64;

/// What no honest validator does.
#[derive(Debug, PartialEq, Eq)]
pub struct Offence {
    pub by: ValidatorId,
    pub what: &'static str,
}

struct Held {
    label: Label,
    shape: Shape,
    root: Node,
    signature: Signature,
    /// The author has signed another parcel for this serial, so no further signature is worth checking.
    has_rival: bool,
    since: Time,
    /// Once the parcel is rebuilt, they are empty unless this validator may be asked for them.
    frames: Vec<Option<Bytes>>,
    count: usize,
    /// Those whose request for it has been answered.
    served: ValidatorSet,
    /// Once it is rebuilt, and until the proposal has room for them.
    batches: Option<(ProposalId, Vec<Batch>)>,
    /// What it counts for, which includes the pieces that have yet to come.
    bytes: usize,
}

/// A parcel that is known of, and not yet rebuilt.
struct Want {
    /// When a piece last came that it may have been queued behind, or when the neighbour was asked.
    since: Time,
    /// Once the neighbour has been asked, how long it has to answer.
    neighbours_time: Option<Duration>,
}

/// A parcel that had to be asked for. Its relays are judged a little later, since one pause of a busy machine holds up
/// many parcels, and each honest relay that is benched leaves the others a larger part than parity covers.
struct Miss {
    judged: Time,
    plan: Arc<Plan>,
    circle: usize,
    came: Vec<bool>,
}

pub struct Hand {
    me: ValidatorId,
    pub author: ValidatorId,
    /// Oldest first, each with this validator's circle in it.
    plans: VecDeque<(Arc<Plan>, Option<usize>)>,
    parcels: BTreeMap<u64, Held>,
    bytes: usize,
    /// Parcels up to this serial are forgotten, or were dealt before this validator listened.
    floor: u64,
    newest: u64,
    later: Later,
    wants: BTreeMap<u64, Want>,
    missed: BTreeMap<u64, Miss>,
    /// How the relays have done for this author alone.
    pub misses: Misses,
    keys: ToldKeys,
    /// It passes to the same author's next hand.
    pub ration: Ration,
}

/// The newest parcels of which a piece has come, and that have been rebuilt.
#[derive(Clone, Copy, Default)]
struct Later {
    begun: u64,
    rebuilt: u64,
}

impl Want {
    /// Asking for pieces that are only late would load those that are too busy already. So the wait is the shorter, the
    /// better `later` parcels show that these are lost.
    fn due(&self, serial: u64, later: Later) -> Time {
        let patience = match later {
            Later { rebuilt, .. } if serial < rebuilt => PIECE_GRACE,
            Later { begun, .. } if serial < begun => RELAY_PATIENCE,
            _ => PIECE_PATIENCE,
        };
        self.since + self.neighbours_time.unwrap_or(patience)
    }
}

impl Held {
    fn new(now: Time, label: Label, shape: Shape, root: Node, signature: Signature) -> Self {
        let bytes = PARCEL_COST_BYTES + shape.pieces * (size_of::<Bytes>() + Lane::Pieces.frame_bytes_max());
        let frames = vec![None; shape.pieces];
        Self {
            label,
            shape,
            root,
            signature,
            has_rival: false,
            since: now,
            frames,
            count: 0,
            served: ValidatorSet::default(),
            batches: None,
            bytes,
        }
    }
}

impl Hand {
    pub fn new(me: ValidatorId, author: ValidatorId, plan: Plan, ration: Ration) -> Self {
        let (plans, parcels, wants) = Default::default();
        let (floor, newest) = (plan.dealt, plan.dealt);
        let mut hand = Self {
            me,
            author,
            plans,
            parcels,
            bytes: 0,
            floor,
            newest,
            later: Later::default(),
            wants,
            missed: BTreeMap::new(),
            misses: Misses::default(),
            keys: ToldKeys::default(),
            ration,
        };
        hand.add_plan(plan);
        hand
    }

    /// Whether it is for that process of its author's.
    pub fn is_of(&self, start: u64) -> bool {
        self.newest_plan().start == start
    }

    pub fn add_plan(&mut self, plan: Plan) {
        let own = plan.circle_of(self.me);
        self.misses.keep_relays_of(&plan);
        // What was dealt while this validator was left out is fetched, and not asked for in pieces.
        if self.plans.back().is_some_and(|(_, circle)| circle.is_none()) {
            self.newest = self.newest.max(plan.dealt);
        }
        self.plans.push_back((Arc::new(plan), own));
        if self.plans.len() > PLANS_KEPT {
            self.plans.pop_front();
        }
    }

    pub fn newest_plan(&self) -> &Arc<Plan> {
        &self.plans.back().expect("a hand begins with a plan").0
    }

    pub fn own_circle(&self) -> Option<&Circle> {
        let (plan, own) = self.plans.back()?;
        Some(&plan.circles[(*own)?])
    }

    /// The plan for the votes in `slot`, unless they go directly, and this validator's circle in it.
    pub fn plan_for(&self, epoch: EpochNumber, slot: Slot) -> Option<(&Plan, Option<usize>)> {
        let holds =
            |plan: &Plan| (plan.epoch, plan.round) == (epoch, slot.round) && slot.sequence > plan.after;
        let (plan, own) = self.plans.iter().rfind(|(plan, _)| holds(plan))?;
        (!plan.circles.is_empty()).then_some((plan, *own))
    }

    fn plan_of(&self, label: &Label) -> Option<(Arc<Plan>, Option<usize>)> {
        let is_its = |plan: &Plan| (plan.epoch, plan.number) == (label.epoch, label.plan) && plan.carries();
        self.plans.iter().rfind(|(plan, _)| is_its(plan)).cloned()
    }

    pub fn has_plan_of(&self, label: &Label) -> bool {
        self.is_of(label.start) && self.plan_of(label).is_some()
    }

    pub fn keep_own(&mut self, now: Time, label: Label, parcel_bytes: usize, pieces: &[Bytes]) {
        let shape = Shape::of(parcel_bytes).expect("it has been cut");
        let mut held = Held::new(now, label, shape, Node::default(), Signature([0; 64]));
        (held.frames, held.count) = (pieces.iter().cloned().map(Some).collect(), pieces.len());
        self.ration.charge_serials(now, 1);
        self.ration.charge(now, parcel_bytes);
        self.keep(held);
    }

    fn keep(&mut self, held: Held) {
        self.bytes += held.bytes;
        self.parcels.insert(held.label.serial, held);
        self.trim();
    }

    fn trim(&mut self) {
        while self.bytes > PIECES_BYTES_MAX {
            self.forget_oldest();
        }
    }

    /// What [`Self::shed`] can free: the parcels, the keys, and all plans but the newest.
    pub fn sheddable_bytes(&self) -> usize {
        let circles = self.plans.iter().rev().skip(1).flat_map(|(plan, _)| &plan.circles);
        let bytes =
            |its: &Circle| size_of::<Circle>() + size_of_val(&its.relays[..]) + size_of_val(&its.rest[..]);
        self.bytes() + circles.map(bytes).sum::<usize>()
    }

    /// Forgets the oldest parcel, or else the oldest plan, or else the keys. There must be sheddable bytes.
    pub fn shed(&mut self) {
        if !self.parcels.is_empty() {
            self.forget_oldest();
        } else if self.plans.len() > 1 {
            self.plans.pop_front();
        } else {
            self.keys = ToldKeys::default();
        }
    }

    fn forget_oldest(&mut self) {
        let (serial, oldest) = self.parcels.pop_first().expect("there is one to forget");
        (self.bytes, self.floor) = (self.bytes - oldest.bytes, self.floor.max(serial));
        self.wants = self.wants.split_off(&self.floor.saturating_add(1));
    }

    pub fn forget_old(&mut self, now: Time) {
        while self.parcels.first_key_value().is_some_and(|(_, oldest)| now - oldest.since > PIECE_LIFETIME) {
            self.forget_oldest();
        }
    }

    pub fn is_spare(&self, piece: &Piece) -> bool {
        let is_covered = |held: &Held| {
            held.count >= held.shape.needed
                || held.frames.get(usize::from(piece.index)).is_some_and(Option::is_some)
        };
        piece.label.serial <= self.floor || self.parcels.get(&piece.label.serial).is_some_and(is_covered)
    }

    /// The piece's plan must be known.
    pub fn take_piece(
        &mut self,
        now: Time,
        (from, piece, frame): (ValidatorId, &Piece, &[u8]),
        epochs: &EpochChain,
        outbox: &mut Outbox,
    ) -> Result<Option<Parcel>, Offence> {
        let (serial, index) = (piece.label.serial, usize::from(piece.index));
        if let Some(miss) =
            self.missed.get_mut(&serial).filter(|miss| now < miss.judged && index < miss.came.len())
        {
            let [dealer, relay] =
                [0, miss.circle].map(|hop| miss.plan.piece_relay(hop, serial, index, miss.came.len()));
            miss.came[index] |=
                [relay, dealer, self.author].into_iter().find(|&its| its != self.me) == Some(from);
        }
        let is_held = |held: &Held| held.frames.get(index).is_some_and(Option::is_some);
        if serial <= self.floor || self.parcels.get(&serial).is_some_and(is_held) {
            return Ok(None);
        }
        if !self.admit(now, from, piece, epochs)? {
            return Ok(None);
        }
        self.later.begun = self.later.begun.max(serial);
        let frame = Bytes::copy_from_slice(frame);
        let onward = self.onward(&self.parcels[&serial], index, from);
        outbox.send_frame(onward, Lane::Pieces, &frame);
        // Pieces queue behind each other, so while they keep coming no later parcel is overdue. One that has been
        // overtaken shows no queue, and a trickle of such pieces must not put off the asking.
        if serial == self.later.begun {
            let unasked = self.wants.range_mut(serial..).filter(|(_, want)| want.neighbours_time.is_none());
            unasked.for_each(|(_, want)| want.since = now);
        }
        let is_mender = self.is_mender(&piece.label);
        let held = self.parcels.get_mut(&serial).expect("it was admitted");
        let kept = if is_mender || held.count < held.shape.needed { frame } else { Bytes::new() };
        (held.frames[index], held.count) = (Some(kept), held.count + 1);
        if held.count != held.shape.needed {
            return Ok(None);
        }
        self.wants.remove(&serial);
        self.later.rebuilt = self.later.rebuilt.max(serial);
        let garbled = Offence { by: self.author, what: "its pieces make no parcel" };
        let mut parcel = Parcel::rebuild(held.shape, &held.frames, &mut self.keys).map_err(|_| garbled)?;
        self.bytes -= held.bytes;
        if !is_mender {
            held.frames.iter_mut().flatten().for_each(|frame| *frame = Bytes::new());
            held.bytes -= held.shape.pieces * Lane::Pieces.frame_bytes_max();
        }
        if let Some(Parcel::Note(laden)) = &mut parcel
            && let Some(proposal) = laden.note.proposals.first()
        {
            held.batches = Some((proposal.id(), std::mem::take(&mut laden.batches)));
            held.bytes += held.shape.batch_bytes_max();
        }
        self.bytes += held.bytes;
        self.trim();
        Ok(parcel)
    }

    /// True if the piece belongs to the one parcel that is held for its serial. Each root's signature is checked once.
    fn admit(
        &mut self,
        now: Time,
        from: ValidatorId,
        piece: &Piece,
        epochs: &EpochChain,
    ) -> Result<bool, Offence> {
        let forged = || Offence { by: from, what: "it passed on a false piece" };
        let (Piece { label, signature, .. }, (shape, root)) = (piece, piece.claim().ok_or_else(forged)?);
        let signer = &epochs.current().config.validators[self.author.index()];
        let check = || piece.is_signed(epochs.network(), signer, root).then_some(()).ok_or_else(forged);
        match self.parcels.get_mut(&label.serial) {
            // The signature must be the one that was checked, or the next validator would blame this one for it.
            Some(held)
                if (held.label, held.shape, held.root, held.signature)
                    == (*label, shape, root, *signature) =>
            {
                Ok(true)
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
                self.ration.charge(now, shape.parcel_bytes);
                self.keep(Held::new(now, *label, shape, root, *signature));
                Ok(self.parcels.contains_key(&label.serial))
            }
        }
    }

    /// To whom this validator passes a piece.
    fn onward(&self, held: &Held, index: usize, from: ValidatorId) -> ValidatorSet {
        let Some((plan, Some(own))) = self.plan_of(&held.label) else { return ValidatorSet::default() };
        let relay = |circle| plan.piece_relay(circle, held.label.serial, index, held.shape.pieces);
        let is_mended = from == self.author && plan.circles[own].mender(held.label.serial) == self.me;
        if relay(own) != self.me && !is_mended {
            return ValidatorSet::default();
        }
        let abroad = (1..plan.circles.len()).filter(|_| own == 0).map(relay);
        abroad.chain(plan.circles[own].members()).filter(|&to| to != self.me && to != self.author).collect()
    }

    /// Notes that the parcels up to `serial` have been dealt.
    pub fn expect(&mut self, now: Time, serial: u64) {
        if self.ration.is_used_up(now) {
            return;
        }
        let unseen = self.newest.max(self.floor).max(serial.saturating_sub(GAP_MAX))..serial;
        self.ration.charge_serials(now, unseen.clone().count() as u32);
        self.wants.extend(unseen.map(|before| (before + 1, Want { since: now, neighbours_time: None })));
        self.newest = self.newest.max(serial);
        while self.wants.len() > GAP_MAX as usize {
            self.wants.pop_first();
        }
    }

    pub fn take_batches(&mut self, proposal: ProposalId) -> Option<Vec<Batch>> {
        let is_its = |held: &&mut Held| held.batches.as_ref().is_some_and(|(id, _)| *id == proposal);
        let held = self.parcels.values_mut().rfind(is_its)?;
        held.bytes -= held.shape.batch_bytes_max();
        self.bytes -= held.shape.batch_bytes_max();
        held.batches.take().map(|(_, batches)| batches)
    }

    /// Asks a neighbour for each overdue parcel, and afterwards the author. Returns how many were newly overdue.
    ///
    /// A whole circle usually lacks the same pieces. So its mender asks the author first, and passes on what comes.
    /// The others allow for that `trip` before they ask for copies of their own.
    pub fn ask(&mut self, now: Time, trip: Duration, blames: bool, outbox: &mut Outbox) -> u64 {
        let overdue: Vec<_> =
            self.wants.extract_if(.., |&serial, want| want.due(serial, self.later) <= now).collect();
        let mut missed = 0;
        for (serial, want) in overdue {
            let plan = self.newest_plan();
            let (author, start, epoch) = (self.author, plan.start, plan.epoch);
            let parcel = self.parcels.get(&serial);
            let label =
                parcel.map_or(Label { author, start, epoch, plan: plan.number, serial }, |its| its.label);
            let held: Vec<_> = parcel.iter().flat_map(|its| &its.frames).map(Option::is_some).collect();
            let mut asked = author;
            if want.neighbours_time.is_none() {
                missed += 1;
                if let Some((plan, Some(circle))) = self.plan_of(&label).filter(|_| blames) {
                    let judged = now + RELAY_PATIENCE;
                    self.missed.insert(serial, Miss { judged, plan, circle, came: held.clone() });
                }
                if let Some(mender) = self.mender_for(self.me, &label).filter(|&mender| mender != self.me) {
                    self.wants.insert(serial, Want { since: now, neighbours_time: Some(trip + PIECE_GRACE) });
                    asked = mender;
                }
            }
            outbox.send_to(asked, &Message::Lacking { label, held });
        }
        missed
    }

    /// Counts against its relays each piece that has still not come a while after the asking. True if there were any.
    pub fn judge(&mut self, now: Time, misses: &mut Misses) -> bool {
        let due = self.missed.extract_if(.., |_, miss| miss.judged <= now);
        let note = |(serial, miss): &(u64, Miss)| {
            for record in [&mut *misses, &mut self.misses] {
                record.note(&miss.plan, miss.circle, *serial, &miss.came);
            }
        };
        due.inspect(note).count() > 0
    }

    fn is_mender(&self, label: &Label) -> bool {
        matches!(self.plan_of(label), Some((plan, Some(own))) if plan.circles[own].mender(label.serial) == self.me)
    }

    fn mender_for(&self, asker: ValidatorId, label: &Label) -> Option<ValidatorId> {
        let (plan, _) = self.plan_of(label)?;
        Some(plan.circles[plan.circle_of(asker)?].mender(label.serial))
    }

    /// Enough pieces to complete the parcel for an `asker` who has `held` those, as far as they are here. Only its
    /// mender and the author answer it, and only once, so a beggar gets no more than one who has lost every piece.
    pub fn answer(
        &mut self,
        asker: ValidatorId,
        label: Label,
        held: &[bool],
    ) -> impl Iterator<Item = &Bytes> {
        let is_due = self.is_of(label.start)
            && (self.author == self.me || self.mender_for(asker, &label) == Some(self.me));
        let parcel = self.parcels.get_mut(&label.serial).filter(|_| is_due);
        let parcel = parcel.and_then(|parcel| parcel.served.insert(asker).then_some(&*parcel));
        parcel.into_iter().flat_map(move |parcel| {
            let short = parcel.shape.needed.saturating_sub(held.iter().filter(|is_held| **is_held).count());
            let lacking =
                parcel.frames.iter().enumerate().filter(move |(index, _)| held.get(*index) != Some(&true));
            let lacking = lacking.filter(|(_, frame)| frame.as_ref().is_some_and(|its| !its.is_empty()));
            lacking.filter_map(|(_, frame)| frame.as_ref()).take(short)
        })
    }

    pub fn due(&self) -> Option<Time> {
        self.wants.iter().map(|(&serial, want)| want.due(serial, self.later)).min()
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.keys.bytes()
    }
}
