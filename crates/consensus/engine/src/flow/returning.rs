//! A validator that has been behind votes as soon as it may, but takes its clients back only once it has nearly caught up. Each of
//! their receipts would wait for the rest of its backlog.

use std::time::Duration;

use super::stream::NEAR_BLOCKS;
use super::*;

/// Some clients may have no other validator, so one that gains no further serves them after so long.
const RETURN_MAX: Duration = ms(5000);

impl Core {
    pub(super) fn review_return(&mut self) {
        if !self.may_sign() || self.is_behind() {
            self.returning_since = Some(self.now);
        } else if !self.is_returning() {
            self.returning_since = None;
        }
    }

    pub(super) fn is_returning(&self) -> bool {
        self.returning_since.is_some_and(|since| self.now - since < RETURN_MAX)
            && (self.blocks_behind() > NEAR_BLOCKS || self.is_off_stream())
    }
}
