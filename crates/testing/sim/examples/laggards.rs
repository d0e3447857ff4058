//! Lets validators fall behind on tight uplinks, and prints how they catch up and what that costs the others.
//!
//! `cargo run --profile sim -p switchyard-sim --example laggards -- restart-1 restart-6 narrow-3`

use std::time::Duration;

use clap::Parser;
use switchyard_sim::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HEADING: &str = "trouble     until s   p50   p99 views  behind: median  most  voting  serving  MB/s: laggard  fetched  refused  busiest sender  committed";
const SECOND: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Args {
    /// `restart`, `drain`, `pause`, or `narrow` for uplinks that are too narrow for the live stream; a dash; and the number of victims.
    #[arg(required = true)]
    troubles: Vec<String>,
    #[arg(long, default_value_t = 19)]
    validators: usize,
    /// The busy members' transfers a second.
    #[arg(long, default_value_t = 60_000)]
    rate: u64,
    /// Each uplink carries this many times what a validator receives on a calm night.
    #[arg(long, default_value_t = 1.6)]
    line: f64,
    /// Takes the rough night's machines and uplinks in place of those. The whole night is `--validators 49 --rate 220000`.
    #[arg(long)]
    rough: bool,
    /// How long the victims are away.
    #[arg(long, default_value_t = 2.5)]
    away: f64,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn main() {
    let args = &Args::parse();
    println!("{HEADING}");
    std::thread::scope(|scope| {
        for trouble in &args.troubles {
            scope.spawn(|| run(args, trouble));
        }
    });
}

fn run(args: &Args, trouble: &str) {
    let wan: toml::Table = include_str!("../../../../wan5.toml").parse().expect("the map is TOML");
    let map = Some(Map::new(wan["round_trip_ms"].clone().try_into().expect("the map has round trips")));
    let setup = Setup { seed: args.seed, map, ..Setup::new("panel", args.validators) };
    let mut night = if args.rough { Night::begin_rough } else { Night::begin }(setup, args.rate);
    let (kind, count) = trouble.split_once('-').expect("a trouble names its victims");
    let victims = night.victims[..count.parse().expect("that is a number")].to_vec();
    let cluster = &mut night.cluster;
    cluster.measure(SECOND);
    let calm_bytes = cluster.received_bytes.values().sum::<u64>() as f64 / args.validators as f64;
    let roomy = cluster.setup.hardware.expect("a night has hardware");
    let with_uplink = |times: f64| {
        let mbit = times * calm_bytes * 8e-6;
        Hardware { uplink_mbit: mbit, downlink_mbit: mbit, ..roomy }
    };
    // A small network has few relays in each group, and any validator may come to be one.
    let times = (*cluster.sent_bytes.values().max().expect("they send") as f64 / calm_bytes / 1.25).max(1.0);
    let uplink_mbit = with_uplink(args.line * times).uplink_mbit;
    for machine in cluster.everyone().into_iter().filter(|_| !args.rough) {
        cluster.set_hardware(machine, Hardware { uplink_mbit, ..with_uplink(args.line) });
    }
    let row = |night: &mut Night, until: f64, span: Duration| {
        let wasted = |cluster: &Cluster, cause| -> u64 {
            let statuses = victims.iter().filter_map(|&victim| cluster.status(victim));
            statuses.map(|status| status.counters.wasted_bytes.of(cause)).sum()
        };
        let before = ["fetched", "refused"].map(|cause| wasted(&night.cluster, cause));
        let figures = night.cluster.measure(span);
        let cluster = &night.cluster;
        let rate = |bytes: u64| bytes as f64 / victims.len() as f64 / span.as_secs_f64() / 1e6;
        let heights = victims.iter().filter_map(|&victim| cluster.height(victim));
        let mut behind = Vec::from_iter(heights.map(|height| cluster.newest().height.0 - height.0));
        behind.sort_unstable();
        println!(
            "{trouble:<11} {until:>7.1} {:>5} {:>5} {:>5} {:>15} {:>5} {:>7} {:>8} {:>14.2} {:>8.2} {:>8.2} {:>15.2} {:>10}  {}",
            night.wait(&figures, 50).as_millis(),
            night.wait(&figures, 99).as_millis(),
            figures.view_changes,
            behind.get(behind.len() / 2).unwrap_or(&0),
            behind.last().unwrap_or(&0),
            victims.iter().filter(|&&victim| cluster.is_voting(victim)).count(),
            victims.iter().filter(|&&victim| cluster.takes_submissions(victim)).count(),
            rate(victims.iter().filter_map(|victim| cluster.received_bytes.get(victim)).sum()),
            rate(wasted(cluster, "fetched").saturating_sub(before[0])),
            rate(wasted(cluster, "refused").saturating_sub(before[1])),
            figures.busiest_bytes as f64 / span.as_secs_f64() / 1e6,
            figures.committed_per_second(),
            figures.causes(),
        );
    };
    row(&mut night, 0.0, SECOND);
    for &victim in &victims {
        match kind {
            "restart" => night.cluster.kill(victim),
            "drain" => night.cluster.terminate(victim),
            "pause" => night.cluster.pause(victim),
            "narrow" => night.cluster.set_hardware(victim, with_uplink(0.9)),
            _ => panic!("there is no such trouble"),
        }
    }
    row(&mut night, args.away, Duration::from_secs_f64(args.away));
    for &victim in &victims {
        match kind {
            "restart" | "drain" => night.cluster.restart(victim),
            "pause" => night.cluster.resume(victim),
            _ => {}
        }
    }
    (1..=args.seconds).for_each(|second| row(&mut night, args.away + f64::from(second), SECOND));
}
