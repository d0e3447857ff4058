//! Runs the conformance suite over a range of seeds, or replays one.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
use std::panic;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SendError, Sender};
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
/// No run needs this much, so one of those under way is growing without end.
const RESIDENT_BYTES_PER_RUN_MAX: usize = 1 << 30;
const WATCH_EVERY: Duration = Duration::from_millis(200);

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
    /// Runs the seeds in which liars with no script try to hold up payments.
    #[arg(long)]
    improvised: bool,
    /// Runs the seeds in which members are admitted and retired amid the faults.
    #[arg(long, conflicts_with = "improvised")]
    changing: bool,
    /// Lets the liars of each seed try this many changes of their habits, and keep those that hurt.
    #[arg(long, default_value_t = 0, requires = "improvised")]
    tries: u64,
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
    Failed(Box<Plan>, String),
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
    /// Runs in which a validator called on the backstop.
    backstopped: u64,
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
            backstopped: u64::from(cluster.overheard.demands > 0),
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
        self.backstopped += more.backstopped;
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
    let (
        Totals { runs, blocks, epochs, downloads, relayed, narrowed, backstopped, simulated, worst },
        failed,
    ) = follow(&news, &args);
    print_line(format!(
        "{runs} passed, {failed} failed in {:.1?}: {blocks} blocks, {epochs} epochs, {downloads} downloads, {relayed} runs with relays, {narrowed} with narrow panels, {backstopped} with the backstop, {simulated:.0?} simulated",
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
fn follow(news: &Receiver<Progress>, args: &Args) -> (Totals, u64) {
    let (mut totals, mut failed, mut running) = (Totals::default(), 0, BTreeMap::<_, Box<Plan>>::new());
    let mut last_news = Instant::now();
    while failed < args.failures_max {
        let progress = news.recv_timeout(WATCH_EVERY);
        if progress.is_ok() {
            last_news = Instant::now();
        }
        let is_swollen = resident_bytes() > (running.len() + 4) * RESIDENT_BYTES_PER_RUN_MAX;
        if is_swollen || last_news.elapsed() > HUNG_AFTER {
            let cause =
                if is_swollen { "was under way when a run used up the memory" } else { "never ended" };
            running.values().for_each(|plan| print_failure(args, plan, cause));
            return (totals, failed + running.len() as u64);
        }
        match progress {
            Ok(Progress::Started(plan)) => drop(running.insert(plan.setup.seed, plan)),
            Ok(Progress::Passed(seed, more)) => {
                running.remove(&seed);
                totals.add(more);
                if totals.runs.is_multiple_of(PROGRESS_EVERY) {
                    eprintln!("{} passed, {failed} failed so far", totals.runs);
                }
            }
            Ok(Progress::Failed(plan, cause)) => {
                running.remove(&plan.setup.seed);
                print_failure(args, &plan, &cause);
                failed += 1;
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => break,
        }
    }
    (totals, failed)
}

/// Zero where the system does not say.
fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok())
        .map_or(0, |kibibytes: usize| kibibytes << 10)
}

fn work(args: &Args, next_run: &AtomicU64, progress: &Sender<Progress>) -> Result<(), SendError<Progress>> {
    let runs = std::iter::repeat_with(|| next_run.fetch_add(1, Relaxed)).take_while(|&run| run < args.runs);
    let plan = match () {
        _ if args.improvised => Plan::improvised,
        _ if args.changing => Plan::changing,
        _ => Plan::new,
    };
    let plans = runs.map(|run| plan(args.seed.wrapping_add(run), args.validators.map(usize::from)));
    let is_wanted = |plan: &Plan| {
        args.protocol.as_ref().is_none_or(|name| plan.protocols().any(|protocol| protocol.name == name))
    };
    for plan in plans.filter(is_wanted) {
        let (seed, mut totals) = (plan.setup.seed, Totals::default());
        let mut run = |plan: &Plan, trace: Option<Detail>| {
            progress.send(Progress::Started(Box::new(plan.clone()))).map_err(|_| String::new())?;
            let run = || suite::run(plan, trace.map(|detail| Trace::new(detail, print_line)));
            let cluster = panic::catch_unwind(run).map_err(|_| LAST_PANIC.take())?;
            let harm = suite::harm(&cluster);
            totals.add(Totals::of(cluster));
            Ok(harm)
        };
        let (plan, outcome) = match args.trace {
            Some(_) if !args.improvised => (plan, Ok(0.0)),
            _ => suite::search(&plan, args.tries, |plan| run(plan, None)),
        };
        if args.trace.is_some() {
            print_line(format!("{plan:?}"));
        }
        let outcome = if args.trace.is_some() { run(&plan, args.trace) } else { outcome };
        progress.send(match outcome {
            Ok(_) => Progress::Passed(seed, totals),
            Err(cause) => Progress::Failed(Box::new(plan), cause),
        })?;
    }
    Ok(())
}

fn print_failure(args: &Args, plan: &Plan, cause: &str) {
    let tries = if args.tries > 0 { format!(" --tries {}", args.tries) } else { String::new() };
    print_line(format!(
        "seed {} ({plan}) {}\nreplay: {}{tries}\n",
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
