//! From a ready proposal to a committed one: execute, seal, certify, and cross into the next epoch.

use std::sync::Arc;

use super::*;
use crate::chain::tree::{Node, Stage};

const CERTIFICATES_AHEAD_MAX: usize = 256;
const HURRIED_PROPOSALS_MAX: u64 = 32;
const RECENT_CERTIFICATES_MAX: usize = 256;

impl Core {
    /// Puts back what was on disk at the start. It is checked again, since a disk is no witness.
    pub(super) fn restore_proposals(&mut self, uncertified: Vec<(Proposal, Vec<Batch>)>) {
        for (proposal, batches) in uncertified {
            self.epoch.tree.insert(self.now, proposal, &mut self.pool);
            self.advance_restored();
            for batch in Batch::check_all(self.epochs.network(), &batches).into_iter().flatten() {
                self.add_checked(batch, None);
            }
            self.advance_restored();
        }
    }

    /// What is on disk needs no room and no new record.
    fn advance_restored(&mut self) {
        let (ready, _) = self.epoch.tree.advance(self.now, &mut self.pool, true);
        ready.iter().for_each(|proposal| self.steer(proposal.id()));
    }

    pub(super) fn accept_proposal(&mut self, proposal: Proposal) {
        if proposal.proposer.index() < self.peers.committee().size() {
            self.epoch.tree.insert(self.now, proposal, &mut self.pool);
            self.chain_stirred = true;
        }
    }

    /// Takes the certificate, and those of the proposals that it or something earlier has named.
    pub(super) fn on_proposals(
        &mut self,
        from: ValidatorId,
        proposals: Vec<Proposal>,
        certificate: Option<Certificate>,
    ) {
        if let Some(certificate) =
            certificate.filter(|quorum| self.afford(from, 0, std::slice::from_ref(quorum)))
        {
            match votes::check_quorum(self.epochs.current(), &mut self.epoch.tally, certificate) {
                Ok(certificate) => {
                    self.cross_check(&certificate);
                    self.on_certificate(certificate);
                }
                Err(error) => return self.peers.convict(self.now, from, &error),
            }
        }
        for proposal in proposals.into_iter().rev() {
            if self.epoch.tree.wants.contains_key(&proposal.id()) {
                self.accept_proposal(proposal);
            }
        }
    }

    pub(super) fn on_certificate(&mut self, certificate: Verified<Quorum>) {
        let Statement { slot, subject, claim } = certificate.statement;
        if slot.kind != SEAL {
            return;
        }
        self.look_for_own_seal(&certificate);
        let contradicts = |known: &&Certificate| {
            let same_place = known.statement.slot.sequence == slot.sequence;
            let rival_block = matches!((known.statement.claim, claim),
                (Claim::Block { height, hash, .. }, Claim::Block { height: its, hash: other, .. }) if height == its && hash != other);
            rival_block || (same_place && known.statement.subject != subject)
        };
        let mut known = self.epoch.certificates.values().chain(&self.epoch.recent_certificates);
        if let Some(rival) = known.find(contradicts).cloned() {
            return self.halt_on_fork([rival, certificate.into_inner()]);
        }
        if !self.epoch.tree.is_ahead_in_window(slot.sequence) {
            return;
        }
        self.epoch.certificates.entry(slot.sequence).or_insert(certificate.into_inner());
        if self.epoch.certificates.len() > CERTIFICATES_AHEAD_MAX
            && self.epoch.certificates.pop_last().is_some_and(|(dropped, _)| dropped == slot.sequence)
        {
            return;
        }
        self.epoch.tree.want(self.now, subject, slot.sequence, Backing::Certificate);
        self.chain_stirred = true;
    }

    fn halt_on_fork(&mut self, certificates: [Certificate; 2]) {
        let [first, second] = &certificates;
        let vote = |quorum: &Quorum, &(signer, signature): &(_, _)| Vote {
            statement: quorum.statement,
            signer,
            signature,
        };
        for one in first.signatures.iter().filter(|_| first.statement.slot == second.statement.slot) {
            if let Some(other) = second.signatures.iter().find(|other| other.0 == one.0) {
                self.keep_evidence(vote(first, one), vote(second, other));
            }
        }
        self.halt(Halt::Fork { epoch: self.epoch_number(), certificates: Box::new(certificates) });
    }

    /// Readies and commits what it can. False if there was nothing to look at.
    pub fn advance_chain(&mut self) -> bool {
        // Taking on more while the disk is hung would pile up writes without bound.
        if !self.chain_stirred || self.outbox.is_disk_hung(self.now) {
            return false;
        }
        self.chain_stirred = false;
        while self.commit_next() {}
        let (ready, awaits_check) = self.epoch.tree.advance(self.now, &mut self.pool, false);
        if awaits_check {
            self.checker.hurry();
        }
        for proposal in ready {
            let (epoch, batches) = (self.epoch_number(), self.batches_of(&proposal));
            self.outbox.log(Record::Proposal { epoch, proposal: proposal.clone(), batches });
            self.steer(proposal.id());
            self.cadence.record(self.now, self.peers.round_trip());
            self.epoch.events.push_back(Event::Ready(proposal));
        }
        if self.epoch.tree.is_incomplete() {
            // The fetcher looks at every missing batch, so a long queue of final proposals is not hurried.
            let queued = self.epoch.tree.final_reach().0.saturating_sub(self.epoch.tree.anchor.sequence.0);
            let hurried = (1..=HURRIED_PROPOSALS_MAX).contains(&queued);
            self.fetcher.wake(self.now, if hurried { ms(1) } else { ms(10) });
        }
        true
    }

    fn batches_of(&self, proposal: &Proposal) -> Vec<Batch> {
        let held = |batch: &BatchRef| {
            self.pool.checked(batch.id).expect("a ready proposal's batches are pinned").clone()
        };
        proposal.batches.iter().map(held).collect()
    }

    /// Has the ledger execute up to `target`, which is ready, undoing another fork if need be.
    fn steer(&mut self, target: ProposalId) {
        let EpochState { tree, executing, .. } = &self.epoch;
        let depth = |proposal: &Proposal| (proposal.sequence.0 - tree.anchor.sequence.0 - 1) as usize;
        let unexecuted = |proposal: &&Proposal| executing.get(depth(proposal)) != Some(&proposal.id());
        let path: Vec<_> =
            tree.ancestry(target).map(|node| &node.proposal).take_while(unexecuted).cloned().collect();
        let Some(kept) = path.last().map(depth) else { return };
        self.epoch.executing.truncate(kept);
        for proposal in path.into_iter().rev() {
            self.epoch.executing.push(proposal.id());
            let batches = self.batches_of(&proposal);
            self.outbox.push(Output::Ledger(LedgerJob::Execute { proposal, batches }));
        }
    }

    /// The newest header once `id` is executed, if it has been.
    pub(super) fn newest_after(&self, id: ProposalId) -> Option<&Header> {
        match self.epoch.tree.get(id) {
            Some(node) => node.executed.as_ref().map(|(_, newest)| newest),
            None => (id == self.epoch.tree.anchor.id).then_some(&self.tip),
        }
    }

    pub fn on_executed(&mut self, execution: Arc<Execution>) {
        let id = execution.proposal;
        // Its fork may have lost while it was being executed, and a peer may since have offered it again.
        let is_awaited = |node: &&Node| node.stage == Stage::Ready && node.executed.is_none();
        let Some(node) = self.epoch.tree.get(id).filter(is_awaited) else { return };
        let newest = execution.headers.last().or(self.newest_after(node.proposal.parent));
        let newest = newest.expect("parents are executed first").clone();
        self.work_stirred |= newest.wants_successor();
        self.chain_stirred |= node.is_final();
        self.outbox.log(Record::Execution(execution.clone()));
        self.epoch.tree.get_mut(id).expect("it was just found").executed = Some((execution, newest));
        self.seal_if_executed(id);
    }

    pub(super) fn seal_if_executed(&mut self, subject: ProposalId) {
        let Some(node) = self.epoch.tree.get(subject) else { return };
        let Some((_, newest)) = &node.executed else { return };
        let Some(round) = self.epoch.seals_wanted.remove(&subject) else { return };
        let (slot, height) = (Slot { kind: SEAL, round, sequence: node.proposal.sequence }, newest.height);
        if self.cast(Statement { slot, subject, claim: self.epochs.current().claim_of(newest) }) {
            let EpochState { tree, sealed, .. } = &mut self.epoch;
            sealed.retain(|(earlier, _)| tree.ancestry(subject).all(|node| node.proposal.id() != *earlier));
            sealed.push((subject, height));
        }
    }

    pub(super) fn forget_settled_seals(&mut self) {
        let EpochState { tree, sealed, seals_wanted, own_votes, .. } = &mut self.epoch;
        sealed.retain(|(id, _)| tree.get(*id).is_some());
        seals_wanted.retain(|id, _| tree.get(*id).is_some() || tree.wants.contains_key(id));
        own_votes.retain(|vote| tree.get(vote.statement.subject).is_some());
    }

    /// The highest block that this validator has sealed and that may be, or may become, certified.
    pub(super) fn sealed_height(&self) -> Height {
        self.epoch.sealed.iter().map(|(_, height)| *height).fold(self.tip.height, Height::max)
    }

    /// Commits up to the lowest certificate, if its subject has been executed.
    fn commit_next(&mut self) -> bool {
        let Some(statement) = self.epoch.certificates.values().next().map(|lowest| lowest.statement) else {
            return false;
        };
        let Some(newest) = self.newest_after(statement.subject).filter(|_| !self.halted).cloned() else {
            return false;
        };
        if statement.claim != self.epochs.current().claim_of(&newest) {
            let certified = if let Claim::Block { hash, .. } = statement.claim { hash } else { Digest::ZERO };
            let first = self.tip.height.next().min(newest.height);
            self.halt(Halt::Diverged { first, height: newest.height, computed: newest.hash(), certified });
            return false;
        }
        let (_, certificate) = self.epoch.certificates.pop_first().expect("it was just found");
        self.steer(statement.subject);
        let steps = self.take_steps(statement.subject);
        let anchor = steps.last().expect("the subject is beyond the anchor").proposal.anchor();
        let commit = Arc::new(Commit { epoch: self.epoch_number(), steps, certificate });
        self.outbox.push(Output::Ledger(LedgerJob::Commit(commit.clone())));
        self.outbox.log(Record::Commit(commit.clone()));
        self.outbox.write_unsynced();
        self.outbox.push(Output::Committed(commit.clone()));
        (self.tip, self.last_commit, self.work_stirred) = (newest, self.now, true);
        match commit.handoff() {
            Some(handoff) => self.start_epoch(&handoff),
            None => self.move_anchor(anchor, &commit.certificate),
        }
        true
    }

    /// Takes `subject` and its ancestors out of the tree, and their used batches out of the pool.
    fn take_steps(&mut self, subject: ProposalId) -> Vec<Step> {
        let step = |node: &Node| Step {
            proposal: node.proposal.clone(),
            batches: self.batches_of(&node.proposal),
            execution: node.executed.as_ref().expect("parents are executed first").0.clone(),
        };
        let mut steps: Vec<_> = self.epoch.tree.ancestry(subject).map(step).collect();
        steps.reverse();
        self.epoch.executing.drain(..steps.len());
        for Step { proposal, execution, .. } in &steps {
            self.epoch.tree.take(proposal.id());
            let (used, unused) = proposal.batches.split_at(execution.batches_used as usize);
            used.iter().for_each(|batch| self.commit_batch(batch));
            unused.iter().for_each(|batch| self.pool.unpin(batch.id));
        }
        steps
    }

    fn move_anchor(&mut self, anchor: Anchor, certificate: &Certificate) {
        self.epoch.tally.forget_before(anchor.sequence);
        self.epoch.tree.move_anchor(anchor.clone(), &mut self.pool);
        self.epoch.events.push_back(Event::Certified(anchor));
        self.epoch.recent_certificates.push_back(certificate.clone());
        if self.epoch.recent_certificates.len() > RECENT_CERTIFICATES_MAX {
            self.epoch.recent_certificates.pop_front();
        }
        self.forget_settled_seals();
        self.postpone_vote_repeat();
        self.catch_up.committed(self.now, false);
        self.watchdog.committed(self.now);
    }

    fn start_epoch(&mut self, handoff: &Handoff) {
        self.epochs.extend(handoff).expect("its certificate and its claim were checked");
        let epoch = self.epochs.current();
        tracing::info!(epoch = %epoch.config.number, protocol = epoch.config.protocol, height = %epoch.first_height, "new epoch");
        self.epoch.tree.discard_all(&mut self.pool);
        self.epoch = EpochState::new(epoch.origin(), epoch.committee());
        self.guard.start_epoch();
        self.outbox.start_epoch();
        self.catch_up.committed(self.now, true);
        self.fetcher.wake(self.now, ms(0));
        self.watchdog.observe_leader(self.now, None);
        self.leader = None;
        self.schedule.heartbeat = self.now;
        self.rejoin_if_named();
    }
}
