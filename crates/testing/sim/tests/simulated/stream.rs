//! Laggards that leave the live stream of shards, and come back to it.

use switchyard_engine::wire::Message;

use crate::fixture::*;

fn night() -> Night {
    Night::begin(setup(seed()).pinned(), 10_000)
}

fn setup(seed: u64) -> Setup {
    Setup { seed, map: Some(Map::new(wan5())), ..Setup::new("panel", 13) }
}

fn fetched_bytes(cluster: &Cluster, machine: MachineId) -> u64 {
    cluster.status(machine).unwrap().counters.wasted_bytes.of("fetched")
}

fn is_off_stream(cluster: &Cluster, machine: MachineId) -> bool {
    cluster.status(machine).unwrap().peers[machine].off_stream
}

fn blocks_behind(cluster: &Cluster, machine: MachineId) -> u64 {
    cluster.newest().height.0 - cluster.height(machine).unwrap().0
}

/// Gives a victim an uplink that is too narrow for the stream, and returns it with the hardware that it had.
fn narrow(Night { cluster, victims, .. }: &mut Night) -> (MachineId, Hardware) {
    let victim = *victims.iter().find(|&&victim| cluster.leader() != Some(victim)).unwrap();
    cluster.measure(seconds(1));
    let (roomy, calm_mbit) = (cluster.setup.hardware.unwrap(), cluster.received_bytes[&victim] as f64 * 8e-6);
    cluster.set_hardware(victim, Hardware { downlink_mbit: 0.9 * calm_mbit, ..roomy });
    (victim, roomy)
}

#[test]
fn a_validator_on_a_narrow_uplink_mostly_stays_near_and_returns_to_the_stream_once_it_can() {
    let mut night = night();
    let ((victim, roomy), cluster) = (narrow(&mut night), &mut night.cluster);
    cluster.run_for(seconds(8));
    let near = (0..10).filter(|_| {
        cluster.run_for(seconds(1));
        println!("it is {} blocks behind", blocks_behind(cluster, victim));
        blocks_behind(cluster, victim) < 100
    });
    let near_seconds = near.count();
    cluster.set_hardware(victim, roomy);
    let is_served = (0..20).any(|_| {
        let before = fetched_bytes(cluster, victim);
        cluster.run_for(seconds(1));
        fetched_bytes(cluster, victim) == before && blocks_behind(cluster, victim) < 20
    });
    assert!(is_served && !is_off_stream(cluster, victim), "it has not returned");
    assert!(near_seconds >= 6, "it was near for {near_seconds} seconds of ten");
}

#[test]
fn a_validator_whose_uplink_cannot_carry_the_stream_keeps_up_by_fetching_until_the_quorum_needs_it() {
    let mut night = night();
    let ((victim, roomy), Night { mut cluster, homes, .. }) = (narrow(&mut night), night);
    let mut near_seconds = 0;
    let keeps_up = (0..30).any(|_| {
        cluster.run_for(seconds(1));
        let (blocks, is_off) = (blocks_behind(&cluster, victim), is_off_stream(&cluster, victim));
        println!("it is {blocks} blocks behind, and off the stream: {is_off}");
        near_seconds = if is_off && blocks < 60 { near_seconds + 1 } else { 0 };
        near_seconds == 3
    });
    assert!(keeps_up);
    cluster.set_hardware(victim, roomy);
    let spared = [&[victim, cluster.leader().unwrap()], &homes[..]].concat();
    cluster.others(&spared)[..4].iter().for_each(|&machine| cluster.kill(machine));
    cluster.expect("it returns", millis(800), |cluster| !is_off_stream(cluster, victim));
    cluster.settle(homes[0], &spared, seconds(2));
}

#[test]
fn a_restarted_validator_fetches_bundles_from_others_than_the_leader_and_the_busy_origins() {
    restart_and_count_bundles(night());
}

/// A known issue: the test above holds only in some histories.
#[test]
#[should_panic(expected = "spared * 10 < others")]
fn known_bug_a_restarted_validator_fetches_from_the_busiest_in_some_histories() {
    (seed()..seed() + 12).for_each(|seed| restart_and_count_bundles(Night::begin(setup(seed), 10_000)));
}

fn restart_and_count_bundles(Night { mut cluster, victims, homes, .. }: Night) {
    let victim = *victims.iter().find(|&&victim| cluster.leader() != Some(victim)).unwrap();
    cluster.kill(victim);
    cluster.run_for(seconds(3));
    let busiest = Vec::from_iter(homes.into_iter().chain(cluster.leader()));
    let [mut spared, mut others] = [const { Vec::new() }; 2];
    for machine in cluster.others(&[victim]) {
        let bundles = lie_with(&mut cluster, machine, |_, message| {
            matches!(message, Message::Bundle(_)).then(|| vec![message.clone()])
        });
        if busiest.contains(&machine) { &mut spared } else { &mut others }.push(bundles);
    }
    cluster.restart(victim);
    cluster.run_for(seconds(3));
    assert!(cluster.takes_submissions(victim) && blocks_behind(&cluster, victim) < 20);
    let [spared, others] = [spared, others].map(|counts| counts.iter().map(|its| its.get()).sum::<usize>());
    println!("{spared} and {others} bundles, with {} bytes", fetched_bytes(&cluster, victim));
    assert!(others > 100 && spared * 10 < others);
}

#[test]
fn a_validator_whose_word_that_it_has_caught_up_is_lost_is_let_in_all_the_same() {
    let Night { mut cluster, victims, .. } = night();
    let victim = *victims.iter().find(|&&victim| cluster.leader() != Some(victim)).unwrap();
    cluster.kill(victim);
    cluster.run_for(seconds(3));
    let lost =
        lie_with(&mut cluster, victim, |_, message| (message == Message::OffStream(false)).then(Vec::new));
    cluster.restart(victim);
    let is_left_out =
        |cluster: &Cluster| cluster.status(cluster.leader().unwrap()).unwrap().peers[victim].off_stream;
    cluster.expect("it leaves", seconds(3), is_left_out);
    cluster.expect("it is let in", seconds(10), |cluster| !is_left_out(cluster));
    assert!(lost.get() > 0);
}

/// Each block that is executed and uncommitted takes memory, and a backlog of releases makes thousands without any batch.
#[test]
fn a_laggard_executes_only_so_far_ahead_of_its_commits() {
    let mut hardware = Hardware::new(4.0, 1_000.0);
    hardware.costs.transfer = std::time::Duration::from_micros(200);
    let mut cluster = quiet(Setup { seed: seed(), ..Setup::on(hardware, "pbft", 4) });
    cluster.add_crowd(Crowd { transfers_per_payment: 10, ..Crowd::at(&[0, 1, 2]) }, 1_000);
    cluster.kill(3);
    cluster.run_for(seconds(30));
    cluster.restart(3);
    let (missed, most) = (blocks_behind(&cluster, 3), std::cell::Cell::new(0));
    cluster.expect("it catches up", seconds(20), |cluster| {
        most.set(most.get().max(cluster.executions_queued(3)));
        blocks_behind(cluster, 3) < 20
    });
    println!("it had missed {missed} blocks, and queued {} at most", most.get());
    assert!(missed > 1_000 && most.get() <= 256);
}
