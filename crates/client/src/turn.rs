//! A liar may stream true data as slowly as it likes, so each source of a stream has only a turn.

use std::time::Duration;

use crate::line::TRICKLE_MAX;

/// A turn ends once a stream has kept its reader waiting this long, beyond what a slow line would explain. It ends
/// after [`TRICKLE_MAX`] in any case.
const IDLING_MAX: Duration = Duration::from_secs(2);
const SLOW_LINE_BYTES_PER_SECOND: f64 = 16_000.0;

#[derive(Default)]
pub(crate) struct Turn {
    waited: Duration,
    idled: Duration,
}

impl Turn {
    pub fn goes_on(&self) -> bool {
        self.idled < IDLING_MAX && self.waited < TRICKLE_MAX
    }

    pub fn count_wait(&mut self, waited: Duration, bytes: usize) {
        let explained = Duration::from_secs_f64(bytes as f64 / SLOW_LINE_BYTES_PER_SECOND);
        self.waited += waited;
        self.idled += waited.saturating_sub(explained);
    }
}
