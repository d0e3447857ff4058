//! Disks that lose power, fill up, rot, or come back from the past.

use switchyard_engine::Phase;
use switchyard_engine::wire::Message;

use crate::fixture::*;

fn is_following(cluster: &Cluster, machine: MachineId) -> bool {
    matches!(cluster.status(machine).unwrap().phase, Phase::Following { reason } if !reason.is_empty())
}

fn expect_readmitted(cluster: &mut Cluster, machine: MachineId) {
    let epoch = cluster.epoch().config.number;
    cluster.expect_voting(&[machine], seconds(15));
    assert!(
        cluster.status(machine).unwrap().epoch > epoch,
        "it votes in the epoch that it may have forgotten"
    );
    cluster.settle(machine, &cluster.honest(), SOON);
}

#[test]
fn nothing_is_lost_when_power_fails_everywhere_under_load() {
    on_every_protocol(4, |cluster| {
        cluster.set_load(Some(millis(10)));
        for _ in 0..5 {
            cluster.run_for(millis(230));
            (0..4).for_each(|machine| cluster.cut_power(machine));
            (0..4).for_each(|machine| cluster.restart(machine));
            cluster.expect_voting(&[0, 1, 2, 3], SOON);
        }
        all_settle(cluster, &[0, 1, 2, 3]);
    });
}

#[test]
fn a_full_disk_stops_only_its_own_validator() {
    on_every_protocol(4, |cluster| {
        cluster.fill_disk(0);
        cluster.set_load(Some(millis(10)));
        cluster.expect("it stops and says why", seconds(20), |cluster| cluster.machines[0].failure.is_some());
        all_settle(cluster, &[1, 2, 3]);
        cluster.revive(0);
        cluster.expect_voting(&[0], SOON);
    });
}

#[test]
fn a_validator_with_a_flipped_byte_says_why_it_follows_and_recovers_from_its_peers() {
    on_every_protocol(4, |cluster| {
        all_settle(cluster, &[0, 1, 2, 3]);
        cluster.run_for(seconds(1));
        cluster.isolate(&[2]);
        // Most bytes of a young log are not in use yet.
        let mut flips = 0..1_000;
        while !is_following(cluster, 2) {
            flips.next().expect("some flip is noticed");
            cluster.flip_byte(2);
            cluster.restart(2);
        }
        let Phase::Following { reason } = cluster.status(2).unwrap().phase else { unreachable!() };
        let epoch = cluster.epoch().config.number;
        cluster.heal_network();
        if !reason.starts_with("it must fetch") {
            return expect_readmitted(cluster, 2);
        }
        cluster.expect_voting(&[2], seconds(15));
        assert_eq!(cluster.status(2).unwrap().epoch, epoch, "it lost only a block, and needs no rejoin");
        cluster.settle(2, &cluster.honest(), SOON);
    });
}

/// A byte of each checkpoint in a segment, by the format in `crates/consensus/store/README.md`.
fn checkpoints(segment: &[u8]) -> Vec<usize> {
    let length = |frame: usize| Some(u32::from_le_bytes(*segment.get(frame + 20..)?.first_chunk()?) as usize);
    let frames = std::iter::successors(Some(48), |&frame| Some(frame + length(frame).filter(|it| *it > 0)?));
    frames.filter(|frame| segment.get(frame + 24) == Some(&11)).map(|frame| frame + 30).collect()
}

#[test]
fn a_validator_with_a_flipped_byte_in_its_votes_waits_for_a_new_epoch() {
    on_every_protocol(4, |cluster| {
        all_settle(cluster, &[0, 1, 2, 3]);
        cluster.run_for(seconds(1));
        cluster.isolate(&[2]);
        cluster.flip_chosen_byte(2, |segment| checkpoints(segment).pop().unwrap());
        cluster.restart(2);
        assert!(is_following(cluster, 2));
        cluster.heal_network();
        expect_readmitted(cluster, 2);
    });
}

#[test]
fn validators_that_all_restart_with_an_old_checkpoint_damaged_have_forgotten_nothing() {
    on_every_protocol(4, |cluster| {
        all_settle(cluster, &[0, 1, 2, 3]);
        cluster.run_for(seconds(1));
        for machine in 0..4 {
            cluster.flip_chosen_byte(machine, |segment| checkpoints(segment)[1 + machine]);
        }
        (0..4).for_each(|machine| cluster.restart(machine));
        cluster.expect_voting(&[0, 1, 2, 3], SOON);
    });
}

#[test]
fn validators_that_all_restart_with_another_block_damaged_lose_nothing_and_need_no_new_epoch() {
    on_every_protocol(4, |cluster| {
        let payments = [0, 1, 2, 3].map(|machine| encode(&cluster.settle(machine, &[0, 1, 2, 3], SOON)));
        cluster.run_for(seconds(1));
        let (epoch, height) = (cluster.epoch().config.number, cluster.newest().height);
        for (machine, payment) in payments.iter().enumerate() {
            let place = |segment: &[u8]| segment.windows(payment.len()).position(|bytes| bytes == payment);
            cluster.flip_chosen_byte(machine, |segment| place(segment).unwrap());
        }
        (0..4).for_each(|machine| cluster.restart(machine));
        cluster.expect_voting(&[0, 1, 2, 3], SOON);
        assert!((0..4).all(|machine| cluster.holds_all_history(machine)));
        all_settle(cluster, &[0, 1, 2, 3]);
        assert!(cluster.epoch().config.number == epoch && cluster.newest().height > height);
    });
}

/// The largest payments make proposals that no one frame holds.
#[test]
fn a_validator_that_stops_pruning_gets_all_history_back_among_liars_that_alter_it() {
    run(Setup { segment_bytes: 4 << 10, ..Setup::new("pbft", 7) }, |cluster| {
        cluster.kill(6);
        cluster.setup.retain = Some(seconds(1));
        cluster.restart(6);
        for machine in [0, 1, 2, 3, 4, 5, 0, 1, 2, 3, 4, 5] {
            let payment = cluster.largest_payment();
            cluster.submit(machine, &payment);
        }
        cluster.set_load(Some(millis(20)));
        cluster.run_for(seconds(5));
        assert!(!cluster.holds_all_history(6));

        let lies = [0, 1].map(|liar| {
            lie_with(cluster, liar, |pen, truth| {
                matches!(truth, Message::Stored(_)).then(|| vec![liars::mutate(pen, truth)])
            })
        });
        cluster.kill(6);
        cluster.setup.retain = None;
        cluster.restart(6);
        cluster.expect_all_history(6, seconds(15));
        assert!(lies.iter().all(|count| count.get() > 0));
    });
}

/// Commits on a bare quorum, of which machine 1 then forgets. Those that it can reach never saw the block.
fn forgets_a_commit(forget: fn(&mut Cluster, &Backup)) {
    on_every_protocol(7, |cluster| {
        let everyone = cluster.everyone();
        let (quorum, rest) = everyone.split_at(cluster.epoch().quorum());
        let backup = cluster.back_up(1);
        cluster.isolate(rest);
        cluster.settle(0, quorum, SOON);
        cluster.run_for(seconds(1));
        let newest = cluster.newest().height;

        forget(cluster, &backup);
        cluster.heal_network();
        cluster.isolate(&[rest, &[1]].concat());
        cluster.restart(1);
        let rival = cluster.pay(6);
        cluster.run_for(seconds(10));
        assert!(!cluster.is_voting(1) && !cluster.is_final(&rival));
        assert_eq!(cluster.newest().height, newest);

        cluster.heal_network();
        expect_readmitted(cluster, 1);
    });
}

#[test]
fn a_wiped_validator_helps_no_rival_block() {
    forgets_a_commit(|cluster, _| cluster.wipe_data(1));
    forgets_a_commit(|cluster, _| {
        cluster.wipe_data(1);
        cluster.wipe_mark(1);
    });
}

#[test]
fn a_restored_validator_helps_no_rival_block() {
    forgets_a_commit(|cluster, backup| cluster.restore_data(1, backup));
}

#[test]
fn peers_expose_a_validator_that_was_rolled_back_with_its_mark() {
    forgets_a_commit(|cluster, backup| cluster.restore_all(1, backup));
}

#[test]
fn a_certificate_exposes_a_rollback_after_every_peer_has_restarted() {
    on_every_protocol(4, |cluster| {
        let backup = cluster.back_up(1);
        cluster.kill(3);
        cluster.settle(0, &[0, 1, 2], SOON);
        cluster.run_for(seconds(1));
        cluster.restore_all(1, &backup);
        (0..4).for_each(|machine| cluster.kill(machine));
        (0..4).for_each(|machine| cluster.restart(machine));
        expect_readmitted(cluster, 1);
    });
}

#[test]
fn a_validator_that_has_used_up_its_rejoins_says_so() {
    let cluster = &mut quiet(lean("pbft", 4));
    let says_so = |cluster: &Cluster| matches!(cluster.status(2).unwrap().phase, Phase::Following { reason } if reason.contains("used up its rejoins"));
    for rejoins in 0..=24 {
        cluster.cut_power(2);
        cluster.wipe_data(2);
        cluster.run_for(seconds(5));
        cluster.restart(2);
        cluster.expect("it votes, or says why not", seconds(15), |cluster| {
            says_so(cluster) || cluster.status(2).unwrap().phase == Phase::Voting
        });
        assert_eq!(says_so(cluster), rejoins == 24);
    }
    cluster.expect_voting(&[2], seconds(600));
}

#[test]
fn four_validators_all_restart_with_one_disk_wiped() {
    on_every_protocol(4, |cluster| {
        (0..4).for_each(|machine| cluster.cut_power(machine));
        cluster.wipe_data(2);
        (0..4).for_each(|machine| cluster.restart(machine));
        expect_readmitted(cluster, 2);
    });
}

/// Every peer answers machine 0, and none can tell it from a validator whose disk is current.
#[test]
fn a_rolled_back_validator_waits_while_all_its_witnesses_are_wiped() {
    for validators in [3, 4, 5] {
        run(Setup::new("raft", validators), |cluster| {
            let everyone = cluster.everyone();
            let (quorum, rest) = everyone.split_at(cluster.epoch().quorum());
            let backup = cluster.back_up(0);
            cluster.isolate(rest);
            cluster.settle(0, quorum, SOON);
            cluster.restore_all(0, &backup);
            quorum[1..].iter().for_each(|&witness| cluster.wipe_data(witness));
            cluster.run_for(seconds(1));
            cluster.heal_network();
            quorum.iter().for_each(|&machine| cluster.restart(machine));
            let rival = cluster.pay(rest[0]);
            cluster.run_for(seconds(10));
            assert!(!cluster.is_voting(0) && !cluster.is_final(&rival));
        });
    }
}

/// Only the machine that is put back has had the certificate, and every peer has restarted and forgotten its marks.
#[test]
fn a_machine_that_is_put_back_from_an_image_undoes_no_receipt_under_raft() {
    for (validators, imaged) in [(3, 0), (3, 1), (5, 0), (5, 2), (4, 1)] {
        run(Setup::new("raft", validators), |cluster| {
            let everyone = cluster.everyone();
            let (quorum, rest) = everyone.split_at(cluster.epoch().quorum());
            let witnesses: Vec<_> = quorum.iter().copied().filter(|&machine| machine != imaged).collect();
            cluster.run_for(seconds(1));
            rest.iter().for_each(|&machine| cluster.kill(machine));
            let image = cluster.back_up(imaged);
            let rule = Rule::one_way(&[imaged], &witnesses, Effect::Lose);
            cluster.impose(rule.only(&[Topic::Seal, Topic::Heartbeat, Topic::Other]));
            let paid = cluster.settle(imaged, &[imaged], SOON);
            quorum.iter().for_each(|&machine| cluster.cut_power(machine));
            cluster.restore_all(imaged, &image);
            cluster.heal_network();

            // The witnesses give their reports, and fail again.
            let rule = Rule::one_way(&witnesses, &everyone, Effect::Lose);
            cluster.impose(rule.only(&[Topic::Seal, Topic::Vote, Topic::Note, Topic::Proposal]));
            everyone.iter().for_each(|&machine| cluster.restart(machine));
            cluster.expect("all have their reports", SOON, |cluster| {
                everyone.iter().all(|&it| cluster.is_voting(it))
            });
            witnesses.iter().for_each(|&machine| cluster.kill(machine));
            cluster.heal_network();
            cluster.pay(rest[0]);
            cluster.run_for(seconds(10));

            witnesses.iter().for_each(|&machine| cluster.restart(machine));
            all_settle(cluster, &everyone);
            assert!(everyone.iter().all(|&machine| cluster.has_committed(machine, &paid)));
        });
    }
}

/// A plain restart looks the same from inside, so only the operator can end that wait.
#[test]
fn a_laggard_that_restarts_while_the_spare_disks_are_wiped_asks_for_its_operators_word() {
    for validators in [3, 5, 7] {
        run(Setup::new("raft", validators), |cluster| {
            let (everyone, laggard) = (cluster.everyone(), validators - 1);
            cluster.kill(laggard);
            cluster.settle(0, &everyone[..laggard], SOON);
            everyone[1..=validators / 2].iter().for_each(|&machine| cluster.wipe_data(machine));
            everyone.iter().for_each(|&machine| cluster.restart(machine));
            cluster.run_for(seconds(10));
            assert!(matches!(
                cluster.status(laggard).unwrap().phase,
                Phase::Recovering { may_vouch: true, .. }
            ));
            cluster.kill(laggard);
            cluster.machines[laggard].vouched = true;
            cluster.restart(laggard);
            cluster.expect_voting(&everyone, seconds(15));
            all_settle(cluster, &everyone);
        });
    }
}

/// A known issue. The restarted disk may be an image, and the wiped one the only witness of its later vote.
#[test]
#[should_panic(expected = "it waits for its operator")]
fn known_bug_one_wiped_disk_and_one_restart_stop_three_under_raft() {
    let mut cluster = quiet(Setup::new("raft", 3));
    cluster.settle(0, &cluster.everyone(), SOON);
    cluster.wipe_data(1);
    cluster.kill(2);
    [1, 2].into_iter().for_each(|machine| cluster.restart(machine));
    assert!(cluster.run_until(seconds(30), |cluster| cluster.is_voting(2)), "it waits for its operator");
}

#[test]
fn an_operators_word_outlasts_the_start_from_a_downloaded_snapshot() {
    let setup = Setup { retain: Some(seconds(1)), segment_bytes: 4 << 10, ..Setup::new("raft", 3) };
    run(setup, |cluster| {
        cluster.kill(2);
        cluster.set_load(Some(millis(50)));
        cluster.run_for(seconds(6));
        cluster.kill(1);
        cluster.machines[2].vouched = true;
        cluster.restart(2);
        cluster.expect_voting(&[0, 2], SOON);
        assert!(cluster.machines[2].downloads > 0);
    });
}

#[test]
fn a_validator_that_has_forgotten_still_knows_it_after_a_restart() {
    on_every_protocol(4, |cluster| {
        cluster.wipe_data(0);
        cluster.impose(Rule::one_way(&[0], &[1, 2, 3], Effect::Lose).only(&[Topic::Batch]));
        cluster.restart(0);
        cluster.settle(1, &[0, 1, 2, 3], SOON);
        cluster.run_for(seconds(2));
        cluster.kill(0);
        cluster.restart(0);
        cluster.run_for(SOON);
        assert!(is_following(cluster, 0));
        cluster.heal_network();
        expect_readmitted(cluster, 0);
    });
}

#[test]
fn a_validator_with_a_corrupt_state_stops_and_says_where() {
    on_every_protocol(4, |cluster| {
        cluster.witness.faulty.insert(id(3));
        cluster.kill(3);
        cluster.machines[3].opening_accounts[0].balance += 1;
        cluster.wipe_data(3);
        cluster.restart(3);
        cluster.expect("it stops", SOON, |cluster| !cluster.machines[3].is_running());
        assert!(cluster.machines[3].failure.as_ref().unwrap().contains("block 1"));
        all_settle(cluster, &[0, 1, 2]);
    });
}
