use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use switchyard_engine::wire::{Message, SignedMark, WireNote};
use switchyard_sim::liars::Pen;
pub use switchyard_sim::*;
pub use switchyard_types::*;

/// The time in which a network that can make progress must.
pub const SOON: Duration = Duration::from_secs(5);

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn id(machine: MachineId) -> ValidatorId {
    ValidatorId(machine as u16)
}

/// Runs the scenario on a network that has settled one payment, then audits the disks.
/// The test's output is the trace, in as much detail as the variable `TRACE` names.
pub fn run(setup: Setup, scenario: impl FnOnce(&mut Cluster)) {
    println!("{setup:?}");
    let detail =
        std::env::var("TRACE").map_or(Ok(Detail::Events), |name| clap::ValueEnum::from_str(&name, true));
    let mut cluster = Cluster::start(setup, Some(Trace::new(detail.unwrap(), |line| println!("{line}"))));
    let founders = cluster.members();
    cluster.expect_voting(&founders, SOON);
    cluster.settle(1, &founders, SOON);
    scenario(&mut cluster);
    cluster.audit();
}

pub fn on_every_protocol(validators: usize, scenario: impl Fn(&mut Cluster)) {
    switchyard_modules::all()
        .iter()
        .for_each(|protocol| run(Setup::new(protocol.name, validators), &scenario));
}

pub fn on_byzantine_protocols(validators: usize, scenario: impl Fn(&mut Cluster)) {
    for protocol in
        switchyard_modules::all().iter().filter(|protocol| protocol.model == FaultModel::Byzantine)
    {
        run(Setup::new(protocol.name, validators), &scenario);
    }
}

/// Settles a payment from each of the machines, on all of them.
#[track_caller]
pub fn all_settle(cluster: &mut Cluster, machines: &[MachineId]) {
    for &machine in machines {
        cluster.settle(machine, machines, SOON);
    }
}

/// Makes a liar that sends what `lie` returns, where it returns anything. Returns the count of its lies.
pub fn lie_with(
    cluster: &mut Cluster,
    machine: MachineId,
    mut lie: impl FnMut(&mut Pen, Message) -> Option<Vec<Message>> + 'static,
) -> Rc<Cell<usize>> {
    let lies = Rc::new(Cell::new(0));
    let count = lies.clone();
    cluster.corrupt(
        machine,
        Box::new(move |pen, _, truth| {
            lie(pen, truth.clone()).inspect(|_| count.set(count.get() + 1)).unwrap_or(vec![truth])
        }),
    );
    lies
}

/// Makes liars whose engines take no part in the protocol, so that a scenario can speak for them.
pub fn silence_engines(cluster: &mut Cluster, liars: &[MachineId]) {
    for &liar in liars {
        lie_with(cluster, liar, |_, message| {
            matches!(message, Message::Note { .. } | Message::Vote { .. } | Message::Evidence(_))
                .then(Vec::new)
        });
    }
}

pub fn switch(cluster: &mut Cluster, to: &str, machines: &[MachineId]) {
    let (order, next) = (cluster.switch_order(to, 4), cluster.epoch().config.number.next());
    cluster.submit(machines[0], &order);
    cluster.expect("the next epoch begins", SOON, |cluster| cluster.epoch().config.number == next);
    assert_eq!(cluster.epoch().config.protocol, to);
    cluster.expect_voting(machines, SOON);
}

pub fn buffered_bytes(cluster: &Cluster, machine: MachineId) -> usize {
    cluster.status(machine).unwrap().buffered_bytes.iter().map(|(_, bytes)| bytes).sum()
}

pub fn batch_of(submission: &Submission) -> Batch {
    Batch::of(std::slice::from_ref(submission)).unwrap()
}

/// A network that has started, with no trace.
pub fn quiet(setup: Setup) -> Cluster {
    let mut cluster = Cluster::start(setup, None);
    cluster.expect_voting(&cluster.everyone(), SOON);
    cluster
}

/// Large segments, no snapshots and no delays of its own, for long or large runs.
pub fn lean(protocol: &'static str, validators: usize) -> Setup {
    Setup {
        delay_max: Duration::ZERO,
        job_max: millis(1),
        segment_bytes: 1 << 20,
        snapshot_every_transfers: u64::MAX,
        ..Setup::new(protocol, validators)
    }
}

/// The round trips in milliseconds between regions; validator `i` is in region `i % 5`.
pub fn wan5() -> Vec<Vec<u64>> {
    let wan: toml::Table = include_str!("../../../../../wan5.toml").parse().unwrap();
    wan["round_trip_ms"].clone().try_into().unwrap()
}

/// 49 validators on the reference network.
pub fn on_wan5(protocol: &'static str, seed: u64) -> Cluster {
    let mut cluster = Cluster::start(Setup { seed, ..lean(protocol, 49) }, None);
    let region = |first: usize| (first..49).step_by(5).collect::<Vec<_>>();
    for (from, row) in wan5().iter().enumerate() {
        for (to, round_trip) in row.iter().enumerate() {
            cluster.impose(Rule::one_way(&region(from), &region(to), Effect::Delay(millis(*round_trip) / 2)));
        }
    }
    cluster.expect_voting(&cluster.everyone(), seconds(8));
    cluster
}

/// A network that has settled a payment, and in which every round trip is twice `one_way`.
pub fn evenly_spread(protocol: &'static str, validators: usize, one_way: Duration) -> Cluster {
    // Segments are as large as in production, since each begins with all the uncertified proposals.
    let setup = Setup { seed: seed(), segment_bytes: 16 << 20, ..lean(protocol, validators) };
    let mut cluster = Cluster::start(setup, None);
    let everyone = cluster.everyone();
    cluster.impose(Rule::one_way(&everyone, &everyone, Effect::Delay(one_way)));
    cluster.expect_voting(&everyone, SOON);
    cluster.settle(1, &everyone, SOON);
    cluster.run_for(seconds(1));
    cluster
}

/// The variable `SEED` tries a scenario on other timings.
pub fn seed() -> u64 {
    std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap())
}

/// A well-signed submission by a key that owns nothing. No block ever includes it.
pub fn junk(cluster: &mut Cluster, transfers: usize) -> Submission {
    let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount: 1, reference: "j".repeat(35) };
    let id = SubmissionId::new(cluster.true_wall_clock(), &cluster.dice.bytes());
    let content = Content {
        id,
        terms: cluster.epoch().config.terms(),
        name: None,
        action: Action::Transfers(vec![transfer; transfers]),
    };
    Submission::sign(&cluster.genesis.id(), &SecretKey::from_seed(&[66; 32]), content)
}

/// PBFT's `PrePrepare` or Raft's `Append`: both have the body 0.
pub fn offer(epoch: EpochNumber, proposal: &Proposal) -> Message {
    let note = WireNote { body: vec![0], proposals: vec![proposal.clone()], ..WireNote::default() };
    Message::Note { epoch, note, mark: None }
}

pub fn vote(cluster: &mut Cluster, liar: MachineId, epoch: EpochNumber, statement: Statement) -> Message {
    let signature = cluster.pen(liar).sign(epoch, statement).signature;
    Message::Vote { epoch, statement, signature, mark: SignedMark { mark: Mark::default(), signature } }
}

/// The newest seal that anybody has sent.
pub fn last_seal(cluster: &Cluster) -> Statement {
    let Some(Message::Vote { statement, .. }) = cluster.overheard.about(Topic::Seal).next_back() else {
        panic!("nothing has been sealed")
    };
    *statement
}
