//! The shards of one payload, and a relay's part in passing them on.
//!
//! A relay passes on the first tier at once, and keeps its part of the reserve. Its neighbours get much the same shards as it
//! does. So if no more come and the group is still short, each relay passes on its share of what is lacking. Nobody has to
//! ask, or to know which relay has failed, and a calm group is sent no reserve at all.

use std::time::Duration;

use bytes::Bytes;
use switchyard_types::{Batch, ProposalId, Signature, Time, ValidatorId, ValidatorSet};

use super::ration::PAYLOAD_COST_BYTES;
use crate::voting::outbox::Outbox;
use crate::wire::{Frames, Label, Lane, Node, Plan, RelayGroup, Shape, Shard, Tier};

/// However many relays fail, one sends its group no more than so many copies of a payload. Other groups make up the rest.
const COPIES_MAX: usize = 2;
/// A relay group is sent so many more shards than it seems to lack, since not every relay has a reserve.
const MARGIN: usize = 2;
/// A payload's shards are expected to come at least this fast.
const BYTES_PER_SECOND_MIN: f64 = 10e6;

/// How long a payload's shards may take to pass an uplink.
pub fn uplink_time(shape: &Shape) -> Duration {
    Duration::from_secs_f64(shape.payload_bytes as f64 / BYTES_PER_SECOND_MIN)
}

#[derive(Clone, Copy, Default)]
struct Mark {
    is_checked: bool,
    /// It has come from the validator that the plan names.
    came: bool,
    is_in_reserve: bool,
}

/// One validator's place in the plan of a payload.
#[derive(Clone, Copy)]
pub struct Seat<'a> {
    pub me: ValidatorId,
    pub plan: &'a Plan,
    pub group: usize,
    pub patience: Duration,
    /// The relays that have lately passed on their shards.
    pub active: ValidatorSet,
}

pub struct Held {
    pub label: Label,
    pub shape: Shape,
    /// With covers, it is the hash of the contents, and there is no signature.
    pub root: Node,
    pub signature: Option<Signature>,
    /// The author has signed another payload for this serial, so no further signature is worth checking.
    pub has_rival: bool,
    pub since: Time,
    pub frames: Frames,
    marks: Vec<Mark>,
    /// Of the shards that have been checked.
    pub count: usize,
    /// Its flat tier has been dispersed.
    pub is_flat: bool,
    /// The flat shards that have come as planned.
    flat_count: usize,
    /// Those who have asked for it, and for its covers alone.
    pub askers: ValidatorSet,
    pub cover_askers: ValidatorSet,
    /// Once it is rebuilt, and until the proposal has room for them.
    pub batches: Option<(ProposalId, Vec<Batch>)>,
    /// It has cited holds that were not here, and is read only once more.
    pub has_waited: bool,
    /// What the group's relays have passed on.
    shared: usize,
    /// Who was last asked for it.
    pub helper: Option<ValidatorId>,
    /// What this validator has passed on to its group, and what it will as soon as it can.
    passed: usize,
    owed: usize,
    rounds: usize,
    /// When it will next look whether its group is short.
    pub review: Option<Time>,
}

impl Seat<'_> {
    pub fn group(&self) -> &RelayGroup {
        &self.plan.groups[self.group]
    }

    /// Only those who do their own part get the reserve. Otherwise a third of idle relays would add half to the others' load.
    fn recipients(&self, author: ValidatorId, is_reserve: bool) -> ValidatorSet {
        let RelayGroup { relays, rest } = self.group();
        let relays = relays.iter().filter(|&&relay| !is_reserve || self.active.contains(relay));
        relays.chain(rest).copied().filter(|&member| member != self.me && member != author).collect()
    }

    /// The most shards of the reserve that it may pass on, or none if it is no relay.
    pub fn reserve_max(&self, shape: &Shape) -> usize {
        let RelayGroup { relays, rest } = self.group();
        let neighbours = relays.len() + rest.len() - 1;
        match shape.has_reserve() && neighbours > 0 && relays.contains(&self.me) {
            true => (COPIES_MAX * shape.needed / neighbours).min(shape.needed) + MARGIN,
            false => 0,
        }
    }
}

impl Held {
    /// It has room for so many frames.
    pub fn new(
        now: Time,
        label: Label,
        shape: Shape,
        (root, signature): (Node, Option<Signature>),
        room: usize,
    ) -> Self {
        Self {
            label,
            shape,
            root,
            signature,
            has_rival: false,
            since: now,
            frames: Frames::new(shape, room),
            marks: vec![Mark::default(); shape.shards],
            count: 0,
            is_flat: false,
            flat_count: 0,
            askers: ValidatorSet::default(),
            cover_askers: ValidatorSet::default(),
            batches: None,
            has_waited: false,
            shared: 0,
            helper: None,
            passed: 0,
            owed: 0,
            rounds: 0,
            review: None,
        }
    }

    /// What it counts for, which includes the shards that have yet to come.
    pub fn bytes(&self) -> usize {
        let batches = if self.batches.is_some() { self.shape.batch_bytes_max() } else { 0 };
        PAYLOAD_COST_BYTES + self.frames.room_bytes() + size_of_val(&self.marks[..]) + batches
    }

    pub fn is_whole(&self) -> bool {
        self.count >= self.shape.needed
    }

    pub fn has(&self, index: usize) -> bool {
        self.marks.get(index).is_some_and(|mark| mark.is_checked)
    }

    pub fn has_cover(&self, label: &Label, index: usize) -> bool {
        index >= self.shape.shards && self.label == *label && self.frames.get(index).is_some()
    }

    pub fn covers(&self) -> impl Iterator<Item = &[u8]> {
        self.shape.covers().into_iter().flatten().filter_map(|index| self.frames.get(index))
    }

    pub fn held(&self) -> Vec<bool> {
        self.marks.iter().map(|mark| mark.is_checked).collect()
    }

    /// The tier that should have come whole, as each shard's index and whether it has come as planned.
    pub fn came(&self, plan: &Plan) -> impl Iterator<Item = (usize, bool)> {
        let dispersed =
            if self.seems_flat() { plan.flat_shards(&self.shape) } else { self.shape.shards_of(Tier::First) };
        dispersed.map(|index| (index, self.marks[index].came))
    }

    /// Then it has cost everybody twice as much.
    pub fn came_both_ways(&self) -> bool {
        self.is_flat && self.shared > self.shape.needed / 2
    }

    pub fn awaits_flat(&self, index: usize) -> bool {
        self.shape.shards_of(Tier::Flat).contains(&index) && !self.marks[index].came
    }

    /// Notes that a flat shard has come as planned. Whoever has rebuilt the payload can work such shards out, so it takes
    /// more of them than liars are relays for to show that the author has dispersed them.
    pub fn note_flat(&mut self, index: usize, seat: Seat) {
        let dispersed = seat.plan.flat_shards(&self.shape);
        if dispersed.contains(&index) && self.awaits_flat(index) {
            self.flat_count += 1;
        }
        self.marks[index].came = true;
        if self.flat_count > dispersed.len() / 2 {
            self.settle_flat();
        }
    }

    /// The author has dispersed the flat tier, so no reserve is needed.
    pub fn settle_flat(&mut self) {
        (self.is_flat, self.review) = (true, None);
    }

    /// It is flat, or so far nothing has come any other way.
    pub fn seems_flat(&self) -> bool {
        self.is_flat || self.flat_count > 0 && self.shared == 0
    }

    /// Takes a new shard that has been checked. Once the payload is whole, it keeps only what it may have to pass on.
    pub fn keep(&mut self, index: usize, frame: &[u8], is_duty: bool) {
        if is_duty || !self.is_whole() {
            self.frames.keep(index, frame);
        }
        self.marks[index].is_checked = true;
        self.count += 1;
    }

    /// Notes that a shard has come from the neighbour that should bring it, whether or not it is true or new. True if a
    /// reserve has been drawn on for nothing.
    pub fn note_shared(&mut self, now: Time, index: usize, seat: Seat) -> bool {
        let is_new = !std::mem::replace(&mut self.marks[index].came, true);
        if is_new {
            self.shared += 1;
            self.await_more(now, seat);
        }
        is_new && self.shared > self.shape.first
    }

    /// Passes on a shard of which this validator is the relay, or puts it in reserve.
    pub fn relay(&mut self, now: Time, index: usize, frame: &[u8], seat: Seat, outbox: &mut Outbox) {
        self.marks[index].came = true;
        let is_late =
            self.shape.has_covers() && self.shared >= self.shape.needed && now - self.since >= seat.patience;
        if index < self.shape.first && is_late {
            // The reserve has stood in for it, but not at the idle relays.
            let [all, served] =
                [false, true].map(|is_reserve| seat.recipients(self.label.author, is_reserve));
            outbox.send_frame(served, Lane::Shards, &Shard::stub(self.label, &self.shape, index));
            let idle = all.iter().filter(|&member| !served.contains(member)).collect();
            outbox.send_frame(idle, Lane::Shards, &Bytes::copy_from_slice(frame));
        } else if index < self.shape.first
            || self.owed > 0 && !is_late && self.shared < self.shape.needed + MARGIN
        {
            self.owed -= usize::from(index >= self.shape.first);
            (self.shared, self.passed) = (self.shared + 1, self.passed + 1);
            outbox.send_frame(
                seat.recipients(self.label.author, index >= self.shape.first),
                Lane::Shards,
                &Bytes::copy_from_slice(frame),
            );
        } else {
            self.marks[index].is_in_reserve = true;
        }
        self.await_more(now, seat);
    }

    /// Shards that keep coming put off the first review, but a liar's trickle cannot do so for long.
    fn await_more(&mut self, now: Time, seat: Seat) {
        if self.shared >= self.shape.needed || self.is_flat {
            self.review = None;
        } else if self.rounds == 0 && seat.reserve_max(&self.shape) > 0 {
            self.review = Some(now.min(self.since + uplink_time(&self.shape)) + seat.patience);
        }
    }

    /// Passes on this relay's share of what its group lacks.
    pub fn release(&mut self, now: Time, seat: Seat, outbox: &mut Outbox) {
        let (relays, lacking) =
            (&seat.group().relays, self.shape.needed.saturating_sub(self.shared) + MARGIN);
        // Each rounds its share in its own way.
        let sharers =
            (relays.iter().filter(|&&relay| seat.active.contains(relay)).count() + 1).min(relays.len());
        let rank = relays.iter().position(|&relay| relay == seat.me).unwrap_or(0);
        let turn = (rank + self.rounds + self.label.serial as usize % relays.len()) % relays.len();
        let share = (lacking + sharers * turn / relays.len()) / sharers;
        let most = seat.reserve_max(&self.shape).max(self.shape.first.div_ceil(relays.len()) + MARGIN);
        self.owed = share.min(most.saturating_sub(self.passed));
        self.rounds += 1;
        for index in self.shape.shards_of(Tier::Reserve) {
            if self.owed > 0
                && std::mem::take(&mut self.marks[index].is_in_reserve)
                && let Some(frame) = self.frames.get(index).map(Bytes::copy_from_slice)
            {
                (self.owed, self.shared, self.passed) = (self.owed - 1, self.shared + 1, self.passed + 1);
                outbox.send_frame(seat.recipients(self.label.author, true), Lane::Shards, &frame);
            }
        }
        // What is still owed leaves as it comes.
        let has_more = self.passed < most && self.owed == 0 && self.shared < self.shape.needed;
        self.review = has_more.then(|| now + seat.patience * self.rounds as u32);
    }

    /// As many shards as one is short of who has `held` those, as far as they are here. The covers come first.
    pub fn answer<'a>(&'a self, held: &'a [bool]) -> impl Iterator<Item = &'a [u8]> {
        let short = self.shape.needed.saturating_sub(held.iter().filter(|is_held| **is_held).count());
        let lacking = (0..self.shape.shards).filter(|&index| held.get(index) != Some(&true));
        self.covers().chain(lacking.filter_map(|index| self.frames.get(index)).take(short))
    }
}
