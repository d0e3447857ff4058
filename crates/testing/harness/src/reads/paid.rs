//! The recent payments, whose status is asked for. Each has a checked receipt, in a block that the replay checks in turn. So
//! the one right answer is known when the question is put.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use rand::{Rng, RngExt};
use switchyard_client::Confirmation;
use switchyard_types::{AccountId, Height, Outcome, Scope, SubmissionId, encode};

/// For so long after its receipt, a payment may be asked about.
const RECENT: Duration = Duration::from_secs(10);
/// All lanes together keep so many. Each makes its room at once, since it would stop while a growing list is copied.
const PAYMENTS_MAX: usize = 1 << 20;

/// Where a submission is in the chain, and what became of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    height: Height,
    index: u32,
    outcomes_hash: u64,
}

impl Status {
    pub fn new(height: Height, index: u32, outcomes: &[Outcome]) -> Self {
        Self {
            height,
            index,
            outcomes_hash: foldhash::quality::FixedState::default().hash_one(encode(&outcomes)),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Payment {
    pub actor: AccountId,
    pub id: SubmissionId,
    status: Status,
    received: Duration,
}

impl Payment {
    pub fn of(received: Duration, receipt: &Confirmation) -> Option<Self> {
        let Scope::Account(actor) = receipt.entry().submission.content.scope() else { return None };
        let status = Status::new(receipt.height(), receipt.index(), receipt.outcomes());
        Some(Self { actor, id: receipt.id(), status, received })
    }

    /// What is wrong with this `answer`, if anything.
    pub fn fault_in(&self, answer: Option<Status>) -> Option<String> {
        let Self { id, status, .. } = *self;
        (answer != Some(status))
            .then(|| format!("{id} has a receipt with {status:?}, and a later read gave {answer:?}"))
    }
}

/// One lane's part of them.
pub struct Paid {
    /// Oldest first.
    payments: VecDeque<Payment>,
    news: Receiver<Payment>,
}

impl Paid {
    pub fn part_of(lanes: usize) -> (Sender<Payment>, Self) {
        let (sender, news) = channel();
        (sender, Self { payments: VecDeque::with_capacity(PAYMENTS_MAX / lanes), news })
    }

    pub fn take_news(&mut self) {
        let Self { payments, news } = self;
        for new in news.try_iter() {
            while payments.pop_front_if(|old| old.received + RECENT < new.received).is_some() {}
            if payments.len() == payments.capacity() {
                payments.pop_front();
            }
            payments.push_back(new);
        }
    }

    pub fn draw(&self, rng: &mut impl Rng) -> Option<Payment> {
        (!self.payments.is_empty()).then(|| self.payments[rng.random_range(0..self.payments.len())])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_status_is_wrong_if_it_differs_from_the_receipt_in_any_way() {
        let (settled, id) = ([Outcome::Settled; 2], SubmissionId([0; 16]));
        let payment = Payment {
            actor: AccountId(0),
            id,
            status: Status::new(Height(5), 3, &settled),
            received: Duration::ZERO,
        };
        assert_eq!(payment.fault_in(Some(Status::new(Height(5), 3, &settled))), None);
        for planted in [
            None,
            Some(Status::new(Height(6), 3, &settled)),
            Some(Status::new(Height(5), 4, &settled)),
            Some(Status::new(Height(5), 3, &settled[..1])),
            Some(Status::new(Height(5), 3, &[Outcome::Settled, Outcome::InsufficientFunds])),
        ] {
            assert!(payment.fault_in(planted).is_some(), "{planted:?}");
        }
    }
}
