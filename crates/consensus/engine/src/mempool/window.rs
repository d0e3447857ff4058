//! Keeps the uncommitted bytes to about what commits in one or two commit times.
//!
//! Whatever is under way beyond that only queues, in front of everybody's next transfer. So it waits at its
//! origin's door instead, where smaller backlogs can pass it.
//!
//! A window is the bytes that have lately been committed. While nothing queues, "lately" is a few seconds, so a
//! burst finds room, and a file widens the window with each commit. Once batches queue, it is a commit time or two.

use std::time::Duration;

use switchyard_types::Time;

use crate::tuning::BURST_MEMORY;

pub struct Window {
    bytes_min: usize,
    last_commit: Time,
    /// They fade only at a commit, since an outage is no overload.
    committed_bytes: f64,
}

impl Window {
    pub fn new(bytes_min: usize) -> Self {
        Self { bytes_min, last_commit: Time(0), committed_bytes: 0.0 }
    }

    /// `wait` is how long a batch now stays within this window, which should be no longer than `wait_max`.
    pub fn commit(&mut self, now: Time, bytes: usize, wait: Duration, wait_max: Duration) {
        let gap = now - std::mem::replace(&mut self.last_commit, now);
        let memory = if wait > wait_max { wait_max } else { BURST_MEMORY.max(wait_max) };
        self.committed_bytes = self.committed_bytes * (-gap.div_duration_f64(memory)).exp() + bytes as f64;
    }

    /// The rate of commits while nothing queues. Once batches queue, it is a small part of that.
    pub fn easy_bytes_per_second(&self) -> f64 {
        self.committed_bytes / BURST_MEMORY.as_secs_f64()
    }

    pub fn bytes(&self) -> usize {
        self.bytes_min + self.committed_bytes as usize
    }
}
