//! Whether the validators' clocks let a payment from this machine settle. `status` and every command that pays go by this.

use std::time::Duration;

use switchyard_types::Timestamp;
use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};

/// What one validator says of the time.
#[derive(Clone, Copy, Debug)]
pub struct Clocks {
    /// The time that a block would have now.
    pub network_time: Timestamp,
    /// The median of the validators' clocks.
    pub wall_time: Timestamp,
    /// No payer can move block time to `wall_time`.
    pub awaits_clocks: bool,
    /// No payer gets a block of `network_time`.
    pub doubts_time: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockObstacle {
    /// The payment would wait until more of the validators' clocks agree.
    Waits,
    /// Its time is the one that the validators doubt, which is so far from their median. It is sent, and waits for them.
    Doubted(Duration),
    /// It would be refused, since its time is so far from theirs.
    Gap(Duration),
}

impl Clocks {
    /// What keeps a payment from settling whose id has this `time`.
    pub fn obstacle(&self, time: Timestamp) -> Option<ClockObstacle> {
        let agrees = |theirs: Timestamp| time - theirs <= ID_EARLY_MAX && theirs - time <= ID_LATE_MAX / 2;
        if agrees(self.network_time) && !self.doubts_time || agrees(self.wall_time) && !self.awaits_clocks {
            None
        } else if self.awaits_clocks && (self.doubts_time || agrees(self.wall_time)) {
            Some(ClockObstacle::Waits)
        } else {
            let gap = (time - self.wall_time).max(self.wall_time - time);
            Some(if agrees(self.network_time) {
                ClockObstacle::Doubted(gap)
            } else {
                ClockObstacle::Gap(gap)
            })
        }
    }

    /// Whether a newer block could remove the obstacle, since ids are dated by the newest one if that is ahead of the clock.
    pub fn is_cured_by_block(&self, time: Timestamp) -> bool {
        matches!(self.obstacle(time), Some(ClockObstacle::Gap(_)))
            && time < self.network_time.max(self.wall_time)
    }
}

#[cfg(test)]
mod tests {
    use super::ClockObstacle::*;
    use super::*;

    #[test]
    fn a_payer_must_agree_with_a_time_that_can_get_a_block() {
        let at = |seconds| Timestamp(0) + Duration::from_secs(seconds);
        let obstacles = |awaits_clocks, doubts_time| {
            let clocks = Clocks { network_time: at(100), wall_time: at(200), awaits_clocks, doubts_time };
            [90, 200, 260].map(|seconds| clocks.obstacle(at(seconds)))
        };
        let gap = |seconds| Some(Gap(Duration::from_secs(seconds)));
        assert_eq!(obstacles(false, false), [None, None, gap(60)]);
        assert_eq!(obstacles(true, false), [None, Some(Waits), gap(60)]);
        assert_eq!(obstacles(false, true), [Some(Doubted(Duration::from_secs(110))), None, gap(60)]);
        assert_eq!(obstacles(true, true), [Some(Waits); 3]);
    }
}
