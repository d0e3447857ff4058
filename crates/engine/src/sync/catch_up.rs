//! Asks peers that claim to be ahead for certified stretches of the chain. A claim only chooses whom to
//! ask: nothing is believed without its certificate.

use std::time::Duration;

use switchyard_types::*;

use crate::budget::PINNED_BYTES_MAX;
use crate::peers::Peer;
use crate::sync::fetcher::{Fetching, grace, patience};
use crate::wire::{Message, Position, Request};
use crate::{Output, ms};

/// With nothing committed for this long, what has been gathered may be unusable, and is asked for again.
const STUCK: Duration = ms(1000);
/// A near peer gets this part of the usual patience.
const NEAR_PATIENCE_SHARE: u32 = 3;
const AHEAD_SEQUENCES_MAX: u64 = 2048;
/// Further behind than this, a snapshot is quicker than a replay.
const REPLAY_BLOCKS_MAX: u64 = 10_000;
const SNAPSHOT_REMINDER: Duration = ms(2000);
/// A replay's requests would crowd out a download's in the peers' queues, so it waits this long after each piece.
const YIELD: Duration = ms(1000);
/// Liars can send true pieces for ever and never the last, so a replay waits no longer than this in all.
const YIELDING_MAX: Duration = ms(30_000);

struct Asked {
    peer: ValidatorId,
    after: Sequence,
    until: Time,
}

#[derive(Default)]
pub struct CatchUp {
    asked: Option<Asked>,
    /// Every other request goes to any peer, so that near liars cannot hold a laggard back.
    asked_near: bool,
    /// The last commit, or the last fresh start from the anchor.
    moved: Time,
    /// Those that lack what follows this validator's position.
    pruned: ValidatorSet,
    next_snapshot_reminder: Time,
    /// When downloads gained their first piece and their latest, since this validator fell behind.
    pieces: Option<(Time, Time)>,
}

impl CatchUp {
    pub fn committed(&mut self, now: Time, ends_epoch: bool) {
        self.moved = now;
        self.pruned = ValidatorSet::default();
        if ends_epoch {
            (self.asked, self.asked_near) = (None, false);
        }
    }

    pub fn take_pruned(&mut self, from: ValidatorId) {
        if self.asked.take_if(|asked| asked.peer == from).is_some() {
            self.pruned.insert(from);
        }
    }

    pub fn note_piece(&mut self, now: Time) {
        self.pieces.get_or_insert((now, now)).1 = now;
    }

    /// Whether to ask the peers for nothing now. A validator that is not behind never waits.
    pub fn yields_to_download(&mut self, now: Time, is_behind: bool) -> bool {
        self.pieces = self.pieces.filter(|_| is_behind);
        self.pieces.is_some_and(|(first, latest)| now - latest < YIELD && now - first < YIELDING_MAX)
    }

    /// A validator that `has_just_started` is sure to have missed what its peers hold beyond it.
    pub fn run(&mut self, context: &mut Fetching, position: Position, has_just_started: bool) {
        let Fetching { now, epoch, tree, .. } = *context;
        let reach = tree.final_reach();
        if let Some(asked) = self.asked.take_if(|asked| reach > asked.after || now >= asked.until)
            && reach == asked.after
            && reach == position.sequence
        {
            context.peers.shun(now, asked.peer);
        }
        let full =
            tree.pinned_bytes() > PINNED_BYTES_MAX || reach.0 - position.sequence.0 > AHEAD_SEQUENCES_MAX;
        // Room that only undecided forks fill is no reason to wait: a certificate is what frees it.
        let gathering = reach > position.sequence;
        let stuck = gathering && now - self.moved > STUCK;
        if self.asked.is_some() || (gathering && full && !stuck) {
            return;
        }
        let after = if stuck { position.sequence } else { reach };
        let place = Position { epoch, sequence: after.next(), height: Height(0) };
        let (grace, patience) = (grace(context.peers), patience(context.peers));
        // A peer is often a moment ahead; it matters once that lasts, or a certificate names a gap.
        let gap = tree.wants.values().any(|want| want.is_final() && now - want.since >= grace);
        let is_ahead = |_, peer: &Peer| {
            let has_led = peer.ahead_since.is_some_and(|since| now - since >= patience);
            peer.position >= place && (gap || has_led || has_just_started)
        };
        let near = if self.asked_near { None } else { context.peers.pick_near(now, is_ahead) };
        let Some(peer) = near.or_else(|| context.peers.pick(now, is_ahead)) else { return };
        self.asked_near = near.is_some();
        let patience = if self.asked_near { patience / NEAR_PATIENCE_SHARE } else { patience };
        context.outbox.send_to(peer, &Message::Request(Request::Stretch { epoch, after }));
        self.asked = Some(Asked { peer, after: reach, until: now + patience });
        if stuck {
            self.moved = now;
        }
    }

    pub fn consider_snapshot(&mut self, context: &mut Fetching, position: Position) {
        let (now, peers) = (context.now, &*context.peers);
        if now < self.next_snapshot_reminder {
            return;
        }
        let ahead: Vec<_> =
            peers.others().filter(|&v| peers.is_live(now, v) && peers[v].position > position).collect();
        let all_pruned = !ahead.is_empty() && ahead.iter().all(|&peer| self.pruned.contains(peer));
        let far = peers.network_height().0.saturating_sub(position.height.0) > REPLAY_BLOCKS_MAX;
        if far || all_pruned || self.pruned.len() > peers.committee().liars_max() {
            self.next_snapshot_reminder = now + SNAPSHOT_REMINDER;
            context.outbox.push(Output::WantSnapshot { peers: ahead });
        }
    }
}
