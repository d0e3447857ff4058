//! A chain that begins in version 1.

use crate::fixture::*;

fn old(protocol: &'static str, validators: usize) -> Setup {
    Setup { version: FormatVersion::V1, ..Setup::new(protocol, validators) }
}

fn expect_upgrade(cluster: &mut Cluster) {
    cluster.expect("it upgrades", SOON, |cluster| cluster.epoch().version == FormatVersion::V2);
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
