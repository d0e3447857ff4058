//! One connection's frames that wait to be written, or to cross the emulated network.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;

use crate::flow::Message;
use crate::wan::Path;

struct Waiting {
    message: Message<Bytes>,
    due: Instant,
}

/// Frames leave in order, as TCP would deliver them: a late one holds up those behind it.
pub(crate) struct SendQueue {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    path: Path,
}

impl SendQueue {
    pub fn new(path: Path) -> Self {
        Self { waiting: VecDeque::new(), bytes: 0, path }
    }

    /// The memory that `message` takes while it waits.
    fn charge((Message::Frame(bytes) | Message::Packet(bytes)): &Message<Bytes>) -> usize {
        bytes.len() + size_of::<Waiting>()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, now: Instant, message: Message<Bytes>) {
        let due = now + self.path.delay();
        self.bytes += Self::charge(&message);
        self.waiting.push_back(Waiting { message, due });
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.front().map(|first| first.due)
    }

    pub fn pop_due(&mut self, by: Instant) -> Option<Message<Bytes>> {
        let first = self.waiting.pop_front_if(|first| first.due <= by)?;
        self.bytes -= Self::charge(&first.message);
        Some(first.message)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use switchyard_types::ValidatorId;

    use super::*;
    use crate::Wan;

    /// Sends a frame every `gap_ms` over an 80 ms round trip, and returns each one's delay in milliseconds.
    fn delays(settings: &str, gap_ms: u64) -> Vec<u64> {
        let wan = Wan::parse(&format!("regions = ['a']\nround_trip_ms = [[80]]\n{settings}")).unwrap();
        let mut send_queue = SendQueue::new(wan.path(ValidatorId(0), ValidatorId(1)));
        let (start, mut delays) = (Instant::now(), Vec::new());
        for ms in 0..500 * gap_ms {
            let now = start + Duration::from_millis(ms);
            if ms % gap_ms == 0 {
                send_queue.push(now, Message::Frame(Bytes::copy_from_slice(&ms.to_le_bytes())));
            }
            while let Some(Message::Frame(frame)) = send_queue.pop_due(now) {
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
}
