//! Queues frames within each peer's share, and writes votes before bulk data.

use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_engine::Leeway;
use switchyard_engine::budget::Budget;
use switchyard_engine::wire::{Lane, Wave};
use switchyard_types::{Committee, ValidatorId};

use super::riders::{Riders, Route};
use super::{BULK_SLICE, LANES, Links};
use crate::fairness::Line;
use crate::outbox::Outbox;
use crate::stream::Stream;

/// Delayed frames leave up to this much early, which offsets a wake-up's lateness and lets them share it.
const DELAY_SLACK: Duration = Duration::from_micros(100);

pub(super) struct Sending {
    pub leeways: Vec<Leeway>,
    riders: Riders,
    /// A lane's frames are taken only while both lanes together hold less than this for the peer.
    bytes_max: [usize; 2],
    ready: [Line; 2],
    /// By lane and peer: when a connection that is not ready must next be written.
    delayed: [Vec<Option<Instant>>; 2],
    scratch: Vec<u8>,
}

/// How a frame travels.
#[derive(Clone, Copy)]
struct Ticket {
    lane: Lane,
    /// The lane whose room it takes. A rider is still bulk data, and must leave the votes theirs.
    share: Lane,
    patience: Duration,
}

impl Ticket {
    fn at_once(lane: Lane) -> Self {
        Self { lane, share: lane, patience: Duration::ZERO }
    }
}

impl Sending {
    pub fn new(budget: Budget, committee: Committee) -> Self {
        let share = budget.outbound_bytes_per_peer;
        Self {
            leeways: vec![Leeway::default(); committee.size()],
            riders: Riders::default(),
            // Bulk data never takes the last eighth, so it cannot crowd out votes.
            bytes_max: [share, share - share / 8],
            ready: Default::default(),
            delayed: LANES.map(|_| vec![None; committee.size()]),
            scratch: Vec::new(),
        }
    }

    pub fn broadcast(&mut self, now: Instant, links: &mut Links, lane: Lane, frame: &Bytes) {
        let route = (lane == Lane::Bulk).then(|| self.riders.route(now, frame.len()));
        let wave = Wave::of(frame);
        for peer in links.committee.validators() {
            let leeway = self.leeways[peer.index()];
            if route == Some(Route::BulkAfterRiders) {
                self.queue(now, links, peer, Lane::Votes, &Bytes::new());
            }
            let ticket = match (&route, wave) {
                (Some(Route::Ride), _) => Ticket { lane: Lane::Votes, share: lane, patience: leeway.batch },
                (None, Some(wave)) => Ticket { lane, share: lane, patience: leeway.votes[wave as usize] },
                _ => Ticket::at_once(lane),
            };
            self.enqueue(now, links, peer, frame, ticket);
        }
    }

    pub fn queue(&mut self, now: Instant, links: &mut Links, peer: ValidatorId, lane: Lane, frame: &Bytes) {
        self.enqueue(now, links, peer, frame, Ticket::at_once(lane));
    }

    fn enqueue(&mut self, now: Instant, links: &mut Links, peer: ValidatorId, frame: &Bytes, ticket: Ticket) {
        let Some(Some(link)) = links.open.get_mut(peer.index()) else { return };
        let queued: usize = link.lanes.iter().map(Stream::outbound_bytes).sum();
        if queued + Outbox::charge(frame) > self.bytes_max[ticket.share as usize] {
            links.counters.frames_dropped += 1;
            return;
        }
        links.counters.frames_sent += u64::from(!frame.is_empty());
        links.counters.bytes_sent += frame.len() as u64;
        let stream = &mut link.lanes[ticket.lane as usize];
        stream.spoke = now;
        stream.outbox.push(now, frame.clone(), ticket.patience);
        self.delayed[ticket.lane as usize][peer.index()] = stream.deadline();
    }

    pub fn notice(&mut self, peer: ValidatorId, lane: Lane) {
        self.ready[lane as usize].join(peer);
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if self.ready.iter().any(|line| !line.is_empty()) {
            return Some(now);
        }
        self.delayed.iter().flatten().flatten().min().copied()
    }

    pub fn flush(&mut self, links: &mut Links) {
        let by = Instant::now() + DELAY_SLACK;
        for lane in LANES {
            let (ready, delayed) = (&mut self.ready[lane as usize], &mut self.delayed[lane as usize]);
            for (peer, deadline) in links.committee.validators().zip(&mut *delayed) {
                if deadline.take_if(|deadline| *deadline <= by).is_some() {
                    ready.join(peer);
                }
            }
            let start = Instant::now();
            let mut now = start;
            while (lane == Lane::Votes || now - start < BULK_SLICE)
                && let Some(peer) = ready.next()
            {
                let Some(link) = &mut links.open[peer.index()] else { continue };
                let stream = &mut link.lanes[lane as usize];
                match stream.write(now, by, &mut self.scratch, link.mirror.as_mut()) {
                    Ok(true) => ready.join(peer),
                    // A blocked connection is noticed again when it can be written.
                    Ok(false) => delayed[peer.index()] = stream.deadline().filter(|&next| next > by),
                    Err(error) => links.close(peer, &error.into()),
                }
                now = Instant::now();
            }
        }
    }
}
