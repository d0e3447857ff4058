//! Chains that begin in an earlier version.

use crate::decisions::{decide, deliver};
use crate::fixture::*;

fn old(protocol: &'static str, validators: usize) -> Setup {
    Setup { version: FormatVersion::V1, ..Setup::new(protocol, validators) }
}

fn expect_upgrade(cluster: &mut Cluster) {
    cluster.expect("it upgrades", SOON, |cluster| cluster.epoch().version == FormatVersion::V3);
}

#[test]
fn an_old_epoch_ends_by_itself_on_an_idle_network() {
    for protocol in
        switchyard_modules::all().iter().filter(|protocol| FormatVersion::V1.admits(protocol.name))
    {
        let mut cluster = quiet(old(protocol.name, 4));
        expect_upgrade(&mut cluster);
        all_settle(&mut cluster, &[0, 1, 2, 3]);
        cluster.run_for(seconds(10));
        assert_eq!(
            (cluster.epoch().epoch, &cluster.epoch().config.protocol[..]),
            (EpochNumber(2), protocol.name)
        );
        cluster.audit();
    }
}

#[test]
fn a_validator_that_misses_the_upgrade_follows_it() {
    let mut cluster = Cluster::start(old("pbft", 7), None);
    cluster.kill(6);
    cluster.set_load(Some(millis(20)));
    expect_upgrade(&mut cluster);
    cluster.run_for(seconds(5));
    cluster.restart(6);
    cluster.expect_voting(&[6], SOON);
    all_settle(&mut cluster, &[0, 6]);
    cluster.audit();
}

#[test]
fn a_power_cut_at_any_moment_of_the_upgrade_costs_only_time() {
    for (protocol, delay) in ["pbft", "hotstuff", "raft"].into_iter().cycle().zip(0..45) {
        let mut cluster = Cluster::start(old(protocol, 4), None);
        let everyone = cluster.everyone();
        cluster.set_load(Some(millis(5)));
        cluster.expect("a quorum votes", SOON, |cluster| {
            (0..4).filter(|&its| cluster.is_voting(its)).count() > 2
        });
        cluster.run_for(millis(delay * delay / 4));
        everyone.iter().for_each(|&machine| cluster.cut_power(machine));
        everyone.iter().for_each(|&machine| cluster.restart(machine));
        expect_upgrade(&mut cluster);
        cluster.set_load(None);
        all_settle(&mut cluster, &everyone);
        cluster.audit();
    }
}

#[test]
fn an_old_network_that_has_lost_its_disks_upgrades_by_its_recovery() {
    for version in [FormatVersion::V1, FormatVersion::V2] {
        let mut cluster = Cluster::start(Setup { version, ..Setup::new("pbft", 4) }, None);
        let everyone = cluster.everyone();
        (0..3).for_each(|machine| cluster.wipe_data(machine));
        (0..3).for_each(|machine| cluster.restart(machine));
        cluster.run_for(seconds(10));
        assert_eq!(cluster.epoch().version, version);
        let decision = decide(&cluster, &everyone);
        deliver(&mut cluster, &decision, &everyone);
        cluster.expect_voting(&everyone, SOON);
        assert_eq!((cluster.epoch().epoch, cluster.epoch().version), (EpochNumber(2), FormatVersion::V3));
        all_settle(&mut cluster, &everyone);
        cluster.audit();
    }
}
