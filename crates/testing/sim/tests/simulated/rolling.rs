//! Networks that move to the trial release one validator at a time.

use crate::decisions::{approve, as_rollback, decide, deliver};
use crate::fixture::*;

const OLD: Build = Build::THIS;
const NEW: Build = Build::TRIAL.unwrap();

/// The simulator has no connections that would end the frames on their way to the old process, so it waits them out.
fn replace(cluster: &mut Cluster, machine: MachineId, release: Build) {
    cluster.kill(machine);
    cluster.run_for(millis(300));
    cluster.machines[machine].release = release;
    cluster.restart(machine);
}

fn upgrade(cluster: &mut Cluster, machines: &[MachineId]) {
    for &machine in machines {
        replace(cluster, machine, NEW);
        cluster.expect_voting(&[machine], seconds(20));
    }
}

#[track_caller]
fn expect_ready(cluster: &mut Cluster, machines: &[MachineId]) {
    let ready = machines.iter().copied().map(id).collect();
    cluster.expect("the chain says who is ready", SOON, |cluster| cluster.newest().rollout().ready == ready);
}

fn carry(cluster: &mut Cluster, threshold: Threshold) {
    let order = cluster.activation_order(threshold);
    cluster.insist(&order);
    cluster.expect("the motion is carried", SOON, |cluster| cluster.is_final(&order));
}

#[track_caller]
fn expect_activation(cluster: &mut Cluster) {
    cluster.expect("the version is activated", seconds(10), |cluster| cluster.epoch().version == NEW.version);
}

#[track_caller]
fn expect_left_behind(cluster: &mut Cluster, machine: MachineId) {
    cluster.expect("it asks to be upgraded", seconds(20), |cluster| {
        cluster.machines[machine]
            .failure
            .as_ref()
            .is_some_and(|reason| cluster.is_left_behind(machine, reason))
    });
}

#[test]
fn validators_go_forth_and_back_and_the_last_is_left_behind_until_it_is_upgraded() {
    on_every_protocol(7, |cluster| {
        cluster.set_load(Some(millis(40)));
        upgrade(cluster, &[0, 1, 2, 3, 4]);
        expect_ready(cluster, &[0, 1, 2, 3, 4]);
        carry(cluster, Threshold::Most);
        replace(cluster, 2, OLD);
        expect_ready(cluster, &[0, 1, 3, 4]);
        upgrade(cluster, &[5]);
        expect_ready(cluster, &[0, 1, 3, 4, 5]);
        assert_eq!(cluster.epoch().version, OLD.version);

        upgrade(cluster, &[2]);
        expect_activation(cluster);
        expect_left_behind(cluster, 6);
        all_settle(cluster, &[0, 2, 5]);
        cluster.restart(6);
        expect_left_behind(cluster, 6);
        upgrade(cluster, &[6]);
        all_settle(cluster, &[6]);
        assert_eq!(cluster.epoch().epoch, EpochNumber(2), "no validator has had to rejoin");
    });
}

#[test]
fn a_validator_that_has_announced_and_then_stopped_does_not_count_towards_an_activation() {
    on_every_protocol(4, |cluster| {
        upgrade(cluster, &[2, 3]);
        expect_ready(cluster, &[2, 3]);
        carry(cluster, Threshold::Quorum);
        cluster.kill(3);
        cluster.run_for(ANNOUNCEMENT_AGE_MAX);
        upgrade(cluster, &[1]);
        expect_ready(cluster, &[1, 2]);
        all_settle(cluster, &[0, 1, 2]);
        assert_eq!(cluster.epoch().version, OLD.version);

        cluster.run_for(ANNOUNCEMENT_AGE_MAX);
        upgrade(cluster, &[0]);
        expect_activation(cluster);
        all_settle(cluster, &[0, 1, 2]);
    });
}

/// Machines 0, 1 and 2 are a quorum, until the activation stops machine 0.
#[test]
#[should_panic(expected = "an early activation has stalled the chain")]
fn known_bug_a_validator_that_stops_just_after_its_announcement_counts_towards_an_activation() {
    run(Setup::new("pbft", 4), |cluster| {
        upgrade(cluster, &[2, 3]);
        expect_ready(cluster, &[2, 3]);
        carry(cluster, Threshold::Quorum);
        cluster.kill(3);
        replace(cluster, 1, NEW);
        cluster.run_for(SOON);
        let payment = cluster.payment(1);
        cluster.insist(&payment);
        if !cluster.run_until(SOON * 4, |cluster| cluster.is_final(&payment)) {
            expect_left_behind(cluster, 0);
            panic!("an early activation has stalled the chain\n{cluster}");
        }
    });
}

/// A known issue. Member 3 has its validator's key say that it is ready, and runs nothing.
#[test]
#[should_panic(expected = "an early activation has stalled the chain")]
fn known_bug_a_liar_that_says_it_is_ready_counts_towards_an_activation() {
    run(Setup::new("pbft", 4), |cluster| {
        upgrade(cluster, &[1, 2]);
        expect_ready(cluster, &[1, 2]);
        cluster.kill(3);
        carry(cluster, Threshold::Quorum);
        let (key, payment) = (cluster.machines[3].key.clone(), cluster.payment(1));
        // A roll call may forget the first.
        for _ in 0..2 {
            let lie = cluster.sign(&key, Action::Upgrade { validator: id(3), version: NEW.version });
            cluster.submit(1, &lie);
            cluster.run_for(SOON);
        }
        cluster.insist(&payment);
        if !cluster.run_until(SOON * 4, |cluster| cluster.is_final(&payment)) {
            expect_left_behind(cluster, 0);
            panic!("an early activation has stalled the chain\n{cluster}");
        }
    });
}

#[test]
fn an_old_release_stops_whether_it_catches_up_by_blocks_or_by_a_snapshot_or_finds_newer_data() {
    for protocol in switchyard_modules::all() {
        for retain in [None, Some(seconds(1))] {
            run(Setup { retain, ..Setup::new(protocol.name, 4) }, |cluster| {
                upgrade(cluster, &[0, 1, 2]);
                cluster.kill(3);
                cluster.set_load(Some(millis(20)));
                cluster.run_for(seconds(1));
                carry(cluster, Threshold::Quorum);
                expect_activation(cluster);
                cluster.run_for(seconds(if retain.is_some() { 8 } else { 1 }));
                cluster.restart(3);
                expect_left_behind(cluster, 3);
                assert_eq!(cluster.machines[3].downloads, 0);
                upgrade(cluster, &[3]);
                assert_eq!(cluster.machines[3].downloads > 0, retain.is_some());

                replace(cluster, 3, OLD);
                assert!(!cluster.machines[3].is_running());
                expect_left_behind(cluster, 3);
                upgrade(cluster, &[3]);
                all_settle(cluster, &[3]);
            });
        }
    }
}

#[test]
fn a_power_cut_at_any_moment_of_the_activation_costs_only_time() {
    for (protocol, step) in switchyard_modules::all().into_iter().cycle().zip(0..48) {
        run(Setup { seed: step, ..Setup::new(protocol.name, 4) }, |cluster| {
            upgrade(cluster, &[1, 2, 3]);
            expect_ready(cluster, &[1, 2, 3]);
            cluster.run_for(seconds(2));
            cluster.set_load(Some(millis(10)));
            let order = cluster.activation_order(Threshold::Quorum);
            cluster.submit(1, &order);
            cluster.insist(&order);
            cluster.run_for(millis(step * 2));
            let victims: &[_] = [&[0, 1, 2, 3][..], &[1, 2, 3], &[2]][step as usize % 3];
            victims.iter().for_each(|&machine| cluster.cut_power(machine));
            victims.iter().for_each(|&machine| cluster.restart(machine));
            expect_activation(cluster);
            expect_left_behind(cluster, 0);
            cluster.set_load(None);
            cluster.expect_voting(&[1, 2, 3], SOON);
            all_settle(cluster, &[1, 2, 3]);
            upgrade(cluster, &[0]);
        });
    }
}

#[test]
fn liars_that_announce_falsely_neither_activate_a_version_nor_keep_it_from_a_quorum() {
    on_byzantine_protocols(7, |cluster| {
        let announce = |cluster: &mut Cluster, version| {
            for liar in [0, 1] {
                let key = cluster.machines[liar].key.clone();
                let word = cluster.sign(&key, Action::Upgrade { validator: id(liar), version });
                cluster.insist(&word);
                // Nobody can speak for another validator.
                let forged = cluster.sign(&key, Action::Upgrade { validator: id(liar + 2), version });
                cluster.inject(liar, id(cluster.leader().unwrap()), &batch_message(&forged));
            }
        };
        // Their engines would take the lies back.
        for liar in [0, 1] {
            lie_with(cluster, liar, |_, _| Some(Vec::new()));
        }
        cluster.run_for(seconds(3));
        carry(cluster, Threshold::Most);
        announce(cluster, FormatVersion(u8::MAX));
        expect_ready(cluster, &[0, 1]);
        upgrade(cluster, &[2, 3, 4]);
        expect_ready(cluster, &[0, 1, 2, 3, 4]);
        announce(cluster, FormatVersion(0));
        expect_ready(cluster, &[2, 3, 4]);
        upgrade(cluster, &[5, 6]);
        expect_ready(cluster, &[2, 3, 4, 5, 6]);
        assert_eq!(cluster.epoch().version, OLD.version);
        carry(cluster, Threshold::Quorum);
        expect_activation(cluster);
        all_settle(cluster, &[2, 3, 4, 5, 6]);
    });
}

fn batch_message(submission: &Submission) -> switchyard_engine::wire::Message {
    switchyard_engine::wire::Message::Batch(batch_of(submission), Default::default())
}

#[test]
fn an_activation_that_liars_bring_about_too_soon_stalls_the_chain_only_until_one_more_is_upgraded() {
    on_byzantine_protocols(7, |cluster| {
        upgrade(cluster, &[0, 1, 2, 3, 4, 5]);
        cluster.set_load(Some(millis(40)));
        carry(cluster, Threshold::Most);
        expect_activation(cluster);
        [0, 1].into_iter().for_each(|liar| cluster.kill(liar));
        expect_left_behind(cluster, 6);
        let payment = cluster.payment(1);
        cluster.insist(&payment);
        cluster.run_for(seconds(2));
        assert!(!cluster.is_final(&payment));
        upgrade(cluster, &[6]);
        cluster.expect("the payment settles", seconds(10), |cluster| cluster.is_final(&payment));
    });
}

#[test]
fn validators_that_remember_an_activation_seal_no_decision_that_would_undo_it() {
    on_every_protocol(4, |cluster| {
        let everyone = cluster.everyone();
        let backups: Vec<_> = everyone.iter().map(|&machine| cluster.back_up(machine)).collect();
        upgrade(cluster, &everyone);
        carry(cluster, Threshold::Most);
        expect_activation(cluster);
        all_settle(cluster, &everyone);
        everyone.iter().for_each(|&machine| cluster.restore_data(machine, &backups[machine]));
        cluster.run_for(seconds(1));
        everyone.iter().for_each(|&machine| cluster.restart(machine));
        cluster.run_for(seconds(3));
        let mut lowering = as_rollback(cluster, decide(cluster, &everyone).into_inner(), Undone::default());
        lowering.undone.version = Some(FormatVersion::NEWEST);
        deliver(cluster, &approve(cluster, lowering), &everyone);
        cluster.run_for(seconds(3));
        assert!(
            everyone.iter().all(|&machine| !cluster.status(machine).unwrap().frontier.round.is_decided())
        );
    });
}
