//! Whose turn it is, and how much of the processor each peer's frames may take.
//!
//! On each lane, a third of a core is shared evenly between the peers. One that has used up its share is served after all
//! the others, from a reserve that such peers have in common. So a flood costs a bounded part of a core
//! and is never ahead of an honest vote, while a busy honest peer is rarely held up.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use switchyard_types::{Committee, ValidatorId, ValidatorSet};

const SHARED_CORES: f64 = 1.0 / 3.0;
const RESERVE_CORES: f64 = 0.2;
const SAVINGS_MAX: Duration = Duration::from_millis(10);
/// An empty reserve waits for this much, so that it is not spent in tiny wake-ups.
const RESERVE_REFILL: Duration = Duration::from_micros(500);

/// Processor time that accrues at a fixed rate.
pub(crate) struct Allowance {
    cores: f64,
    /// When all that has been spent will have accrued.
    even_at: Instant,
}

impl Allowance {
    pub fn of_peer(now: Instant, committee: Committee) -> Self {
        Self::full(now, SHARED_CORES / (committee.size() - 1).max(1) as f64)
    }

    pub fn reserve(now: Instant) -> Self {
        Self::full(now, RESERVE_CORES)
    }

    fn full(now: Instant, cores: f64) -> Self {
        Self { cores, even_at: now }
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.even_at > now + SAVINGS_MAX.div_f64(self.cores)
    }

    pub fn spend(&mut self, now: Instant, cost: Duration) {
        self.even_at = self.even_at.max(now) + cost.div_f64(self.cores);
    }

    /// When it is worth trying again.
    pub fn usable_at(&self, now: Instant) -> Instant {
        if self.is_spent(now) {
            self.even_at - (SAVINGS_MAX - RESERVE_REFILL).div_f64(self.cores)
        } else {
            now
        }
    }
}

/// The processor time of this thread. Unlike the clock, it does not blame a peer for a busy machine.
pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Peers in line, each at most once.
#[derive(Default)]
pub(crate) struct Line {
    order: VecDeque<ValidatorId>,
    members: ValidatorSet,
}

impl Line {
    pub fn join(&mut self, peer: ValidatorId) {
        if self.members.insert(peer) {
            self.order.push_back(peer);
        }
    }

    pub fn next(&mut self) -> Option<ValidatorId> {
        self.order.pop_front().inspect(|&peer| self.members.remove(peer))
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_its_savings_and_then_only_its_share() {
        let start = Instant::now();
        let mut allowance = Allowance::of_peer(start, Committee::new(11));
        let (step, mut used) = (Duration::from_micros(100), Duration::ZERO);
        for now in (0..100_000).map(|steps| start + step * steps) {
            if !allowance.is_spent(now) {
                allowance.spend(now, step);
                used += step;
            }
        }
        assert_eq!(used.as_millis(), 10 + 10_000 / 30);
    }
}
