//! What each member asks of the next epoch, and how often it may ask.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Outcome, PublicKey, Timestamp, ValidatorId};

/// After a validator's rejoin takes effect, its next is [`Outcome::TooSoon`] for this long. So too for keys.
pub const VALIDATOR_REST_MIN: Duration = Duration::from_secs(5);

/// From version 2 on, a member may do something `burst` times in a row, and earns one more each `period`.
#[derive(Clone, Copy, Debug)]
pub struct Ration {
    pub burst: u32,
    pub period: Duration,
}

impl Ration {
    /// `cleared` is when all that has been drawn will have been earned back.
    fn allows(self, cleared: Timestamp, now: Timestamp) -> bool {
        cleared - now <= self.period * (self.burst - 1)
    }

    fn draw(self, cleared: &mut Timestamp, now: Timestamp) {
        *cleared = now.max(*cleared) + self.period;
    }

    /// Draws one, unless there is none left.
    pub(crate) fn take(self, cleared: &mut Timestamp, now: Timestamp) -> bool {
        self.allows(*cleared, now).then(|| self.draw(cleared, now)).is_some()
    }
}

/// A rejoin costs the others one change of epoch, and nothing that lasts.
pub const REJOINS: Ration = Ration { burst: 24, period: Duration::from_secs(600) };
/// A new key begins an era, whose handoff is in every later receipt.
pub const REKEYS: Ration = Ration { burst: 2, period: Duration::from_secs(24 * 3600) };
/// Every client fetches the roster again after a member has posted its record.
pub const POSTS: Ration = Ration { burst: 24, period: Duration::from_secs(600) };

/// For each member that has drawn on a ration, when it will have earned all of it back.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Debts(BTreeMap<ValidatorId, Timestamp>);

impl Debts {
    pub fn allows(&self, ration: Ration, member: ValidatorId, now: Timestamp) -> bool {
        self.0.get(&member).is_none_or(|cleared| ration.allows(*cleared, now))
    }

    pub fn draw(&mut self, ration: Ration, member: ValidatorId, now: Timestamp) {
        ration.draw(self.0.entry(member).or_default(), now);
    }

    /// For when the key that ran up the debt is replaced, since it may have been a thief's.
    pub fn forgive(&mut self, member: ValidatorId) {
        self.0.remove(&member);
    }
}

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

    pub fn is_under_way(&self, time: Timestamp) -> bool {
        self.waiting.is_some() || time <= self.rests_until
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
