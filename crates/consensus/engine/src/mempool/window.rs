//! Admits by delay: a window holds what has lately been committed, so nothing waits in it for much longer than "lately".
//!
//! Whatever is under way beyond one commit time only queues, in front of everybody's next transfer. So it waits at its
//! origin's door instead, where light clients can pass it, and where refusing it costs nothing.
//!
//! While nothing queues, "lately" is a second. So a burst finds room, and a lasting one doubles the window with each
//! commit time. Once batches queue, it is little more than a commit time.

use std::time::Duration;

use switchyard_types::Time;

use crate::tuning::{BURST_MEMORY, QUEUEING_MAX};

#[derive(Default)]
pub struct Window {
    last_commit: Time,
    /// They fade only at a commit, since an outage is no overload.
    committed_bytes: f64,
    /// The first and the last commit of the newest spell in which batches queued.
    queued: (Time, Time),
}

impl Window {
    /// A batch should stay within this window for no longer than `stay_max`.
    pub fn commit(&mut self, now: Time, bytes: usize, stay_max: Duration, is_queued: bool) {
        let gap = now - std::mem::replace(&mut self.last_commit, now);
        let memory = if is_queued { stay_max } else { BURST_MEMORY.max(stay_max) };
        // A commit that has taken longer than the memory counts only in part, or it would keep the window at its own size.
        let weight = if is_queued { memory.div_duration_f64(memory + gap / 2) } else { 1.0 };
        self.committed_bytes =
            self.committed_bytes * (-gap.div_duration_f64(memory)).exp() + bytes as f64 * weight;
        if is_queued {
            let (first, last) = self.queued;
            self.queued = (if now - last < BURST_MEMORY { first } else { now }, now);
        }
    }

    /// Leaves `time` out of the gap before the next commit.
    pub fn skip(&mut self, time: Duration) {
        self.last_commit = self.last_commit + time;
    }

    /// Whether batches have lately queued for longer than a burst or a change of leader explains.
    pub fn is_congested(&self, now: Time) -> bool {
        let (first, last) = self.queued;
        last - first > 2 * QUEUEING_MAX && now - last < BURST_MEMORY
    }

    /// The rate of commits while nothing queues. Once batches queue, it is a part of that.
    pub fn easy_bytes_per_second(&self) -> f64 {
        self.committed_bytes / BURST_MEMORY.as_secs_f64()
    }

    /// The `spare_bytes` are for a load that starts from nothing. They are seconds of work for slow machines, so a congested
    /// window has at most `brief_bytes` of them.
    pub fn bytes(&self, spare_bytes: usize, brief_bytes: Option<usize>) -> usize {
        let brief_bytes = brief_bytes.filter(|_| self.is_congested(self.last_commit));
        self.committed_bytes as usize + spare_bytes.min(brief_bytes.unwrap_or(usize::MAX))
    }
}
