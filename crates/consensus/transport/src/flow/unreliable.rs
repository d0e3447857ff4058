//! Frames that may be lost: their queue, and the joining of those that were split.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use switchyard_types::link::{Lane, UNRELIABLE_WAIT_MAX};

use super::ENTRY_BYTES;
use super::packet::{BARE_ITEM_BYTES, Head, ITEM_OVERHEAD_BYTES, Packet, cut};

#[derive(Default)]
pub(super) struct Queue {
    frames: VecDeque<(Instant, Bytes)>,
    /// Of the first frame, with the number that they share.
    parts_sent: Option<(u32, usize)>,
    pub bytes: usize,
}

impl Queue {
    pub fn push(&mut self, now: Instant, frame: Bytes) {
        self.expire(now);
        self.bytes += frame.len() + ENTRY_BYTES;
        self.frames.push_back((now, frame));
    }

    pub fn expire(&mut self, now: Instant) {
        while self.frames.front().is_some_and(|(queued, _)| now > *queued + UNRELIABLE_WAIT_MAX) {
            self.pop();
        }
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        self.parts_sent = None;
        let (_, frame) = self.frames.pop_front()?;
        self.bytes -= frame.len() + ENTRY_BYTES;
        Some(frame)
    }

    /// Has the first frame split anew, since its parts are to have another size.
    pub fn resize(&mut self) {
        self.parts_sent = None;
    }

    pub fn oldest(&self) -> Option<Instant> {
        self.frames.front().map(|(queued, _)| *queued)
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// `splits` counts the frames that the link has split.
    pub fn fill(&mut self, packet: &mut Packet, payload_bytes_max: usize, splits: &mut u32) {
        while let Some((_, frame)) = self.frames.front() {
            let mut parts = cut(frame.len(), payload_bytes_max);
            let count = parts.len();
            if frame.len() + BARE_ITEM_BYTES > payload_bytes_max + ITEM_OVERHEAD_BYTES {
                let (number, sent) = self.parts_sent.get_or_insert_with(|| {
                    *splits = splits.wrapping_add(1);
                    (*splits, 0)
                });
                let head = Head::Part { frame: *number, index: *sent as u8, count: count as u8 };
                *sent += usize::from(packet.put(head, &frame[parts.nth(*sent).expect("a part is left")]));
                if *sent < count {
                    return;
                }
            } else if !packet.put(Head::Frame, frame) {
                return;
            }
            self.pop();
        }
    }
}

/// Holds the parts of one frame, the newest.
#[derive(Default)]
pub(super) struct Joiner {
    frame: u32,
    parts: BTreeMap<u8, Vec<u8>>,
    pub bytes: usize,
    is_old: bool,
}

impl Joiner {
    /// Gives up on a frame that had begun before the last call.
    pub fn tidy(&mut self) {
        if std::mem::replace(&mut self.is_old, true) {
            (self.parts, self.bytes) = Default::default();
        }
    }

    /// Returns the frame if this was its last missing part.
    pub fn take(&mut self, frame: u32, index: u8, count: u8, part: &[u8]) -> Option<Vec<u8>> {
        match frame.wrapping_sub(self.frame).cast_signed() {
            ..0 => return None,
            0 => {}
            1.. => *self = Self { frame, ..Self::default() },
        }
        self.bytes += part.len() + ENTRY_BYTES;
        self.parts.insert(index, part.to_vec());
        if self.parts.len() < count.into() {
            return None;
        }
        self.bytes = 0;
        let whole = Vec::from_iter(std::mem::take(&mut self.parts).into_values()).concat();
        (whole.len() <= Lane::Signals.frame_bytes_max()).then_some(whole)
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::link::SHARD_FRAME_BYTES;

    use super::*;
    use crate::envelope::ENVELOPE_BYTES;
    use crate::flow::{STAMP_BYTES, payload_bytes_max};

    #[test]
    fn a_whole_shard_fits_a_datagram_over_ipv6_too() {
        const DATAGRAM_BYTES: usize = 1_440;
        let (mut queue, mut packet) = (Queue::default(), Packet::default());
        queue.push(Instant::now(), vec![1; SHARD_FRAME_BYTES].into());
        packet.begin(DATAGRAM_BYTES - ENVELOPE_BYTES - STAMP_BYTES);
        queue.fill(&mut packet, payload_bytes_max(DATAGRAM_BYTES), &mut 0);
        assert!(queue.is_empty());
    }
}
