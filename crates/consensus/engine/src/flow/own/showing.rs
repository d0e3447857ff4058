//! What an origin does about its batches that are late.
//!
//! A late batch may have been lost or censored, so its origin sends it again and shows it to everybody. But batches are
//! also late under overload, which more bytes would make worse. No origin can tell the two apart, and none tries to:
//!
//! 1. Showing has a fixed share of the bytes that the network commits, which the waiting origins split. So an origin
//!    that is singled out shows its batches at once, and a network in which all wait shows few.
//! 2. A batch that its receiver may well hold goes as an id. A receiver that lacks it asks.
//! 3. Nothing holds back a batch that has waited for [`PATIENCE_MAX`]. The windows keep an overload's waits far below
//!    that, and it bounds what liars gain by claiming to wait.

use super::*;
use crate::mempool::manifests;
use crate::sync::fetcher::take_request;
use crate::tuning::RESEND_MAX;
use crate::wire::{FETCH_BYTES_MAX, Request};

/// So many of its oldest batches are all that an origin can report, and so all that it need show.
const SHOWN_MAX: usize = 8;
/// Rule 1: one part in so many, or this rate if that is more, since a censor may commit nothing.
const SHOWING_PARTS: f64 = 16.0;
const SHOWING_BYTES_PER_SECOND_MIN: f64 = 80e3;
/// What one origin's copies for everybody may come to.
const COPIES_BYTES_PER_SECOND: f64 = 4e6;
/// A batch that fits a packet costs no more than its id, and spares its receiver a round trip.
const WHOLE_BYTES_MAX: usize = 1 << 10;
const PATIENCE_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Showing {
    /// Up to when the share has been used.
    spent_until: Time,
    /// When a batch that had waited long was first committed, since a manifest was last considered.
    served_late: Option<Time>,
}

impl Showing {
    pub fn note_commit(&mut self, now: Time, submitted: Time) {
        if now - submitted > PATIENCE_MAX {
            self.served_late.get_or_insert(now);
        }
    }

    /// Whether the share has earned a batch its `price` since it became `late`, which is then spent. Nothing is saved up
    /// before that, or all origins would show a batch just as an overload begins.
    fn afford(&mut self, now: Time, late: Time, price: Duration) -> bool {
        let earned = self.spent_until.max(late) + price;
        if earned < now {
            self.spent_until = earned;
        }
        earned < now
    }
}

impl Own {
    fn time_to_copy(&self, committee: Committee) -> Duration {
        Duration::from_secs_f64(
            (self.batch.bytes().len() * committee.size()) as f64 / COPIES_BYTES_PER_SECOND,
        )
    }

    /// Rule 3.
    fn is_old(&self, now: Time, committee: Committee) -> bool {
        now - self.submitted > PATIENCE_MAX + self.time_to_copy(committee)
    }
}

/// Rule 2: the ids for one validator, or else for all.
#[derive(Default)]
struct Reminders(BTreeMap<Option<ValidatorId>, Vec<(BatchId, BatchNumber)>>);

impl Reminders {
    fn add(&mut self, own: &Own, me: ValidatorId, outbox: &mut Outbox) {
        let to = match own.reach {
            _ if own.batch.bytes().len() <= WHOLE_BYTES_MAX => return own.send(me, outbox),
            Reach::Leader(leader) if leader != me => Some(leader),
            reach if reach.is_everybody() => None,
            _ => return,
        };
        self.0.entry(to).or_default().push((own.batch.id(), own.number));
    }

    fn send(self, outbox: &mut Outbox) {
        for (to, batches) in self.0 {
            for some in batches.chunks(limits::PROPOSAL_BATCHES_MAX) {
                outbox.send(to.map_or(Recipient::Others, Recipient::One), &Message::Shown(some.to_vec()));
            }
        }
    }
}

impl Core {
    /// Shows everybody the batches by which they can hold the leader to account: the oldest unproposed one once it
    /// is a little late, and the oldest few, proposed or not, once they have long been uncertified.
    pub(in crate::flow) fn show_late_batches(&mut self) {
        let (now, me, committee, outlook) = (self.now, self.me(), self.peers.committee(), self.outlook());
        let share =
            (self.mempool.load.bytes_per_second(now) / SHOWING_PARTS).max(SHOWING_BYTES_PER_SECOND_MIN);
        let seconds_per_byte = self.mempool.others_waiting as f64 / share;
        let little_late = outlook.trip + REPORT_AFTER;
        let shown_max = SHOWN_MAX.min(self.mempool.room_to_show(&outlook));
        let (mut is_first_unproposed, mut reminders) = (shown_max > 0, Reminders::default());
        let OwnBatches { by_age, showing, .. } = &mut self.own_batches;
        for (rank, own) in by_age.values_mut().enumerate() {
            let (bytes, is_unproposed) =
                (own.batch.bytes().len(), !self.mempool.pool.is_pinned(own.batch.id()));
            let patience = match is_unproposed && std::mem::take(&mut is_first_unproposed) {
                true => little_late,
                false if rank < shown_max => RESEND_FIRST.max(little_late * 2),
                false => continue,
            };
            let price =
                Duration::from_secs_f64(bytes as f64 * seconds_per_byte).max(own.time_to_copy(committee));
            if !own.reach.is_everybody()
                && (own.is_old(now, committee) || showing.afford(now, own.submitted + patience, price))
                && self.peers.uplink.afford_resending(now, bytes * committee.size())
            {
                let is_news = is_unproposed && own.reach != Reach::Dispersed;
                (own.reach, own.resend) = (Reach::Everybody, now + RESEND_FIRST);
                match is_news {
                    true => own.send(me, &mut self.outbox),
                    false => reminders.add(own, me, &mut self.outbox),
                }
            }
        }
        reminders.send(&mut self.outbox);
    }

    /// Shows everybody all its old batches and their [manifest](manifests), if the leader serves some and leaves the
    /// rest. A leader that serves none is caught by the oldest. One manifest stands until all its batches have gone,
    /// since a new one would start their clocks again.
    pub(in crate::flow) fn show_manifest(&mut self) {
        let (now, me, committee) = (self.now, self.me(), self.peers.committee());
        let has_liars = self.outlook().liars_max > 0;
        let OwnBatches { by_age, showing, manifest, .. } = &mut self.own_batches;
        manifest.take_if(|_| !by_age.values().any(|own| own.is_listed));
        // After an outage, old batches commit soon after each other, and need no manifest.
        let has_lasted = |since: &mut Time| now - *since > RESEND_FIRST;
        if manifest.is_none() && showing.served_late.take_if(has_lasted).is_some() && has_liars {
            let (mut batches, mut reminders) = (Vec::new(), Reminders::default());
            let old = by_age.values_mut().filter(|own| own.is_old(now, committee));
            for own in old.take(manifests::len_max(committee)) {
                if !own.reach.is_everybody() {
                    (own.reach, own.resend) = (Reach::Everybody, now + RESEND_MAX);
                    // A busy origin's queue is longer than a link's, so each peer fetches what it lacks.
                    reminders.add(own, me, &mut self.outbox);
                }
                own.is_listed = true;
                batches.push(own.batch.id());
            }
            reminders.send(&mut self.outbox);
            *manifest = (!batches.is_empty()).then_some((batches, now));
        }
        if let Some((batches, resend)) = manifest.as_mut().filter(|(_, resend)| *resend <= now) {
            *resend = now + RESEND_MAX;
            self.outbox.send(Recipient::Others, &Message::Manifest(batches.clone()));
            self.mempool.take_manifest(me, batches.clone(), Some(now));
        }
    }

    /// Sends again those that may have been dropped, and gives up on those that can no longer be ordered.
    pub(in crate::flow) fn resend_own_batches(&mut self) {
        let (now, me, patience) = (self.now, self.me(), self.crowd_patience());
        let (mut expired, mut reminders) = (Vec::new(), Reminders::default());
        let ranked = self.own_batches.by_age.values_mut().enumerate();
        for (rank, own) in ranked.filter(|(_, own)| own.resend.max(own.submitted + patience) <= now) {
            let (id, age) = (own.batch.id(), now - own.submitted);
            own.resend = now + age.min(RESEND_MAX);
            if age > limits::ID_EARLY_MAX + limits::ID_LATE_MAX {
                expired.push(id);
            } else if !self.mempool.pool.is_pinned(id)
                || own.is_listed
                || (rank < SHOWN_MAX && own.reach.is_everybody())
            {
                let copies = if own.reach.is_everybody() { self.peers.committee().size() } else { 1 };
                if self
                    .peers
                    .uplink
                    .afford_resending(now, own.batch.bytes().len().min(WHOLE_BYTES_MAX) * copies)
                {
                    reminders.add(own, me, &mut self.outbox);
                }
                // It may have been in a peer's share first, and have been dropped from there.
                self.mempool.pool.add(now, own.batch.clone(), Some(me));
                self.mempool.pool.get_mut(id).expect("an own batch always has room").checked = true;
                self.mempool.pool.sort_in(BatchRef { id, source: me }, own.number);
            }
        }
        reminders.send(&mut self.outbox);
        for batch in expired {
            self.own_batches.remove(batch);
            self.outbox.push(Output::Dropped { batch, reason: DropReason::TimedOut, sent: true });
        }
    }

    /// Rule 2, at the receiver.
    pub(in crate::flow) fn on_shown(&mut self, origin: ValidatorId, batches: Vec<(BatchId, BatchNumber)>) {
        let mut lacking = Vec::new();
        for (id, number) in batches.into_iter().take(limits::PROPOSAL_BATCHES_MAX) {
            match self.mempool.pool.get(id) {
                Some(held) => self.on_origins_batch(origin, held.batch.clone(), number),
                None => lacking.extend((id.bytes as usize <= FETCH_BYTES_MAX).then_some(id)),
            }
        }
        while !lacking.is_empty() {
            let batches = take_request(&mut lacking);
            self.outbox.send_to(origin, &Message::Request(Request::Shown { batches }));
        }
    }
}
