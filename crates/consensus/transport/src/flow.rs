//! One link's four lanes of datagrams, as a state machine with no socket or clock.
//!
//! A datagram's body is a `u32` stamp of the sender's clock, and then a packet. While datagrams do not get through,
//! everything is handed to TCP instead, so the reliable lanes' promise rests on TCP alone.

mod congestion;
#[cfg(test)]
mod fixture;
mod gauge;
#[cfg(test)]
mod gauge_tests;
mod inflow;
mod outflow;
mod packet;
mod parity;
mod passage;
#[cfg(test)]
mod passage_tests;
#[cfg(test)]
mod tests;
mod unreliable;

use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_types::Committee;
use switchyard_types::link::{Delivery, Lane};

use self::congestion::{CongestionControl, RoundTrip};
use self::gauge::Gauge;
use self::inflow::{Held, Inflow};
use self::outflow::Outflow;
use self::packet::{Head, Receipt, Reliable, take_item};
pub(crate) use self::packet::{ITEM_OVERHEAD_BYTES, Packet, padding};
use self::passage::{Passage, Rest, Tally};
use self::unreliable::{Joiner, Queue};
use crate::LinkError;
use crate::envelope::ENVELOPE_BYTES;

/// The least fits a packet on any IPv4 path.
pub(crate) const DATAGRAM_BYTES_MIN: usize = 512;
pub(crate) const DATAGRAM_BYTES_MAX: usize = 32 << 10;
const STAMP_BYTES: usize = size_of::<u32>();
/// How long an acknowledgement or a receipt waits for a packet that is leaving anyway.
const REPORT_WAIT: Duration = Duration::from_millis(40);
/// A leader spends a packet on each link's acknowledgement, so they are rarer in a large network, by up to this factor
/// for each group of validators. Among 1,000, one then answers two batches.
const ACK_SLOWDOWN_MAX: u32 = 3;
/// When heavy loss holds up a frame for so long, the link goes by TCP. Congestion control takes seconds to come down to a narrow
/// uplink, which resends would fill meanwhile.
const JAM: Duration = Duration::from_millis(400);
/// The memory that a queued or held part takes beside its bytes.
const ENTRY_BYTES: usize = 80;

/// Signals, the votes lane and reports are urgent. Shards and batches wait for every link's urgent packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Urgent,
    Heavy,
}

/// What a TCP connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Message<B> {
    Frame(B),
    Packet(B),
}

pub(crate) struct Flow {
    began: Instant,
    gauge: Gauge,
    /// The last datagram was a probe, whose loss only a small one behind it can show.
    owes_call: bool,
    signals: Queue,
    shards: Queue,
    splits: u32,
    joiner: Joiner,
    outflows: [Outflow; 2],
    inflows: [Inflow; 2],
    /// The number of the next datagram.
    sent: u64,
    confirmed: Receipt,
    /// About what the datagrams after those come to, with every signal, copy and resend.
    flying_bytes: usize,
    /// The receipt's count of bytes at the last sample.
    sampled_bytes: u32,
    /// Sent, and in no sample yet. A peer is not believed to have received more.
    unsampled_bytes: usize,
    /// The round trip that it showed, without the waits for processors.
    on_path: Duration,
    /// When the newest datagram that is known to have arrived was sent.
    pub reached: Instant,
    passage: Passage,
    rest: Rest,
    congestion: CongestionControl,
    tally: Tally,
}

impl Flow {
    pub fn new(now: Instant, datagram_bytes: usize, committee: Committee) -> Self {
        let ack_wait =
            REPORT_WAIT * crate::scale(committee).min(ACK_SLOWDOWN_MAX * committee.groups() as u32);
        Self {
            began: now,
            gauge: Gauge::new(now, datagram_bytes),
            owes_call: false,
            signals: Queue::default(),
            shards: Queue::default(),
            splits: 0,
            joiner: Joiner::default(),
            outflows: Reliable::ALL.map(|lane| Outflow::new(now, lane, payload_bytes_max(datagram_bytes))),
            inflows: Reliable::ALL
                .map(|lane| Inflow::new(lane, lane.lane().frame_bytes_among(committee), ack_wait)),
            sent: 0,
            confirmed: Receipt::default(),
            flying_bytes: 0,
            sampled_bytes: 0,
            unsampled_bytes: 0,
            on_path: Duration::ZERO,
            reached: now,
            passage: Passage::closed(now, 0),
            rest: Rest::default(),
            congestion: CongestionControl::new(now, datagram_bytes, ack_wait, crate::scale(committee) == 1),
            tally: Tally::new(now),
        }
    }

    pub fn push(&mut self, now: Instant, lane: Lane, frame: &Bytes) {
        match lane {
            Lane::Signals => self.signals.push(now, frame.clone()),
            Lane::Shards => self.shards.push(now, frame.clone()),
            Lane::Votes => self.outflows[Reliable::Votes as usize].push(now, frame),
            Lane::Batches => self.outflows[Reliable::Batches as usize].push(now, frame),
            Lane::Bulk => unreachable!("bulk frames go straight to TCP"),
        }
    }

    /// When there is next a datagram of `class` to send. What [`Self::divert`] has is not counted.
    pub fn deadline(&self, now: Instant, class: Class) -> Option<Instant> {
        let (is_urgent, is_open) = (class == Class::Urgent, self.passage.is_open());
        let unpaced = [
            self.passage.deadline(),
            self.report_due(),
            self.gauge.deadline().filter(|_| is_open),
            (self.owes_call || is_open && !self.signals.is_empty()).then_some(now),
        ];
        let shards = (!is_urgent && !self.shards.is_empty()).then_some(now);
        let paced =
            self.outflows[class as usize].deadline(now, &self.congestion).into_iter().chain(shards).min();
        let paced = paced.filter(|_| is_open).map(|due| due.max(self.congestion.bucket.usable_at(now)));
        unpaced.into_iter().flatten().filter(|_| is_urgent).chain(paced).min()
    }

    /// Fills `body` and returns its number, if a datagram of `class` is due. Anything else may share it.
    pub fn next_datagram(&mut self, now: Instant, class: Class, body: &mut Packet) -> Option<u64> {
        self.deadline(now, class).filter(|due| *due <= now)?;
        let follows_probe = std::mem::take(&mut self.owes_call);
        let calls = follows_probe || self.passage.calls(now, self.congestion.round_trip(), self.sent);
        let is_open = self.passage.is_open();
        let probe_bytes = if follows_probe { None } else { self.probe(now, calls) };
        body.begin(probe_bytes.unwrap_or(self.gauge.bytes) - ENVELOPE_BYTES);
        body.bytes.extend_from_slice(&self.stamp(now).to_le_bytes());
        if probe_bytes.is_some() {
            body.pad();
            self.owes_call = true;
            self.passage.expect(now, self.congestion.round_trip(), self.confirmed.end, self.sent + 1);
            return Some(self.count(body));
        }
        if calls {
            body.put(Head::Call, &[]);
        }
        if is_open {
            self.put_reports(now, body, false);
            if self.put_frames(now, body) {
                self.passage.expect(now, self.congestion.round_trip(), self.confirmed.end, self.sent + 1);
            }
        }
        if body.bytes.len() == STAMP_BYTES {
            return None;
        }
        if is_open {
            self.put_reports(now, body, true);
        }
        let number = self.count(body);
        self.gauge.on_sent(number, body.bytes.len() + ENVELOPE_BYTES);
        if self.outflows.iter_mut().any(Outflow::take_exhausted) {
            self.passage = Passage::closed(now, self.sent);
        } else if is_open && self.congestion.is_starving(now) {
            self.passage = Passage::closed_until(now, self.sent, self.rest.begin(now));
        } else if is_open && self.congestion.is_overflowing() && self.overtaken() > JAM {
            self.passage = Passage::closed_until(now, self.sent, self.rest.begin_at_relapse(now));
        }
        Some(number)
    }

    /// The size of the probe that is due, if any. A closed passage probes when it `calls`, and an open one in between.
    fn probe(&mut self, now: Instant, calls: bool) -> Option<usize> {
        match (self.passage.is_open(), calls) {
            (false, true) => self.gauge.check(now),
            (true, false) => {}
            _ => return None,
        }
        self.gauge.probe(now, self.congestion.round_trip(), self.sent)
    }

    /// Whether the last datagram was a probe.
    pub fn has_probed(&self) -> bool {
        self.owes_call
    }

    /// Returns the number of a datagram that is leaving.
    fn count(&mut self, body: &Packet) -> u64 {
        self.sent += 1;
        self.flying_bytes += body.bytes.len() + ENVELOPE_BYTES;
        self.unsampled_bytes += body.bytes.len() + ENVELOPE_BYTES;
        self.sent - 1
    }

    /// The next message for the TCP connection of `class`. Frames that may be lost wait while it is blocked.
    pub fn divert(&mut self, now: Instant, class: Class, is_blocked: bool) -> Option<Message<Bytes>> {
        if self.passage.is_open() {
            let outflow = Some(&mut self.outflows[class as usize]).filter(|outflow| outflow.needs_tcp());
            return outflow?.pop_whole().map(Message::Packet);
        }
        if class == Class::Urgent && self.report_due().is_some_and(|due| due <= now) {
            let mut packet = Packet::default();
            packet.begin(DATAGRAM_BYTES_MAX);
            self.put_reports(now, &mut packet, true);
            return (!is_blocked).then(|| Message::Packet(packet.bytes.into()));
        }
        let queue = if class == Class::Urgent { &mut self.signals } else { &mut self.shards };
        queue.expire(now);
        let frame = if is_blocked { None } else { queue.pop() };
        frame.map(Message::Frame).or_else(|| self.outflows[class as usize].pop_whole().map(Message::Packet))
    }

    /// Delivers the frames that may be lost, and keeps the others for [`Self::work`], up to `held_bytes_max`.
    pub fn take_datagram(
        &mut self,
        now: Instant,
        (number, body): (u64, &[u8]),
        unread: Duration,
        held_bytes_max: usize,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), LinkError> {
        let (stamp, mut items) = body.split_first_chunk().ok_or(LinkError::BadPacket)?;
        self.tally.count(now, number, u32::from_le_bytes(*stamp), body.len() + ENVELOPE_BYTES, unread);
        while !items.is_empty() {
            let (head, payload) = take_item(&mut items)?;
            let has_room = self.held_bytes() + payload.len() + 4 * ENTRY_BYTES <= held_bytes_max;
            match head {
                Head::Frame => deliver(payload),
                Head::Part { frame, index, count } if has_room => {
                    self.joiner.take(frame, index, count, payload).inspect(|frame| deliver(frame));
                }
                Head::Segment { lane, number, place, is_last } => {
                    let inflow = &mut self.inflows[lane as usize];
                    inflow.owe_ack(now);
                    if has_room && inflow.wants(number) {
                        inflow.take_segment(number, Held { bytes: payload.to_vec(), place, is_last });
                    }
                }
                Head::Parity { group, index, .. } if !parity::is_sound(group, index, payload) => {
                    return Err(LinkError::BadPacket);
                }
                Head::Parity { lane, group, index } if has_room => {
                    self.inflows[lane as usize].take_parity(group, index, payload)
                }
                Head::Part { .. } | Head::Parity { .. } | Head::Call => {}
                Head::Ack { .. } | Head::Receipt(_) | Head::Whole { .. } => {
                    self.take_report(now, head, payload, unread)?;
                    continue;
                }
            }
            self.tally.owe(now, head == Head::Call);
        }
        Ok(())
    }

    /// Takes a packet that came by TCP, and returns the frame to deliver, if any. There must be no work left.
    pub fn take_packet<'a>(&mut self, now: Instant, mut items: &'a [u8]) -> Result<&'a [u8], LinkError> {
        while !items.is_empty() {
            match take_item(&mut items)? {
                (Head::Whole { lane, end }, frame)
                    if self.inflows[lane as usize].take_whole(end, frame)? =>
                {
                    return Ok(frame);
                }
                (Head::Whole { .. } | Head::Call, _) => {}
                (head, payload) => self.take_report(now, head, payload, Duration::ZERO)?,
            }
        }
        Ok(&[])
    }

    pub fn has_work(&self) -> bool {
        self.inflows.iter().any(Inflow::has_work)
    }

    /// Does one short step, and leaves in `frame` the frame to deliver, if any. There must be work.
    pub fn work(&mut self, now: Instant, frame: &mut Vec<u8>) -> Result<(), LinkError> {
        self.inflows.iter_mut().find(|inflow| inflow.has_work()).expect("there is work").work(now, frame)
    }

    /// Call it a few times a second, to free what a quiet lane no longer needs.
    pub fn tidy(&mut self) {
        self.joiner.tidy();
        self.inflows.iter_mut().for_each(Inflow::tidy);
    }

    /// Since when frames have gone by TCP.
    pub fn diverted_since(&self) -> Option<Instant> {
        if let Passage::Closed { since, .. } = self.passage { Some(since) } else { None }
    }

    /// The size of the largest datagrams, while frames go by them.
    pub fn datagram_bytes(&self) -> Option<usize> {
        self.passage.is_open().then_some(self.gauge.bytes)
    }

    /// Lets datagrams grow to this size, if the path carries them.
    pub fn allow(&mut self, datagram_bytes: usize) {
        self.gauge.ceiling = self.gauge.ceiling.max(datagram_bytes);
    }

    /// The size of datagram that is safe, if there is reason to think that the path drops larger ones.
    pub fn safe_bytes(&self, now: Instant) -> Option<usize> {
        let Gauge { bytes, ceiling, .. } = self.gauge;
        if self.gauge.is_in_doubt(now) {
            return Some(DATAGRAM_BYTES_MIN);
        }
        // A path that loses even the least harms datagrams for another reason than their size.
        (bytes < ceiling && (bytes > DATAGRAM_BYTES_MIN || self.passage.is_open())).then_some(bytes)
    }

    /// When the path last ceased to carry the size in use.
    pub fn narrowed(&self) -> Option<Instant> {
        self.gauge.fell
    }

    /// Its time is the round trip, and the time by which later datagrams have overtaken the oldest frame.
    pub fn sample(&mut self) -> Delivery {
        let before = std::mem::replace(&mut self.sampled_bytes, self.confirmed.bytes);
        let time = if self.passage.is_open() { self.on_path + self.overtaken() } else { Duration::ZERO };
        let bytes = self.unsampled_bytes.min(self.confirmed.bytes.wrapping_sub(before) as usize);
        self.unsampled_bytes -= bytes;
        let [votes, batches] = self.outflows.each_ref().map(|outflow| outflow.unsent_bytes(self.reached));
        let unsent_bytes = self.shards.bytes + votes + batches;
        let flying_bytes = if self.passage.is_open() { self.flying_bytes } else { 0 };
        Delivery { time, delivered_bytes: bytes, unsent_bytes, flying_bytes }
    }

    pub fn set_uplink_full(&mut self, is_full: bool) {
        self.congestion.is_uplink_full = is_full;
    }

    fn overtaken(&self) -> Duration {
        let oldest = self.outflows.iter().filter_map(Outflow::oldest).chain(self.shards.oldest()).min();
        oldest.map_or(Duration::ZERO, |oldest| self.reached - oldest)
    }

    pub fn outbound_bytes(&self) -> usize {
        self.signals.bytes + self.shards.bytes + self.outflows[0].bytes + self.outflows[1].bytes
    }

    pub fn held_bytes(&self) -> usize {
        self.joiner.bytes + self.inflows[0].bytes + self.inflows[1].bytes
    }

    /// The segments that were mended and resent since the last call.
    pub fn take_counts(&mut self) -> (u64, u64) {
        let mended = self.inflows.iter_mut().map(|inflow| std::mem::take(&mut inflow.mended)).sum();
        (mended, self.outflows.iter_mut().map(|outflow| std::mem::take(&mut outflow.resent)).sum())
    }

    /// Returns whether there were any.
    fn put_frames(&mut self, now: Instant, body: &mut Packet) -> bool {
        let (start, payload_bytes_max) = (body.bytes.len(), payload_bytes_max(self.gauge.bytes));
        self.signals.fill(body, payload_bytes_max, &mut self.splits);
        let unpaced = body.bytes.len();
        if !self.congestion.bucket.is_empty(now) {
            let [votes, batches] = &mut self.outflows;
            votes.fill(now, &self.congestion, body);
            self.shards.expire(now);
            // Shards and batches take turns to go first, so that neither starves the other.
            for are_shards in [self.sent.is_multiple_of(2), !self.sent.is_multiple_of(2)] {
                if are_shards {
                    self.shards.fill(body, payload_bytes_max, &mut self.splits);
                } else {
                    batches.fill(now, &self.congestion, body);
                }
            }
        }
        if body.bytes.len() > unpaced {
            let more_waits = !self.shards.is_empty() || self.outflows.iter().any(Outflow::has_unsent);
            self.congestion.spend(now, body.bytes.len() - unpaced + STAMP_BYTES + ENVELOPE_BYTES, more_waits);
        }
        body.bytes.len() > start
    }

    fn report_due(&self) -> Option<Instant> {
        [self.tally.due, self.inflows[0].ack_due, self.inflows[1].ack_due].into_iter().flatten().min()
    }

    fn put_reports(&mut self, now: Instant, packet: &mut Packet, early_too: bool) {
        for inflow in &mut self.inflows {
            if inflow.ack_due.is_some_and(|due| early_too || due <= now) {
                inflow.put_ack(packet);
            }
        }
        if self.tally.due.is_some_and(|due| due <= now) || early_too && self.tally.may_ride(now) {
            self.tally.put(now, packet);
        }
    }

    fn take_report(
        &mut self,
        now: Instant,
        head: Head,
        payload: &[u8],
        unread: Duration,
    ) -> Result<(), LinkError> {
        match head {
            Head::Ack { lane, next } => self.outflows[lane as usize].on_ack(now, next, payload),
            Head::Receipt(receipt) if receipt.end <= self.confirmed.end => {}
            Head::Receipt(receipt) if receipt.end <= self.sent => self.take_receipt(now, receipt, unread),
            _ => return Err(LinkError::BadPacket),
        }
        Ok(())
    }

    fn take_receipt(&mut self, now: Instant, receipt: Receipt, unread: Duration) {
        let age = Duration::from_micros(self.stamp(now).wrapping_sub(receipt.stamp).into());
        let whole = age.saturating_sub(Duration::from_micros(receipt.held_us.into()));
        let on_path = whole.saturating_sub(unread + Duration::from_micros(receipt.unread_us.into()));
        let round_trip = RoundTrip { whole, on_path };
        (self.reached, self.on_path) = (now - age.min(now - self.began), on_path);
        let flying_part = (self.sent - receipt.end) as f64 / (self.sent - self.confirmed.end) as f64;
        self.flying_bytes = (self.flying_bytes as f64 * flying_part) as usize;
        let receipts = [std::mem::replace(&mut self.confirmed, receipt), receipt];
        let (before, largest) = (self.gauge.bytes, usize::from(receipt.largest));
        let lost_probes = self.gauge.on_receipt(now, receipt.end, largest);
        if !self.passage.is_open() {
            self.congestion.restart(now, round_trip);
        } else if !self.congestion.on_receipt(now, receipts, round_trip, self.sent, lost_probes) {
            self.passage = Passage::closed(now, self.sent);
        }
        if self.gauge.bytes < before {
            self.congestion.forget_congestion(self.sent);
        }
        if self.gauge.bytes != before {
            self.resize();
        }
        if self.passage.is_open() || largest >= self.gauge.bytes {
            self.passage.confirm(now, self.congestion.round_trip(), receipt.end);
        }
    }

    fn resize(&mut self) {
        self.signals.resize();
        self.shards.resize();
        self.outflows.iter_mut().for_each(|outflow| outflow.resize(payload_bytes_max(self.gauge.bytes)));
        self.congestion.resize(self.gauge.bytes);
    }

    fn stamp(&self, now: Instant) -> u32 {
        (now - self.began).as_micros() as u32
    }
}

fn payload_bytes_max(datagram_bytes: usize) -> usize {
    datagram_bytes - ENVELOPE_BYTES - STAMP_BYTES - ITEM_OVERHEAD_BYTES
}
