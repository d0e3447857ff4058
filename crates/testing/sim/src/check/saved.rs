//! What one machine's disk has confirmed as saved.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_engine::high_water_of;
use switchyard_types::{
    Checkpoint, Claim, EpochNumber, Height, Mark, ProposalId, Record, Recovered, SEAL, Sequence, Statement,
};

use super::Violation;

#[derive(Clone, Default)]
pub(crate) struct Saved {
    checkpoint: Option<Checkpoint>,
    proposals: BTreeMap<ProposalId, (EpochNumber, Sequence)>,
    executions: BTreeSet<ProposalId>,
    height: Height,
    /// A start need not find a proposal that was abandoned after it was last logged,
    forgettable: BTreeSet<ProposalId>,
    /// even if the record that says so has yet to be confirmed.
    pub abandoned: Vec<ProposalId>,
}

impl Saved {
    pub fn mark(&self) -> Mark {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.mark).unwrap_or_default()
    }

    pub fn add(&mut self, record: &Record) {
        match record {
            Record::Proposal { epoch, proposal, .. } => {
                self.proposals.insert(proposal.id(), (*epoch, proposal.sequence));
                self.forgettable.remove(&proposal.id());
            }
            Record::Abandoned(ids) => self.forgettable.extend(self.abandoned.drain(..ids.len())),
            Record::Execution(execution) => {
                self.executions.insert(execution.proposal);
            }
            Record::Checkpoint(checkpoint) => self.checkpoint = Some(checkpoint.clone()),
            Record::Commit(commit) => {
                self.height = commit.headers().last().map_or(self.height, |last| last.height)
            }
            _ => {}
        }
    }

    /// Checks that a start on an unharmed disk found everything.
    pub fn check_recovered(&self, recovered: &Recovered) -> Result<(), Violation> {
        let Recovered { tip, checkpoint, uncertified, .. } = recovered;
        let epoch = recovered.epochs.current().config.number;
        let is_lost = |(id, place): (&ProposalId, &(EpochNumber, Sequence))| {
            *place > (epoch, tip.anchor.sequence)
                && !self.forgettable.contains(id)
                && !self.abandoned.contains(id)
                && uncertified.iter().all(|(found, _)| found.id() != *id)
        };
        let lost = if checkpoint.as_ref().map(|found| found.mark).unwrap_or_default() < self.mark() {
            "a checkpoint"
        } else if tip.header.height < self.height {
            "a commit"
        } else if self.proposals.iter().any(is_lost) {
            "a proposal"
        } else {
            return Ok(());
        };
        Err(Violation::LostWrite { lost })
    }

    /// A start may also find what was written and never confirmed. The validator now relies on that too.
    pub fn adopt(&mut self, recovered: &Recovered) {
        let epoch = recovered.epochs.current().config.number;
        (self.forgettable, self.abandoned) = Default::default();
        self.checkpoint = recovered.checkpoint.clone();
        self.height = recovered.tip.header.height;
        self.proposals = recovered
            .uncertified
            .iter()
            .map(|(proposal, _)| (proposal.id(), (epoch, proposal.sequence)))
            .collect();
    }

    pub fn check_vote(&self, epoch: EpochNumber, statement: &Statement) -> Result<(), Violation> {
        let Statement { slot, subject, claim } = statement;
        let covers = |signed: &Statement| signed.slot.kind == slot.kind && signed.slot >= *slot;
        let is_recorded = |checkpoint: &Checkpoint| {
            checkpoint.mark.epoch > epoch
                || checkpoint.mark.epoch == epoch && high_water_of(checkpoint).iter().any(covers)
        };
        let backs_proposal = matches!(claim, Claim::None | Claim::Panel(_)) && slot.sequence > Sequence(0);
        let missing = if !self.checkpoint.as_ref().is_some_and(is_recorded) {
            "a checkpoint of it"
        } else if backs_proposal && !self.proposals.contains_key(subject) {
            "its proposal"
        } else if slot.kind == SEAL && !self.executions.contains(subject) {
            "its block"
        } else {
            return Ok(());
        };
        Err(Violation::VotedBeforeDurable { statement: Box::new(*statement), missing })
    }
}
