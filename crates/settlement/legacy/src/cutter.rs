//! Executes one proposal, and cuts it into blocks.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::admission::Admission;
use crate::formats::*;
use crate::governance::Governance;
use crate::memo::Candidate;
use crate::register::Stamp;
use crate::rollbacks;
use crate::state::{State, Version};

/// About how many transfers are decoded, and pulled into the cache, before the first of them is applied.
const LOOKAHEAD_TRANSFERS: usize = 128;
/// After so many motions without approvals, a member's further ones in the block are [`Outcome::TooSoon`].
const VERSION_1_UNAPPROVED_MAX: usize = 4;

struct OpenBlock {
    stamp: Stamp,
    leaves: Leaves,
    transfers: usize,
    /// In version 1, the sender of each motion that lacked its approvals.
    unapproved: Vec<ValidatorId>,
}

impl OpenBlock {
    fn after(parent: &Header, proposal: &Proposal, state: &mut State, keeps_names: bool) -> Self {
        let stamp =
            Stamp { height: parent.height.next(), time: rollbacks::block_time(proposal, parent.time) };
        state.revise(proposal, stamp.time);
        state.forget_ids(stamp.time);
        if !keeps_names {
            state.retire_names(stamp.time);
        }
        Self { stamp, leaves: Leaves::default(), transfers: 0, unapproved: Vec::new() }
    }
}

pub struct Cutter<'a> {
    state: &'a mut State,
    versions: &'a mut VecDeque<Version>,
    proposal: &'a Proposal,
    block: OpenBlock,
    /// No name lapses in the proposal of an upgrade, however long the network was down before it. No older
    /// release can have executed that proposal.
    keeps_names: bool,
    /// An upgrade has been included, so the epoch ends with this proposal.
    upgrading: bool,
    /// The sender of each motion that lacked its approvals.
    unapproved: Vec<ValidatorId>,
    /// The headers whose state roots are taken on trust.
    known: &'a [Header],
    execution: Execution,
}

fn newest(versions: &VecDeque<Version>) -> &Header {
    &versions.back().expect("there is always a version").header
}

impl<'a> Cutter<'a> {
    pub fn new(
        state: &'a mut State,
        versions: &'a mut VecDeque<Version>,
        proposal: &'a Proposal,
        batches: &[Batch],
        known: &'a [Header],
    ) -> Self {
        let is_upgrade =
            |(submission, _): (Submission, _)| matches!(submission.content.action, Action::Upgrade { .. });
        let keeps_names = state.version() == FormatVersion::V1
            && batches.iter().flat_map(Batch::submissions).any(is_upgrade);
        let block = OpenBlock::after(newest(versions), proposal, state, keeps_names);
        let execution = Execution::without_blocks(proposal);
        Self {
            state,
            versions,
            proposal,
            block,
            keeps_names,
            upgrading: false,
            unapproved: Vec::new(),
            known,
            execution,
        }
    }

    /// Makes at least one block.
    pub fn run(mut self, batches: &[Batch]) -> Execution {
        let mut submissions = (0..).zip(batches).flat_map(|(number, batch)| {
            batch.submissions().map(move |(submission, encoding)| (submission, encoding, number))
        });
        while let Some(window) = self.look_ahead(&mut submissions) {
            for candidate in &window {
                self.note_start(candidate.batch);
                let Some(fate) = self.decide(candidate) else {
                    return Execution { batches_used: candidate.batch, ..self.execution };
                };
                self.execution.fates.push(fate);
            }
        }
        self.state.accounts.retire_below(rollbacks::next_account(self.proposal));
        self.close_block(true);
        Execution { batches_used: batches.len() as u32, ..self.execution }
    }

    fn note_start(&mut self, batch: u32) {
        let Execution { headers, fates, outcomes, starts, .. } = &mut self.execution;
        if starts.len() <= batch as usize {
            let entries =
                headers.iter().map(|header| header.entries).sum::<u32>() + self.block.leaves.count();
            let start = BatchStart {
                fates: fates.len() as u32,
                entries,
                outcomes: outcomes.len() as u32,
                may_have_orders: true,
            };
            starts.resize(batch as usize + 1, start);
        }
    }

    /// The next few submissions, if any are left.
    fn look_ahead<'b>(
        &self,
        submissions: &mut impl Iterator<Item = (Submission, &'b [u8], u32)>,
    ) -> Option<Vec<Candidate<'b>>> {
        let mut transfers = 0;
        let window = Candidate::of_all(std::iter::from_fn(|| {
            let next = (transfers < LOOKAHEAD_TRANSFERS).then(|| submissions.next())??;
            transfers += next.0.content.weight();
            Some(next)
        }));
        let State { accounts, ids, .. } = &*self.state;
        accounts.warm(window.iter().flat_map(|candidate| transfers_of(&candidate.submission.content)));
        ids.warm(window.iter().map(|candidate| &candidate.id_key));
        (!window.is_empty()).then_some(window)
    }

    /// None if the epoch ends before the submission.
    fn decide(&mut self, candidate: &Candidate) -> Option<Fate> {
        let admission = match self.state.admit(candidate, self.block.stamp.time) {
            Ok(admission) => admission,
            Err(fate) => return Some(fate),
        };
        if self.block.transfers + candidate.submission.content.weight() > BLOCK_TRANSFERS_MAX {
            self.close_block(false);
            let parent = newest(self.versions);
            if parent.next_epoch.is_some() {
                return None;
            }
            self.block = OpenBlock::after(parent, self.proposal, self.state, self.keeps_names);
        }
        self.include(candidate, admission);
        Some(Fate::Included)
    }

    fn include(&mut self, candidate: &Candidate, admission: Admission) {
        let start = self.execution.outcomes.len();
        match &candidate.submission.content.action {
            Action::Transfers(transfers) => {
                let outcomes = transfers.iter().map(|transfer| self.state.accounts.transfer(transfer));
                self.execution.outcomes.extend(outcomes);
            }
            Action::Member { member, order } => {
                let outcome = self.obey(*member, order);
                self.execution.outcomes.push(outcome);
            }
            Action::Rejoin(rejoin) => {
                let outcome = Arc::make_mut(&mut self.state.governance).rejoin(rejoin, self.block.stamp.time);
                self.execution.outcomes.push(outcome);
            }
            Action::Upgrade { version, .. } => {
                let is_newer = *version > self.state.version();
                self.upgrading |= is_newer;
                self.execution.outcomes.push(if is_newer { Outcome::Settled } else { Outcome::Lapsed });
            }
            _ => unreachable!("an action of a later version is not admitted"),
        }
        let (index, outcomes) = (self.block.transfers as u32, &self.execution.outcomes[start..]);
        self.state.remember(candidate, admission, self.block.stamp, index, outcomes);
        self.block.leaves.push(&candidate.submission, candidate.encoding, index, outcomes);
        self.block.transfers += outcomes.len();
    }

    fn obey(&mut self, member: ValidatorId, order: &MemberOrder) -> Outcome {
        let State { accounts, governance, charter, .. } = self.state;
        let stamp = self.block.stamp;
        match *order {
            MemberOrder::OpenAccount { key } => self.state.open_account(member, key),
            MemberOrder::FreezeAccount { account, frozen } => accounts.freeze(member, account, frozen),
            MemberOrder::RekeyAccount { account, key } => accounts.rekey(member, account, key),
            MemberOrder::RekeyValidator { key, .. } | MemberOrder::RekeyValidatorAlone { key, .. } => {
                Arc::make_mut(governance).rekey(member, key, stamp.time)
            }
            MemberOrder::Switch(ref approved) => {
                let weighed = governance.weigh(&approved.motion, stamp.height, &charter.protocols);
                self.vote_on(member, approved, weighed, Governance::carry)
            }
            MemberOrder::ChangeOperator(ref approved) => {
                let weighed = governance.weigh_operator_change(&approved.motion);
                self.vote_on(member, approved, weighed, Governance::change_operator)
            }
            _ => unreachable!("an order of a later version is not admitted"),
        }
    }

    /// `weighed` is the outcome with enough approvals. Checking them is slow, so from version 2 on it is done
    /// only for a motion that would pass, and a sender that fails it once gets no more checks in the proposal.
    fn vote_on<M: Approvable>(
        &mut self,
        sender: ValidatorId,
        approved: &Approved<M>,
        weighed: Outcome,
        carry: fn(&mut Governance, &M),
    ) -> Outcome {
        let (unapproved, failures_max) = match self.state.version() {
            FormatVersion::V1 => (&mut self.block.unapproved, VERSION_1_UNAPPROVED_MAX),
            _ if weighed != Outcome::Settled => return weighed,
            _ => (&mut self.unapproved, 1),
        };
        if unapproved.iter().filter(|earlier| **earlier == sender).count() == failures_max {
            return Outcome::TooSoon;
        }
        if approved
            .check(Generation::first(&self.state.charter.network), &self.state.operators().into())
            .is_err()
        {
            unapproved.push(sender);
            return Outcome::NotApproved;
        }
        if weighed == Outcome::Settled {
            carry(Arc::make_mut(&mut self.state.governance), &approved.motion);
        }
        weighed
    }

    fn close_block(&mut self, last_of_proposal: bool) {
        let stamp = self.block.stamp;
        let EpochConfig { number: epoch, version, ref protocol, .. } = self.state.governance.epoch;
        let protocol = (version >= FormatVersion::V2).then(|| protocol.clone());
        let parent = newest(self.versions).hash();
        let ends_epoch = self.state.governance.ends_with(stamp, last_of_proposal)
            || last_of_proposal && (self.upgrading || self.proposal.round.is_decided());
        if ends_epoch {
            let ended = self.state.governance.epoch.clone();
            if self.upgrading {
                self.state.upgrade();
            }
            Arc::make_mut(&mut self.state.governance).begin_epoch(&ended, stamp, &parent, self.proposal);
            if let Some(revised) = &mut self.state.added.revision.0 {
                revised.orders.forgive_replaced(&ended.operators, &self.state.governance.epoch.operators);
            }
        }
        let known_root = self.known.get(self.execution.headers.len()).map(|header| header.state_root);
        let undo = Arc::new(self.state.close_block(known_root.is_none()));
        let outline = self.state.outline();
        let (summary, governance) = (outline.summary(), &outline.governance);
        let entries = self.block.leaves.count();
        let tree = std::mem::take(&mut self.block.leaves).into_tree();
        let header = Header {
            height: stamp.height,
            parent,
            epoch,
            time: stamp.time,
            sequence: self.proposal.sequence,
            part: self.execution.headers.len() as u32,
            entries,
            transfers: self.block.transfers as u32,
            entries_root: tree.root(),
            state_root: known_root.unwrap_or_else(|| summary.root()),
            motions: governance.motions,
            pending_switch: governance.pending_switch.clone(),
            epoch_ending: governance.is_ending(),
            protocol,
            generation: None,
            extensions: Extensions::default(),
            next_epoch: ends_epoch.then(|| Box::new(governance.epoch.clone())),
        };
        self.execution.headers.push(header.clone());
        self.execution.trees.push(tree);
        self.versions.push_back(Version { header, outline, undo });
    }
}
