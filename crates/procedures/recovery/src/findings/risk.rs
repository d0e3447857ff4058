//! Whether a decision might undo a receipt.
//!
//! No risk is left only if a quorum has its own disks, and the validators agree on what they have sealed
//! beyond the `proved` block. Under `raft`, they
//! must have sealed nothing there. Four more cases are stricter:
//!
//! - If a validator has sealed the last block before a switch to `raft`, the others may have gone on under `raft`, so that
//!   quorum applies.
//! - On a network that has ever run `raft`, a majority may have recovered unseen. You need `--accept-loss` unless 25
//!   validators have their own disks or their files `epochs`.
//! - Any earlier set of members may have recovered unseen too, so enough of each set must have those.
//! - A machine that was restored whole from an image counts as a liar, so give `--accept-loss` for it. Only such a decision
//!   can be told from an earlier one that kept the same blocks.

use switchyard_engine::{Phase, Turn};
use switchyard_types::{
    Committee, Decision, FaultModel, Frontier, Height, Switch, ValidatorId, ValidatorSet,
};
use switchyard_user_io::Failure;

use super::Findings;

/// What it would take for a decision to undo a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Risk {
    /// More faults than the protocol allows for.
    RuledOut,
    /// A lie by validators that answered from their own disks.
    Liars,
    /// Nothing: so few disks are left that none need have seen a later block, or a receipt shows one.
    Open,
}

impl Findings {
    /// A block with a receipt was sealed by a quorum. So it is kept if every quorum holds an honest validator that has
    /// its own disk, and has sealed nothing that `base` leaves out.
    pub(super) fn risk(&self, base: Frontier) -> Risk {
        let (committee, own_disks) = (self.signers.committee(), self.own_disks());
        let outside_a_quorum = committee.size() - self.least_quorum();
        // Nothing here shows that a lower seal lies under the base. A liar may have named a rival of it.
        let is_kept = |its: Frontier| its == base || its.height <= self.certified.height;
        let witnesses = self
            .those(|view| own_disks.contains(&view.validator) && self.frontier_of(view).is_none_or(is_kept));
        // A sealed block may be the last of a crash epoch, and liars may have had the next.
        let has_no_liars = self.signers.model == FaultModel::Crash && base.height == self.certified.height;
        // An unseen recovery may have gone back into any epoch, and has a sealer only among those who would remember it.
        let attesters = self.those(|view| view.engine.attests || own_disks.contains(&view.validator));
        let is_met = |model| self.epochs.has_every_recovery_met(attesters.iter().copied().collect(), model);
        if own_disks.len() <= outside_a_quorum
            || !is_met(FaultModel::Crash)
            || self.receipt_left_out(base).or(self.lost_block(base)).is_some()
        {
            Risk::Open
        } else if has_no_liars
            || witnesses.len() > outside_a_quorum + committee.liars_max() && is_met(FaultModel::Byzantine)
        {
            Risk::RuledOut
        } else if self.seal_given_up(base).is_some() {
            Risk::Open
        } else {
            Risk::Liars
        }
    }

    /// A disk that went back with its mark is a fault that a crash epoch has no room for. So there it counts
    /// only once its peers or its operator have borne it out.
    pub(super) fn own_disks(&self) -> Vec<ValidatorId> {
        self.those(|view| match view.engine.phase {
            Phase::Voting => true,
            Phase::Recovering { .. } => self.signers.model == FaultModel::Byzantine,
            Phase::Following { .. } => view.engine.follows_intact,
        })
    }

    /// How validators whose frontiers count say that the fault model changes there.
    fn turns(&self) -> impl Iterator<Item = (Frontier, Turn)> {
        self.views.iter().filter_map(|view| self.frontier_of(view).zip(view.engine.turn))
    }

    /// The smallest quorum that may have certified a later block. A sealed block may have ended the epoch, and whoever
    /// sealed a block of the next would show its handoff. So no epoch after that counts.
    fn least_quorum(&self) -> usize {
        let has_turned = self.turns().any(|(_, turn)| turn == Turn::Sealed);
        let (committee, model) =
            (self.signers.committee(), if has_turned { FaultModel::Crash } else { self.signers.model });
        // Only one member can have come or gone, whatever a liar says. A newcomer's seal stands in for a present member's.
        let among_present = |next: ValidatorSet| match next.len() > committee.size() {
            true => Committee::new(committee.size() + 1).quorum(model) - 1,
            false => Committee::new(committee.size().max(2) - 1).quorum(model),
        };
        let sealed =
            self.views.iter().filter_map(|view| self.frontier_of(view).and(view.engine.sealed_members));
        sealed.map(among_present).fold(committee.quorum(model), usize::min)
    }

    /// The stricter of the fault models before and after a decision on `base`.
    pub(super) fn model_after(&self, base: Frontier) -> FaultModel {
        // All that hold the certified block may have sealed beyond it, and then none speaks of it.
        let is_next = |switch: &Switch| {
            switch.model != self.signers.model && switch.height == base.height.next().next()
        };
        let is_turning = self.turns().any(|(frontier, _)| frontier == base)
            || base.height == self.certified.height
                && self.certified.pending_switch.as_ref().is_some_and(is_next);
        if is_turning { FaultModel::Byzantine } else { self.signers.model }
    }

    /// The last block of the lost epochs, unless it is the base itself and no recovery.
    pub(super) fn lost_block(&self, base: Frontier) -> Option<Height> {
        let last = self.lost.last()?.handoffs().last()?;
        (last.header.hash() != base.block || last.recovery().is_some()).then_some(last.header.height)
    }

    pub(super) fn receipt_left_out(&self, base: Frontier) -> Option<Height> {
        self.receipted.iter().filter(|block| block.hash() != base.block).map(|block| block.height).max()
    }

    /// Refuses a decision that might undo a receipt, unless its approvals sign that risk.
    pub fn require_risk_taken(&self, decision: &Decision) -> Result<(), Failure> {
        let way_out = match self.risk(decision.base) {
            Risk::Open if !decision.accepts_loss => {
                "If none can come back, propose a decision with --accept-loss"
            }
            Risk::Liars if !(decision.trusts_answers || decision.accepts_loss) => {
                "If none can come back, propose another decision, which will state that risk"
            }
            _ => return Ok(()),
        };
        let message = format!(
            "payments that have receipts might be undone. Bring back every validator that may have its own disk, and \
             try again. {way_out}\n{}",
            self.describe(decision.base)
        );
        let failure = Failure::not_now("may_lose_receipts", message);
        Err(failure.with("own_disks", self.own_disks()).with("no_answer", self.silent()))
    }

    /// A validator that says that it has sealed the decision may no longer show whether its disk is its own. Only a
    /// receipt counts against the decision then.
    pub fn require_fit_to_send(&self, decision: &Decision) -> Result<(), Failure> {
        let is_under_way = self.frontiers().iter().any(|its| its.proposal == decision.proposal().id());
        match is_under_way && self.receipt_left_out(decision.base).is_none() {
            true => Ok(()),
            false => self.require_risk_taken(decision),
        }
    }

    /// For a decision that has been carried out.
    pub fn require_receipts_kept(&self, decision: &Decision) -> Result<(), Failure> {
        let Some(height) = self.receipt_left_out(decision.base).filter(|_| !decision.accepts_loss) else {
            return Ok(());
        };
        let message = format!(
            "the decision has been carried out, and the chain that validators show lacks block {height}, which your \
             receipt proves. Submit again without --receipt for the checkpoint, and see \"After a rollback\" in \
             docs/operations/recovering.md"
        );
        Err(Failure::refused("given_up", message).with("kept_height", decision.base.height))
    }
}
