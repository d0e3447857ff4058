//! What the router does about parcels that are short of pieces: its own, and those of which others tell it.

use std::time::Duration;

use bytes::Bytes;
use switchyard_protocol::Probation;
use switchyard_types::*;

use super::held::line_time;
use super::{Hand, Router};
use crate::tuning::{FLAT_FIRST, FLAT_MAX, FLAT_RELAPSE, PIECE_GRACE, PIECE_PATIENCE, QUEUEING_MAX};
use crate::voting::outbox::Outbox;
use crate::wire::{Label, Lane, Message};

/// What an author may send one peer directly, under wire version 8.
const AUTHOR_BYTES_PER_SECOND: f64 = 6e5;
/// The same for all peers together. In a large network they all ask at once when it is late.
const AUTHOR_TOTAL_BYTES_PER_SECOND: f64 = 40e6;
const AUTHOR_BURST: Duration = Duration::from_millis(300);

impl Router {
    /// Draws on reserves, judges relays, and asks for the parcels that have stayed short of pieces.
    pub fn mend(&mut self, now: Time, trip_to: impl Fn(ValidatorId) -> Duration, outbox: &mut Outbox) {
        let by = Time(0) + (now - Time(0)).saturating_sub(self.leeway());
        let mut hands = std::mem::take(&mut self.hands);
        for hand in hands.values_mut() {
            hand.release(now, outbox);
            if hand.author != self.me {
                hand.judge(now, self.counts(hand.author), &mut self.misses);
            }
            if hand.asking_due().is_some_and(|due| due <= by) {
                self.ask(by, hand, &trip_to, outbox);
            }
        }
        self.hands = hands;
    }

    /// Asks each of the parcel's menders in turn, and then leaves it to the fetcher. The author only counts who asks, unless it
    /// speaks wire version 8.
    fn ask(
        &mut self,
        now: Time,
        hand: &mut Hand,
        trip_to: impl Fn(ValidatorId) -> Duration,
        outbox: &mut Outbox,
    ) {
        let (author, blamed) = (hand.author, self.misses.blamed());
        for (serial, want) in hand.wants.take_due(now, hand.reserve_time()) {
            if want.asked.is_none() {
                self.note_missed(now, author, !blamed.is_empty());
            }
            let (plan, parcel) = (hand.newest_plan(), hand.parcel(serial));
            let guess = Label { author, start: plan.start, epoch: plan.epoch, plan: plan.number, serial };
            let label = parcel.map_or(guess, |its| its.label);
            let lacking = Message::Lacking { label, held: parcel.map(|its| its.held()).unwrap_or_default() };
            let menders = hand.seat(&label).and_then(|seat| seat.plan.menders(self.me, serial));
            let is_tiered = parcel.is_none_or(|its| its.shape.is_tiered());
            let is_able = |&(_, mender): &(usize, ValidatorId)| {
                self.company.helpers.contains(mender) && ![self.me, author].contains(&mender)
            };
            let turns = menders.into_iter().flatten().enumerate().take(1 + usize::from(is_tiered));
            let next = turns.skip(want.attempts).find(is_able);
            if is_tiered || next.is_none() {
                outbox.send_to(author, &lacking);
            }
            if let Some((turn, helper)) = next {
                let patience = trip_to(helper)
                    + hand.reserve_time()
                    + PIECE_GRACE
                    + parcel.map_or(PIECE_GRACE, |its| line_time(&its.shape));
                outbox.send_to(helper, &lacking);
                hand.wants.note_asked(serial, want, turn, (helper, now + patience));
            }
        }
    }

    fn note_missed(&mut self, now: Time, author: ValidatorId, has_blamed: bool) {
        self.parcels_missed += 1;
        if self.leader == Some(author) {
            self.last_missed = Some(now);
        }
        if has_blamed && self.counts(author) {
            self.last_blamed = Some(now);
        }
    }

    /// Whether the parcels of `author` count against relays.
    fn counts(&self, author: ValidatorId) -> bool {
        !self.company.slow.contains(self.me) && (self.leader == Some(author) || self.busy.contains(author))
    }

    /// Answers once for each parcel, and only with pieces that were received as they are.
    pub fn serve(&mut self, now: Time, from: ValidatorId, label: Label, held: &[bool], outbox: &mut Outbox) {
        let has_room = self.has_room();
        let Some(hand) = self.hands.get_mut(&label.author) else { return };
        let Some((parcel, plan)) = hand.asked_for(&label) else { return };
        let menders = plan.and_then(|plan| plan.menders(from, label.serial));
        let is_mender =
            menders.is_some_and(|[near, far]| near == self.me || far == self.me && parcel.shape.is_tiered());
        let is_counter = label.author == self.me && parcel.shape.is_tiered();
        if !(is_mender || label.author == self.me) || !(parcel.askers.insert(from) || is_counter) {
            return;
        }
        let send = |frame| {
            outbox.send_frame([from].into_iter().collect(), Lane::Batches, &Bytes::copy_from_slice(frame))
        };
        let shape = parcel.shape;
        if label.author != self.me {
            if self.repair.affords(now, from, parcel.answer(held).map(<[u8]>::len).sum()) {
                parcel.answer(held).for_each(send);
            }
        } else if !shape.is_tiered() {
            let rate =
                AUTHOR_BYTES_PER_SECOND.min(AUTHOR_TOTAL_BYTES_PER_SECOND / self.committee.size() as f64);
            let price = Duration::from_secs_f64(shape.frame_bytes() as f64 / rate);
            let affordable = |_: &&[u8]| self.mending[from.index()].try_charge(now, price, AUTHOR_BURST);
            parcel.answer(held).take_while(affordable).for_each(send);
        } else if !parcel.is_flat
            && (self.flat.holds(now) || has_room && parcel.askers.len() > self.committee.liars_max())
        {
            // Later parcels are on their way through the same circles.
            hand.deal_flat_from(label.serial, outbox);
            self.go_flat(now);
        }
    }

    /// Answers once for each parcel.
    pub fn serve_covers(&mut self, now: Time, from: ValidatorId, label: Label, outbox: &mut Outbox) {
        if let Some((parcel, _)) = self.hands.get_mut(&label.author).and_then(|hand| hand.asked_for(&label))
            && label.author != self.me
            && parcel.cover_askers.insert(from)
            && self.repair.affords(now, from, parcel.covers().map(<[u8]>::len).sum())
        {
            for frame in parcel.covers() {
                outbox.send_frame([from].into_iter().collect(), Lane::Pieces, &Bytes::copy_from_slice(frame));
            }
        }
    }

    fn go_flat(&mut self, now: Time) {
        if !self.flat.held_within(now, FLAT_RELAPSE) {
            self.flat = Probation::default();
        }
        if self.flat.sight(now, FLAT_FIRST, FLAT_MAX) {
            tracing::info!(span = ?self.flat.remaining(now), wanted_by = self.wanting_flat.len(), "dealing flat");
        }
    }

    /// Deals flat for a while longer if more want that than can lie.
    pub(super) fn review_route(&mut self, now: Time) {
        let wanting = self.wanting_flat.iter().filter(|&peer| self.company.live.contains(peer)).count();
        if wanting > self.committee.liars_max() && (self.flat.holds(now) || self.has_room()) {
            self.go_flat(now);
        }
    }

    /// Where everything queues, pieces are late and not withheld, and dealing flat would only lengthen the queues.
    pub(super) fn has_room(&self) -> bool {
        self.company.queueing < QUEUEING_MAX
    }

    pub fn due(&self) -> Option<Time> {
        let asking = self.hands.values().filter_map(Hand::asking_due).min().map(|due| due + self.leeway());
        self.hands.values().filter_map(Hand::release_due).chain(asking).min()
    }

    /// What a slow or crowded machine lacks probably waits in queues, which an answer would only lengthen.
    fn leeway(&self) -> Duration {
        let least = if self.company.slow.contains(self.me) { PIECE_PATIENCE } else { Duration::ZERO };
        self.company.queueing.max(least)
    }
}
