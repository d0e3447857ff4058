//! A member's approval of a decision. It works offline, so it judges by the member's checkpoint alone.

use std::io::{IsTerminal, stderr, stdin};

use switchyard_client::{Network, read_checkpoint};
use switchyard_types::*;

use crate::failure::Failure;
use crate::report::Report;
use crate::user::motion_file::{ApproveArgs, Business, MotionFile};

pub fn run(args: ApproveArgs, accepts_risk: bool) -> Result<Report, Failure> {
    let path = args.net.join(Network::CHECKPOINT_FILE);
    MotionFile::<Decision>::approve_if(args, |file, genesis| {
        if path.exists() {
            require_covered(&file.motion, &read_checkpoint(&path, genesis)?, &file.lost.check(genesis)?)?;
        }
        confirm(&file.motion, accepts_risk)
    })
}

/// Refuses a decision that leaves out a key, a change of members or a recovery of the `checkpoint`. The drafter has `shown`
/// the chain that it keeps, and those that it gives up.
fn require_covered(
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

/// Tells a member what it risks, and has it take that risk in so many words.
fn confirm(decision: &Decision, accepts_risk: bool) -> Result<(), Failure> {
    note!("You are about to approve the motion to {}.", decision.describe());
    if decision.accepts_loss {
        // An approver may be offline, and so cannot know whether the validators bear that number out.
        let next = decision.undone.next_account;
        note!("numbers     approve only if every account number that you were ever given is below {next}");
    }
    if accepts_risk || !(decision.accepts_loss || decision.trusts_answers) {
        return Ok(());
    }
    if !(stdin().is_terminal() && stderr().is_terminal()) {
        let message = "nothing was signed: the decision may undo payments that have receipts, and there is no terminal to \
                       ask at. `recover show` says how great that risk is. Give --accept-risk to take it";
        return Err(Failure::input("usage", message));
    }
    note!("`recover show` says how great that risk is. Type yes to take it:");
    match stdin().lines().next() {
        Some(Ok(answer)) if answer.trim().eq_ignore_ascii_case("yes") => Ok(()),
        _ => Err(Failure::refused(Outcome::NotApproved.name(), "nothing was signed")),
    }
}
