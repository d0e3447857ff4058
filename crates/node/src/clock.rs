//! The machine's two clocks, in the engine's units.

use std::time::{Instant, SystemTime};

use switchyard_types::{Time, Timestamp};

pub fn wall_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Microseconds since the start.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn now(self) -> Time {
        self.time(Instant::now())
    }

    pub fn time(self, instant: Instant) -> Time {
        Time(0) + (instant - self.0)
    }

    pub fn instant(self, time: Time) -> Instant {
        self.0 + (time - Time(0))
    }
}

/// For how long this thread has had a core.
pub fn thread_time() -> std::time::Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
