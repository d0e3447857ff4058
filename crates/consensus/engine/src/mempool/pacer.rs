//! How fast an origin disperses a backlog.
//!
//! Relays send several times what they get, so they have far less room to spare than the origin has. A window bounds what is
//! under way, but would let a backlog leave in one burst. Shards then come late, everybody asks for them, and the repairs fill
//! the relays' uplinks for seconds (journal/decisions/pacing-a-backlog.md). So an origin disperses only a little faster than it lately has.

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::Time;

use crate::ms;

const GAIN: f64 = 1.25;
/// For a load that is new here. Among ten neighbours, it costs a relay about 100 Mbit/s.
const BYTES_PER_SECOND_MIN: f64 = 12e6;
const BURST: Duration = ms(30);
/// The rate follows the load within this time. A backlog so doubles it in 1.4 s while batches commit promptly, and otherwise in 11 s.
const PROMPT_MEMORY: Duration = ms(500);
const LATE_MEMORY: Duration = ms(4000);

#[derive(Default)]
pub struct Pacer {
    debt: Debt,
    last_dispersed: Time,
    usual_bytes_per_second: f64,
}

impl Pacer {
    fn bytes_per_second(&self) -> f64 {
        (GAIN * self.usual_bytes_per_second).max(BYTES_PER_SECOND_MIN)
    }

    /// Counts a batch that has been dispersed. The origin `is_prompt` if none of its batches is late.
    pub fn charge(&mut self, now: Time, bytes: usize, is_prompt: bool) {
        let memory = if is_prompt { PROMPT_MEMORY } else { LATE_MEMORY };
        let gap = now - std::mem::replace(&mut self.last_dispersed, now);
        self.usual_bytes_per_second *= (-gap.div_duration_f64(memory)).exp();
        self.usual_bytes_per_second += bytes as f64 / memory.as_secs_f64();
        self.debt.charge(now, Duration::from_secs_f64(bytes as f64 / self.bytes_per_second()));
    }

    /// Whether a further batch may be cut. That may be a full one, since a small one would be left for the leader to carry.
    pub fn is_due(&self, now: Time) -> bool {
        self.debt.owed(now) <= BURST
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH_BYTES: usize = 100_000;

    #[derive(Default)]
    struct Origin(Pacer, Time);

    impl Origin {
        /// The MB that it disperses within a second, if so many batches come in each 10 ms.
        fn dispersals(&mut self, batches: usize, is_prompt: bool) -> usize {
            let mut dispersed = 0;
            for _ in 0..100 {
                self.1 = self.1 + ms(10);
                for _ in 0..batches {
                    if self.0.is_due(self.1) {
                        self.0.charge(self.1, BATCH_BYTES, is_prompt);
                        dispersed += BATCH_BYTES;
                    }
                }
            }
            dispersed / 1_000_000
        }
    }

    #[test]
    fn a_steady_load_passes_and_a_late_backlog_leaves_only_a_little_faster() {
        let mut origin = Origin::default();
        assert_eq!([1, 1, 1].map(|batches| origin.dispersals(batches, true)), [10, 10, 10]);
        assert_eq!([100, 100].map(|batches| origin.dispersals(batches, false)), [13, 13]);
    }

    #[test]
    fn a_load_that_commits_promptly_soon_has_any_rate() {
        let mut origin = Origin::default();
        assert_eq!([5; 6].map(|batches| origin.dispersals(batches, true)), [12, 17, 29, 46, 50, 50]);
    }
}
