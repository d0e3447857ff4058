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

/// Waits while blocks are `unread`, and the reading may end within [`WAIT_MAX`]. It begins with one block and doubles its
/// stretches, so its pace shows nothing while the last stretch is over half of all that it has read.
async fn await_if_quick(unread: impl Fn() -> Result<Option<u64>>) -> Result<()> {
    let (began, mut all, mut left_before, mut stretch) = (Instant::now(), 1, 0, 0);
    while let Some(left) = unread()? {
        all = left.max(all);
        if left < left_before {
            stretch = left_before - left;
        }
        left_before = left;
        let share = if 2 * stretch > all - left { 1.0 } else { (all - left) as f64 / all as f64 };
        if began.elapsed() >= WAIT_MAX.mul_f64(share).max(WAIT_MIN) {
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

    /// Whether it waits for all of 1,500 blocks, whose stretches double, and end after so many `milliseconds`.
    async fn waits_for(milliseconds: [u128; 11]) -> bool {
        let began = Instant::now();
        let stretches = || milliseconds.iter().filter(|end| **end <= began.elapsed().as_millis()).count();
        let unread = || 1_501u64.checked_sub(1 << stretches());
        await_if_quick(|| Ok(unread())).await.unwrap();
        assert!(began.elapsed() <= WAIT_MAX);
        unread().is_none()
    }

    /// The first times are those of a real adapter beside a frozen validator.
    #[tokio::test(start_paused = true)]
    async fn payments_wait_for_a_reading_whose_stretches_still_grow() {
        assert!(waits_for([590, 620, 870, 1400, 1660, 1680, 1710, 1740, 2080, 2760, 2880]).await);
        assert!(!waits_for(std::array::from_fn(|stretch| 900 * (stretch as u128 + 1))).await);
    }

    /// A known issue: at first it looks like a reading that never advances, for which no bank should wait.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "it pays before the keys are read")]
    async fn payments_wait_for_a_reading_that_begins_late_and_ends_soon() {
        let milliseconds = std::array::from_fn(|stretch| 1_100 + 30 * stretch as u128);
        assert!(waits_for(milliseconds).await, "it pays before the keys are read");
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
