//! Networks with no liar never need the backstop, however hard a time they have.

use std::time::Duration;

use switchyard_sim::Weather;

use crate::fixture::*;

/// Calls `each_step` every 100 ms for 20 s. Everybody must then be served, and no turn must have been demanded.
fn endure(job_max: Duration, each_step: impl Fn(&mut Cluster)) {
    for protocol in ["panel", "hotstuff"] {
        let map = Some(Map::new(vec![vec![80]]));
        let mut cluster = Cluster::start(Setup { seed: seed(), map, job_max, ..lean(protocol, 7) }, None);
        let everyone = cluster.everyone();
        cluster.expect_voting(&everyone, seconds(30));
        for _ in 0..200 {
            each_step(&mut cluster);
            cluster.run_for(millis(100));
        }
        cluster.serve(&everyone, Duration::ZERO, seconds(30));
        for machine in everyone {
            assert_eq!(cluster.status(machine).unwrap().counters.backstop_turns, 0, "{protocol}\n{cluster}");
        }
    }
}

fn all_pay(cluster: &mut Cluster) {
    cluster.everyone().into_iter().for_each(|machine| drop(cluster.pay(machine)));
}

#[test]
fn overload_does_not_reach_the_backstop() {
    endure(millis(300), |cluster| {
        for machine in cluster
            .everyone()
            .into_iter()
            .filter(|machine| cluster.takes_submissions(*machine))
            .collect::<Vec<_>>()
        {
            let payment = cluster.payment(2000);
            cluster.submit(machine, &payment);
        }
    });
}

#[test]
fn loss_does_not_reach_the_backstop() {
    endure(millis(2), |cluster| {
        cluster.set_weather(Weather { packet_loss_percent: 10, ..Weather::default() });
        all_pay(cluster);
    });
}

#[test]
fn slow_disks_do_not_reach_the_backstop() {
    for slow in [7, 3] {
        endure(millis(2), |cluster| {
            if (cluster.now() - Time(0)).as_millis() % 800 < 100 {
                (0..slow).for_each(|machine| cluster.hang_disk(machine, millis(780)));
            }
            all_pay(cluster);
        });
    }
}

/// Jobs are so slow that queues of small batches wait for seconds, and their origins list them.
#[test]
fn overload_that_calls_for_manifests_does_not_reach_the_backstop() {
    for protocol in ["panel", "hotstuff"] {
        let (map, job_max) = (Some(Map::new(vec![vec![80]])), seconds(2));
        let mut cluster = Cluster::start(Setup { seed: seed(), map, job_max, ..lean(protocol, 7) }, None);
        let everyone = cluster.everyone();
        cluster.expect_voting(&everyone, seconds(60));
        for _ in 0..4000 {
            for &machine in &everyone {
                if cluster.takes_submissions(machine) {
                    let payment = cluster.payment(10);
                    cluster.submit(machine, &payment);
                }
            }
            cluster.run_for(millis(8));
        }
        assert!(cluster.overheard.manifests > 0, "{protocol}");
        for machine in everyone {
            assert_eq!(cluster.status(machine).unwrap().counters.backstop_turns, 0, "{protocol}\n{cluster}");
        }
    }
}

/// A batch takes seconds to be certified, in rounds that each wait for checks as well as for disks.
#[test]
#[ignore = "slow"]
fn overload_with_slow_checks_does_not_reach_the_backstop() {
    for seed in [1, 3].map(|offset| seed() + offset) {
        let (map, job_max) = (Some(Map::new(vec![vec![80]])), millis(800));
        let mut cluster = Cluster::start(Setup { seed, map, job_max, ..lean("hotstuff", 7) }, None);
        let everyone = cluster.everyone();
        cluster.expect_voting(&everyone, seconds(60));
        for _ in 0..3000 {
            for &machine in &everyone {
                if cluster.takes_submissions(machine) {
                    let payment = cluster.payment(300);
                    cluster.submit(machine, &payment);
                }
            }
            cluster.run_for(millis(8));
        }
        for machine in everyone {
            assert_eq!(cluster.status(machine).unwrap().counters.backstop_turns, 0, "seed {seed}\n{cluster}");
        }
    }
}

/// One of four is down, and a liar prepares every view's proposal but seals none. The core keeps only 4,096 proposals
/// beyond the anchor, and a run that goes so far takes many minutes.
#[test]
fn an_outage_beside_a_liar_does_not_lengthen_the_locked_chain_without_bound() {
    ["pbft", "panel", "hotstuff"].into_iter().for_each(outlast_an_outage_beside_a_liar);
}

fn outlast_an_outage_beside_a_liar(protocol: &'static str) {
    let mut cluster = quiet(Setup { segment_bytes: 16 << 20, ..lean(protocol, 4) });
    cluster.settle(1, &cluster.everyone(), SOON);
    cluster.kill(3);
    cluster.impose(Rule::between(&[2], &[0, 1, 3], Effect::Lose).only(&[Topic::Seal]));
    cluster.pay(0);
    let lengths = [(); 2].map(|()| {
        cluster.run_for(seconds(200));
        last_seal(&cluster).slot.sequence
    });
    assert!(lengths[0] == lengths[1], "the locked chain grows with every view: {lengths:?}");
    cluster.restart(3);
    cluster.expect_voting(&[3], SOON);
    all_settle(&mut cluster, &[0, 1, 3]);
    cluster.audit();
}
