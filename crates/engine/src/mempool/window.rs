//! Keeps the uncommitted bytes to about what commits in one or two commit times.
//!
//! Whatever is under way beyond that only queues, in front of everybody's next transfer. So it waits at its
//! origin's door instead, where smaller backlogs can pass it. The window follows what commits, and doubles
//! with each commit time until the processors or the wires are full. A validator's part follows its own commits,
//! so liars can take no more from it than their fair turns.

use std::time::Duration;

use switchyard_types::Time;

use crate::budget::PIPELINE_BYTES_MAX;
use crate::tuning::WINDOW_MEMORY;

const PIPELINE_BYTES_MIN: usize = 1 << 20;
const OWN_BYTES_MIN: usize = 64 << 10;

/// The bytes that have lately been committed. They fade only at a commit, since an outage is no overload.
#[derive(Default)]
pub struct Window {
    last_commit: Time,
    all_bytes: f64,
    own_bytes: f64,
}

impl Window {
    pub fn commit(&mut self, now: Time, round_trip: Duration, all_bytes: usize, own_bytes: usize) {
        let gap = now - std::mem::replace(&mut self.last_commit, now);
        let kept = (-gap.div_duration_f64(WINDOW_MEMORY + 2 * round_trip)).exp();
        self.all_bytes = self.all_bytes * kept + all_bytes as f64;
        self.own_bytes = self.own_bytes * kept + own_bytes as f64;
    }

    /// The most that a leader keeps in uncertified proposals.
    pub fn pipeline_bytes(&self) -> usize {
        PIPELINE_BYTES_MAX.min(PIPELINE_BYTES_MIN + self.all_bytes as usize)
    }

    /// The most that this validator keeps unproposed. A batch is proposed in about half its time to commit.
    pub fn own_bytes(&self) -> usize {
        OWN_BYTES_MIN + self.own_bytes as usize / 2
    }
}
