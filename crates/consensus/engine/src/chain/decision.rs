//! What this validator's blocks and seals say of the members' decision, for [`Decision::judge`].
//!
//! It refuses a decision that would drop a block which it knows to be certified, or has itself sealed, and
//! after sealing one it seals nothing else of the protocol's. So the decision's certificate and a rival's
//! have no honest signer in common, unless that signer has lost its disk in between.
//!
//! The one exception is a seal that a rollback [gives up by name](Decision::gives_up_seal). That seal is older than the draft,
//! so the members have accepted the loss of its block. The chain cannot go on from that block either: a further one needs a
//! sealer of the rollback, who would have to seal it before the rollback, and so refuse, or after, when it votes no more.

use switchyard_types::{
    Base, Claim, Decision, Frontier, Header, Objection, Progress, Proposal, Rollback, Round,
    SEALED_LISTED_MAX, Sequence, StartId, Statement, Switch, Time, ValidatorId, ValidatorSet, Verified,
};

use super::Chain;
use crate::Turn;
use crate::mempool::pool::Pool;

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
    pub fn take_decision(&mut self, now: Time, decision: Decision, pool: &mut Pool) {
        let closing = decision.proposal();
        self.decision = Some((closing.id(), decision.into()));
        self.want(now, closing.id(), closing.sequence, ValidatorSet::default());
        self.accept(now, closing, pool);
    }

    pub fn is_deciding(&self) -> bool {
        self.decision.is_some()
    }

    pub fn progress(&self, base: Option<Base>) -> Progress {
        Progress { epoch: self.position().epoch, certified: self.frontier(None), base }
    }

    /// The decision once its proposal is executed, and what it builds on. Nobody has proved the base's round, so no seal is
    /// given up for it. A fork that the protocol has abandoned has too few sealers to hold a decision up.
    pub fn executed_decision(
        &mut self,
        process: (ValidatorId, StartId),
        own: Frontier,
    ) -> Option<(Box<Decision>, Base)> {
        let (closing, decision) = self
            .decision
            .take_if(|(closing, _)| self.tree.get(*closing).is_some_and(|node| node.executed.is_some()))?;
        // Two decisions on one base make the same block.
        let is_same =
            own.round.is_decided() && self.newest_after(closing).is_some_and(|last| last.hash() == own.block);
        let is_kept =
            is_same || own.proposal == self.tree.anchor.id || self.tree.descends(closing, own.proposal);
        let newest = self.newest_after(decision.base.proposal)?;
        let kept = self.headers_under(decision.base).take(SEALED_LISTED_MAX).chain([&self.tip]);
        let blocks = kept.map(|header| (header.height, header.hash())).collect();
        // Those that it does not cover were never executed.
        let rollbacks = Vec::new();
        let seal_left_out = (!is_kept && !decision.gives_up_seal(process, &own)).then_some(own.height);
        Some((decision, Base { newest: (newest.height, newest.hash()), blocks, rollbacks, seal_left_out }))
    }

    /// Says once why a decision cannot be judged, if it builds on this `smuggled` proposal.
    pub(super) fn object_to(&mut self, smuggled: &Proposal) {
        if let Some((closing, _)) = self.decision
            && self.tree.child_of(smuggled.id()).is_some_and(|child| child.proposal.round.is_decided())
            && self.objected.replace(closing) != Some(closing)
        {
            tracing::warn!(objection = %Objection::GreaterRollback, "refusing the members' decision");
        }
    }

    /// Such a proposal ends the epoch, so no leader may slip one in. Only a decision or a certificate brings it. One liar's
    /// word can put it under a decision's base, so its rollback must take no more than the members have approved.
    pub(super) fn is_smuggled(&self, proposal: &Proposal) -> bool {
        let is_certified = self.tree.wants.get(&proposal.id()).is_some_and(|want| want.is_final());
        let decision = self.decision.as_ref();
        let is_decided =
            decision.is_some_and(|(closing, its)| [*closing, its.base.proposal].contains(&proposal.id()));
        let has_decided_child =
            || self.tree.child_of(proposal.id()).is_some_and(|child| child.proposal.round.is_decided());
        let is_approved = |rollback: Rollback| {
            decision.is_some_and(|(closing, its)| *closing == proposal.id() || its.may_build_on(&rollback))
        };
        proposal.round.is_decided()
            && !(is_certified
                || (is_decided || has_decided_child()) && proposal.rollback().is_none_or(is_approved))
    }
}
