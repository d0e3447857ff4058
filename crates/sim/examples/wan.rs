//! Measures a protocol in virtual time, with 49 validators on the round trips of `wan5.toml`.
//! Processors and bandwidth are free here, so the numbers are those of the protocol alone.
//!
//! `cargo run --profile sim -p switchyard-sim --example wan -- hotstuff mute third`

use std::time::Duration;

use clap::{Parser, ValueEnum};
use switchyard_sim::*;
use switchyard_types::{Submission, Time, ValidatorId};

const VALIDATORS: usize = 49;
const HOTSTUFF_STRIDE: usize = 18;
const SWITCH_NOTICE_BLOCKS: u64 = 100;
const WARM_UP: Duration = Duration::from_secs(8);
const PAYMENT_GAP: Duration = Duration::from_millis(5);
const POLL: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Args {
    protocol: String,
    fault: Fault,
    #[arg(default_value = "leader")]
    victims: Victims,
    /// Seconds between the fault and the first measured payment.
    #[arg(long, default_value_t = 0)]
    after: u64,
    /// Starts with this protocol, and orders the switch as the measuring begins.
    #[arg(long)]
    from: Option<String>,
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Fault {
    None,
    Kill,
    Freeze,
    /// Sends everything but proposals.
    Mute,
    /// Sends proposals 200 ms late.
    Slow,
    /// Proposes no batches.
    Censor,
    /// Sends an empty rival of each proposal to half the validators.
    Equivocate,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Victims {
    Leader,
    /// The first 16.
    Row,
    /// Every third, 16 in all.
    Third,
    /// The 16 that follow one another in HotStuff's order of leaders, from the first.
    Stride,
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
        ..Setup::new(first_protocol, VALIDATORS)
    };
    let mut cluster = Cluster::start(setup, None);
    impose_wan(&mut cluster);
    let everyone = cluster.everyone();
    cluster.expect_voting(&everyone, WARM_UP);
    load(&mut cluster, &everyone, WARM_UP);

    let victims: Vec<_> = match args.victims {
        Victims::Leader => cluster.leader().into_iter().collect(),
        Victims::Row => (0..16).collect(),
        Victims::Third => (0..48).step_by(3).collect(),
        Victims::Stride => (0..16).map(|turn| turn * HOTSTUFF_STRIDE % VALIDATORS).collect(),
        Victims::Half => (0..24).collect(),
    };
    victims.iter().for_each(|victim| afflict(&mut cluster, *victim, args.fault));
    let rest = cluster.others(&victims);
    load(&mut cluster, &rest, Duration::from_secs(args.after));
    if first_protocol != protocol {
        let order = cluster.switch_order(protocol, SWITCH_NOTICE_BLOCKS);
        cluster.submit(rest[0], &order);
    }
    let (mut waits, gap) = load(&mut cluster, &rest, Duration::from_secs(args.seconds));
    assert_eq!(cluster.epoch().config.protocol, protocol, "the switch needs more --seconds");
    waits.sort();
    let percentile = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_millis();
    println!(
        "{protocol} {:?} {:?}: p50 {} p99 {} max {} longest gap {} ms, leader {:?}",
        args.fault,
        args.victims,
        percentile(50),
        percentile(99),
        percentile(100),
        gap.as_millis(),
        cluster.leader(),
    );
}

fn impose_wan(cluster: &mut Cluster) {
    let wan: toml::Table = include_str!("../../../wan5.toml").parse().unwrap();
    let round_trips: Vec<Vec<u64>> = wan["round_trip_ms"].clone().try_into().unwrap();
    let region = |first: usize| (first..VALIDATORS).step_by(round_trips.len()).collect::<Vec<_>>();
    for (from, row) in round_trips.iter().enumerate() {
        for (to, round_trip) in row.iter().enumerate() {
            let delay = Effect::Delay(Duration::from_millis(*round_trip) / 2);
            cluster.impose(Rule::one_way(&region(from), &region(to), delay));
        }
    }
}

fn afflict(cluster: &mut Cluster, victim: MachineId, fault: Fault) {
    let everyone = cluster.everyone();
    let on_proposals = |effect| Rule::one_way(&[victim], &everyone, effect).only(&[Topic::Proposal]);
    let empty_for = |step| {
        let deceived = (0..VALIDATORS as u16).step_by(step).map(ValidatorId).collect();
        liars::equivocator(deceived, |rival| rival.batches.clear())
    };
    match fault {
        Fault::None => {}
        Fault::Kill => cluster.kill(victim),
        Fault::Freeze => cluster.pause(victim),
        Fault::Mute => drop(cluster.impose(on_proposals(Effect::Lose))),
        Fault::Slow => drop(cluster.impose(on_proposals(Effect::Delay(Duration::from_millis(200))))),
        Fault::Censor => cluster.corrupt(victim, empty_for(1)),
        Fault::Equivocate => cluster.corrupt(victim, empty_for(2)),
    }
}

/// Pays at an even rate for `span`. Returns the wait of each payment, and the longest gap between two
/// commits. A payment that is still open counts with its wait so far.
fn load(cluster: &mut Cluster, payers: &[MachineId], span: Duration) -> (Vec<Duration>, Duration) {
    let mut open: Vec<(Time, MachineId, Submission)> = Vec::new();
    let (mut waits, mut gap) = (Vec::new(), Duration::ZERO);
    let (end, mut next_payment, mut last_commit) = (cluster.now() + span, cluster.now(), cluster.now());
    let mut newest = cluster.newest().height;
    while cluster.now() < end {
        if cluster.now() >= next_payment {
            let (payer, payment) = (cluster.dice.pick(payers), cluster.payment(1));
            cluster.submit(payer, &payment);
            open.push((cluster.now(), payer, payment));
            next_payment = next_payment + PAYMENT_GAP;
        }
        cluster.run_for(POLL);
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
