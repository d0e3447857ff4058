//! Runs the night in outline once for each trouble, in virtual time, and prints the waits, the view changes and the waste.
//!
//! `cargo run --profile sim -p switchyard-sim --example night -- calm freeze scheme dead-relay+usurp`

use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use switchyard_sim::*;
use switchyard_types::link::Lane;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HEADING: &str = "trouble                   seed  until s   p50   p99   max  served %  bytes each  uplink %  fetched  narrow %  views  leader  panel";

#[derive(Parser)]
struct Args {
    /// Kinds of lie joined by `+`, which the victims tell; `kill`, `freeze`, `region`, `drain`, `starve` or `remote` for the leader; `away` for the victims; `noise`; or `calm`.
    #[arg(required = true)]
    troubles: Vec<String>,
    #[arg(long, default_value = "panel")]
    protocol: String,
    #[arg(long, default_value_t = 49)]
    validators: usize,
    /// The busy members' transfers a second.
    #[arg(long, default_value_t = 20_000)]
    rate: u64,
    /// Narrows the uplinks and robs the machines, as real hosts do. Judge any change on several seeds of this.
    #[arg(long)]
    rough: bool,
    /// Widens every uplink by this factor.
    #[arg(long, default_value_t = 1.0)]
    wider: f64,
    /// Makes the leader one of the liars.
    #[arg(long)]
    leader: bool,
    /// The seconds of each row.
    #[arg(long, value_delimiter = ',', default_value = "5,25")]
    rows: Vec<f64>,
    #[arg(long, value_delimiter = ',', default_value = "0")]
    seeds: Vec<u64>,
    /// Another map, in the form of `wan5.toml`.
    #[arg(long)]
    wan: Option<PathBuf>,
}

fn main() {
    let args = &Args::parse();
    let runs = args.troubles.iter().flat_map(|trouble| args.seeds.iter().map(move |seed| (trouble, *seed)));
    let runs = Mutex::new(runs);
    let next = || runs.lock().expect("no run holds the lock").next();
    println!("{HEADING}");
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| std::iter::from_fn(next).for_each(|(trouble, seed)| run(args, trouble, seed)));
        }
    });
}

fn strike(args: &Args, night: &mut Night, trouble: &str, regions: usize) {
    let Night { cluster, victims, .. } = night;
    let leader = cluster.leader().expect("the network has started");
    match trouble {
        "calm" => {}
        "kill" => cluster.kill(leader),
        "freeze" => cluster.pause(leader),
        "drain" => cluster.give(leader, switchyard_engine::Input::Drain),
        "starve" => cluster.rob(leader, Some(Theft::Tenants { share: 0.31 })),
        "remote" => {
            let delay = Effect::Delay(Duration::from_millis(20));
            cluster.impose(Rule::one_way(&[leader], &cluster.others(&[leader]), delay));
        }
        "region" => (leader % regions..args.validators).step_by(regions).for_each(|its| cluster.pause(its)),
        "away" => victims.iter().for_each(|&victim| cluster.kill(victim)),
        "noise" => {
            for machine in cluster.everyone() {
                let share = cluster.dice.pick(&[0.02, 0.05, 0.1, 0.1, 0.45]);
                cluster.rob(machine, Some(Theft::Tenants { share }));
            }
        }
        lies => {
            let kind = |name| Kind::from_str(name, true).expect("there is such a lie");
            if args.leader && !victims.contains(&leader) {
                victims[0] = leader;
            }
            cluster.conspire(victims, &Vec::from_iter(lies.split('+').map(kind)));
        }
    }
}

fn run(args: &Args, trouble: &str, seed: u64) {
    let wan = args.wan.as_ref().map(|path| std::fs::read_to_string(path).expect("the map can be read"));
    let wan: toml::Table =
        wan.as_deref().unwrap_or(include_str!("../../../../wan5.toml")).parse().expect("the map is TOML");
    let round_trips: Vec<Vec<u64>> =
        wan["round_trip_ms"].clone().try_into().expect("the map has round trips");
    let (regions, map) = (round_trips.len(), Some(Map::new(round_trips)));
    let setup = Setup { seed, map, ..Setup::new(protocol(&args.protocol).name, args.validators) };
    let begin = if args.rough { Night::begin_rough } else { Night::begin };
    let (mut night, mut until) = (begin(setup, args.rate), 0.0);
    if args.rough {
        println!("seed {seed} robs {:?} the most, and {:?} are busy", night.robbed, night.homes);
    }
    let mut hardware = night.cluster.setup.hardware.expect("a night has hardware");
    hardware.uplink_mbit *= args.wider;
    hardware.downlink_mbit *= args.wider;
    night.cluster.everyone().into_iter().for_each(|machine| night.cluster.set_hardware(machine, hardware));
    strike(args, &mut night, trouble, regions);
    for &seconds in &args.rows {
        until += seconds;
        let figures = night.cluster.measure(Duration::from_secs_f64(seconds));
        let [p50, p99, max] = [50, 99, 100].map(|percent| night.wait(&figures, percent).as_millis());
        let busy = figures.of(night.busy);
        let leader = night.cluster.leader().unwrap_or_default();
        let panel =
            night.cluster.status(leader).and_then(|status| status.panel).map_or(0, |panel| panel.len());
        println!(
            "{trouble:<25} {seed:>4} {until:>8.1} {p50:>5} {p99:>5} {max:>5} {:>9} {:>11} {:>7.0} {:>8.0} {:>9} {:>6} {leader:>6}{} {panel:>6}  {}",
            100 * busy.committed / busy.offered.max(1),
            figures.bytes_per_transfer(&Lane::ALL),
            100.0 * figures.usage.uplink_time.as_secs_f64() / seconds / args.validators as f64,
            figures.batches_fetched as f64 / seconds,
            figures.narrow_percent,
            figures.view_changes,
            if night.cluster.honest().contains(&leader) { ' ' } else { '!' },
            figures.causes(),
        );
    }
}
