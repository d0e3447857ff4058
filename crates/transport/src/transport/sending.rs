//! Queues frames within each peer's share, and writes votes before bulk data.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_engine::budget::Budget;
use switchyard_engine::wire::Lane;
use switchyard_types::{Committee, ValidatorId};

use super::riders::{Riders, Route};
use super::{BULK_SLICE, LANES, Links};
use crate::fairness::Line;
use crate::outbox::Outbox;
use crate::stream::Stream;

/// Delayed frames leave up to this much early, which offsets a wake-up's lateness and lets them share it.
const DELAY_SLACK: Duration = Duration::from_micros(100);

pub(super) struct Sending {
    pub riders: Riders,
    /// A lane's frames are taken only while both lanes together hold less than this for the peer.
    bytes_max: [usize; 2],
    ready: [Line; 2],
    delayed: BinaryHeap<Reverse<(Instant, ValidatorId, u8)>>,
    scratch: Vec<u8>,
}

impl Sending {
    pub fn new(budget: Budget, committee: Committee) -> Self {
        let share = budget.outbound_bytes_per_peer;
        // Bulk data never takes the last eighth, so it cannot crowd out votes.
        let bytes_max = [share, share - share / 8];
        Self {
            riders: Riders::new(committee),

            bytes_max,
            ready: Default::default(),
            delayed: BinaryHeap::new(),
            scratch: Vec::new(),
        }
    }

    pub fn broadcast(&mut self, now: Instant, links: &mut Links, lane: Lane, frame: &Bytes) {
        let route = (lane == Lane::Bulk).then(|| self.riders.route(now, frame.len()));
        for peer in links.committee.validators() {
            match route {
                Some(Route::Ride) => {
                    self.enqueue(now, links, peer, Lane::Votes, frame, self.riders.patience(peer))
                }
                Some(Route::BulkAfterRiders) => {
                    self.queue(now, links, peer, Lane::Votes, &Bytes::new());
                    self.queue(now, links, peer, lane, frame);
                }
                Some(Route::Bulk) | None => self.queue(now, links, peer, lane, frame),
            }
        }
    }

    pub fn queue(&mut self, now: Instant, links: &mut Links, peer: ValidatorId, lane: Lane, frame: &Bytes) {
        self.enqueue(now, links, peer, lane, frame, Duration::ZERO);
    }

    fn enqueue(
        &mut self,
        now: Instant,
        links: &mut Links,
        peer: ValidatorId,
        lane: Lane,
        frame: &Bytes,
        patience: Duration,
    ) {
        let Some(Some(link)) = links.open.get_mut(peer.index()) else { return };
        let queued: usize = link.lanes.iter().map(Stream::outbound_bytes).sum();
        // A waiting rider is still bulk data, and must leave the votes their room.
        let share = if patience.is_zero() { lane } else { Lane::Bulk };
        if queued + Outbox::charge(frame) > self.bytes_max[share as usize] {
            links.counters.frames_dropped += 1;
            return;
        }
        links.counters.frames_sent += u64::from(!frame.is_empty());
        links.counters.bytes_sent += frame.len() as u64;
        let stream = &mut link.lanes[lane as usize];
        stream.spoke = now;
        stream.outbox.push(now, frame.clone(), patience, |due| {
            if due <= now {
                self.notice(peer, lane);
            } else {
                self.delayed.push(Reverse((due, peer, lane as u8)));
            }
        });
    }

    pub fn notice(&mut self, peer: ValidatorId, lane: Lane) {
        self.ready[lane as usize].join(peer);
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if self.ready.iter().any(|line| !line.is_empty()) {
            return Some(now);
        }
        self.delayed.peek().map(|Reverse((due, ..))| *due)
    }

    pub fn flush(&mut self, links: &mut Links) {
        let by = Instant::now() + DELAY_SLACK;
        while let Some(&Reverse((due, peer, lane))) = self.delayed.peek()
            && due <= by
        {
            self.delayed.pop();
            self.notice(peer, LANES[usize::from(lane)]);
        }
        for lane in LANES {
            let start = Instant::now();
            let mut now = start;
            while (lane == Lane::Votes || now - start < BULK_SLICE)
                && let Some(peer) = self.ready[lane as usize].next()
            {
                match links.stream(peer, lane).map(|stream| stream.write(now, by, &mut self.scratch)) {
                    Some(Ok(true)) => self.notice(peer, lane),
                    Some(Err(error)) => links.close(peer, &error.into()),
                    Some(Ok(false)) | None => {}
                }
                now = Instant::now();
            }
        }
    }
}
