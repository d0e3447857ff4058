//! Background work, in steps short enough that none holds up the mark.

use std::time::Duration;

use switchyard_store::{StoreError, Upkeep};
use switchyard_types::Time;

const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// How far the mark file may lag behind the log.
const MARK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Chores {
    upkeep: Upkeep,
    mark_due: Time,
}

impl Chores {
    pub(crate) fn new(upkeep: Upkeep) -> Self {
        Self { upkeep, mark_due: Time(0) }
    }

    /// Returns when to run again.
    pub fn run(&mut self, now: Time) -> Result<Time, StoreError> {
        if now >= self.mark_due {
            self.mark_due = now + MARK_INTERVAL;
            self.upkeep.raise_mark()?;
        }
        self.upkeep.prepare_segment()?;
        Ok(now + STEP_INTERVAL)
    }
}
