//! Spaces large submissions, such as the parts of a file, so that they wait at the door and not on the links.
//!
//! Every batch goes to every validator, and what is ordered after it waits for those copies too. At the door,
//! small submissions can pass. The rate rises while large batches commit about as quickly as any, and falls
//! when they do not.

use std::time::{Duration, Instant};

use switchyard_types::Committee;

use crate::limits::LARGE_SUBMISSION_BYTES;

/// Bytes a second, over all peers. Batches are late for other reasons too, so half a gigabit is always allowed.
const RATE_MIN: f64 = 64e6;
const RATE_MAX: f64 = RATE_MIN * 64.0;
/// With no queue, the rate doubles in this many times the quickest commit, which is how long a change takes to show.
const DOUBLING_COMMITS: f64 = 6.0;
/// What a late batch leaves of the rate.
const BACK_OFF: f64 = 0.9;
/// A batch is late if it takes this, and a quarter, longer than the quickest.
const LATE_SLACK: Duration = Duration::from_millis(25);
/// After this long without a large batch, the rate starts again.
const REST: Duration = Duration::from_secs(2);
/// How much unused time may be made up for, since batches are cut only so often.
const CREDIT: Duration = Duration::from_millis(20);

pub fn is_large(bytes: usize) -> bool {
    bytes >= LARGE_SUBMISSION_BYTES
}

pub struct Uplink {
    peers: usize,
    rate: f64,
    /// When the large submissions so far are paid for.
    free: Option<Instant>,
    /// From a batch's start to its commit. It creeps up, since the leader and the protocol may change.
    quickest: Option<Duration>,
    last_commit: Option<Instant>,
}

impl Uplink {
    pub fn new(committee: Committee) -> Self {
        let peers = committee.size() - 1;
        Self { peers, rate: RATE_MIN, free: None, quickest: None, last_commit: None }
    }

    /// Whether a large submission may leave.
    pub fn is_free(&self, now: Instant) -> bool {
        self.free.is_none_or(|free| now >= free)
    }

    /// Whether a submission may leave now, in which case it is counted as sent.
    pub fn admit(&mut self, now: Instant, bytes: usize) -> bool {
        if !is_large(bytes) || !self.is_free(now) {
            return !is_large(bytes);
        }
        let idle = self.free.map(|free| now - free).filter(|&idle| idle < REST);
        if idle.is_none() {
            self.rate = RATE_MIN;
        }
        self.free = Some(now - idle.unwrap_or(CREDIT).min(CREDIT) + self.time_to_send(bytes));
        true
    }

    fn time_to_send(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64((bytes * self.peers) as f64 / self.rate)
    }

    pub fn commit(&mut self, now: Instant, bytes: usize, took: Duration) {
        let since = self.last_commit.replace(now).map_or(Duration::ZERO, |last| (now - last).min(REST));
        let quickest = self.quickest.map_or(took, |old| (old + since / 200).min(took));
        self.quickest = Some(quickest);
        if is_large(bytes) {
            let lateness = (took - quickest).div_duration_f64(quickest / 4 + LATE_SLACK);
            let commits = self.time_to_send(bytes).div_duration_f64(quickest.max(LATE_SLACK));
            let change = if lateness > 1.0 {
                BACK_OFF
            } else {
                ((1.0 - lateness) * commits / DOUBLING_COMMITS).exp2()
            };
            self.rate = (self.rate * change).clamp(RATE_MIN, RATE_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PART_BYTES: usize = 50_000;
    const COMMIT: Duration = Duration::from_millis(180);

    /// Sends for 10 s over a link of this many bytes a second. Returns the share of it that was used, and the
    /// longest wait for it.
    fn send_over(capacity: f64) -> (f64, Duration) {
        let (mut uplink, start) = (Uplink::new(Committee::new(49)), Instant::now());
        let each = Duration::from_secs_f64(48.0 * PART_BYTES as f64 / capacity);
        let (mut flying, mut link_free, mut parts, mut longest) = (VecDeque::new(), start, 0, Duration::ZERO);
        for now in (0..10_000).map(|ms| start + Duration::from_millis(ms)) {
            while let Some((sent, _)) = flying.pop_front_if(|&mut (_, commits)| commits <= now) {
                uplink.commit(now, PART_BYTES, now - sent);
            }
            while uplink.admit(now, PART_BYTES) {
                (longest, parts) = (longest.max(link_free - now), parts + 1);
                link_free = link_free.max(now) + each;
                flying.push_back((now, link_free + COMMIT));
            }
        }
        ((each * parts).as_secs_f64() / 10.0, longest)
    }

    #[test]
    fn a_file_fills_most_of_a_slow_or_a_quick_link_and_queues_little_on_it() {
        for capacity in [80e6, 125e6, 250e6] {
            let (used, longest) = send_over(capacity);
            assert!(
                used > 0.5 && longest < COMMIT * 5 / 4,
                "{used} of {capacity} was used, with a wait of {longest:?}"
            );
        }
    }

    #[test]
    fn a_validator_with_no_peers_never_waits() {
        let (mut uplink, now) = (Uplink::new(Committee::new(1)), Instant::now());
        assert!((0..100).all(|_| uplink.admit(now, PART_BYTES)));
    }
}
