//! Disks that are slow everywhere make commits slow. No change of leader would cure that.

use crate::fixture::*;

#[test]
fn payments_settle_under_one_leader_while_every_sync_takes_most_of_a_second() {
    for protocol in switchyard_modules::all() {
        run(Setup { seed: seed(), ..lean(protocol.name, 7) }, |cluster| {
            let everyone = cluster.everyone();
            let pay_for = |cluster: &mut Cluster, syncs| {
                let mut payments = Vec::new();
                for _ in 0..syncs {
                    everyone.iter().for_each(|&machine| cluster.hang_disk(machine, millis(695)));
                    for &payer in &everyone {
                        payments.push(cluster.pay(payer));
                        cluster.run_for(millis(100));
                    }
                }
                payments
            };
            pay_for(cluster, 5);
            let (before, payments) = (cluster.status(0).unwrap(), pay_for(cluster, 20));
            pay_for(cluster, 10);
            assert!(payments.iter().all(|payment| cluster.is_final(payment)));
            let after = cluster.status(0).unwrap();
            assert!(after.peers.iter().all(|peer| peer.voting && peer.sync_us > 300_000));
            assert!(!protocol.steady_leader || after.round == before.round, "{before:?} {after:?}");
        });
    }
}

#[test]
fn a_bare_quorum_waits_for_its_one_slow_disk() {
    for protocol in switchyard_modules::all() {
        run(Setup { seed: seed(), ..lean(protocol.name, 4) }, |cluster| {
            cluster.kill(3);
            cluster.machines[2].sync_time = millis(2200);
            cluster.settle(0, &[0, 1], seconds(40));
            let before = cluster.status(0).unwrap().counters.view_changes;
            for _ in 0..4 {
                cluster.settle(0, &[0, 1], seconds(20));
            }
            assert_eq!(cluster.status(0).unwrap().counters.view_changes, before);
        });
    }
}

#[test]
fn payments_settle_while_every_sync_takes_five_seconds() {
    for protocol in switchyard_modules::all() {
        run(Setup { seed: seed(), ..lean(protocol.name, 4) }, |cluster| {
            (0..4).for_each(|machine| cluster.machines[machine].sync_time = seconds(5));
            for _ in 0..3 {
                cluster.settle(0, &[0, 1], seconds(55));
            }
        });
    }
}

#[test]
fn a_bare_quorum_waits_for_a_disk_whose_syncs_take_ten_seconds_and_is_quick_once_it_is() {
    for protocol in switchyard_modules::all() {
        run(Setup { seed: seed(), ..lean(protocol.name, 4) }, |cluster| {
            cluster.kill(3);
            cluster.machines[2].sync_time = seconds(10);
            cluster.set_load(Some(seconds(2)));
            cluster.run_for(seconds(60));
            cluster.set_load(None);
            cluster.settle(0, &[0, 1], seconds(150));
            let before = cluster.status(0).unwrap().counters.view_changes;
            cluster.settle(0, &[0, 1], seconds(150));
            assert_eq!(cluster.status(0).unwrap().counters.view_changes, before);
            cluster.machines[2].sync_time = seconds(0);
            cluster.settle(0, &[0, 1], seconds(20));
            cluster.settle(0, &[0, 1], seconds(1));
        });
    }
}
