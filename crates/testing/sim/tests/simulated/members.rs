//! Members that are admitted and retired.

use switchyard_engine::Input;
use switchyard_sim::Change::{Admit, Retire};
use switchyard_sim::suite::{self, Plan};

use crate::decisions::{approve, decide, deliver, lose_disks};
use crate::fixture::*;

fn with_newcomers(founders: usize, newcomers: usize, scenario: impl Fn(&mut Cluster)) {
    for protocol in switchyard_modules::all() {
        run(
            Setup { newcomers, seed: seed(), ..Setup::new(protocol.name, founders + newcomers).changing() },
            &scenario,
        );
    }
}

pub fn make(cluster: &mut Cluster, change: Change) {
    let order = cluster.change_order(change);
    cluster.members().into_iter().for_each(|member| cluster.submit(member, &order));
    cluster.insist(&order);
    cluster.expect(&format!("{change:?} is made"), SOON, |cluster| cluster.has_made(change));
}

fn expect_latest_read(cluster: &mut Cluster, reader: MachineId) {
    let read = cluster.read(reader);
    cluster.expect("a read is proved", SOON, |cluster| matches!(cluster.answer(read), Some(Answer::At(_))));
}

/// A bare quorum with these members in it pays and reads, and one fewer does neither.
fn expect_exact_quorum(cluster: &mut Cluster, needed: &[MachineId]) {
    let mut quorum = cluster.members();
    quorum.sort_by_key(|member| !needed.contains(member));
    quorum.split_off(cluster.epoch().quorum()).into_iter().for_each(|spare| cluster.kill(spare));
    cluster.serve(&quorum, millis(0), SOON * 2);
    expect_latest_read(cluster, quorum[0]);
    cluster.kill(quorum[1]);
    let (payment, read) = (cluster.pay(quorum[0]), cluster.read(quorum[0]));
    cluster.run_for(seconds(3));
    assert!(!cluster.is_final(&payment) && cluster.answer(read) == Some(Answer::Behind));
}

#[test]
fn a_newcomer_with_a_blank_disk_rejoins_and_counts_towards_the_quorum() {
    with_newcomers(4, 1, |cluster| {
        cluster.wipe_data(4);
        cluster.wipe_mark(4);
        cluster.restart(4);
        cluster.run_for(seconds(1));
        assert_eq!(cluster.height(4), Some(Height(0)));
        make(cluster, Admit(4));
        cluster.expect_voting(&[4], SOON);
        assert_eq!(cluster.epoch().config.rejoined[0].validator, id(4));
        expect_exact_quorum(cluster, &[4]);
    });
}

#[test]
fn a_leader_that_retires_answers_all_its_clients_and_stops() {
    with_newcomers(5, 0, |cluster| {
        let leaver = cluster.leader().unwrap();
        cluster.set_load(Some(millis(5)));
        make(cluster, Retire(leaver));
        cluster.set_load(None);
        cluster.expect("it has sent its clients elsewhere", millis(200), |cluster| {
            !cluster.owes_answer(leaver) && !cluster.takes_submissions(leaver)
        });
        cluster.expect("it stops", SOON, |cluster| cluster.is_dismissed(leaver));
        expect_exact_quorum(cluster, &[]);
    });
}

/// The three that are left are a quorum of the new members, but cannot make the old members' certificate again.
#[test]
fn a_leaver_that_alone_holds_its_handoff_hands_it_on_after_a_power_cut() {
    for protocol in ["pbft", "panel", "hotstuff"] {
        run(Setup::new(protocol, 5), |cluster| {
            let (everyone, rest) = (cluster.everyone(), [0, 1, 2]);
            cluster.kill(3);
            let order = cluster.change_order(Retire(4));
            cluster.submit(0, &order);
            cluster.impose(Rule::one_way(&[4], &rest, Effect::Lose).only(&[Topic::Seal, Topic::Other]));
            assert!(cluster.run_until(SOON, |cluster| cluster.has_made(Retire(4))));
            everyone.iter().for_each(|&machine| cluster.cut_power(machine));
            rest.iter().for_each(|&machine| cluster.restart(machine));
            cluster.run_for(seconds(3));
            assert!(rest.iter().all(|&machine| cluster.status(machine).unwrap().epoch == EpochNumber(1)));
            cluster.restart(4);
            cluster.expect_voting(&rest, SOON);
            all_settle(cluster, &rest);
        });
    }
}

/// Those that are cut off are still in the first epoch, where they and the later liars would be a majority.
#[test]
fn a_pilot_does_not_end_while_liars_could_go_on_with_an_earlier_set_of_its_members() {
    for (newcomers, cut_off, changes) in
        [(0, &[3, 4][..], &[Retire(4)][..]), (2, &[4], &[Admit(5), Admit(6)])]
    {
        run(Setup { newcomers, ..Setup::new("raft", 5 + newcomers).changing() }, |cluster| {
            let cut = cluster.isolate(cut_off);
            changes.iter().for_each(|&change| make(cluster, change));
            cluster.expect_voting(&cluster.others(cut_off), SOON);
            let order = cluster.switch_order("pbft", 4);
            cluster.submit(0, &order);
            cluster.run_for(SOON);
            assert!(!cluster.is_final(&order));
            assert_eq!(cluster.epoch().config.protocol, "raft");
            cluster.lift(cut);
            // A client that drew its machines could ask only the leaver.
            let (end, has_ended) =
                (cluster.now() + SOON, |cluster: &Cluster| cluster.epoch().config.protocol == "pbft");
            while !has_ended(cluster) {
                assert!(cluster.now() < end, "the pilot does not end");
                cluster.submit(0, &order);
                cluster.run_until(seconds(2).min(end - cluster.now()), has_ended);
            }
            all_settle(cluster, &cluster.members());
        });
    }
}

/// Version 4 allows this. The two leavers have heard of no change. With one liar's old disk they are a majority of the five founders.
#[test]
#[should_panic(expected = "two blocks are final at height")]
fn known_bug_before_version_5_cut_off_leavers_of_a_pilot_continue_its_chain_with_a_later_liar() {
    run(Setup { newcomers: 1, ..Setup::new("raft", 6).changing() }, |cluster| {
        // Only a certificate that is really made counts as a fork.
        cluster.witness.presumes_liars = false;
        let cut = cluster.impose(Rule::between(&[3, 4], &[0, 1, 2, 5], Effect::Disconnect));
        let (old_disk, payment) = (cluster.back_up(0), cluster.payment(1));
        for change in [Retire(4), Retire(3), Admit(5)] {
            make(cluster, change);
            cluster.expect_voting(&[0, 1, 2], SOON);
        }
        let members = cluster.members();
        cluster.expect_voting(&members, SOON);
        switch(cluster, "pbft", &members);

        cluster.corrupt(0, liars::truthful());
        cluster.restore_all(0, &old_disk);
        cluster.impose(Rule::between(&[0, 3, 4], &[1, 2, 5], Effect::Disconnect));
        cluster.lift(cut);
        cluster.machines[0].vouched = true;
        cluster.restart(0);
        cluster.run_for(SOON);
        cluster.submit(3, &payment);
        cluster.run_for(SOON);
        all_settle(cluster, &[1, 2, 5]);
    });
}

#[test]
fn cut_off_members_of_a_pilot_cannot_be_retired_so_it_does_not_end_without_them() {
    run(Setup { newcomers: 1, ..Setup::new("raft", 6) }, |cluster| {
        let (founders, cut) = (cluster.members(), cluster.isolate(&[3, 4]));
        for change in [Retire(4), Retire(3), Admit(5)] {
            let order = cluster.change_order(change);
            cluster.submit(0, &order);
            cluster.insist(&order);
            cluster.expect("it is refused", SOON, |cluster| cluster.is_final(&order));
        }
        let order = cluster.switch_order("pbft", 4);
        cluster.insist(&order);
        cluster.run_for(SOON);
        assert_eq!((cluster.members(), &cluster.epoch().config.protocol[..]), (founders.clone(), "raft"));
        cluster.lift(cut);
        cluster.expect("the pilot ends", SOON, |cluster| cluster.epoch().config.protocol == "pbft");
        all_settle(cluster, &founders);
    });
}

/// A known issue. Six of seven are an exit quorum, but the seventh may still believe a majority of the five founders.
#[test]
#[should_panic(expected = "one validator that is down blocks the switch")]
fn known_bug_a_pilot_does_not_end_without_a_member_that_has_missed_its_changes() {
    run(Setup { newcomers: 2, ..Setup::new("raft", 7).changing() }, |cluster| {
        cluster.kill(4);
        [Admit(5), Admit(6)].into_iter().for_each(|change| make(cluster, change));
        let rest = cluster.others(&[4]);
        cluster.expect_voting(&rest, SOON);
        all_settle(cluster, &rest);
        let order = cluster.switch_order("pbft", 4);
        cluster.insist(&order);
        let has_ended = cluster.run_until(SOON, |cluster| cluster.epoch().config.protocol == "pbft");
        assert!(has_ended, "one validator that is down blocks the switch");
    });
}

#[test]
fn a_pilot_ends_without_a_member_that_saw_its_changes_before_it_went_down() {
    run(Setup { newcomers: 2, ..Setup::new("raft", 7).changing() }, |cluster| {
        [Admit(5), Admit(6)].into_iter().for_each(|change| make(cluster, change));
        cluster.expect_voting(&cluster.members(), SOON);
        cluster.run_for(seconds(1));
        cluster.kill(4);
        let rest = cluster.others(&[4]);
        all_settle(cluster, &rest);
        switch(cluster, "pbft", &rest);
    });
}

#[test]
fn an_ordered_end_of_a_pilot_outlasts_restarts_that_forget_how_far_a_dead_member_had_come() {
    run(Setup { newcomers: 2, ..Setup::new("raft", 7).changing() }, |cluster| {
        cluster.kill(4);
        [Admit(5), Admit(6)].into_iter().for_each(|change| make(cluster, change));
        cluster.restart(4);
        cluster.expect_voting(&cluster.members(), SOON);
        cluster.run_for(seconds(1));
        let (order, rest) = (cluster.switch_order("pbft", 100), cluster.others(&[4]));
        cluster.submit(0, &order);
        cluster.expect("it is ordered", SOON, |cluster| cluster.is_final(&order));
        cluster.everyone().into_iter().for_each(|machine| cluster.kill(machine));
        rest.iter().for_each(|&machine| cluster.restart(machine));
        cluster.expect("the pilot ends", 3 * SOON, |cluster| cluster.epoch().config.protocol == "pbft");
    });
}

/// Machine 3 alone has the certificate, and shows it only in a handshake. Without machine 1's old key, the rest cannot make another.
#[test]
fn a_change_of_key_that_only_a_handshake_proves_ends_the_epoch() {
    on_byzantine_protocols(4, |cluster| {
        let (key, rest) = (SecretKey::from_seed(&[7; 32]), [0, 1, 2]);
        let order = cluster.order(1, MemberOrder::rekey_validator(&cluster.genesis.id(), id(1), &key));
        cluster.kill(1);
        cluster.settle(0, &[0, 2, 3], SOON);
        cluster.impose(Rule::one_way(&[3], &rest, Effect::Lose).only(&[Topic::Seal, Topic::Other]));
        cluster.submit(0, &order);
        cluster.expect("machine 3 ends the epoch", SOON, |cluster| cluster.epoch().epoch == EpochNumber(2));
        cluster.kill(3);
        for machine in [0, 2] {
            assert_eq!(cluster.status(machine).unwrap().epoch, EpochNumber(1));
            cluster.give(machine, Input::Proved(cluster.witness.chain.epochs().clone().into()));
        }
        cluster.machines[1].key = key;
        cluster.restart(1);
        cluster.expect_voting(&rest, SOON * 2);
        all_settle(cluster, &rest);
    });
}

/// Machine 0 sleeps while all the other founders are replaced.
#[test]
fn a_founder_that_knows_none_of_the_members_catches_up_by_blocks_or_by_snapshot() {
    let cases = [(false, false), (false, true), (true, false), (true, true)];
    for (protocol, (is_wiped, prunes)) in
        switchyard_modules::all().iter().flat_map(|protocol| cases.map(|case| (protocol.name, case)))
    {
        let retain = prunes.then(|| millis(0));
        run(
            Setup { newcomers: 4, retain, segment_bytes: 4 << 10, ..Setup::new(protocol, 8).changing() },
            |cluster| {
                cluster.kill(0);
                cluster.set_load(Some(millis(60)));
                for change in [Admit(4), Retire(1), Admit(5), Retire(2), Admit(6), Admit(7), Retire(3)] {
                    make(cluster, change);
                    cluster.expect_voting(&cluster.members()[1..], SOON * 4);
                }
                cluster.run_for(seconds(3));
                if is_wiped {
                    cluster.wipe_data(0);
                    cluster.wipe_mark(0);
                }
                cluster.restart(0);
                cluster.expect_voting(&[0], SOON * 4);
                assert_eq!(cluster.machines[0].downloads > 0, prunes);
                cluster.set_load(None);
                expect_exact_quorum(cluster, &[0]);
            },
        );
    }
}

/// Thirteen founders could have four liars, which is more than it has peers.
#[test]
fn a_new_disk_believes_the_few_members_that_are_left() {
    run(Setup { retain: Some(millis(0)), segment_bytes: 4 << 10, ..Setup::new("panel", 13) }, |cluster| {
        cluster.wipe_data(0);
        cluster.wipe_mark(0);
        cluster.kill(12);
        cluster.set_load(Some(millis(60)));
        (4..13).rev().for_each(|leaver| make(cluster, Retire(leaver)));
        cluster.run_for(seconds(3));
        cluster.restart(0);
        cluster.restart(12);
        cluster.expect_voting(&[0], SOON * 2);
        cluster.expect("the sleeper learns that it has retired", SOON, |cluster| cluster.is_dismissed(12));
    });
}

#[test]
fn changed_members_recover_by_decision_from_a_newcomers_disk() {
    with_newcomers(4, 2, |cluster| {
        for change in [Admit(4), Retire(0), Admit(5)] {
            make(cluster, change);
            cluster.expect_voting(&cluster.members(), SOON);
        }
        let members = cluster.members();
        lose_disks(cluster, &[1, 2, 3, 4]);
        deliver(cluster, &decide(cluster, &members), &members);
        cluster.expect_voting(&members, SOON);
        make(cluster, Retire(2));
        expect_exact_quorum(cluster, &[5]);
    });
}

/// Only machine 0 has seen the certificate that changed the members, and it loses its disk.
#[test]
fn a_decision_keeps_a_change_whose_only_certificate_is_lost() {
    for change in [Admit(5), Retire(1)] {
        with_newcomers(5, 1, |cluster| {
            cluster.kill(5);
            let (founders, order) = (cluster.members(), cluster.change_order(change));
            let before = cluster.witness.chain.epochs().clone();
            cluster.impose(Rule::one_way(&founders, &founders[1..], Effect::Lose).only(&[Topic::Seal]));
            cluster.submit(0, &order);
            assert!(cluster.run_until(SOON, |cluster| cluster.has_made(change)));
            let cut = cluster.isolate(&[0]);
            (0..3).for_each(|machine| cluster.wipe_data(machine));
            cluster.wipe_mark(0);
            cluster.run_for(millis(200));
            cluster.lift(cut);
            cluster.heal_network();
            lose_disks(cluster, &[0, 1, 2]);
            let motion = Decision {
                validators: before.current().keys.to_vec(),
                ..decide(cluster, &founders).into_inner()
            };
            assert_eq!(
                cluster.status(4).unwrap().sealed_members,
                Some(cluster.epoch().committee().validators().collect())
            );
            // It first gets that block certified again, and then ends the epoch after it.
            for _ in 0..2 {
                deliver(cluster, &approve(cluster, motion.clone()), &founders);
                cluster.run_for(seconds(1));
            }
            cluster.restart(5);
            cluster.expect_voting(&cluster.members(), SOON * 2);
            all_settle(cluster, &cluster.members());
        });
    }
}

/// While a member is admitted, and then the leader retires.
fn expect_no_wait_of_a_second(protocol: &'static str, members: usize, rate: u64) {
    let hardware = Setup::on(Hardware::new(8.0, 1_000.0), protocol, members + 1);
    let setup = Setup { newcomers: 1, seed: seed(), map: Some(Map::new(wan5())), ..hardware.changing() };
    let mut cluster = Cluster::start(setup, None);
    cluster.wipe_mark(members);
    cluster.restart(members);
    cluster.expect_voting(&cluster.members(), SOON);
    let crowd = cluster.add_crowd(Crowd::at(&cluster.members()), rate);
    cluster.run_for(seconds(6));
    for change in [None, Some(Admit(members)), cluster.leader().map(Retire)] {
        if let Some(change) = change {
            let order = cluster.change_order(change);
            cluster.submit(1, &order);
        }
        let figures = cluster.measure(seconds(4));
        let waits = [50, 99, 100].map(|percent| figures.of(crowd).wait(percent).unwrap());
        println!(
            "{protocol}, {change:?}: {} a second, waits {waits:?}, epoch {}",
            figures.committed_per_second(),
            cluster.epoch().epoch
        );
        assert!(
            change.is_none_or(|change| cluster.has_made(change))
                && figures.committed_per_second() > rate * 8 / 10
        );
        assert!(waits[2] < seconds(1), "a payment waits a second for a change");
    }
}

/// The variables `PROTOCOL`, `MEMBERS` and `RATE` make it a measurement, which is far too slow for CI among 49.
#[test]
fn no_payment_waits_a_second_while_a_member_is_admitted_or_the_leader_retires() {
    let setting = |name, usual: &'static str| std::env::var(name).map_or(usual, |given| given.leak());
    let (members, rate) =
        (setting("MEMBERS", "16").parse().unwrap(), setting("RATE", "500").parse().unwrap());
    expect_no_wait_of_a_second(setting("PROTOCOL", "panel"), members, rate);
}

#[test]
fn the_first_seeds_with_changes_pass() {
    for plan in (0..40).map(|seed| Plan::changing(seed, None)) {
        let passed = std::panic::catch_unwind(|| suite::run(&plan, None)).is_ok();
        assert!(passed, "replay: {}", plan.replay_command());
    }
}
