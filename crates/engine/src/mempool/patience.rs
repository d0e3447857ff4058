//! How long a poor leader is put up with.

use std::time::Duration;

use switchyard_types::Time;

const LENGTH_MAX: Duration = Duration::from_secs(3600);

/// Grows each time that it runs out, so that a fault which no leader can mend costs few changes of leader.
pub struct Patience {
    length: Duration,
    growth: u32,
    tried_since: Option<Time>,
}

impl Patience {
    pub fn new(length: Duration, growth: u32) -> Self {
        Self { length, growth, tried_since: None }
    }

    /// Whether it has been `tried` without a break for its whole length.
    pub fn runs_out(&mut self, now: Time, tried: bool) -> bool {
        self.tried_since = tried.then(|| self.tried_since.unwrap_or(now));
        self.tried_since.is_some_and(|since| now - since > self.length)
    }

    /// For a new leader.
    pub fn start_again(&mut self, now: Time) {
        if self.tried_since.take().is_some_and(|since| now - since > self.length) {
            self.length = LENGTH_MAX.min(self.length * self.growth);
        }
    }
}

/// Whether a leader's distance counts against it.
pub struct Placement {
    pub remote: Patience,
    betrayed_until: Time,
}

impl Placement {
    pub fn new() -> Self {
        Self { remote: Patience::new(Duration::from_secs(3), 4), betrayed_until: Time(0) }
    }

    /// For a leader that was in touch, and lied or would not lead.
    pub fn note_betrayal(&mut self, now: Time) {
        self.betrayed_until = now + Duration::from_secs(60);
    }

    /// Any liar can claim to be central, so a search for a central leader would find liar after liar.
    pub fn is_betrayed(&self, now: Time) -> bool {
        now < self.betrayed_until
    }
}
