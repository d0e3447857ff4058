//! Measures a protocol in virtual time, with 49 validators, by default, on the round trips of `wan5.toml`.
//! Processors and bandwidth are free here, so the numbers are those of the protocol alone.
//!
//! `cargo run --profile sim -p switchyard-sim --example wan -- hotstuff mute third`

use std::path::PathBuf;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use switchyard_engine::wire::Message;
use switchyard_sim::liars::Starved;
use switchyard_sim::*;
use switchyard_types::{Claim, Submission, Time, ValidatorId};

const SWITCH_NOTICE_BLOCKS: u64 = 100;
const START: Duration = Duration::from_secs(8);
const PAYMENT_GAP: Duration = Duration::from_millis(5);
const SLOW_DELAY: Duration = Duration::from_millis(200);
const POLL: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Args {
    protocol: String,
    fault: Fault,
    #[arg(default_value = "leader")]
    victims: Victims,
    /// Makes the victims liars of these kinds, on top of the fault.
    #[arg(long, value_delimiter = '+')]
    lies: Vec<Kind>,
    /// Seconds between the fault and the first measured payment.
    #[arg(long, default_value_t = 0)]
    after: u64,
    /// Starts with this protocol, and orders the switch as the measuring begins.
    #[arg(long)]
    from: Option<String>,
    /// Starts killed victims again at the end, and measures how long they take to vote.
    #[arg(long)]
    back: bool,
    /// Stops and starts every validator in turn instead, and gives each turn so many seconds.
    #[arg(long, value_name = "SECONDS")]
    roll: Option<u64>,
    /// Takes the leader so many times, and not each validator once.
    #[arg(long, requires = "roll")]
    leaders: Option<usize>,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// In each payment after the warm-up, of which there are 200 a second.
    #[arg(long, default_value_t = 1)]
    transfers: usize,
    /// The help gives the victims among 49; among fewer they keep their share.
    #[arg(long, default_value_t = 49)]
    validators: usize,
    /// Another map, in the form of `wan5.toml`.
    #[arg(long)]
    wan: Option<PathBuf>,
    /// Seconds of payments before the fault.
    #[arg(long, default_value_t = 8)]
    warm_up: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    None,
    Kill,
    Freeze,
    /// Sends heartbeats and batches, but never proposes, votes or answers.
    Mute,
    /// Sends everything but proposals.
    Shy,
    /// Sends proposals 200 ms late.
    Slow,
    /// Proposes no batches.
    Censor,
    /// Sends an empty rival of each proposal to half the validators.
    Equivocate,
    /// Signs two votes for every slot.
    VoteTwice,
    /// Spoils the signature of every vote.
    Forge,
    /// Gives its batches only to the leader, and serves none.
    WithholdFromFollowers,
    /// Gives its batches to all but the leader, and serves none.
    WithholdFromLeader,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Victims {
    Leader,
    /// The leader, and all in its region.
    Region,
    /// A member of the panel other than the leader.
    Member,
    /// Three such members, which is one more than the panel can spare.
    Members,
    /// Three of the leader's region, which disperse its shards and usually sit on the panel.
    Neighbours,
    /// The leader, and 15 that the seed picks.
    Drawn,
    /// The first 16.
    Row,
    /// Every third, 16 in all.
    Third,
    /// The first 16 in the epoch's order of leaders.
    Heirs,
    /// The first 24.
    Half,
}

fn main() {
    let args = Args::parse();
    let protocol = protocol(&args.protocol).name;
    let first_protocol = args.from.as_deref().map_or(protocol, |name| switchyard_sim::protocol(name).name);
    let setup = Setup {
        seed: args.seed,
        delay_max: Duration::ZERO,
        job_max: POLL,
        segment_bytes: 1 << 20,
        snapshot_every_transfers: u64::MAX,
        ..Setup::new(first_protocol, args.validators)
    };
    let mut cluster = Cluster::start(setup, None);
    let wan = args.wan.as_ref().map(|path| std::fs::read_to_string(path).expect("the map can be read"));
    let regions = impose_wan(&mut cluster, wan.as_deref().unwrap_or(include_str!("../../../../wan5.toml")));
    let everyone = cluster.everyone();
    cluster.expect_voting(&everyone, START);
    load(&mut cluster, &everyone, 1, Duration::from_secs(args.warm_up));

    if let Some(turn) = args.roll {
        return roll(&mut cluster, &args, Duration::from_secs(turn));
    }
    let most = cluster.genesis.committee().liars_max();
    let leader = cluster.leader().expect("the network has started");
    let members = panel(&cluster).into_iter().filter(|member| *member != leader);
    let victims: Vec<_> = match args.victims {
        Victims::Leader => vec![leader],
        Victims::Region => (leader % regions..args.validators).step_by(regions).collect(),
        Victims::Member => members.take(1).collect(),
        Victims::Members => members.take(3).collect(),
        Victims::Neighbours => members.filter(|its| its % regions == leader % regions).take(3).collect(),
        Victims::Drawn => draw_with_leader(&mut cluster, most),
        Victims::Row => (0..most).collect(),
        Victims::Third => (0..3 * most).step_by(3).collect(),
        Victims::Heirs => {
            cluster.epoch().succession()[..most].iter().map(|transferee| transferee.index()).collect()
        }
        Victims::Half => (0..args.validators / 2).collect(),
    };
    victims.iter().for_each(|victim| afflict(&mut cluster, *victim, &victims, args.fault));
    if !args.lies.is_empty() {
        cluster.conspire(&victims, &args.lies);
    }
    let rest = cluster.others(&victims);
    let before = cluster.status(rest[0]).expect("it is running").counters;
    load(&mut cluster, &rest, args.transfers, Duration::from_secs(args.after));
    if first_protocol != protocol {
        let order = cluster.switch_order(protocol, SWITCH_NOTICE_BLOCKS);
        cluster.submit(rest[0], &order);
    }
    let (mut waits, gap) = load(&mut cluster, &rest, args.transfers, Duration::from_secs(args.seconds));
    assert_eq!(cluster.epoch().config.protocol, protocol, "the switch needs more --seconds");
    println!(
        "{protocol} {:?} {:?}: {} longest gap {} ms, {} changes of leader, to {:?}, panel of {}",
        args.fault,
        args.victims,
        percentiles(&mut waits),
        gap.as_millis(),
        cluster.status(rest[0]).expect("it is running").counters.leader_changes - before.leader_changes,
        cluster.leader(),
        panel(&cluster).len(),
    );
    if args.back {
        println!("back to voting in {} ms", bring_back(&mut cluster, &victims).as_millis());
    }
}

/// Each validator is down for a second. Nobody pays through it during its turn.
fn roll(cluster: &mut Cluster, args: &Args, turn: Duration) {
    let mut all = Vec::new();
    for next in 0..args.leaders.unwrap_or(args.validators) {
        let victim = args.leaders.and(cluster.leader()).unwrap_or(next);
        let (began, mut has_led) = (cluster.now(), false);
        let (mut waits, _) = load_with(cluster, &cluster.others(&[victim]), 1, turn, |cluster| {
            match (cluster.now() - began).as_millis() {
                500 => {
                    has_led = cluster.leader() == Some(victim);
                    cluster.pause(victim);
                }
                // Here a closed link is noticed at once, so this stands for the time that the news takes.
                540 => cluster.kill(victim),
                1500 => cluster.restart(victim),
                _ => {}
            }
        });
        println!("{victim}{}: {}", if has_led { ", the leader" } else { "" }, percentiles(&mut waits));
        all.append(&mut waits);
    }
    println!("all: {}", percentiles(&mut all));
}

fn percentiles(waits: &mut [Duration]) -> String {
    waits.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100].as_millis());
    format!("p50 {p50} p99 {p99} max {max}")
}

/// Those that may cast the newest first vote.
fn panel(cluster: &Cluster) -> Vec<MachineId> {
    match cluster.overheard.about(Topic::Vote).next_back() {
        Some(Message::Vote {
            statement: switchyard_types::Statement { claim: Claim::Panel(panel), .. },
            ..
        }) => panel.iter().map(ValidatorId::index).collect(),
        _ => cluster.everyone(),
    }
}

fn draw_with_leader(cluster: &mut Cluster, count: usize) -> Vec<MachineId> {
    let mut drawn: Vec<_> = cluster.leader().into_iter().collect();
    while drawn.len() < count {
        let rest = cluster.others(&drawn);
        drawn.push(cluster.dice.pick(&rest));
    }
    drawn
}

fn bring_back(cluster: &mut Cluster, victims: &[MachineId]) -> Duration {
    let (began, rest) = (cluster.now(), cluster.others(victims));
    victims.iter().for_each(|&victim| cluster.restart(victim));
    while !victims.iter().all(|&victim| cluster.is_voting(victim)) {
        load(cluster, &rest, 1, PAYMENT_GAP);
    }
    cluster.now() - began
}

/// Returns the number of regions.
fn impose_wan(cluster: &mut Cluster, wan: &str) -> usize {
    let wan: toml::Table = wan.parse().expect("the map is TOML");
    let round_trips: Vec<Vec<u64>> = wan["round_trip_ms"].clone().try_into().unwrap();
    let validators = cluster.setup.validators;
    let region = |first: usize| (first..validators).step_by(round_trips.len()).collect::<Vec<_>>();
    for (from, row) in round_trips.iter().enumerate() {
        for (to, round_trip) in row.iter().enumerate() {
            let delay = Effect::Delay(Duration::from_millis(*round_trip) / 2);
            cluster.impose(Rule::one_way(&region(from), &region(to), delay));
        }
    }
    round_trips.len()
}

fn afflict(cluster: &mut Cluster, victim: MachineId, victims: &[MachineId], fault: Fault) {
    let everyone = cluster.everyone();
    let set = |machines: &[MachineId]| machines.iter().map(|machine| ValidatorId(*machine as u16)).collect();
    let mut on_proposals = |effect| {
        cluster.impose(Rule::one_way(&[victim], &everyone, effect).only(&[Topic::Proposal]));
        liars::truthful()
    };
    let liar = match fault {
        Fault::None => return,
        Fault::Kill => return cluster.kill(victim),
        Fault::Freeze => return cluster.pause(victim),
        Fault::Mute => liars::mute(),
        Fault::Shy => on_proposals(Effect::Lose),
        Fault::Slow => on_proposals(Effect::Delay(SLOW_DELAY)),
        Fault::Censor => liars::equivocator(set(&everyone), |rival| rival.batches.clear()),
        Fault::Equivocate => {
            let deceived: Vec<_> = (0..everyone.len()).step_by(2).collect();
            liars::equivocator(set(&deceived), |rival| rival.batches.clear())
        }
        Fault::VoteTwice => liars::double_voter(),
        Fault::Forge => liars::forger(),
        Fault::WithholdFromFollowers => liars::withholder(Starved::Followers, set(victims)),
        Fault::WithholdFromLeader => liars::withholder(Starved::Leader, set(victims)),
    };
    cluster.corrupt(victim, liar);
    cluster.machines[victim].is_ambitious = true;
}

/// Pays at an even rate for `span`. Returns the wait of each payment, and the longest gap between two
/// commits. A payment that is still open counts with its wait so far. Liars are paid too, so that they have
/// batches to withhold, but those waits do not count: they end when the client turns elsewhere.
fn load(
    cluster: &mut Cluster,
    payers: &[MachineId],
    transfers: usize,
    span: Duration,
) -> (Vec<Duration>, Duration) {
    load_with(cluster, payers, transfers, span, |_| {})
}

/// It calls `act` every millisecond.
fn load_with(
    cluster: &mut Cluster,
    payers: &[MachineId],
    transfers: usize,
    span: Duration,
    mut act: impl FnMut(&mut Cluster),
) -> (Vec<Duration>, Duration) {
    let mut open: Vec<(Time, MachineId, Submission)> = Vec::new();
    let (mut waits, mut gap) = (Vec::new(), Duration::ZERO);
    let (end, mut next_payment, mut last_commit) = (cluster.now() + span, cluster.now(), cluster.now());
    let liars = cluster.others(&cluster.honest());
    let mut newest = cluster.newest().height;
    while cluster.now() < end {
        if cluster.now() >= next_payment {
            let (payer, payment) = (cluster.dice.pick(payers), cluster.payment(transfers));
            cluster.submit(payer, &payment);
            open.push((cluster.now(), payer, payment));
            if !liars.is_empty() && cluster.dice.below(payers.len()) < liars.len() {
                let liar = cluster.dice.pick(&liars);
                cluster.pay(liar);
            }
            next_payment = next_payment + PAYMENT_GAP;
        }
        cluster.run_for(POLL);
        act(cluster);
        let now = cluster.now();
        let done = open.extract_if(.., |(_, payer, payment)| cluster.has_committed(*payer, payment));
        waits.extend(done.map(|(sent, ..)| now - sent));
        gap = gap.max(now - last_commit);
        if std::mem::replace(&mut newest, cluster.newest().height) != newest {
            last_commit = now;
        }
    }
    waits.extend(open.iter().map(|(sent, ..)| end - *sent));
    (waits, gap)
}
