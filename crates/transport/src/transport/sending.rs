//! Queues frames within each peer's share, and writes votes before bulk data.

use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_types::link::Lane;
use switchyard_types::{Committee, ValidatorId};

use super::{BULK_SLICE, LANES, Links};
use crate::fairness::Line;
use crate::send_queue::SendQueue;
use crate::stream::Stream;

/// Delayed frames leave up to this much early, which offsets a wake-up's lateness and lets them share it.
const DELAY_SLACK: Duration = Duration::from_micros(100);

pub(super) struct Sending {
    /// A lane's frames are taken only while both lanes together hold less than this for the peer.
    bytes_max: [usize; 2],
    ready: [Line; 2],
    /// By lane and peer: when a connection that is not ready must next be written.
    delayed: [Vec<Option<Instant>>; 2],
    scratch: Vec<u8>,
}

impl Sending {
    pub fn new(share: usize, committee: Committee) -> Self {
        Self {
            // Bulk data never takes the last eighth, so it cannot crowd out votes.
            bytes_max: [share, share - share / 8],
            ready: Default::default(),
            delayed: LANES.map(|_| vec![None; committee.size()]),
            scratch: Vec::new(),
        }
    }

    pub fn queue(&mut self, now: Instant, links: &mut Links, peer: ValidatorId, lane: Lane, frame: &Bytes) {
        let Some(Some(link)) = links.open.get_mut(peer.index()) else { return };
        let queued: usize = link.lanes.iter().map(Stream::outbound_bytes).sum();
        if queued + SendQueue::charge(frame) > self.bytes_max[lane as usize] {
            links.counters.frames_dropped += 1;
            return;
        }
        links.counters.frames_sent += u64::from(!frame.is_empty());
        links.counters.bytes_sent += frame.len() as u64;
        let stream = &mut link.lanes[lane as usize];
        stream.spoke = now;
        stream.send_queue.push(now, frame.clone());
        self.delayed[lane as usize][peer.index()] = stream.deadline();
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
