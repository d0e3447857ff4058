use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use serde_json::json;
use switchyard_client::{Cause, Client, Proofs, key_file, now};
use switchyard_types::*;

use crate::failure::{Exit, Failure};
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::job::{Job, Keys, Results, Verdict};
use crate::user::payment_file::{self, Payments, Reading};
use crate::user::signing::test_keys;
use crate::user::table::{Table, Untrusted};
use crate::user::values;

const PROBLEMS_SHOWN_MAX: usize = 20;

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
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let payments = read(&args.file, &args.reading)?;
    let (total, Payments { transfers, lines }) = (payments.total(), payments);
    let client = args.net.connect()?;
    let label = match args.name {
        Some(label) => label,
        None => test_keys(&client.network().genesis, "--name")
            .map(|_| format!("job-{}-{}", now(), std::process::id()))?,
    };
    let destination = args.results.as_deref().map(|path| reserve_results(path, &args.file)).transpose()?;
    let job = Arc::new(Job::new(client.clone(), label.clone(), transfers));
    let keys = keys(&client, &args.key, &job).await?;
    let validator = client
        .ready(job.payers().next().and_then(|payer| client.validator_for(Scope::Account(payer))))
        .await?;
    let earlier = job.check_name(validator).await?;

    let (count, plan) =
        (lines.len(), format!("{} lines, {total} in all, under the name {label}", lines.len()));
    if args.dry_run {
        let json = json!({"name": label, "count": count, "total": values::wide(total), "dry_run": true});
        return Ok(Report::new(format!("{plan}; nothing was sent"), json));
    }
    note!("paying {plan}");
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} lines").expect("a valid template");
    let progress = ProgressBar::new(lines.len() as u64).with_style(style);
    let results = job.run(keys, earlier, &progress).await;
    progress.finish_and_clear();
    Ok(report(&label, job.transfers(), &lines, results, destination))
}

fn read(path: &Path, reading: &Reading) -> Result<Payments, Failure> {
    let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
    payment_file::parse(&bytes, reading).map_err(|problems| {
        let shown = &problems[..problems.len().min(PROBLEMS_SHOWN_MAX)];
        let list: String =
            shown.iter().map(|problem| format!("\n  line {}: {}", problem.line, problem.cause)).collect();
        Failure::file(path, format!("{} problem(s), so nothing was sent{list}", problems.len()))
            .with("line", problems[0].line)
            .with("problems", shown)
    })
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

#[derive(Serialize)]
struct Line {
    line: usize,
    status: &'static str,
    height: Option<Height>,
    index: Option<u32>,
    id: Option<String>,
}

impl Line {
    fn new(line: usize, verdict: Verdict) -> Self {
        let status = verdict.status();
        match verdict {
            Verdict::Final { height, index, id, .. } => {
                Self { line, status, height: Some(height), index: Some(index), id: Some(id.to_string()) }
            }
            _ => Self { line, status, height: None, index: None, id: None },
        }
    }
}

fn report(
    label: &str,
    transfers: &[Transfer],
    lines: &[usize],
    results: Results,
    destination: Option<Destination>,
) -> Report {
    let Results { verdicts, stopped_by } = results;
    let count = |wanted: fn(&Verdict) -> bool| verdicts.iter().filter(|verdict| wanted(verdict)).count();
    let is_settled = |verdict: &Verdict| matches!(verdict, Verdict::Final { outcome: Outcome::Settled, .. });
    let settled = count(is_settled);
    let repeats = count(|verdict| matches!(verdict, Verdict::Final { repeat: true, .. }));
    let (unknown, not_sent) = (
        count(|verdict| matches!(verdict, Verdict::Unknown)),
        count(|verdict| matches!(verdict, Verdict::NotSent)),
    );
    let used = count(|verdict| matches!(verdict, Verdict::Used));
    let refused = verdicts.len() - settled - unknown - not_sent - used;
    let amounts = transfers.iter().map(|transfer| u128::from(transfer.amount));
    let paid = amounts.clone().zip(&verdicts).filter(|(_, verdict)| is_settled(verdict));
    let (total, paid): (u128, u128) = (amounts.sum(), paid.map(|(amount, _)| amount).sum());
    let mut message = format!("{settled} settled, {refused} refused; {paid} of {total} is paid");
    if repeats > 0 {
        message += &format!("; {repeats} lines were final from an earlier run");
    }
    if used > 0 {
        message += &format!("; {used} more are final, but their results are pruned: do not pay them again");
    }
    let mut json = json!({
        "name": label, "count": verdicts.len(), "total": values::wide(total), "settled_total": values::wide(paid),
        "settled": settled, "refused": refused, "unknown": unknown, "not_sent": not_sent, "repeats": repeats,
        "used": used,
    });
    let exit = match stopped_by {
        None if refused + used == 0 => Exit::Done,
        None => Exit::Refused,
        Some(error) => {
            message += &format!("; {unknown} unknown, {not_sent} not sent. The job stopped: {error}. ");
            let (code, exit, advice) = match error.is_refusal(Cause::Conflict) {
                true => ("conflict", Exit::Refused, "This name has been used for other contents".into()),
                false if error.is_refusal(Cause::OutOfNames) => {
                    ("out_of_names", Exit::Refused, format!("Run it again then with --name {label}"))
                }
                false if not_sent == verdicts.len() => {
                    ("unavailable", Exit::NotNow, "Nothing was sent".into())
                }
                false => (
                    "unknown",
                    Exit::Unknown,
                    format!("Run it again with --name {label}: no line is paid twice"),
                ),
            };
            message += &advice;
            (json["error"], json["message"]) = (json!(code), json!(message));
            exit
        }
    };
    note!("{message}");
    let lines: Vec<_> = lines.iter().zip(verdicts).map(|(line, verdict)| Line::new(*line, verdict)).collect();
    let table = table(transfers, &lines);
    let saved = destination.map(|destination| destination.write(&table));
    if matches!(saved, Some(Ok(()))) {
        return Report::new("", json).exit(exit);
    }
    json["lines"] = json!(lines);
    Report::new(table, json).exit(exit).unless(saved.unwrap_or(Ok(())))
}

fn table(transfers: &[Transfer], lines: &[Line]) -> String {
    let mut table =
        Table::new(&["line", "from", "to", "amount", "reference", "status", "height", "index", "id"]);
    for (Transfer { from, to, amount, reference }, Line { line, status, height, index, id }) in
        transfers.iter().zip(lines)
    {
        table.push((line, from, to, amount, Untrusted(reference), status, height, index, id));
    }
    table.into_text()
}
