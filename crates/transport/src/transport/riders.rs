//! Small bulk broadcasts travel on the votes lane, where they can share a vote's packet.
//!
//! Only the leader needs a batch at once. The others need it by the time that its proposal arrives, and
//! are sent a vote every few milliseconds anyway.

use std::time::{Duration, Instant};

const RIDER_BYTES_MAX: usize = 16 << 10;
/// After a larger frame, small ones stay on the bulk lane for this long, so as not to overtake it.
const BAN: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq)]
pub(super) enum Route {
    Ride,
    /// The riders that still wait must leave first, or this frame would overtake them.
    BulkAfterRiders,
    Bulk,
}

#[derive(Default)]
pub(super) struct Riders {
    banned_until: Option<Instant>,
}

impl Riders {
    pub fn route(&mut self, now: Instant, bytes: usize) -> Route {
        let (small, banned) = (bytes <= RIDER_BYTES_MAX, self.banned_until.is_some_and(|until| now < until));
        if !small {
            self.banned_until = Some(now + BAN);
        }
        match (small, banned) {
            (_, true) => Route::Bulk,
            (true, false) => Route::Ride,
            (false, false) => Route::BulkAfterRiders,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_frame_does_not_ride_past_a_large_one() {
        let (mut riders, now) = (Riders::default(), Instant::now());
        let routes = [100, 100_000, 100_000, 100].map(|bytes| riders.route(now, bytes));
        assert_eq!(routes, [Route::Ride, Route::BulkAfterRiders, Route::Bulk, Route::Bulk]);
        assert_eq!(riders.route(now + BAN, 100), Route::Ride);
    }
}
