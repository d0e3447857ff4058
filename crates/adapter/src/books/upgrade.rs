//! An index that release 0.7.0 has pruned. That release kept no keys of the blocks that it dropped, and no note of their times.

use std::time::Duration;

use switchyard_client::now;
use switchyard_types::{Height, Timestamp};
use tokio::time::{Instant, sleep};

use super::index::Span;
use super::past::unless_pruned;
use crate::config::HISTORY;
use crate::problem::Result;
use crate::service::Adapter;

/// It takes so long to see the pace at which old keys are read.
const WAIT_MIN: Duration = Duration::from_secs(1);
/// Requests that have waited so long still get their results, and instant payments their answers.
const WAIT_MAX: Duration = Duration::from_secs(5);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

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

    /// Waits for the keys that release 0.7.0 has forgotten, unless that would stop the bank.
    pub async fn await_forgotten_keys(&self) -> Result<()> {
        let unread =
            || Ok(self.index.gap()?.filter(|gap| !gap.is_given_up).map(|gap| gap.last.0 - gap.after.0));
        await_if_quick(unread).await
    }
}

/// Release 0.7.0 dropped only blocks that were over five days older than a later one. It asked its clock too, but that may have
/// been as fast as the validators' clocks.
fn latest_dropped(oldest_line: Option<Timestamp>, block_time: Timestamp) -> Timestamp {
    let by_its_rule = Timestamp(block_time.0.saturating_sub((Timestamp(1) + HISTORY).0));
    oldest_line.map_or(by_its_rule, |time| time.min(by_its_rule))
}

/// Waits while blocks are `unread`, and their pace so far would end the reading within [`WAIT_MAX`].
async fn await_if_quick(unread: impl Fn() -> Result<Option<u64>>) -> Result<()> {
    let (began, mut all) = (Instant::now(), 1);
    while let Some(left) = unread()? {
        all = left.max(all);
        if began.elapsed() >= WAIT_MAX.mul_f64((all - left) as f64 / all as f64).max(WAIT_MIN) {
            break;
        }
        sleep(LOOK_INTERVAL).await;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::books::coverage::Coverage;
    use crate::config::DAY;
    use crate::time;

    #[tokio::test(start_paused = true)]
    async fn payments_wait_only_for_a_reading_that_ends_soon() {
        // Of 1,000 blocks, it reads so many in a second, until so many are left.
        for (pace, stuck_at, milliseconds) in
            [(10_000, 0, 100), (250, 0, 4_000), (100, 0, 1_000), (0, 0, 1_000), (1_000, 1, 5_000)]
        {
            let began = Instant::now();
            let left =
                || 1_000u64.saturating_sub(began.elapsed().as_millis() as u64 * pace / 1_000).max(stuck_at);
            await_if_quick(|| Ok(Some(left()).filter(|left| *left > 0))).await.unwrap();
            assert_eq!(began.elapsed().as_millis(), milliseconds, "at {pace} a second");
        }
    }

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
