//! Finds the payment that a request means. Neither a key nor a tag names one alone: callers with different accounts may
//! share a key, any member may use any tag, and a rejected payment may have been made again by hand.

use std::ops::ControlFlow;

use switchyard_types::Outcome;

use super::booked::Booked;
use super::index::{Among, Index};
use super::payment::Payment;
use super::recall::KeyLife;
use crate::problem::{Kind, Result};

#[derive(Debug)]
pub enum Found {
    None,
    One(Payment),
    /// More than one has moved or holds money, or they have different payers. This is the first that is not rejected, if any is.
    Several(Payment),
}

impl FromIterator<Payment> for Found {
    fn from_iter<T: IntoIterator<Item = Payment>>(payments: T) -> Self {
        let mut found = Self::None;
        payments.into_iter().for_each(|next| _ = found.weigh(next));
        found
    }
}

impl Found {
    /// Takes in the `next` payment in the order of the chain. It breaks once no further one can matter.
    fn weigh(&mut self, next: Payment) -> ControlFlow<()> {
        let mut are_several = matches!(self, Self::Several(_));
        let best = match std::mem::replace(self, Self::None).any() {
            // Otherwise the key has been forgotten and used again, so the earlier payment says nothing of this one.
            Some(best) if !next.is_long_after(&best) => {
                are_several |= best.payer() != next.payer() || !best.is_rejected() && !next.is_rejected();
                // A rejection that has been put back on the chain no longer shows its cause.
                let is_reinstated =
                    best.first.outcome == Outcome::LinkedFailed && best.first.line == next.first.line;
                if best.is_rejected() && (!next.is_rejected() || is_reinstated) { next } else { best }
            }
            _ => next,
        };
        let is_final = are_several && !best.is_rejected();
        *self = if are_several { Self::Several(best) } else { Self::One(best) };
        if is_final { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    pub fn best(&self) -> Option<&Payment> {
        match self {
            Self::None => None,
            Self::One(payment) | Self::Several(payment) => Some(payment),
        }
    }

    pub fn any(self) -> Option<Payment> {
        match self {
            Self::None => None,
            Self::One(payment) | Self::Several(payment) => Some(payment),
        }
    }

    pub fn only(self) -> Result<Option<Payment>> {
        match self {
            Self::Several(_) => Err(Kind::Incomplete
                .because("several payments have this key or UETR. Name the payer's account, or list them with /v1/tags")),
            found => Ok(found.any()),
        }
    }
}

impl Index {
    /// The payment whose first line `fits` all that a request names. Its payer's rejected tries give way to it. A line that
    /// met a paused currency counts for nothing, since it leaves its key free, as it would leave a name.
    pub fn resolve(&self, among: Among, fits: impl Fn(&Booked) -> bool) -> Result<Found> {
        let mut found = Found::None;
        let mut weigh = |next| found.weigh(next);
        self.scan(among, |booked| match booked.is_payment() && fits(&booked) {
            true => self.complete(booked).map(&mut weigh),
            false => Ok(ControlFlow::Continue(())),
        })?;
        // A rejection is final, since its caller may have paid under another key.
        if let Among::Sent(key) = among {
            self.undone_rejections(key, KeyLife::WhileIndexed)?
                .into_iter()
                .filter(|its| fits(&its.first))
                .for_each(|its| _ = weigh(its));
        }
        Ok(found)
    }
}
