//! Asks peers that claim to be ahead for certified stretches of the chain.
//! A claim only chooses whom to ask: nothing is believed without its certificate.

use switchyard_types::{Sequence, Time, ValidatorId, ValidatorSet};

use super::fetcher::Fetching;
use super::requester::{Item, Requester, Sources, patience};
use crate::chain::tree::Tree;
use crate::tuning::{CATCH_UP_STUCK, DOWNLOAD_YIELD, DOWNLOAD_YIELD_MAX, TRAIL_YIELD_MAX};
use crate::wire::{
    FETCH_BYTES_MAX, Message, Position, Request, STRETCH_BATCH_BYTES, STRETCH_PROPOSAL_BYTES, proposal_bytes,
};

/// A backlog begins when final proposals that lack batches name this much, and ends when one request would do.
const BACKLOG_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct CatchUp {
    /// The last request, if it went to a near peer. Unless the answer is ample, the next goes to any peer, so that near
    /// liars cannot hold a laggard back.
    asked_near_after: Option<Sequence>,
    /// The last commit, or the last fresh start from the anchor.
    moved: Time,
    /// When downloads gained their first piece and their latest, since this validator fell behind.
    pieces: Option<(Time, Time)>,
    /// In this epoch: when the trail was first followed, where it ends, and when it came there.
    trail: Option<(Time, Sequence, Time)>,
    /// Those who have been asked for a certificate within the next commit.
    asked_for_nearer: ValidatorSet,
}

impl CatchUp {
    pub fn committed(&mut self, now: Time, ends_epoch: bool) {
        (self.moved, self.asked_for_nearer) = (now, ValidatorSet::default());
        self.asked_near_after.take_if(|_| ends_epoch);
        self.trail.take_if(|_| ends_epoch);
    }

    pub fn note_piece(&mut self, now: Time) {
        self.pieces.get_or_insert((now, now)).1 = now;
    }

    /// Whether to ask the peers for nothing now. A validator that is not behind never waits.
    pub fn yields_to_download(&mut self, &Fetching { now, is_behind, .. }: &Fetching) -> bool {
        self.pieces = self.pieces.filter(|_| is_behind);
        self.pieces
            .is_some_and(|(first, latest)| now - latest < DOWNLOAD_YIELD && now - first < DOWNLOAD_YIELD_MAX)
    }

    pub fn run(&mut self, context: &mut Fetching, requester: &mut Requester) {
        let Fetching { now, chain, has_just_started, is_off_stream, .. } = *context;
        let (tree, position, reach) = (&chain.tree, chain.position(), chain.tree.final_reach());
        let gathered = tree.gathering().filter(|node| node.is_final());
        let backlog_bytes: usize = gathered.map(|node| node.proposal.batch_bytes()).sum();
        let least = if requester.has_backlog { FETCH_BYTES_MAX } else { BACKLOG_BYTES };
        requester.set_backlog(context.is_behind || is_off_stream || backlog_bytes > least, context.load);
        // Room that only undecided forks fill is no reason to wait: a certificate is what frees it.
        let gathering = reach > position.sequence;
        let stuck = gathering && now - self.moved > CATCH_UP_STUCK;
        if !requester.is_due(now, Item::Stretch(reach)) || (gathering && tree.is_full() && !stuck) {
            return;
        }
        let after = if stuck { position.sequence } else { reach };
        // A peer is often a moment ahead; it matters once that lasts, or a certificate names a gap.
        let has_gap = tree.wants.values().any(|want| want.is_final() && now - want.since >= context.grace());
        let peers = &*context.peers;
        let has_led =
            |peer: ValidatorId| peers[peer].ahead_since.is_some_and(|since| now - since >= patience(peers));
        let holders: ValidatorSet = context
            .reached(after.next())
            .filter(|&peer| has_gap || has_just_started || is_off_stream || has_led(peer))
            .collect();
        // While batches are being gathered, the request may only be waiting behind them in the peer's queue.
        let far = self.asked_near_after.is_some_and(|last| stuck || !has_ample_after(tree, last));
        let sources = Sources { holders, far, blames: !gathering, ..Sources::default() };
        let missing = tree.wants.values().filter(|want| want.is_final()).map(|want| want.sequence);
        let request =
            Request::Stretch { epoch: position.epoch, after, gap: missing.filter(|its| *its > after).min() };
        if !holders.is_empty() && context.ask(requester, &[Item::Stretch(reach)], sources, request) {
            self.asked_near_after = (!far).then_some(after);
            self.moved = if stuck { now } else { self.moved };
        }
    }

    /// While an overlong commit waits, asks each peer that has passed its start, since any of them may lie or lack it.
    pub fn ask_for_nearer_certificate(&mut self, context: &mut Fetching) {
        if context.chain.overlong_since.is_none() {
            return;
        }
        let Position { epoch, sequence: after, .. } = context.chain.position();
        let holders: ValidatorSet = context.reached(after.next()).collect();
        for peer in holders.iter().filter(|&peer| self.asked_for_nearer.insert(peer)) {
            context.outbox.send_to(peer, &Message::Request(Request::Stretch { epoch, after, gap: None }));
        }
    }

    /// Asks for the proposals up to the end of a crash epoch that the peers have left. True if batches should wait
    /// for that, since each that comes sooner is checked.
    pub fn follow_trail(&mut self, context: &mut Fetching, requester: &mut Requester) -> bool {
        let Fetching { now, chain, is_behind, has_just_started, .. } = *context;
        let Some(after) = chain.tree.trail_end().filter(|_| is_behind || has_just_started) else {
            return false;
        };
        let Position { epoch, era, .. } = chain.position();
        let has_left = |&peer: &ValidatorId| context.peers[peer].position.era.first > era.first;
        let holders: ValidatorSet = context.reached(after.next()).filter(has_left).collect();
        if holders.len() <= context.peers.committee().liars_max() {
            return false;
        }
        let item = Item::Stretch(after);
        if requester.is_due(now, item) {
            let sources = Sources { holders, ..Sources::default() };
            context.ask(requester, &[item], sources, Request::Stretch { epoch, after, gap: None });
        }
        let (began, end, grew) = self.trail.get_or_insert((now, after, now));
        if std::mem::replace(end, after) != after {
            *grew = now;
        }
        now - *began < TRAIL_YIELD_MAX && now - *grew < patience(context.peers)
    }
}

/// Whether the final proposals that are being gathered beyond `sequence` come to half of a full stretch.
fn has_ample_after(tree: &Tree, sequence: Sequence) -> bool {
    let gained = || tree.gathering().filter(|node| node.is_final() && node.proposal.sequence > sequence);
    gained().map(|node| node.proposal.batch_bytes()).sum::<usize>() > STRETCH_BATCH_BYTES / 2
        || gained().map(|node| proposal_bytes(&node.proposal)).sum::<usize>() > STRETCH_PROPOSAL_BYTES / 2
}
