//! Connects the chain to the votes, the pool and the module.

use std::sync::Arc;

use super::*;
use crate::chain::tree::Backing;
use crate::sync::corroboration::Shown;
use crate::tuning::{FETCH_POLL, FETCH_POLL_HURRIED};
use crate::wire::waypoints_max;

const HURRIED_PROPOSALS_MAX: u64 = 32;

impl Core {
    pub(super) fn accept_proposal(&mut self, proposal: Proposal) {
        let is_judged =
            self.chain.tree.wants.get(&proposal.id()).is_some_and(|want| want.backing >= Backing::Prepared);
        if is_judged || self.peers.clock.admits(self.now, proposal.time, self.chain.epochs.current().model) {
            self.chain.accept(self.now, proposal, &mut self.mempool.pool);
        }
    }

    /// Takes a peer's answer: the certificate, and only those proposals whose ids this validator is looking for.
    pub(super) fn on_proposals(
        &mut self,
        from: ValidatorId,
        proposals: Vec<Proposal>,
        certificate: Option<Certificate>,
    ) {
        let stretch_end = certificate.as_ref().and(proposals.last()).map(|last| (last.id(), last.sequence));
        if let Some(certificate) = certificate
            .filter(|quorum| self.is_guided_by(from) && self.afford(from, 0, std::slice::from_ref(quorum)))
        {
            match votes::check_quorum(self.chain.epochs.current(), &mut self.epoch.tally, certificate) {
                Ok(certificate) => {
                    self.cross_check(&certificate);
                    if self.chain.tree.extend_trail(
                        &proposals,
                        &certificate,
                        self.chain.epochs.current().committee(),
                    ) {
                        self.chain.stirred = true;
                        return self.fetcher.wake(self.now, ms(0));
                    }
                    self.on_shown_certificate(from, certificate);
                }
                Err(error) => return self.peers.convict(self.now, from, &error),
            }
        }
        for proposal in proposals.into_iter().rev() {
            if self.chain.tree.wants.contains_key(&proposal.id()) {
                self.accept_proposal(proposal);
            }
        }
        // Its own certificate may have been passed over, and a handoff's have made it final.
        if let Some((id, end)) = stretch_end
            && self.chain.tree.get(id).is_some_and(|node| node.is_final())
        {
            self.fetcher.waypoints.note_stretch(from, end);
            self.await_waypoints();
        }
    }

    fn on_shown_certificate(&mut self, from: ValidatorId, certificate: Verified<Quorum>) {
        let (seal, epoch) = (certificate.statement, self.epoch_number());
        let is_ahead = self.chain.tree.is_ahead_in_window(seal.slot.sequence);
        if !self.have_keys_lapsed() || is_ahead && self.corroborate((from, Shown::Stretch), epoch, &seal) {
            self.on_certificate(certificate);
        }
    }

    pub(super) fn on_waypoints(&mut self, from: ValidatorId, certificates: Vec<Certificate>) {
        if !self.fetcher.waypoints.take_answer(from) {
            return;
        }
        for certificate in certificates.into_iter().take(waypoints_max(self.chain.epochs.current().quorum()))
        {
            if self.chain.is_waypoint(&certificate.statement) {
                match self.chain.epochs.current().check_quorum(certificate) {
                    Ok(certificate) => self.chain.take_waypoint(certificate),
                    Err(error) => return self.peers.convict(self.now, from, &error),
                }
            }
        }
        self.fetcher.wake(self.now, ms(0));
        self.await_waypoints();
    }

    /// Holds back the commits that further certificates may shorten, and lets the others go.
    pub(super) fn await_waypoints(&mut self) {
        let unsettled = self.fetcher.waypoints.awaited_after(&self.chain);
        if std::mem::replace(&mut self.chain.awaits_waypoints_after, unsettled) != unsettled {
            self.chain.stirred = true;
            self.fetcher.wake(self.now, ms(0));
        }
    }

    pub(super) fn on_certificate(&mut self, certificate: Verified<Quorum>) {
        let (Statement { slot, subject, .. }, own) = (certificate.statement, self.chain.position());
        if slot.kind != SEAL || self.lineages.rules_out(&self.chain.epochs, own, &certificate.statement) {
            return;
        }
        self.look_for_own_seal(&certificate);
        let is_past = slot.round.is_decided() && slot.sequence <= own.sequence;
        let is_rival = slot.sequence == own.sequence && subject != self.chain.tree.anchor.id;
        match self.chain.take_certificate(self.now, &certificate) {
            Err(rival) if !slot.round.is_decided() => self.halt_on_fork([*rival, certificate.into_inner()]),
            taken if taken.is_err() || is_past || is_rival => self.halt(self.chain.halt_for(&certificate)),
            _ => {}
        }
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
        self.halt(Halt::Fork { epoch: self.epoch_number(), certificates: certificates.into() });
    }

    /// Readies and commits what it can. False if there was nothing to look at.
    pub fn advance_chain(&mut self) -> bool {
        // Taking on more while the disk is hung would pile up writes without bound.
        if !self.chain.stirred || self.is_disk_hung() {
            return false;
        }
        self.chain.stirred = false;
        while !self.halted {
            let before = self.chain.tip.height;
            match self.chain.commit_next(self.now, &mut self.mempool.pool, &mut self.outbox) {
                Ok(Some(commit)) => self.on_commit(&commit, before),
                Ok(None) => break,
                Err(halt) => self.halt(halt),
            }
        }
        self.mempool.pool.follow(self.chain.epochs.current().version);
        let (ready, awaits_check) = self.chain.advance(self.now, &mut self.mempool.pool, &mut self.outbox);
        self.take_carried_batches();
        if awaits_check {
            self.mempool.checker.hurry();
        }
        for proposal in ready {
            let batches = proposal.batches.iter().filter_map(|batch| self.mempool.pool.checked(batch.id));
            self.peers.clock.review(self.now, proposal.time, batches.flat_map(Batch::glances));
            self.cadence.record(self.now, self.peers.round_trip());
            self.mempool.deadline.note_proposal(self.mempool.pool.priced_bytes_of(&proposal));
            if !proposal.round.is_decided() {
                self.epoch.events.push_back(Event::Ready(proposal));
            }
        }
        let tree = &self.chain.tree;
        if tree.is_incomplete() {
            // The fetcher looks at every missing batch, so a long queue of final proposals is not hurried.
            let hurried =
                (1..=HURRIED_PROPOSALS_MAX).contains(&(tree.final_reach().0 - tree.anchor.sequence.0));
            self.fetcher.wake(self.now, if hurried { FETCH_POLL_HURRIED } else { FETCH_POLL });
        }
        true
    }

    pub fn on_executed(&mut self, execution: Arc<Execution>) {
        let id = execution.proposal;
        if let Some(newest) = self.chain.take_execution(execution, &mut self.outbox) {
            self.work_stirred |= newest.wants_successor();
            self.seal_if_executed(id);
            if self.chain.is_deciding() {
                self.seal_decision();
            }
        }
    }

    pub(super) fn seal_if_executed(&mut self, subject: ProposalId) {
        let subject = self.chain.move_seal_to_exit(subject);
        if self.chain.due_seal(subject).is_some_and(|seal| self.holds_back(&seal)) {
            return;
        }
        if self.chain.take_due_seal(subject).is_some_and(|seal| self.cast(seal)) {
            self.chain.note_sealed(subject);
        }
    }

    /// `before` is the height that the commit follows.
    fn on_commit(&mut self, commit: &Commit, before: Height) {
        let round = commit.certificate.statement.slot.round;
        if std::mem::replace(&mut self.epoch.committed_round, round) < round && self.has_steady_leader() {
            self.mempool.end_outage();
        }
        commit.steps.iter().for_each(|step| self.commit_batches(step, before));
        for step in &commit.steps {
            self.router.note_commit(&step.proposal);
            self.router.note_committed(&step.batches);
            self.recovery.look_for_refused_rejoin(step);
            self.epoch.last_proposer = Some(step.proposal.proposer);
        }
        for header in commit.headers().filter(|header| header.height < self.chain.tip.height) {
            self.peers.clock.note_earlier_block(self.now, header);
        }
        self.peers.clock.note_block(self.now, &self.chain.tip);
        self.work_stirred = true;
        if commit.epoch == self.epoch_number() { self.move_anchor() } else { self.start_epoch(commit) }
    }

    fn move_anchor(&mut self) {
        let tree = &self.chain.tree;
        self.epoch.tally.forget_before(tree.anchor.sequence);
        self.epoch.events.push_back(Event::Certified(tree.anchor.clone()));
        self.epoch.own_votes.retain(|vote| tree.get(vote.statement.subject).is_some());
        self.postpone_vote_repeat();
        self.fetcher.committed(self.now, false);
    }

    fn start_epoch(&mut self, last: &Commit) {
        let epoch = self.chain.epochs.current();
        tracing::info!(epoch = %epoch.config.number, version = %epoch.version, protocol = epoch.config.protocol, height = %epoch.first_height, "new epoch");
        let ended = std::mem::replace(&mut self.epoch, EpochState::new(epoch.committee()));
        self.lineages.start_epoch(&self.chain.epochs);
        self.heed_own_seal();
        self.guard.start_epoch();
        self.outbox.start_epoch();
        self.fetcher.committed(self.now, true);
        self.corroboration.questions.clear();
        self.leader = None;
        self.timers.heartbeat = self.now;
        self.see_off_leaver(last);
        self.reseat();
        self.enter_if_cleared(ended.exit, last);
        self.halt_if_outdated();
    }
}
