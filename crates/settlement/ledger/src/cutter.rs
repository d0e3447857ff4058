//! Executes one proposal, and cuts it into blocks.

use std::sync::Arc;

use switchyard_types::limits::BLOCK_TRANSFERS_MAX;
use switchyard_types::{
    AccountOrder, Action, Approvable, Approved, BatchStart, CurrencyId, Digest, Electorate, EpochConfig,
    Execution, Extensions, Fate, FormatVersion, Header, MemberApplication, MemberOrder, Outcome, Proposal,
    RegistryOrder, Timestamp, ValidatorId,
};

use crate::admission::Admission;
use crate::entries::Entries;
use crate::hashing::{Decided, Draft, Hasher, Pending};
use crate::holds::OverdueMoney;
use crate::lines::Verdict;
use crate::lookahead::Lookahead;
use crate::prepare::{Candidate, Place, Prepared};
use crate::register::Stamp;
use crate::state::{State, Version};
use crate::versions::Versions;

struct OpenBlock {
    stamp: Stamp,
    entries: Entries,
}

impl OpenBlock {
    /// The roots of a block that `is_known` are taken on trust.
    fn after(
        parent: &Header,
        time: Timestamp,
        state: &mut State,
        prepared: &Prepared,
        is_known: bool,
    ) -> Self {
        let stamp = Stamp { height: parent.height.next(), time };
        state.forget_ids(stamp.time);
        state.forget_holds(stamp.time);
        let has_rows = !is_known && state.registry().institutions().any(|(_, its)| its.is_open());
        Self {
            stamp,
            entries: Entries::with_capacity(prepared.submissions().min(BLOCK_TRANSFERS_MAX), has_rows),
        }
    }
}

pub struct Cutter<'a> {
    state: &'a mut State,
    versions: &'a mut Versions,
    proposal: &'a Proposal,
    prepared: &'a Arc<Prepared>,
    block: OpenBlock,
    /// The sender of each motion that lacked its approvals.
    unapproved: Vec<ValidatorId>,
    /// There is none before version 4.
    overdue_money: Option<OverdueMoney>,
    /// A rollback has given leavers their seats back. Their keys and accounts must not act, so all wait until they have left again.
    completes_a_rollback: bool,
    /// The headers whose roots are taken on trust.
    known: &'a [Header],
    /// Its headers are drafts.
    execution: Execution,
    ended: Vec<(Arc<Hasher>, Arc<Pending>)>,
}

impl<'a> Cutter<'a> {
    pub fn new(
        state: &'a mut State,
        versions: &'a mut Versions,
        (proposal, prepared): (&'a Proposal, &'a Arc<Prepared>),
        known: &'a [Header],
    ) -> Self {
        let parent = &versions.newest().header;
        // So the newest block closes the period up to its own time, and a reader needs no further one. A recovery's block
        // holds no entries.
        let must_rise = state.follows(FormatVersion::V4) && !proposal.round.is_decided();
        let earliest = if must_rise { parent.time.next() } else { parent.time };
        let block = OpenBlock::after(parent, earliest.max(proposal.time), state, prepared, !known.is_empty());
        let mut execution = Execution::without_blocks(proposal);
        execution.fates.reserve_exact(prepared.submissions());
        execution.outcomes.reserve_exact(prepared.transfers());
        execution.starts.reserve_exact(proposal.batches.len());
        Self {
            completes_a_rollback: state.governance.epoch.is_completing_a_rollback(),
            state,
            versions,
            proposal,
            prepared,
            block,
            unapproved: Vec::new(),
            overdue_money: None,
            known,
            execution,
            ended: Vec::new(),
        }
    }

    /// Makes at least one block.
    pub fn run(mut self) -> Decided {
        self.execution.batches_used = self.cut();
        Decided { execution: self.execution, blocks: self.ended }
    }

    /// Returns how many batches it has executed whole.
    fn cut(&mut self) -> u32 {
        let since = self.versions.newest().header.time;
        if self.state.follows(FormatVersion::V4) && !self.proposal.batches.is_empty() {
            self.overdue_money = self.state.overdue_money(since, self.block.stamp.time);
        }
        for (number, window) in (0..).zip(&self.prepared.windows) {
            let (mut records, mut lookahead) = (&window.records[..], Lookahead::default());
            for (place, candidate) in (0..).zip(window.warm_candidates()) {
                lookahead.advance(window, self.state, place as usize, candidate.line_count());
                self.note_start(candidate);
                let Some(fate) = self.decide((number, place), candidate, records) else {
                    return candidate.batch;
                };
                self.execution.fates.push(fate);
                records = &records[candidate.operation_count()..];
            }
        }
        if let Some(rollback) = self.proposal.rollback() {
            self.state.accounts.retire_below(rollback.next_account);
            self.state.pause_currencies();
            self.state.keep_orders(&rollback.salvage);
        }
        // A recovery's block holds no entries.
        if self.proposal.round.is_decided() || self.release_overdue(since).is_some() {
            self.close_block(true);
        }
        self.proposal.batches.len() as u32
    }

    /// None if the epoch ends before the last release.
    fn release_overdue(&mut self, since: Timestamp) -> Option<()> {
        for overdue in self.state.overdue(since, self.block.stamp.time) {
            if let Some(mut release) = overdue.release {
                self.make_room(1)?;
                if self.state.follows(FormatVersion::V6) {
                    // It follows from the random id of every submission so far, and no institution sees them all.
                    release = release.salted(&self.versions.newest().outline.ids.chain);
                }
                let submission = release.submission(self.block.stamp.time, self.state.generation());
                let line = submission.content.lines().next().expect("a release has a line");
                self.state.settle(line, Ok(Outcome::Released));
                self.block.entries.note_owners(
                    &submission.content,
                    &[Outcome::Released],
                    &self.state.accounts,
                );
                self.block.entries.release(submission);
                self.execution.releases.push(release);
            }
            self.state.expire(&overdue, self.block.stamp);
        }
        Some(())
    }

    fn note_start(&mut self, candidate @ &Candidate { batch, .. }: &Candidate) {
        let Execution { headers, fates, outcomes, starts, .. } = &mut self.execution;
        if starts.len() <= batch as usize {
            let entries =
                headers.iter().map(|header| header.entries).sum::<u32>() + self.block.entries.count();
            let (fates, outcomes) = (fates.len() as u32, outcomes.len() as u32);
            starts
                .resize(batch as usize + 1, BatchStart { fates, entries, outcomes, may_have_orders: false });
        }
        starts[batch as usize].may_have_orders |= candidate.line_count() == 0;
    }

    /// None if the epoch ends before the submission.
    fn decide(&mut self, place: Place, candidate: &Candidate, records: &[Option<Digest>]) -> Option<Fate> {
        let admission = match self.state.admit(candidate, self.block.stamp.time) {
            Ok(admission) => admission,
            Err(fate) => return Some(fate),
        };
        let content = &candidate.submission.content;
        if self.completes_a_rollback && !matches!(content.action, Action::Rejoin(_) | Action::Upgrade { .. })
        {
            return Some(Fate::Full);
        }
        if self.overdue_money.as_ref().is_some_and(|money| self.state.needs_overdue_money(content, money)) {
            return Some(Fate::Full);
        }
        self.make_room(content.weight())?;
        self.include(place, candidate, records, admission);
        Some(Fate::Included)
    }

    /// Cuts the block unless it has so many free places. None if that ends the epoch.
    fn make_room(&mut self, weight: usize) -> Option<()> {
        if self.block.entries.transfers() + weight > BLOCK_TRANSFERS_MAX {
            self.close_block(false);
            let parent = &self.versions.newest().header;
            if parent.next_epoch.is_some() {
                return None;
            }
            let is_known = self.ended.len() < self.known.len();
            self.block = OpenBlock::after(parent, parent.time, self.state, self.prepared, is_known);
        }
        Some(())
    }

    fn include(
        &mut self,
        place: Place,
        candidate: &Candidate,
        records: &[Option<Digest>],
        admission: Admission,
    ) {
        let start = self.execution.outcomes.len();
        match &candidate.submission.content.action {
            Action::Transfers(_) | Action::Lines(_) => {
                self.state.execute_lines(
                    &candidate.submission.content,
                    records,
                    self.block.stamp,
                    &mut self.execution.outcomes,
                );
            }
            Action::Account { account, order } => {
                let (Ok(outcome) | Err(outcome)) = match order {
                    AccountOrder::RaiseFence { number } => {
                        let place = (self.block.stamp, self.block.entries.transfers() as u32);
                        self.state.raise_fence(*account, *number, place)
                    }
                    AccountOrder::ResumeCurrency => self.state.resume_currency(*account),
                };
                self.execution.outcomes.push(outcome);
            }
            Action::Member { member, order } => {
                let (Ok(outcome) | Err(outcome)) = self.obey(*member, order);
                self.execution.outcomes.push(outcome);
            }
            Action::Rejoin(rejoin) => {
                let outcome = Arc::make_mut(&mut self.state.governance).rejoin(rejoin, self.block.stamp.time);
                self.execution.outcomes.push(outcome);
            }
            Action::Import { member, step } => {
                self.execution.outcomes.push(self.state.take_import_step(*member, step))
            }
            Action::Upgrade { validator, version } => {
                let outcome =
                    self.state.governance_mut().announce(*validator, *version, self.block.stamp.time);
                self.execution.outcomes.push(outcome);
            }
        }
        let (index, outcomes) = (self.block.entries.transfers() as u32, &self.execution.outcomes[start..]);
        self.state.remember(candidate, admission, self.block.stamp, index, outcomes);
        self.block.entries.note_owners(&candidate.submission.content, outcomes, &self.state.accounts);
        self.block.entries.include(place, outcomes);
    }

    fn obey(&mut self, member: ValidatorId, order: &MemberOrder) -> Verdict {
        let (state, stamp) = (&mut *self.state, self.block.stamp);
        Ok(match *order {
            _ if *order == MemberOrder::RESUME && state.follows(FormatVersion::V5) => {
                state.resume_member(member)?
            }
            MemberOrder::OpenAccount { key } => {
                state.open_accounts((member, key, CurrencyId(0)), 1, stamp.time)?
            }
            MemberOrder::OpenAccounts { key, currency, count } => {
                state.open_accounts((member, key, currency), count, stamp.time)?
            }
            MemberOrder::FreezeAccount { account, frozen } => {
                state.freeze_account(member, account, frozen)?
            }
            MemberOrder::RekeyAccount { account, key } => {
                state.rekey_account(member, account, key, (stamp, self.block.entries.transfers() as u32))?
            }
            MemberOrder::RekeyValidator { key, .. } => state.governance_mut().rekey(member, key, stamp.time),
            MemberOrder::RekeyValidatorAlone { key, .. } => {
                state.governance_mut().rekey_alone(member, key, stamp.time)
            }
            MemberOrder::Switch(ref approved) => {
                let weighed = state.governance.weigh(&approved.motion, stamp.height);
                self.vote_on(member, approved, weighed, |state, motion| state.governance_mut().carry(motion))
            }
            MemberOrder::ChangeOperator(ref approved) => {
                let weighed = state.governance.weigh_operator_change(&approved.motion);
                self.vote_on(member, approved, weighed, |state, motion| {
                    state.governance_mut().change_operator(motion)
                })
            }
            MemberOrder::Activate(ref approved) => {
                let weighed = state.governance.weigh_activation(&approved.motion);
                self.vote_on(member, approved, weighed, |state, motion| {
                    state.governance_mut().carry_activation(motion, stamp.time)
                })
            }
            MemberOrder::ImportNames(ref approved) => {
                let weighed = state.weigh_import(&approved.motion);
                self.vote_on(member, approved, weighed, State::approve_import)
            }
            MemberOrder::ChangeMembers(ref approved) => {
                let weighed = state.weigh_membership(&approved.motion);
                let is_forged =
                    |application: &MemberApplication| !application.is_signed_for(&state.charter.network);
                if weighed.is_success()
                    && !self.unapproved.contains(&member)
                    && approved.motion.application().is_some_and(is_forged)
                {
                    self.unapproved.push(member);
                    return Err(Outcome::NotApproved);
                }
                self.vote_on(member, approved, weighed, |state, motion| {
                    state.governance_mut().carry_membership(motion)
                })
            }
            MemberOrder::PostContact(ref contact) => state.post_contact(member, contact, stamp.time)?,
            MemberOrder::Registry(_) if !state.follows(FormatVersion::V5) => Outcome::Lapsed,
            MemberOrder::Registry(ref order) => match &**order {
                RegistryOrder::Move(approved) => {
                    let weighed = state.weigh_registry_motion(&approved.motion)?;
                    self.vote_on(member, approved, weighed, State::carry_registry_motion)
                }
                order => state.obey_registry_order(member, order, stamp)?,
            },
            MemberOrder::SetCurrency(ref approved) => {
                let weighed = state.weigh_currency(&approved.motion)?;
                let index = self.block.entries.transfers() as u32;
                self.vote_on(member, approved, weighed, |state, motion| {
                    state.set_currency(motion, stamp, index)
                })
            }
        })
    }

    /// `weighed` is the outcome with enough approvals. Checking them is slow, so it is done
    /// only for a motion that would pass, and a sender that fails it once gets no more checks in the proposal.
    fn vote_on<M: Approvable>(
        &mut self,
        sender: ValidatorId,
        approved: &Approved<M>,
        weighed: Outcome,
        carry: impl FnOnce(&mut State, &M),
    ) -> Outcome {
        if !weighed.is_success() {
            return weighed;
        }
        if self.unapproved.contains(&sender) {
            return Outcome::TooSoon;
        }
        let members =
            Electorate::new(&self.state.governance.epoch.operators, self.state.committee().retired());
        crate::work::count(approved.approvals.len() * crate::work::SIGNATURE_STEPS);
        if approved.check(self.state.generation(), &members).is_err() {
            self.unapproved.push(sender);
            return Outcome::NotApproved;
        }
        carry(self.state, &approved.motion);
        weighed
    }

    fn close_block(&mut self, last_of_proposal: bool) {
        let stamp = self.block.stamp;
        let EpochConfig { number: epoch, generation, ref protocol, .. } = self.state.governance.epoch;
        let protocol = Some(protocol.clone());
        let ends_epoch = self.state.governance.ends_with(stamp, last_of_proposal)
            || last_of_proposal && self.proposal.round.is_decided();
        if ends_epoch {
            let (ended, parent) =
                (self.state.governance.epoch.clone(), self.versions.complete().header.hash());
            if let Some(change) =
                self.state.governance_mut().begin_epoch(&ended, stamp, &parent, self.proposal)
            {
                self.state.amend_roster(|roster| roster.record(change, stamp.height));
            }
            self.state
                .added
                .orders
                .forgive_replaced(&ended.operators, &self.state.governance.epoch.operators);
        }
        let known = self.known.get(self.ended.len()).map(|its| (its.entries_root, its.state_root));
        let (undo, changes) = self.state.end_block(known.is_none());
        let (entries, outline) =
            (std::mem::take(&mut self.block.entries), self.state.outline_without_roots());
        let governance = &outline.governance;
        let mut header = Header {
            height: stamp.height,
            parent: Digest::ZERO,
            epoch,
            time: stamp.time,
            sequence: self.proposal.sequence,
            part: self.execution.headers.len() as u32,
            entries: entries.count(),
            transfers: entries.transfers() as u32,
            entries_root: Digest::ZERO,
            state_root: Digest::ZERO,
            motions: governance.motions,
            pending_switch: governance.pending_switch.clone(),
            epoch_ending: governance.is_ending(),
            protocol,
            generation,
            extensions: Extensions::default(),
            next_epoch: ends_epoch.then(|| Box::new(governance.epoch.clone())),
        };
        header.set_rollout(&governance.rollout);
        header.set_roster(&outline.added.members.mark);
        header.set_registry(&outline.added.members.registry_mark);
        header.note_institutions(&outline.added.members.registry);
        if let Some(mark) = self.known.get(self.ended.len()).and_then(Header::rows) {
            header.set_rows(&mark);
        }
        header.set_suspended(&self.state.suspended());
        if let Some(deadline) = self.state.holds.next_deadline() {
            header.set_due(deadline);
        }
        self.execution.headers.push(header.clone());
        let (version, proposal) = (Version::draft(header, outline, Arc::new(undo)), self.prepared.clone());
        self.ended.push(self.versions.push(Draft { version, changes, entries, proposal, known }));
    }
}
