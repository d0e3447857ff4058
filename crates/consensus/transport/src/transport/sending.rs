//! Queues frames within each peer's share. Sends all that is urgent, then heavy datagrams, then bulk data.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_types::link::Lane;
use switchyard_types::{Committee, ValidatorId};

use super::{Links, SLICE};
use crate::bucket::Bucket;
use crate::fairness::PeerQueue;
use crate::flow::Class;
use crate::link::{DELAY_SLACK, OpenLink, Scratch};
use crate::porter::Porter;

/// All links' heavy datagrams together leave no faster than this, so that a burst for many peers does not overflow
/// the queue of the machine's own interface.
const DATAGRAM_INTERVAL: Duration = Duration::from_micros(16);
const BURST_DATAGRAMS: u32 = 256;
/// Beyond one group of validators, a datagram for each would overflow that queue too. So urgent ones keep this pace.
const URGENT_INTERVAL: Duration = Duration::from_micros(48);
/// The heavy datagrams of one peer's turn.
const TURN_DATAGRAMS: u32 = 16;
/// The porter is woken after so many, if more follow.
const WAKING_DATAGRAMS: u32 = 64;
/// Heavy datagrams get as long as all else has taken since the thread woke, up to this. With a fixed slice, the busier
/// a validator was, the less it could send.
const HEAVY_SLICE_MAX: Duration = Duration::from_millis(5);

pub(super) struct Sending {
    pub share_bytes: usize,
    urgent: PeerQueue,
    heavy: PeerQueue,
    bulk: PeerQueue,
    pacer: Bucket,
    urgent_pace: Bucket,
    urgent_interval: Duration,
    /// When each link next has something to send, in order and by peer.
    timers: BTreeSet<(Instant, ValidatorId)>,
    wakes: Vec<Option<Instant>>,
    scratch: Scratch,
}

impl Sending {
    pub fn new(now: Instant, share_bytes: usize, committee: Committee) -> Self {
        Self {
            share_bytes,
            urgent: PeerQueue::default(),
            heavy: PeerQueue::default(),
            bulk: PeerQueue::default(),
            pacer: Bucket::full(now, BURST_DATAGRAMS * DATAGRAM_INTERVAL),
            urgent_pace: Bucket::full(now, BURST_DATAGRAMS * URGENT_INTERVAL),
            urgent_interval: URGENT_INTERVAL * u32::from(committee.groups() > 1),
            timers: BTreeSet::new(),
            wakes: vec![None; committee.numbers()],
            scratch: Scratch::default(),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.urgent_interval = URGENT_INTERVAL * u32::from(committee.groups() > 1);
        self.wakes.resize(committee.numbers(), None);
    }

    pub fn queue(&mut self, now: Instant, links: &mut Links, peer: ValidatorId, lane: Lane, frame: &Bytes) {
        let Some(Some(link)) = links.open.get_mut(peer.index()) else { return };
        if link.outbound_bytes() + frame.len() > lane.queued_bytes_max(self.share_bytes) {
            links.counters.frames_dropped += 1;
            return;
        }
        links.counters.frames_sent += 1;
        links.counters.bytes_sent += frame.len() as u64;
        link.push(now, lane, frame);
        self.notice(peer);
    }

    /// The link may have something new to send.
    pub fn notice(&mut self, peer: ValidatorId) {
        self.urgent.join(peer);
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if !self.bulk.is_empty() {
            return Some(now);
        }
        let urgent =
            if self.urgent.is_empty() { self.timers.first().map(|(due, _)| *due) } else { Some(now) };
        let heavy = (!self.heavy.is_empty()).then(|| self.pacer.usable_at(now));
        urgent.map(|due| due.max(self.urgent_pace.usable_at(now))).into_iter().chain(heavy).min()
    }

    pub fn flush(&mut self, links: &mut Links, porter: &Porter, woke: Instant) {
        let by = Instant::now() + DELAY_SLACK;
        for (_, peer) in self.timers.iter().take_while(|(due, _)| *due <= by) {
            self.urgent.join(*peer);
        }
        for _ in 0..self.urgent.len() {
            if self.urgent_pace.is_empty(by) {
                break;
            }
            let peer = self.urgent.next().expect("the queue was counted");
            self.take_turn(links, peer, |sending, link, now| {
                let count = link.send_datagrams(now, Class::Urgent, u32::MAX, &mut sending.scratch);
                sending.urgent_pace.spend(now, count * sending.urgent_interval);
                link.divert(now);
                link.write(now, Class::Urgent, &mut sending.scratch).map(|()| count)
            });
        }
        porter.wake();
        let mut unannounced = 0;
        let within = |end: Instant| Some(Instant::now()).filter(|now| *now < end);
        let end = Instant::now() + woke.elapsed().clamp(SLICE, HEAVY_SLICE_MAX);
        while within(end).is_some_and(|now| !self.pacer.is_empty(now))
            && let Some(peer) = self.heavy.next()
        {
            self.take_turn(links, peer, |sending, link, now| {
                let count = link.send_datagrams(now, Class::Heavy, TURN_DATAGRAMS, &mut sending.scratch);
                sending.pacer.spend(now, count * DATAGRAM_INTERVAL);
                unannounced += count;
                Ok(count)
            });
            if unannounced >= WAKING_DATAGRAMS {
                porter.wake();
                unannounced = 0;
            }
        }
        porter.wake();
        let end = Instant::now() + SLICE;
        while within(end).is_some()
            && let Some(peer) = self.bulk.next()
        {
            self.take_turn(links, peer, |sending, link, now| {
                link.write(now, Class::Heavy, &mut sending.scratch).map(|()| 0)
            });
        }
    }

    /// `send` returns how many datagrams it sent. Afterwards the peer waits wherever it has more to send.
    fn take_turn(
        &mut self,
        links: &mut Links,
        peer: ValidatorId,
        send: impl FnOnce(&mut Self, &mut OpenLink, Instant) -> std::io::Result<u32>,
    ) {
        let (now, mut deadlines) = (Instant::now(), [None; 3]);
        if let Some(link) = &mut links.open[peer.index()] {
            match send(self, link, now) {
                Ok(count) => {
                    links.counters.datagrams_sent += u64::from(count);
                    link.divert(now);
                    deadlines = link.deadlines(now);
                }
                Err(error) => links.close(peer, &error.into()),
            }
        }
        let peer_queues =
            [(&mut self.urgent, now), (&mut self.heavy, now), (&mut self.bulk, now + DELAY_SLACK)];
        for ((peer_queue, by), deadline) in peer_queues.into_iter().zip(&mut deadlines) {
            if deadline.take_if(|due| *due <= by).is_some() {
                peer_queue.join(peer);
            }
        }
        let wake = deadlines.into_iter().flatten().min();
        let before = std::mem::replace(&mut self.wakes[peer.index()], wake);
        if before != wake {
            before.map(|due| self.timers.remove(&(due, peer)));
            self.timers.extend(wake.map(|due| (due, peer)));
        }
    }
}
