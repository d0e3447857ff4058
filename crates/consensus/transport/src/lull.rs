//! Lets datagrams gather while they come thick and fast, as a network card does before it interrupts.
//!
//! A thread that wakes for each datagram spends more on waking than on the datagram. It also passes on a run of shards one by
//! one, with a system call for each shard and peer.

use std::time::{Duration, Instant};

use crate::bucket::Bucket;

/// Datagrams that are further apart on average, or that come in a shorter burst, never wait.
const DATAGRAM_INTERVAL: Duration = Duration::from_micros(125);
const BURST_DATAGRAMS: u32 = 512;
/// From one waking to the next. A payment crosses this thread about fifteen times, and waits under half as long at each.
const WAKE_INTERVAL: Duration = Duration::from_micros(700);

pub(crate) struct Lull {
    bucket: Bucket,
    counted: u64,
}

impl Lull {
    pub fn new(now: Instant) -> Self {
        Self { bucket: Bucket::full(now, 4 * BURST_DATAGRAMS * DATAGRAM_INTERVAL), counted: 0 }
    }

    /// Until when the sockets should be left alone by a thread that last `woke` then, and has `received` so many datagrams in all.
    pub fn end(&mut self, woke: Instant, received: u64) -> Instant {
        let new = received - std::mem::replace(&mut self.counted, received);
        if !self.bucket.is_empty(woke) {
            self.bucket.spend(woke, new as u32 * DATAGRAM_INTERVAL);
        }
        if self.is_on(woke) { woke + WAKE_INTERVAL } else { woke }
    }

    pub fn is_on(&self, now: Instant) -> bool {
        !self.bucket.is_nearly_full(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_flow_of_datagrams_makes_any_wait_and_not_for_long_after_it() {
        let (mut now, mut received) = (Instant::now(), 0);
        let mut lull = Lull::new(now);
        let lulls = |(milliseconds, datagrams_in_each)| {
            let has_lull = |_: &u32| {
                (now, received) = (now + Duration::from_millis(1), received + datagrams_in_each);
                lull.end(now, received) > now
            };
            (0..milliseconds).filter(has_lull).count()
        };
        let [light, burst, heavy, after] = [(1000, 6), (1, 400), (1000, 20), (1000, 0)].map(lulls);
        assert!(light + burst == 0 && heavy > 950 && after < 250, "{heavy} {after}");
    }
}
