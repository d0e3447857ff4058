//! The options that shape a workload, and the defaults of the night.

use std::time::Duration;

use clap::value_parser;
use switchyard_harness::shape::{Bursts, Mishaps, Payments, Senders, Shape, Surge};
use switchyard_harness::tally::TIMELINE_STEP;
use switchyard_types::limits::SUBMISSION_TRANSFERS_MAX;
use switchyard_types::{Committee, ValidatorId, ValidatorSet};
use switchyard_user_io::Failure;
use switchyard_user_io::values::seconds;

use super::args::{among, list, within};

const WARM_UP_DEFAULT_MAX: Duration = Duration::from_secs(5);
const NIGHT_RATE: f64 = 100_000.0;
const NIGHT_SECONDS: f64 = 30.0;
const NIGHT_READS_PER_WRITE: f64 = 2.0;
const BUSY_SHARE: f64 = 0.8;
const STEP_FROM_RATE: f64 = 30_000.0;
const STEP_FACTOR: f64 = 5.0;
/// How long a step rises, as a share of how long it is held.
const STEP_RISE_SHARE: f64 = 0.3;
const FLOOD_FACTOR: f64 = 2.5;

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
#[group(conflicts_with = "trace")]
pub struct WorkloadOptions {
    /// Transfers a second, from all members together. In the night, signed submissions a second
    #[arg(long, required_unless_present_any = ["trace", "night"], value_parser = within(0.01..=1e8))]
    rate: Option<f64>,
    /// How long to measure for, after the warm-up [default with --night: 30]
    #[arg(long, required_unless_present_any = ["trace", "night"], value_parser = within(0.1..=1e6))]
    seconds: Option<f64>,
    /// [default: 5, or a quarter of --seconds if that is less]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    warm_up: Option<Duration>,
    /// Decides which members and accounts are busy [default: random, or the value of --start-at]
    #[arg(long)]
    seed: Option<u64>,
    /// Transfers under each signature
    #[arg(long, value_name = "N", default_value_t = 1)]
    #[arg(value_parser = value_parser!(u16).range(1..=SUBMISSION_TRANSFERS_MAX as i64))]
    pub per_signature: u16,
    /// Give every submission a new name, as payers do. Validators keep names for good
    #[arg(long)]
    pub named: bool,
    /// The share of transfers that the busiest member sends, such as 0.5
    #[arg(long, value_name = "SHARE", value_parser = within(0.0..=1.0))]
    dominant_member: Option<f64>,
    /// The share of transfers that pay one account, which also pays that share of its member's
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = within(0.0..=1.0))]
    hot_account: f64,
    /// Multiply the rate by this during bursts
    #[arg(long, value_name = "FACTOR", value_parser = within(1.0..=100.0))]
    burst: Option<f64>,
    /// The length of a burst
    #[arg(long, value_name = "SECONDS", default_value_t = 0.2, value_parser = within(0.01..=1e6))]
    burst_length: f64,
    /// The time from one burst's start to the next
    #[arg(long, value_name = "SECONDS", default_value_t = 2.0, value_parser = within(0.01..=1e6))]
    burst_period: f64,
    /// The share of submissions that are sent a second time
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = within(0.0..=1.0))]
    retries: f64,
    /// How long after the first time
    #[arg(long, value_name = "SECONDS", default_value_t = 1.0, value_parser = within(0.0..=1e6))]
    retry_after: f64,
    /// The share of submissions that the ledger must decline for insufficient funds
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = within(0.0..=1.0))]
    overdrafts: f64,
    /// The share of submissions that validators must refuse for a bad signature
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = within(0.0..=1.0))]
    bad_signatures: f64,
    /// Also read this many latest balances a second. In the night, half of them ask for a payment's status instead
    #[arg(long, value_name = "RATE", value_parser = within(0.0..=1e7))]
    reads: Option<f64>,
    /// Also pay one file of this many lines, a third of the way through
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=10_000_000))]
    pub file_lines: u32,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The night")]
#[group(requires = "night", conflicts_with = "trace")]
pub struct NightOptions {
    /// Send a retail network's busiest night: 100,000 signed writes and 200,000 reads a second, with tags, holds and
    /// linked lines. --rate scales both
    #[arg(long, conflicts_with = "dominant_member")]
    night: bool,
    /// The members that send 80% between them [default: two with consecutive numbers, chosen by the seed]
    #[arg(long, value_name = "LIST", value_parser = list)]
    busy_members: Option<ValidatorSet>,
    /// Keep the night's senders, but send plain transfers, and no reads unless --reads is given
    #[arg(long)]
    plain: bool,
    /// Rise to this rate within 3 s, and hold it [default: five times --rate, which is then 30,000]
    #[arg(long, value_name = "RATE", num_args = 0..=1, value_parser = within(0.01..=1e8))]
    step: Option<Option<f64>>,
    /// Raise the reads to this rate for a while [default: 2.5 times --reads]
    #[arg(long, value_name = "RATE", num_args = 0..=1, value_parser = within(0.01..=1e7))]
    read_flood: Option<Option<f64>>,
    /// Offer so many times --capacity for a while, beside clients that send little. What gets `busy` then is dropped
    #[arg(long, value_name = "FACTOR", value_parser = within(1.0..=100.0), requires = "capacity")]
    #[arg(conflicts_with_all = ["step", "retries"])]
    overload: Option<f64>,
    /// The highest rate that the network carries, as other runs have found. --rate is then half of it by default
    #[arg(long, value_name = "RATE", value_parser = within(1.0..=1e7), requires = "overload")]
    capacity: Option<f64>,
    /// How long a step, a flood or an overload is held. It begins a third of the way through
    #[arg(long, value_name = "SECONDS", default_value_t = 10.0, value_parser = within(0.1..=1e6))]
    surge_seconds: f64,
}

impl WorkloadOptions {
    pub fn warm_up(&self) -> Duration {
        self.warm_up.unwrap_or(WARM_UP_DEFAULT_MAX.min(self.measured() / 4))
    }

    fn measured(&self) -> Duration {
        Duration::from_secs_f64(self.seconds.unwrap_or(NIGHT_SECONDS))
    }

    pub fn shape(
        &self,
        options: &NightOptions,
        committee: Committee,
        start_at: Option<u64>,
    ) -> Result<Shape, Failure> {
        let NightOptions { night, plain, step, capacity, .. } = *options;
        let is_retail = night && !plain;
        if is_retail && (self.per_signature > 1 || self.named) {
            return Err(Failure::input("usage", "with --night, --per-signature and --named need --plain"));
        }
        let seed = self.seed.or(start_at).unwrap_or_else(|| rand::random::<u32>().into());
        let scale = self.rate.or(capacity.map(|capacity| capacity / 2.0));
        let rate = scale.unwrap_or(if step.is_some() { STEP_FROM_RATE } else { NIGHT_RATE });
        let reads = self.reads.unwrap_or(if is_retail {
            NIGHT_READS_PER_WRITE * scale.unwrap_or(NIGHT_RATE)
        } else {
            0.0
        });
        let [length, period] = [self.burst_length, self.burst_period].map(Duration::from_secs_f64);
        Ok(Shape {
            seed,
            rate,
            reads,
            duration: self.warm_up() + self.measured(),
            payments: if is_retail {
                Payments::Retail
            } else {
                Payments::Plain { per_signature: self.per_signature.into() }
            },
            has_mixed_reads: night,
            senders: self.senders(options, committee, seed)?,
            hot_share: self.hot_account,
            bursts: self.burst.map(|factor| Bursts { factor, length, period }),
            surge: self.surge(options, rate, reads)?,
            mishaps: Mishaps {
                retried: self.retries,
                retry_after: Duration::from_secs_f64(self.retry_after),
                overdrawn: self.overdrafts,
                forged: self.bad_signatures,
            },
        })
    }

    fn senders(&self, options: &NightOptions, committee: Committee, seed: u64) -> Result<Senders, Failure> {
        if !options.night {
            return Ok(self.dominant_member.map_or(Senders::Zipf, Senders::Dominant));
        }
        // A map deals validators out to its regions in turn, so these two are in different ones.
        let pair = [0, 1].map(|next| ValidatorId((seed.wrapping_add(next) % committee.size() as u64) as u16));
        let listed = options.busy_members.unwrap_or(pair.into_iter().collect());
        Ok(Senders::Busy { members: among(Some(listed), committee, "--busy-members")?, share: BUSY_SHARE })
    }

    /// The run's usual rates are `rate` and `reads`.
    fn surge(&self, options: &NightOptions, rate: f64, reads: f64) -> Result<Option<Surge>, Failure> {
        let NightOptions { step, read_flood, overload, capacity, surge_seconds, .. } = *options;
        let step = step.map(|peak| peak.unwrap_or(STEP_FACTOR * rate));
        let peak = step.or(overload.zip(capacity).map(|(factor, capacity)| factor * capacity));
        let flood = read_flood.map(|flood| flood.unwrap_or(FLOOD_FACTOR * reads));
        if flood == Some(0.0) {
            return Err(Failure::input("usage", "in a run without reads, --read-flood needs a rate"));
        }
        if peak.or(flood).is_none() {
            return Ok(None);
        }
        // The figures of a surge come from the timeline, so it begins and ends with a step of that.
        let in_steps = |time: Duration| TIMELINE_STEP * time.div_duration_f64(TIMELINE_STEP).round() as u32;
        let held = Duration::from_secs_f64(surge_seconds);
        let rise = step.map_or(Duration::ZERO, |_| held.mul_f64(STEP_RISE_SHARE));
        let start = in_steps(self.warm_up() + self.measured() / 3);
        let span = start..start + in_steps(rise + held);
        if span.end >= self.warm_up() + self.measured() {
            let message = format!(
                "a surge of {:.1?} does not fit in the last two thirds of the run: raise --seconds, or lower --surge-seconds",
                rise + held
            );
            return Err(Failure::input("usage", message));
        }
        Ok(Some(Surge { span, rise, rate: peak.unwrap_or(rate), reads: flood.unwrap_or(reads), capacity }))
    }
}
