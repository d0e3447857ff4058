//! Reads in turns: votes, then bulk data, then datagrams, then one peer that has used up its share.

use std::time::{Duration, Instant};

use switchyard_types::link::Lane;
use switchyard_types::{Committee, ValidatorId};

use super::{BULK_SLICE, Event, LANES, Links, OpenLink};
use crate::LinkError;
use crate::fairness::{Allowance, Line, Stopwatch};
use crate::stream::TURN_BYTES;

/// A peer's turn ends with the first frame past this.
const TURN: Duration = Duration::from_micros(100);
/// Charged in place of the system call, whose cost says more of the machine than of the peer.
const READ_COST: Duration = Duration::from_micros(4);
/// Charged for each frame, for work that it causes after it is handed over.
const FRAME_COST: Duration = Duration::from_micros(2);

pub(super) struct Receiving {
    ready: [Line; 2],
    /// By peer and lane, so that a busy member's batches do not use up its votes' turns.
    allowances: Vec<[Allowance; 2]>,
    throttled: [Line; 2],
    reserve: Allowance,
    datagrams: Line,
    /// Looked at again on any wake-up, since a full socket raises no more events.
    unread_datagrams: Line,
    /// Apart from the lanes', since anyone who can forge a peer's address can use it up.
    datagram_allowances: Vec<Allowance>,
    datagram_reserve: Allowance,
    scratch: Box<[u8]>,
}

impl Receiving {
    pub fn new(now: Instant, committee: Committee) -> Self {
        Self {
            ready: Default::default(),
            allowances: committee
                .validators()
                .map(|_| LANES.map(|_| Allowance::of_peer(now, committee)))
                .collect(),
            throttled: Default::default(),
            reserve: Allowance::reserve(now),
            datagrams: Line::default(),
            unread_datagrams: Line::default(),
            datagram_allowances: committee.validators().map(|_| Allowance::of_peer(now, committee)).collect(),
            datagram_reserve: Allowance::reserve(now),
            scratch: vec![0; TURN_BYTES].into(),
        }
    }

    pub fn notice(&mut self, peer: ValidatorId, lane: Lane) {
        self.ready[lane as usize].join(peer);
    }

    pub fn notice_datagrams(&mut self, peer: ValidatorId) {
        self.datagrams.join(peer);
    }

    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        let waiting = |lines: &[Line; 2]| lines.iter().any(|line| !line.is_empty());
        if waiting(&self.ready) || !self.datagrams.is_empty() {
            Some(now)
        } else {
            waiting(&self.throttled).then(|| self.reserve.usable_at(now))
        }
    }

    pub fn serve(&mut self, links: &mut Links, deliver: &mut impl FnMut(Event<'_>)) {
        for lane in LANES {
            let start = Instant::now();
            for _ in 0..self.ready[lane as usize].len() {
                let now = Instant::now();
                if lane == Lane::Bulk && now - start >= BULK_SLICE {
                    break;
                }
                let peer = self.ready[lane as usize].next().expect("the line was counted");
                if self.allowances[peer.index()][lane as usize].is_spent(now) {
                    self.throttled[lane as usize].join(peer);
                } else {
                    let cost = self.take_turn(now, links, peer, lane, deliver);
                    self.allowances[peer.index()][lane as usize].spend(now, cost);
                }
            }
        }
        while let Some(peer) = self.unread_datagrams.next() {
            self.datagrams.join(peer);
        }
        for _ in 0..self.datagrams.len() {
            let peer = self.datagrams.next().expect("the line was counted");
            self.read_datagrams(links, peer);
        }
        let now = Instant::now();
        if !self.reserve.is_spent(now) {
            for lane in LANES {
                let Some(peer) = self.throttled[lane as usize].next() else { continue };
                links.counters.turns_throttled += 1;
                let cost = self.take_turn(now, links, peer, lane, deliver);
                self.reserve.spend(now, cost);
            }
        }
    }

    /// Past its allowance and the reserve, a peer's datagrams are left for the kernel to drop.
    fn read_datagrams(&mut self, links: &mut Links, peer: ValidatorId) {
        let Some(OpenLink { lanes, mirror: Some(mirror), .. }) = &mut links.open[peer.index()] else {
            return;
        };
        let allowances = [&mut self.datagram_allowances[peer.index()], &mut self.datagram_reserve];
        let now = Instant::now();
        let Some(allowance) = allowances.into_iter().find(|allowance| !allowance.is_spent(now)) else {
            return self.unread_datagrams.join(peer);
        };
        let (stopwatch, before) =
            (Stopwatch::start(now, allowance), lanes.each_ref().map(|lane| lane.inbox.end()));
        if mirror.receive(now, lanes, &mut self.scratch, &mut links.counters) {
            self.datagrams.join(peer);
        }
        allowance.spend(now, READ_COST + stopwatch.stop());
        for lane in LANES {
            let gained = lanes[lane as usize].inbox.end() - before[lane as usize];
            if gained > 0 {
                links.counters.bytes_rescued += gained;
                self.notice(peer, lane);
            }
        }
    }

    /// Returns what the turn cost.
    fn take_turn(
        &mut self,
        now: Instant,
        links: &mut Links,
        peer: ValidatorId,
        lane: Lane,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Duration {
        let Links { open, counters, .. } = links;
        let Some(link) = &mut open[peer.index()] else { return Duration::ZERO };
        let stream = &mut link.lanes[lane as usize];
        let read = stream.read(now, &mut self.scratch);
        let stopwatch = Stopwatch::start(now, &self.allowances[peer.index()][lane as usize]);
        let mut cost = READ_COST;
        let more: Result<bool, LinkError> = read.and_then(|bytes| {
            counters.bytes_received += bytes.len() as u64;
            stream.decrypt(bytes)?;
            let end = Instant::now() + TURN;
            while let Some(frame) = stream.inbox.pop()? {
                cost += FRAME_COST;
                if !frame.is_empty() {
                    counters.frames_received += 1;
                    deliver(Event::Frame { from: peer, frame });
                }
                if Instant::now() >= end {
                    break;
                }
            }
            stream.has_more_to_read()
        });
        match more {
            Ok(true) => self.notice(peer, lane),
            Ok(false) => {}
            Err(error) => links.close(peer, &error),
        }
        cost + stopwatch.stop()
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::PublicKey;
    use tokio::sync::oneshot;

    use super::*;
    use crate::fixture::{Side, link, peek};
    use crate::mirror::Datagram;

    #[test]
    fn datagrams_wait_while_their_allowances_are_spent_and_need_no_new_notice() {
        let (now, committee, peer) = (Instant::now(), Committee::new(2), ValidatorId(1));
        let ([Side { mirror, lanes }, mut sender], mut links) = (link(now), Links::new(committee));
        sender.mirror.send(Datagram::Call);
        peek(&mirror);
        links.open[1] = Some(OpenLink::new(PublicKey([0; 32]), lanes, Some(mirror), oneshot::channel().0));
        let mut receiving = Receiving::new(now, committee);
        receiving.datagram_allowances[1].spend(now, Duration::from_secs(60));
        receiving.datagram_reserve.spend(now, Duration::from_secs(60));
        receiving.notice_datagrams(peer);
        receiving.serve(&mut links, &mut |_| {});
        assert_eq!((links.counters.datagrams_received, receiving.deadline(now)), (0, None));
        receiving.datagram_reserve = Allowance::reserve(now);
        receiving.serve(&mut links, &mut |_| {});
        assert_eq!(links.counters.datagrams_received, 1);
    }
}
