//! Finds the payment that a request means. Neither a key nor a tag names one alone: callers with different accounts may
//! share a key, any member may use any tag, and a rejected payment may have been made again by hand.

use std::ops::ControlFlow;

use super::booked::Booked;
use super::index::{Among, Index};
use super::payment::Payment;
use crate::config::HISTORY;
use crate::problem::{Kind, Result};

#[derive(Debug)]
pub enum Found {
    None,
    One(Payment),
    /// More than one has moved or holds money, or they have different payers. This is the first that is not rejected, if any is.
    Several(Payment),
}

impl Found {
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
        let (mut best, mut are_several) = (None::<Payment>, false);
        let mut weigh = |next: Payment| {
            let Some(best) = &mut best else {
                best = Some(next);
                return ControlFlow::Continue(());
            };
            // The key has been forgotten and used again, so the earlier payment says nothing of this one.
            if best.first.line.transfer.from == next.first.line.transfer.from
                && next.first.time > best.last().time + HISTORY
            {
                *best = next;
                return ControlFlow::Continue(());
            }
            are_several |= best.first.line.transfer.from != next.first.line.transfer.from
                || !best.is_rejected() && !next.is_rejected();
            if best.is_rejected() && !next.is_rejected() {
                *best = next;
            }
            if are_several && !best.is_rejected() {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        self.scan(among, |booked| match booked.is_payment() && fits(&booked) {
            true => self.complete(booked).map(&mut weigh),
            false => Ok(ControlFlow::Continue(())),
        })?;
        // A rejection is final, since its caller may have paid under another key.
        if let Among::Sent(key) = among {
            self.undone_rejections(key)?
                .into_iter()
                .filter(|its| fits(&its.first))
                .for_each(|its| _ = weigh(its));
        }
        Ok(best.map_or(Found::None, if are_several { Found::Several } else { Found::One }))
    }
}
