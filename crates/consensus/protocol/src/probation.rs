//! The one way in which a validator loses faith in something, and regains it.

use std::time::Duration;

use crate::*;

/// Each relapse multiplies the time by this.
const GROWTH: u32 = 4;
const STRIKES_MAX: u32 = 6;
/// One strike is forgotten for each such time without another, once the probation is over.
const FORGIVENESS: Duration = Duration::from_secs(60);

/// A time for which something that has failed is not tried again. It grows with each relapse.
#[derive(Clone, Copy, Debug, Default)]
pub struct Probation {
    since: Time,
    until: Time,
    strikes: u32,
}

impl Probation {
    /// Starts the probation again. It lasts for `first` if no earlier strike is remembered.
    pub fn strike(&mut self, now: Time, first: Duration) {
        let forgiven = (now - self.until).as_secs() / FORGIVENESS.as_secs();
        let strikes = u64::from(self.strikes).saturating_sub(forgiven) as u32;
        let until = self.until.max(now + first * GROWTH.pow(strikes));
        *self = Self { since: now, until, strikes: STRIKES_MAX.min(strikes + 1) };
    }

    /// The same, but it lasts for `longest` at most.
    pub fn strike_up_to(&mut self, now: Time, first: Duration, longest: Duration) {
        self.strike(now, first);
        self.until = self.until.min(now + longest);
    }

    /// For a fault that is seen many times over. While the probation holds, a sighting prolongs it and is no
    /// relapse. It lasts for `longest` at most. True if it did not hold before.
    pub fn sight(&mut self, now: Time, first: Duration, longest: Duration) -> bool {
        let is_new = !self.holds(now);
        if is_new {
            self.strike(now, first);
        }
        (self.since, self.until) = (now, now + longest.min(self.until - self.since));
        is_new
    }

    pub fn holds(&self, now: Time) -> bool {
        now < self.until
    }

    pub fn held_within(&self, now: Time, span: Duration) -> bool {
        self.strikes > 0 && now < self.until + span
    }

    /// Whether it would hold even for a validator that has missed a strike, and counts from a little earlier.
    pub fn surely_holds(&self, now: Time) -> bool {
        self.strikes > 1 && now - self.since < (self.until - self.since) / (2 * GROWTH)
    }

    /// Whether it might hold for a validator that has counted one strike more, or held within `grace`.
    pub fn may_hold(&self, now: Time, grace: Duration) -> bool {
        now - self.since < (self.until - self.since) * GROWTH + grace
    }

    pub fn remaining(&self, now: Time) -> Duration {
        self.until - now
    }
}
