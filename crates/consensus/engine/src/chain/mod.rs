//! The certified chain and the proposals beyond it: from a ready proposal to an executed, a sealed and a
//! committed one, and across the end of an epoch.

mod certificates;
mod decision;
mod seals;
mod trail;
pub mod tree;
#[cfg(test)]
mod tree_tests;

use std::sync::Arc;

use switchyard_types::{
    Batch, BatchRef, Certificate, Claim, Commit, Decision, Digest, EpochChain, Execution, FaultModel, Header,
    Proposal, ProposalId, Record, SEAL, Sequence, Statement, Step, Time, Tip, ValidatorSet, Verified,
};

use self::certificates::{Certificates, gives_up};
pub use self::seals::Sealed;
use self::seals::Seals;
use self::tree::{Backing, Node, Stage, Tree};
use crate::budget::PIPELINE_BYTES_MAX;
use crate::mempool::pool::Pool;
use crate::tuning::NEARER_CERTIFICATE_WAIT;
use crate::voting::outbox::Outbox;
use crate::wire::{Position, STRETCH_BATCH_BYTES, STRETCH_PROPOSAL_BYTES, proposal_bytes};
use crate::{Halt, LedgerJob, Output};

/// The ledger keeps an undo record and a tree for each block until its commit, which comes after all the executions that were
/// asked for. No bytes of batches limit those of a proposal that only releases holds, which take about 240 kB.
const EXECUTED_AHEAD_MAX: u64 = 256;

pub struct Chain {
    pub epochs: EpochChain,
    /// The newest certified header.
    pub tip: Header,
    pub tree: Tree,
    pub last_commit: Time,
    /// Set when a proposal may have become ready or committable, and cleared when the core has looked.
    pub stirred: bool,
    /// Since when the next commit has been ready, if it is overlong. A liar can withhold all certificates but a far
    /// one, and every later read of a block pays for its whole commit. So the peers are asked for a nearer one first.
    pub overlong_since: Option<Time>,
    /// Commits beyond this wait, since a peer is being asked for certificates that would make them shorter.
    pub awaits_waypoints_after: Option<Sequence>,
    certificates: Certificates,
    seals: Seals,
    /// What the ledger has executed beyond the anchor, or will have once its jobs are done.
    executing: Vec<ProposalId>,
    /// How many executions the ledger has yet to answer.
    backlog: usize,
    /// Some ready proposal may wait for the backlog to end, since it is on another fork.
    has_postponed: bool,
    /// The proposal of a decision that has yet to be judged, with that decision.
    decision: Option<(ProposalId, Box<Decision>)>,
    /// The proposal of the last decision whose base the log has objected to.
    objected: Option<ProposalId>,
    /// The commit that begins an era, and its ticket, until it is on disk. Members may lie, leave or drop their keys
    /// as soon as anybody acts on it, and its certificate could not be made again without their seals.
    exit: Option<(Arc<Commit>, u64)>,
}

impl Chain {
    pub fn new(now: Time, epochs: EpochChain, tip: Tip) -> Self {
        let (certificates, seals, executing, decision, exit) = Default::default();
        let (tip, tree) = (tip.header, Tree::new(tip.anchor, epochs.current().config.model));
        Self {
            epochs,
            tip,
            tree,
            last_commit: now,
            stirred: false,
            overlong_since: None,
            awaits_waypoints_after: None,
            certificates,
            seals,
            executing,
            backlog: 0,
            has_postponed: false,
            decision,
            objected: None,
            exit,
        }
    }

    pub fn position(&self) -> Position {
        let (epoch, era) = (self.epochs.current().config.number, self.epochs.current().era());
        Position { epoch, sequence: self.tree.anchor.sequence, height: self.tip.height, era }
    }

    /// Whether `header` is the last of the current epoch.
    pub fn ends_epoch(&self, header: &Header) -> bool {
        header.next_epoch.is_some() && header.epoch == self.position().epoch
    }

    /// The newest header once `id` is executed, if it has been.
    pub fn newest_after(&self, id: ProposalId) -> Option<&Header> {
        match self.tree.get(id) {
            Some(node) => node.executed.as_ref().map(|its| &its.newest),
            None => (id == self.tree.anchor.id).then_some(&self.tip),
        }
    }

    pub fn accept(&mut self, now: Time, proposal: Proposal, pool: &mut Pool) {
        if self.is_smuggled(&proposal) {
            self.object_to(&proposal);
        } else if proposal.proposer.index() < self.epochs.current().committee().numbers() {
            self.tree.insert(now, proposal, pool);
            self.stirred = true;
        }
    }

    /// Has the proposal and its ancestors fetched, unless they are here. `backers` have voted for it.
    pub fn want(&mut self, now: Time, id: ProposalId, sequence: Sequence, backers: ValidatorSet) {
        let backing = match self.epochs.current().config.model {
            FaultModel::Crash => Backing::Quorum,
            FaultModel::Byzantine => Backing::Prepared,
        };
        self.tree.want(now, id, sequence, backing, backers);
        self.stirred = true;
    }

    /// The error is a known certificate that contradicts this one.
    pub fn take_certificate(
        &mut self,
        now: Time,
        certificate: &Verified<Certificate>,
    ) -> Result<(), Box<Certificate>> {
        let seal = &certificate.statement;
        if self.certificates.waiting().any(|waiting| gives_up(&waiting.statement, seal)) {
            return Ok(());
        }
        self.forget_certificates_if(|waiting| gives_up(seal, waiting));
        if let Some(rival) = self.certificates.rival_of(seal) {
            return Err(Box::new(rival.clone()));
        }
        self.await_commit(now, certificate);
        Ok(())
    }

    /// Lets go of the uncommitted certificates that a recovery has given up. What they made final is a mere fork again.
    pub fn forget_certificates_if(&mut self, is_given_up: impl Fn(&Statement) -> bool) {
        if self.certificates.waiting().any(|waiting| is_given_up(&waiting.statement)) {
            self.tree.forget_finality();
            self.overlong_since = None;
            for kept in self.certificates.take_waiting().filter(|waiting| !is_given_up(&waiting.statement)) {
                self.await_commit(self.last_commit, &kept);
            }
        }
    }

    fn await_commit(&mut self, now: Time, certificate: &Certificate) {
        let Statement { slot, subject, .. } = certificate.statement;
        if self.tree.is_ahead_in_window(slot.sequence) && self.certificates.add(certificate) {
            let signers = certificate.signatures.iter().map(|(signer, _)| *signer).collect();
            self.tree.want(now, subject, slot.sequence, Backing::Certificate, signers);
            self.stirred = true;
        }
    }

    /// Whether this is the seal of a proposal that is final already, and so could end a commit sooner.
    pub fn is_waypoint(&self, seal: &Statement) -> bool {
        let is_its = |node: &Node| node.is_final() && node.proposal.sequence == seal.slot.sequence;
        seal.slot.kind == SEAL
            && !seal.slot.round.is_decided()
            && self.tree.get(seal.subject).is_some_and(is_its)
    }

    pub fn take_waypoint(&mut self, certificate: Verified<Certificate>) {
        self.certificates.add_waypoint(certificate.into_inner());
    }

    pub fn room_for_waypoints_after(&self, sequence: Sequence) -> usize {
        self.certificates.room_after(sequence)
    }

    pub fn next_certified_after(&self, sequence: Sequence) -> Option<Sequence> {
        self.certificates.next_after(sequence)
    }

    /// Why to stop, now that `rival` certifies a chain without the anchor. Only a decision may do that.
    pub fn halt_for(&self, rival: &Certificate) -> Halt {
        if rival.statement.slot.round.is_decided() {
            let height = self.tip.height;
            let is_kept = matches!(rival.statement.claim, Claim::Block { height: its, .. } if its > height);
            let has_passed = rival.statement.slot.sequence <= self.tree.anchor.sequence;
            // A recovery beyond the anchor may have built on a sealed block in place of an empty proposal. If it has given up
            // the newest block too, that shows once the empty proposals are taken back.
            let newest =
                if self.tip.epoch == self.position().epoch { self.tip.sequence } else { Sequence(0) };
            let may_go_on = is_kept && (has_passed || self.tree.anchor.sequence > newest);
            return if may_go_on { Halt::Overshot { height } } else { Halt::Stranded { height } };
        }
        let certificates = self.certificates.newest_committed().into_iter().chain([rival]).cloned().collect();
        Halt::Fork { epoch: self.position().epoch, certificates }
    }

    /// Logs and executes the proposals that have become ready, and returns them, parents first. Also says
    /// whether any other waits for a signature check.
    pub fn advance(&mut self, now: Time, pool: &mut Pool, outbox: &mut Outbox) -> (Vec<Proposal>, bool) {
        // The log has left the epoch already.
        if self.exit.is_some() {
            return (Vec::new(), false);
        }
        self.shed_forks(pool);
        let (ready, awaits_check) = self.tree.advance(now, pool, false);
        self.log_abandoned(outbox);
        for proposal in &ready {
            let (epoch, batches) = (self.position().epoch, batches_of(proposal, pool));
            outbox.log(Record::Proposal { epoch, proposal: proposal.clone(), batches });
            self.execute(proposal.id(), pool, outbox);
        }
        self.execute_postponed(pool, outbox);
        (ready, awaits_check)
    }

    /// In a crash epoch, a validator must go on refusing the rivals of all that it has sealed.
    fn shed_forks(&mut self, pool: &mut Pool) {
        let is_crash_epoch = self.epochs.current().config.model == FaultModel::Crash;
        let sealed = self.sealed().iter().filter(|_| is_crash_epoch).map(|(id, _)| *id);
        let precious: Vec<_> = sealed.chain(self.decision.as_ref().map(|(closing, _)| *closing)).collect();
        if self.tree.shed(precious.into_iter(), pool) {
            self.seals.forget_settled(&self.tree);
            // One that comes back must be executed again.
            self.executing.retain(|id| self.tree.get(*id).is_some());
        }
    }

    /// Puts back the log's proposals, which had room when they were written. Their batches are checked again,
    /// since a disk is no witness.
    pub fn restore(
        &mut self,
        now: Time,
        logged: Vec<(Proposal, Vec<Batch>)>,
        pool: &mut Pool,
        outbox: &mut Outbox,
    ) {
        for (proposal, batches) in logged {
            let id = proposal.id();
            self.tree.insert(now, proposal, pool);
            self.tree.advance(now, pool, true);
            for batch in Batch::check_all(self.epochs.network(), &batches).into_iter().flatten() {
                let batch_id = batch.id();
                pool.add(now, batch.into_inner(), None);
                pool.get_mut(batch_id).into_iter().for_each(|held| held.checked = true);
            }
            self.tree.advance(now, pool, true);
            if self.tree.is_ready(id) { self.execute(id, pool, outbox) } else { self.tree.abandoned.push(id) }
        }
    }

    /// Lets the log forget what the tree has dropped, or a start would read it back on top of the rest.
    fn log_abandoned(&mut self, outbox: &mut Outbox) {
        if !self.tree.abandoned.is_empty() {
            outbox.log(Record::Abandoned(std::mem::take(&mut self.tree.abandoned)));
        }
    }

    /// Has the ledger execute a proposal that has become ready. It changes forks only for a final one, or while it is idle.
    /// A liar could otherwise have two long forks executed by turns, once for each small proposal.
    fn execute(&mut self, id: ProposalId, pool: &Pool, outbox: &mut Outbox) {
        let newest = self.executing.last().copied().unwrap_or(self.tree.anchor.id);
        let is_due = |node: &Node| node.proposal.parent == newest || node.is_final() || self.backlog == 0;
        match self.tree.get(id).is_some_and(is_due) {
            true => self.steer(id, pool, outbox),
            false => self.has_postponed = true,
        }
    }

    /// Turns to the newest proposal that waits, if the ledger is idle.
    fn execute_postponed(&mut self, pool: &Pool, outbox: &mut Outbox) {
        if self.has_postponed && self.backlog == 0 {
            let waiting = self.tree.ready().filter(|node| node.executed.is_none()).map(|node| &node.proposal);
            match waiting.map(|proposal| (proposal.round, proposal.sequence, proposal.id())).max() {
                Some((.., id)) => self.steer(id, pool, outbox),
                None => self.has_postponed = false,
            }
        }
    }

    /// Has the ledger execute up to `target`, which is ready, undoing another fork if need be. While a certificate waits for
    /// its commit, what lies far beyond it is postponed.
    fn steer(&mut self, target: ProposalId, pool: &Pool, outbox: &mut Outbox) {
        let Self { tree, executing, backlog, certificates, has_postponed, .. } = self;
        let far = Sequence(tree.anchor.sequence.0 + EXECUTED_AHEAD_MAX);
        let horizon = certificates.lowest().map(|lowest| lowest.slot.sequence.max(far));
        let is_too_far = |proposal: &&Proposal| horizon.is_some_and(|horizon| proposal.sequence > horizon);
        let ancestry = || tree.ancestry(target).map(|node| &node.proposal);
        *has_postponed |= ancestry().next().as_ref().is_some_and(is_too_far);
        let depth = |proposal: &Proposal| (proposal.sequence.0 - tree.anchor.sequence.0 - 1) as usize;
        let unexecuted = |proposal: &&Proposal| executing.get(depth(proposal)) != Some(&proposal.id());
        let path: Vec<_> = ancestry().skip_while(is_too_far).take_while(unexecuted).collect();
        let Some(oldest) = path.last() else { return };
        executing.truncate(depth(oldest));
        *backlog += path.len();
        for proposal in path.into_iter().rev().cloned() {
            executing.push(proposal.id());
            outbox
                .push(Output::Ledger(LedgerJob::Execute { batches: batches_of(&proposal, pool), proposal }));
        }
    }

    /// Returns the newest header after the execution, unless nothing was waiting for it.
    pub fn take_execution(&mut self, execution: Arc<Execution>, outbox: &mut Outbox) -> Option<&Header> {
        let id = execution.proposal;
        self.backlog -= 1;
        self.stirred |= self.has_postponed && self.backlog == 0;
        // Its fork may have lost while it was being executed, and a peer may since have offered it again.
        let node = self.tree.get(id).filter(|node| node.stage == Stage::Ready && node.executed.is_none())?;
        let before = self.newest_after(node.proposal.parent)?;
        let newest = execution.headers.last().unwrap_or(before).clone();
        self.stirred |= node.is_final();
        outbox.log(Record::Execution(execution.clone()));
        let claim = self.epochs.current().claim_of(&newest);
        Some(&self.tree.get_mut(id)?.executed.insert(tree::Executed { execution, newest, claim }).newest)
    }

    /// Commits up to the lowest certificate, if its subject has been executed. The batches of the commit
    /// stay pinned, for the caller to settle.
    pub fn commit_next(
        &mut self,
        now: Time,
        pool: &mut Pool,
        outbox: &mut Outbox,
    ) -> Result<Option<Arc<Commit>>, Halt> {
        if self.exit.is_some() {
            let synced = self.exit.take_if(|(_, ticket)| outbox.has_synced(*ticket));
            return Ok(synced.map(|(commit, _)| self.apply(now, commit, pool, outbox)));
        }
        if let Some(rival) = self.tree.final_rival_of_anchor() {
            let certifies = |its: &&Certificate| self.tree.descends(its.statement.subject, rival);
            let newest = self.certificates.waiting().filter(certifies).last();
            let certificate = newest.or(self.certificates.waiting().last());
            return Err(
                certificate.map_or(Halt::Stranded { height: self.tip.height }, |its| self.halt_for(its))
            );
        }
        let Some(Statement { slot, subject, claim }) = self.certificates.lowest() else { return Ok(None) };
        if self.awaits_waypoints_after.is_some_and(|after| slot.sequence > after) {
            return Ok(None);
        }
        let Some(newest) = self.newest_after(subject).cloned() else {
            // It may have been postponed before it was final.
            if self.has_postponed && self.tree.is_ready(subject) {
                self.steer(subject, pool, outbox);
            }
            return Ok(None);
        };
        let has_diverged = claim != self.epochs.current().claim_of(&newest);
        // Retired keys may have made a waypoint, and an epoch must end by the certificate that was followed there.
        if (has_diverged || self.ends_epoch(&newest)) && self.certificates.take_next_waypoint().is_some() {
            return self.commit_next(now, pool, outbox);
        }
        if has_diverged {
            let certified = if let Claim::Block { hash, .. } = claim { hash } else { Digest::ZERO };
            let first = self.tip.height.next().min(newest.height);
            return Err(Halt::Diverged { first, height: newest.height, computed: newest.hash(), certified });
        }
        if self.is_overlong(subject)
            && now - *self.overlong_since.get_or_insert(now) < NEARER_CERTIFICATE_WAIT
        {
            return Ok(None);
        }
        self.overlong_since = None;
        self.steer(subject, pool, outbox);
        let (epoch, steps) = (self.position().epoch, self.steps_to(subject, pool));
        let commit = Arc::new(Commit { epoch, steps, certificate: self.certificates.commit_lowest() });
        outbox.log(Record::Commit(commit.clone()));
        // Old keys are given up once this certificate is known, so it may be impossible to make again.
        if self.is_exit(claim) || commit.handoff().is_some_and(|handoff| handoff.begins_era()) {
            self.exit = Some((commit, outbox.want_sync()));
            return Ok(None);
        }
        Ok(Some(self.apply(now, commit, pool, outbox)))
    }

    /// Whether a commit up to `subject` would be well beyond a full stretch.
    fn is_overlong(&self, subject: ProposalId) -> bool {
        let proposals = || self.tree.ancestry(subject).map(|node| &node.proposal);
        proposals().map(proposal_bytes).sum::<usize>() > STRETCH_PROPOSAL_BYTES * 3 / 2
            || proposals().map(|its| its.batch_bytes()).sum::<usize>()
                > STRETCH_BATCH_BYTES + PIPELINE_BYTES_MAX
    }

    /// Whether a seal with this claim ends a crash epoch before a Byzantine one.
    pub fn is_exit(&self, claim: Claim) -> bool {
        matches!(claim, Claim::Block { needs, .. } if needs > self.epochs.current().config.model)
    }

    /// Acts on a commit that has been logged.
    fn apply(&mut self, now: Time, commit: Arc<Commit>, pool: &mut Pool, outbox: &mut Outbox) -> Arc<Commit> {
        let anchor = commit.steps.last().expect("the subject is beyond the anchor").proposal.anchor();
        let newest = self.newest_after(anchor.id).expect("a commit follows an execution").clone();
        self.executing.drain(..commit.steps.len());
        commit.steps.iter().for_each(|step| drop(self.tree.take(step.proposal.id())));
        outbox.push(Output::Ledger(LedgerJob::Commit(commit.clone())));
        outbox.write_unsynced();
        outbox.push(Output::Committed(commit.clone()));
        (self.tip, self.last_commit, self.decision) = (newest, now, None);
        if let Some(handoff) = commit.handoff() {
            self.epochs.extend(&handoff).expect("its certificate and its claim were checked");
            self.tree.discard_all(pool);
            self.tree = Tree::new(self.epochs.current().origin(), self.epochs.current().config.model);
            (self.certificates, self.seals, self.executing) = Default::default();
        } else {
            self.tree.move_anchor(anchor, pool);
            self.log_abandoned(outbox);
            self.seals.forget_settled(&self.tree);
        }
        commit
    }

    /// `subject` and its ancestors, oldest first.
    fn steps_to(&self, subject: ProposalId, pool: &Pool) -> Vec<Step> {
        let step = |node: &Node| Step {
            proposal: node.proposal.clone(),
            batches: batches_of(&node.proposal, pool),
            execution: node.executed.as_ref().expect("parents are executed first").execution.clone(),
        };
        let mut steps: Vec<_> = self.tree.ancestry(subject).map(step).collect();
        steps.reverse();
        steps
    }
}

fn batches_of(proposal: &Proposal, pool: &Pool) -> Vec<Batch> {
    let held = |batch: &BatchRef| pool.checked(batch.id).expect("a ready proposal's batches are pinned");
    proposal.batches.iter().map(held).cloned().collect()
}
