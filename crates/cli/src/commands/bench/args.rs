//! The options of `bench`.

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::value_parser;
use switchyard_harness::workload::{Bursts, Mishaps, Shape};
use switchyard_types::limits::{SUBMISSION_TRANSFERS_MAX, VALIDATORS_MAX};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::{NetOptions, seconds};

const WARM_UP_DEFAULT_MAX: Duration = Duration::from_secs(5);
/// What one thread sends and checks while staying prompt on a machine that it shares with the validators.
/// A submission costs as much as 20 of its transfers.
const TRANSFER_COSTS_PER_THREAD: f64 = 150_000.0;
const TRANSFER_COSTS_PER_SUBMISSION: f64 = 20.0;

/// Measure a test network under the reference workload or a trace, and check every answer
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    pub action: Option<Action>,
    #[command(flatten)]
    pub net: Option<NetOptions>,
    /// Send to every validator in turn, or to those listed, instead of to that of the payer's member
    #[arg(long, value_name = "LIST", num_args = 0..=1, value_parser = list, conflicts_with = "validator")]
    pub spread: Option<Option<ValidatorSet>>,
    /// Replay blocks during the run instead of after it, for a network that prunes them
    #[arg(long)]
    pub replay_live: bool,
    /// Keep the receipts and the waits of each --span-seconds in this file, as the run goes on
    #[arg(long, value_name = "CSV", conflicts_with = "trace")]
    pub spans: Option<PathBuf>,
    #[arg(long, value_name = "SECONDS", default_value_t = 300, value_parser = value_parser!(u64).range(1..))]
    pub span_seconds: u64,
    /// Threads that send transfers and check receipts [default: to suit the rate]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    #[command(flatten)]
    pub workload: WorkloadOptions,
    #[command(flatten)]
    pub trace: TraceOptions,
    #[command(flatten)]
    pub sharing: SharingOptions,
    #[command(flatten)]
    pub files: ResultFiles,
}

#[derive(clap::Subcommand)]
pub enum Action {
    /// Report on a run that several machines shared, from the files that they wrote with --save
    Merge {
        #[arg(required = true, value_name = "FILE")]
        saved: Vec<PathBuf>,
        #[command(flatten)]
        files: ResultFiles,
    },
}

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
#[group(conflicts_with = "trace")]
pub struct WorkloadOptions {
    /// Transfers a second, from all members together
    #[arg(long, required_unless_present = "trace", value_parser = within(0.01..=1e8))]
    rate: Option<f64>,
    /// How long to measure for, after the warm-up
    #[arg(long, required_unless_present = "trace", value_parser = within(0.1..=1e6))]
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
    per_signature: u16,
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
    /// Also read this many latest balances a second
    #[arg(long, value_name = "RATE", default_value_t = 0.0, value_parser = within(0.0..=1e6))]
    pub reads: f64,
    /// Also pay one file of this many lines, a third of the way through
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=10_000_000))]
    pub file_lines: u32,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Trace")]
pub struct TraceOptions {
    /// Send the rows of this file, with the header at_us,id,from,to,amount, in place of the workload
    #[arg(long, value_name = "CSV")]
    pub trace: Option<PathBuf>,
    /// Write what became of each row
    #[arg(long, value_name = "CSV", requires = "trace")]
    pub outcomes: Option<PathBuf>,
    /// Write the closing balance of every account in the trace
    #[arg(long, value_name = "CSV", requires = "trace")]
    pub balances: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Several machines")]
pub struct SharingOptions {
    /// Send only these members' transfers, such as 0,5,10-14
    #[arg(long, value_name = "LIST", value_parser = list)]
    pub members: Option<ValidatorSet>,
    /// Start the warm-up or the trace at this time
    #[arg(long, value_name = "UNIX_MS")]
    pub start_at: Option<u64>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Results")]
pub struct ResultFiles {
    /// Write the full results, for `bench merge`
    #[arg(long, value_name = "FILE")]
    pub save: Option<PathBuf>,
    /// Write the receipts and the waits of each 100 ms
    #[arg(long, value_name = "CSV")]
    pub timeline: Option<PathBuf>,
    /// Write the waits of each member in each second
    #[arg(long, value_name = "CSV")]
    pub tails: Option<PathBuf>,
}

impl ResultFiles {
    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.save, &self.timeline, &self.tails].into_iter().flatten()
    }
}

impl WorkloadOptions {
    pub fn warm_up(&self) -> Duration {
        self.warm_up.unwrap_or(WARM_UP_DEFAULT_MAX.min(self.measured() / 4))
    }

    fn measured(&self) -> Duration {
        Duration::from_secs_f64(self.seconds.unwrap_or_default())
    }

    pub fn shape(&self, start_at: Option<u64>) -> Shape {
        let [length, period] = [self.burst_length, self.burst_period].map(Duration::from_secs_f64);
        Shape {
            seed: self.seed.or(start_at).unwrap_or_else(|| rand::random::<u32>().into()),
            rate: self.rate.unwrap_or_default(),
            duration: self.warm_up() + self.measured(),
            transfers_per_signature: self.per_signature.into(),
            dominant_share: self.dominant_member,
            hot_share: self.hot_account,
            bursts: self.burst.map(|factor| Bursts { factor, length, period }),
            mishaps: Mishaps {
                retried: self.retries,
                retry_after: Duration::from_secs_f64(self.retry_after),
                overdrawn: self.overdrafts,
                forged: self.bad_signatures,
            },
        }
    }
}

/// How many threads it takes to send `transfers_per_s`, so many under each signature.
pub fn threads_for(transfers_per_s: f64, per_signature: usize) -> usize {
    let costs = transfers_per_s * (1.0 + TRANSFER_COSTS_PER_SUBMISSION / per_signature as f64);
    ((costs / TRANSFER_COSTS_PER_THREAD).ceil() as usize).clamp(1, switchyard_harness::cores())
}

/// Those listed, or all. `option` names the list in an error.
pub fn among(
    listed: Option<ValidatorSet>,
    committee: Committee,
    option: &str,
) -> Result<ValidatorSet, Failure> {
    let chosen = listed.unwrap_or_else(|| committee.validators().collect());
    match chosen.iter().find(|validator| validator.index() >= committee.size()) {
        Some(stranger) => {
            let last = committee.size() - 1;
            Err(Failure::input(
                "usage",
                format!("{option} lists {stranger}, and this network has 0 to {last}"),
            ))
        }
        None => Ok(chosen),
    }
}

fn within(range: RangeInclusive<f64>) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
    }
}

fn list(text: &str) -> Result<ValidatorSet, String> {
    let number = |text: &str| text.trim().parse().ok().filter(|number| usize::from(*number) < VALIDATORS_MAX);
    let range = |item: &str| {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        Some(number(first)?..=number(last)?).filter(|range: &RangeInclusive<u16>| !range.is_empty())
    };
    let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
    let ranges = ranges.ok_or("expected validators' numbers and ranges, such as 0,5,10-14")?;
    Ok(ranges.into_iter().flatten().map(ValidatorId).collect())
}
