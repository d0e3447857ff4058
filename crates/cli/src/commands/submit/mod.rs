//! The command `submit`.
//!
//! A job first reserves its name with a transfer of zero from each payer to itself. Blocks show these as `zero_amount`, and
//! statements leave them out. If different files race for one name, at most one pays. The error is `undecided` until the race
//! is over, so run them again.

mod again;
mod payees;
mod refusals;
mod results;
mod without_details;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use switchyard_client::{Cause, Client, Error, Job, Keys, Run, Signer, now};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::{NetOptions, seconds};
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::money_file::{self, Checks, Records};
use crate::user::payment_file::PaymentFile;
use crate::user::sending::Manner;
use crate::user::signing::test_keys;
use crate::user::values;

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
    let (mut layout, began) = (PaymentFile::new(args.only_refused), Instant::now());
    // An earlier release may have begun a file that is now refused. Mended, that would be another job.
    let (Records { records: transfers, lines, total }, unless_begun) =
        match money_file::read(&args.file, &mut layout, &args.checks) {
            Ok(records) => (records, None),
            Err(refusal) if args.name.is_none() || args.only_refused => return Err(refusal),
            Err(refusal) => {
                match money_file::read(&args.file, &mut layout, &Checks { is_begun: true, ..args.checks }) {
                    Ok(records) => (records, Some(refusal)),
                    Err(_) => return Err(refusal),
                }
            }
        };
    let client = args.net.connect()?.through_stalls();
    let label = match layout.first_job.clone().or_else(|| args.name.clone()) {
        Some(label) => label,
        None => test_keys(&client.network().genesis, "--name")
            .map(|_| format!("job-{}-{}", now(), std::process::id()))?,
    };
    let destination = args.results.as_deref().map(|path| reserve_results(path, &args.file)).transpose()?;
    let held = held_keys(&client, &args.key).await?;
    client.ready(client.validator_for(Scope::Account(transfers[0].from))).await?;
    let has_details = !layout.details.is_empty();
    let records = std::mem::take(&mut layout.details).into_lines(transfers, args.all_or_nothing);
    let (job, unless_begun) = match args.only_refused {
        true => {
            job_of_refused(
                &client,
                &label,
                &layout,
                (records.collect(), &lines),
                args.name,
                args.all_or_nothing,
                [args.checked_references, args.checked_groups],
            )
            .await?
        }
        false => (Job::new(label, records), unless_begun),
    };
    let manner = Manner {
        expires_in: args.expires_in,
        fence: args.fence,
        is_retry: false,
        is_checked_unpaid: args.only_refused,
        has_checked_groups: args.checked_groups,
    };
    let not_after = manner.not_after(&client, began).await?;
    let (job, mut run) = without_details::begin(&client, job, |job| manner.impose(job, not_after)).await?;
    if run.is_new() {
        unless_begun.map_or(Ok(()), Err)?;
        check_new_name(job.label(), args.only_refused)?;
    }
    let keys = held.for_payers(&client, &run).await?;
    if let Some(obstacle) = obstacle(&run, &*keys, args.dry_run)? {
        return Ok(results::report(&job, (&lines, has_details), run.results(Some(obstacle)), destination));
    }

    let (count, label) = (lines.len(), job.label());
    let plan = format!("{count} lines, {total} in all, under the name {label}");
    let earlier = run.results(None).verdicts;
    if args.dry_run {
        run.require_free_name().await?;
        payees::require_known(&client, &job, &earlier, &lines).await?;
        let json = json!({"name": label, "count": count, "total": values::wide(total), "dry_run": true});
        let json = values::with_texts(json, &["total"]);
        return Ok(Report::new(format!("{plan}; nothing was sent"), json));
    }
    run.claim(&keys).await?;
    note!("paying {plan}");
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} lines").expect("a valid template");
    let done = earlier.into_iter().filter(|verdict| !verdict.is_open()).count();
    let bar = ProgressBar::new(count as u64).with_style(style).with_position(done as u64);
    let progress = bar.clone();
    let results = run.pay(&keys, move |lines| progress.inc(lines as u64)).await;
    bar.finish_and_clear();
    Ok(results::report(&job, (&lines, has_details), results?, destination))
}

/// The job for the refused `records` of `first_job`, and the failure that stops it unless it has been begun.
async fn job_of_refused(
    client: &Client,
    first_job: &str,
    file: &PaymentFile,
    (records, lines): (Vec<Line>, &[usize]),
    given_name: Option<String>,
    is_one_group: bool,
    [has_checked_references, has_checked_groups]: [bool; 2],
) -> Result<(Job, Option<Failure>), Failure> {
    // Where the user's word is needed, `again::label` demands it.
    let retry = Job::of_refused(first_job, refusals::listed_in(file).zip(records))
        .checked_unpaid(true)
        .checked_groups(has_checked_groups);
    let rewritten =
        refusals::check(client, first_job, &retry, lines, is_one_group, has_checked_references).await?;
    let label = again::label(client, first_job, &retry, given_name).await?;
    if label == retry.label() {
        return Ok((retry, rewritten));
    }
    // This job rests on no refusal, so it must not begin anew on a chain that has lost its first run.
    let undone = Error::NotRefused { line: None, has_succeeded: false };
    Ok((Job::of(label, retry.action().clone()).only_if_begun(undone), None))
}

fn check_new_name(label: &str, is_derived: bool) -> Result<(), Failure> {
    values::check_new_name(label)?;
    if !is_derived && label.contains(char::is_control) {
        let message = format!(
            "a file of results cannot hold the tab or the like in the name {label:?}, so nothing was sent"
        );
        return Err(Failure::input("usage", message));
    }
    Ok(())
}

/// Why nothing can be sent. That is a plain failure, unless there are results of earlier runs to report with it.
fn obstacle(run: &Run, keys: &dyn Keys, is_dry: bool) -> Result<Option<Error>, Failure> {
    let (error, payer) = match (run.check(keys), run.owing().find(|payer| !keys.has_key_of(*payer))) {
        (Ok(()), _) => return Ok(None),
        (Err(Error::Signing { .. }), Some(Scope::Account(payer))) => {
            let detail = format!("no --key is that of account {payer}, so nothing was sent");
            (Error::Refused { cause: Cause::Unauthorised, detail }, Some(payer))
        }
        (Err(Error::Signing { detail }), _) => {
            return Err(Failure::input("usage", format!("all or nothing: {detail}. Nothing was sent")));
        }
        (Err(error), _) => (error, None),
    };
    match payer {
        _ if !run.is_new() && !is_dry => Ok(Some(error)),
        Some(payer) => Err(Failure::from(error).with("account", payer)),
        None => Err(error.into()),
    }
}

fn reserve_results(path: &Path, payments: &Path) -> Result<Destination, Failure> {
    if path.canonicalize().ok() == payments.canonicalize().ok() && path.exists() {
        return Err(Failure::file(path, "the results would replace the payment file"));
    }
    Destination::reserve(path)
}

/// Those that the user has given, or else a test network's.
enum Held {
    Derived(TestNetwork),
    Given(Vec<Signer>),
}

async fn held_keys(client: &Client, paths: &[PathBuf]) -> Result<Held, Failure> {
    if paths.is_empty() {
        return test_keys(&client.network().genesis, "--key").map(Held::Derived);
    }
    let mut keys = Vec::new();
    for path in paths {
        keys.push(Signer::open(path).await?);
    }
    Ok(Held::Given(keys))
}

impl Held {
    async fn for_payers(self, client: &Client, run: &Run) -> Result<Arc<dyn Keys>, Error> {
        Ok(match self {
            Self::Derived(test) => Arc::new(test),
            Self::Given(keys) => Arc::new(client.key_ring(keys, run.owing()).await?),
        })
    }
}
