//! Judges the leader.

use std::time::Duration;

use switchyard_protocol::{Conditions, PIPELINE_DEPTH_MAX, Reason, Status};

use super::*;
use crate::chain::tree::Node;
use crate::mempool::arrears::Owed;
use crate::mempool::deadline::Work;
use crate::mempool::{Outlook, Progress, reports};
use crate::sync::fetcher::take_request;
use crate::tuning::{
    BUSY_DISK_WAIT, DUE_BLOCK_GRACE, FREEZE_SLACK, PAUSE_STRAIN_WEIGHT, ROUND_TRIP_MIN, SHARDS_FIRST,
    START_GRACE, START_GRACE_PER_VALIDATOR, STRAIN_IGNORED,
};
use crate::wire::{Holdings, Overdue, Request};

/// A large network's leader is its busiest machine, and every origin that finds it late shows a batch to everybody.
/// That makes it later, and its successor inherits the backlog. So each of a crowd gives the leader this much longer.
const PATIENCE_PER_VALIDATOR: Duration = Duration::from_micros(3200);
/// After a freeze, a validator's timers have run out and its peers' news is stale. It takes so long to read what has queued.
const THAWING: Duration = Duration::from_secs(1);

impl Core {
    pub(super) fn outlook(&self) -> Outlook {
        let (now, epoch) = (self.now, self.chain.epochs.current());
        // A large network's rounds are slow, like its heartbeats.
        let round_trip_min = ROUND_TRIP_MIN.max(peers::heartbeat_interval(epoch.committee()) / 2);
        let round_trip = self.peers.round_trip().max(round_trip_min);
        // A leader can seem further away than it is, so its distance counts only so far.
        let distance = self.leader.and_then(|leader| self.peers.distances.to(leader));
        let distance = distance.map_or(round_trip, |distance| distance.min(2 * round_trip));
        let liars_max =
            if epoch.config.model == FaultModel::Crash { 0 } else { self.peers.committee().liars_max() };
        let at_leader = self.intervals.proposal + self.crowd_patience();
        let queueing =
            self.peers.queueing(now) + 2 * (self.peers.uplink.delay() + self.peers.uplink.patience());
        let trip = distance + queueing + self.peers.sync_time() + at_leader;
        Outlook {
            now,
            network_time: self.peers.clock.time(now),
            round_trip,
            near: self.peers.near,
            trip,
            quorum: epoch.quorum(),
            liars_max,
        }
    }

    pub(super) fn crowd_patience(&self) -> Duration {
        PATIENCE_PER_VALIDATOR * peers::crowd(self.peers.committee())
    }

    fn progress(&self) -> Progress {
        let tree = &self.chain.tree;
        let own =
            tree.ready().map(|node| &node.proposal).filter(|proposal| Some(proposal.proposer) == self.leader);
        let newest = own.max_by_key(|proposal| (proposal.round, proposal.sequence, proposal.id()));
        let mut chain: Vec<_> = newest.into_iter().flat_map(|newest| tree.ancestry(newest.id())).collect();
        // Byzantine voters wait for a proposal's time to come, so until then neither it nor its children count.
        let is_early = |Node { proposal, .. }: &&Node| {
            self.peers.clock.is_ahead(self.now, proposal.time) || self.awaits_clocks(proposal)
        };
        if self.chain.epochs.current().model == FaultModel::Byzantine {
            chain.drain(..chain.iter().rposition(is_early).map_or(0, |oldest| oldest + 1));
        }
        let ends_epoch =
            |node: &&Node| node.executed.as_ref().is_some_and(|its| self.chain.ends_epoch(&its.newest));
        let is_ending = chain.iter().any(ends_epoch);
        let depth_max = if self.has_steady_leader() { PIPELINE_DEPTH_MAX as usize * 3 / 4 } else { 1 };
        let proposals = newest.map_or(tree.anchor.sequence, |newest| newest.sequence);
        let awaited = tree.gathering().flat_map(|node @ Node { proposal, .. }| {
            // A new leader has a backlog to send, so only one that has a certificate is held to that.
            let is_settled = proposal.round == tree.anchor.round && Some(proposal.proposer) == self.leader;
            let is_leaders = |batch: &BatchRef| batch.source == proposal.proposer || self.is_carrying();
            let unchecked =
                node.awaited().iter().filter(|batch| self.mempool.pool.checked(batch.id).is_none());
            unchecked
                .filter(move |batch| is_settled || !is_leaders(batch))
                .map(move |batch| (batch.id, is_leaders(batch)))
        });
        Progress {
            awaited: awaited.collect(),
            proposed: chain.iter().flat_map(|node| &node.proposal.batches).map(|batch| batch.id).collect(),
            ready_bytes: tree.ready().map(|node| node.proposal.batch_bytes() + node.surcharge).sum(),
            is_held_up: is_ending
                || chain.len() >= depth_max
                || self.outbox.disk_wait(self.now) > BUSY_DISK_WAIT
                || self.is_poor_judge(),
            is_strained: self.peers.usual_strain(self.now) > STRAIN_IGNORED,
            lacks_shards: self.router.last_missed.is_some_and(|at| self.now - at < SHARDS_FIRST),
            is_steady: self.has_steady_leader(),
            block_due_after: (self.is_block_due(&self.chain.tip, DUE_BLOCK_GRACE) && !is_ending)
                .then_some(proposals.0),
        }
    }

    /// Whether the delays that this validator sees may well be its own. Liars need only nine of 33 honest complaints to depose a leader.
    fn is_poor_judge(&self) -> bool {
        self.trails() || self.is_loaded() && self.peers[self.me()].slow
    }

    /// Whether it has just been frozen or hears no majority, under a load. Either the silence is its own, or too few are left to
    /// change the leader.
    pub(super) fn is_deaf(&self) -> bool {
        let heard = self.peers.others().filter(|&peer| !self.is_silent(peer));
        self.is_loaded()
            && (self.now - self.peers.thawed < THAWING
                || heard.count() + 1 < self.peers.committee().quorum(FaultModel::Crash))
    }

    fn review_mempool(&mut self) {
        let live = self.peers.committee().validators().filter(|&v| self.peers.is_live(self.now, v)).collect();
        self.work_stirred |= self.mempool.review(&self.outlook(), live);
    }

    /// The batches to report in a heartbeat. A validator that is behind reports too: a batch is owed only on a
    /// quorum's word, and a lying leader can keep an honest validator behind.
    pub(super) fn overdue(&mut self) -> (Vec<Overdue>, Vec<Holdings>) {
        self.review_mempool();
        self.mempool.report(&self.outlook(), &self.progress(), self.chain.tip.height)
    }

    /// Takes in where the module stands after a step, and what its `last_change` was before it.
    pub fn observe(&mut self, status: Status, last_change: Option<(Round, Reason)>) {
        (self.chain.tree.lock, self.epoch.panel) = (Some(status.lock), status.panel);
        if let Some((round, reason)) = status.change.filter(|_| status.change != last_change) {
            let [from, to] = [self.leader, status.leader].map(|leader| leader.map(|leader| leader.0));
            tracing::info!(%round, old_leader = from, new_leader = to, "the view has changed, because {reason}");
            if self.is_loaded() && self.has_steady_leader() {
                self.mempool.deadline.note_change_under_load(self.now);
            }
            self.counters.view_changes += 1;
            self.counters.view_change_reasons.add(reason.name(), 1);
            self.counters.backstop_turns += u64::from(reason == Reason::Overdue);
        }
        self.observe_leader(status.leader, status.round);
    }

    fn observe_leader(&mut self, leader: Option<ValidatorId>, round: Round) {
        let last = std::mem::replace(&mut self.leader, leader);
        if let Some(transferee) = leader.filter(|_| last.is_some() && self.has_steady_leader())
            && self.mempool.deadline.pass_to(self.now, transferee, round)
        {
            tracing::info!(%round, new_leader = transferee.0, "the leader has made way for a better one");
            self.counters.leader_changes += 1;
            if last == Some(self.me()) {
                self.begin_bequest(transferee);
            }
        }
        let Some(leader) =
            leader.filter(|&leader| self.mempool.deadline.observe_leader(self.now, leader, round))
        else {
            return;
        };
        self.counters.leader_changes += 1;
        // One that is known to be gone, or to lie, is skipped at once.
        if self.is_absent(leader) || self.peers.is_convicted(self.now, leader) {
            self.timers.tick = self.timers.tick.min(self.now + ms(1));
        }
    }

    fn is_absent(&self, leader: ValidatorId) -> bool {
        let is_lost = self.peers[leader].heard.is_some() && !self.peers.is_live(self.now, leader);
        let crowd = if is_lost { 0 } else { peers::crowd(self.peers.committee()) };
        let grace = START_GRACE + START_GRACE_PER_VALIDATOR * crowd;
        let settled = self.recovery.voting_since().is_some_and(|since| self.now - since > grace);
        let is_frozen = self.frozen_from(leader).is_some_and(|from| self.now >= from) && !self.trails();
        let is_unheard =
            !self.peers.is_voter(self.now, leader) && (self.is_leaving(leader) || !self.is_deaf());
        settled && leader != self.me() && (is_frozen || is_unheard)
    }

    /// When the leader's silence shows that it has stopped, if a batch of this validator's is waiting. A working
    /// leader would have sent a heartbeat and a proposal by then, and both are seldom lost.
    fn frozen_from(&self, leader: ValidatorId) -> Option<Time> {
        let unproposed =
            self.mempool.pool.queue(self.me()).find(|its| !self.mempool.pool.is_pinned(its.id))?;
        // A crowd's new leader is busy with everybody's claims and backlogs, and its heartbeats are rare.
        let seated = self.mempool.deadline.began + self.crowd_patience();
        let silent = self.peers[leader].heard? + self.silence_max() * self.mempool.deadline.backoff(self.now);
        Some(silent.max(unproposed.since + self.outlook().trip).max(seated))
    }

    /// The same for a panel: it has made no quorum, and more of its members are silent than it can spare. Nobody waits for
    /// members whose links have closed.
    fn panel_frozen_from(&self) -> Option<Time> {
        let (panel, submitted) = (self.epoch.panel?, self.own_batches.oldest()?);
        let is_linked =
            |&member: &ValidatorId| member == self.me() || self.peers[member].linked_since.is_some();
        if panel.iter().filter(is_linked).count() < self.peers.committee().panel_quorum(panel.len()) {
            return Some(self.now);
        }
        let heard = |member| if member == self.me() { Some(self.now) } else { self.peers[member].heard };
        let mut heard: Vec<_> = panel.iter().map(heard).collect();
        heard.sort_unstable();
        let last_whole = heard[panel.len().checked_sub(self.peers.committee().panel_quorum(panel.len()))?]?;
        Some(last_whole.max(self.epoch.panel_heard).max(submitted + self.outlook().trip) + self.silence_max())
    }

    pub(super) fn silence_max(&self) -> Duration {
        let strain = self.peers.usual_strain(self.now) * PAUSE_STRAIN_WEIGHT;
        peers::heartbeat_interval(self.peers.committee()) + FREEZE_SLACK + strain + self.peers.uplink.delay()
    }

    pub(super) fn watch_leader(&mut self) {
        self.review_mempool();
        let (now, outlook) = (self.now, self.outlook());
        let has_quorum = self.peers.voters(now) >= outlook.quorum;
        self.count_arrears(&outlook, has_quorum);
        if !has_quorum || self.is_behind() || self.leader.is_none_or(|leader| leader == self.me()) {
            self.mempool.deadline.excuse(now);
        }
        let Some(leader) = self.leader else { return };
        let outruns = self.outruns_a_voter(leader, outlook.liars_max);
        if leader == self.me() {
            return self.fetch_reported(&outlook);
        }
        let round_trip = outlook.round_trip + self.peers.uplink.patience();
        let late = self.mempool.is_neglected(&Outlook { round_trip, ..outlook }, &self.progress());
        let panel_frozen_from = self.panel_frozen_from();
        let frozen_from =
            self.frozen_from(leader).into_iter().chain(panel_frozen_from).filter(|from| *from > now);
        self.timers.tick =
            self.mempool.deadline.due.into_iter().chain(frozen_from).fold(self.timers.tick, Time::min);
        let (absent, convicted) = (self.is_absent(leader), self.peers.is_convicted(now, leader));
        if late && !absent {
            self.peers.distrust(now, self.mempool.deadline.surety.answering_for(now, leader));
        }
        if outruns {
            self.peers.distrust(now, leader);
        }
        let reasons = [
            (convicted, Reason::Convicted),
            (absent, Reason::Absent),
            (late, Reason::Late),
            (outruns, Reason::Outran),
            (panel_frozen_from.is_some_and(|from| now >= from), Reason::PanelStalled),
        ];
        if let Some((_, reason)) = reasons.into_iter().find(|(holds, _)| *holds) {
            tracing::debug!(%leader, ?reason, "suspecting the leader");
            self.epoch.events.push_back(Event::Suspect(leader, reason));
        }
    }

    /// Nothing is owed while no leader could make progress. Liars cannot bring that about on a stable network. Nor is
    /// anything owed in a crash epoch, whose stalls are nobody's doing, and must not count against the next leader.
    fn count_arrears(&mut self, outlook: &Outlook, has_quorum: bool) {
        let (mut owed, tip) = (Vec::new(), &self.chain.tip);
        if has_quorum && self.chain.epochs.current().config.model == FaultModel::Byzantine {
            let block = Owed { work: Work::Block(tip.height.0), origin: None, backlog_bytes: 0 };
            owed = self.mempool.owed(outlook);
            owed.extend((self.is_block_due(tip, DUE_BLOCK_GRACE) && !self.is_behind()).then_some(block));
        }
        let sync_time = self.outbox.disk_wait(self.now).max(self.peers.sync_time());
        // A job waits for a core as a vote waits for the disk, and no other leader would shorten either wait.
        let step_time = sync_time.max(self.peers.usual_pause) + self.mempool.checker.slowness(self.now);
        let round_trip = outlook.round_trip + self.peers.uplink.patience();
        self.mempool.arrears.check(self.now, round_trip, step_time, owed);
    }

    fn fetch_reported(&mut self, outlook: &Outlook) {
        for (holder, request) in self.mempool.manifest_asks(outlook) {
            self.outbox.send_to(holder, &Message::Request(request));
        }
        let (epoch, sequence) = (self.epoch_number(), Sequence(u64::MAX));
        let answer_time = reports::answer_time(outlook.round_trip + self.peers.queueing(self.now));
        for (holder, mut missing) in self.mempool.asks(outlook, answer_time, !self.router.has_dated_peers()) {
            while !missing.is_empty() {
                let batches = take_request(&mut missing);
                self.outbox.send_to(holder, &Message::Request(Request::Batches { epoch, sequence, batches }));
            }
        }
    }
}
