//! Liars that want a validator to load their snapshot.

use std::cell::Cell;
use std::rc::Rc;

use switchyard_engine::wire::Message;

use crate::fixture::*;

/// The first byte of a page of history.
const REPLY_HISTORY: u8 = 5;

/// Every validator has a snapshot of its newest block.
fn eager(protocol: &'static str, validators: usize) -> Setup {
    Setup { snapshot_period: millis(1), snapshot_every_transfers: 1, ..lean(protocol, validators) }
}

fn downloads(cluster: &Cluster) -> Vec<MachineId> {
    cluster.honest().into_iter().filter(|&machine| cluster.machines[machine].downloads > 0).collect()
}

/// The leader and others, as many as may lie, come to hold the only certificates of some payments, and a snapshot of
/// one. Returns them. The others cannot change the leader until the network heals.
fn hide_blocks(cluster: &mut Cluster) -> Vec<MachineId> {
    let leader = cluster.leader().unwrap();
    let accomplices = &cluster.others(&[leader])[..cluster.genesis.committee().liars_max() - 1];
    let liars = [&[leader], accomplices].concat();
    cluster.conspire(&liars, &[Kind::FeignPruning]);
    let (honest, shown) = (cluster.honest(), Some(cluster.newest().height));
    cluster.impose(Rule::between(&honest, &honest, Effect::Lose).only(&[Topic::Note]));
    // A snapshot is written once the next vote has synced its commit.
    for _ in 0..4 {
        cluster.run_for(millis(120));
        cluster.settle(leader, &liars, SOON);
    }
    assert!(honest.iter().all(|&machine| cluster.height(machine) <= shown));
    liars
}

fn expect_whole_history_without(cluster: &mut Cluster, liars: &[MachineId]) {
    liars.iter().for_each(|&liar| cluster.kill(liar));
    cluster.heal_network();
    cluster.expect_voting(&cluster.honest(), SOON);
    all_settle(cluster, &cluster.honest());
    cluster.honest().into_iter().for_each(|machine| cluster.expect_all_history(machine, seconds(20)));
}

#[test]
fn liars_that_keep_a_certificate_and_say_that_they_have_pruned_start_no_download() {
    for (protocol, validators) in [("panel", 4), ("pbft", 7)] {
        run(eager(protocol, validators), |cluster| {
            let liars = hide_blocks(cluster);
            cluster.run_for(seconds(5));
            assert_eq!(downloads(cluster), [0; 0]);
            expect_whole_history_without(cluster, &liars);
        });
    }
}

/// Without the liar there is no quorum, so its word is all that the other two have.
#[test]
fn a_validator_that_has_sealed_a_snapshots_proposal_commits_it_and_skips_nothing() {
    run(eager("pbft", 4), |cluster| {
        let hidden = Some(cluster.newest().height.next());
        let (liars, honest) = (hide_blocks(cluster), cluster.honest());
        cluster.isolate(&honest[2..]);
        cluster.expect("the sealers commit", seconds(20), |cluster| {
            honest[..2].iter().all(|&sealer| cluster.height(sealer) >= hidden)
        });
        assert_eq!(downloads(cluster), [0; 0]);
        expect_whole_history_without(cluster, &liars);
    });
}

/// Once it had that snapshot, it would be an honest witness for the liars' claim to have pruned.
#[test]
fn a_validator_that_needs_a_snapshot_takes_none_that_only_liars_have_reached() {
    let setup = Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..eager("pbft", 7) };
    run(setup, |cluster| {
        let laggard = *cluster.others(&[cluster.leader().unwrap()]).last().unwrap();
        cluster.kill(laggard);
        cluster.serve(&cluster.others(&[laggard]), seconds(4), SOON);
        let hidden = Some(cluster.newest().height.next());
        hide_blocks(cluster);
        cluster.run_for(millis(300));
        cluster.restart(laggard);
        cluster.expect("it loads a snapshot", seconds(10), |cluster| downloads(cluster) == [laggard]);
        cluster.run_for(millis(100));
        assert!(cluster.height(laggard) < hidden);
    });
}

/// After a loss of disks, those that take part in the recovery may have nobody else to learn the chain from.
#[test]
fn the_only_validator_that_is_ahead_gives_its_snapshot_to_those_that_cannot_go_on_without_it() {
    run(Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..eager("pbft", 4) }, |cluster| {
        cluster.serve(&cluster.everyone(), seconds(4), SOON);
        cluster.run_for(seconds(1));
        cluster.kill(3);
        for wiped in [1, 2] {
            cluster.wipe_data(wiped);
            cluster.restart(wiped);
        }
        cluster.expect("they catch up", seconds(10), |cluster| {
            [1, 2].iter().all(|&wiped| cluster.height(wiped) == cluster.height(0))
        });
        assert_eq!(downloads(cluster), [1, 2]);
    });
}

/// Two liars say that they have pruned the block, and a third peer answers as one that really has. The others hold it.
#[test]
fn a_laggard_gives_every_peer_the_time_to_certify_what_it_has_sealed_before_it_skips_that() {
    run(Setup { segment_bytes: 4 << 10, ..eager("pbft", 7) }, |cluster| {
        let followers = cluster.others(&[cluster.leader().unwrap()]);
        let (laggard, pruner, liars) = (followers[0], followers[1], &followers[2..4]);
        let rest = cluster.others(&[laggard]);
        cluster.impose(Rule::one_way(&rest, &[laggard], Effect::Lose).only(&[Topic::Seal, Topic::Other]));
        cluster.settle(pruner, &rest, SOON);
        cluster.run_for(millis(50));
        cluster.heal_network();
        let cut = cluster.isolate(&[laggard]);
        cluster.serve(&rest, seconds(1), SOON);
        let holders = cluster.others(&[&[laggard, pruner], liars].concat());
        for &machine in liars.iter().chain([&pruner]) {
            lie_with(cluster, machine, |_, message| match message {
                Message::Proposals { .. } => Some(vec![Message::Pruned]),
                Message::Heartbeat(_) => Some(vec![message, Message::Pruned]),
                _ => None,
            });
        }
        let slow = Rule::one_way(&holders, &[laggard], Effect::Delay(millis(400)));
        cluster.impose(slow.only(&[Topic::Other]));
        cluster.lift(cut);
        let newest = Some(cluster.newest().height);
        cluster.expect("it catches up", seconds(10), |cluster| cluster.height(laggard) >= newest);
        assert_eq!(downloads(cluster), [0; 0]);
    });
}

#[test]
fn a_snapshot_whose_handoff_has_no_seals_is_not_stored() {
    run(Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..eager("pbft", 7) }, |cluster| {
        switch(cluster, "panel", &cluster.everyone());
        cluster.kill(6);
        cluster.serve(&cluster.others(&[6]), seconds(4), SOON);
        cluster.conspire(&[4, 5], &[Kind::Unseal]);
        let slow = Rule::one_way(&[0, 1, 2, 3], &[6], Effect::Delay(millis(50)));
        cluster.impose(slow.only(&[Topic::Other]));
        cluster.restart(6);
        cluster.expect_voting(&[6], seconds(15));
        assert_eq!(downloads(cluster), [6]);
    });
}

/// Never more than two of five are away.
#[test]
fn in_a_crash_epoch_one_peer_shows_laggards_that_they_are_behind_and_gives_them_its_snapshot() {
    run(Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..eager("raft", 5) }, |cluster| {
        let cut = cluster.isolate(&[3, 4]);
        cluster.set_load(Some(millis(10)));
        cluster.expect("they are far behind", seconds(60), |cluster| cluster.newest().height > Height(300));
        cluster.set_load(None);
        cluster.run_for(seconds(1));
        [0, 1].into_iter().for_each(|holder| cluster.kill(holder));
        let (slow, newest) = (Effect::Delay(millis(400)), cluster.newest().height);
        cluster.impose(Rule::one_way(&[2], &[3, 4], slow).only(&[Topic::Other]));
        cluster.lift(cut);
        cluster.run_for(millis(700));
        assert_eq!([3, 4].map(|laggard| cluster.status(laggard).unwrap().network_height), [newest; 2]);
        cluster.expect("they load a snapshot", SOON, |cluster| downloads(cluster) == [3, 4]);
        all_settle(cluster, &[2, 3, 4]);
    });
}

/// Its peers prune just after its engine has gathered the proposals beyond a hole, and before the hole is mended.
#[test]
fn a_validator_that_stands_still_takes_a_snapshot_although_it_holds_that_proposal() {
    let mut cluster = quiet(Setup { retain: None, ..eager("pbft", 4) });
    cluster.kill(3);
    (cluster.setup.snapshot_every_transfers, cluster.setup.segment_bytes) = (u64::MAX, 1 << 20);
    cluster.restart(3);
    let first = encode(&cluster.settle(0, &[0, 1, 2, 3], SOON));
    for _ in 0..4 {
        cluster.run_for(millis(120));
        cluster.settle(0, &[0, 1, 2, 3], SOON);
    }
    let has_pruned = Rc::new(Cell::new(false));
    for peer in 0..3 {
        let has_pruned = has_pruned.clone();
        lie_with(&mut cluster, peer, move |_, truth| match truth {
            Message::Stored(reply) if reply[0] == REPLY_HISTORY => Some(Vec::new()),
            Message::Proposals { .. } if has_pruned.get() => Some(vec![Message::Pruned]),
            _ => None,
        });
    }
    cluster.flip_chosen_byte(3, |segment| {
        segment.windows(first.len()).position(|bytes| bytes == first).unwrap()
    });
    cluster.restart(3);
    cluster.run_for(seconds(2));
    assert!(cluster.status(3).unwrap().stands_still);
    has_pruned.set(true);
    cluster.expect_voting(&[3], seconds(30));
}
