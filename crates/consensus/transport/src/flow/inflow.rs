//! The receiving half of a reliable lane. It holds segments, mends the gaps, and releases frames in order.
//!
//! It may refuse any segment, but keeps each that it took until its frame is released. So when a frame comes by
//! TCP, every earlier one is complete here or has come by TCP before it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::packet::{Group, Head, Packet, Reliable};
use super::{ENTRY_BYTES, parity};
use crate::LinkError;

/// An honest sender's numbers are never so far ahead.
const LEAD_MAX: u64 = 1 << 24;
const ACK_BITS_MAX: u64 = 2_048;

pub(super) struct Held {
    pub bytes: Vec<u8>,
    pub place: u8,
    pub is_last: bool,
}

pub(super) struct Inflow {
    lane: Reliable,
    frame_bytes_max: usize,
    /// Those of released frames stay for as long as their group may need mending.
    segments: BTreeMap<u64, Held>,
    parity: BTreeMap<Group, Vec<(usize, Vec<u8>)>>,
    /// Where the released frames end, where the complete ones end, and the first missing segment.
    released: u64,
    complete: u64,
    next: u64,
    released_when_tidied: u64,
    ack_wait: Duration,
    pub ack_due: Option<Instant>,
    pub bytes: usize,
    pub mended: u64,
}

impl Inflow {
    pub fn new(lane: Reliable, frame_bytes_max: usize, ack_wait: Duration) -> Self {
        Self {
            lane,
            frame_bytes_max,
            segments: BTreeMap::new(),
            parity: BTreeMap::new(),
            released: 0,
            complete: 0,
            next: 0,
            released_when_tidied: 0,
            ack_wait,
            ack_due: None,
            bytes: 0,
            mended: 0,
        }
    }

    /// Even a segment that is not taken is answered, so that its sender learns what is missing.
    pub fn owe_ack(&mut self, now: Instant) {
        self.ack_due.get_or_insert(now + self.ack_wait);
    }

    pub fn wants(&self, number: u64) -> bool {
        (self.next..self.next + LEAD_MAX).contains(&number) && !self.segments.contains_key(&number)
    }

    /// The segment must be one that it wants.
    pub fn take_segment(&mut self, number: u64, segment: Held) {
        self.bytes += segment.bytes.len() + ENTRY_BYTES;
        self.segments.insert(number, segment);
        self.advance();
    }

    pub fn take_parity(&mut self, group: Group, index: u8, shard: &[u8]) {
        let wanted = members(group).start.max(self.next)..members(group).end.min(self.next + LEAD_MAX);
        if !wanted.is_empty()
            && (self.segments.range(wanted.clone()).count() as u64) < wanted.end - wanted.start
        {
            self.bytes += shard.len() + 4 * ENTRY_BYTES;
            self.parity.entry(group).or_default().push((index.into(), shard.to_vec()));
        }
    }

    /// Returns whether a frame that came by TCP is new, and so to be released now.
    pub fn take_whole(&mut self, end: u64, frame: &[u8]) -> Result<bool, LinkError> {
        if end > self.next + LEAD_MAX {
            return Err(LinkError::BadPacket);
        }
        self.check_size(frame.len())?;
        let is_new = end > self.released;
        if is_new {
            (self.released, self.complete, self.next) = (end, self.complete.max(end), self.next.max(end));
            self.forget_before(end);
            self.advance();
        }
        Ok(is_new)
    }

    pub fn has_work(&self) -> bool {
        self.released < self.complete || self.mendable().is_some()
    }

    /// Mends one group, or else puts the next frame in `frame`, which is otherwise left empty.
    pub fn work(&mut self, now: Instant, frame: &mut Vec<u8>) -> Result<(), LinkError> {
        frame.clear();
        if self.released == self.complete {
            self.owe_ack(now);
            return self.mend();
        }
        let (&last, &Held { place, .. }) =
            self.segments.range(self.released..).find(|(_, held)| held.is_last).expect("a frame is complete");
        let parts = self.segments.range(self.released..=last).map(|(_, held)| &held.bytes);
        self.check_size(parts.clone().map(Vec::len).sum())?;
        parts.for_each(|part| frame.extend_from_slice(part));
        self.released = last + 1;
        self.forget_before(last.saturating_sub(place.into()));
        Ok(())
    }

    pub fn put_ack(&mut self, packet: &mut Packet) {
        let mut bits = Vec::new();
        for (number, _) in self.segments.range(self.next..self.next + ACK_BITS_MAX) {
            let offset = (number - self.next) as usize;
            bits.resize(offset / 8 + 1, 0);
            bits[offset / 8] |= 1 << (offset % 8);
        }
        if packet.put(Head::Ack { lane: self.lane, next: self.next }, &bits) {
            self.ack_due = None;
        }
    }

    /// Lets go of the segments that were released before the last call.
    pub fn tidy(&mut self) {
        let long_released = std::mem::replace(&mut self.released_when_tidied, self.released);
        self.forget_before(long_released);
    }

    fn advance(&mut self) {
        while let Some(held) = self.segments.get(&self.next) {
            self.next += 1;
            self.complete = if held.is_last { self.next } else { self.complete };
        }
        while let Some(oldest) =
            self.parity.first_entry().filter(|oldest| members(*oldest.key()).end <= self.next)
        {
            self.bytes -= weigh(&oldest.remove());
        }
    }

    /// Decoding is slow, so a group waits until its gap is the first, by when a late segment may have filled it.
    fn mendable(&self) -> Option<Group> {
        let (&group, shards) = self.parity.first_key_value().filter(|(group, _)| group.first <= self.next)?;
        (self.segments.range(members(group)).count() + shards.len() >= group.count.into()).then_some(group)
    }

    fn mend(&mut self) -> Result<(), LinkError> {
        let Some(group) = self.mendable() else { return Ok(()) };
        let shards = self.parity.remove(&group).unwrap_or_default();
        self.bytes -= weigh(&shards);
        let originals = self.segments.range(members(group));
        let originals = originals
            .map(|(number, held)| ((number - group.first) as usize, (&held.bytes[..], held.is_last)));
        for (place, bytes, is_last) in
            parity::decode(group, originals, &shards).ok_or(LinkError::BadPacket)?
        {
            if self.wants(group.first + place as u64) {
                self.mended += 1;
                self.take_segment(group.first + place as u64, Held { bytes, place: place as u8, is_last });
            }
        }
        Ok(())
    }

    fn forget_before(&mut self, number: u64) {
        while let Some(oldest) = self.segments.first_entry().filter(|oldest| *oldest.key() < number) {
            self.bytes -= oldest.remove().bytes.len() + ENTRY_BYTES;
        }
    }

    fn check_size(&self, bytes: usize) -> Result<(), LinkError> {
        let bytes_max = self.frame_bytes_max;
        if bytes > bytes_max { Err(LinkError::Oversized { bytes, bytes_max }) } else { Ok(()) }
    }
}

fn members(group: Group) -> Range<u64> {
    group.first..group.first.saturating_add(group.count.into())
}

fn weigh(shards: &[(usize, Vec<u8>)]) -> usize {
    shards.iter().map(|(_, shard)| shard.len() + 4 * ENTRY_BYTES).sum()
}
