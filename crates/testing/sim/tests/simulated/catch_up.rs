//! Validators that are behind.

use switchyard_engine::Input;
use switchyard_engine::wire::{Message, Position};

use crate::fixture::*;

/// Machine 3 alone hears a quorum of seals, for a proposal that it has never seen.
#[test]
fn the_only_holder_of_a_certificate_fetches_its_proposal() {
    on_byzantine_protocols(4, |cluster| {
        let leader = cluster.leader().unwrap();
        cluster.impose(Rule::one_way(&[leader], &[3], Effect::Lose).only(&[Topic::Proposal]));
        cluster.impose(Rule::one_way(&[0, 1, 2], &[3], Effect::Lose).only(&[Topic::Vote, Topic::Note]));
        cluster.impose(Rule::one_way(&[0, 1, 2], &[0, 1, 2], Effect::Lose).only(&[Topic::Seal]));
        cluster.settle(1, &[3], millis(300));
    });
}

#[test]
fn a_laggard_catches_up_among_liars_that_boast_trickle_and_alter_blocks() {
    on_byzantine_protocols(7, |cluster| {
        cluster.kill(6);
        all_settle(cluster, &[0, 1, 2, 3, 4, 5]);
        let boast = Position {
            epoch: EpochNumber(1),
            sequence: Sequence(1_000_000_000),
            height: Height(1_000_000_000),
            ..Position::default()
        };
        for liar in [4, 5] {
            lie_with(cluster, liar, move |pen, mut message| {
                match &mut message {
                    Message::Heartbeat(heartbeat) => heartbeat.position = boast,
                    Message::Report(report) => report.position = boast,
                    Message::Attestation { root, generation, attestation } => {
                        *attestation = Attestation::sign(
                            pen.epochs.network(),
                            pen.key,
                            *root,
                            *generation,
                            Some(boast.height),
                        )
                    }
                    Message::Sealed { height, .. } => *height = boast.height,
                    Message::Proposals { .. } | Message::Fetched(..) | Message::Bundle(_) => {
                        message = liars::mutate(pen, message)
                    }
                    _ => return None,
                }
                Some(vec![message])
            });
        }
        cluster.impose(
            Rule::one_way(&[5], &[6], Effect::Delay(millis(900))).only(&[Topic::Other, Topic::Batch]),
        );
        cluster.restart(6);
        cluster.expect_voting(&[6], SOON);
        cluster.settle(6, &cluster.honest(), SOON);
        let read = cluster.read(0);
        cluster.expect("the read is answered", SOON, |cluster| cluster.answer(read).is_some());
        assert_eq!(cluster.answer(read), Some(Answer::At(cluster.newest().height)));
    });
}

/// Machine 3 is down, and has missed so many `blocks`. Machine 0 lies, and will send them all with the last certificate alone.
fn offer_one_long_commit(blocks: u64) -> Cluster {
    let mut cluster = quiet(lean("pbft", 4));
    cluster.kill(3);
    cluster.set_load(Some(millis(5)));
    cluster.expect("it is far behind", seconds(120), |cluster| cluster.newest().height > Height(blocks));
    cluster.set_load(None);
    cluster.run_for(seconds(1));
    let commits: Vec<_> = cluster.history(0).commits_from(Height(1)).map(Result::unwrap).collect();
    let proposals =
        commits.iter().flat_map(|commit| &commit.steps).map(|step| step.proposal.clone()).collect();
    let Commit { epoch, certificate, .. } = commits.last().unwrap().clone();
    let stretch = Message::of_stretch(epoch, Stretch { proposals, certificate }, None);
    lie_with(&mut cluster, 0, move |_, message| match message {
        Message::Proposals { .. } => Some(stretch.clone()),
        Message::Waypoints { .. } => Some(Vec::new()),
        _ => None,
    });
    cluster
}

/// The liar is near.
#[test]
fn a_laggard_stores_no_overlong_commit_from_a_liar_that_leaves_out_certificates() {
    let mut cluster = offer_one_long_commit(1500);
    cluster.impose(Rule::between(&[3], &[1, 2], Effect::Delay(millis(150))));
    cluster.restart(3);
    cluster.expect_voting(&[3], seconds(10));
    cluster.settle(3, &[1, 2, 3], SOON);
    let lengths = cluster.history(3).commits_from(Height(1)).map(|commit| commit.unwrap().steps.len());
    let longest = lengths.max().unwrap();
    assert!(longest < 800, "one commit has {longest} steps");
}

#[test]
fn a_laggard_keeps_a_certificate_for_every_few_blocks_whatever_its_near_peer_sends() {
    let lies: [fn(&mut Vec<Certificate>); 4] = [
        |_| (),
        Vec::clear,
        |certificates| certificates.truncate(1),
        |certificates| certificates.iter_mut().for_each(|its| its.signatures.truncate(2)),
    ];
    for lie in lies {
        let mut cluster = quiet(lean("pbft", 4));
        cluster.kill(3);
        cluster.set_load(Some(millis(5)));
        cluster.expect("it is far behind", seconds(60), |cluster| cluster.newest().height > Height(700));
        lie_with(&mut cluster, 0, move |_, mut message| {
            let Message::Waypoints { certificates, .. } = &mut message else { return None };
            lie(certificates);
            Some(vec![message])
        });
        cluster.impose(Rule::between(&[3], &[1, 2], Effect::Delay(millis(30))));
        cluster.restart(3);
        cluster.expect("it catches up", SOON, |cluster| cluster.height(3) > Some(Height(700)));
        let lengths = cluster.history(3).commits_from(Height(1)).map(|commit| commit.unwrap().steps.len());
        let longest = lengths.max().unwrap();
        assert!(longest <= 12, "one commit has {longest} steps");
    }
}

/// Machine 3 is down, and has missed so many `blocks`.
fn with_laggard(blocks: u64) -> Cluster {
    let mut cluster = quiet(lean("pbft", 4));
    cluster.kill(3);
    cluster.set_load(Some(millis(5)));
    cluster.expect("it is far behind", seconds(60), |cluster| cluster.newest().height > Height(blocks));
    cluster.set_load(None);
    cluster
}

#[track_caller]
fn expect_short_commits(cluster: &mut Cluster) {
    let newest = cluster.newest().height;
    cluster.expect("it catches up", seconds(30), |cluster| cluster.height(3) >= Some(newest));
    let lengths = cluster.history(3).commits_from(Height(1)).map(|commit| commit.unwrap().steps.len());
    let longest = lengths.max().unwrap();
    assert!(longest <= 12, "one commit has {longest} steps");
}

/// The handoff's certificate makes the stretch final before the present members have borne out the stretch's own.
#[test]
fn a_new_machine_keeps_a_certificate_for_every_few_blocks_of_replaced_keys() {
    let mut cluster = with_laggard(100);
    cluster.restart(3);
    cluster.expect_voting(&[3], SOON);
    (0..3).for_each(|machine| crate::old_keys::replace_key(&mut cluster, machine));
    cluster.wipe_data(3);
    cluster.impose(Rule::between(&[3], &[0, 1, 2], Effect::Delay(millis(40))));
    cluster.restart(3);
    cluster.give(3, Input::Proved(cluster.witness.chain.epochs().clone().into()));
    expect_short_commits(&mut cluster);
}

/// A known issue. The log has all of a stretch's proposals, but only the first of its commits. After the restart nothing has
/// to be fetched, and the handoff's certificate makes the rest final.
#[test]
#[should_panic(expected = "one commit has")]
fn known_bug_a_stop_during_a_catch_up_on_replaced_keys_leaves_a_long_commit() {
    let mut cluster = with_laggard(100);
    cluster.restart(3);
    cluster.expect_voting(&[3], SOON);
    (0..3).for_each(|machine| crate::old_keys::replace_key(&mut cluster, machine));
    cluster.impose(Rule::between(&[3], &[0, 1, 2], Effect::Delay(millis(40))));
    // The whole stretch then arrives before its certificates do, so its commits are at the log's end.
    cluster.impose(Rule::one_way(&[0, 1, 2], &[3], Effect::Delay(millis(100))).only(&[Topic::Other]));
    let start = |cluster: &mut Cluster| {
        cluster.restart(3);
        cluster.give(3, Input::Proved(cluster.witness.chain.epochs().clone().into()));
    };
    cluster.wipe_data(3);
    start(&mut cluster);
    cluster.expect("it has the first epoch", SOON, |cluster| cluster.height(3) > Some(Height(100)));
    let needed = cluster.machines[3].data_disk.used();

    cluster.wipe_data(3);
    start(&mut cluster);
    cluster.fill_disk(3);
    cluster.machines[3].data_disk.set_capacity(Some(needed - 20_000));
    cluster.expect("it stops", SOON, |cluster| cluster.height(3).is_none());
    cluster.mend_disk(3);
    start(&mut cluster);
    expect_short_commits(&mut cluster);
}

#[test]
fn a_laggard_keeps_a_certificate_for_every_few_blocks_although_its_requests_take_longer_than_its_pings() {
    let mut cluster = with_laggard(300);
    cluster.impose(Rule::one_way(&[3], &[0, 1, 2], Effect::Delay(millis(800))).only(&[Topic::Other]));
    cluster.restart(3);
    expect_short_commits(&mut cluster);
}

/// A known issue. Catching up matters more than short receipts.
#[test]
#[should_panic(expected = "one commit has")]
fn known_bug_a_laggard_stores_long_commits_if_no_peer_gives_it_further_certificates() {
    let mut cluster = with_laggard(300);
    lie_with(&mut cluster, 3, |_, message| {
        matches!(message, Message::Request(switchyard_engine::wire::Request::Waypoints { .. })).then(Vec::new)
    });
    cluster.restart(3);
    expect_short_commits(&mut cluster);
}

/// The commit's holder has room on its link for one frame of an answer, and so loses the rest, as the transport would.
#[test]
fn a_laggard_fetches_a_commit_that_is_longer_than_a_link_has_room_for() {
    let mut cluster = offer_one_long_commit(2400);
    let newest = Some(cluster.newest().height);
    let only_the_liar = cluster.impose(Rule::one_way(&[1, 2], &[3], Effect::Lose).only(&[Topic::Other]));
    cluster.restart(3);
    cluster.expect("it stores one commit", seconds(20), |cluster| cluster.height(3) == newest);
    cluster.lift(only_the_liar);

    let lost = lie_with(&mut cluster, 3, |_, message| {
        matches!(message, Message::Proposals { certificate: None, .. }).then(Vec::new)
    });
    cluster.wipe_data(2);
    cluster.impose(Rule::one_way(&[0, 1], &[2], Effect::Lose).only(&[Topic::Other]));
    cluster.restart(2);
    cluster.expect("the laggard catches up", seconds(20), |cluster| cluster.height(2) >= newest);
    assert!(lost.get() >= 2, "the commit took only {} frames more", lost.get());
}

/// From its far peers, each of the six epochs would take two round trips of 300 ms.
#[test]
fn a_laggard_catches_up_from_its_near_peer() {
    run(Setup::new("pbft", 7), |cluster| {
        cluster.kill(6);
        for protocol in ["hotstuff", "pbft"].repeat(3) {
            switch(cluster, protocol, &[0, 1, 2, 3, 4, 5]);
        }
        cluster.impose(Rule::between(&[6], &[1, 2, 3, 4, 5], Effect::Delay(millis(150))));
        cluster.restart(6);
        cluster.expect_voting(&[6], seconds(2));
    });
}

/// It has missed ten stretches. Each that it asks of a far peer takes half a second.
#[test]
fn a_laggard_keeps_to_its_near_peers_while_their_answers_are_ample() {
    let mut cluster = quiet(Setup { segment_bytes: 16 << 20, ..lean("pbft", 13) });
    cluster.kill(12);
    for turn in 0..400 {
        let payment = cluster.largest_payment();
        cluster.submit(turn % 12, &payment);
        cluster.run_for(millis(30));
    }
    cluster.impose(Rule::between(&[12], &[4, 5, 6, 7, 8, 9, 10, 11], Effect::Delay(millis(250))));
    cluster.restart(12);
    cluster.expect_voting(&[12], seconds(2));
}

#[test]
fn a_replay_waits_while_a_download_gains_pieces_but_not_for_ever() {
    for (download_seconds, wait_seconds) in [(3, 3), (40, 29)] {
        run(Setup::new("pbft", 4), |cluster| {
            cluster.kill(3);
            cluster.set_load(Some(millis(10)));
            cluster.expect("it is far behind", seconds(120), |cluster| cluster.newest().height > Height(600));
            cluster.set_load(None);
            let cut = cluster.impose(Rule::one_way(&[0, 1, 2], &[3], Effect::Lose).only(&[Topic::Batch]));
            cluster.restart(3);
            cluster.run_for(millis(500));
            cluster.give(3, Input::Downloading);
            cluster.run_for(millis(100));
            cluster.lift(cut);
            for tenth in 0..download_seconds * 10 {
                cluster.give(3, Input::Downloading);
                cluster.run_for(millis(100));
                assert!(tenth >= wait_seconds * 10 || cluster.height(3) < Some(Height(400)));
            }
            cluster.expect_voting(&[3], if download_seconds > 30 { millis(1) } else { SOON });
        });
    }
}

#[test]
fn a_validator_that_wakes_up_behind_gives_the_new_value_or_none() {
    for paused in [true, false] {
        on_every_protocol(4, |cluster| {
            let sleeper = cluster.leader().unwrap();
            let rest = cluster.others(&[sleeper]);
            if paused {
                cluster.pause(sleeper)
            } else {
                _ = cluster.isolate(&[sleeper])
            }
            cluster.settle(rest[0], &rest, SOON);
            let (read, newest) = (cluster.read(sleeper), cluster.newest().height);
            cluster.resume(sleeper);
            cluster.expect("the read is answered", SOON, |cluster| cluster.answer(read).is_some());
            let answer = cluster.answer(read).unwrap();
            assert!(answer == Answer::Behind || paused && answer == Answer::At(newest), "{answer:?}");
        });
    }
}

/// A block's hash covers its state root, and the cluster compares every validator's hash at every height.
#[test]
fn validators_with_different_restarts_and_pruning_compute_the_same_state() {
    on_every_protocol(4, |cluster| {
        cluster.set_load(Some(millis(10)));
        for machine in [0, 1, 2, 0, 3, 1] {
            cluster.kill(machine);
            cluster.run_for(millis(400));
            cluster.setup.snapshot_every_transfers = [1, 40, 1_000_000, 7][machine];
            cluster.setup.retain = (machine < 2).then_some(seconds(1));
            cluster.restart(machine);
            cluster.expect_voting(&[machine], SOON);
        }
        cluster.set_load(None);
        all_settle(cluster, &[0, 1, 2, 3]);
    });
}

#[test]
fn a_wiped_validator_gets_a_true_snapshot_among_liars_that_alter_theirs() {
    for protocol in ["pbft", "hotstuff"] {
        let setup = Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..Setup::new(protocol, 7) };
        run(setup, |cluster| {
            cluster.wipe_data(6);
            cluster.set_load(Some(millis(50)));
            cluster.run_for(seconds(4));
            let lies = [0, 1].map(|liar| {
                lie_with(cluster, liar, |pen, truth| {
                    matches!(truth, Message::Stored(_)).then(|| vec![liars::mutate(pen, truth)])
                })
            });
            cluster.restart(6);
            cluster.expect_voting(&[6], seconds(15));
            assert!(cluster.machines[6].downloads > 0 && lies.iter().any(|count| count.get() > 0));
            cluster.settle(6, &cluster.honest(), SOON);
        });
    }
}
