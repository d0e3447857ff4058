mod again;
mod results;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use switchyard_client::{Client, Proofs, key_file, now};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::job::{Job, Keys};
use crate::user::money_file::{self, Checks, Records};
use crate::user::payment_file::PaymentFile;
use crate::user::signing::test_keys;
use crate::user::values;

/// With more, the validators set the pace.
const THREADS_MAX: usize = 4;

/// Pay every line of a CSV file, each exactly once
#[derive(clap::Args)]
pub struct Args {
    /// The columns from, to and amount, and optionally reference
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
    /// Check the file, the keys and the name, print the count and the total, and send nothing
    #[arg(long)]
    dry_run: bool,
    /// The file holds the results of a finished job: pay its refused lines, as mended there. It needs a --name only if
    /// an earlier release ran the job
    #[arg(long)]
    only_refused: bool,
    #[command(flatten)]
    checks: Checks,
    #[command(flatten)]
    net: NetOptions,
}

/// Each payer costs two receipts, and one thread cannot check them as fast as a network makes them.
pub fn threads() -> usize {
    switchyard_harness::cores().min(THREADS_MAX)
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let mut layout = PaymentFile::new(args.only_refused);
    let Records { records: transfers, lines, total } =
        money_file::read(&args.file, &mut layout, &args.checks)?;
    let client = args.net.connect()?;
    let label = match (layout.first_job, args.name) {
        (Some(first), given) => again::label(&client, &first, layout.refused, given).await?,
        (None, Some(label)) => label,
        (None, None) => test_keys(&client.network().genesis, "--name")
            .map(|_| format!("job-{}-{}", now(), std::process::id()))?,
    };
    let destination = args.results.as_deref().map(|path| reserve_results(path, &args.file)).transpose()?;
    let job = Arc::new(Job::new(client.clone(), label.clone(), transfers));
    let keys = Arc::new(keys(&client, &args.key, &job).await?);
    client.ready(job.payers().next().and_then(|payer| client.validator_for(Scope::Account(payer)))).await?;
    let earlier = job.check_name().await?;

    let count = lines.len();
    let plan = format!("{count} lines, {total} in all, under the name {label}");
    if args.dry_run {
        let json = json!({"name": label, "count": count, "total": values::wide(total), "dry_run": true});
        return Ok(Report::new(format!("{plan}; nothing was sent"), json));
    }
    if earlier.is_empty() {
        job.claim(&keys).await?;
    }
    note!("paying {plan}");
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} lines").expect("a valid template");
    let progress = ProgressBar::new(lines.len() as u64).with_style(style);
    let results = job.run(&keys, earlier, &progress).await;
    progress.finish_and_clear();
    Ok(results::report(&job, &lines, results, destination))
}

fn reserve_results(path: &Path, payments: &Path) -> Result<Destination, Failure> {
    if path.canonicalize().ok() == payments.canonicalize().ok() && path.exists() {
        return Err(Failure::file(path, "the results would replace the payment file"));
    }
    Destination::reserve(path)
}

/// Matches every payer with a key before anything is sent.
async fn keys(client: &Client, paths: &[PathBuf], job: &Job) -> Result<Keys, Failure> {
    if paths.is_empty() {
        return Ok(Keys::Derived(test_keys(&client.network().genesis, "--key")?));
    }
    let read = |path: &PathBuf| key_file::read(path).map(|key| (key.public_key(), Arc::new(key)));
    let held: HashMap<_, _> = paths.iter().map(read).collect::<Result<_, _>>()?;
    let payers: Vec<_> = job.payers().collect();
    let mut accounts = client.accounts(&payers, None, Proofs::Skipped).await?.accounts;
    if accounts.iter().any(|account| !held.contains_key(&account.key)) {
        // One validator's word is enough to go ahead, but not to refuse.
        accounts = client.accounts(&payers, None, Proofs::Witnessed).await?.accounts;
    }
    let key_of = |(payer, account): (AccountId, Account)| match held.get(&account.key) {
        Some(key) => Ok((payer, key.clone())),
        None => {
            let message = format!("no --key is that of account {payer}, so nothing was sent");
            Err(Failure::refused("unauthorised", message).with("account", payer))
        }
    };
    payers.into_iter().zip(accounts).map(key_of).collect::<Result<_, _>>().map(Keys::ByPayer)
}
