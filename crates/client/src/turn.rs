//! A liar may stream true data as slowly as it likes, so each source of a stream has only a turn.

use std::time::Duration;

use crate::connection::TRICKLE_MAX;

/// A turn ends once a stream has kept its reader waiting this long, beyond what a slow uplink would explain. It ends
/// after [`TRICKLE_MAX`] in any case.
const IDLING_MAX: Duration = Duration::from_secs(2);
const GROWTH: u32 = 4;
const SLOW_UPLINK_BYTES_PER_SECOND: f64 = 16_000.0;

#[derive(Default)]
pub(crate) struct Turn {
    waited: Duration,
    idled: Duration,
}

impl Turn {
    /// The more sources have `failed` before this one, the likelier it is that the reader's own uplink is slow. Each change
    /// of source wastes the bytes in flight, so their turns grow.
    pub fn goes_on(&self, failed: usize) -> bool {
        let idling_max = IDLING_MAX.saturating_mul(GROWTH.saturating_pow(failed as u32));
        self.idled < idling_max && self.waited < TRICKLE_MAX
    }

    pub fn count_wait(&mut self, waited: Duration, bytes: usize) {
        let explained = Duration::from_secs_f64(bytes as f64 / SLOW_UPLINK_BYTES_PER_SECOND);
        self.waited += waited;
        self.idled += waited.saturating_sub(explained);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_uplink_on_which_every_source_is_slow_soon_has_whole_turns() {
        let seconds_after = |failed| {
            let mut turn = Turn::default();
            (1..).find(|_| {
                turn.count_wait(Duration::from_secs(1), 0);
                !turn.goes_on(failed)
            })
        };
        assert_eq!([0, 1, 2, 49].map(seconds_after), [2, 8, 30, 30].map(Some));
    }
}
