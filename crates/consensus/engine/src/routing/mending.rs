//! What the router does about payloads that are short of shards: its own, and those of which others tell it.

use std::time::Duration;

use bytes::Bytes;
use switchyard_protocol::Probation;
use switchyard_types::{Time, ValidatorId};

use super::held::uplink_time;
use super::{Hand, Router};
use crate::tuning::{FLAT_FIRST, FLAT_MAX, FLAT_RELAPSE, QUEUEING_MAX, SHARD_GRACE, SHARD_PATIENCE};
use crate::voting::outbox::Outbox;
use crate::wire::{Label, Lane, Message};

/// What an author may send one peer directly, under wire version 8.
const AUTHOR_BYTES_PER_SECOND: f64 = 6e5;
/// The same for all peers together. In a large network they all ask at once when it is late.
const AUTHOR_TOTAL_BYTES_PER_SECOND: f64 = 40e6;
const AUTHOR_BURST: Duration = Duration::from_millis(300);

impl Router {
    /// Draws on reserves, judges relays, and asks for the payloads that have stayed short of shards.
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

    /// Asks each of the payload's menders in turn, and then leaves it to the fetcher. The author only counts who asks, unless it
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
            let (plan, payload) = (hand.newest_plan(), hand.payload(serial));
            let guess = Label { author, start: plan.start, epoch: plan.epoch, plan: plan.number, serial };
            let label = payload.map_or(guess, |its| its.label);
            let lacking = Message::Lacking { label, held: payload.map(|its| its.held()).unwrap_or_default() };
            let menders = hand.seat(&label).and_then(|seat| seat.plan.menders(self.me, serial));
            let is_tiered = payload.is_none_or(|its| its.shape.is_tiered());
            let is_able = |&(_, mender): &(usize, ValidatorId)| {
                self.peer_view.helpers.contains(mender) && ![self.me, author].contains(&mender)
            };
            let turns = menders.into_iter().flatten().enumerate().take(1 + usize::from(is_tiered));
            let next = turns.skip(want.attempts).find(is_able);
            if is_tiered || next.is_none() {
                outbox.send_to(author, &lacking);
            }
            if let Some((turn, helper)) = next {
                let patience = trip_to(helper)
                    + hand.reserve_time()
                    + SHARD_GRACE
                    + payload.map_or(SHARD_GRACE, |its| uplink_time(&its.shape));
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

    /// Whether the payloads of `author` count against relays.
    fn counts(&self, author: ValidatorId) -> bool {
        !self.peer_view.slow.contains(self.me) && (self.leader == Some(author) || self.busy.contains(author))
    }

    /// Answers once for each payload, and only with shards that were received as they are.
    pub fn serve(&mut self, now: Time, from: ValidatorId, label: Label, held: &[bool], outbox: &mut Outbox) {
        let has_room = self.has_room();
        let Some(hand) = self.hands.get_mut(&label.author) else { return };
        let Some((payload, plan)) = hand.asked_for(&label) else { return };
        let menders = plan.and_then(|plan| plan.menders(from, label.serial));
        let is_mender =
            menders.is_some_and(|[near, far]| near == self.me || far == self.me && payload.shape.is_tiered());
        let is_counter = label.author == self.me && payload.shape.is_tiered();
        if !(is_mender || label.author == self.me) || !(payload.askers.insert(from) || is_counter) {
            return;
        }
        let send = |frame| {
            outbox.send_frame([from].into_iter().collect(), Lane::Batches, &Bytes::copy_from_slice(frame))
        };
        let shape = payload.shape;
        if label.author != self.me {
            if self.repair.affords(now, from, payload.answer(held).map(<[u8]>::len).sum()) {
                payload.answer(held).for_each(send);
            }
        } else if !shape.is_tiered() {
            let rate =
                AUTHOR_BYTES_PER_SECOND.min(AUTHOR_TOTAL_BYTES_PER_SECOND / self.committee.size() as f64);
            let price = Duration::from_secs_f64(shape.frame_bytes() as f64 / rate);
            let affordable = |_: &&[u8]| self.mending[from.index()].try_charge(now, price, AUTHOR_BURST);
            payload.answer(held).take_while(affordable).for_each(send);
        } else if !payload.is_flat
            && (self.flat.holds(now) || has_room && payload.askers.len() > self.committee.liars_max())
        {
            // Later payloads are on their way through the same relay groups.
            hand.disperse_flat_from(label.serial, outbox);
            self.go_flat(now);
        }
    }

    /// Answers once for each payload.
    pub fn serve_covers(&mut self, now: Time, from: ValidatorId, label: Label, outbox: &mut Outbox) {
        if let Some((payload, _)) = self.hands.get_mut(&label.author).and_then(|hand| hand.asked_for(&label))
            && label.author != self.me
            && payload.cover_askers.insert(from)
            && self.repair.affords(now, from, payload.covers().map(<[u8]>::len).sum())
        {
            for frame in payload.covers() {
                outbox.send_frame([from].into_iter().collect(), Lane::Shards, &Bytes::copy_from_slice(frame));
            }
        }
    }

    fn go_flat(&mut self, now: Time) {
        if !self.flat.held_within(now, FLAT_RELAPSE) {
            self.flat = Probation::default();
        }
        if self.flat.sight(now, FLAT_FIRST, FLAT_MAX) {
            tracing::info!(span = ?self.flat.remaining(now), wanted_by = self.wanting_flat.len(), "flat dispersal");
        }
    }

    /// Disperses flat for a while longer if more want that than can lie.
    pub(super) fn review_route(&mut self, now: Time) {
        let wanting = self.wanting_flat.iter().filter(|&peer| self.peer_view.live.contains(peer)).count();
        if wanting > self.committee.liars_max() && (self.flat.holds(now) || self.has_room()) {
            self.go_flat(now);
        }
    }

    /// Where everything queues, shards are late and not withheld, and flat dispersal would only lengthen the queues.
    pub(super) fn has_room(&self) -> bool {
        self.peer_view.queueing < QUEUEING_MAX
    }

    pub fn due(&self) -> Option<Time> {
        let asking = self.hands.values().filter_map(Hand::asking_due).min().map(|due| due + self.leeway());
        self.hands.values().filter_map(Hand::release_due).chain(asking).min()
    }

    /// What a slow or crowded machine lacks probably waits in queues, which an answer would only lengthen.
    fn leeway(&self) -> Duration {
        let least = if self.peer_view.slow.contains(self.me) { SHARD_PATIENCE } else { Duration::ZERO };
        self.peer_view.queueing.max(least)
    }
}
