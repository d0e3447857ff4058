//! No trouble outlasts its cause. Each test applies a trigger to a loaded network of real clients, and removes it. Waits must
//! then be normal within 3 s, and the whole episode may take at most 1.3 times the calm bytes for each committed line.
//!
//! Each trigger runs under `panel`, and with `--ignored` under the other protocols. `SEED` chooses other timings.

use std::time::Duration;

use switchyard_types::link::Lane;

use crate::fixture::*;

const VALIDATORS: usize = 16;
/// They send four fifths of the load. The members before them send only floods, and those after them the rest.
const BUSY: [MachineId; 2] = [3, 4];
const FLOODERS: [MachineId; 3] = [0, 1, 2];
/// In transfers a second. It is over a quarter of what the ledgers execute, and too much for the windows' spare room.
const LOAD: u64 = 10_000;

struct Episode {
    cluster: Cluster,
    /// The busy members and the light ones.
    crowds: [CrowdId; 2],
    /// All since the trigger began.
    spans: Vec<Figures>,
}

fn hardware() -> Hardware {
    let mut hardware = Hardware::new(0.5, 1_000.0);
    hardware.costs.transfer = Duration::from_micros(9);
    hardware
}

fn crowd(machines: &[MachineId]) -> Crowd {
    Crowd { transfers_per_payment: 20, is_tagged: true, runs_client: true, ..Crowd::at(machines) }
}

impl Episode {
    fn start(protocol: &'static str, round_trips: Vec<Vec<u64>>) -> Self {
        let (map, setup) = (Some(Map::new(round_trips)), Setup::on(hardware(), protocol, VALIDATORS));
        let mut cluster = Cluster::start(Setup { seed: seed(), map, ..setup }, None);
        cluster.expect_voting(&cluster.everyone(), 2 * SOON);
        let light = cluster.add_crowd(crowd(&Vec::from_iter(BUSY[1] + 1..VALIDATORS)), LOAD / 5);
        cluster.run_for(seconds(3));
        let busy = cluster.add_crowd(crowd(&BUSY), LOAD * 4 / 5);
        cluster.run_for(seconds(3));
        Self { cluster, crowds: [busy, light], spans: Vec::new() }
    }

    /// Returns each crowd's p99 over this `span`.
    fn run(&mut self, span: Duration) -> [Duration; 2] {
        let figures = self.cluster.measure(span);
        let waits = self.crowds.map(|crowd| figures.of(crowd).wait(99).unwrap_or(Duration::MAX));
        let (committed, views) = (figures.committed_per_second(), figures.view_changes);
        let copies: u64 = self.crowds.iter().map(|crowd| figures.of(*crowd).copies).sum();
        println!(
            "{span:?}: {committed} a second, p99 {waits:.2?}, {copies} copies, {views} views. {}",
            figures.causes()
        );
        self.spans.push(figures);
        waits
    }

    /// For each line that has been committed since this was last asked.
    fn take_bytes(&mut self) -> f64 {
        let lines = |its: &Figures| its.committed_per_second() as f64 * its.span.as_secs_f64();
        let bytes = |its: &Figures| Lane::ALL.map(|lane| its.usage.bytes_by_lane[lane as usize] as f64);
        let spans = std::mem::take(&mut self.spans);
        spans.iter().flat_map(bytes).sum::<f64>() / spans.iter().map(lines).sum::<f64>()
    }

    fn set_hardware(&mut self, hardware: Hardware) {
        (0..VALIDATORS).for_each(|machine| self.cluster.set_hardware(machine, hardware));
    }
}

fn recovers(protocol: &'static str, round_trips: Vec<Vec<u64>>, trigger: fn(&mut Episode)) {
    let mut episode = Episode::start(protocol, round_trips);
    let (calm, calm_bytes) = (episode.run(seconds(2)), episode.take_bytes());
    trigger(&mut episode);
    println!("The trigger has gone.");
    let [.., after] = [(); 4].map(|()| episode.run(seconds(1)));
    let times = episode.take_bytes() / calm_bytes;
    println!("A line took {times:.2} times the calm bytes.");
    assert!(calm.iter().all(|wait| *wait < seconds(3)), "the network is overloaded to begin with");
    assert!((0..2).all(|crowd| after[crowd] < calm[crowd] * 3 / 2), "waits are {after:?}, and were {calm:?}");
    assert!(times <= 1.3, "a line took {times:.2} times the calm bytes");
}

fn far() -> Vec<Vec<u64>> {
    Vec::from_iter((0..5).map(|from| Vec::from_iter((0..5).map(|to| if from == to { 2 } else { 300 }))))
}

fn pause(episode: &mut Episode) {
    (0..VALIDATORS).for_each(|machine| episode.cluster.pause(machine));
    episode.run(seconds(3));
    (0..VALIDATORS).for_each(|machine| episode.cluster.resume(machine));
}

/// Three members offer about eight times the capacity, and then give up what they have not sent.
fn overload(episode: &mut Episode) {
    let flood = episode.cluster.add_crowd(crowd(&FLOODERS), 30 * LOAD);
    episode.run(seconds(4));
    episode.cluster.withdraw(flood);
}

fn starve_clients(episode: &mut Episode) {
    for _ in 0..3 {
        episode.cluster.freeze_crowd(episode.crowds[0], millis(900));
        episode.run(seconds(1));
    }
}

fn starve_validators(episode: &mut Episode) {
    episode.set_hardware(Hardware { cores: 0.1, ..hardware() });
    episode.run(seconds(4));
    episode.set_hardware(hardware());
}

fn narrow_uplinks(episode: &mut Episode) {
    episode.set_hardware(Hardware { uplink_mbit: 8.0, ..hardware() });
    (0..4).for_each(|_| _ = episode.run(seconds(1)));
    episode.set_hardware(hardware());
}

macro_rules! triggers {
    ($($name:ident: $map:ident, $trigger:ident;)*) => {$(
        mod $name {
            use super::*;

            #[test]
            fn under_panel() {
                recovers("panel", $map(), $trigger);
            }

            triggers!(@slow $map, $trigger, under_pbft "pbft", under_hotstuff "hotstuff", under_raft "raft");
        }
    )*};
    (@slow $map:ident, $trigger:ident, $($name:ident $protocol:literal),*) => {$(
        #[test]
        #[ignore = "slow"]
        fn $name() {
            recovers($protocol, $map(), $trigger);
        }
    )*};
}

triggers! {
    after_a_pause: wan5, pause;
    after_a_pause_with_long_round_trips: far, pause;
    after_an_overload: wan5, overload;
    after_clients_were_starved: wan5, starve_clients;
    after_validators_were_starved: wan5, starve_validators;
}

#[test]
#[ignore = "slow"]
fn after_uplinks_were_narrow_under_hotstuff() {
    recovers("hotstuff", wan5(), narrow_uplinks);
}

/// A known issue. Shards wait until they are dropped, and a full uplink has little room to make up for them. The bytes, and that
/// the waits become normal in the end, are asserted here. Only the result is expected to be false.
fn recovers_from_narrow_uplinks_without_a_stop(protocol: &'static str) -> bool {
    let mut episode = Episode::start(protocol, wan5());
    let (calm, calm_bytes) = (episode.run(seconds(2)), episode.take_bytes());
    narrow_uplinks(&mut episode);
    let has_stopped = episode.spans.iter().any(|second| second.committed_per_second() == 0);
    let is_normal = |waits: [Duration; 2]| (0..2).all(|crowd| waits[crowd] < calm[crowd] * 3 / 2);
    let after = [(); 8].map(|()| is_normal(episode.run(seconds(1))));
    let times = episode.take_bytes() / calm_bytes;
    assert!(calm.iter().all(|wait| *wait < seconds(3)), "the network is overloaded to begin with");
    assert!(times <= 1.3, "a line took {times:.2} times the calm bytes");
    assert!(after[7], "waits are not normal after 7 s");
    !has_stopped && after[3]
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "commits stop")]
fn after_uplinks_were_narrow_under_a_steady_leader() {
    let results = ["panel", "pbft", "raft"].map(recovers_from_narrow_uplinks_without_a_stop);
    assert_eq!(results, [true; 3], "commits stop, or waits are not normal within 3 s");
}

/// The light members keep the network running, and the busy ones begin at once with their whole load.
#[test]
fn a_busy_member_is_carried_from_its_first_second() {
    let setup = Setup::on(Hardware::new(8.0, 1_000.0), "panel", VALIDATORS);
    let mut cluster = quiet(Setup { seed: seed(), map: Some(Map::new(wan5())), ..setup });
    cluster.add_crowd(crowd(&Vec::from_iter(BUSY[1] + 1..VALIDATORS)), LOAD / 2);
    cluster.run_for(seconds(4));
    let busy = cluster.add_crowd(Crowd { transfers_per_payment: 300, ..crowd(&BUSY) }, 6 * LOAD);
    let waits = [(); 2].map(|()| cluster.measure(seconds(1)).of(busy).wait(99).unwrap());
    assert!(waits.iter().all(|wait| *wait < millis(350)), "waits are {waits:?}");
}

/// No queue explains the delay, so taking less would only commit less.
#[test]
fn seals_that_are_late_without_a_queue_do_not_narrow_the_windows() {
    let mut episode = Episode::start("panel", wan5());
    let everyone = episode.cluster.everyone();
    episode
        .cluster
        .impose(Rule::one_way(&everyone, &everyone, Effect::Delay(millis(350))).only(&[Topic::Seal]));
    episode.run(seconds(4));
    assert!(episode.run(seconds(2))[0] < millis(1_400), "the busy members are throttled");
}

/// Only the leader's window protects them, by keeping the queue where origins take turns.
#[test]
fn honest_members_are_served_while_three_validators_ignore_their_windows() {
    let mut episode = Episode::start("panel", wan5());
    episode.cluster.add_crowd(crowd(&FLOODERS), 30 * LOAD);
    FLOODERS.into_iter().for_each(|machine| episode.cluster.machines[machine].is_greedy = true);
    episode.run(seconds(4));
    assert!(
        episode.run(seconds(2)).iter().all(|wait| *wait < millis(1_400)),
        "honest members are crowded out"
    );
}
