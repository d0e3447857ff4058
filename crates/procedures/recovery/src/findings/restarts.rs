//! What a decision that is certified still waits for. Validators seal a rollback with the keys of the kept block, and those whose
//! keys it replaces vote only once they are restarted with the new ones.

use switchyard_engine::Phase;
use switchyard_node::survey::View;
use switchyard_types::{Decision, Epoch, FormatVersion, ValidatorId};

use super::Findings;

impl Findings {
    pub fn is_ready_for_payments(&self) -> bool {
        self.has_quorum() && !self.epochs.current().config.awaits_confirmation()
    }

    /// Whether payments cannot go on without validators that run with replaced keys.
    pub fn needs_restarts(&self, decision: &Decision) -> bool {
        let unlisted = self.unlisted();
        let may_vote = |view: &View| {
            !unlisted.contains(&view.validator)
                && (is_named(view, decision) || !matches!(view.engine.phase, Phase::Following { .. }))
        };
        let (voters, Epoch { config, .. }) = (self.those(may_vote), self.epochs.current());
        let suffice = voters.len() >= self.signers.quorum()
            && self.leavers_spared(config.leavers(), voters, config.model) == config.leavers();
        !unlisted.is_empty() && !suffice
    }

    /// The validators that must restart with their new keys, and have yet to save that the decision has readmitted them.
    pub fn unready_for_restart(&self, decision: &Decision) -> Vec<ValidatorId> {
        let unlisted = self.unlisted();
        self.those(|view| {
            // Before version 5 the validator may run release 0.8.0, which does not say.
            self.signers.version >= FormatVersion::V5
                && is_named(view, decision)
                && unlisted.contains(&view.validator)
                && !view.engine.awaits_key
        })
    }

    /// The validators that lack blocks which `decision` keeps, and can copy them only until it has replaced their keys.
    pub fn must_copy_first(&self, decision: &Decision) -> Vec<ValidatorId> {
        let (kept, keys) =
            (decision.base.height.min(self.certified.height), &decision.undone.salvage.validator_keys);
        self.those(|view| {
            !self.has_carried_out(decision)
                && is_named(view, decision)
                && view.engine.height < kept
                && keys.iter().any(|(its, _)| *its == view.validator)
        })
    }

    /// The validators that have yet to see the decision certified. The others take no link with a key that it has replaced.
    pub fn missing_outcome(&self, decision: &Decision) -> Vec<ValidatorId> {
        let lacks_it = |view: &View| is_named(view, decision) && view.engine.height <= decision.base.height;
        self.those(|view| self.has_carried_out(decision) && lacks_it(view))
    }
}

fn is_named(view: &View, decision: &Decision) -> bool {
    decision.starts.contains(&(view.validator, view.engine.start)) && !view.engine.stands_still
}
