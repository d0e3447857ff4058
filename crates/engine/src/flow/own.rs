//! This validator's own batches, from its clients to a proposal.

use switchyard_protocol::Recipient;

use super::*;
use crate::pace::Route;
use crate::tuning::{ENTRUSTED_SLACK, RESEND_FIRST, RESEND_MAX};
use crate::wire::CARRIED_BYTES_MAX;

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
}

impl OwnBatches {
    fn add(&mut self, now: Time, batch: Batch) {
        if !self.numbers.contains_key(&batch.id()) {
            self.last_number += 1;
            self.numbers.insert(batch.id(), self.last_number);
            self.by_age.insert(
                self.last_number,
                Own { batch, submitted: now, resend: now + RESEND_FIRST, reach: Reach::Nobody },
            );
        }
    }

    pub fn remove(&mut self, id: BatchId) {
        if let Some(number) = self.numbers.remove(&id) {
            self.by_age.remove(&number);
        }
    }

    pub fn oldest(&self) -> Option<Time> {
        self.by_age.values().next().map(|own| own.submitted)
    }
}

impl Core {
    pub fn on_submit(&mut self, batch: Verified<Batch>) {
        match self.may_submit() {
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
            true => self.now < self.timers.carrying,
            false => self.peers[*leader].carries && self.peers[*leader].linked_since.is_some(),
        };
        self.leader.filter(|_| self.has_steady_leader()).filter(carries)
    }

    pub fn batch_route(&self) -> Route {
        match self.carrier() {
            Some(leader) if self.peers.distance(leader) < self.peers.round_trip() / 3 => Route::NearLeader,
            Some(_) => Route::FarLeader,
            None => Route::Everybody,
        }
    }

    /// Sends each unproposed batch where it has yet to go. The leader gets them all directly, and so in order.
    /// The others get those that are large or overdue.
    pub fn route_own_batches(&mut self) {
        let (now, me, carrier) = (self.now, self.me(), self.carrier());
        let patience = self.peers.distance(carrier.unwrap_or(me)) + self.pace.proposal + ENTRUSTED_SLACK;
        let mut spread = VecDeque::new();
        for own in self.own_batches.by_age.values_mut().filter(|own| own.reach != Reach::Everybody) {
            // A new leader cannot take over a proposal that has not become ready.
            let is_stranded = || {
                let mut unready = self.chain.tree.gathering().map(|node| &node.proposal);
                unready.any(|proposal| {
                    Some(proposal.proposer) != self.leader
                        && proposal.batches.iter().any(|batch| batch.id == own.batch.id())
                })
            };
            if own.reach != Reach::Nobody && self.mempool.pool.is_pinned(own.batch.id()) && !is_stranded() {
                continue;
            }
            let message = || Message::Batch(own.batch.clone());
            // A new leader that does not carry yet is all that a spread batch can lack.
            let spread_leader = self.leader.filter(|_| matches!(own.reach, Reach::Spread(_)));
            let Some(leader) = carrier.or(spread_leader) else {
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
            } else if !self.mempool.pool.is_pinned(id) || matches!(own.reach, Reach::Entrusted(_)) {
                // A leader may have shown its proposal of the batch to this validator alone.
                own.reach = Reach::Everybody;
                self.outbox.send(Recipient::Others, &Message::Batch(own.batch.clone()));
                // It may have been in a peer's share first, and have been dropped from there.
                self.mempool.pool.add(now, own.batch.clone(), Some(me));
                self.mempool.pool.get_mut(id).expect("an own batch always has room").checked = true;
            }
        }
        for batch in expired {
            self.own_batches.remove(batch);
            self.outbox.push(Output::Dropped { batch, reason: DropReason::TimedOut, sent: true });
        }
    }
}
