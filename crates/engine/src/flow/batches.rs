//! Batches, in and out of the pool.

use std::time::Duration;

use switchyard_protocol::Recipient;

use super::*;
use crate::Set;
use crate::budget::PIPELINE_BYTES_MAX;
use crate::pool::Arrival;

const RESEND_FIRST: Duration = ms(1000);
const RESEND_MAX: Duration = ms(4000);
/// With a batch of its own waiting this long, a validator takes no more than a trickle.
const BUSY_AGE: Duration = ms(1000);
const TRICKLE_BYTES: usize = 64 << 10;
/// A crowded network still takes a whole batch from each validator, beside single transfers.
const WINDOW_BYTES_MIN: usize = limits::BATCH_BYTES_MAX + TRICKLE_BYTES;
/// How long a validator's commits widen its window.
const WINDOW_MEMORY: Duration = ms(500);
/// Further behind its peers than this, a validator sends its clients elsewhere.
const BEHIND_BLOCKS: u64 = 200;
/// A link that is newer than this may have missed a batch through nobody's fault.
const LINK_SETTLED: Duration = ms(2000);
/// How long after a proposal its batches may come, beside a round trip.
const WITHHELD_SLACK: Duration = ms(50);

struct Own {
    batch: Batch,
    submitted: Time,
    resend: Time,
}

/// This validator's uncommitted batches, which it sends until they are ordered.
#[derive(Default)]
pub struct OwnBatches {
    by_age: BTreeMap<u64, Own>,
    numbers: Map<BatchId, u64>,
    last_number: u64,
    bytes: usize,
    /// The bytes that had lately been committed, at that time. They fade.
    committed: (Time, f64),
}

impl OwnBatches {
    fn add(&mut self, now: Time, batch: Batch) {
        if !self.numbers.contains_key(&batch.id()) {
            self.last_number += 1;
            self.bytes += batch.bytes().len();
            self.numbers.insert(batch.id(), self.last_number);
            self.by_age.insert(self.last_number, Own { batch, submitted: now, resend: now + RESEND_FIRST });
        }
    }

    fn remove(&mut self, id: BatchId) {
        if self.numbers.remove(&id).and_then(|number| self.by_age.remove(&number)).is_some() {
            self.bytes -= id.bytes as usize;
        }
    }

    fn commit(&mut self, now: Time, id: BatchId) {
        if self.numbers.contains_key(&id) {
            self.committed = (now, self.lately_committed(now) + f64::from(id.bytes));
            self.remove(id);
        }
    }

    fn lately_committed(&self, now: Time) -> f64 {
        let (then, bytes) = self.committed;
        bytes * (-(now - then).div_duration_f64(WINDOW_MEMORY)).exp2()
    }

    /// What more may be under way in a crowded network: it follows what gets through. An outage is no overload,
    /// so it fades only up to the `last_commit` of any batch.
    fn window_room(&self, last_commit: Time) -> usize {
        (WINDOW_BYTES_MIN + self.lately_committed(last_commit) as usize).saturating_sub(self.bytes)
    }

    pub fn oldest(&self) -> Option<Time> {
        self.by_age.values().next().map(|own| own.submitted)
    }
}

impl Core {
    pub(super) fn is_behind(&self) -> bool {
        self.peers.network_height().0.saturating_sub(self.tip.height.0) > BEHIND_BLOCKS
    }

    pub fn intake(&self) -> Result<usize, DropReason> {
        if !self.may_sign() || self.is_behind() {
            return Err(DropReason::Behind);
        }
        let slow = self.own_batches.oldest().is_some_and(|oldest| self.now - oldest > BUSY_AGE);
        let is_crowded = self.pool.loose_bytes() + self.epoch.tree.pinned_bytes() > PIPELINE_BYTES_MAX;
        let window_room =
            if is_crowded { self.own_batches.window_room(self.last_commit) } else { usize::MAX };
        match self.pool.own_room_bytes().min(window_room) {
            room if room > 0 && !(slow && self.own_batches.bytes > TRICKLE_BYTES) => Ok(room),
            _ => Err(DropReason::Busy),
        }
    }

    pub fn on_submit(&mut self, batch: Verified<Batch>) {
        match self.intake() {
            Err(reason) if !self.own_batches.numbers.contains_key(&batch.id()) => {
                self.outbox.push(Output::Dropped { batch: batch.id(), reason, sent: false });
            }
            _ => {
                self.own_batches.add(self.now, (*batch).clone());
                self.broadcast_batch(batch);
            }
        }
    }

    pub(super) fn broadcast_batch(&mut self, batch: Verified<Batch>) {
        self.outbox.send(Recipient::Others, &Message::Batch((*batch).clone()));
        self.add_checked(batch, Some(self.me()));
    }

    pub(super) fn add_checked(&mut self, batch: Verified<Batch>, source: Option<ValidatorId>) {
        let id = batch.id();
        self.pool.add(self.now, batch.into_inner(), source);
        self.mark_checked(id);
    }

    fn mark_checked(&mut self, id: BatchId) {
        if let Some(held) = self.pool.get_mut(id) {
            held.checked = true;
            self.work_stirred = true;
            self.chain_stirred |= self.pool.is_pinned(id);
        }
    }

    /// A stray that the leader has fetched joins the share of whoever gave it.
    pub(super) fn on_fetched(&mut self, from: ValidatorId, batch: Batch) {
        let (id, pinned) = (batch.id(), self.pool.is_pinned(batch.id()));
        self.fetcher.arrived(id);
        if self.pool.get(id).is_none() && (pinned || self.watchdog.is_stray(id)) {
            self.counters.batches_fetched += 1;
            self.on_batch(from, batch, (!pinned).then_some(from));
        }
    }

    pub(super) fn on_batch(&mut self, from: ValidatorId, batch: Batch, source: Option<ValidatorId>) {
        let id = batch.id();
        if self.peers.is_barred(self.now, from) && !self.pool.is_pinned(id) {
            self.counters.frames_dropped += 1;
            return;
        }
        match self.pool.add(self.now, batch, source) {
            Arrival::New => {
                self.checker.add(id, from);
                self.chain_stirred |= self.pool.is_pinned(id);
                let claimers = self.watchdog.take_stray(id);
                if !claimers.is_empty() {
                    claimers.iter().for_each(|claimer| self.take_claim(claimer, id));
                }
            }
            Arrival::Known => {}
            Arrival::NoRoom => self.counters.frames_dropped += 1,
        }
    }

    pub(super) fn take_claim(&mut self, from: ValidatorId, id: BatchId) {
        let quorum = self.epochs.current().quorum();
        self.work_stirred |= self.watchdog.take_claim(self.now, from, id, &mut self.pool, quorum);
    }

    pub(super) fn check_spacing(&self) -> Duration {
        if self.leader == Some(self.me()) { self.pace.leader_check } else { self.pace.follower_check }
    }

    pub(super) fn start_checks(&mut self) {
        while self.checker.due(self.check_spacing()).is_some_and(|due| due <= self.now) {
            self.outbox.push(self.checker.start(self.now, &self.pool));
        }
    }

    pub fn on_checked(&mut self, job: u64, verdicts: Vec<Option<Verified<Batch>>>) {
        for ((id, from), verdict) in self.checker.finish(job).into_iter().zip(verdicts) {
            match verdict {
                Some(batch) => self.mark_checked(batch.id()),
                None => {
                    self.pool.remove(id);
                    self.peers.bar(self.now, from);
                }
            }
        }
    }

    pub(super) fn commit_batch(&mut self, batch: &BatchRef) {
        self.own_batches.commit(self.now, batch.id);
        if self.pool.commit(batch.id, self.tip.height) {
            self.name_withholder(batch.source);
        }
    }

    pub(super) fn batch_patience(&self) -> Duration {
        WITHHELD_SLACK + self.peers.round_trip()
    }

    /// Names the senders that a proposal has long been waiting for. One that waits for ever never commits.
    pub(super) fn watch_senders(&mut self) {
        let patience = self.batch_patience();
        let stuck =
            self.epoch.tree.gathering().filter(|node| !node.is_final() && self.now - node.since > patience);
        let missing =
            stuck.flat_map(|node| &node.proposal.batches).filter(|batch| self.pool.get(batch.id).is_none());
        let sources: ValidatorSet =
            missing.map(|batch| batch.source).filter(|&v| self.peers.is_peer(v)).collect();
        if !sources.is_empty() && !self.is_loaded(&Set::default()) {
            sources.iter().for_each(|source| self.name_withholder(source));
        }
    }

    fn name_withholder(&mut self, source: ValidatorId) {
        let settled = |since: Time| self.now - since > LINK_SETTLED;
        if self.peers.is_peer(source)
            && self.peers[source].linked_since.is_some_and(settled)
            && !self.is_behind()
        {
            self.watchdog.name_withholder(self.now, source);
        }
    }

    pub(super) fn send_own_batches(&mut self, peer: ValidatorId) {
        for own in self.own_batches.by_age.values() {
            self.outbox.send_to(peer, &Message::Batch(own.batch.clone()));
        }
    }

    /// Sends again those that no proposal names, and gives up on those that can no longer be ordered.
    pub(super) fn resend_own_batches(&mut self) {
        let (now, me) = (self.now, self.me());
        let mut expired = Vec::new();
        for own in self.own_batches.by_age.values_mut().filter(|own| own.resend <= now) {
            let (id, age) = (own.batch.id(), now - own.submitted);
            own.resend = now + age.min(RESEND_MAX);
            if age > limits::ID_EARLY_MAX + limits::ID_LATE_MAX {
                expired.push(id);
            } else if !self.pool.is_pinned(id) {
                self.outbox.send(Recipient::Others, &Message::Batch(own.batch.clone()));
                // It may have been in a peer's share first, and have been dropped from there.
                self.pool.add(now, own.batch.clone(), Some(me));
                self.pool.get_mut(id).expect("an own batch always has room").checked = true;
            }
        }
        for batch in expired {
            self.own_batches.remove(batch);
            self.outbox.push(Output::Dropped { batch, reason: DropReason::TimedOut, sent: true });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_widens_with_own_commits_and_narrows_as_others_commit() {
        let (mut own, start) = (OwnBatches::default(), Time(0));
        let [first, second, foreign] = [1, 2, 3].map(|byte| Batch::new(vec![byte; 100_000].into()).unwrap());
        own.add(start, first.clone());
        own.add(start, second.clone());
        assert_eq!(own.window_room(start), 0);
        for batch in [first, second, foreign] {
            own.commit(start, batch.id());
        }
        assert_eq!(own.window_room(start), WINDOW_BYTES_MIN + 200_000);
        assert_eq!(own.window_room(start + WINDOW_MEMORY), WINDOW_BYTES_MIN + 100_000);
    }
}
