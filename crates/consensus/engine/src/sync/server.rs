//! Gives peers' requests fair turns: one at a time for each peer, at a bounded rate.

use std::collections::VecDeque;
use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::{Committee, Handoff, SEALED_LISTED_MAX, Slot, Time, ValidatorId};

use super::lineage::proof_of_recovery;
use crate::budget::{REQUESTS_BYTES_PER_PEER_MAX, SERVING_BYTES_MAX, serving_time};
use crate::chain::Chain;
use crate::mempool::Mempool;
use crate::tuning::SERVING_BURST;
use crate::wire::{Lane, Message, Position, Request, take_newest};

/// What even an empty answer is charged.
const ANSWER_BYTES_MIN: usize = 8 << 10;
/// A guiding request goes first, and need not wait until the last answers are paid off. The peer's rate stays the same.
const GUIDING_BURST: Duration = Duration::from_millis(500);

fn bytes_of(request: &Request) -> usize {
    let listed = match request {
        Request::Batches { batches, .. } | Request::Bundle { batches, .. } | Request::Shown { batches } => {
            size_of_val(&batches[..])
        }
        _ => 0,
    };
    size_of::<Request>() + listed
}

/// Whether the asker needs the answer to know what else to ask for, or to commit what it has. Such an answer is small.
fn is_guiding(request: &Request) -> bool {
    matches!(request, Request::Stretch { .. } | Request::Waypoints { .. } | Request::Proposal { .. })
}

/// So many handoffs fit a frame, and the asker's allowance for signature checks.
fn eras_max(committee: Committee) -> usize {
    (12 / committee.groups()).max(1)
}

/// The answer to a request, or none if it takes the disk.
pub fn answer_from_memory(request: &Request, chain: &Chain, mempool: &Mempool) -> Option<Vec<Message>> {
    let Position { epoch: own_epoch, sequence: certified, .. } = chain.position();
    match *request {
        Request::Proposal { proposal, after } => {
            let ancestry = chain.tree.ancestry(proposal).map(|node| node.proposal.clone());
            let mut uplink: Vec<_> = ancestry.take_while(|proposal| proposal.sequence > after).collect();
            uplink.reverse();
            let proposals = Some(take_newest(&mut uplink)).filter(|proposals| !proposals.is_empty());
            let message = |proposals| Message::Proposals { epoch: own_epoch, proposals, certificate: None };
            Some(proposals.map(message).into_iter().collect())
        }
        Request::Batches { epoch, sequence, ref batches }
        | Request::Bundle { epoch, sequence, ref batches }
            if (epoch, sequence) > (own_epoch, certified) =>
        {
            Some(
                batches
                    .iter()
                    .filter_map(|&id| mempool.pool.get(id).filter(|held| held.checked))
                    .map(|held| Message::Fetched(held.batch.clone(), held.number))
                    .collect(),
            )
        }
        Request::Shown { ref batches } => {
            let own = batches.iter().filter_map(|&id| mempool.own_batch(id));
            Some(own.map(|held| Message::Batch(held.batch.clone(), held.number)).collect())
        }
        Request::Manifest { origin, digest } => {
            let held = mempool.manifests().get(origin, digest).cloned();
            Some(held.map(|batches| Message::FetchedManifest { origin, batches }).into_iter().collect())
        }
        Request::Recovery { era } => Some(vec![Message::Recovery(proof_of_recovery(&chain.epochs, era))]),
        Request::Eras { known } => {
            let eras = chain.epochs.handoffs().between(known, own_epoch);
            Some(vec![Message::Eras(
                eras.iter().take(eras_max(chain.epochs.current().committee())).cloned().collect(),
            )])
        }
        Request::Headers { proposal } => {
            let executed = chain.tree.ancestry(proposal).filter_map(|node| node.executed.as_ref());
            let headers = executed.flat_map(|its| its.execution.headers.iter().rev());
            Some(vec![Message::Headers(headers.take(SEALED_LISTED_MAX).cloned().collect())])
        }
        Request::Stretch { epoch, after, .. } if (epoch, after) >= (own_epoch, certified) => Some(Vec::new()),
        // A decision has ended the epoch short of where the asker is, which the certificate shows it.
        Request::Stretch { epoch, after, .. } => {
            let Handoff { header, certificate } = chain.epochs.handoffs().after(epoch).first()?;
            let Slot { round, sequence, .. } = certificate.statement.slot;
            let proof = || Message::Proposals {
                epoch,
                proposals: Vec::new(),
                certificate: Some(certificate.clone()),
            };
            (header.epoch == epoch && round.is_decided() && sequence <= after).then(|| vec![proof()])
        }
        _ => None,
    }
}

#[derive(Clone, Default)]
struct Asker {
    queue: VecDeque<Request>,
    queue_bytes: usize,
    in_service: bool,
    debt: Debt,
}

pub struct Server {
    committee: Committee,
    askers: Vec<Asker>,
    /// Those with a queue, in turn.
    turns: VecDeque<ValidatorId>,
    in_service: usize,
    answer_bytes_max: usize,
}

impl Server {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            askers: vec![Asker::default(); committee.numbers()],
            turns: VecDeque::new(),
            in_service: 0,
            answer_bytes_max: Lane::Bulk.frame_bytes_among(committee),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.committee = committee;
        self.askers.resize_with(committee.numbers(), Default::default);
        self.answer_bytes_max = Lane::Bulk.frame_bytes_among(committee);
    }

    /// False if the peer's queue is full.
    pub fn enqueue(&mut self, peer: ValidatorId, request: Request) -> bool {
        let asker = &mut self.askers[peer.index()];
        if asker.queue_bytes + bytes_of(&request) > REQUESTS_BYTES_PER_PEER_MAX {
            return false;
        }
        if asker.queue.is_empty() {
            self.turns.push_back(peer);
        }
        asker.queue_bytes += bytes_of(&request);
        let place = match is_guiding(&request) {
            true => asker.queue.iter().take_while(|its| is_guiding(its)).count(),
            false => asker.queue.len(),
        };
        asker.queue.insert(place, request);
        true
    }

    fn turn_of(&self, peer: ValidatorId) -> Option<Time> {
        let asker = &self.askers[peer.index()];
        let has_room = (self.in_service + 1) * self.answer_bytes_max <= SERVING_BYTES_MAX;
        let burst = if asker.queue.front().is_some_and(is_guiding) { GUIDING_BURST } else { SERVING_BURST };
        (has_room && !asker.in_service).then(|| asker.debt.falls_to(burst))
    }

    pub fn due(&self) -> Option<Time> {
        self.turns.iter().filter_map(|&peer| self.turn_of(peer)).min()
    }

    /// The next request whose turn has come. [`Self::finish`] must follow.
    pub fn start(&mut self, now: Time) -> Option<(ValidatorId, Request)> {
        let index = self.turns.iter().position(|&peer| self.turn_of(peer).is_some_and(|turn| turn <= now))?;
        let peer = self.turns.remove(index)?;
        let asker = &mut self.askers[peer.index()];
        let request = asker.queue.pop_front()?;
        asker.queue_bytes -= bytes_of(&request);
        asker.in_service = true;
        self.in_service += 1;
        if !asker.queue.is_empty() {
            self.turns.push_back(peer);
        }
        Some((peer, request))
    }

    /// How many are being served, with `peer`.
    pub fn sharers_with(&self, now: Time, peer: ValidatorId) -> usize {
        let is_rival =
            |(index, asker): &(usize, &Asker)| *index != peer.index() && !asker.debt.owed(now).is_zero();
        1 + self.askers.iter().enumerate().filter(is_rival).count()
    }

    /// `cost_bytes` is what was sent, or what was read from disk if that is more. `uplink_time` is how long the answer takes at
    /// the peer's share of the uplink.
    pub fn finish(&mut self, now: Time, peer: ValidatorId, cost_bytes: usize, uplink_time: Duration) {
        let cost = serving_time(self.committee, cost_bytes.max(ANSWER_BYTES_MIN)).max(uplink_time);
        let asker = &mut self.askers[peer.index()];
        self.in_service -= usize::from(std::mem::take(&mut asker.in_service));
        asker.debt.charge(now, cost);
    }

    pub fn bytes(&self) -> usize {
        let queued: usize = self.askers.iter().map(|asker| asker.queue_bytes).sum();
        queued + self.in_service * self.answer_bytes_max
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::{EpochNumber, Era, Sequence};

    use super::*;
    use crate::ms;

    #[test]
    fn a_stretch_passes_the_batches_that_wait_for_their_share_and_comes_out_of_that_share() {
        let (mut server, peer, epoch) = (Server::new(Committee::new(7)), ValidatorId(1), EpochNumber(1));
        let batches = Request::Bundle { epoch, sequence: Sequence(1), batches: Vec::new() };
        let stretch = Request::Stretch { epoch, after: Sequence(1), gap: None };
        [&batches, &batches].into_iter().for_each(|request| _ = server.enqueue(peer, request.clone()));
        let mut served = Vec::new();
        for _ in 0..5 {
            if let Some((_, request)) = server.start(Time(0)) {
                server.finish(Time(0), peer, 0, ms(200));
                served.push(request);
            }
            server.enqueue(peer, stretch.clone());
        }
        assert_eq!(served, [batches, stretch.clone(), stretch]);
    }

    #[test]
    fn askers_share_what_a_full_uplink_leaves_for_answers() {
        let answers_in_ten_seconds = |askers: u16, uplink_time: Duration| {
            let (mut server, mut answers) = (Server::new(Committee::new(7)), 0);
            for now in (0..1000).map(|tick| Time(0) + ms(10) * tick) {
                for peer in (0..askers).map(ValidatorId) {
                    server.enqueue(peer, Request::Recovery { era: Era::default() });
                }
                while let Some((peer, _)) = server.start(now) {
                    server.finish(now, peer, 10_000, uplink_time * server.sharers_with(now, peer) as u32);
                    answers += 1;
                }
            }
            answers
        };
        assert_eq!(answers_in_ten_seconds(3, Duration::ZERO), 3000);
        assert!([1, 3].iter().all(|&askers| (95..=105).contains(&answers_in_ten_seconds(askers, ms(100)))));
    }
}
