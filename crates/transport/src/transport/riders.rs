//! Small bulk broadcasts travel on the votes lane, where they can share a vote's packet.
//!
//! Only the leader needs a batch at once. The others need it by the time that its proposal arrives, and
//! are sent a vote every few milliseconds anyway.

use std::time::{Duration, Instant};

use switchyard_types::{Committee, ValidatorId};

const RIDER_BYTES_MAX: usize = 4 << 10;
/// After a larger frame, small ones stay on the bulk lane for this long, so as not to overtake it.
const BAN: Duration = Duration::from_secs(1);
/// Votes come less often in a larger network.
const PATIENCE_PER_VALIDATOR: Duration = Duration::from_micros(200);
/// Well short of the time after which the engine fetches a missing batch.
const PATIENCE_MAX: Duration = Duration::from_millis(10);

#[derive(Debug, PartialEq)]
pub(super) enum Route {
    Ride,
    /// The riders that still wait must leave first, or this frame would overtake them.
    BulkAfterRiders,
    Bulk,
}

pub(super) struct Riders {
    pub leader: Option<ValidatorId>,
    patience: Duration,
    banned_until: Option<Instant>,
}

impl Riders {
    pub fn new(committee: Committee) -> Self {
        let patience = PATIENCE_MAX.min(PATIENCE_PER_VALIDATOR * committee.size() as u32);
        Self { leader: None, patience, banned_until: None }
    }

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

    /// How long a rider to `peer` waits for a vote.
    pub fn patience(&self, peer: ValidatorId) -> Duration {
        if Some(peer) == self.leader { Duration::ZERO } else { self.patience }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_frame_does_not_ride_past_a_large_one() {
        let (mut riders, now) = (Riders::new(Committee::new(49)), Instant::now());
        let routes = [100, 100_000, 100_000, 100].map(|bytes| riders.route(now, bytes));
        assert_eq!(routes, [Route::Ride, Route::BulkAfterRiders, Route::Bulk, Route::Bulk]);
        assert_eq!(riders.route(now + BAN, 100), Route::Ride);
    }
}
