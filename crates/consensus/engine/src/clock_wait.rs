//! Which submissions wait while too few of the members' clocks agree. Plain payments never do.

use std::ops::Range;

use switchyard_types::{Batch, Content, Operation, Timestamp};

/// What some submissions need of the clocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockNeeds {
    /// A hold or a join sets a deadline, which a block time that is too late would cut short.
    sets_deadline: bool,
    /// An accept or a join must come by a deadline, which a block time that is too early would put off. This is the time
    /// in the newest such id.
    meets_deadline: Option<Timestamp>,
}

impl ClockNeeds {
    pub fn of(content: &Content) -> Self {
        Self::default().with(content)
    }

    /// Panics unless the batch is checked.
    pub(crate) fn of_batch(batch: &Batch) -> Self {
        batch.glances().fold(Self::default(), |needs, glance| needs.with(&glance.decode().content))
    }

    fn with(mut self, content: &Content) -> Self {
        for uplink in content.lines() {
            self.sets_deadline |=
                matches!(uplink.detail.operation, Operation::Hold { .. } | Operation::Join(_));
            if matches!(uplink.detail.operation, Operation::Accept { .. } | Operation::Join(_)) {
                self.meets_deadline = self.meets_deadline.max(Some(content.id.time()));
            }
        }
        self
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockWait {
    /// Fewer than half of the clocks show that the median is not too late.
    pub may_be_fast: bool,
    /// Fewer than half show that a block's time would not be too early.
    pub may_be_slow: bool,
    /// An id of such a time would move its block to the median, which is not too early.
    pub curing_ids: Range<Timestamp>,
}

impl ClockWait {
    pub fn is_any(&self) -> bool {
        self.may_be_fast || self.may_be_slow
    }

    pub fn holds_back(&self, needs: ClockNeeds) -> bool {
        self.may_be_fast && needs.sets_deadline
            || self.may_be_slow && needs.meets_deadline.is_some_and(|id| !self.curing_ids.contains(&id))
    }
}
