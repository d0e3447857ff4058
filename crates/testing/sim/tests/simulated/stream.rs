//! Laggards that leave the live stream of pieces, and come back to it.

use switchyard_engine::wire::Message;

use crate::fixture::*;

fn night() -> Night {
    Night::begin(Setup { seed: seed(), map: Some(Map::new(wan5())), ..Setup::new("panel", 13) }, 10_000)
}

fn fetched_bytes(cluster: &Cluster, machine: MachineId) -> u64 {
    cluster.status(machine).unwrap().counters.wasted_bytes.of("fetched")
}

fn blocks_behind(cluster: &Cluster, machine: MachineId) -> u64 {
    cluster.newest().height.0 - cluster.height(machine).unwrap().0
}

/// Gives a victim a line that is too narrow for the stream, and returns it with the hardware that it had.
fn narrow(Night { cluster, victims, .. }: &mut Night) -> (MachineId, Hardware) {
    let victim = *victims.iter().find(|&&victim| cluster.leader() != Some(victim)).unwrap();
    cluster.measure(seconds(1));
    let (roomy, calm_mbit) = (cluster.setup.hardware.unwrap(), cluster.received_bytes[&victim] as f64 * 8e-6);
    cluster.set_hardware(victim, Hardware { downlink_mbit: 0.9 * calm_mbit, ..roomy });
    (victim, roomy)
}

#[test]
fn a_validator_whose_line_cannot_carry_the_stream_keeps_up_by_fetching_and_returns_once_it_can() {
    let mut night = night();
    let ((victim, roomy), cluster) = (narrow(&mut night), &mut night.cluster);
    cluster.run_for(seconds(8));
    let near = (0..10).filter(|_| {
        cluster.run_for(seconds(1));
        println!("it is {} blocks behind", blocks_behind(cluster, victim));
        blocks_behind(cluster, victim) < 100
    });
    assert!(near.count() >= 6);
    cluster.set_hardware(victim, roomy);
    let is_served = (0..20).any(|_| {
        let before = fetched_bytes(cluster, victim);
        cluster.run_for(seconds(1));
        fetched_bytes(cluster, victim) == before && blocks_behind(cluster, victim) < 20
    });
    assert!(is_served);
}

#[test]
fn a_validator_that_has_left_the_stream_returns_at_once_when_the_quorum_needs_it() {
    let mut night = night();
    let ((victim, roomy), cluster) = (narrow(&mut night), &mut night.cluster);
    let leavings = lie_with(cluster, victim, |_, message| {
        matches!(message, Message::OffStream(true)).then(|| vec![message.clone()])
    });
    // It tells twelve peers each time, and stays out for 4 s after the third.
    cluster.expect("it has left three times", seconds(30), |_| leavings.get() > 2 * 12);
    cluster.set_hardware(victim, roomy);
    cluster.run_for(seconds(1));
    let spared = [&[victim, cluster.leader().unwrap()], &night.homes[..]].concat();
    cluster.others(&spared)[..4].iter().for_each(|&machine| cluster.kill(machine));
    cluster.settle(night.homes[0], &spared, seconds(2));
}

#[test]
fn a_restarted_validator_fetches_nothing_from_the_leader_or_a_busy_origin_and_little_but_its_gap() {
    let Night { mut cluster, victims, homes, .. } = night();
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
fn temp_trace() {
    let mut night = night();
    let ((victim, _), cluster) = (narrow(&mut night), &mut night.cluster);
    for i in 0..70 {
        let before = fetched_bytes(cluster, victim);
        cluster.measure(millis(200));
        let status = cluster.status(victim).unwrap();
        println!("{} behind {} sees {} off {} recv {} fetched {} height {}", i * 200, blocks_behind(cluster, victim), status.network_height.0 as i64 - status.height.0 as i64, status.peers[victim].off_stream, cluster.received_bytes[&victim] / 200, (fetched_bytes(cluster, victim) - before) / 200, cluster.newest().height);
    }
}
