//! How many bytes may be under way. What a network cannot commit should wait in its client, where others can pass it.
//!
//! 1. A window grows to the most that has been committed in a second, or in two commit times if that is longer.
//! 2. It shrinks only for a *standing queue*: batches stay late, and this validator has a backlog of its own, at its
//!    verifiers, its ledger or its uplink. It then holds what is committed in the time that a batch should take.
//! 3. Lateness without such a backlog comes from liars or losses, and taking less would only commit less. So it counts
//!    only beyond [`UNEXPLAINED_MAX`], in case the backlog is on other machines.
//!
//! A stall, a change of view and a quiet spell therefore leave it alone.

use std::time::Duration;

use switchyard_types::Time;

use crate::tuning::{BURST_MEMORY, QUEUEING_MAX};

/// Rule 3.
const UNEXPLAINED_MAX: Duration = Duration::from_millis(600);

/// What one commit says of a window.
pub struct Sample {
    pub bytes: usize,
    /// The longest that a batch stays within the window, unless it queues.
    pub stay_max: Duration,
    /// How much longer than they should batches are waiting.
    pub lateness: Duration,
    /// Whether work has lately queued on this machine or on its uplink.
    pub has_backlog: bool,
}

#[derive(Default)]
pub struct Window {
    last_commit: Time,
    limit_bytes: f64,
    /// What has lately been committed.
    recent_bytes: f64,
    /// The commits that were late, and those of them that count as a queue.
    late: Spell,
    queued: Spell,
}

/// Commits that follow each other directly, or within a second.
#[derive(Default)]
struct Spell(Option<(Time, Time)>);

impl Spell {
    fn extend(&mut self, now: Time, last_commit: Time) {
        let running = self.0.filter(|&(_, last)| last == last_commit || now - last < BURST_MEMORY);
        self.0 = Some((running.map_or(now, |(first, _)| first), now));
    }

    /// Whether it goes on, and has lasted for longer than a burst or a pause explains.
    fn stands(&self, now: Time) -> bool {
        self.0.is_some_and(|(first, last)| last - first > 2 * QUEUEING_MAX && now - last < BURST_MEMORY)
    }
}

impl Window {
    pub fn commit(&mut self, now: Time, Sample { bytes, stay_max, lateness, has_backlog }: Sample) {
        let last_commit = std::mem::replace(&mut self.last_commit, now);
        let (gap, bytes) = (now - last_commit, bytes as f64);
        let fading = |gap: Duration, memory| (-gap.div_duration_f64(memory)).exp();
        let commit_times = if self.queued.stands(now) { 1 } else { 2 };
        self.recent_bytes *= fading(gap, BURST_MEMORY.max(commit_times * stay_max));
        self.recent_bytes += bytes;
        if !lateness.is_zero() {
            self.late.extend(now, last_commit);
        }
        let excused = if has_backlog { Duration::ZERO } else { UNEXPLAINED_MAX };
        if lateness <= excused {
            self.limit_bytes = self.limit_bytes.max(self.recent_bytes);
            return;
        }
        self.queued.extend(now, last_commit);
        if self.queued.stands(now) {
            // A commit that has taken longer than the memory counts only in part, or it would keep the window at its own size.
            let memory = stay_max + excused;
            let weight = memory.div_duration_f64(memory + gap / 2);
            self.limit_bytes = self.limit_bytes * fading(gap.min(memory), memory) + bytes * weight;
            self.recent_bytes = self.recent_bytes.min(self.limit_bytes);
        }
    }

    /// Call it before a new view's first commit. Batches that have waited for a leader have not queued.
    pub fn end_outage(&mut self) {
        self.last_commit = self.last_commit + BURST_MEMORY;
        self.queued = Spell::default();
    }

    /// Whether batches have been late for a while, for whatever reason.
    pub fn is_congested(&self, now: Time) -> bool {
        self.late.stands(now)
    }

    pub fn is_narrowed(&self, now: Time) -> bool {
        self.queued.stands(now)
    }

    /// The `spare_bytes` are for a load that starts from nothing. They are seconds of work for slow machines, so behind a
    /// standing queue a window has at most `brief_bytes` of them.
    pub fn bytes(&self, spare_bytes: usize, brief_bytes: Option<usize>) -> usize {
        let brief_bytes = brief_bytes.filter(|_| self.queued.stands(self.last_commit));
        self.limit_bytes as usize + spare_bytes.min(brief_bytes.unwrap_or(usize::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ms;

    const SECOND_BYTES: usize = 1_000_000;

    /// After a calm load, so many commits of a hundredth of a second's bytes each come with this gap and lateness.
    /// Returns the window in hundredths of what it was.
    fn percent_after(spells: &[(u32, u64, u64, bool)]) -> usize {
        let (mut window, mut now) = (Window::default(), Time(0));
        for &(commits, gap_ms, lateness_ms, has_backlog) in [(1_000, 10, 0, false)].iter().chain(spells) {
            for _ in 0..commits {
                now = now + ms(gap_ms);
                let (bytes, lateness) = (SECOND_BYTES / 100, ms(lateness_ms));
                window.commit(now, Sample { bytes, stay_max: ms(300), lateness, has_backlog });
            }
        }
        window.bytes(0, None) * 100 / SECOND_BYTES
    }

    #[test]
    fn a_quiet_spell_a_stall_and_a_delay_without_a_backlog_leave_it_alone() {
        assert_eq!(percent_after(&[(100, 5_000, 0, false)]), 100);
        assert_eq!(percent_after(&[(1, 3_000, 3_000, true), (20, 10, 2_900, true)]), 100);
        assert_eq!(percent_after(&[(500, 20, 500, false)]), 100);
    }

    #[test]
    fn a_standing_queue_narrows_it_to_one_commit_time_until_the_queue_has_gone() {
        assert_eq!(percent_after(&[(500, 10, 1, true)]), 30);
        assert_eq!(percent_after(&[(500, 10, 1, true), (100, 10, 0, false)]), 74);
    }

    #[test]
    fn it_narrows_for_a_backlog_elsewhere_and_however_far_apart_commits_are() {
        assert_eq!(percent_after(&[(500, 20, 700, false)]), 45);
        assert_eq!(percent_after(&[(8, 2_000, 2_000, true)]), 0);
    }
}
