//! An index that release 0.7.0 has pruned. That release kept no keys of the blocks that it dropped, and no note of their times.

use switchyard_client::now;
use switchyard_types::{Height, Timestamp};

use super::index::Span;
use super::stretch::unless_pruned;
use crate::config::HISTORY;
use crate::problem::Result;
use crate::service::Adapter;

impl Adapter {
    /// No block that the index has dropped is dated later.
    pub(super) async fn date_base(&self, block_time: Timestamp) -> Result<Timestamp> {
        let Span { base, tip } = self.index.span()?;
        if base == Height(0) {
            return Ok(Timestamp(0));
        }
        let time = match unless_pruned(self.client.without_the_silent().header(base).await)? {
            Some((header, _)) => header.time,
            None => latest_dropped(
                self.index.page(base, tip.height, 0)?.0.first().map(|its| its.time),
                block_time,
            ),
        };
        Ok(time.min(now()))
    }
}

/// Release 0.7.0 dropped only blocks that were over five days older than a later one. It asked its clock too, but that may have
/// been as fast as the validators' clocks.
fn latest_dropped(oldest_line: Option<Timestamp>, block_time: Timestamp) -> Timestamp {
    let by_its_rule = Timestamp(block_time.0.saturating_sub((Timestamp(1) + HISTORY).0));
    oldest_line.map_or(by_its_rule, |time| time.min(by_its_rule))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::books::coverage::Coverage;
    use crate::config::DAY;
    use crate::time;

    #[test]
    fn an_index_that_fast_clocks_may_have_emptied_does_not_pass_for_one_with_five_days() {
        let has_five_days = |oldest_line, block_time| {
            let unread = latest_dropped(oldest_line, block_time).min(now());
            Coverage { unread, block_time, ..Coverage::NONE }.has_all(Duration::ZERO)
        };
        for ahead in [3, 40].map(|days| now() + days * DAY) {
            let oldest_lines = [None, Some(ahead), Some(now()), Some(time::ago(6 * DAY, ahead))];
            assert_eq!(oldest_lines.map(|time| has_five_days(time, ahead)), [false, false, false, true]);
        }
        let block_time = now();
        assert!(has_five_days(None, block_time) && has_five_days(Some(block_time), block_time));
    }
}
