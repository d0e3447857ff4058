//! What loss does to a TCP connection on the emulated network: a lost write holds up those behind it.

use std::collections::VecDeque;
use std::time::Instant;

use crate::wan::Path;

struct Stalled {
    write: Vec<u8>,
    due: Instant,
}

/// Writes come here after their delay, at the time at which they would arrive.
pub(crate) struct Stalls {
    path: Path,
    held: VecDeque<Stalled>,
    bytes: usize,
}

impl Stalls {
    pub fn new(path: Path) -> Self {
        Self { path, held: VecDeque::new(), bytes: 0 }
    }

    /// Whether `write` arrives now. If not, a copy is held.
    pub fn passes(&mut self, now: Instant, write: &[u8]) -> bool {
        if !self.path.is_lossy() {
            return true;
        }
        if let Some(previous) = self.held.back_mut() {
            previous.due = previous.due.min(now + self.path.fast_recovery());
        }
        let lost = self.path.loses(write.len());
        if !lost && self.held.is_empty() {
            return true;
        }
        let due = if lost { now + self.path.timeout_recovery() } else { now };
        self.bytes += write.len();
        self.held.push_back(Stalled { write: write.to_vec(), due });
        false
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.held.front().map(|first| first.due)
    }

    pub fn pop_due(&mut self, by: Instant) -> Option<Vec<u8>> {
        let first = self.held.pop_front_if(|first| first.due <= by)?;
        self.bytes -= first.write.len();
        Some(first.write)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use switchyard_types::ValidatorId;

    use super::*;
    use crate::Wan;

    /// Writes every `gap_ms` over an 80 ms round trip, and returns the longest stall in milliseconds.
    fn longest_stall(gap_ms: u64) -> u64 {
        let wan = Wan::parse("regions = ['a']\nround_trip_ms = [[80]]\nloss_percent = 10").unwrap();
        let mut stalls = Stalls::new(wan.path(ValidatorId(0), ValidatorId(1)));
        let (start, mut delays) = (Instant::now(), Vec::new());
        for ms in 0..500 * gap_ms + 280 {
            let (now, write) = (start + Duration::from_millis(ms), ms.to_le_bytes().to_vec());
            let passed = (ms % gap_ms == 0 && stalls.passes(now, &write)).then_some(write);
            for write in passed.into_iter().chain(std::iter::from_fn(|| stalls.pop_due(now))) {
                let sent = u64::from_le_bytes(write.try_into().unwrap());
                assert_eq!(sent, delays.len() as u64 * gap_ms, "writes keep their order");
                delays.push(ms - sent);
            }
        }
        assert!(delays.len() >= 500, "every write arrives");
        delays.into_iter().max().unwrap()
    }

    #[test]
    fn a_lost_write_is_recovered_sooner_when_others_follow() {
        assert_eq!(longest_stall(400), 280);
        assert_eq!(longest_stall(5), 5 + 100);
    }
}
