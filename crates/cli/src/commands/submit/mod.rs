mod again;
mod refusals;
mod results;

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;
use switchyard_client::{Cause, Client, Error, Proofs, key_file, now};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::job::{Job, Keys, Recoveries, Results, Verdict};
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
    let client = args.net.connect()?;
    let label = match layout.first_job.clone().or_else(|| args.name.clone()) {
        Some(label) => label,
        None => test_keys(&client.network().genesis, "--name")
            .map(|_| format!("job-{}-{}", now(), std::process::id()))?,
    };
    let destination = args.results.as_deref().map(|path| reserve_results(path, &args.file)).transpose()?;
    let held = held_keys(&client, &args.key)?;
    client.ready(client.validator_for(Scope::Account(transfers[0].from))).await?;
    let recoveries = Recoveries::fetch(&client).await?;
    let (label, unless_begun, first_payer) = match args.only_refused {
        true => {
            let (rewritten, first_payer) =
                refusals::check(&client, &label, &layout, &transfers, &lines).await?;
            (again::label(&client, &label, &layout.refused, args.name).await?, rewritten, first_payer)
        }
        false => (label, unless_begun, None),
    };
    let job = Job::new(client.clone(), recoveries, label.clone(), transfers).also_claiming(first_payer);
    let job = Arc::new(if args.only_refused { job.bound_to_its_chain() } else { job });
    let mut earlier = job.check_name().await?;
    if earlier.is_empty() {
        unless_begun.map_or(Ok(()), Err)?;
        values::check_new_name(&label)?;
        if label.contains(char::is_control) && !args.only_refused {
            let message = format!(
                "a file of results cannot hold the tab or the like in the name {label:?}, so nothing was sent"
            );
            return Err(Failure::input("usage", message));
        }
    }
    let keys = Arc::new(keys(&client, held, &job).await?);
    if let Some(payer) = job.owing(&earlier).find(|payer| !keys.has(*payer)) {
        let detail = format!("no --key is that of account {payer}, so nothing was sent");
        if earlier.is_empty() || args.dry_run {
            return Err(Failure::refused("unauthorised", detail).with("account", payer));
        }
        let stopped_by = Some(Error::Refused { cause: Cause::Unauthorised, detail });
        let results = Results { stopped_by, ..job.results_of(&earlier, Verdict::NotSent) };
        return Ok(results::report(&job, &lines, results, destination));
    }

    let count = lines.len();
    let plan = format!("{count} lines, {total} in all, under the name {label}");
    if args.dry_run {
        let json = json!({"name": label, "count": count, "total": values::wide(total), "dry_run": true});
        return Ok(Report::new(format!("{plan}; nothing was sent"), json));
    }
    if earlier.is_empty() {
        job.claim(&keys).await?;
    }
    job.withhold_paid_again(&mut earlier).await?;
    note!("paying {plan}");
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} lines").expect("a valid template");
    let progress = ProgressBar::new(lines.len() as u64).with_style(style);
    let results = job.confirm(job.run(&keys, earlier, &progress).await).await;
    progress.finish_and_clear();
    Ok(results::report(&job, &lines, results, destination))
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
    Given(HashMap<PublicKey, Arc<SecretKey>>),
}

fn held_keys(client: &Client, paths: &[PathBuf]) -> Result<Held, Failure> {
    if paths.is_empty() {
        return test_keys(&client.network().genesis, "--key").map(Held::Derived);
    }
    let read = |path: &PathBuf| key_file::read(path).map(|key| (key.public_key(), Arc::new(key)));
    Ok(Held::Given(paths.iter().map(read).collect::<Result<_, _>>()?))
}

/// Matches the payers with keys, as far as those are held.
async fn keys(client: &Client, held: Held, job: &Job) -> Result<Keys, Failure> {
    let held = match held {
        Held::Derived(test) => return Ok(Keys::Derived(test)),
        Held::Given(held) => held,
    };
    let payers: Vec<_> = job.claimants().collect();
    let accounts = client.accounts(&payers, None, Proofs::Witnessed).await?.accounts;
    let key_of = |(payer, account): (AccountId, Account)| Some((payer, held.get(&account.key)?.clone()));
    Ok(Keys::ByPayer(payers.into_iter().zip(accounts).filter_map(key_of).collect()))
}
