//! The options of `bench`.

use std::ops::RangeInclusive;
use std::path::PathBuf;

use clap::value_parser;
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{Committee, ValidatorId, ValidatorSet};
use switchyard_user_io::Failure;

use super::workload::{NightOptions, WorkloadOptions};
use crate::options::NetOptions;

/// Measure a test network under the reference workload, the night or a trace, and check every answer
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
    /// Replay blocks during the run instead of after it, for a network that prunes them. A run of over two minutes with reads always does
    #[arg(long)]
    pub replay_live: bool,
    /// Keep the receipts and the waits of each --span-seconds in this file, as the run goes on
    #[arg(long, value_name = "CSV", conflicts_with = "trace")]
    pub spans: Option<PathBuf>,
    #[arg(long, value_name = "SECONDS", default_value_t = 300, value_parser = value_parser!(u64).range(1..))]
    pub span_seconds: u64,
    /// Threads that send transfers and check receipts [default: to suit the rate]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    pub threads: Option<u8>,
    /// Threads that send reads and check their proofs [default: to suit the rate]
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..))]
    pub read_threads: Option<u8>,
    #[command(flatten)]
    pub workload: WorkloadOptions,
    #[command(flatten)]
    pub night: NightOptions,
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

pub fn within(range: RangeInclusive<f64>) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
    }
}

pub fn list(text: &str) -> Result<ValidatorSet, String> {
    let number = |text: &str| text.trim().parse().ok().filter(|number| usize::from(*number) < VALIDATORS_MAX);
    let range = |item: &str| {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        Some(number(first)?..=number(last)?).filter(|range: &RangeInclusive<u16>| !range.is_empty())
    };
    let ranges: Option<Vec<_>> = text.split(',').map(range).collect();
    let ranges = ranges.ok_or("expected validators' numbers and ranges, such as 0,5,10-14")?;
    Ok(ranges.into_iter().flatten().map(ValidatorId).collect())
}
