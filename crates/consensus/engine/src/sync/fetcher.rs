//! Finds out what the chain lacks and who can supply it, and has the requester ask for it.

use std::time::Duration;

use switchyard_types::{BatchId, Height, Sequence, Time, ValidatorId, ValidatorSet};

use super::catch_up::CatchUp;
use super::requester::{Item, Requester, Sources, round_trip};
use super::skipping::Skipping;
use super::waypoints::Waypoints;
use crate::chain::Chain;
use crate::chain::tree::{Node, Want};
use crate::mempool::pool::Pool;
use crate::peers::Peers;
use crate::tuning::{FETCH_POLL, FETCH_REST_PER_BATCH, LARGE_BATCH_GRACE, REORDER_GRACE};
use crate::voting::outbox::Outbox;
use crate::wire::dialect::LAGGARDS_WIRE_MIN;
use crate::wire::{DISPERSED_BYTES_MIN, FETCH_BYTES_MAX, Message, Offer, Position, Request};

const PROPOSALS_ASKED_MAX: usize = 8;
/// A batch up to this size takes no time to speak of on the wires.
const SMALL_BATCH_BYTES: u32 = 4 << 10;

#[derive(Default)]
pub struct Fetcher {
    requester: Requester,
    catch_up: CatchUp,
    skipping: Skipping,
    pub waypoints: Waypoints,
    /// When to look again, if anything is missing.
    pub due: Option<Time>,
    /// It does not go through the batches before this.
    rested: Time,
}

/// What the fetcher reads and writes.
pub struct Fetching<'a> {
    pub now: Time,
    pub chain: &'a Chain,
    pub pool: &'a Pool,
    pub peers: &'a mut Peers,
    pub outbox: &'a mut Outbox,
    pub is_behind: bool,
    /// Work is long overdue.
    pub is_urgent: bool,
    /// How long whatever is missing is left to come by itself, at least.
    pub patience: Duration,
    /// A validator that has just started is sure to have missed whatever its peers hold beyond it.
    pub has_just_started: bool,
    /// So is one that is sent no shards.
    pub is_off_stream: bool,
    /// The origins of a large part of what it has lately committed.
    pub busy: ValidatorSet,
    /// The bytes a second that it has lately committed.
    pub load: usize,
    /// The only peers whose certified chains it may take for its own, if not all will do.
    pub guides: Option<ValidatorSet>,
}

impl Fetching<'_> {
    /// The live peers that say they have committed the proposal at `sequence`.
    pub(super) fn reached(&self, sequence: Sequence) -> impl Iterator<Item = ValidatorId> {
        let place = Position { sequence, height: Height(0), ..self.chain.position() };
        let peers = &*self.peers;
        let guides = peers.others().filter(|&peer| self.guides.is_none_or(|guides| guides.contains(peer)));
        guides.filter(move |&peer| peers[peer].position >= place && peers.is_live(self.now, peer))
    }

    /// How long something large that is probably on its way is given.
    pub(super) fn grace(&self) -> Duration {
        LARGE_BATCH_GRACE + round_trip(self.peers) / 4
    }

    /// False if no source has room for the request.
    pub(super) fn ask(
        &mut self,
        requester: &mut Requester,
        items: &[Item],
        sources: Sources,
        request: Request,
    ) -> bool {
        let chosen = requester.ask(self.now, self.peers, items, sources);
        for &peer in &chosen {
            let may_bundle = requester.has_backlog && self.peers[peer].wire >= Some(LAGGARDS_WIRE_MIN);
            let request = match request.clone() {
                Request::Batches { epoch, sequence, batches } if may_bundle => {
                    Request::Bundle { epoch, sequence, batches }
                }
                other => other,
            };
            self.outbox.send_to(peer, &Message::Request(request));
        }
        !chosen.is_empty()
    }
}

impl Fetcher {
    /// Looks again within `delay`.
    pub fn wake(&mut self, now: Time, delay: Duration) {
        self.due = Some(self.due.map_or(now + delay, |due| due.min(now + delay)));
    }

    pub fn committed(&mut self, now: Time, ends_epoch: bool) {
        self.catch_up.committed(now, ends_epoch);
        self.skipping.committed();
        if ends_epoch {
            self.requester.start_epoch();
            self.waypoints.start_epoch();
            (self.due, self.rested) = (Some(now), now);
        }
    }

    /// Takes in that `peer` no longer holds the history that follows this validator's, whatever it was asked for.
    pub fn take_pruned(&mut self, peer: ValidatorId, chain: &Chain) {
        self.requester.take_refusal(Item::Stretch(chain.tree.final_reach()), peer);
        self.skipping.take_pruned(peer);
    }

    pub fn may_skip_to(&self, offer: &Offer, peers: &Peers) -> bool {
        self.skipping.allows(offer, peers)
    }

    /// Takes in that the download of a snapshot has gained a piece.
    pub fn note_piece(&mut self, now: Time) {
        self.catch_up.note_piece(now);
    }

    pub fn run(&mut self, context: &mut Fetching) {
        let Fetching { now, chain: Chain { tree, .. }, pool, .. } = *context;
        if self.due.take_if(|due| *due <= now).is_none() {
            return;
        }
        self.skipping.consider(context);
        self.waypoints.run(context);
        self.catch_up.ask_for_nearer_certificate(context);
        if self.catch_up.yields_to_download(context) {
            return;
        }
        let is_rested = now >= self.rested;
        if is_rested {
            self.requester.retain(now, context.peers.committee().liars_max(), |item| match item {
                Item::Batch(id) => pool.is_pinned(id) && pool.get(id).is_none(),
                Item::Proposal(id) => tree.wants.contains_key(&id),
                Item::Stretch(after) => after == tree.final_reach() || Some(after) == tree.trail_end(),
            });
        }
        self.catch_up.run(context, &mut self.requester);
        let awaits_trail = self.catch_up.follow_trail(context, &mut self.requester);
        self.fetch_proposals(context);
        // Peers that have committed a batch find it by its final proposal only, so a lost fork that names
        // it too must not take its turn.
        let (certain, open): (Vec<_>, Vec<_>) = tree.gathering().partition(|node| node.is_final());
        if !(certain.is_empty() && open.is_empty() && tree.wants.is_empty()) {
            self.wake(now, FETCH_POLL);
        }
        if is_rested && !awaits_trail {
            let backlog: usize = certain.iter().map(|node| node.awaited().len()).sum();
            self.rested = now + FETCH_REST_PER_BATCH * backlog as u32;
            _ = certain.into_iter().chain(open).all(|node| self.fetch_batches(context, node));
        }
    }

    /// A proposal that an honest peer has committed comes by catch-up instead, as it has left their memory.
    /// Being final is not enough: this validator may be the only one to hold the certificate.
    fn fetch_proposals(&mut self, context: &mut Fetching) {
        let Fetching { now, chain, .. } = *context;
        if chain.tree.wants.is_empty() {
            return;
        }
        let (own, committed) = (chain.position(), context.peers.network_position(now));
        let is_in_memory = |want: &Want| {
            !want.is_final() || (own.epoch, want.sequence) > (committed.epoch, committed.sequence)
        };
        let wants = chain.tree.wants.iter().filter(|(_, want)| is_in_memory(want));
        for (&proposal, want) in wants.take(PROPOSALS_ASKED_MAX) {
            let item = Item::Proposal(proposal);
            if now - want.since >= REORDER_GRACE + context.patience && self.requester.is_due(now, item) {
                let author = chain.tree.child_of(proposal).map(|child| child.proposal.proposer);
                let sources = Sources {
                    author,
                    holders: want.backers,
                    scarce: true,
                    urgent: context.is_urgent,
                    ..Sources::default()
                };
                context.ask(
                    &mut self.requester,
                    &[item],
                    sources,
                    Request::Proposal { proposal, after: own.sequence },
                );
            }
        }
    }

    /// False once no peer has room for another request.
    fn fetch_batches(&mut self, context: &mut Fetching, node: &Node) -> bool {
        let Fetching { now, chain, pool, .. } = *context;
        let is_due = |&id: &BatchId| {
            let grace = if id.bytes <= SMALL_BATCH_BYTES { REORDER_GRACE } else { context.grace() };
            now - node.since >= context.patience + if node.is_final() { Duration::ZERO } else { grace }
                && pool.get(id).is_none()
                && self.requester.is_due(now, Item::Batch(id))
        };
        let mut missing: Vec<_> = node.awaited().iter().map(|batch| batch.id).filter(is_due).collect();
        while !missing.is_empty() {
            let (epoch, sequence, batches) =
                (chain.position().epoch, node.proposal.sequence, take_request(&mut missing));
            let items: Vec<_> = batches.iter().copied().map(Item::Batch).collect();
            let sources = sources_of_batches(context, node);
            if !context.ask(
                &mut self.requester,
                &items,
                sources,
                Request::Batches { epoch, sequence, batches },
            ) {
                return false;
            }
        }
        true
    }
}

/// Those who voted for a proposal hold its batches, and so does whoever has committed it.
fn sources_of_batches(context: &Fetching, node: &Node) -> Sources {
    let reached: ValidatorSet = context.reached(node.proposal.sequence).collect();
    // Liars may claim any position, so a few claims count only for a final proposal.
    let is_common = reached.len() > context.peers.committee().liars_max();
    let is_committed = node.is_final() || is_common;
    // One that votes no more may have lost its disk since it voted.
    let still_holds = |backer: &ValidatorId| {
        !node.is_final() || reached.is_empty() || context.peers.is_voter(context.now, *backer)
    };
    let holders =
        reached.iter().filter(|_| is_committed).chain(node.backers.iter().filter(still_holds)).collect();
    // One that has only just started knows of no busy origin yet.
    let large = node.proposal.batches.iter().filter(|batch| batch.id.bytes as usize >= DISPERSED_BYTES_MIN);
    let senders = large.map(|batch| batch.source).chain([node.proposal.proposer]);
    Sources {
        busiest: senders.chain(context.busy.iter()).collect(),
        author: (!is_common).then_some(node.proposal.proposer),
        holders,
        scarce: !is_committed,
        urgent: context.is_urgent,
        blames: true,
        far: false,
    }
}

/// Takes as many off the front as one request may ask for.
pub fn take_request(missing: &mut Vec<BatchId>) -> Vec<BatchId> {
    let mut bytes = 0;
    let fits = |id: &&BatchId| {
        bytes += Item::Batch(**id).bytes();
        bytes <= FETCH_BYTES_MAX
    };
    let count = missing.iter().take_while(fits).count();
    missing.drain(..count).collect()
}
