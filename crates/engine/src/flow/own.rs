//! This validator's own batches, from its clients to a proposal.

use std::time::Duration;

use switchyard_protocol::Recipient;

use super::*;
use crate::tuning::ENTRUSTED_SLACK;
use crate::wire::CARRIED_BYTES_MAX;

const RESEND_FIRST: Duration = ms(1000);
const RESEND_MAX: Duration = ms(4000);
/// A crowded network still takes a whole batch from each validator, beside single transfers.
const WINDOW_BYTES_MIN: usize = limits::BATCH_BYTES_MAX + super::batches::TRICKLE_BYTES;
/// How long a validator's commits widen its window.
const WINDOW_MEMORY: Duration = ms(500);

struct Own {
    batch: Batch,
    submitted: Time,
    resend: Time,
    reach: Reach,
}

/// Who has been sent a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach {
    Nobody,
    /// This leader alone.
    Entrusted(ValidatorId),
    /// This leader directly, and the others through relays.
    Spread(ValidatorId),
    Everybody,
}

/// This validator's uncommitted batches, which it sends until they are ordered.
#[derive(Default)]
pub struct OwnBatches {
    by_age: BTreeMap<u64, Own>,
    numbers: Map<BatchId, u64>,
    last_number: u64,
    pub bytes: usize,
    /// The bytes that had lately been committed, at that time. They fade.
    committed: (Time, f64),
}

impl OwnBatches {
    fn add(&mut self, now: Time, batch: Batch) {
        if !self.numbers.contains_key(&batch.id()) {
            self.last_number += 1;
            self.bytes += batch.bytes().len();
            self.numbers.insert(batch.id(), self.last_number);
            self.by_age.insert(
                self.last_number,
                Own { batch, submitted: now, resend: now + RESEND_FIRST, reach: Reach::Nobody },
            );
        }
    }

    fn remove(&mut self, id: BatchId) {
        if self.numbers.remove(&id).and_then(|number| self.by_age.remove(&number)).is_some() {
            self.bytes -= id.bytes as usize;
        }
    }

    pub fn commit(&mut self, now: Time, id: BatchId) {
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
    pub fn window_room(&self, last_commit: Time) -> usize {
        (WINDOW_BYTES_MIN + self.lately_committed(last_commit) as usize).saturating_sub(self.bytes)
    }

    pub fn oldest(&self) -> Option<Time> {
        self.by_age.values().next().map(|own| own.submitted)
    }
}

impl Core {
    pub fn on_submit(&mut self, batch: Verified<Batch>) {
        match self.intake() {
            Err(reason) if !self.own_batches.numbers.contains_key(&batch.id()) => {
                self.outbox.push(Output::Dropped { batch: batch.id(), reason, sent: false });
            }
            _ => {
                self.own_batches.add(self.now, (*batch).clone());
                self.add_checked(batch, Some(self.me()));
                self.route_own_batches();
            }
        }
    }

    /// The leader to which batches can go alone, if there is one.
    pub fn carrier(&self) -> Option<ValidatorId> {
        let carries = |leader: &ValidatorId| match *leader == self.me() {
            true => self.now < self.schedule.carrying,
            false => self.peers[*leader].carries && self.peers[*leader].linked_since.is_some(),
        };
        self.leader.filter(|_| self.has_steady_leader()).filter(carries)
    }

    /// Sends each unproposed batch where it has yet to go. The leader gets them all directly, and so in order.
    /// The others get those that are large or overdue.
    pub fn route_own_batches(&mut self) {
        let (now, me, carrier) = (self.now, self.me(), self.carrier());
        let patience = self.peers.distance(carrier.unwrap_or(me)) + ENTRUSTED_SLACK;
        let mut spread = VecDeque::new();
        for own in self.own_batches.by_age.values_mut().filter(|own| own.reach != Reach::Everybody) {
            if own.reach != Reach::Nobody && self.pool.is_pinned(own.batch.id()) {
                continue;
            }
            let message = || Message::Batch(own.batch.clone());
            let Some(leader) = carrier else {
                self.outbox.send(Recipient::Others, &message());
                own.reach = Reach::Everybody;
                continue;
            };
            if leader != me && ![Reach::Entrusted(leader), Reach::Spread(leader)].contains(&own.reach) {
                self.outbox.send_to(leader, &message());
            }
            let is_small = own.batch.id().bytes <= CARRIED_BYTES_MAX;
            own.reach = match own.reach {
                Reach::Spread(_) => Reach::Spread(leader),
                _ if is_small && now - own.submitted <= patience => Reach::Entrusted(leader),
                _ => {
                    spread.push_back(own.batch.clone());
                    Reach::Spread(leader)
                }
            };
        }
        self.spread_batches(spread, carrier);
    }

    pub(super) fn broadcast_batch(&mut self, batch: Verified<Batch>) {
        self.outbox.send(Recipient::Others, &Message::Batch((*batch).clone()));
        self.add_checked(batch, Some(self.me()));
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
