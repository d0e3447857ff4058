//! Between which two times the true one lies, as long as fewer than half of all members' clocks are wrong or lie.

use switchyard_types::Committee;

use super::clock::Reading;
use super::ranked;

/// Each is an offset, so it runs on when the clocks that showed it fall silent or leap.
#[derive(Clone, Copy)]
pub struct Bounds {
    /// Half have shown at least this.
    pub earliest: i64,
    /// Half have shown at most this.
    pub latest: i64,
}

impl Bounds {
    pub const NONE: Self = Self { earliest: i64::MIN, latest: i64::MAX };

    /// Takes a majority's clocks. An old bound gives way as far as the `trusted` time, and as half of the clocks now
    /// refute it. So neither drift nor a spell in which all were wrong lasts in it.
    pub fn update(&mut self, committee: Committee, readings: &[Reading], trusted: i64) {
        let half = committee.size().div_ceil(2);
        let wall =
            |rank| ranked(readings.iter().map(|reading| reading.wall), rank).expect("there is a majority");
        let (earliest, latest) = (wall(readings.len() + 1 - half), wall(half));
        self.earliest = self.earliest.min(trusted).min(latest).max(earliest);
        self.latest = self.latest.max(trusted).max(earliest).min(latest);
    }
}
