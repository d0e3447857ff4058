//! Reads in turns: datagrams and votes, then bulk data, then the peers that have used up their shares.

use std::time::{Duration, Instant};

use switchyard_types::link::{held_bytes_max, held_bytes_per_peer};
use switchyard_types::{Committee, ValidatorId};

use super::sending::Sending;
use super::{Event, Links, SLICE};
use crate::fairness::{Allowance, PeerQueue, Stopwatch};
use crate::flow::Class;
use crate::link::Scratch;
use crate::udp::{SLOT_BYTES, SLOTS};

const CLASSES: [Class; 2] = [Class::Urgent, Class::Heavy];
/// Charged for each frame, for work that it causes after it is handed over.
const FRAME_COST: Duration = Duration::from_micros(2);

pub(super) struct Receiving {
    ready: [PeerQueue; 2],
    allowances: Vec<Allowance>,
    /// The peers that draw on the reserve.
    busy: [PeerQueue; 2],
    reserve: Allowance,
    stopwatch: Stopwatch,
    held_bytes_per_peer: usize,
    held_bytes_max: usize,
    slots: Box<[u8]>,
    scratch: Scratch,
}

impl Receiving {
    pub fn new(now: Instant, committee: Committee) -> Self {
        Self {
            ready: Default::default(),
            allowances: (0..committee.numbers()).map(|_| Allowance::of_peer(now, committee)).collect(),
            busy: Default::default(),
            reserve: Allowance::reserve(now),
            stopwatch: Stopwatch::default(),
            held_bytes_per_peer: held_bytes_per_peer(committee),
            held_bytes_max: held_bytes_max(committee),
            slots: vec![0; SLOTS * SLOT_BYTES].into(),
            scratch: Scratch::default(),
        }
    }

    pub fn reseat(&mut self, now: Instant, committee: Committee) {
        let (ready, busy) = (std::mem::take(&mut self.ready), std::mem::take(&mut self.busy));
        *self = Self { ready, busy, ..Self::new(now, committee) };
    }

    pub fn notice(&mut self, peer: ValidatorId, class: Class) {
        self.ready[class as usize].join(peer);
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if is_waiting(&self.ready) {
            Some(now)
        } else {
            is_waiting(&self.busy).then(|| self.reserve.usable_at(now))
        }
    }

    pub fn serve(&mut self, links: &mut Links, sending: &mut Sending, deliver: &mut impl FnMut(Event<'_>)) {
        for class in CLASSES {
            let end = Instant::now() + SLICE;
            for _ in 0..self.ready[class as usize].len() {
                let now = Instant::now();
                if class == Class::Heavy && now >= end {
                    break;
                }
                let peer = self.ready[class as usize].next().expect("the queue was counted");
                if self.allowances[peer.index()].is_spent(now) {
                    self.busy[class as usize].join(peer);
                    links.counters.turns_throttled += u64::from(self.reserve.is_spent(now));
                } else {
                    let cost = self.take_turn(links, (peer, class), SLOTS, deliver);
                    self.allowances[peer.index()].spend(now, cost);
                    sending.notice(peer);
                }
            }
        }
        let (mut now, end) = (Instant::now(), Instant::now() + SLICE);
        while is_waiting(&self.busy) && now < end && !self.reserve.is_spent(now) {
            for class in CLASSES {
                let Some(peer) = self.busy[class as usize].next() else { continue };
                // Turns are short while somebody floods.
                let slots = if self.reserve.is_ample(now) { SLOTS } else { 1 };
                let cost = self.take_turn(links, (peer, class), slots, deliver);
                self.reserve.spend(now, cost);
                sending.notice(peer);
            }
            now = Instant::now();
        }
    }

    /// Returns what the turn cost.
    fn take_turn(
        &mut self,
        links: &mut Links,
        (peer, class): (ValidatorId, Class),
        slots: usize,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Duration {
        let Some(link) = &mut links.open[peer.index()] else { return Duration::ZERO };
        let lap = self.stopwatch.start(Instant::now(), &self.allowances[peer.index()]);
        let (others_bytes, mut frames) = (links.held_bytes - link.flow.held_bytes(), 0);
        let held_bytes_max = self.held_bytes_per_peer.min(self.held_bytes_max.saturating_sub(others_bytes));
        let buffers = (&mut self.slots[..slots * SLOT_BYTES], &mut self.scratch);
        let more = link.take_turn(class, buffers, held_bytes_max, &mut links.counters, &mut |frame| {
            if !frame.is_empty() {
                frames += 1;
                deliver(Event::Frame { from: peer, frame });
            }
        });
        links.held_bytes = others_bytes + link.flow.held_bytes();
        links.counters.frames_received += u64::from(frames);
        match more {
            Ok(true) => self.notice(peer, class),
            Ok(false) => {}
            Err(error) => links.close(peer, &error),
        }
        frames * FRAME_COST + lap.stop()
    }
}

fn is_waiting(peer_queues: &[PeerQueue; 2]) -> bool {
    peer_queues.iter().any(|peer_queue| !peer_queue.is_empty())
}
