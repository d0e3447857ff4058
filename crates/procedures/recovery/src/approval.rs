//! What a member can check before it approves a decision. It may be offline, so it judges by its checkpoint alone.

use switchyard_types::{Decision, EpochChain, FormatVersion, Knowledge};
use switchyard_user_io::Failure;

/// Refuses a rollback of a version before 5, which thieves of replaced keys could use at any later time, and one whose list of
/// blocks has been cut.
pub fn require_complete(decision: &Decision) -> Result<(), Failure> {
    if !decision.accepts_loss || decision.lists_its_base() {
        return Ok(());
    }
    let message = "nothing was signed: a rollback must name version 5 or a later one, and list the blocks that lead to its base. \
                   Have it proposed again with this release";
    Err(Failure::refused("not_borne_out", message))
}

/// Refuses a decision that leaves out a key, a change of members or a recovery of the `checkpoint`. The drafter has `shown`
/// the chain that it keeps, and those that it gives up.
pub fn require_covered(
    decision: &Decision,
    checkpoint: &EpochChain,
    shown: &[EpochChain],
) -> Result<(), Failure> {
    let refuse = |reason: &dyn std::fmt::Display| {
        let message = format!(
            "nothing was signed, since your checkpoint.json speaks against the decision: {reason}. Have it proposed again \
             with the members' newest checkpoint in --net, and take that one yourself if yours is older"
        );
        Failure::refused("not_borne_out", message)
    };
    // The drafter lists the kept chain last.
    let mut candidates = shown.iter().rev().chain([checkpoint]).map(|its| its.before(decision.epoch));
    let Some(held) = &candidates.find(|its| decision.builds_on(its)) else {
        // A file of release 0.8.0 does not show the chain that it keeps, which may lie ahead of the checkpoint.
        let is_ahead = checkpoint.current().version < FormatVersion::V5
            && checkpoint.current().epoch <= decision.epoch
            && checkpoint.newest_recovery().is_none_or(|its| decision.comes_after(its));
        return if is_ahead { Ok(()) } else { Err(refuse(&"it builds on a chain that it does not show")) };
    };
    let later = shown.iter().filter(|its| its.has_every_era_of(checkpoint));
    let known = later.chain([checkpoint]).collect();
    decision.judge(&Knowledge { held, carried_out: None, known, progress: None }).map_err(|its| refuse(&its))
}
