//! What happens because time has passed, and the view for operators.

use std::time::Duration;

use switchyard_protocol::Recipient;

use super::*;
use crate::Set;
use crate::budget::PIPELINE_BYTES_MAX;
use crate::fetcher::{Fetching, take_request};
use crate::watchdog::Deadlines;
use crate::wire::{Heartbeat, Request};

const TICK: Duration = ms(50);
const SWEEP: Duration = ms(250);
/// How long a validator that has just begun to vote waits to hear from its leader.
const START_GRACE: Duration = ms(1000);
const LOADED_BACKLOG_BYTES: usize = 512 << 10;
const LOADED_DISK_WAIT: Duration = ms(100);
/// A proposal counts against its leader once it has starved this many times as long as a batch may take to come.
const STARVED_FACTOR: u32 = 3;

impl Core {
    /// Timers that can give the module something to do.
    pub fn run_timers(&mut self) {
        let now = self.now;
        self.finish_recovery();
        if now >= self.schedule.heartbeat {
            self.schedule.heartbeat = self.peers.next_heartbeat(now);
            self.send_heartbeats();
            self.send_collector();
            self.send_timetable();
        }
        if now >= self.schedule.tick {
            self.schedule.tick = now + TICK;
            self.work_stirred = true;
            let (certified, quorum) = (self.epoch.tree.anchor.sequence, self.epochs.current().quorum());
            self.epoch.attendance.review(now, certified, quorum, self.peers.round_trip());
            self.watch_senders();
            self.watch_leader();
            self.fetcher.wake(now, ms(0));
            if now >= self.schedule.vote_repeat {
                self.repeat_votes(Recipient::Others);
                self.postpone_vote_repeat();
            }
        }
        if now >= self.schedule.sweep {
            self.schedule.sweep = now + SWEEP;
            self.epoch.tree.expire(now, &mut self.pool);
            self.chain_stirred = true;
            self.resend_own_batches();
            self.pool.expire(now);
            self.greet();
            self.ask_to_rejoin();
            if self.is_behind() {
                self.outbox.push(Output::Behind);
            }
        }
    }

    /// Tells the module of work, if there may be some and the pace allows. True if it did.
    pub fn offer_work(&mut self) -> bool {
        let due = self.work_stirred && self.now >= self.schedule.proposal;
        if due {
            self.work_stirred = false;
            self.epoch.events.push_back(Event::Work);
        }
        due
    }

    /// Starts the jobs and requests that are due, once the module has had its say.
    pub fn start_jobs(&mut self) {
        self.start_checks();
        self.serve();
        self.settle_reads();
        if self.fetcher.due.is_some_and(|due| due <= self.now) {
            let (now, epoch, position) = (self.now, self.epoch_number(), self.position());
            let yields = self.catch_up.yields_to_download(now, self.is_behind());
            let Self { pool, peers, outbox, .. } = self;
            let mut context = Fetching { now, epoch, tree: &self.epoch.tree, pool, peers, outbox };
            if yields {
                self.fetcher.due = None;
            } else {
                self.fetcher.run(&mut context);
                self.catch_up.run(&mut context, position, self.recovery.is_asking());
            }
            self.catch_up.consider_snapshot(&mut context, position);
        }
    }

    pub fn on_downloading(&mut self) {
        self.catch_up.note_piece(self.now);
    }

    pub fn deadline(&self) -> Time {
        let Schedule { tick, heartbeat, sweep, proposal, .. } = self.schedule;
        let work = self.work_stirred.then_some(proposal);
        let others = [
            work,
            self.checker.due(self.check_spacing()),
            self.server.due(),
            self.reads.due(),
            self.fetcher.due,
        ];
        others.into_iter().flatten().fold(tick.min(heartbeat).min(sweep), Time::min)
    }

    /// The proposals that have waited for `patience` for a batch, while nothing came and nothing committed.
    fn starved(&self, patience: Duration) -> Set<ProposalId> {
        if self.now - self.last_commit <= patience {
            return Set::default();
        }
        self.epoch.tree.starved(&self.pool, self.last_commit + (self.now - self.last_commit - patience))
    }

    /// Starved proposals take room, but are no work.
    pub(super) fn is_loaded(&self, starved: &Set<ProposalId>) -> bool {
        let tree = &self.epoch.tree;
        tree.pinned_bytes() - tree.pinned_bytes_of(starved) > PIPELINE_BYTES_MAX / 4
            || self.checker.backlog_bytes() > LOADED_BACKLOG_BYTES
            || self.outbox.disk_wait(self.now) > LOADED_DISK_WAIT
    }

    fn deadlines(&self) -> Deadlines {
        let starved = self.starved(self.batch_patience());
        Deadlines::new(&self.peers, &self.epoch.tree, &starved, self.is_loaded(&starved))
    }

    fn send_heartbeats(&mut self) {
        let now = self.now;
        let voting = self.may_sign() && !self.outbox.is_disk_hung(now);
        self.peers.refresh(now, voting);
        self.pace = Pace::new(self.peers.committee(), self.peers.queueing(now));
        self.watchdog.refresh(now, &self.peers, &self.pool);
        let watching = self.may_sign() && !self.is_behind();
        let overdue =
            if watching { self.watchdog.overdue(now, &self.pool, &self.deadlines()) } else { Vec::new() };
        overdue.iter().for_each(|&id| self.take_claim(self.me(), id));
        let heartbeat = Heartbeat {
            position: self.position(),
            voting,
            mark: self.outbox.mark,
            wall_clock: self.peers.own_clock(now),
            sent: now,
            echo: None,
            reach_us: self.peers.own_reach_us(),
            overdue,
            withholders: self.watchdog.withholders(now),
        };
        for peer in self.peers.others().filter(|&peer| self.peers[peer].linked_since.is_some()) {
            let heartbeat = Heartbeat { echo: self.peers.echo_for(now, peer), ..heartbeat.clone() };
            self.outbox.send_to(peer, &Message::Heartbeat(Box::new(heartbeat)));
        }
    }

    fn send_collector(&mut self) {
        self.collectors.refresh(self.now, self.timetables.own().is_some(), &self.peers, self.pace);
        for peer in self.peers.others().filter(|&peer| self.peers[peer].reads_collectors()) {
            self.outbox.send_to(peer, &Message::Collector(self.collectors.own()));
        }
    }

    fn send_timetable(&mut self) {
        self.timetables.refresh(
            self.now,
            self.leader,
            self.epochs.current().quorum(),
            &self.peers,
            self.pace,
        );
        for peer in self.peers.others().filter(|&peer| self.collectors.has_collector(peer)) {
            self.timetables.defer_votes(peer, self.pace.collected);
        }
        let Some(table) = self.timetables.own() else { return };
        for peer in self.peers.others().filter(|&peer| self.peers[peer].reads_additions()) {
            self.outbox.send_to(peer, &Message::Timetable(table));
        }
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
        let mut executed = self.epoch.tree.ready().filter_map(|node| node.executed.as_ref());
        self.tip.wants_successor()
            && !self.is_behind()
            && !executed.any(|(_, newest)| self.ends_epoch(newest))
    }

    /// Whether the leader is in touch and has nothing under way, while batches that it must hold are late.
    fn is_stalling(&self, leader: ValidatorId) -> bool {
        let (now, tree, heard) = (self.now, &self.epoch.tree, self.peers[leader].heard.unwrap_or_default());
        let round_trip = self.peers.round_trip();
        // The leader may begin an epoch later than this validator does.
        let idle_since = self.last_commit + round_trip * u32::from(tree.anchor.sequence == Sequence(0));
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
        let tree = &self.epoch.tree;
        let unready = tree.gathering().filter(|node| node.proposal.round == tree.anchor.round);
        let mut batches = unready.flat_map(|node| &node.proposal.batches);
        batches.any(|batch| batch.source == leader && self.pool.get(batch.id).is_none())
    }

    fn watch_leader(&mut self) {
        let loaded = self.is_loaded(&self.starved(self.batch_patience()));
        if loaded {
            self.watchdog.excuse(self.now);
        }
        let Some(leader) = self.leader else { return };
        if leader == self.me() {
            return self.fetch_strays();
        }
        let now = self.now;
        let calm = !loaded && self.peers.voters(now) >= self.epochs.current().quorum();
        let is_remote = self.peers.is_remote(leader) && !self.watchdog.is_betrayed(now);
        let misplaced = self.watchdog.remote.runs_out(now, calm && is_remote);
        let can_tell = calm && !self.is_behind() && !self.peers.is_congested();
        let late = can_tell && self.watchdog.is_dawdling(now, &self.pool, || self.deadlines());
        let dawdling = self.watchdog.dawdling.runs_out(now, late);
        let deadlines = || {
            let starved = self.starved(self.batch_patience() * STARVED_FACTOR);
            Deadlines::new(&self.peers, &self.epoch.tree, &starved, loaded)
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
            && self.watchdog.is_idling(now, self.last_commit, &self.deadlines());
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

    pub fn status(&self, now: Time, round: Round) -> EngineStatus {
        let (epoch, tree) = (self.epochs.current(), &self.epoch.tree);
        let queued = self.peers.committee().validators().flat_map(|source| self.pool.queue(source).next());
        let claimed = queued.filter(|held| held.claimed_since.is_some()).map(|held| held.arrived);
        let work = tree.ready().map(|node| node.since).chain(claimed).chain(self.own_batches.oldest()).min();
        let buffers = [
            ("pool", self.pool.loose_bytes()),
            ("pinned", tree.pinned_bytes()),
            ("proposals", tree.proposal_bytes()),
            ("votes", self.epoch.tally.bytes()),
            ("next_epoch", self.early.iter().map(|(_, bytes)| bytes).sum()),
            ("serving", self.server.bytes()),
        ];
        let mut peers: Vec<_> =
            self.peers.committee().validators().map(|v| self.peers.status(now, v)).collect();
        let own = &mut peers[self.me().index()];
        (own.height, own.version, own.protocols) =
            (self.tip.height, env!("CARGO_PKG_VERSION").into(), self.protocol_names());
        EngineStatus {
            phase: self.phase(),
            height: self.tip.height,
            epoch: epoch.config.number,
            protocol: epoch.config.protocol.clone(),
            model: epoch.config.model,
            leader: self.leader,
            round,
            pending_switch: self.tip.pending_switch.clone(),
            motions: self.tip.motions,
            quorum: epoch.quorum(),
            voters: self.peers.voters(now),
            network_height: self.peers.network_height().max(self.tip.height),
            waiting_us: work.map_or(0, |since| (now - since.max(self.last_commit)).as_micros() as u64),
            network_time: self.peers.network_time(now),
            buffered_bytes: buffers.into_iter().map(|(owner, bytes)| (owner.into(), bytes)).collect(),
            peers,
            evidence: self.evidence.clone(),
            counters: self.counters.clone(),
        }
    }
}
