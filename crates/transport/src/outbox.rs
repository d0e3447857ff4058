//! One connection's frames that wait to be written, or to cross the emulated network.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::wan::Path;

/// This many writes may come sooner than the spacing allows.
const WRITES_AHEAD: u32 = 2;
/// More than this fills packets, and waiting would save none.
const SPACED_BYTES_MAX: usize = 16 << 10;

struct Waiting {
    frame: Bytes,
    due: Instant,
    /// How long past `due` it may wait to share another frame's packet.
    patience: Duration,
}

/// Frames leave in order, as TCP would deliver them: a late one holds up those behind it.
pub(crate) struct Outbox {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    path: Path,
    /// The round trip over TCP's window, which counts packets however small. Quicker writes would use the
    /// window up in a burst, and the next frames would wait for most of a round trip.
    pub spacing: Duration,
    /// When the writes so far are paid for at that spacing.
    spaced_until: Option<Instant>,
}

impl Outbox {
    pub fn new(path: Path) -> Self {
        Self { waiting: VecDeque::new(), bytes: 0, path, spacing: Duration::ZERO, spaced_until: None }
    }

    /// The memory that `frame` takes while it waits.
    pub fn charge(frame: &Bytes) -> usize {
        frame.len() + size_of::<Waiting>()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, now: Instant, frame: Bytes, patience: Duration) {
        let due = now + self.path.delay();
        self.bytes += Self::charge(&frame);
        self.waiting.push_back(Waiting { frame, due, patience });
    }

    /// When a frame can first wait no longer.
    pub fn deadline(&self) -> Option<Instant> {
        let first = self.waiting.front()?;
        let (mut passable, mut deadline) = (first.due, first.due + first.patience);
        for waiting in &self.waiting {
            passable = passable.max(waiting.due);
            if passable >= deadline {
                break;
            }
            deadline = deadline.min(passable.max(waiting.due + waiting.patience));
        }
        let spaced = self.spaced_until.filter(|_| self.bytes <= SPACED_BYTES_MAX);
        Some(spaced.map_or(deadline, |until| deadline.max(until - self.spacing * WRITES_AHEAD)))
    }

    pub fn count_write(&mut self, now: Instant) {
        let from = self.spaced_until.map_or(now, |until| until.clamp(now, now + self.spacing * WRITES_AHEAD));
        self.spaced_until = Some(from + self.spacing);
    }

    pub fn is_pressing(&self, by: Instant) -> bool {
        self.deadline().is_some_and(|deadline| deadline <= by)
    }

    pub fn pop_due(&mut self, by: Instant) -> Option<Bytes> {
        let first = self.waiting.pop_front_if(|first| first.due <= by)?;
        self.bytes -= Self::charge(&first.frame);
        Some(first.frame)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::ValidatorId;

    use super::*;
    use crate::Wan;

    /// Sends a frame every `gap_ms` over an 80 ms round trip, and returns each one's delay in milliseconds.
    fn delays(settings: &str, gap_ms: u64) -> Vec<u64> {
        let wan = Wan::parse(&format!("regions = ['a']\nround_trip_ms = [[80]]\n{settings}")).unwrap();
        let mut outbox = Outbox::new(wan.path(ValidatorId(0), ValidatorId(1)));
        let (start, mut delays) = (Instant::now(), Vec::new());
        for ms in 0..500 * gap_ms {
            let now = start + Duration::from_millis(ms);
            if ms % gap_ms == 0 {
                outbox.push(now, Bytes::copy_from_slice(&ms.to_le_bytes()), Duration::ZERO);
            }
            while let Some(frame) = outbox.pop_due(now) {
                let sent = u64::from_le_bytes(frame[..].try_into().unwrap());
                assert_eq!(sent, delays.len() as u64 * gap_ms, "frames keep their order");
                delays.push(ms - sent);
            }
        }
        delays
    }

    #[test]
    fn a_frame_takes_half_the_round_trip_plus_jitter() {
        assert!(delays("", 3).iter().all(|&delay| delay == 40));
        assert!(delays("jitter_ms = 20", 3).iter().all(|delay| (40..=50).contains(delay)));
    }

    #[test]
    fn small_writes_are_spread_over_the_window_and_large_ones_are_not() {
        let (mut outbox, now) = (Outbox::new(Path::default()), Instant::now());
        outbox.spacing = Duration::from_millis(9);
        outbox.push(now, Bytes::new(), Duration::ZERO);
        for _ in 0..=WRITES_AHEAD {
            assert!(outbox.is_pressing(now));
            outbox.count_write(now);
        }
        assert_eq!(outbox.deadline(), Some(now + outbox.spacing));
        outbox.push(now, vec![0; SPACED_BYTES_MAX].into(), Duration::ZERO);
        assert!(outbox.is_pressing(now));
    }

    #[test]
    fn a_patient_frame_waits_for_company_or_for_its_patience_to_end() {
        let (mut outbox, now, patience) =
            (Outbox::new(Path::default()), Instant::now(), Duration::from_millis(5));
        outbox.push(now, Bytes::new(), patience);
        assert_eq!(outbox.deadline(), Some(now + patience));
        assert!(!outbox.is_pressing(now) && outbox.is_pressing(now + patience));
        outbox.push(now, Bytes::new(), Duration::ZERO);
        assert!(outbox.is_pressing(now));
    }
}
