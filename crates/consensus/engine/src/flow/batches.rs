//! Batches, in and out of the mempool.

use std::time::Duration;

use super::*;
use crate::mempool::checker::Rhythm;
use crate::mempool::pool::Arrival;
use crate::tuning::{LINK_SETTLED, SHARDS_FIRST, SLOW_TRAILING, WITHHELD_SLACK};
use crate::waste::Waste;
use crate::wire::{BatchNumber, DISPERSED_BYTES_MIN};

/// Further behind its peers than this, a validator sends its clients elsewhere.
pub(super) const BEHIND_BLOCKS: u64 = 200;

impl Core {
    pub(super) fn blocks_behind(&self) -> u64 {
        self.peers.network_height().0.saturating_sub(self.chain.tip.height.0)
    }

    pub(super) fn is_behind(&self) -> bool {
        self.blocks_behind() > BEHIND_BLOCKS
    }

    /// About how long ago the others were where this validator is, if proposals have kept their interval.
    pub(super) fn lag(&self) -> Duration {
        self.intervals.proposal * self.blocks_behind().min(BEHIND_BLOCKS) as u32
    }

    /// The same with the queues on its links, which delay the news of the others' heights too. Pauses that all share
    /// do not count, or starved validators would all send their clients to each other.
    pub(super) fn trailing(&self) -> Duration {
        (self.lag() + self.peers.queueing(self.now)).saturating_sub(self.peers.usual_pause)
    }

    /// Whether this machine is slow, and its clients would wait far less at any other.
    fn is_straggling(&self) -> bool {
        self.peers[self.me()].slow && self.trailing() > SLOW_TRAILING
    }

    /// Whether this validator takes a batch of its own at all. The gateway keeps to the window.
    pub(super) fn may_submit(&self) -> Result<(), DropReason> {
        if !self.may_sign() || !self.has_seat() || self.is_behind() || self.is_straggling() {
            Err(DropReason::Behind)
        } else if self.mempool.pool.own_room_bytes() == 0 {
            Err(DropReason::Busy)
        } else {
            Ok(())
        }
    }

    pub fn intake(&self) -> Result<Room, DropReason> {
        self.may_submit()?;
        if self.has_stopped_admitting() || self.is_returning() {
            return Err(DropReason::Behind);
        }
        Some(self.room())
            .filter(|room| room.bytes > 0 && !self.peers.uplink.is_too_soon(self.now, room))
            .ok_or(DropReason::Busy)
    }

    pub(super) fn room(&self) -> Room {
        let waiting_bytes = self.is_carrying().then(|| self.mempool.pool.own_loose_bytes());
        self.peers.uplink.narrow(self.now, self.mempool.room(self.now), self.copies(), waiting_bytes)
    }

    pub(super) fn add_checked(&mut self, batch: Verified<Batch>, origin: Option<ValidatorId>) {
        let id = batch.id();
        self.mempool.pool.add(self.now, batch.into_inner(), origin);
        self.mark_checked(id);
    }

    fn mark_checked(&mut self, id: BatchId) {
        if let Some(held) = self.mempool.pool.get_mut(id) {
            held.checked = true;
            self.work_stirred = true;
            self.chain.stirred |= self.mempool.pool.is_pinned(id);
        }
    }

    pub(super) fn on_fetched(&mut self, from: ValidatorId, batch: Batch, number: BatchNumber) {
        let id = batch.id();
        if !self.mempool.pool.count_repeat(id, Waste::Refetched) {
            self.mempool.pool.wasted.waste(Waste::Fetched, id.bytes as usize);
        }
        if !self.mempool.pool.is_pinned(id) {
            self.counters.batches_fetched +=
                u64::from(self.mempool.add_reported(&self.outlook(), &batch, from, number));
        } else if self.mempool.pool.get(id).is_none() {
            self.counters.batches_fetched += 1;
            self.stream.fetched_bytes += id.bytes as usize;
            // A laggard names nobody, and a search of its backlog for each batch would keep it behind.
            if self.is_carrying() && !self.is_behind() && !self.is_off_stream() {
                let awaited = self.chain.tree.gathering().flat_map(|node| &node.proposal.batches);
                let named = awaited.copied().filter(|named| named.id == id).last();
                named.into_iter().for_each(|named| self.name_withholder(named, None));
            }
            self.router.note_fetched(&batch);
            self.on_batch(from, batch, None);
            self.run_coder();
        }
    }

    pub(super) fn on_batch(&mut self, from: ValidatorId, batch: Batch, origin: Option<ValidatorId>) {
        let (pinned, bytes) = (self.mempool.pool.is_pinned(batch.id()), batch.bytes().len());
        let is_shut_out = self.peers.is_barred(self.now, from);
        match (pinned || !is_shut_out).then(|| self.mempool.add(self.now, batch, from, origin)) {
            Some(Arrival::New) => self.chain.stirred |= pinned,
            Some(Arrival::Known) => {}
            Some(Arrival::NoRoom) | None => {
                self.counters.frames_dropped += 1;
                self.mempool.pool.wasted.waste(Waste::Refused, bytes);
            }
        }
    }

    pub(super) fn on_origins_batch(&mut self, source: ValidatorId, batch: Batch, number: BatchNumber) {
        let id = batch.id();
        self.on_batch(source, batch, Some(source));
        self.mempool.pool.sort_in(BatchRef { id, source }, number);
        // An origin sends a dispersed batch again only if some may lack it.
        self.mempool.pool.get_mut(id).and_then(|held| held.dispersed_by.take_if(|origin| *origin == source));
    }

    pub(super) fn on_dispersed(&mut self, from: ValidatorId, batch: Batch, number: BatchNumber) {
        let id = batch.id();
        self.mempool.pool.count_repeat(id, Waste::Resent);
        if number == BatchNumber::default() {
            return self.on_redispersed(from, batch);
        }
        self.on_origins_batch(from, batch, number);
        // Nobody is named a withholder for a small batch, so the leader must carry that in any case.
        if let Some(held) = self.mempool.pool.get_mut(id).filter(|_| id.bytes as usize >= DISPERSED_BYTES_MIN)
        {
            held.dispersed_by = Some(from);
        }
    }

    /// Unless a steady leader carries batches, anybody may be the next to propose, or the network is so small that all count.
    fn check_rhythm(&self) -> Rhythm {
        let passes_on = self.leader == Some(self.me()) || self.gathering.is_under_way();
        let is_on_panel = self.epoch.panel.is_some_and(|panel| panel.contains(self.me()));
        Rhythm {
            spacing: if passes_on { self.intervals.leader_check } else { self.intervals.follower_check },
            is_awaited: passes_on || is_on_panel || !self.is_carrying(),
        }
    }

    pub(super) fn start_checks(&mut self) {
        self.mempool.checker.rhythm = self.check_rhythm();
        while self.mempool.checker.due().is_some_and(|due| due <= self.now) {
            self.outbox.push(self.mempool.checker.start(self.now, &self.mempool.pool));
        }
    }

    pub fn on_checked(&mut self, job: u64, verdicts: Vec<Option<Verified<Batch>>>) {
        for (sent, verdict) in self.mempool.checker.finish(self.now, job).into_iter().zip(verdicts) {
            match verdict {
                Some(_) => self.mark_checked(sent.id),
                None => {
                    self.mempool.pool.remove(sent.id);
                    self.peers.bar(self.now, sent.from);
                }
            }
        }
        self.pass_on_gathered();
    }

    /// `before` is the height that the commit follows.
    pub(super) fn commit_batches(&mut self, step: &Step, before: Height) {
        let used = &step.proposal.batches[..step.execution.batches_used as usize];
        used.iter().for_each(|batch| self.own_batches.commit(self.now, batch.id));
        self.mempool.pool.credit.follow(self.chain.epochs.current().version);
        self.mempool.pool.credit.pass_time(step.proposal.time);
        used.iter().for_each(|&batch| self.mempool.pool.credit.note_commit(batch));
        let age = self.peers.network_time(self.now) - step.proposal.time;
        let fetched =
            self.mempool.commit(&self.outlook(), step, age, self.backlog.is_recent(self.now), before);
        // A carried batch has no origin here either.
        if !self.is_carrying() {
            fetched.into_iter().for_each(|batch| self.name_withholder(batch, Some(age)));
        }
    }

    /// Names as withholders the origins of batches that a proposal has long been waiting for. A commit names them
    /// too, but a proposal that waits for ever has no commit.
    pub(super) fn watch_senders(&mut self) {
        let (tree, patience) = (&self.chain.tree, WITHHELD_SLACK + self.peers.round_trip());
        let stuck = tree.gathering().filter(|node| !node.is_final() && self.now - node.since > patience);
        let named = stuck.flat_map(|node| &node.proposal.batches).copied();
        let missing: Vec<_> = named.filter(|batch| self.mempool.pool.get(batch.id).is_none()).collect();
        if !self.mempool.checker.is_busy() {
            missing.into_iter().for_each(|batch| self.name_withholder(batch, None));
        }
    }

    /// A batch that has committed comes with the `age` of its proposal, which may be older than the link.
    pub(super) fn name_withholder(&mut self, BatchRef { id, source }: BatchRef, age: Option<Duration>) {
        let settled = |since: Time| self.now - since > LINK_SETTLED + age.unwrap_or_default();
        let was_linked = self.peers.is_peer(source) && self.peers[source].linked_since.is_some_and(settled);
        let should_have_sent = if self.is_carrying() {
            id.bytes as usize >= DISPERSED_BYTES_MIN
        } else {
            self.own_batches.last_carried.is_none_or(settled)
        };
        let is_busy = self.router.busy.contains(source);
        let has_alibi = is_busy || self.router.has_blamed_lately(self.now);
        if was_linked
            && should_have_sent
            && !self.is_behind()
            && !self.is_off_stream()
            && self.lag() < SHARDS_FIRST
            && !self.peers[self.me()].slow
            && !(age.is_some() && self.mempool.quarantine.excuses(self.now, source))
            && !(has_alibi && self.mempool.quarantine.excuses_lateness(self.now, is_busy.then_some(source)))
            && self.mempool.quarantine.name(self.now, source)
        {
            // The next leader should hear of it before it proposes.
            self.timers.heartbeat = self.now;
        }
    }
}
