//! Judges the leader.

use std::time::Duration;

use super::*;
use crate::Set;
use crate::budget::PIPELINE_BYTES_MAX;
use crate::mempool::watchdog::Deadlines;
use crate::sync::fetcher::take_request;
use crate::wire::Request;

/// How long a validator that has just begun to vote waits to hear from its leader.
const START_GRACE: Duration = ms(1000);
const LOADED_BACKLOG_BYTES: usize = 512 << 10;
const LOADED_DISK_WAIT: Duration = ms(100);
/// A proposal counts against its leader once it has starved this many times as long as a batch may take to come.
const STARVED_FACTOR: u32 = 3;

impl Core {
    /// The proposals that have waited for `patience` for a batch, while nothing came and nothing committed.
    fn starved(&self, patience: Duration) -> Set<ProposalId> {
        if self.now - self.chain.last_commit <= patience {
            return Set::default();
        }
        self.chain
            .tree
            .starved(&self.pool, self.chain.last_commit + (self.now - self.chain.last_commit - patience))
    }

    /// Starved proposals take room, but are no work.
    pub(super) fn is_loaded(&self, starved: &Set<ProposalId>) -> bool {
        let tree = &self.chain.tree;
        tree.pinned_bytes() - tree.pinned_bytes_of(starved) > PIPELINE_BYTES_MAX / 4
            || self.checker.backlog_bytes() > LOADED_BACKLOG_BYTES
            || self.outbox.disk_wait(self.now) > LOADED_DISK_WAIT
    }

    pub(super) fn deadlines(&self) -> Deadlines {
        let starved = self.starved(self.batch_patience());
        Deadlines::new(&self.peers, &self.chain.tree, &starved, self.is_loaded(&starved))
    }

    pub fn observe_leader(&mut self, leader: Option<ValidatorId>) {
        // Others may have seen the stall a moment sooner.
        let deposed = std::mem::replace(&mut self.leader, leader).filter(|last| Some(*last) != leader);
        if deposed.is_some_and(|last| last != self.me() && self.is_stalling(last)) {
            self.watchdog.note_betrayal(self.now);
        }
        if self.watchdog.observe_leader(self.now, leader) {
            tracing::debug!(leader = leader.map(|leader| leader.0), "the leader has changed");
            self.counters.leader_changes += 1;
            // One that is known to be gone, or to lie, is skipped at once.
            if leader
                .is_some_and(|leader| self.is_absent(leader) || self.peers.is_convicted(self.now, leader))
            {
                self.schedule.tick = self.schedule.tick.min(self.now + ms(1));
            }
        }
    }

    fn is_absent(&self, leader: ValidatorId) -> bool {
        let settled = self.recovery.voting_since().is_some_and(|since| self.now - since > START_GRACE);
        settled && leader != self.me() && !self.peers.is_voter(self.now, leader)
    }

    /// Whether the epoch is due to end, and its last block has yet to be proposed.
    fn awaits_empty_block(&self) -> bool {
        let mut executed = self.chain.tree.ready().filter_map(|node| node.executed.as_ref());
        self.chain.tip.wants_successor()
            && !self.is_behind()
            && !executed.any(|(_, newest)| self.chain.ends_epoch(newest))
    }

    /// Whether the leader is in touch and has nothing under way, while batches that it must hold are late.
    fn is_stalling(&self, leader: ValidatorId) -> bool {
        let (now, tree, heard) = (self.now, &self.chain.tree, self.peers[leader].heard.unwrap_or_default());
        let round_trip = self.peers.round_trip();
        // The leader may begin an epoch later than this validator does.
        let idle_since = self.chain.last_commit + round_trip * u32::from(tree.anchor.sequence == Sequence(0));
        if !self.watchdog.is_proposal_due(now, idle_since, heard, round_trip) || self.is_behind() {
            return false;
        }
        let (factor, judged) = if self.owes_own_batch(leader) {
            (1, now)
        } else {
            (STARVED_FACTOR, self.watchdog.before_hiccup(now))
        };
        let starved = self.starved(self.batch_patience() * factor);
        tree.under_way(&starved).all(|node| node.proposal.proposer != leader)
            && self
                .watchdog
                .is_dawdling(judged, &self.pool, || Deadlines::new(&self.peers, tree, &starved, false))
    }

    /// Whether a settled leader has proposed a batch of its own that it has not sent. A new one has a backlog.
    fn owes_own_batch(&self, leader: ValidatorId) -> bool {
        let tree = &self.chain.tree;
        let unready = tree.gathering().filter(|node| node.proposal.round == tree.anchor.round);
        let mut batches = unready.flat_map(|node| &node.proposal.batches);
        batches.any(|batch| batch.source == leader && self.pool.get(batch.id).is_none())
    }

    pub(super) fn watch_leader(&mut self) {
        let loaded = self.is_loaded(&self.starved(self.batch_patience()));
        if loaded {
            self.watchdog.excuse(self.now);
        }
        let Some(leader) = self.leader else { return };
        if leader == self.me() {
            return self.fetch_strays();
        }
        let now = self.now;
        let calm = !loaded && self.peers.voters(now) >= self.chain.epochs.current().quorum();
        let is_remote = self.peers.is_remote(leader) && !self.watchdog.is_betrayed(now);
        let misplaced = self.watchdog.remote.runs_out(now, calm && is_remote);
        let can_tell = calm && !self.is_behind() && !self.peers.is_congested();
        let late = can_tell && self.watchdog.is_dawdling(now, &self.pool, || self.deadlines());
        let dawdling = self.watchdog.dawdling.runs_out(now, late);
        let deadlines = || {
            let starved = self.starved(self.batch_patience() * STARVED_FACTOR);
            Deadlines::new(&self.peers, &self.chain.tree, &starved, loaded)
        };
        let neglectful = !self.is_behind() && self.watchdog.is_neglected(now, &self.pool, deadlines);
        let stalling = calm && self.is_stalling(leader);
        if neglectful || stalling {
            self.peers.distrust(now, leader);
        }
        let absent = self.is_absent(leader);
        let convicted = self.peers.is_convicted(now, leader);
        if stalling || convicted {
            self.watchdog.note_betrayal(now);
        }
        let idling = calm
            && self.awaits_empty_block()
            && self.watchdog.is_idling(now, self.chain.last_commit, &self.deadlines());
        if absent || convicted || neglectful || stalling || dawdling || misplaced || idling {
            tracing::debug!(%leader, absent, convicted, neglectful, stalling, dawdling, misplaced, idling, "suspecting the leader");
            self.epoch.events.push_back(Event::Suspect(leader));
        }
    }

    fn fetch_strays(&mut self) {
        let (epoch, sequence) = (self.epoch_number(), Sequence(u64::MAX));
        for (claimer, mut strays) in self.watchdog.strays_to_fetch(self.now) {
            while !strays.is_empty() {
                let batches = take_request(&mut strays);
                self.outbox
                    .send_to(claimer, &Message::Request(Request::Batches { epoch, sequence, batches }));
            }
        }
    }
}
