//! A member's approval of a decision, which it gives offline and in so many words.

use std::io::{IsTerminal, stderr, stdin};

use switchyard_client::{Network, read_checkpoint};
use switchyard_motions::Business;
use switchyard_recovery::{require_complete, require_covered};
use switchyard_types::{Decision, Outcome};
use switchyard_user_io::{Failure, Report};

use crate::user::signing::ApproveArgs;

pub fn run(args: ApproveArgs, accepts_risk: bool) -> Result<Report, Failure> {
    let path = args.net.join(Network::CHECKPOINT_FILE);
    args.approve_if::<Decision>(|file, genesis| {
        require_complete(&file.motion)?;
        if path.exists() {
            require_covered(&file.motion, &read_checkpoint(&path, genesis)?, &file.lost.check(genesis)?)?;
        }
        confirm(&file.motion, accepts_risk)
    })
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
