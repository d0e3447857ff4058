//! The status that a pacs.002 gives a payment or a problem.

pub use switchyard_iso20022::status::*;

use switchyard_iso20022::mention::About;
use switchyard_iso20022::message::Origin;

use crate::books::booked::Booked;
use crate::money::Unit;
use crate::paying::unpaid::{Failure, Fate, Rejection};
use crate::problem::Problem;

const UNREAD: &str =
    "This gives no status of the message's transactions. Any that you have sent before may have been paid.";

#[easy_ext::ext(StatusOf)]
pub impl Status {
    /// Of a payment of the amount `asked`.
    fn of(fate: Fate, asked: u64, unit: Unit) -> Self {
        let (code, amount, reason, note) = match fate {
            Fate::Settled { amount } if amount == asked => ("ACSC", amount, String::new(), None),
            Fate::Settled { amount } => {
                ("ACWC", amount, String::new(), Some("The payee has accepted only this amount."))
            }
            Fate::Held => ("PDNG", asked, String::new(), Some("The amount is held until the payee answers.")),
            Fate::Rejected(unpaid) => {
                let Rejection { cause, reason } = unpaid.into_reason();
                ("RJCT", asked, reason.escape_ascii().to_string(), Some(cause))
            }
        };
        Self {
            code,
            reason,
            notes: Vec::from_iter(note.map(String::from)),
            amount: Some((amount, unit)),
            ..Self::default()
        }
    }

    fn decided_by(self, line: &Booked) -> Self {
        let settled_at = self.code.starts_with("AC").then_some(line.time);
        Self { place: format!("{}/{}", line.height, line.index), settled_at, ..self }
    }

    /// Of a payment's own message that has come to no result.
    fn of_failed_payment(failure: Failure) -> Self {
        let code = if matches!(failure, Failure::Unpaid(_)) { "RJCT" } else { "PDNG" };
        failed(code, failure.into_problem())
    }

    /// No status tells a payee that its hold stays as it was.
    fn of_failed_answer(failure: Failure) -> Self {
        failed(if failure.problem().kind.is_refusal() { "" } else { "PDNG" }, failure.into_problem())
    }

    fn of_failed_enquiry(failure: Failure) -> Self {
        failed("", failure.into_problem())
    }

    /// Of a message whose transactions have not been read. Only one that cannot pay may be called rejected.
    fn of_unread(origin: &Origin, problem: Problem) -> Self {
        if About::of(&origin.name) == About::Unclear || !problem.kind.is_refusal() {
            return Self::of_failed_notice(problem);
        }
        let mut status = failed("", problem);
        status.notes.push(UNREAD.into());
        status
    }

    /// Of a message that moves no money.
    fn of_failed_notice(problem: Problem) -> Self {
        failed(if problem.kind.is_refusal() { "RJCT" } else { "PDNG" }, problem)
    }
}

fn failed(code: &'static str, Problem { kind, message, .. }: Problem) -> Status {
    let notes = vec![format!("{}: {message}", kind.name())];
    Status { code, reason: kind.reason().into(), notes, ..Status::default() }
}
