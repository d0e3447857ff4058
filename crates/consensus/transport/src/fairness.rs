//! Whose turn it is, and how much of the processor each peer's frames may take.
//!
//! Every peer has an equal share, and as many as can lie have a quarter of a core between them. One that has used up
//! its share is served after all the others, from a reserve of half a core that such peers have in common. So a
//! leader or a relay may be far busier than the rest, while a flood costs a bounded part of a core and is never
//! ahead of an honest vote.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use switchyard_types::{Committee, ValidatorId, ValidatorSet};

use crate::bucket::Bucket;

const LIARS_DILUTION: u32 = 4;
const RESERVE_DILUTION: u32 = 2;
const SAVINGS_MAX: Duration = Duration::from_millis(10);
/// Lasts through the largest honest burst.
const RESERVE_SAVINGS_MAX: Duration = Duration::from_millis(100);

/// A long turn may be charged for so much of the thread's earlier work.
const READING_AGE_MAX: Duration = Duration::from_millis(1);

/// Processor time that accrues at a fixed rate.
pub(crate) struct Allowance {
    /// The allowance is one part in this many of a core.
    dilution: u32,
    bucket: Bucket,
}

impl Allowance {
    pub fn of_peer(now: Instant, committee: Committee) -> Self {
        Self::full(now, LIARS_DILUTION * committee.liars_max().max(2) as u32, SAVINGS_MAX)
    }

    pub fn reserve(now: Instant) -> Self {
        Self::full(now, RESERVE_DILUTION, RESERVE_SAVINGS_MAX)
    }

    fn full(now: Instant, dilution: u32, savings: Duration) -> Self {
        Self { dilution, bucket: Bucket::full(now, savings * dilution) }
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.bucket.is_empty(now)
    }

    pub fn is_ample(&self, now: Instant) -> bool {
        self.bucket.is_nearly_full(now)
    }

    pub fn spend(&mut self, now: Instant, cost: Duration) {
        self.bucket.spend(now, cost * self.dilution);
    }

    /// When it is worth trying again.
    pub fn usable_at(&self, now: Instant) -> Instant {
        self.bucket.usable_at(now)
    }
}

/// Times turns. The clock is nearly free, but counts the time for which other threads had the core. The thread's own
/// time is exact, and takes a system call.
#[derive(Default)]
pub(crate) struct Stopwatch {
    /// When the thread's time was last read, and what it was.
    reading: Option<(Instant, Duration)>,
}

/// A turn that has begun.
pub(crate) struct Lap {
    start: Instant,
    /// As of at most [`READING_AGE_MAX`] before the start.
    thread_time: Duration,
    is_exact: bool,
}

impl Stopwatch {
    /// Only a peer with nearly all its savings is timed by the clock, so a busy machine cannot exhaust them.
    pub fn start(&mut self, now: Instant, allowance: &Allowance) -> Lap {
        let is_exact = !allowance.is_ample(now);
        self.reading.take_if(|(read, _)| is_exact || now > *read + READING_AGE_MAX);
        let &mut (_, thread_time) = self.reading.get_or_insert_with(|| (now, thread_time()));
        Lap { start: now, thread_time, is_exact }
    }
}

impl Lap {
    pub fn stop(self) -> Duration {
        match self.start.elapsed() {
            elapsed if elapsed <= SAVINGS_MAX / 4 && !self.is_exact => elapsed,
            elapsed => elapsed.min(thread_time().saturating_sub(self.thread_time)),
        }
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Peers in a queue, each at most once.
#[derive(Default)]
pub(crate) struct PeerQueue {
    order: VecDeque<ValidatorId>,
    members: ValidatorSet,
}

impl PeerQueue {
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

    fn charge_for(turn: impl FnOnce()) -> Duration {
        let now = Instant::now();
        let lap = Stopwatch::default().start(now, &Allowance::of_peer(now, Committee::new(4)));
        turn();
        lap.stop()
    }

    #[test]
    fn a_long_turn_is_charged_for_all_its_work_and_not_for_waiting() {
        let (before, work) = (thread_time(), 2 * SAVINGS_MAX);
        assert!(charge_for(|| std::thread::sleep(work)) <= thread_time() - before);
        let spin = || {
            let end = thread_time() + work;
            while thread_time() < end {}
        };
        assert!(charge_for(spin) > SAVINGS_MAX);
    }

    #[test]
    fn a_flood_gets_its_savings_and_then_only_its_share() {
        let start = Instant::now();
        let mut allowance = Allowance::of_peer(start, Committee::new(31));
        let (step, mut used) = (Duration::from_micros(100), Duration::ZERO);
        for now in (0..100_000).map(|steps| start + step * steps) {
            if !allowance.is_spent(now) {
                allowance.spend(now, step);
                used += step;
            }
        }
        assert_eq!(used.as_millis(), 10 + 10_000 / 40);
    }
}
