//! Runs the conformance suite over a range of seeds, or replays one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
use std::panic;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SendError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use switchyard_sim::suite::{self, Plan};
use switchyard_sim::{Cluster, Detail, Trace};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_EVERY: u64 = 5_000;
/// With no run starting or ending for this long, those under way are in a deadlock or a loop.
const HUNG_AFTER: Duration = Duration::from_secs(600);

/// Simulates a network under faults for each seed, and checks every promise.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run.
    #[arg(long, default_value_t = 1)]
    runs: u64,
    /// One for each core unless given.
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Gives every network this size, in place of the seed's choice.
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=100))]
    validators: Option<u16>,
    /// Skips the seeds whose network never runs this protocol.
    #[arg(long, value_parser = switchyard_modules::all().iter().map(|protocol| protocol.name).collect::<Vec<_>>())]
    protocol: Option<String>,
    /// Stops once this many runs have failed.
    #[arg(long, default_value_t = 10)]
    failures_max: u64,
    /// Prints the plan and the events of one run.
    #[arg(long, conflicts_with = "runs")]
    trace: Option<Detail>,
}

enum Progress {
    Started(Box<Plan>),
    Passed(u64, Totals),
    Failed(u64, String),
}

#[derive(Default)]
struct Totals {
    runs: u64,
    blocks: u64,
    epochs: u64,
    downloads: u64,
    /// Runs in which relays were used, and in which a panel was narrow.
    relayed: u64,
    narrowed: u64,
    simulated: Duration,
    /// The longest wait in a siege, and its seed.
    worst: (Duration, u64),
}

impl Totals {
    fn of(cluster: Cluster) -> Self {
        Self {
            runs: 1,
            worst: (cluster.longest_wait, cluster.setup.seed),
            blocks: cluster.newest().height.0,
            epochs: cluster.epoch().config.number.0,
            downloads: cluster.machines.iter().map(|machine| machine.downloads).sum(),
            relayed: u64::from(cluster.overheard.quorums_relayed > 0),
            narrowed: u64::from(cluster.overheard.narrow_votes > 0),
            simulated: Duration::from_micros(cluster.now().0),
        }
    }

    fn add(&mut self, more: Self) {
        self.runs += more.runs;
        self.blocks += more.blocks;
        self.epochs += more.epochs;
        self.downloads += more.downloads;
        self.relayed += more.relayed;
        self.narrowed += more.narrowed;
        self.worst = self.worst.max(more.worst);
        self.simulated += more.simulated;
    }
}

thread_local! {
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

fn main() -> ExitCode {
    let args = Arc::new(Args::parse());
    if cfg!(panic = "abort") {
        eprintln!("this build cannot go on after a failed run: build it with `--profile sim`");
        return ExitCode::from(2);
    }
    panic::set_hook(Box::new(|panic| LAST_PANIC.set(panic.to_string())));
    let ((progress, news), next_run, began) = (mpsc::channel(), Arc::new(AtomicU64::new(0)), Instant::now());
    for _ in 0..args.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from) {
        let (args, next_run, progress) = (args.clone(), next_run.clone(), progress.clone());
        thread::spawn(move || work(&args, &next_run, &progress));
    }
    drop(progress);
    let (Totals { runs, blocks, epochs, downloads, relayed, narrowed, simulated, worst }, failed) =
        follow(&news, args.failures_max);
    print_line(format!(
        "{runs} passed, {failed} failed in {:.1?}: {blocks} blocks, {epochs} epochs, {downloads} downloads, {relayed} runs with relays, {narrowed} with narrow panels, {simulated:.0?} simulated",
        began.elapsed(),
    ));
    if !worst.0.is_zero() {
        print_line(format!(
            "the longest wait among liars on a healed network was {:?}, in seed {}",
            worst.0, worst.1
        ));
    }
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Prints each failure. Returns the totals of the runs that passed, and how many did not.
fn follow(news: &Receiver<Progress>, failures_max: u64) -> (Totals, u64) {
    let (mut totals, mut failed, mut running) = (Totals::default(), 0, BTreeMap::new());
    while failed < failures_max {
        match news.recv_timeout(HUNG_AFTER) {
            Ok(Progress::Started(plan)) => drop(running.insert(plan.setup.seed, plan)),
            Ok(Progress::Passed(seed, more)) => {
                running.remove(&seed);
                totals.add(more);
                if totals.runs.is_multiple_of(PROGRESS_EVERY) {
                    eprintln!("{} passed, {failed} failed so far", totals.runs);
                }
            }
            Ok(Progress::Failed(seed, cause)) => {
                print_failure(&running.remove(&seed).expect("it was started"), &cause);
                failed += 1;
            }
            Err(_) => {
                running.values().for_each(|plan| print_failure(plan, "never ended"));
                return (totals, failed + running.len() as u64);
            }
        }
    }
    (totals, failed)
}

fn work(args: &Args, next_run: &AtomicU64, progress: &Sender<Progress>) -> Result<(), SendError<Progress>> {
    let runs = std::iter::repeat_with(|| next_run.fetch_add(1, Relaxed)).take_while(|&run| run < args.runs);
    let plans = runs.map(|run| Plan::new(args.seed.wrapping_add(run), args.validators.map(usize::from)));
    let is_wanted = |plan: &Plan| {
        args.protocol.as_ref().is_none_or(|name| plan.protocols().any(|protocol| protocol.name == name))
    };
    for plan in plans.filter(is_wanted) {
        if args.trace.is_some() {
            print_line(format!("{plan:?}"));
        }
        progress.send(Progress::Started(Box::new(plan.clone())))?;
        let run = || Totals::of(suite::run(&plan, args.trace.map(|detail| Trace::new(detail, print_line))));
        progress.send(match panic::catch_unwind(run) {
            Ok(totals) => Progress::Passed(plan.setup.seed, totals),
            Err(_) => Progress::Failed(plan.setup.seed, LAST_PANIC.take()),
        })?;
    }
    Ok(())
}

fn print_failure(plan: &Plan, cause: &str) {
    print_line(format!(
        "seed {} ({plan}) {}\nreplay: {}\n",
        plan.setup.seed,
        cause.trim_end(),
        plan.replay_command()
    ));
}

/// Ends the program once its reader, such as `head`, has gone.
fn print_line(line: String) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(1);
    }
}
