//! The sending half of a reliable lane. It cuts frames into numbered segments, guards them with copies or parity,
//! and sends again those that are not acknowledged.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;

use super::ENTRY_BYTES;
use super::congestion::CongestionControl;
use super::packet::{self, Group, Head, ITEM_OVERHEAD_BYTES, Packet, Reliable};
use super::parity::{self, GROUP_SEGMENTS_MAX, SHARD_OVERHEAD_BYTES};

/// After so many resends of one segment, or so many in a row with no answer, the lane is left to TCP.
const RESENDS_MAX: u8 = 4;
const GROUP_BYTES_MAX: usize = 44 << 10;

struct Segment {
    frame: Bytes,
    queued: Instant,
    first_sent: Instant,
    range: Range<usize>,
    place: u8,
    resends: u8,
    is_acknowledged: bool,
}

impl Segment {
    fn is_last(&self) -> bool {
        self.range.end == self.frame.len()
    }
}

/// A group that still takes segments.
struct OpenGroup {
    first: u64,
    closes: Instant,
    originals: Vec<(Bytes, bool)>,
    bytes: usize,
}

pub(super) struct Outflow {
    lane: Reliable,
    segment_bytes_max: usize,
    /// The receiver has every segment before these, or will have it by TCP.
    segments: VecDeque<Segment>,
    first: u64,
    first_unsent: u64,
    /// Segments before this one may fit no datagram any more, so their frames are left to TCP.
    first_fitting: u64,
    /// When segments were last sent, oldest first.
    flights: VecDeque<(Instant, u64)>,
    /// Segments to be repeated in later packets: when to stop waiting for one, and how many times.
    copies: VecDeque<(Instant, u64, usize)>,
    group: Option<OpenGroup>,
    parity: VecDeque<(Head, Vec<u8>)>,
    answered: Instant,
    /// When the newest segment that is acknowledged was first sent.
    newest_arrival: Instant,
    /// The last resend to a silent receiver, and how many there have been.
    probed: (Instant, u8),
    is_exhausted: bool,
    pub bytes: usize,
    pub resent: u64,
}

impl Outflow {
    pub fn new(now: Instant, lane: Reliable, payload_bytes_max: usize) -> Self {
        Self {
            lane,
            segment_bytes_max: payload_bytes_max - SHARD_OVERHEAD_BYTES,
            segments: VecDeque::new(),
            first: 0,
            first_unsent: 0,
            first_fitting: 0,
            flights: VecDeque::new(),
            copies: VecDeque::new(),
            group: None,
            parity: VecDeque::new(),
            answered: now,
            newest_arrival: now,
            probed: (now, 0),
            is_exhausted: false,
            bytes: 0,
            resent: 0,
        }
    }

    pub fn push(&mut self, now: Instant, frame: &Bytes) {
        let ranges = packet::cut(frame.len(), self.segment_bytes_max);
        self.bytes += frame.len() + ranges.len() * ENTRY_BYTES;
        let segment = |range| Segment {
            frame: frame.clone(),
            queued: now,
            first_sent: now,
            range,
            place: 0,
            resends: 0,
            is_acknowledged: false,
        };
        self.segments.extend(ranges.map(segment));
    }

    pub fn resize(&mut self, payload_bytes_max: usize) {
        let before = std::mem::replace(&mut self.segment_bytes_max, payload_bytes_max - SHARD_OVERHEAD_BYTES);
        if self.segment_bytes_max < before {
            (self.first_fitting, self.group) = (self.first + self.segments.len() as u64, None);
            self.parity.clear();
        }
    }

    /// Whether it sends no datagram until [`Self::pop_whole`] has taken the oldest frame.
    pub fn needs_tcp(&self) -> bool {
        self.first < self.first_fitting
    }

    pub fn on_ack(&mut self, now: Instant, next: u64, bits: &[u8]) {
        (self.answered, self.probed.1) = (now, 0);
        let has_come =
            |offset: u64| bits.get(offset as usize / 8).is_some_and(|byte| byte >> (offset % 8) & 1 == 1);
        let end = self.first_unsent.min(next.saturating_add(8 * bits.len() as u64));
        for (number, segment) in (self.first..end).zip(&mut self.segments) {
            if number.checked_sub(next).is_none_or(has_come) {
                segment.is_acknowledged = true;
                self.newest_arrival = self.newest_arrival.max(segment.first_sent);
            }
        }
        while self.segments.front().is_some_and(|segment| segment.is_acknowledged) {
            self.pop();
        }
        self.forget_acknowledged();
    }

    /// Whether datagrams have failed it since it was last asked.
    pub fn take_exhausted(&mut self) -> bool {
        std::mem::take(&mut self.is_exhausted)
    }

    /// The oldest frame, as a packet for TCP. Nothing of it is sent again.
    pub fn pop_whole(&mut self) -> Option<Bytes> {
        let last = std::iter::from_fn(|| self.pop()).find(Segment::is_last)?;
        (self.first_unsent, self.group, self.probed.1) = (self.first_unsent.max(self.first), None, 0);
        self.parity.clear();
        self.forget_acknowledged();
        Some(packet::whole(self.lane, self.first, &last.frame))
    }

    /// When the oldest frame that is not acknowledged was queued.
    pub fn oldest(&self) -> Option<Instant> {
        self.segments.front().map(|segment| segment.queued)
    }

    /// A segment that a datagram sent at `reached` has overtaken is lost, and so unsent again.
    pub fn unsent_bytes(&self, reached: Instant) -> usize {
        let is_unsent = |(number, its): &(u64, &Segment)| {
            !its.is_acknowledged && (*number >= self.first_unsent || its.queued < reached)
        };
        (self.first..).zip(&self.segments).filter(is_unsent).map(|(_, its)| its.range.len()).sum()
    }

    pub fn has_unsent(&self) -> bool {
        self.awaited(self.first_unsent).is_some() || !self.parity.is_empty()
    }

    /// When it next needs a packet.
    pub fn deadline(&self, now: Instant, congestion: &CongestionControl) -> Option<Instant> {
        if self.needs_tcp() {
            return None;
        }
        if self.has_unsent() {
            return Some(now);
        }
        let (copy, closing) =
            (self.copies.front().map(|copy| copy.0), self.group.as_ref().map(|open| open.closes));
        [copy, closing, self.resend_at(congestion)].into_iter().flatten().min()
    }

    /// Nothing that it puts in one packet guards anything else in that packet.
    pub fn fill(&mut self, now: Instant, congestion: &CongestionControl, packet: &mut Packet) {
        if self.needs_tcp() {
            return;
        }
        if self.group.as_ref().is_some_and(|open| open.closes <= now) {
            self.close_group(now, congestion);
        }
        while self.resend_at(congestion).is_some_and(|due| due <= now) && self.resend(now, congestion, packet)
        {
        }
        for _ in 0..self.copies.len() {
            let (_, number, left) = self.copies[0];
            if !self.put(number, packet) {
                break;
            }
            self.copies.pop_front();
            self.copy_later(now + congestion.parity_wait(), number, left - 1);
        }
        self.parity.pop_front_if(|(head, shard)| packet.put(*head, shard));
        while self.parity.is_empty() && self.send_new(now, congestion, packet) {}
        self.forget_acknowledged();
    }

    fn send_new(&mut self, now: Instant, congestion: &CongestionControl, packet: &mut Packet) -> bool {
        let number = self.first_unsent;
        let Some(segment) = self.segments.get_mut((number - self.first) as usize) else { return false };
        segment.first_sent = now;
        segment.place = self.group.as_ref().map_or(0, |open| open.originals.len() as u8);
        let (frame, range, is_last) = (segment.frame.clone(), segment.range.clone(), segment.is_last());
        if !self.put(number, packet) {
            return false;
        }
        self.first_unsent += 1;
        self.flights.push_back((now, number));
        // Copies of a small segment find room in later packets, and cost the receiver no decoding.
        let waited = now + congestion.parity_wait();
        if 2 * range.len() + ITEM_OVERHEAD_BYTES <= self.segment_bytes_max {
            self.copy_later(waited, number, parity::spares(1, congestion.loss()));
        } else if congestion.loss() > 0.0 {
            self.group.get_or_insert(OpenGroup {
                first: number,
                closes: waited,
                originals: Vec::new(),
                bytes: 0,
            });
        }
        if let Some(open) = &mut self.group {
            open.bytes += range.len();
            open.originals.push((frame.slice(range), is_last));
            if open.originals.len() == GROUP_SEGMENTS_MAX || open.bytes >= GROUP_BYTES_MAX {
                self.close_group(now, congestion);
            }
        }
        true
    }

    fn close_group(&mut self, now: Instant, congestion: &CongestionControl) {
        let Some(OpenGroup { first, originals, .. }) = self.group.take() else { return };
        let spares = parity::spares(originals.len(), congestion.loss());
        if originals.len() == 1 {
            self.copy_later(now, first, spares);
        } else if spares > 0 && first + originals.len() as u64 > self.first {
            let group = Group { first, count: originals.len() as u8, spares: spares as u8 };
            let shards =
                parity::encode(originals.iter().map(|(bytes, is_last)| (&bytes[..], *is_last)), spares);
            let heads = (0..).map(|index| Head::Parity { lane: self.lane, group, index });
            self.parity.extend(heads.zip(shards));
        }
    }

    fn copy_later(&mut self, due: Instant, number: u64, times: usize) {
        if times > 0 {
            self.copies.push_back((due, number, times));
        }
    }

    /// A receiver that has said nothing since a segment was due there may only be paused. So it gets one segment
    /// at a time, which it must answer.
    fn is_silent_since(&self, sent: Instant, congestion: &CongestionControl) -> bool {
        self.answered <= sent + congestion.round_trip()
    }

    fn resend_at(&self, congestion: &CongestionControl) -> Option<Instant> {
        let &(sent, _) = self.flights.front()?;
        // On a congested path an early resend would only lengthen the queue.
        if self.newest_arrival > sent + 2 * congestion.parity_wait() && !congestion.is_congested() {
            return Some(self.answered);
        }
        let since = if self.is_silent_since(sent, congestion) { sent.max(self.probed.0) } else { sent };
        Some(since + congestion.resend_wait())
    }

    fn resend(&mut self, now: Instant, congestion: &CongestionControl, packet: &mut Packet) -> bool {
        let (sent, number) = self.flights[0];
        if !self.put(number, packet) {
            return false;
        }
        let resends = if self.is_silent_since(sent, congestion) {
            self.probed.0 = now;
            &mut self.probed.1
        } else {
            self.flights.pop_front();
            self.flights.push_back((now, number));
            &mut self.segments[(number - self.first) as usize].resends
        };
        *resends = resends.saturating_add(1);
        self.is_exhausted |= *resends > RESENDS_MAX;
        self.resent += 1;
        self.forget_acknowledged();
        true
    }

    /// Returns whether the segment is in the packet now, or need not be.
    fn put(&self, number: u64, packet: &mut Packet) -> bool {
        self.awaited(number).is_none_or(|segment| {
            let head =
                Head::Segment { lane: self.lane, number, place: segment.place, is_last: segment.is_last() };
            packet.put(head, &segment.frame[segment.range.clone()])
        })
    }

    fn awaited(&self, number: u64) -> Option<&Segment> {
        self.segments.get(number.checked_sub(self.first)? as usize).filter(|segment| !segment.is_acknowledged)
    }

    fn forget_acknowledged(&mut self) {
        while self.flights.front().is_some_and(|flight| self.awaited(flight.1).is_none()) {
            self.flights.pop_front();
        }
        while self.copies.front().is_some_and(|copy| self.awaited(copy.1).is_none()) {
            self.copies.pop_front();
        }
    }

    fn pop(&mut self) -> Option<Segment> {
        let segment = self.segments.pop_front()?;
        self.first += 1;
        self.bytes -= ENTRY_BYTES + if segment.is_last() { segment.frame.len() } else { 0 };
        Some(segment)
    }
}
