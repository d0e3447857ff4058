//! What an origin does about its batches that are late.

use super::*;
use crate::mempool::manifests;
use crate::tuning::RESEND_MAX;

/// So many of its oldest batches are all that an origin can report, and so all that it need show.
const SHOWN_MAX: usize = 8;
/// A batch is given the time that it takes to reach everybody at this rate. Large batches are late mostly under
/// overload, which showing them would make worse.
const SHOWING_BYTES_PER_SECOND: f64 = 4e6;
/// After an outage, old batches commit within this time of each other, and need no manifest.
const DRAINING_MAX: Duration = Duration::from_secs(1);

impl Own {
    /// Whether it has waited for `patience`, beside the time that it would take to show to so many `validators`.
    fn has_waited(&self, now: Time, patience: Duration, validators: usize) -> bool {
        let sending = (self.batch.bytes().len() * validators) as f64 / SHOWING_BYTES_PER_SECOND;
        now - self.submitted > patience + Duration::from_secs_f64(sending)
    }
}

impl Core {
    /// Shows everybody the batches by which they can hold the leader to account: the oldest unproposed one once it
    /// is a little late, and the oldest few, proposed or not, once they have long been uncertified.
    pub(in crate::flow) fn show_late_batches(&mut self) {
        let (now, validators) = (self.now, self.peers.committee().size());
        let is_served = self.mempool.load.is_served(now, self.peers.committee());
        let little_late = self.outlook().trip + REPORT_AFTER;
        let shown_max = SHOWN_MAX.min(self.mempool.room_to_show(&self.outlook()));
        let mut is_first_unproposed = shown_max > 0;
        for (rank, own) in self.own_batches.by_age.values_mut().enumerate() {
            let is_unproposed = !self.mempool.pool.is_pinned(own.batch.id());
            let patience = match is_unproposed && std::mem::take(&mut is_first_unproposed) {
                true => little_late,
                false if rank < shown_max => RESEND_FIRST.max(little_late * 2),
                false => continue,
            };
            let patience = if is_served { patience.max(SERVED_PATIENCE) } else { patience };
            if !own.reach.is_everybody()
                && own.has_waited(now, patience, validators)
                && self.peers.line.afford_resending(now, own.batch.bytes().len() * validators)
            {
                (own.reach, own.resend) = (Reach::Everybody, now + RESEND_FIRST);
                own.send(self.config.me, &mut self.outbox);
            }
        }
    }

    /// Shows everybody all its old batches and their [manifest](manifests), if the leader serves some and leaves the
    /// rest. A leader that serves none is caught by the oldest. One manifest stands until all its batches have gone,
    /// since a new one would start their clocks again.
    pub(in crate::flow) fn show_manifest(&mut self) {
        let (now, me, committee) = (self.now, self.me(), self.peers.committee());
        let has_liars = self.outlook().liars_max > 0;
        let OwnBatches { by_age, served_late, manifest, .. } = &mut self.own_batches;
        manifest.take_if(|_| !by_age.values().any(|own| own.is_listed));
        if manifest.is_none() && served_late.take_if(|at| now - *at > DRAINING_MAX).is_some() && has_liars {
            let mut batches = Vec::new();
            let old =
                by_age.values_mut().filter(|own| own.has_waited(now, SERVED_PATIENCE, committee.size()));
            for own in old.take(manifests::len_max(committee)) {
                if !own.reach.is_everybody() {
                    (own.reach, own.resend) = (Reach::Everybody, now + RESEND_MAX);
                    own.send(me, &mut self.outbox);
                }
                own.is_listed = true;
                batches.push(own.batch.id());
            }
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
        let mut expired = Vec::new();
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
                if self.peers.line.afford_resending(now, own.batch.bytes().len() * copies) {
                    own.send(me, &mut self.outbox);
                }
                // It may have been in a peer's share first, and have been dropped from there.
                self.mempool.pool.add(now, own.batch.clone(), Some(me));
                self.mempool.pool.get_mut(id).expect("an own batch always has room").checked = true;
                self.mempool.pool.sort_in(BatchRef { id, source: me }, own.number);
            }
        }
        for batch in expired {
            self.own_batches.remove(batch);
            self.outbox.push(Output::Dropped { batch, reason: DropReason::TimedOut, sent: true });
        }
    }
}
