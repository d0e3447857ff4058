//! What each member asks of the next epoch, and how often it may ask.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::*;

/// After a validator's rejoin takes effect, its next is [`Outcome::TooSoon`] for this long. So too for keys.
pub const VALIDATOR_REST_MIN: Duration = Duration::from_secs(5);

/// Something that one validator may want of the next epoch.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Request<T> {
    pub waiting: Option<T>,
    rests_until: Timestamp,
}

impl<T> Request<T> {
    const NONE: Self = Self { waiting: None, rests_until: Timestamp(0) };

    /// Takes the place of the one that is waiting.
    pub fn make(&mut self, value: T, now: Timestamp) -> Outcome {
        if now < self.rests_until {
            return Outcome::TooSoon;
        }
        self.waiting = Some(value);
        Outcome::Settled
    }

    pub fn grant(&mut self, now: Timestamp) -> Option<T> {
        self.waiting.take().inspect(|_| self.rests_until = now + VALIDATOR_REST_MIN)
    }
}

/// The two rest apart, or the thief of a validator's key could rejoin so often that it is never replaced.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Seat {
    pub rejoin: Request<u128>,
    pub key: Request<PublicKey>,
}

impl Seat {
    pub const IDLE: Self = Self { rejoin: Request::NONE, key: Request::NONE };
}
