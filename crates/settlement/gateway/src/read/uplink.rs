//! Makes history give way to payments on the validator's uplink. Blocks, streams and downloads have no limit until the frames
//! for peers queue. Their rate is then halved for as long as that lasts, and afterwards grows again.
//!
//! Whenever messages for peers queue for over 120 ms, the validator slows the history that it sends to readers, down to 4
//! Mbit/s in all. Their rate then doubles every four seconds.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::limits::HISTORY_BYTES_PER_SECOND_MIN;

/// A cut takes about this long to show in the queue.
const REVIEW_INTERVAL: Duration = Duration::from_millis(400);
const DOUBLING_TIME: Duration = Duration::from_secs(4);

pub struct UplinkShare {
    /// The consensus thread sets it, and must not wait for a lock that a thread of low priority holds.
    pub is_queueing: AtomicBool,
    limit: Mutex<Limit>,
    /// Each reply that waits holds a clone.
    waiting: Arc<()>,
}

struct Limit {
    bytes_per_second: f64,
    reviewed_at: Instant,
    /// Since that review.
    sent_bytes: f64,
}

impl UplinkShare {
    pub fn new() -> Self {
        let limit = Limit { bytes_per_second: f64::INFINITY, reviewed_at: Instant::now(), sent_bytes: 0.0 };
        Self { is_queueing: false.into(), limit: limit.into(), waiting: Arc::default() }
    }

    /// Waits until so many `bytes` may leave. Those that wait share the rate evenly, so a short reply passes a long one.
    pub async fn admit(&self, bytes: usize) {
        let (mut left, waiting) = (bytes as f64, self.waiting.clone());
        while left > 0.0 {
            let rate = self.review() / (Arc::strong_count(&waiting) - 1) as f64;
            let part = left.min(rate * REVIEW_INTERVAL.as_secs_f64() / 8.0);
            self.limit.lock().sent_bytes += part;
            left -= part;
            // A timer rounds up to a millisecond, so shorter waits are taken by chance.
            let millis = (1e3 * part / rate + rand::random::<f64>()) as u64;
            if millis > 0 {
                sleep(Duration::from_millis(millis)).await;
            }
        }
    }

    fn review(&self) -> f64 {
        let limit = &mut *self.limit.lock();
        let (time, old) = (limit.reviewed_at.elapsed(), limit.bytes_per_second);
        if time >= REVIEW_INTERVAL {
            let bytes_per_second = match self.is_queueing.load(Relaxed) {
                true => {
                    HISTORY_BYTES_PER_SECOND_MIN.max(old.min(limit.sent_bytes / time.as_secs_f64()) / 2.0)
                }
                false => old * time.div_duration_f64(DOUBLING_TIME).exp2(),
            };
            *limit = Limit { bytes_per_second, reviewed_at: Instant::now(), sent_bytes: 0.0 };
        }
        limit.bytes_per_second
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The megabytes that two readers get in so many `seconds`, if each can take ten in a second.
    async fn read_for(uplink: &UplinkShare, seconds: u64) -> usize {
        let end = Instant::now() + Duration::from_secs(seconds);
        let read = async || {
            let mut replies = 0;
            while Instant::now() < end {
                tokio::join!(uplink.admit(100_000), sleep(Duration::from_millis(10)));
                replies += 1;
            }
            replies
        };
        let (one, other) = tokio::join!(read(), read());
        (one + other) / 10
    }

    #[tokio::test(start_paused = true)]
    async fn history_gives_way_while_payments_queue_and_never_stops() {
        let uplink = UplinkShare::new();
        assert_eq!(read_for(&uplink, 2).await, 40);
        uplink.is_queueing.store(true, Relaxed);
        read_for(&uplink, 3).await;
        assert!((4..=6).contains(&read_for(&uplink, 10).await));
        uplink.is_queueing.store(false, Relaxed);
        read_for(&uplink, 30).await;
        assert_eq!(read_for(&uplink, 2).await, 40);
    }
}
