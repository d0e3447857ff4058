//! Asks peers for the proposals and batches that the tree lacks. Ids prove the answers, so anybody may give
//! them; a peer that does not is passed over for a while.

use std::time::Duration;

use switchyard_types::*;

use crate::chain::tree::{Node, Tree, Want};
use crate::mempool::pool::Pool;
use crate::peers::{Peer, Peers};
use crate::voting::outbox::Outbox;
use crate::wire::{FETCH_BYTES_MAX, Message, Position, Request};
use crate::{Map, ms};

const ASKED_BYTES_PER_PEER_MAX: usize = 2 * FETCH_BYTES_MAX;
/// Each batch counts as at least this much, which bounds the number of requests too.
const ASKED_BYTES_MIN: usize = 1 << 10;

/// A small request that has failed goes to this many more peers, since a third of them may never answer.
const HEDGES: usize = 2;
const HEDGED_BYTES_MAX: u32 = 32 << 10;

struct Asked {
    peer: ValidatorId,
    until: Time,
    attempts: u32,
}

pub struct Fetcher {
    batches: Map<BatchId, Asked>,
    /// When to ask again.
    proposals: Map<ProposalId, Time>,
    /// When to look again, if anything is missing.
    pub due: Option<Time>,
}

/// What the fetcher reads and writes.
pub struct Fetching<'a> {
    pub now: Time,
    pub epoch: EpochNumber,
    pub tree: &'a Tree,
    pub pool: &'a Pool,
    pub peers: &'a mut Peers,
    pub outbox: &'a mut Outbox,
}

/// How long something that is probably on its way is given.
pub fn grace(peers: &Peers) -> Duration {
    ms(20) + peers.round_trip() / 4
}

pub fn patience(peers: &Peers) -> Duration {
    ms(100) + peers.round_trip() * 3 / 2
}

impl Fetcher {
    pub fn new() -> Self {
        Self { batches: Map::default(), proposals: Map::default(), due: None }
    }

    /// Looks again within `delay`.
    pub fn wake(&mut self, now: Time, delay: Duration) {
        self.due = Some(self.due.map_or(now + delay, |due| due.min(now + delay)));
    }

    pub fn arrived(&mut self, id: BatchId) {
        self.batches.remove(&id);
    }

    pub fn run(&mut self, context: &mut Fetching) {
        let Fetching { now, tree, pool, .. } = *context;
        self.due = None;
        let mut asked_bytes = Map::<ValidatorId, usize>::default();
        self.batches
            .retain(|id, asked| now < asked.until || (pool.is_pinned(*id) && pool.get(*id).is_none()));
        for (id, asked) in self.batches.iter().filter(|(_, asked)| now < asked.until) {
            *asked_bytes.entry(asked.peer).or_default() += (id.bytes as usize).max(ASKED_BYTES_MIN);
        }
        let (mut missing, mut room_left) = (self.fetch_proposals(context), true);
        // Peers that have committed a batch find it by its final proposal only, so a lost fork that names
        // it too must not take its turn.
        let (certain, open): (Vec<_>, Vec<_>) = tree.gathering().partition(|node| node.is_final());
        for node in certain.into_iter().chain(open) {
            missing = true;
            if room_left && (node.is_final() || now - node.since >= grace(context.peers)) {
                room_left = self.fetch_batches(context, node, &mut asked_bytes);
            }
        }
        if missing {
            self.wake(now, ms(10));
        }
    }

    /// A proposal that an honest peer has committed comes by catch-up instead, as it has left their memory.
    /// Being final is not enough: this validator may be the only one to hold the certificate.
    fn fetch_proposals(&mut self, context: &mut Fetching) -> bool {
        let Fetching { now, epoch, tree, .. } = *context;
        self.proposals.retain(|id, _| tree.wants.contains_key(id));
        if tree.wants.is_empty() {
            return false;
        }
        let committed = context.peers.network_position(now);
        let is_in_memory =
            |want: &Want| !want.is_final() || (epoch, want.sequence) > (committed.epoch, committed.sequence);
        for (&proposal, _) in tree.wants.iter().filter(|(_, want)| is_in_memory(want)).take(8) {
            let next = self.proposals.entry(proposal).or_insert(now + grace(context.peers) / 2);
            if now < *next {
                continue;
            }
            *next = now + patience(context.peers) / 2;
            let request = Message::FetchProposal { proposal, after: tree.anchor.sequence };
            let child = tree.child_of(proposal).map(|node| node.proposal.proposer);
            let mut first = child.filter(|&proposer| context.peers.is_peer(proposer));
            for _ in 0..3 {
                if let Some(peer) = first.take().or_else(|| context.peers.pick(now, |_, peer| peer.voting)) {
                    context.outbox.send_to(peer, &request);
                }
            }
        }
        true
    }

    /// False once no peer has room for another request.
    fn fetch_batches(
        &mut self,
        context: &mut Fetching,
        node: &Node,
        asked_bytes: &mut Map<ValidatorId, usize>,
    ) -> bool {
        let Fetching { now, epoch, pool, .. } = *context;
        let sequence = node.proposal.sequence;
        let is_due = |id: &BatchId| {
            pool.get(*id).is_none() && self.batches.get(id).is_none_or(|asked| now >= asked.until)
        };
        let mut missing: Vec<_> = node.proposal.batches.iter().map(|batch| batch.id).filter(is_due).collect();
        while !missing.is_empty() {
            let batches = take_request(&mut missing);
            let failed = self.batches.get(&batches[0]);
            let attempts = failed.map_or(0, |asked| asked.attempts);
            if let Some(asked) = failed.filter(|_| node.is_final()) {
                context.peers.shun(now, asked.peer);
            }
            let has_room =
                |peer| asked_bytes.get(&peer).is_none_or(|bytes| *bytes < ASKED_BYTES_PER_PEER_MAX);
            let Some(peer) = choose_peer(context, node, attempts, has_room) else { return false };
            let until = now + patience(context.peers) * (1 + attempts.min(12) / 4);
            for id in &batches {
                *asked_bytes.entry(peer).or_default() += (id.bytes as usize).max(ASKED_BYTES_MIN);
                self.batches.insert(*id, Asked { peer, until, attempts: attempts + 1 });
            }
            let hedged = attempts > 0 && batches.iter().map(|id| id.bytes).sum::<u32>() <= HEDGED_BYTES_MAX;
            let others =
                (0..HEDGES).filter(|_| hedged).filter_map(|_| context.peers.pick(now, |id, _| id != peer));
            let request = Message::Request(Request::Batches { epoch, sequence, batches });
            others.chain([peer]).for_each(|peer| context.outbox.send_to(peer, &request));
        }
        true
    }
}

/// The proposer is sure to hold a new proposal's batches, and so is whoever has committed it.
fn choose_peer(
    context: &mut Fetching,
    node: &Node,
    attempts: u32,
    has_room: impl Fn(ValidatorId) -> bool,
) -> Option<ValidatorId> {
    let (now, proposer) = (context.now, node.proposal.proposer);
    let place = Position { epoch: context.epoch, sequence: node.proposal.sequence, height: Height(0) };
    let peers = &mut *context.peers;
    let ahead =
        peers.others().filter(|&peer| peers.is_live(now, peer) && peers[peer].position >= place).count();
    // Liars may claim any position, so a few claims count only for a final proposal, and not every time.
    if ahead > peers.committee().liars_max() || (ahead > 0 && node.is_final() && attempts % 2 == 1) {
        let holds = |id, peer: &Peer| peer.position >= place && has_room(id);
        let near = if node.is_final() && attempts == 0 { peers.pick_near(now, holds) } else { None };
        return near.or_else(|| peers.pick(now, holds));
    }
    if attempts.is_multiple_of(4)
        && peers.is_peer(proposer)
        && peers.is_live(now, proposer)
        && has_room(proposer)
    {
        return Some(proposer);
    }
    peers.pick(now, |id, _| has_room(id))
}

/// Takes as many off the front as one request may ask for.
pub fn take_request(missing: &mut Vec<BatchId>) -> Vec<BatchId> {
    let mut bytes = 0;
    let fits = |id: &&BatchId| {
        bytes += (id.bytes as usize).max(ASKED_BYTES_MIN);
        bytes <= FETCH_BYTES_MAX
    };
    let count = missing.iter().take_while(fits).count();
    missing.drain(..count).collect()
}
