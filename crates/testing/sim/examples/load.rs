//! Offers a network on limited hardware one load after another, in virtual time, and prints what it makes of each.
//!
//! `cargo run --profile sim -p switchyard-sim --example load -- 4000 8000 20000 4000,20000x8,4000x30`

use std::fmt::Write;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::Parser;
use switchyard_sim::*;
use switchyard_types::link::Lane;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Lets the validators measure their distances, and settle on a leader and a panel.
const WARM_UP: Duration = Duration::from_secs(8);
const WARM_UP_RATE: u64 = 200;
const STEP: Duration = Duration::from_secs(20);
const HEADING: &str = "until s  offered/s  committed/s  refused/s   p50 ms   p99 ms   max ms  bytes each  in batches  views  dropped  cores";

#[derive(Parser)]
#[command(
    about = "Prints committed rate, waits, bytes for each transfer and view changes against offered load"
)]
struct Args {
    /// Each is one run on a new network, on a thread of its own: steps of RATE or RATExSECONDS, joined by commas. A rate
    /// is in transfers a second, and a step lasts 20 seconds unless it says otherwise.
    #[arg(required = true)]
    runs: Vec<Run>,
    #[arg(long, default_value = "panel")]
    protocol: String,
    #[arg(long, default_value_t = 49)]
    validators: usize,
    /// Of each machine.
    #[arg(long, default_value_t = 0.22)]
    cores: f64,
    /// Of each machine's uplink, each way.
    #[arg(long, default_value_t = 1000.0)]
    mbit: f64,
    /// The processor time for each byte that is sent or received.
    #[arg(long, default_value_t = Costs::default().byte.as_nanos() as u64)]
    byte_ns: u64,
    /// Under each signature.
    #[arg(long, default_value = "1")]
    transfers: std::num::NonZeroUsize,
    /// Sends all the load through so many validators.
    #[arg(long)]
    origins: Option<usize>,
    /// These validators take 80% of the load between them.
    #[arg(long, value_delimiter = ',')]
    busy: Vec<usize>,
    /// Shares the load among the origins by Zipf's law, as the reference workload does.
    #[arg(long, conflicts_with = "busy")]
    zipf: bool,
    /// Gives each transfer a tag and a digest, which makes a singly signed one about 200 bytes long.
    #[arg(long)]
    tagged: bool,
    /// The consensus thread's time for each packet that is sent or received.
    #[arg(long, default_value_t = Costs::default().packet.as_micros() as u64)]
    packet_us: u64,
    /// They are killed when the last step begins, unless they are to lie, freeze, stutter or starve from then on.
    #[arg(long, value_delimiter = ',')]
    victims: Vec<usize>,
    /// Makes the leader a victim too.
    #[arg(long)]
    leader: bool,
    #[arg(long, value_delimiter = ',')]
    lies: Vec<Kind>,
    #[arg(long)]
    freeze: bool,
    /// The frozen victims go on so many seconds into the last step.
    #[arg(long, requires = "freeze")]
    thaw: Option<u64>,
    /// The victims stop for 20 ms in every 60.
    #[arg(long)]
    stutter: bool,
    /// The victims' threads lose their cores for this share of the time.
    #[arg(long)]
    starve: Option<f64>,
    /// Other tenants take 19 to 50% of the time of so many other machines. One of them changes with each row.
    #[arg(long, default_value_t = 0)]
    robbed: usize,
    /// Clients send what is refused or lost to a failover validator.
    #[arg(long)]
    fail_over: bool,
    /// The real client's core sends the payments, on credit.
    #[arg(long)]
    client: bool,
    /// Ends each row with the wasted bytes for each transfer by cause, and the view changes by reason.
    #[arg(long)]
    causes: bool,
    /// The seconds that one row covers.
    #[arg(long, default_value = "10")]
    every: std::num::NonZeroU64,
    /// Another map, in the form of `wan5.toml`.
    #[arg(long)]
    wan: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Rates, each with its length.
#[derive(Clone)]
struct Run(Vec<(u64, Duration)>);

impl FromStr for Run {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let step = |step: &str| match step.split_once('x') {
            Some((rate, seconds)) => Ok((rate.parse()?, Duration::try_from_secs_f64(seconds.parse()?)?)),
            None => Ok((step.parse()?, STEP)),
        };
        text.split(',').map(step).collect::<Result<_, _>>().map(Self)
    }
}

fn main() {
    let args = &Args::parse();
    std::thread::scope(|scope| {
        let threads: Vec<_> = args.runs.iter().map(|steps| scope.spawn(move || run(args, steps))).collect();
        println!("{HEADING}");
        threads.into_iter().for_each(|thread| println!("{}", thread.join().expect("the run has failed")));
    });
}

fn start(args: &Args) -> Cluster {
    let wan = args.wan.as_ref().map(|path| std::fs::read_to_string(path).expect("the map can be read"));
    let wan: toml::Table =
        wan.as_deref().unwrap_or(include_str!("../../../../wan5.toml")).parse().expect("the map is TOML");
    let mut hardware = Hardware::new(args.cores, args.mbit);
    hardware.costs.byte = Duration::from_nanos(args.byte_ns);
    hardware.costs.packet = Duration::from_micros(args.packet_us);
    let setup = Setup {
        seed: args.seed,
        map: Some(Map::new(wan["round_trip_ms"].clone().try_into().expect("the map has round trips"))),
        ..Setup::on(hardware, protocol(&args.protocol).name, args.validators)
    };
    let mut cluster = Cluster::start(setup, None);
    cluster.expect_voting(&cluster.everyone(), WARM_UP);
    cluster
}

/// Each is listed as often as its share of the load requires.
fn origins(args: &Args) -> Vec<usize> {
    let all = (0..args.validators).take(args.origins.unwrap_or(usize::MAX));
    if args.zipf {
        return all.rev().zip(1..).flat_map(|(origin, rank)| vec![origin; 1000 / rank]).collect();
    }
    let quiet = Vec::from_iter(all.filter(|origin| !args.busy.contains(origin)));
    [quiet.repeat(args.busy.len().max(1)), args.busy.repeat(4 * quiet.len().max(1))].concat()
}

fn harm(args: &Args, cluster: &mut Cluster) {
    let victims =
        Vec::from_iter(args.victims.iter().copied().chain(cluster.leader().filter(|_| args.leader)));
    let stutter = Theft::Stutter { pause: Duration::from_millis(20), period: Duration::from_millis(60) };
    let theft = args.starve.map(|share| Theft::Tenants { share }).or(args.stutter.then_some(stutter));
    match theft {
        _ if !args.lies.is_empty() => cluster.conspire(&victims, &args.lies),
        Some(_) => victims.into_iter().for_each(|victim| cluster.rob(victim, theft)),
        None if args.freeze => victims.into_iter().for_each(|victim| cluster.pause(victim)),
        None => victims.into_iter().for_each(|victim| cluster.kill(victim)),
    }
}

/// The machines with other tenants, the longest robbed first. They have dice of their own, so that they are the same
/// under every build.
struct Tenants(Vec<usize>, Dice);

impl Tenants {
    fn move_on(&mut self, args: &Args, cluster: &mut Cluster) {
        let Self(robbed, dice) = self;
        robbed.drain(..robbed.len().min(1)).for_each(|machine| cluster.rob(machine, None));
        let spared = cluster.others(&[&robbed[..], &args.victims].concat());
        for machine in dice.sample(spared, args.robbed - robbed.len()) {
            cluster.rob(machine, Some(Theft::Tenants { share: (19 + dice.below(32)) as f64 / 100.0 }));
            robbed.push(machine);
        }
    }
}

fn run(args: &Args, Run(steps): &Run) -> String {
    let (mut cluster, mut rows, mut elapsed) = (start(args), String::new(), Duration::ZERO);
    let origins = origins(args);
    let crowd = cluster.add_crowd(
        Crowd {
            transfers_per_payment: args.transfers.get(),
            is_tagged: args.tagged,
            fails_over: args.fail_over,
            runs_client: args.client,
            ..Crowd::at(&origins)
        },
        WARM_UP_RATE,
    );
    let mut tenants = Tenants(Vec::new(), Dice::new(args.seed));
    tenants.move_on(args, &mut cluster);
    cluster.run_for(WARM_UP);
    for (step, &(rate, length)) in (1..).zip(steps) {
        if step == steps.len() {
            harm(args, &mut cluster);
        }
        cluster.set_rate(crowd, rate);
        let end = elapsed + length;
        while elapsed < end {
            if step == steps.len() && args.thaw.map(Duration::from_secs) == Some(length - (end - elapsed)) {
                args.victims.iter().for_each(|&victim| cluster.resume(victim));
            }
            let span = Duration::from_secs(args.every.get()).min(end - elapsed);
            elapsed += span;
            tenants.move_on(args, &mut cluster);
            let figures = cluster.measure(span);
            let tally = figures.of(crowd);
            let wait = |percent| tally.wait(percent).map_or("-".into(), |wait| wait.as_millis().to_string());
            writeln!(
                rows,
                "{:>7.1} {rate:>10} {:>12} {:>10} {:>8} {:>8} {:>8} {:>11} {:>11} {:>6} {:>8} {:>6.2}{}",
                elapsed.as_secs_f64(),
                figures.committed_per_second(),
                (tally.refused as f64 / span.as_secs_f64()) as u64,
                wait(50),
                wait(99),
                wait(100),
                figures.bytes_per_transfer(&Lane::ALL),
                figures.bytes_per_transfer(&[Lane::Batches, Lane::Bulk]),
                figures.view_changes,
                figures.usage.frames_dropped,
                figures.usage.processor_time.div_duration_f64(figures.span) / args.validators as f64,
                if args.causes { format!("  {}", figures.causes()) } else { String::new() },
            )
            .expect("a string takes anything");
        }
    }
    rows
}
