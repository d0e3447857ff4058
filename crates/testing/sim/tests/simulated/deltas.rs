//! Validators that start from deltas, through full disks, power cuts and a recovery.

use switchyard_store::Disk;

use crate::decisions::{decide, deliver, lose_disks};
use crate::fixture::*;

fn has_delta(cluster: &Cluster, machine: MachineId) -> bool {
    cluster.machines[machine].data_disk.list().unwrap().iter().any(|name| name.ends_with(".delta"))
}

fn with_deltas(scenario: impl Fn(&mut Cluster)) {
    for (seed, protocol) in (seed()..).zip(switchyard_modules::all()) {
        let setup = Setup { seed, snapshot_every_transfers: 400, ..Setup::new(protocol.name, 4) };
        run(Setup { delta_every_transfers: 3, ..setup }, |cluster| {
            cluster.set_load(Some(millis(10)));
            cluster.expect("all have a delta", SOON, |its| (0..4).all(|machine| has_delta(its, machine)));
            scenario(cluster);
            cluster.set_load(None);
            all_settle(cluster, &cluster.everyone());
        });
    }
}

fn cut_all_power(cluster: &mut Cluster) {
    let everyone = cluster.everyone();
    everyone.iter().for_each(|&machine| cluster.cut_power(machine));
    everyone.iter().for_each(|&machine| cluster.revive(machine));
    cluster.expect_voting(&everyone, SOON);
}

#[test]
fn a_full_disk_and_then_a_power_cut_cost_no_vote() {
    with_deltas(|cluster| {
        for machine in cluster.everyone() {
            let epoch = cluster.epoch().config.number;
            cluster.fill_disk(machine);
            cluster.expect("it stops", seconds(20), |cluster| cluster.machines[machine].failure.is_some());
            cut_all_power(cluster);
            cluster.run_for(millis(300));
            assert_eq!(cluster.epoch().config.number, epoch, "somebody has had to rejoin");
        }
    });
}

#[test]
fn deltas_from_before_a_recovery_lead_on_to_those_after_it() {
    with_deltas(|cluster| {
        let (everyone, backup) = (cluster.everyone(), cluster.back_up(1));
        cluster.run_for(millis(500));
        cluster.restore_data(1, &backup);
        cluster.restart(1);
        lose_disks(cluster, &[0, 2]);
        deliver(cluster, &decide(cluster, &everyone), &everyone);
        cluster.expect_voting(&everyone, SOON);
        for _ in 0..3 {
            cut_all_power(cluster);
            cluster.run_for(millis(300));
        }
        assert!(everyone.iter().any(|&machine| has_delta(cluster, machine)));
    });
}
