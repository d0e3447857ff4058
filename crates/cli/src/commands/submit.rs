//! The command `submit`.

use std::path::PathBuf;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};
use switchyard_payment_files::{Progress, Request};
use switchyard_user_io::values::seconds;
use switchyard_user_io::{Failure, Report, values};

use crate::options::{Checks, NetOptions};

/// With more, the validators set the pace.
const THREADS_MAX: usize = 4;

/// Pay every line of a CSV file, each exactly once
#[derive(clap::Args)]
pub struct Args {
    /// The columns from, to and amount, and optionally reference, tag (or uetr), digest, return and linked_group
    file: PathBuf,
    /// Your name for this job. Running it again under this name, at any time, pays only what is unpaid
    #[arg(long, value_parser = values::name)]
    name: Option<String>,
    /// A paying account's key. Repeat it for payers with different keys
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
    /// Write each line's result here, as CSV, instead of printing it
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    /// Check the file, the keys, the accounts and the name, print the count and the total, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// The file holds the results of a finished job: pay its refused lines, as mended there. It needs a --name only if
    /// an earlier release ran the job
    #[arg(long)]
    only_refused: bool,
    /// With --only-refused, once the job's blocks are pruned: no spreadsheet has rewritten a reference, as from 000123 to 123
    #[arg(long, requires = "only_refused")]
    checked_references: bool,
    /// For a retry of a pruned try from before version 4: your records show that it leaves out no line of a linked group
    #[arg(long, requires = "only_refused")]
    checked_groups: bool,
    /// Settle every line or none. The file must fit one submission: up to 2,000 lines, whose payers have one key
    #[arg(long)]
    all_or_nothing: bool,
    /// No block that is dated later than this from now can include a line
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    expires_in: Option<Duration>,
    /// The number from `fence raise`. No block can include a line once its payer's key has another
    #[arg(long, value_name = "N")]
    fence: Option<switchyard_client::Fence>,
    #[command(flatten)]
    checks: Checks,
    #[command(flatten)]
    net: NetOptions,
}

/// Each payer costs two receipts, and one thread cannot check them as fast as a network makes them.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX)
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let request = Request {
        file: args.file,
        name: args.name,
        key: args.key,
        results: args.results,
        dry_run: args.dry_run,
        only_refused: args.only_refused,
        checked_references: args.checked_references,
        checked_groups: args.checked_groups,
        all_or_nothing: args.all_or_nothing,
        expires_in: args.expires_in,
        fence: args.fence,
        checks: (&args.checks).into(),
    };
    switchyard_payment_files::pay::<Bar>(request, || args.net.connect()).await
}

#[derive(Clone)]
struct Bar(ProgressBar);

impl Progress for Bar {
    fn begin(done: usize, count: usize) -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} lines")
            .expect("a valid template");
        Self(ProgressBar::new(count as u64).with_style(style).with_position(done as u64))
    }

    fn advance(&self, lines: usize) {
        self.0.inc(lines as u64);
    }

    fn end(self) {
        self.0.finish_and_clear();
    }
}
