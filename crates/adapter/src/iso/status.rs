//! The status that a pacs.002 gives a payment or a problem.

pub use switchyard_iso20022::status::*;

use crate::books::booked::Booked;
use crate::books::payment::State;
use crate::money::Unit;
use crate::problem::Problem;

#[easy_ext::ext(StatusOf)]
pub impl Status {
    /// Of a payment of the amount `asked`.
    fn of(state: State, asked: u64, unit: Unit) -> Self {
        let (code, amount, reason, note) = match state {
            State::Settled { amount } if amount == asked => ("ACSC", amount, String::new(), None),
            State::Settled { amount } => {
                ("ACWC", amount, String::new(), Some("The payee has accepted only this amount."))
            }
            State::Held => {
                ("PDNG", asked, String::new(), Some("The amount is held until the payee answers."))
            }
            State::Rejected { cause, reason } => {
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
    fn of_unpaid(problem: Problem) -> Self {
        Self {
            code: if problem.kind.is_refusal() { "RJCT" } else { "PDNG" },
            ..Self::of_failed_request(problem)
        }
    }

    fn of_failed_request(Problem { kind, message, .. }: Problem) -> Self {
        Self {
            reason: kind.reason().into(),
            notes: vec![format!("{}: {message}", kind.name())],
            ..Self::default()
        }
    }
}
