//! The targets for failures, among 49 validators of which two send most of the load and disperse it themselves.
//!
//! The night's own load would take minutes to simulate. This one is far lighter, so it shows the time that the protocol
//! takes, and not that of a backlog.

use std::time::Duration;

use crate::fixture::*;

/// In Frankfurt and San Francisco, which are the furthest from the leader.
const BUSY: [MachineId; 2] = [3, 4];

struct Night {
    cluster: Cluster,
    crowds: [CrowdId; 2],
}

impl Night {
    fn start() -> Self {
        let setup = Setup::on(Hardware::new(8.0, 1_000.0), "panel", 49);
        let mut cluster =
            quiet(Setup { seed: seed(), map: Some(Map::new(wan5())), segment_bytes: 4 << 20, ..setup });
        cluster.run_for(seconds(4));
        let dispersed = Crowd { transfers_per_payment: 250, is_tagged: true, ..Crowd::at(&BUSY) };
        let crowds =
            [cluster.add_crowd(dispersed, 4_000), cluster.add_crowd(Crowd::at(&cluster.everyone()), 1_000)];
        cluster.run_for(millis(800));
        let mut night = Self { cluster, crowds };
        night.expect_slowest("nothing has failed", millis(400), millis(230));
        night
    }

    #[track_caller]
    fn expect_slowest(&mut self, case: &str, span: Duration, limit: Duration) {
        let figures = self.cluster.measure(span);
        for tally in self.crowds.map(|crowd| figures.of(crowd)) {
            let slowest = tally.wait(100).expect("something commits");
            println!("{case}: {slowest:?}, {} of {}", tally.committed, tally.offered);
            assert!(slowest <= limit, "{case}, and a transfer took {slowest:?}");
        }
        assert_eq!(figures.of(self.crowds[0]).refused, 0);
    }

    fn leader(&self) -> MachineId {
        self.cluster.leader().unwrap()
    }
}

#[test]
fn leaders_that_die_freeze_or_are_cut_off_with_their_region_are_replaced_in_time() {
    let mut night = Night::start();
    night.cluster.kill(night.leader());
    night.expect_slowest("the leader is killed", millis(800), millis(600));
    night.cluster.pause(night.leader());
    night.expect_slowest("the leader is frozen", millis(1000), millis(800));
    night.cluster.isolate(&Vec::from_iter((night.leader() % 5..49).step_by(5)));
    night.expect_slowest("the leader's region is lost", millis(1200), millis(1000));
    night.expect_slowest("that region stays down", millis(600), millis(350));
}

#[test]
fn sixteen_validators_restart_together_and_soon_vote_again() {
    let mut night = Night::start();
    let victims = Vec::from_iter(night.cluster.others(&[night.leader()]).into_iter().rev().take(16));
    victims.iter().for_each(|&victim| night.cluster.kill(victim));
    night.expect_slowest("sixteen are killed", millis(1600), millis(800));
    victims.iter().for_each(|&victim| night.cluster.restart(victim));
    night.expect_slowest("they catch up", millis(1200), millis(600));
    night.cluster.expect_voting(&victims, SOON);
}

#[test]
fn ten_machines_that_lose_processor_time_add_little_to_the_waits() {
    let mut night = Night::start();
    for machine in [5, 8, 12, 13, 19, 21, 26, 28, 40, 43] {
        night.cluster.rob(machine, Some(Theft::Tenants { share: 0.5 }));
    }
    night.expect_slowest("ten machines are starved", millis(800), millis(230));
}

/// A laggard commits in order, so one peer that answers slowly would set its pace.
#[test]
fn laggards_catch_up_quickly_although_some_of_their_peers_are_overworked() {
    let setup = Setup::on(Hardware::new(8.0, 5_000.0), "panel", 25);
    let mut cluster =
        quiet(Setup { seed: seed(), map: Some(Map::new(wan5())), segment_bytes: 4 << 20, ..setup });
    cluster.run_for(seconds(4));
    let victims = Vec::from_iter(cluster.others(&[cluster.leader().unwrap()]).into_iter().rev().take(8));
    victims.iter().for_each(|&victim| cluster.kill(victim));
    // They miss about 16 MB.
    let crowd =
        cluster.add_crowd(Crowd { transfers_per_payment: 300, is_tagged: true, ..Crowd::at(&BUSY) }, 80_000);
    cluster.run_for(millis(2_500));
    cluster.set_rate(crowd, 1_000);
    for machine in cluster.others(&victims) {
        cluster.rob(machine, Some(Theft::Tenants { share: if machine % 4 == 0 { 0.4 } else { 0.1 } }));
    }
    cluster.run_for(millis(500));
    let (missed, restarted) = (Some(cluster.newest().height), cluster.now());
    victims.iter().for_each(|&victim| cluster.restart(victim));
    cluster.expect("they catch up", SOON, |cluster| {
        victims.iter().all(|&victim| cluster.height(victim) >= missed)
    });
    let taken = cluster.now() - restarted;
    assert!(taken < seconds(1), "they took {taken:?}");
}
