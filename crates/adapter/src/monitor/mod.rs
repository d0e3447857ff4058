//! What an operator sees of a running adapter: its metrics, its probes, and the lines of its log that sum things up.
//!
//! `switchyard_adapter_stage_seconds` has these stages. A sample of the first three is a submission, which payments share.
//!
//! | Stage | From | Until |
//! |---|---|---|
//! | `sign` | A payment's key is found unused | Its signed bytes are on the disk |
//! | `receipt` | Then | Its receipt is checked |
//! | `index` | Then | The index has its block |
//! | `delivery` | An ISO 20022 message is to be delivered | The payee's adapter has taken or refused it |
//! | `answer` | A pacs.008 is held | Its hold has ended |

pub mod floors;
mod outcomes;
mod pages;
mod requests;
mod sums;

use std::borrow::Cow;
use std::convert::Infallible;
use std::time::Duration;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tokio::time::{Instant, sleep};

use self::floors::Floors;
use self::outcomes::Outcomes;
pub use self::pages::router;
use self::requests::Requests;
pub use self::requests::observe;

const LIFE_INTERVAL: Duration = Duration::from_secs(1);
const SUM_INTERVAL: Duration = Duration::from_secs(10);

type Labels<const N: usize> = [(&'static str, Cow<'static, str>); N];

#[derive(Clone, Copy)]
pub enum Stage {
    Sign,
    Receipt,
    Index,
    Delivery,
    Answer,
}

impl Stage {
    const NAMES: [&str; 5] = ["sign", "receipt", "index", "delivery", "answer"];
}

pub struct Monitor {
    pub requests: Requests,
    pub floors: Floors,
    outcomes: Outcomes,
    stages: Family<Labels<1>, Histogram>,
}

/// Two buckets to a doubling, from 0.25 ms to 33 s.
fn histograms<const N: usize>() -> Family<Labels<N>, Histogram> {
    Family::new_with_constructor(|| Histogram::new(exponential_buckets(25e-5, 2f64.sqrt(), 35)))
}

impl Monitor {
    pub fn new(floors: Floors) -> Self {
        Self { requests: Requests::default(), floors, outcomes: Outcomes::default(), stages: histograms() }
    }

    /// Notes that a `stage` ends now, and gives that moment.
    pub fn end(&self, stage: Stage, began: Instant) -> Instant {
        let (labels, now) = ([("stage", Stage::NAMES[stage as usize].into())], Instant::now());
        self.stages.get_or_create(&labels).observe((now - began).as_secs_f64());
        now
    }

    pub async fn keep_reporting(&self) -> Infallible {
        let mut flushed = Instant::now();
        loop {
            switchyard_server::report_life();
            sleep(LIFE_INTERVAL).await;
            if flushed.elapsed() >= SUM_INTERVAL {
                flushed = Instant::now();
                self.flush();
            }
        }
    }

    pub fn flush(&self) {
        self.requests.flush();
        self.outcomes.flush();
    }
}
