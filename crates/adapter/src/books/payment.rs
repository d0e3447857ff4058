//! What has become of a payment or a hold.

use switchyard_types::*;

use super::booked::Booked;
use super::index::Index;
use crate::caller::Caller;
use crate::problem::Result;
use crate::tag::Tag;

#[derive(Clone, Debug)]
pub struct Payment {
    /// The payer's line.
    pub first: Booked,
    /// The line that has ended its hold.
    pub end: Option<Booked>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Settled {
        amount: u64,
    },
    Held,
    /// `reason` is ISO 20022's code for the `cause`.
    Rejected {
        cause: &'static str,
        reason: [u8; 4],
    },
}

impl From<HoldState> for State {
    fn from(state: HoldState) -> Self {
        match state {
            HoldState::Open => Self::Held,
            HoldState::Accepted { amount } => Self::Settled { amount },
            HoldState::Rejected { reason } => Self::Rejected { cause: "rejected_by_payee", reason },
            HoldState::Expired => Self::Rejected { cause: "expired", reason: *b"AB05" },
        }
    }
}

impl Payment {
    pub fn state(&self) -> State {
        let reason = match self.first.outcome {
            Outcome::Settled => return State::Settled { amount: self.first.line.transfer.amount },
            Outcome::Held => {
                return self.end.as_ref().and_then(Booked::hold_end).map_or(State::Held, State::from);
            }
            Outcome::InsufficientFunds => b"AM04",
            Outcome::UnknownAccount => b"AC03",
            Outcome::Frozen => b"AC06",
            Outcome::WrongCurrency => b"AM03",
            _ => b"MS03",
        };
        State::Rejected { cause: self.first.outcome.name(), reason: *reason }
    }

    /// The line that has decided the state.
    pub fn last(&self) -> &Booked {
        self.end.as_ref().unwrap_or(&self.first)
    }
}

impl Index {
    /// The caller's payment under `key`. A line that met a paused currency leaves its key free, as it would leave a name.
    pub fn payment(&self, caller: &Caller, key: Tag) -> Result<Option<Payment>> {
        let counts =
            |booked: &Booked| caller.lists(booked.line.transfer.from) && booked.outcome != Outcome::Paused;
        self.with_key(key)?.into_iter().find(counts).map(|first| self.complete(first)).transpose()
    }

    pub fn complete(&self, first: Booked) -> Result<Payment> {
        let end = first.placed_hold().map(|(hold, _)| self.end_of(hold)).transpose()?.flatten();
        Ok(Payment { first, end })
    }

    /// How much of what `payer` has paid to `payee` under `tag` has not been returned. None if it has paid nothing.
    pub fn returnable(&self, tag: Tag, payer: AccountId, payee: AccountId) -> Result<Option<u64>> {
        let (mut paid, mut returned) = (0u64, 0u64);
        for booked in self.with_tag(tag)? {
            let (Transfer { from, to, amount, .. }, is_return) =
                (&booked.line.transfer, booked.line.detail.is_return);
            let is_payment = matches!(booked.line.detail.operation, Operation::Pay | Operation::Hold { .. });
            if !is_payment || (*from, *to) != if is_return { (payee, payer) } else { (payer, payee) } {
                continue;
            }
            match (self.complete(booked.clone())?.state(), is_return) {
                (State::Settled { amount }, false) => paid = paid.saturating_add(amount),
                (State::Settled { amount }, true) => returned = returned.saturating_add(amount),
                (State::Held, true) => returned = returned.saturating_add(*amount),
                _ => {}
            }
        }
        Ok((paid > 0).then(|| paid.saturating_sub(returned)))
    }
}
