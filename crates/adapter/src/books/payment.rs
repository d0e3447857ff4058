//! What has become of a payment or a hold.

use std::collections::HashSet;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{AccountId, HoldState, Outcome, Transfer};

use super::booked::Booked;
use super::index::{Among, Index};
use super::recall::KeyLife;
use crate::config::HISTORY;
use crate::problem::Result;
use crate::tag::Tag;

/// ISO 20022's code for a payee that has not answered in time.
pub const EXPIRED: [u8; 4] = *b"AB05";

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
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
            HoldState::Expired => Self::Rejected { cause: "expired", reason: EXPIRED },
        }
    }
}

impl State {
    /// Of a line for this `amount`, by its `outcome` alone.
    pub fn of(outcome: Outcome, amount: u64) -> Self {
        let reason = match outcome {
            Outcome::Settled => return Self::Settled { amount },
            Outcome::Held => return Self::Held,
            Outcome::InsufficientFunds => b"AM04",
            Outcome::UnknownAccount => b"AC03",
            Outcome::Frozen => b"AC06",
            Outcome::WrongCurrency => b"AM03",
            _ => b"MS03",
        };
        Self::Rejected { cause: outcome.name(), reason: *reason }
    }
}

impl Payment {
    pub fn state(&self) -> State {
        match State::of(self.first.outcome, self.first.line.transfer.amount) {
            State::Held => self.end.as_ref().and_then(Booked::hold_end).map_or(State::Held, State::from),
            state => state,
        }
    }

    pub fn is_settled(&self) -> bool {
        matches!(self.state(), State::Settled { .. })
    }

    pub fn is_rejected(&self) -> bool {
        matches!(self.state(), State::Rejected { .. })
    }

    pub fn payer(&self) -> AccountId {
        self.first.line.transfer.from
    }

    /// Whether an adapter may have forgotten its payer's `earlier` payment by the time of this one.
    pub fn is_long_after(&self, earlier: &Self) -> bool {
        self.payer() == earlier.payer() && self.first.time > earlier.last().time + HISTORY
    }

    /// The line that has decided the state.
    pub fn last(&self) -> &Booked {
        self.end.as_ref().unwrap_or(&self.first)
    }
}

impl Index {
    pub fn complete(&self, first: Booked) -> Result<Payment> {
        let end = first.placed_hold().map(|(hold, _)| self.end_of(hold)).transpose()?.flatten();
        Ok(Payment { first, end })
    }

    /// As [`Self::complete`], for a line that may be that of a rejection which a rollback has undone. Its hold's end is then no longer
    /// among the lines.
    pub fn payment_of(&self, first: Booked) -> Result<Payment> {
        let key = Tag::key_of(&first.line.detail);
        let undone = key.map(|key| self.undone_rejections(key, KeyLife::WhileIndexed)).transpose()?;
        match undone.into_iter().flatten().find(|its| its.first == first) {
            // A second rollback can bring the line back.
            Some(remembered) if self.line_at(first.height, first.index)?.as_ref() != Some(&first) => {
                Ok(remembered)
            }
            _ => self.complete(first),
        }
    }

    /// How much of what `payer` has paid to `payee` under `tag` has not been returned. None if it has paid nothing.
    /// A return counts only against what was paid before it, since its own original may be older than the index.
    ///
    /// A pacs.004 goes between the banks' present accounts. So one that the member has sent, and that has no original between
    /// its own two accounts, counts against any, unless it is among those known to return `others`.
    pub fn returnable(
        &self,
        tag: Tag,
        payer: AccountId,
        payee: AccountId,
        others: &[Booked],
    ) -> Result<Option<u64>> {
        let (mut left, mut paid) = (None::<u64>, HashSet::new());
        self.scan(Among::Tagged(tag), |booked| {
            let (&Transfer { from, to, amount, .. }, is_return) =
                (&booked.line.transfer, booked.line.detail.is_return);
            let Some(key) = Tag::key_of(&booked.line.detail).or(Some(tag)).filter(|_| booked.is_payment())
            else {
                return Ok(ControlFlow::Continue(()));
            };
            let accounts = if is_return { (to, from) } else { (from, to) };
            if !is_return && !paid.contains(&accounts) && !self.complete(booked.clone())?.is_rejected() {
                paid.insert(accounts);
            }
            let is_stray =
                is_return && booked.has_message() && !paid.contains(&accounts) && !others.contains(&booked);
            if accounts == (payer, payee) || is_stray && self.with_key(key)?.contains(&booked) {
                left = match (self.complete(booked)?.state(), is_return) {
                    (State::Settled { amount }, false) => Some(left.unwrap_or(0).saturating_add(amount)),
                    (State::Settled { amount }, true) => left.map(|left| left.saturating_sub(amount)),
                    (State::Held, true) => left.map(|left| left.saturating_sub(amount)),
                    _ => left,
                };
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(left)
    }
}
