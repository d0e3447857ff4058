//! The settings of a workload, and its rates over time.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use switchyard_types::ValidatorSet;

/// Submissions a second, from all the light clients together.
const LIGHT_RATE: f64 = 100.0;

/// What to send. Machines that share a workload give the same shape, and each its own members.
#[derive(Clone, Debug)]
pub struct Shape {
    /// Decides which members and accounts are busy, and every arrival.
    pub seed: u64,
    /// Transfers a second, from all members together. A hold and its acceptance are two, and linked lines are one.
    pub rate: f64,
    /// Reads a second, from all members together.
    pub reads: f64,
    pub duration: Duration,
    pub payments: Payments,
    /// Half of the reads ask for a status, and a tenth are proved. Otherwise all are proved balances.
    pub has_mixed_reads: bool,
    pub senders: Senders,
    /// The share of transfers that pay the busiest account, and of its member's that it pays.
    pub hot_share: f64,
    pub bursts: Option<Bursts>,
    pub surge: Option<Surge>,
    pub mishaps: Mishaps,
}

#[derive(Clone, Copy, Debug)]
pub enum Payments {
    Plain {
        per_signature: usize,
    },
    /// Each has a tag and a digest. Some are a hold and its acceptance, and some are two linked lines.
    Retail,
}

/// The members' shares. Those that it does not fix follow a Zipf law.
#[derive(Clone, Copy, Debug)]
pub enum Senders {
    Zipf,
    /// The busiest member has this share.
    Dominant(f64),
    /// These have equal parts of the share.
    Busy {
        members: ValidatorSet,
        share: f64,
    },
}

/// Shares of the submissions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mishaps {
    /// Sent a second time, `retry_after` later.
    pub retried: f64,
    pub retry_after: Duration,
    /// For more than any account holds, which the ledger declines.
    pub overdrawn: f64,
    /// With a bad signature, which the validators refuse.
    pub forged: f64,
}

/// The rate is `factor` times as high for the last `length` of each `period`.
#[derive(Clone, Copy, Debug)]
pub struct Bursts {
    pub factor: f64,
    pub length: Duration,
    pub period: Duration,
}

/// One stretch of a run with other rates: a step, a flood of reads or an overload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Surge {
    /// Counted from the start of the run.
    pub span: Range<Duration>,
    /// The rates rise evenly for so long at the start of the span. They fall at once at its end.
    pub rise: Duration,
    pub rate: f64,
    pub reads: f64,
    /// For an overload, the rate that the network is known to carry. Light clients then send beside the others.
    pub capacity: Option<f64>,
}

impl Shape {
    pub fn reference(seed: u64, rate: f64, duration: Duration) -> Self {
        Self {
            seed,
            rate,
            reads: 0.0,
            duration,
            payments: Payments::Plain { per_signature: 1 },
            has_mixed_reads: false,
            senders: Senders::Zipf,
            hot_share: 0.0,
            bursts: None,
            surge: None,
            mishaps: Mishaps::default(),
        }
    }

    /// Bursts are too short to count.
    pub fn peak_rate(&self) -> f64 {
        self.surge.as_ref().map_or(self.rate, |surge| surge.rate.max(self.rate))
    }

    pub fn peak_reads(&self) -> f64 {
        self.surge.as_ref().map_or(self.reads, |surge| surge.reads.max(self.reads))
    }

    /// It comes on top of the rate.
    pub(crate) fn light_rate(&self) -> f64 {
        self.surge.as_ref().and_then(|surge| surge.capacity).map_or(0.0, |_| LIGHT_RATE)
    }

    pub(crate) fn rate_at(&self, time: Duration) -> f64 {
        let left = |bursts: &Bursts| bursts.period.as_micros() - time.as_micros() % bursts.period.as_micros();
        let burst = self.bursts.filter(|bursts| left(bursts) <= bursts.length.as_micros());
        self.surging(time, self.rate, |surge| surge.rate) * burst.map_or(1.0, |bursts| bursts.factor)
    }

    pub(crate) fn reads_at(&self, time: Duration) -> f64 {
        self.surging(time, self.reads, |surge| surge.reads)
    }

    fn surging(&self, time: Duration, usual: f64, peak: impl Fn(&Surge) -> f64) -> f64 {
        let Some(surge) = self.surge.as_ref().filter(|surge| surge.span.contains(&time)) else {
            return usual;
        };
        match time - surge.span.start {
            risen if risen < surge.rise => usual + (peak(surge) - usual) * risen.div_duration_f64(surge.rise),
            _ => peak(surge),
        }
    }
}
