//! A machine's uplink, behind the transport's lanes and queue limits.
//!
//! Congestion control is ideal: a sender knows both ends' rates and queues at once, so a full uplink loses no packet.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_types::link::{Delivery, Lane, SHARD_FRAME_BYTES, UNRELIABLE_WAIT_MAX};

use crate::{Hardware, MachineId};

const PACKET_BYTES: usize = SHARD_FRAME_BYTES;
/// The headers of Ethernet, IP and UDP, and the transport's envelope.
const PACKET_OVERHEAD_BYTES: usize = 80;
/// What one peer is sent before the next has its turn.
const TURN_BYTES: usize = 4 * PACKET_BYTES;
/// Every peer's urgent lanes go before anybody's heavy ones, which take turns among themselves.
const URGENT: [Lane; 2] = [Lane::Signals, Lane::Votes];
const HEAVY: [Lane; 3] = [Lane::Shards, Lane::Batches, Lane::Bulk];
/// The interface takes packets so far ahead.
const INTERFACE_QUEUE: Duration = Duration::from_millis(1);
/// Heavy lanes pause while the receiver's router holds so much, or its socket so many unread bytes.
const ROUTER_QUEUE: Duration = Duration::from_millis(50);
const SOCKET_BYTES: usize = 256 << 10;
const PAUSE: Duration = Duration::from_millis(5);

/// All times here count from the start of the run, since a packet can take less than the clock's microsecond.
#[derive(Clone)]
pub struct Downlink {
    pub mbit: f64,
    free: Duration,
    /// By sender.
    pub unread_bytes: Vec<usize>,
}

pub struct Uplink<T> {
    me: MachineId,
    share_bytes: usize,
    free: Duration,
    /// How long it has been sending, since this was last taken.
    pub used: Duration,
    links: Vec<Link<T>>,
    /// The peers that have such frames waiting, in turn.
    urgent: VecDeque<MachineId>,
    heavy: VecDeque<MachineId>,
}

struct Link<T> {
    lanes: [VecDeque<Waiting<T>>; Lane::ALL.len()],
    heavy_order: [Lane; 3],
    round_trip: Duration,
    unsent_bytes: usize,
    /// Each turn's bytes, with the time at which they are acknowledged.
    flying: VecDeque<(Duration, usize)>,
    flying_bytes: usize,
    delivered_bytes: usize,
    /// Those since the last whole frame.
    packets: usize,
}

struct Waiting<T> {
    since: Duration,
    unsent_bytes: usize,
    frame: T,
}

/// A frame whose last byte has left.
pub struct Departure<T> {
    pub to: MachineId,
    pub frame: T,
    /// When it has passed the uplink and the downlink. The distance comes on top.
    pub through: Duration,
    /// None, if it shares an earlier frame's.
    pub packets: usize,
}

impl Downlink {
    pub fn new(mbit: f64, machines: usize) -> Self {
        Self { mbit, free: Duration::ZERO, unread_bytes: vec![0; machines] }
    }

    pub fn stall(&mut self, now: Duration, pause: Duration) {
        self.free = self.free.max(now) + pause;
    }

    fn has_room(&self, now: Duration, from: MachineId) -> bool {
        self.free < now + ROUTER_QUEUE && self.unread_bytes[from] < SOCKET_BYTES
    }
}

impl<T> Uplink<T> {
    pub fn new(me: MachineId, machines: usize, share_bytes: usize) -> Self {
        let (links, [urgent, heavy]) =
            ((0..machines).map(|_| Link::new()).collect(), [const { VecDeque::new() }; 2]);
        Self { me, share_bytes, free: Duration::ZERO, used: Duration::ZERO, links, urgent, heavy }
    }

    /// Says whether the peer's share had room for the frame.
    pub fn queue(
        &mut self,
        now: Duration,
        (to, round_trip): (MachineId, Duration),
        lane: Lane,
        bytes: usize,
        frame: T,
    ) -> bool {
        let link = &mut self.links[to];
        link.update(now);
        link.round_trip = round_trip;
        if link.unsent_bytes + link.flying_bytes + bytes > lane.queued_bytes_max(self.share_bytes) {
            return false;
        }
        link.unsent_bytes += bytes;
        link.lanes[lane as usize].push_back(Waiting { since: now, unsent_bytes: bytes, frame });
        let peers = if URGENT.contains(&lane) { &mut self.urgent } else { &mut self.heavy };
        if !peers.contains(&to) {
            peers.push_back(to);
        }
        true
    }

    pub fn stall(&mut self, now: Duration, pause: Duration) {
        self.free = self.free.max(now) + pause;
    }

    /// Loses all that waits for a link that has gone down.
    pub fn reset(&mut self, to: MachineId) {
        self.links[to] = Link::new();
    }

    /// Sends what the links take now, and says when to call again.
    pub fn flush(
        &mut self,
        now: Duration,
        &Hardware { uplink_mbit: mbit, urgent_weight, .. }: &Hardware,
        downlinks: &mut [Downlink],
        departures: &mut Vec<Departure<T>>,
    ) -> Option<Duration> {
        while !self.urgent.is_empty() || !self.heavy.is_empty() {
            if self.free > now + INTERFACE_QUEUE {
                return Some(self.free);
            }
            let has_room = |&to: &MachineId| downlinks[to].has_room(now, self.me);
            let is_urgent = !self.urgent.is_empty();
            let peers = if is_urgent { &mut self.urgent } else { &mut self.heavy };
            let next = peers.iter().position(|to| is_urgent || has_room(to));
            let Some(to) = next.and_then(|place| peers.remove(place)) else { return Some(now + PAUSE) };

            let (link, downlink) = (&mut self.links[to], &mut downlinks[to]);
            link.update(now);
            link.heavy_order.rotate_left(usize::from(!is_urgent));
            let heavy = link.heavy_order;
            let lanes = if is_urgent { &URGENT[..] } else { &heavy[..] };
            let (bytes, frames) = link.take_turn(lanes);
            if lanes.iter().any(|&lane| !link.lanes[lane as usize].is_empty()) {
                peers.push_back(to);
            }

            let (start, packets) = (self.free.max(now), bytes.div_ceil(PACKET_BYTES));
            let weight = if is_urgent { urgent_weight } else { 1.0 };
            let megabits = (bytes + packets * PACKET_OVERHEAD_BYTES) as f64 * 8e-6 * weight;
            let time_at = |mbit: f64| Duration::from_secs_f64(megabits / mbit);
            self.used += time_at(mbit);
            self.free = start + time_at(mbit);
            downlink.free = downlink.free.max(start) + time_at(downlink.mbit);
            let through = self.free.max(downlink.free);
            link.flying.push_back((through + link.round_trip, bytes));
            link.packets += packets;
            let depart = |frame| Departure { to, frame, through, packets: std::mem::take(&mut link.packets) };
            departures.extend(frames.into_iter().map(depart));
        }
        None
    }

    pub fn sample(&mut self, now: Duration, to: MachineId, downlink: &Downlink) -> Delivery {
        let link = &mut self.links[to];
        link.update(now);
        let oldest = link.lanes.iter().filter_map(|lane| Some(lane.front()?.since)).min().unwrap_or(now);
        Delivery {
            time: link.round_trip + downlink.free.saturating_sub(now) + (now - oldest),
            delivered_bytes: std::mem::take(&mut link.delivered_bytes),
            unsent_bytes: link.unsent_bytes,
            flying_bytes: link.flying_bytes,
        }
    }
}

impl<T> Link<T> {
    fn new() -> Self {
        Self {
            lanes: Default::default(),
            heavy_order: HEAVY,
            round_trip: Duration::ZERO,
            unsent_bytes: 0,
            flying: VecDeque::new(),
            flying_bytes: 0,
            delivered_bytes: 0,
            packets: 0,
        }
    }

    /// Takes in acknowledgements, and drops the unreliable frames that have waited too long.
    fn update(&mut self, now: Duration) {
        while let Some((_, bytes)) = self.flying.pop_front_if(|(acknowledged, _)| *acknowledged <= now) {
            self.flying_bytes -= bytes;
            self.delivered_bytes += bytes;
        }
        for lane in Lane::ALL.into_iter().filter(|lane| !lane.is_reliable()) {
            while let Some(stale) =
                self.lanes[lane as usize].pop_front_if(|its| now > its.since + UNRELIABLE_WAIT_MAX)
            {
                self.unsent_bytes -= stale.unsent_bytes;
            }
        }
    }

    /// Returns the bytes that leave, and the frames that they complete.
    fn take_turn(&mut self, lanes: &[Lane]) -> (usize, Vec<T>) {
        let (mut bytes, mut frames) = (0, Vec::new());
        let mut finishes = |first: &mut Waiting<T>| {
            let taken = first.unsent_bytes.min(TURN_BYTES - bytes);
            bytes += taken;
            first.unsent_bytes -= taken;
            first.unsent_bytes == 0
        };
        for &lane in lanes {
            while let Some(whole) = self.lanes[lane as usize].pop_front_if(&mut finishes) {
                frames.push(whole.frame);
            }
        }
        self.unsent_bytes -= bytes;
        self.flying_bytes += bytes;
        (bytes, frames)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: (MachineId, Duration) = (1, Duration::from_millis(80));
    /// A full packet takes a millisecond.
    const MBIT: f64 = (PACKET_BYTES + PACKET_OVERHEAD_BYTES) as f64 * 8e-3;

    /// Sends frames of so many packets, and returns the lanes of those that get through, with their times in milliseconds.
    fn send(frames: &[(Lane, usize)], [up, down]: [f64; 2]) -> Vec<(Lane, u64)> {
        let (mut uplink, mut downlinks) =
            (Uplink::new(0, 2, 800 * PACKET_BYTES), vec![Downlink::new(down, 2); 2]);
        let (mut next, mut departures) = (Some(Duration::ZERO), Vec::new());
        for &(lane, packets) in frames {
            uplink.queue(Duration::ZERO, PEER, lane, packets * PACKET_BYTES, lane);
        }
        while let Some(now) = next {
            next = uplink.flush(now, &Hardware::new(1.0, up), &mut downlinks, &mut departures);
        }
        departures.iter().map(|its| (its.frame, (its.through.as_secs_f64() * 1e3).round() as u64)).collect()
    }

    #[test]
    fn the_narrower_end_sets_the_rate_and_votes_pass_batches() {
        for rates in [[MBIT, 10.0 * MBIT], [10.0 * MBIT, MBIT]] {
            let sent = send(&[(Lane::Batches, 200), (Lane::Votes, 1)], rates);
            assert_eq!(sent, [(Lane::Votes, 1), (Lane::Batches, 201)]);
        }
    }

    #[test]
    fn a_full_share_drops_batches_before_votes_and_old_shards_expire() {
        let sent = send(&[(Lane::Batches, 700), (Lane::Batches, 1), (Lane::Votes, 1)], [MBIT; 2]);
        assert_eq!(sent, [(Lane::Votes, 1), (Lane::Batches, 701)]);
        assert!((500..=504).contains(&send(&[(Lane::Shards, 1); 600], [MBIT; 2]).len()));
    }

    #[test]
    fn a_sample_finds_each_byte_unsent_flying_or_delivered() {
        let (mut uplink, mut downlinks) = (Uplink::new(0, 2, 1 << 20), vec![Downlink::new(MBIT, 2); 2]);
        uplink.queue(Duration::ZERO, PEER, Lane::Batches, 3 * TURN_BYTES, ());
        uplink.flush(Duration::ZERO, &Hardware::new(1.0, MBIT), &mut downlinks, &mut Vec::new());
        let mut sample = |millis| {
            let its = uplink.sample(Duration::from_millis(millis), 1, &downlinks[1]);
            (
                its.time.as_millis(),
                [its.unsent_bytes, its.flying_bytes, its.delivered_bytes].map(|bytes| bytes / TURN_BYTES),
            )
        };
        assert_eq!([sample(50), sample(100)], [(130, [2, 1, 0]), (180, [2, 0, 1])]);
    }
}
