//! A line of a final block, as the adapter keeps it.

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_client::{Movement, Row};
use switchyard_types::{
    Digest, Height, HoldId, HoldState, Line, LineEffect, Operation, Outcome, SubmissionId, Timestamp,
};

use crate::tag::Tag;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Booked {
    pub height: Height,
    pub time: Timestamp,
    pub index: u32,
    pub id: SubmissionId,
    pub line: Line,
    pub outcome: Outcome,
    /// The id of its hold or its deal.
    pub hold: Option<Digest>,
}

impl From<Row> for Booked {
    fn from(Row { height, time, index, id, line, outcome, hold, .. }: Row) -> Self {
        Self { height, time, index, id, line, outcome, hold }
    }
}

impl From<Movement<'_>> for Booked {
    fn from(Movement { header, index, id, line, outcome, hold }: Movement) -> Self {
        Self { height: header.height, time: header.time, index, id, line: line.to_line(), outcome, hold }
    }
}

impl Booked {
    pub fn row(&self, effect: LineEffect) -> Row {
        let Self { height, time, index, id, line, outcome, hold } = self.clone();
        Row { height, time, index, id, line, outcome, hold, effect, order: None }
    }

    /// Whether it is a payment or a hold that the ledger has decided.
    pub fn is_payment(&self) -> bool {
        matches!(self.line.detail.operation, Operation::Pay | Operation::Hold { .. })
            && self.outcome != Outcome::Paused
    }

    /// Whether it has the digest of a message. That of a return by the JSON route holds only its key.
    pub fn has_message(&self) -> bool {
        let detail = &self.line.detail;
        detail.digest.is_some()
            && !Tag::has_digest(detail, Digest::default())
            && Tag::key_of(detail).is_some()
    }

    /// The hold that it has placed, with its deadline.
    pub fn placed_hold(&self) -> Option<(HoldId, Timestamp)> {
        let Operation::Hold { until } = self.line.detail.operation else { return None };
        self.hold.filter(|_| self.outcome.is_success()).map(|hold| (hold, until))
    }

    /// The state in which it has left a hold, if it has ended one.
    pub fn hold_end(&self) -> Option<HoldState> {
        match self.line.detail.operation {
            _ if !self.outcome.is_success() => None,
            Operation::Accept { .. } => Some(HoldState::Accepted { amount: self.line.transfer.amount }),
            Operation::Reject { reason, .. } => Some(HoldState::Rejected { reason }),
            Operation::Release { .. } => Some(HoldState::Expired),
            _ => None,
        }
    }
}
