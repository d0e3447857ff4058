//! Pays every line of a file, each exactly once.
//!
//! A job first reserves its name with a transfer of zero from each payer to itself. Blocks show these as `zero_amount`, and
//! statements leave them out. If different files race for one name, at most one pays. The error is `undecided` until the race
//! is over, so run them again.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde_json::json;
use switchyard_client::{Cause, Client, Error, Job, Keys, Run, Signer, now};
use switchyard_types::{Line, Scope, TestNetwork};
use switchyard_user_io::values::test_keys;
use switchyard_user_io::{Destination, Failure, Manner, Report, note, values};

use crate::money_file::{Checks, Records};
use crate::payment_file::PaymentFile;
use crate::{again, money_file, payees, refusals, results, without_details};

/// Each field is the argument of that name of `switchyard submit`.
#[derive(Default)]
pub struct Request {
    pub file: PathBuf,
    pub name: Option<String>,
    pub key: Vec<PathBuf>,
    pub results: Option<PathBuf>,
    pub dry_run: bool,
    pub only_refused: bool,
    pub checked_references: bool,
    pub checked_groups: bool,
    pub all_or_nothing: bool,
    pub expires_in: Option<Duration>,
    pub fence: Option<switchyard_client::Fence>,
    pub checks: Checks,
}

/// Shows how many lines are final.
pub trait Progress: Clone + Send + Sync + 'static {
    /// Earlier runs have `done` so many of the `count` lines.
    fn begin(done: usize, count: usize) -> Self;
    fn advance(&self, lines: usize);
    fn end(self);
}

/// It calls `connect` only once the file has been read.
pub async fn pay<P: Progress>(
    request: Request,
    connect: impl FnOnce() -> Result<Client, Failure>,
) -> Result<Report, Failure> {
    let (mut layout, began) = (PaymentFile::new(request.only_refused), Instant::now());
    // An earlier release may have begun a file that is now refused. Mended, that would be another job.
    let (Records { records: transfers, lines, total }, unless_begun) =
        match money_file::read(&request.file, &mut layout, &request.checks) {
            Ok(records) => (records, None),
            Err(refusal) if request.name.is_none() || request.only_refused => return Err(refusal),
            Err(refusal) => {
                match money_file::read(
                    &request.file,
                    &mut layout,
                    &Checks { is_begun: true, ..request.checks },
                ) {
                    Ok(records) => (records, Some(refusal)),
                    Err(_) => return Err(refusal),
                }
            }
        };
    let client = connect()?.through_stalls();
    let label = match layout.first_job.clone().or_else(|| request.name.clone()) {
        Some(label) => label,
        None => test_keys(&client.network().genesis, "--name")
            .map(|_| format!("job-{}-{}", now(), std::process::id()))?,
    };
    let destination =
        request.results.as_deref().map(|path| reserve_results(path, &request.file)).transpose()?;
    let held = held_keys(&client, &request.key).await?;
    client.ready(client.validator_for(Scope::Account(transfers[0].from))).await?;
    let has_details = !layout.details.is_empty();
    let records = std::mem::take(&mut layout.details).into_lines(transfers, request.all_or_nothing);
    let (job, unless_begun) = match request.only_refused {
        true => {
            job_of_refused(
                &client,
                &label,
                &layout,
                (records.collect(), &lines),
                request.name,
                request.all_or_nothing,
                [request.checked_references, request.checked_groups],
            )
            .await?
        }
        false => (Job::new(label, records), unless_begun),
    };
    let manner = Manner {
        expires_in: request.expires_in,
        fence: request.fence,
        is_retry: false,
        is_checked_unpaid: request.only_refused,
        has_checked_groups: request.checked_groups,
    };
    let not_after = manner.not_after(&client, began).await?;
    let (job, mut run) = without_details::begin(&client, job, |job| manner.impose(job, not_after)).await?;
    if run.is_new() {
        unless_begun.map_or(Ok(()), Err)?;
        check_new_name(job.label(), request.only_refused)?;
    }
    let keys = held.for_payers(&client, &run).await?;
    if let Some(obstacle) = obstacle(&run, &*keys, request.dry_run)? {
        return Ok(results::report(&job, (&lines, has_details), run.results(Some(obstacle)), destination));
    }

    let (count, label) = (lines.len(), job.label());
    let plan = format!("{count} lines, {total} in all, under the name {label}");
    let earlier = run.results(None).verdicts;
    if request.dry_run {
        run.require_free_name().await?;
        payees::require_known(&client, &job, &earlier, &lines).await?;
        let json = json!({"name": label, "count": count, "total": values::wide(total), "dry_run": true});
        let json = values::with_texts(json, &["total"]);
        return Ok(Report::new(format!("{plan}; nothing was sent"), json));
    }
    run.claim(&keys).await?;
    note!("paying {plan}");
    let done = earlier.into_iter().filter(|verdict| !verdict.is_open()).count();
    let bar = P::begin(done, count);
    let progress = bar.clone();
    let results = run.pay(&keys, move |lines| progress.advance(lines)).await;
    bar.end();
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
