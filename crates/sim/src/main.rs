//! Runs the conformance suite over a range of seeds, or replays one.

use std::cell::RefCell;
use std::io::Write;
use std::panic;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use clap::Parser;
use switchyard_sim::suite::{self, Plan};
use switchyard_sim::{Detail, Trace};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PROGRESS_EVERY: u64 = 5_000;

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
    /// Skips the seeds whose network does not start on this protocol.
    #[arg(long, value_parser = switchyard_modules::all().iter().map(|protocol| protocol.name).collect::<Vec<_>>())]
    protocol: Option<String>,
    /// Starts no more runs after this many have failed.
    #[arg(long, default_value_t = 10)]
    failures_max: u64,
    /// Prints the plan and the events of one run.
    #[arg(long, conflicts_with = "runs")]
    trace: Option<Detail>,
}

#[derive(Default)]
struct Totals {
    started: AtomicU64,
    passed: AtomicU64,
    failed: AtomicU64,
    blocks: AtomicU64,
    epochs: AtomicU64,
    downloads: AtomicU64,
    simulated_us: AtomicU64,
}

thread_local! {
    static LAST_PANIC: RefCell<String> = const { RefCell::new(String::new()) };
}

fn main() -> ExitCode {
    let args = Args::parse();
    if cfg!(panic = "abort") {
        eprintln!("this build cannot go on after a failed run: build it with `--profile sim`");
        return ExitCode::from(2);
    }
    panic::set_hook(Box::new(|panic| LAST_PANIC.set(panic.to_string())));
    let (totals, began) = (Totals::default(), Instant::now());
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| work(&args, &totals));
        }
    });
    let [passed, failed, blocks, epochs, downloads, simulated_us] =
        [totals.passed, totals.failed, totals.blocks, totals.epochs, totals.downloads, totals.simulated_us]
            .map(AtomicU64::into_inner);
    println!(
        "{passed} passed, {failed} failed in {:.1} s: {blocks} blocks, {epochs} epochs, {downloads} downloads, {} s simulated",
        began.elapsed().as_secs_f64(),
        simulated_us / 1_000_000,
    );
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn work(args: &Args, totals: &Totals) {
    loop {
        let run = totals.started.fetch_add(1, Relaxed);
        if run >= args.runs || totals.failed.load(Relaxed) >= args.failures_max {
            return;
        }
        if run > 0 && run.is_multiple_of(PROGRESS_EVERY) {
            eprintln!("{run} of {} runs started", args.runs);
        }
        let plan = Plan::new(args.seed.wrapping_add(run), args.validators.map(usize::from));
        if args.protocol.as_ref().is_none_or(|name| name == plan.setup.protocol) {
            run_one(args, &plan, totals);
        }
    }
}

fn run_one(args: &Args, plan: &Plan, totals: &Totals) {
    if args.trace.is_some() {
        print_line(format!("{plan:?}"));
    }
    let Ok(cluster) =
        panic::catch_unwind(|| suite::run(plan, args.trace.map(|detail| Trace::new(detail, print_line))))
    else {
        totals.failed.fetch_add(1, Relaxed);
        let (seed, cause) = (plan.setup.seed, LAST_PANIC.take());
        return print_line(format!(
            "seed {seed} ({plan}) {}\nreplay: {}\n",
            cause.trim_end(),
            plan.replay_command()
        ));
    };
    totals.passed.fetch_add(1, Relaxed);
    totals.blocks.fetch_add(cluster.newest().height.0, Relaxed);
    totals.epochs.fetch_add(cluster.epoch().config.number.0, Relaxed);
    totals.downloads.fetch_add(cluster.machines.iter().map(|machine| machine.downloads).sum(), Relaxed);
    totals.simulated_us.fetch_add(cluster.now().0, Relaxed);
}

/// Ends the program once its reader, such as `head`, has gone.
fn print_line(line: String) {
    if writeln!(std::io::stdout(), "{line}").is_err() {
        std::process::exit(1);
    }
}
