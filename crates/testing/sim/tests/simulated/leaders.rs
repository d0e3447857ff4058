//! Leaders that are silent, slow, cut off or unfair.

use switchyard_engine::wire::{BatchNumber, Message, Overdue};

use crate::fixture::*;

#[test]
fn commits_resume_within_seconds_of_ten_minutes_without_a_quorum() {
    on_every_protocol(4, |cluster| {
        cluster.isolate(&[0, 1]);
        let stuck = [cluster.pay(0), cluster.pay(2)];
        cluster.run_for(seconds(600));
        assert!(!stuck.iter().any(|payment| cluster.is_final(payment)));
        cluster.heal_network();
        cluster.settle(3, &[0, 1, 2, 3], SOON);
    });
}

#[test]
fn commits_go_on_past_a_row_of_silent_leaders_or_every_third() {
    for silent in [[0, 1, 2, 3], [0, 3, 6, 9]] {
        on_every_protocol(13, |cluster| {
            let rest = cluster.others(&silent);
            cluster.isolate(&silent);
            for machine in [4, 8, 11] {
                cluster.settle(machine, &rest, SOON);
            }
        });
    }
}

#[test]
fn commits_go_on_past_leaders_that_chat_but_never_propose() {
    on_every_protocol(7, |cluster| {
        cluster.impose(Rule::one_way(&[0, 1], &cluster.everyone(), Effect::Lose).only(&[Topic::Proposal]));
        for machine in 2..7 {
            cluster.settle(machine, &[2, 3, 4, 5, 6], SOON);
        }
    });
}

/// The last validator reaches a majority, but not the leader. Before that, another's links were poor for a while.
#[test]
fn a_validator_that_reaches_a_quorum_but_not_the_leader_serves_its_clients() {
    for (protocol, seed) in
        switchyard_modules::all().iter().flat_map(|its| (0..6).map(move |seed| (its, seed)))
    {
        // Under liars' quorums it takes two more validators for one to reach a quorum without two others.
        let size = if protocol.model == FaultModel::Crash { 5 } else { 7 };
        run(Setup { seed, ..Setup::new(protocol.name, size) }, |cluster| {
            let everyone = cluster.everyone();
            let poor = cluster.impose(Rule::between(&[2], &everyone, Effect::Delay(millis(150 * seed))));
            cluster.set_load(Some(millis(50)));
            cluster.run_for(seconds(2));
            cluster.lift(poor);
            cluster.run_for(millis(200));
            let leader = cluster.leader().unwrap();
            let [one, _, three, apart, ..] = cluster.others(&[leader])[..] else { unreachable!() };
            cluster.impose(Rule::between(&[leader], &[apart], Effect::Lose));
            cluster.impose(Rule::one_way(&[one], &[apart], Effect::Lose));
            cluster.impose(Rule::between(&[one], &[three], Effect::Lose));
            for _ in 0..10 {
                cluster.settle(apart, &[apart], seconds(3));
            }
        });
    }
}

#[test]
fn a_leader_whose_disk_hangs_holds_nobody_up() {
    on_every_protocol(4, |cluster| {
        let leader = cluster.leader().unwrap();
        cluster.hang_disk(leader, seconds(600));
        cluster.set_load(Some(millis(20)));
        for _ in 0..3 {
            cluster.run_for(seconds(1));
            all_settle(cluster, &cluster.others(&[leader]));
        }
    });
}

#[test]
fn a_stable_leader_emerges_from_a_partial_partition() {
    let cuts: [fn(MachineId, &[MachineId]) -> Rule; 4] = [
        |leader, rest| Rule::between(&[leader], &rest[..1], Effect::Lose),
        |leader, rest| Rule::between(&[leader], &rest[1..], Effect::Lose),
        |leader, rest| Rule::one_way(&[leader], rest, Effect::Lose),
        |leader, rest| Rule::one_way(rest, &[leader], Effect::Lose),
    ];
    for cut in cuts {
        on_every_protocol(5, |cluster| {
            let leader = cluster.leader().unwrap();
            let rest = cluster.others(&[leader]);
            cluster.impose(cut(leader, &rest));
            cluster.set_load(Some(millis(200)));
            cluster.run_for(SOON);
            for _ in 0..10 {
                cluster.settle(rest[1], &rest[1..], seconds(1));
                cluster.run_for(millis(300));
            }
        });
    }
}

#[test]
fn a_member_that_the_leader_leaves_out_is_served_in_bounded_time() {
    on_byzantine_protocols(4, |cluster| {
        let everyone = (0..4).map(id).collect();
        cluster.corrupt(
            0,
            liars::equivocator(everyone, |rival| rival.batches.retain(|batch| batch.source != id(2))),
        );
        cluster.set_load(Some(millis(50)));
        (0..3).for_each(|_| drop(cluster.settle(2, &[1, 2, 3], SOON)));
    });
}

#[test]
fn a_leader_that_serves_only_its_own_clients_is_replaced() {
    on_every_protocol(4, |cluster| {
        let leader = cluster.leader().unwrap();
        let rest = cluster.others(&[leader]);
        cluster.impose(Rule::one_way(&rest, &[leader], Effect::Lose).only(&[Topic::Batch]));
        cluster.set_load(Some(millis(50)));
        cluster.expect("another leads", SOON, |cluster| cluster.leader() != Some(leader));
        all_settle(cluster, &rest);
    });
}

#[test]
fn a_leader_that_stays_just_inside_the_timeout_delays_nobody_for_long() {
    for delay in [100, 200, 400, 800] {
        on_every_protocol(4, |cluster| {
            let leader = cluster.leader().unwrap();
            let rest = cluster.others(&[leader]);
            cluster.impose(
                Rule::one_way(&[leader], &rest, Effect::Delay(millis(delay))).only(&[Topic::Proposal]),
            );
            cluster.set_load(Some(millis(100)));
            cluster.run_for(seconds(2));
            for &machine in &rest {
                cluster.settle(machine, &rest, seconds(2));
            }
        });
    }
}

/// The cluster's own books fail the test if a submission is in two blocks.
#[test]
fn a_batch_proposed_again_moves_money_once() {
    on_byzantine_protocols(4, |cluster| {
        let payment = cluster.settle(1, &[0, 1, 2, 3], SOON);
        let again = BatchRef { id: batch_of(&payment).id(), source: id(0) };
        let replay = |cluster: &mut Cluster| {
            let (leader, height) = (cluster.leader().unwrap(), cluster.newest().height);
            cluster.submit(leader, &payment);
            cluster.expect("the batch is ordered again", SOON, |cluster| cluster.newest().height > height);
        };
        replay(cluster);
        (0..4).for_each(|machine| cluster.cut_power(machine));
        (0..4).for_each(|machine| cluster.restart(machine));
        all_settle(cluster, &[0, 1, 2, 3]);
        replay(cluster);
        let other = if cluster.setup.protocol == "pbft" { "hotstuff" } else { "pbft" };
        switch(cluster, other, &[0, 1, 2, 3]);
        replay(cluster);

        let (liar, everyone) = (cluster.leader().unwrap(), (0..4).map(id).collect());
        cluster.corrupt(liar, liars::equivocator(everyone, move |rival| rival.batches.push(again)));
        (0..4).for_each(|peer| {
            cluster.inject(liar, id(peer), &Message::Batch(batch_of(&payment), BatchNumber::default()))
        });
        all_settle(cluster, &cluster.honest());
    });
}

#[test]
fn a_committed_batch_shown_to_all_but_the_leader_does_not_depose_it() {
    run(Setup::new("pbft", 7), |cluster| {
        let payment = cluster.settle(1, &cluster.everyone(), SOON);
        let (leader, round) = (cluster.leader().unwrap(), cluster.status(1).unwrap().round);
        (0..6).filter(|&peer| peer != leader).for_each(|peer| {
            cluster.inject(6, id(peer), &Message::Batch(batch_of(&payment), BatchNumber::default()))
        });
        cluster.run_for(seconds(2));
        assert_eq!(cluster.status(1).unwrap().round, round);
    });
}

#[test]
fn a_flood_of_private_batches_does_not_hide_from_the_leader_one_that_a_quorum_holds() {
    for holders_of_each in [1, 2] {
        run(Setup::new("pbft", 7), |cluster| {
            cluster.run_for(seconds(1));
            let leader = cluster.leader().unwrap();
            let liar = cluster.others(&[leader])[0];
            let followers = cluster.others(&[leader, liar]);
            for holders in followers.chunks(holders_of_each) {
                for _ in 0..300 * holders.len() {
                    let private = Message::Batch(batch_of(&cluster.payment(1)), BatchNumber::default());
                    holders.iter().for_each(|&holder| cluster.inject(liar, id(holder), &private));
                }
            }
            cluster.run_for(millis(300));
            let payment = cluster.payment(1);
            let hidden = Message::Batch(batch_of(&payment), BatchNumber::default());
            let batch = BatchRef { id: batch_of(&payment).id(), source: id(liar) };
            lie_with(cluster, liar, move |_, message| {
                let Message::Heartbeat(mut heartbeat) = message else { return None };
                heartbeat.overdue.push(Overdue { batch, available: false });
                Some(vec![Message::Heartbeat(heartbeat)])
            });
            followers.iter().for_each(|&follower| cluster.inject(liar, id(follower), &hidden));
            cluster.expect("it settles", SOON, |cluster| cluster.is_final(&payment));
            assert_eq!(cluster.leader(), Some(leader));
        });
    }
}

/// From this size on, complaints leave a few at a time, and even a first vote goes by relay.
#[test]
fn a_network_of_more_than_one_group_replaces_a_killed_leader() {
    let mut cluster = evenly_spread("panel", limits::VALIDATORS_PER_GROUP + 1, millis(1));
    let leader = cluster.leader().unwrap();
    let rest = cluster.others(&[leader]);
    cluster.kill(leader);
    cluster.settle(rest[9], &rest, millis(500));
}
