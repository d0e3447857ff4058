//! Whether this validator may seal the end of the epoch that the members have decided on.
//!
//! It refuses a decision that would drop a block which it knows to be certified, or has itself sealed, and
//! after sealing one it seals nothing else of the protocol's. So the decision's certificate and a rival's
//! have no honest signer in common, unless that signer has lost its disk in between.

use switchyard_types::*;

use super::Chain;
use crate::Turn;
use crate::mempool::pool::Pool;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("it was drafted without this start of the validator")]
    OtherStart,
    #[error("it ends another epoch than this validator's")]
    OtherEpoch,
    #[error("this validator holds a higher certificate, for block {height}")]
    HigherCertificate { height: Height },
    #[error("this validator has sealed block {height}, which it leaves out")]
    HigherSeal { height: Height },
    #[error("its proposal does not lead to the block that it names")]
    OtherBlock,
    #[error("this validator knows of a recovery that it does not take into account")]
    LaterRecovery,
    #[error("it does not say that it gives up the crash epoch which this validator remembers")]
    CrashEpoch,
    #[error("it does not say that it undoes a change of members which this validator remembers")]
    OtherMembers,
    #[error("it would undo the activation of version {version}, which this validator remembers")]
    LowerVersion { version: FormatVersion },
    #[error(
        "it builds on an earlier decision which undoes more, so that one's drafter must propose the next"
    )]
    GreaterLoss,
}

impl Chain {
    /// `seal` is the highest that this validator has given in this epoch.
    pub fn frontier(&self, seal: Option<Statement>) -> Frontier {
        let anchor = &self.tree.anchor;
        match seal.filter(|seal| self.tree.get(seal.subject).is_some()) {
            Some(Statement { slot, subject, claim: Claim::Block { height, hash, .. } }) => Frontier {
                round: slot.round,
                sequence: slot.sequence,
                proposal: subject,
                height,
                block: hash,
            },
            _ => Frontier {
                round: Round(0),
                sequence: anchor.sequence,
                proposal: anchor.id,
                height: self.tip.height,
                block: self.tip.hash(),
            },
        }
    }

    /// The headers from the block of `frontier` back towards the certified chain.
    pub fn headers_under(&self, frontier: Frontier) -> impl Iterator<Item = &Header> {
        let nodes = std::iter::successors(self.tree.get(frontier.proposal), |node| {
            self.tree.get(node.proposal.parent)
        });
        nodes.filter_map(|node| node.executed.as_ref()).flat_map(|its| its.execution.headers.iter().rev())
    }

    pub fn turn_at(&self, frontier: Frontier) -> Option<Turn> {
        let (newest, model) = (self.newest_after(frontier.proposal)?, self.epochs.current().model);
        if self.ends_epoch(newest) {
            return newest.next_epoch.as_ref().filter(|next| next.model != model).map(|_| Turn::Sealed);
        }
        let is_next = |switch: &Switch| switch.model != model && switch.height == newest.height.next().next();
        newest.pending_switch.as_ref().is_some_and(is_next).then_some(Turn::Next)
    }

    /// A decision's base may itself be an epoch's last block, and lost disks may have voted in the epoch after it.
    /// The decision then first gets that block certified, and goes on to end that next epoch too.
    pub fn follow_up(&self, decision: Verified<Decision>) -> Decision {
        let (decision, epoch) = (decision.into_inner(), self.epochs.current());
        if decision.epoch.next() != epoch.config.number || decision.base.block != self.tip.hash() {
            return decision;
        }
        let base = Frontier { sequence: Sequence(0), proposal: epoch.id, ..decision.base };
        Decision { epoch: epoch.config.number, base, ..decision }
    }

    /// Has the decision's proposal executed, after whatever it builds on has been fetched.
    pub fn take_decision(
        &mut self,
        now: Time,
        decision: &Decision,
        pool: &mut Pool,
    ) -> Result<(), Objection> {
        let (base, anchor, closing) = (decision.base, &self.tree.anchor, decision.proposal());
        if decision.epoch != self.position().epoch {
            return Err(Objection::OtherEpoch);
        }
        if base.sequence <= anchor.sequence && base.proposal != anchor.id {
            return Err(Objection::HigherCertificate { height: self.tip.height });
        }
        self.decision = Some((closing.id(), base));
        self.want(now, closing.id(), closing.sequence, ValidatorSet::default());
        self.accept(now, closing, pool);
        Ok(())
    }

    pub fn is_deciding(&self) -> bool {
        self.decision.is_some()
    }

    /// The verdict on the decision once its proposal is executed: that proposal, with the round to seal it in.
    /// Nobody has proved the base's round, so no seal is given up for it. A fork that the protocol has abandoned
    /// has too few sealers to hold a decision up.
    pub fn judge_decision(&mut self, own: Frontier) -> Option<Result<(ProposalId, Round), Objection>> {
        let (closing, base) = self.decision?;
        let round = self.tree.get(closing).filter(|node| node.executed.is_some())?.proposal.round;
        self.decision = None;
        // Two decisions on one base make the same block.
        let is_same =
            own.round.is_decided() && self.newest_after(closing).is_some_and(|last| last.hash() == own.block);
        let is_kept =
            is_same || own.proposal == self.tree.anchor.id || self.tree.descends(closing, own.proposal);
        let newest = self.newest_after(base.proposal).map(|newest| (newest.height, newest.hash()));
        let sealed = self.tree.get(closing).and_then(|node| node.proposal.loss()?.sealed);
        let is_misstated = |sealed: SealedBlocks| {
            let mut kept = self.headers_under(base).chain([&self.tip]);
            kept.any(|its| matches!(sealed.at(its.height), StandingBlock::Only(hash) if hash != its.hash()))
        };
        Some(match () {
            _ if sealed.is_some_and(is_misstated) => Err(Objection::OtherBlock),
            _ if newest != Some((base.height, base.block)) => Err(Objection::OtherBlock),
            _ if !is_kept => Err(Objection::HigherSeal { height: own.height }),
            _ => Ok((closing, round)),
        })
    }

    /// Says once why a decision cannot be judged, if it builds on this `smuggled` proposal.
    pub(super) fn object_to(&mut self, smuggled: &Proposal) {
        if let Some((closing, _)) = self.decision
            && self.tree.child_of(smuggled.id()).is_some_and(|child| child.proposal.round.is_decided())
            && self.objected.replace(closing) != Some(closing)
        {
            tracing::warn!(objection = %Objection::GreaterLoss, "refusing the members' decision");
        }
    }

    /// Such a proposal ends the epoch, so no leader may slip one in. Only a decision or a certificate brings it. One liar's
    /// word can put it under a decision's base, so its loss must take no more than the members have approved.
    pub(super) fn is_smuggled(&self, proposal: &Proposal) -> bool {
        let is_certified = self.tree.wants.get(&proposal.id()).is_some_and(|want| want.is_final());
        let is_decided =
            self.decision.is_some_and(|(closing, base)| [closing, base.proposal].contains(&proposal.id()));
        let has_decided_child =
            || self.tree.child_of(proposal.id()).is_some_and(|child| child.proposal.round.is_decided());
        let is_approved = |loss: Loss| {
            self.decision.is_some_and(|(closing, _)| {
                let approved = self.tree.get(closing).and_then(|node| node.proposal.loss());
                closing == proposal.id() || approved.is_some_and(|approved| approved.covers(&loss))
            })
        };
        proposal.round.is_decided()
            && !(is_certified
                || (is_decided || has_decided_child()) && proposal.loss().is_none_or(is_approved))
    }
}
