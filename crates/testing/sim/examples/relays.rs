//! Runs the night among 49 validators with a third of bad relays, and prints what the path for data makes of each case.
//! Each case takes about 10 GB.
//!
//! `cargo run --profile sim -p switchyard-sim --example relays -- calm dead-relay@third robbed@home`

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use switchyard_sim::*;
use switchyard_types::link::Lane;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const VALIDATORS: usize = 49;
const VICTIMS: usize = 16;
/// They send 80% of the load.
const BUSY: [usize; 2] = [3, 4];
const HEADING: &str = "case                               s  committed/s  quorum holds: p50   p99  wait: p50   p99  bytes each  fetched  busiest MB/s  views";

#[derive(Parser)]
struct Args {
    /// Each is one run: `calm`, or HARM@PLACE. A harm is `killed`, `robbed`, `stutter`, or kinds of lie joined by `+`.
    /// A place is `third`, `site` or `home`.
    #[arg(required = true)]
    cases: Vec<Case>,
    /// Lines a second.
    #[arg(long, default_value_t = 100_000)]
    rate: u64,
    /// Of each machine's uplink, each way.
    #[arg(long, default_value_t = 320.0)]
    mbit: f64,
    /// Under each signature. More make a run quicker, and a line shorter.
    #[arg(long, default_value_t = 1)]
    transfers: usize,
    /// The seconds that each row covers, from the moment of the harm.
    #[arg(long, value_delimiter = ',', default_value = "1,2")]
    rows: Vec<f64>,
    /// Another map, in the form of `wan5.toml`.
    #[arg(long)]
    wan: Option<PathBuf>,
    #[arg(long, default_value = "panel")]
    protocol: String,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Clone)]
struct Case {
    name: String,
    harm: Option<(Harm, Place)>,
}

#[derive(Clone)]
enum Harm {
    Killed,
    Theft(Theft),
    Lies(Vec<Kind>),
}

#[derive(Clone, Copy, ValueEnum)]
enum Place {
    /// Every third validator.
    Third,
    /// The whole second site, and others evenly.
    Site,
    /// All but two of the first busy member's site, and others evenly.
    Home,
}

impl FromStr for Case {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let harm = |(harm, place): (&str, &str)| {
            let (pause, period) = (Duration::from_millis(20), Duration::from_millis(60));
            let harm = match harm {
                "killed" => Harm::Killed,
                "robbed" => Harm::Theft(Theft::Tenants { share: 0.35 }),
                "stutter" => Harm::Theft(Theft::Stutter { pause, period }),
                _ => Harm::Lies(
                    harm.split('+').map(|kind| Kind::from_str(kind, false)).collect::<Result<_, _>>()?,
                ),
            };
            Ok::<_, String>((harm, Place::from_str(place, false)?))
        };
        let harm = (name != "calm").then(|| harm(name.split_once('@').unwrap_or((name, "third"))));
        Ok(Self { name: name.into(), harm: harm.transpose()? })
    }
}

fn main() {
    let args = &Args::parse();
    println!("{HEADING}");
    args.cases.iter().for_each(|case| run(args, case));
}

/// The busy members and the leader are spared, so that only the relaying is harmed.
fn victims(place: Place, sites: usize, leader: Option<usize>) -> Vec<usize> {
    let able = |machine: &usize| !BUSY.contains(machine) && leader != Some(*machine);
    let (site, spared) = match place {
        Place::Third => (None, 0),
        Place::Site => (Some(1), 0),
        Place::Home => (Some(BUSY[0] % sites), 1),
    };
    let is_there = |machine: &usize| site == Some(machine % sites);
    let there = (0..VALIDATORS).filter(is_there).filter(able).skip(spared);
    let thirds = [2, 0].into_iter().flat_map(|first| (first..VALIDATORS).step_by(3));
    there.chain(thirds.filter(|machine| able(machine) && !is_there(machine))).take(VICTIMS).collect()
}

fn run(args: &Args, case: &Case) {
    let wan = args.wan.as_ref().map(|path| std::fs::read_to_string(path).expect("the map can be read"));
    let wan: toml::Table =
        wan.as_deref().unwrap_or(include_str!("../../../../wan5.toml")).parse().expect("the map is TOML");
    let round_trips: Vec<Vec<u64>> =
        wan["round_trip_ms"].clone().try_into().expect("the map has round trips");
    let (sites, mut hardware) = (round_trips.len(), Hardware::new(8.0, args.mbit));
    // A full datagram takes a real consensus thread about 10 µs at each end.
    (hardware.costs.byte, hardware.costs.packet) = (Duration::from_nanos(5), Duration::from_micros(3));
    let setup = Setup::on(hardware, protocol(&args.protocol).name, VALIDATORS);
    let mut cluster =
        Cluster::start(Setup { seed: args.seed, map: Some(Map::new(round_trips)), ..setup }, None);
    cluster.expect_voting(&cluster.everyone(), Duration::from_secs(8));
    let light = cluster.add_crowd(Crowd::at(&BUSY), 100);
    cluster.run_for(Duration::from_secs(6));
    cluster.set_rate(light, 0);

    let victims =
        case.harm.as_ref().map_or(Vec::new(), |(_, place)| victims(*place, sites, cluster.leader()));
    let quiet = cluster.others(&[&victims[..], &BUSY].concat());
    let origins = [quiet.repeat(BUSY.len()), BUSY.repeat(4 * quiet.len())].concat();
    let crowd = Crowd { transfers_per_payment: args.transfers, is_tagged: true, ..Crowd::at(&origins) };
    let crowd = cluster.add_crowd(crowd, args.rate);
    cluster.run_for(Duration::from_millis(1500));
    match &case.harm {
        None => {}
        Some((Harm::Killed, _)) => victims.iter().for_each(|&victim| cluster.kill(victim)),
        Some((Harm::Theft(theft), _)) => victims.iter().for_each(|&victim| cluster.rob(victim, Some(*theft))),
        Some((Harm::Lies(kinds), _)) => cluster.conspire(&victims, kinds),
    }
    let mut elapsed = 0.0;
    for &seconds in &args.rows {
        elapsed += seconds;
        let figures = cluster.measure(Duration::from_secs_f64(seconds));
        let millis = |time: Option<Duration>| time.map_or("-".into(), |time| time.as_millis().to_string());
        let spread =
            |percent: usize| millis(figures.spreads.get(figures.spreads.len() * percent / 100).copied());
        let wait = |percent| millis(figures.of(crowd).wait(percent));
        println!(
            "{:<32} {elapsed:>3} {:>12} {:>18} {:>5} {:>10} {:>5} {:>11} {:>8} {:>13.1} {:>6}",
            case.name,
            figures.committed_per_second(),
            spread(50),
            spread(99),
            wait(50),
            wait(99),
            figures.bytes_per_transfer(&Lane::ALL),
            figures.bytes_per_transfer(&[Lane::Bulk]),
            figures.busiest_bytes as f64 / 1e6 / seconds,
            figures.view_changes,
        );
    }
}
