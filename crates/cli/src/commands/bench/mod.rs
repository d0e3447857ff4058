mod args;
mod workload;

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Client, Error, Network, Options, now};
use switchyard_harness::bench::{Bench, Plan, Progress, Sent};
use switchyard_harness::load::{Answer, Routing};
use switchyard_harness::spans::Spans;
use switchyard_harness::summary::{Summary, write_tails, write_timeline};
use switchyard_harness::tally::{SEND_DELAY_MAX, Tally};
use switchyard_harness::trace::{self, Trace};
use switchyard_harness::workload::Workload;
use switchyard_types::Timestamp;
use tokio::time::Instant;

pub use self::args::Args;
use self::args::{Action, ResultFiles, among};
use switchyard_user_io::Exit;
use switchyard_user_io::Failure;
use switchyard_user_io::Report;
use switchyard_user_io::check_replaceable;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
/// A run that measures for longer keeps nothing that grows with its length, unless it is asked to.
const SHORT_RUN_MAX: Duration = Duration::from_secs(120);
/// What one thread sends and checks with over half of its core to spare. A submission costs as much as 4 of its transfers.
const SUBMISSIONS_PER_THREAD: f64 = 30_000.0;
const TRANSFERS_PER_THREAD: f64 = 4.0 * SUBMISSIONS_PER_THREAD;
const READS_PER_THREAD: f64 = 100_000.0;

pub fn run(args: Args) -> Result<Report, Failure> {
    let net = match (&args.action, &args.net) {
        (Some(Action::Merge { saved, files }), _) => {
            files.paths().try_for_each(|path| check_replaceable(path))?;
            let tally = merge(saved)?;
            return write_results(&tally, files).map(|()| report(&tally));
        }
        (None, net) => net.as_ref().ok_or_else(|| Failure::input("usage", "bench needs --net DIR"))?,
    };
    let network = net.network()?;
    let (plan, trace) = plan(&args, &network)?;
    // A path that cannot be written must not cost a whole run.
    for path in args.files.paths().chain(&args.spans).chain(&args.trace.outcomes).chain(&args.trace.balances)
    {
        check_replaceable(path)?;
        std::fs::write(path, "").map_err(|error| Failure::file(path, error))?;
    }
    let tally = super::block_on(async {
        let client = Client::new(network, Options { only: net.validator, timeout: net.timeout })?;
        match (trace, &args.spans) {
            (Some(trace), _) => replay_trace(&client, plan, trace, &args).await,
            (None, Some(path)) => measure_in_spans(&client, plan, path, &args).await,
            (None, None) => check(measure(&client, plan, |_| {}).await?, &args.files).await,
        }
    })?;
    Ok(report(&tally))
}

/// Also returns the trace, if there is one.
fn plan(args: &Args, network: &Network) -> Result<(Plan, Option<Arc<Trace>>), Failure> {
    let (test, committee) = (network.genesis.test.ok_or(Error::NotTestNetwork)?, network.committee());
    let members = among(args.sharing.members, committee, "--members")?;
    let (mut plan, trace) = if let Some(path) = &args.trace.trace {
        let trace = Arc::new(Trace::read(path, committee, members)?);
        let writers = threads(args.threads, trace.mean_rate() / SUBMISSIONS_PER_THREAD);
        (Plan { writers, ..Plan::new(test, committee, trace.clone()) }, Some(trace))
    } else {
        let shape = args.workload.shape(&args.night, committee, args.sharing.start_at)?;
        let workload = Arc::new(Workload::new(shape.clone(), committee, test.accounts, members));
        let transfers = shape.peak_rate() * (1.0 + shape.mishaps.retried) * workload.share();
        let submissions = transfers / f64::from(args.workload.per_signature);
        let reads = shape.peak_reads() * workload.share();
        let plan = Plan {
            workload: Some(workload.clone()),
            warm_up: args.workload.warm_up(),
            file_lines: args.workload.file_lines as usize,
            writers: threads(
                args.threads,
                submissions / SUBMISSIONS_PER_THREAD + transfers / TRANSFERS_PER_THREAD,
            ),
            readers: if reads > 0.0 { threads(args.read_threads, reads / READS_PER_THREAD) } else { 0 },
            ..Plan::new(test, committee, workload)
        };
        (plan, None)
    };
    if let Some(listed) = args.spread {
        plan.routing = Routing::Spread(among(listed, committee, "--spread")?.iter().collect());
    }
    plan.start_at = args.sharing.start_at.map(|unix_ms| Timestamp(unix_ms.saturating_mul(1000)));
    if let Some(start) = plan.start_at.filter(|start| *start < now()) {
        return Err(Failure::input("usage", format!("--start-at passed {:.1?} ago", now() - start)));
    }
    plan.members = members;
    plan.is_named = args.workload.named;
    let is_short = plan.schedule.duration() - plan.warm_up <= SHORT_RUN_MAX;
    let ResultFiles { save, timeline, tails } = &args.files;
    plan.with_timeline = timeline.is_some() || tails.is_some() || (save.is_some() && is_short);
    plan.replay_live = args.replay_live || (plan.readers > 0 && !is_short);
    Ok((plan, trace))
}

fn threads(chosen: Option<u8>, needed: f64) -> usize {
    chosen.map_or((needed.ceil() as usize).clamp(1, switchyard_harness::cores()), usize::from)
}

async fn measure(
    client: &Client,
    plan: Plan,
    observe: impl Fn(&Answer) + Send + Sync + 'static,
) -> Result<Sent, Failure> {
    note!("reading the opening balances and signing ahead");
    let duration = plan.schedule.duration();
    let bench = Bench::prepare(client, plan).await?;
    note!("ready, {:.1?} before the start", bench.start.saturating_duration_since(Instant::now()));
    let progress = tokio::spawn(show_progress(bench.progress.clone(), bench.start, duration));
    let sent = bench.send(observe).await;
    progress.abort();
    Ok(sent)
}

async fn measure_in_spans(client: &Client, plan: Plan, path: &Path, args: &Args) -> Result<Tally, Failure> {
    let spans = Arc::new(Mutex::new(Spans::new(plan.warm_up, args.span_seconds)));
    let (recorded, path) = (spans.clone(), path.to_owned());
    let (running, ended) = mpsc::channel::<()>();
    // A slow disk must not delay the load, nor a failed write end it.
    let writer = std::thread::spawn(move || {
        loop {
            let over = ended.recv_timeout(PROGRESS_INTERVAL) != Err(mpsc::RecvTimeoutError::Timeout);
            let copy = spans.lock().clone();
            let written = copy.write(&path);
            if over {
                return written;
            }
        }
    });
    let sent = measure(client, plan, move |answer| recorded.lock().record(answer)).await?;
    drop(running);
    let tally = check(sent, &args.files).await?;
    writer.join().expect("writing does not panic")?;
    Ok(tally)
}

/// The results are written first too, so that a check that is slow or is interrupted loses none.
async fn check(sent: Sent, files: &ResultFiles) -> Result<Tally, Failure> {
    write_results(&sent.tally, files)?;
    note!("checking every answer");
    let tally = sent.check().await;
    write_results(&tally, files).map(|()| tally)
}

async fn show_progress(progress: Arc<Mutex<Progress>>, start: Instant, duration: Duration) {
    tokio::time::sleep_until(start).await;
    note!("sending for {duration:.1?}");
    let mut late_before = 0;
    for elapsed in (1..).map(|step| PROGRESS_INTERVAL * step).take_while(|elapsed| *elapsed < duration) {
        tokio::time::sleep_until(start + elapsed).await;
        let Tally { settled, declined, refused, unanswered, sent_late, .. } = progress.lock().tally;
        note!("{elapsed:>5?}: {} receipts, {refused} refused, {unanswered} unanswered", settled + declined);
        if let late @ 1.. = sent_late.saturating_sub(std::mem::replace(&mut late_before, sent_late)) {
            note!("       bench fell behind: it sent {late} requests over {SEND_DELAY_MAX:?} late");
        }
    }
}

async fn replay_trace(client: &Client, plan: Plan, trace: Arc<Trace>, args: &Args) -> Result<Tally, Failure> {
    let outcomes = Arc::new(Mutex::new(Vec::new()));
    let (recorded, rows) = (outcomes.clone(), trace.clone());
    let sent = measure(client, plan, move |answer| recorded.lock().push(rows.outcome(answer))).await?;
    if let Some(path) = &args.trace.outcomes {
        trace::write_outcomes(path, std::mem::take(&mut outcomes.lock()))?;
    }
    let tally = check(sent, &args.files).await?;
    if let Some(path) = &args.trace.balances {
        let balances = trace.closing_balances(client, args.sharing.members.is_some()).await;
        let unread =
            |error| Failure::unknown("unknown", format!("the balances cannot be read back: {error}"));
        trace::write_csv(path, &["account", "balance"], balances.map_err(unread)?)?;
    }
    Ok(tally)
}

fn merge(saved: &[PathBuf]) -> Result<Tally, Failure> {
    let read = |path: &Path| -> Result<Tally, Failure> {
        let bytes = std::fs::read(path).map_err(|error| Failure::file(path, error))?;
        serde_json::from_slice(&bytes)
            .map_err(|error| Failure::file(path, format!("not from --save: {error}")))
    };
    let mut merged = read(&saved[0])?;
    for path in &saved[1..] {
        merged.merge(read(path)?).map_err(|error| Failure::file(path, error))?;
    }
    Ok(merged)
}

fn write_results(tally: &Tally, files: &ResultFiles) -> Result<(), Failure> {
    if let Some(path) = &files.save {
        let json = serde_json::to_vec(tally).expect("a tally is plain data");
        std::fs::write(path, json).map_err(|error| Failure::file(path, error))?;
    }
    if let Some(path) = &files.timeline {
        write_timeline(path, tally)?;
    }
    if let Some(path) = &files.tails {
        write_tails(path, tally)?;
    }
    Ok(())
}

fn report(tally: &Tally) -> Report {
    let summary = Summary::of(tally);
    let exit = match summary {
        Summary { wrong: 1.., .. } | Summary { refused: 1.., .. } => Exit::Refused,
        Summary { unanswered: 1.., .. } | Summary { checked: false, .. } => Exit::Unknown,
        _ => Exit::Done,
    };
    Report::new(summary.to_string(), summary).exit(exit)
}
