//! Wrong clocks may cost time, but a hold must end when it is due.

use std::time::Duration;

use switchyard_engine::wire::Message;

use crate::clocks::{HOUR_US, restart, submit_dated};
use crate::fixture::*;

const ALL: [MachineId; 4] = [0, 1, 2, 3];
const PAYER: AccountId = AccountId(2);
const PAYEE: AccountId = AccountId(3);

fn skew_all(cluster: &mut Cluster, skew_us: i64) {
    cluster.everyone().into_iter().for_each(|machine| cluster.skew_clock(machine, skew_us));
}

/// By a signer whose clock shows `time`.
pub fn send(cluster: &mut Cluster, time: Timestamp, operation: Operation) -> Submission {
    let transfer = Transfer { from: PAYER, to: PAYEE, amount: 1, reference: String::new() };
    send_line(cluster, time, Line::new(operation, transfer))
}

pub fn send_line(cluster: &mut Cluster, time: Timestamp, line: Line) -> Submission {
    let (id, terms) = (SubmissionId::new(time, &cluster.dice.bytes()), cluster.epoch().config.terms());
    let key = cluster.account_key(line.as_ref().actor());
    let content = Content { id, terms, name: None, action: Action::Lines(vec![line]) };
    let submission = Submission::sign(&cluster.genesis.id(), key, content);
    cluster.submit(2, &submission);
    submission
}

pub fn place_hold(cluster: &mut Cluster, life: Duration) -> Operation {
    let time = cluster.true_wall_clock().max(cluster.newest().time);
    let placing = send(cluster, time, Operation::Hold { until: time + life });
    cluster.expect("the hold is placed", SOON, |cluster| cluster.is_final(&placing));
    cluster.run_for(millis(500));
    Operation::Accept { hold: cluster.witness.books.open_holds().next().unwrap().0, held: 1 }
}

pub fn go_down_for_ten_minutes(cluster: &mut Cluster) {
    cluster.everyone().into_iter().for_each(|machine| cluster.kill(machine));
    cluster.run_for(seconds(600));
}

/// The payee tries at once, and again when the validators' starts are over.
fn expect_no_late_accept(cluster: &mut Cluster, accept: Operation) {
    for _ in 0..2 {
        send(cluster, Timestamp(cluster.true_wall_clock().0 - 600_000_000), accept.clone());
        cluster.run_for(seconds(20));
    }
    assert_eq!(cluster.witness.books.held(), 0);
    assert!(cluster.witness.books.has_seen(Outcome::Released), "the hold was accepted");
    all_settle(cluster, &cluster.honest());
}

#[test]
fn one_slow_clock_after_an_outage_revives_no_hold() {
    on_every_protocol(4, |cluster| {
        let accept = place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        cluster.skew_clock(1, -600_000_000);
        restart(cluster, &ALL);
        cluster.run_for(seconds(1));
        expect_no_late_accept(cluster, accept);
    });
}

#[test]
fn slow_clocks_that_are_among_the_first_to_start_revive_no_hold() {
    on_byzantine_protocols(7, |cluster| {
        let accept = place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        [0, 1].into_iter().for_each(|machine| cluster.skew_clock(machine, -600_000_000));
        ALL.into_iter().for_each(|machine| cluster.restart(machine));
        cluster.run_for(seconds(20));
        restart(cluster, &[4, 5, 6]);
        cluster.run_for(seconds(1));
        expect_no_late_accept(cluster, accept);
    });
}

/// Three of seven are wrong by so much, and are most of the quorum that starts first.
fn start_in_two_groups(cluster: &mut Cluster, skew_us: i64) {
    (0..3).for_each(|machine| cluster.skew_clock(machine, skew_us));
    restart(cluster, &[0, 1, 2, 3, 4]);
    cluster.run_for(seconds(20));
    restart(cluster, &[5, 6]);
    cluster.run_for(seconds(1));
}

#[test]
fn a_slow_minority_that_is_most_of_the_first_quorum_revives_no_hold() {
    run(Setup::new("panel", 7), |cluster| {
        let accept = place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        start_in_two_groups(cluster, -600_000_000);
        expect_no_late_accept(cluster, accept);
    });
}

#[test]
fn a_fast_minority_that_is_most_of_the_first_quorum_expires_no_hold() {
    run(Setup::new("panel", 7), |cluster| {
        place_hold(cluster, seconds(1800));
        go_down_for_ten_minutes(cluster);
        start_in_two_groups(cluster, HOUR_US);
        all_settle(cluster, &cluster.everyone());
        assert_eq!(cluster.witness.books.held(), 1);
    });
}

#[test]
fn a_fast_minority_and_one_fast_payer_expire_no_hold() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(1800));
        go_down_for_ten_minutes(cluster);
        (0..3).for_each(|machine| cluster.skew_clock(machine, HOUR_US));
        restart(cluster, &[0, 1, 2, 3, 4]);
        cluster.run_for(seconds(5));
        submit_dated(cluster, HOUR_US);
        cluster.run_for(seconds(8));
        restart(cluster, &[5, 6]);
        cluster.run_for(seconds(3));
        assert_eq!(cluster.witness.books.held(), 1, "the hold has expired early");
        all_settle(cluster, &cluster.everyone());
    });
}

#[test]
fn nor_do_they_if_the_clocks_leap_while_the_others_are_down() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(1800));
        cluster.run_for(seconds(16));
        [5, 6].into_iter().for_each(|machine| cluster.kill(machine));
        (0..3).for_each(|machine| cluster.skew_clock(machine, HOUR_US));
        cluster.run_for(seconds(5));
        submit_dated(cluster, HOUR_US);
        cluster.run_for(seconds(8));
        assert_eq!(cluster.witness.books.held(), 1, "the hold has expired early");
        all_settle(cluster, &[0, 1, 2, 3, 4]);
    });
}

/// All seven go down. Those that have an entry come back at once, with their clocks so many seconds fast.
pub fn come_back_with(cluster: &mut Cluster, skews: &[i64]) -> Vec<MachineId> {
    cluster.everyone().into_iter().for_each(|machine| cluster.kill(machine));
    let running = Vec::from_iter(0..skews.len());
    running.iter().for_each(|&machine| cluster.skew_clock(machine, skews[machine] * 1_000_000));
    restart(cluster, &running);
    running
}

#[test]
fn a_fast_minority_expires_no_hold_whatever_the_other_clocks_show() {
    for (protocol, skews) in [
        ("panel", [3600, 3600, 3600, -3600, 0]),
        ("raft", [3600, 3600, 3600, -3600, -3600]),
        ("hotstuff", [40, 40, 40, 0, 0]),
        ("pbft", [25, 25, 25, 0, 0]),
    ] {
        run(Setup::new(protocol, 7), |cluster| {
            place_hold(cluster, seconds(38));
            come_back_with(cluster, &skews);
            submit_dated(cluster, skews[0] * 1_000_000);
            cluster.run_for(seconds(25));
            assert_eq!(cluster.witness.books.held(), 1, "with {skews:?}");
            restart(cluster, &[5, 6]);
            cluster.expect("it expires", seconds(35), |cluster| cluster.witness.books.held() == 0);
        });
    }
}

/// Block time would creep past the deadline before the real time had caught up.
#[test]
fn a_fast_minority_brings_block_time_nowhere_near_a_deadline() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(80));
        come_back_with(cluster, &[60, 60, 60, 0, 0]);
        submit_dated(cluster, 60_000_000);
        cluster.run_for(seconds(5));
        restart(cluster, &[5, 6]);
        cluster.run_for(seconds(65));
        assert_eq!(cluster.witness.books.held(), 1);
    });
}

#[test]
fn wrong_clocks_in_a_bare_quorum_stop_no_payment_while_every_deadline_is_far_off() {
    for skew in [60, -30, -60] {
        on_every_protocol(7, |cluster| {
            place_hold(cluster, seconds(3600));
            let running = come_back_with(cluster, &[0, 0, 0, skew, skew]);
            all_settle(cluster, &running);
        });
    }
}

#[test]
fn nor_do_they_at_a_deadline_if_the_others_have_kept_the_time() {
    for skew_us in [HOUR_US, -HOUR_US] {
        on_every_protocol(7, |cluster| {
            place_hold(cluster, seconds(25));
            cluster.run_for(seconds(16));
            [5, 6].into_iter().for_each(|machine| cluster.kill(machine));
            [3, 4].into_iter().for_each(|machine| cluster.skew_clock(machine, skew_us));
            restart(cluster, &[3, 4]);
            restart(cluster, &[0]);
            cluster.expect("it expires", seconds(11), |cluster| cluster.witness.books.held() == 0);
            all_settle(cluster, &[0, 1, 2, 3, 4]);
        });
    }
}

/// Only three clocks of seven agree, so a hold is busy while payments settle. A fourth is heard just long enough to place it.
fn place_hold_by_a_fourth_clock(cluster: &mut Cluster, running: &[MachineId], life: Duration) {
    let time = cluster.true_wall_clock();
    let hold = send(cluster, time, Operation::Hold { until: time + life });
    all_settle(cluster, running);
    assert!(cluster.take_refusal(&hold) && !cluster.is_final(&hold), "the hold is not busy");
    restart(cluster, &[5]);
    cluster.run_for(millis(500));
    place_hold(cluster, life);
    cluster.kill(5);
}

#[test]
fn nor_does_a_hold_that_is_placed_after_such_a_start() {
    on_every_protocol(7, |cluster| {
        let running = come_back_with(cluster, &[0, 0, 0, -3600, -3600]);
        place_hold_by_a_fourth_clock(cluster, &running, seconds(5));
        cluster.expect("it expires", seconds(6), |cluster| cluster.witness.books.held() == 0);
        all_settle(cluster, &running);
    });
}

#[test]
fn nor_does_one_that_is_placed_beside_an_older_hold_and_ends_on_an_idle_network() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(30 * 86_400));
        go_down_for_ten_minutes(cluster);
        let running = come_back_with(cluster, &[0, 0, 0, -3600, -3600]);
        place_hold_by_a_fourth_clock(cluster, &running, seconds(30));
        cluster.run_for(seconds(15));
        all_settle(cluster, &running);
        cluster.expect("it expires", seconds(16), |cluster| cluster.witness.books.held() == 1);
        all_settle(cluster, &running);
    });
}

#[test]
fn nor_do_slow_clocks_that_the_newest_block_refutes() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(86_400));
        go_down_for_ten_minutes(cluster);
        come_back_with(cluster, &[0; 7]);
        all_settle(cluster, &cluster.everyone());
        cluster.run_for(seconds(5));
        let running = come_back_with(cluster, &[0, 0, 0, -86_400, -86_400]);
        all_settle(cluster, &running);
    });
}

/// Three of seven start so many seconds fast beside two that are right, and a payer moves block time.
pub fn follow_a_fast_minority(cluster: &mut Cluster, skew: i64) {
    come_back_with(cluster, &[skew, skew, skew, 0, 0]);
    cluster.run_for(seconds(3));
    submit_dated(cluster, skew * 1_000_000);
    cluster.run_for(seconds(2));
    assert!(cluster.newest().time > cluster.true_wall_clock() + seconds(10));
}

#[test]
fn a_fast_minority_that_has_moved_block_time_before_cuts_no_later_hold_short() {
    on_every_protocol(7, |cluster| {
        follow_a_fast_minority(cluster, 600);
        restart(cluster, &[5, 6]);
        cluster.run_for(seconds(45));
        place_hold(cluster, seconds(20));
        [5, 6].into_iter().for_each(|machine| cluster.kill(machine));
        cluster.run_for(seconds(17));
        assert_eq!(cluster.witness.books.held(), 1, "the hold has expired early");
        cluster.expect("it expires", seconds(6), |cluster| cluster.witness.books.held() == 0);
    });
}

/// The older deadline is far off when block time leaps, and the newer one then hides it.
#[test]
fn blocks_that_a_fast_minority_has_dated_cut_no_older_hold_short() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(120));
        let deadline = cluster.newest().due().unwrap();
        follow_a_fast_minority(cluster, 25);
        let until = Timestamp(deadline.0 - 1_000_000);
        restart(cluster, &[5, 6]);
        cluster.run_for(millis(500));
        send(cluster, cluster.true_wall_clock() + seconds(25), Operation::Hold { until });
        cluster.expect("it is placed", SOON, |cluster| cluster.witness.books.held() == 2);
        [5, 6].into_iter().for_each(|machine| cluster.kill(machine));
        while cluster.true_wall_clock() + seconds(6) < deadline {
            submit_dated(cluster, 25_000_000);
            cluster.run_for(seconds(4));
        }
        assert_ne!(cluster.witness.books.held(), 0, "the hold has expired early");
    });
}

#[test]
fn a_wait_is_also_shown_if_the_clocks_were_set_after_the_start() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(1800));
        go_down_for_ten_minutes(cluster);
        let running = come_back_with(cluster, &[-600; 5]);
        cluster.run_for(seconds(18));
        (0..3).for_each(|machine| cluster.skew_clock(machine, 0));
        cluster.run_for(seconds(3));
        assert!(running.iter().all(|&machine| cluster.status(machine).unwrap().awaits_clocks));
        cluster.skew_clock(3, 0);
        cluster.run_for(seconds(3));
        assert!(!cluster.status(0).unwrap().awaits_clocks);
        all_settle(cluster, &running);
    });
}

/// The validators hear the same if the three are right, and the payer is slow like the other two.
#[test]
fn a_fast_minority_cuts_short_no_hold_that_is_offered_while_it_dates_the_blocks() {
    on_every_protocol(7, |cluster| {
        come_back_with(cluster, &[40, 40, 40, 0, 0]);
        cluster.run_for(seconds(3));
        let time = cluster.true_wall_clock().max(cluster.newest().time);
        let hold = send(cluster, time, Operation::Hold { until: time + seconds(60) });
        cluster.run_for(seconds(45));
        assert!(!cluster.witness.books.has_seen(Outcome::Released), "the hold has expired early");
        assert!(cluster.take_refusal(&hold) && !cluster.is_final(&hold), "the hold is not busy");
    });
}

#[test]
fn a_restart_remembers_that_a_fast_minority_has_dated_the_blocks() {
    on_every_protocol(7, |cluster| {
        place_hold(cluster, seconds(120));
        let deadline = cluster.newest().due().unwrap();
        follow_a_fast_minority(cluster, 25);
        cluster.run_for(seconds(5));
        come_back_with(cluster, &[25, 25, 25, 0, 0]);
        cluster.run_for(deadline - cluster.true_wall_clock() - seconds(12));
        assert_eq!(cluster.witness.books.held(), 1, "the hold has expired early");
    });
}

/// The validators hear the same after a short outage, if the three are right and the other two are fast.
#[test]
fn slow_clocks_that_are_most_of_a_bare_quorum_let_no_hold_be_accepted_late() {
    on_every_protocol(7, |cluster| {
        let accept = place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        come_back_with(cluster, &[-600, -600, -600, 0, 0]);
        send(cluster, Timestamp(cluster.true_wall_clock().0 - 600_000_000), accept);
        cluster.run_for(seconds(20));
        restart(cluster, &[5, 6]);
        cluster.expect("the hold ends", seconds(30), |cluster| cluster.witness.books.held() == 0);
        assert!(cluster.witness.books.has_seen(Outcome::Released), "the hold was accepted");
    });
}

/// The validators hear just what they hear in `a_fast_minority_and_one_fast_payer_expire_no_hold`.
#[test]
#[should_panic(expected = "expected that it is paid")]
fn known_bug_payments_wait_while_only_a_minority_of_clocks_is_past_a_deadline() {
    run(Setup::new("panel", 7), |cluster| {
        place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        come_back_with(cluster, &[0, 0, 0, -600, -600]);
        let payment = cluster.pay(0);
        cluster.expect("it is paid", seconds(30), |cluster| cluster.is_final(&payment));
    });
}

#[test]
fn such_a_wait_is_shown_and_ends_when_one_more_clock_is_right() {
    for is_set in [true, false] {
        on_every_protocol(7, |cluster| {
            place_hold(cluster, seconds(120));
            go_down_for_ten_minutes(cluster);
            let running = come_back_with(cluster, &[0, 0, 0, -600, -600]);
            cluster.pay(0);
            let before = last_seal(cluster).slot.sequence;
            cluster.run_for(seconds(20));
            assert!(cluster.status(0).unwrap().awaits_clocks);
            assert!(last_seal(cluster).slot.sequence.0 - before.0 < 1000, "empty proposals fill the log");
            if is_set {
                cluster.skew_clock(4, 0)
            } else {
                restart(cluster, &[5])
            }
            cluster.run_for(seconds(2));
            assert!(!cluster.status(0).unwrap().awaits_clocks);
            all_settle(cluster, &running);
            assert_eq!(cluster.witness.books.held(), 0);
        });
    }
}

#[test]
fn an_overdue_hold_expires_at_the_latest_when_the_slow_clock_passes_its_deadline() {
    on_every_protocol(4, |cluster| {
        place_hold(cluster, seconds(60));
        go_down_for_ten_minutes(cluster);
        cluster.skew_clock(0, -600_000_000);
        restart(cluster, &[0, 1, 2]);
        cluster.expect("the hold expires", seconds(62), |cluster| cluster.witness.books.held() == 0);
    });
}

#[test]
#[should_panic(expected = "expected that the hold expires")]
fn known_bug_one_slow_clock_and_one_dead_validator_keep_an_overdue_hold_open() {
    on_every_protocol(4, |cluster| {
        place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        cluster.skew_clock(0, -600_000_000);
        restart(cluster, &[0, 1, 2]);
        cluster.expect("the hold expires", seconds(50), |cluster| cluster.witness.books.held() == 0);
    });
}

#[test]
fn holds_that_keep_falling_due_on_slow_disks_keep_no_payment_out() {
    run(lean("hotstuff", 4), |cluster| {
        let time = cluster.true_wall_clock();
        (5..90).for_each(|life| drop(send(cluster, time, Operation::Hold { until: time + seconds(life) })));
        cluster.run_for(seconds(2));
        ALL.into_iter().for_each(|machine| cluster.machines[machine].sync_time = millis(2200));
        cluster.run_for(seconds(20));
        cluster.settle(0, &[0], seconds(30));
    });
}

#[test]
fn a_leader_that_lies_about_the_time_after_an_outage_revives_no_hold() {
    on_byzantine_protocols(4, |cluster| {
        let accept = place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        let then = cluster.newest().time + seconds(3);
        let mut rewrite =
            liars::equivocator([1, 2, 3].map(id).into_iter().collect(), move |rival| rival.time = then);
        let lie = move |pen: &mut liars::Pen, to, mut message: Message| {
            if let Message::Heartbeat(heartbeat) = &mut message {
                heartbeat.trusted_time = Some(then);
            }
            rewrite(pen, to, message)
        };
        cluster.corrupt(0, Box::new(lie));
        restart(cluster, &ALL);
        cluster.run_for(seconds(1));
        expect_no_late_accept(cluster, accept);
    });
}

#[test]
fn money_whose_deadline_passed_in_an_outage_is_freed_before_the_first_payment() {
    on_every_protocol(4, |cluster| {
        place_hold(cluster, seconds(120));
        go_down_for_ten_minutes(cluster);
        cluster.skew_clock(1, -600_000_000);
        restart(cluster, &[0, 1, 2]);
        cluster.run_for(seconds(1));
        let (before, payment) = (cluster.newest().height, cluster.pay(2));
        cluster.expect("it is paid", SOON, |cluster| cluster.is_final(&payment));
        assert_eq!((cluster.newest().height.0, cluster.witness.books.held()), (before.0 + 2, 0));
    });
}

/// The payer has enough only once its hold is released. A lying leader names the payment in its first proposal.
fn spend_what_an_overdue_hold_reserved(does_leader_lie: bool) {
    run(Setup::new("pbft", 4), |cluster| {
        let sign = |cluster: &mut Cluster, operation| {
            let transfer = Transfer { from: PAYER, to: PAYEE, amount: 600, reference: String::new() };
            let key = cluster.account_key(PAYER).clone();
            cluster.sign(&key, Action::Lines(vec![Line::new(operation, transfer)]))
        };
        let hold = sign(cluster, Operation::Hold { until: cluster.true_wall_clock() + seconds(120) });
        cluster.submit(2, &hold);
        cluster.run_for(seconds(1));
        assert_eq!(cluster.witness.books.held(), 600);
        let (leader, last) = (cluster.leader().unwrap(), last_seal(cluster).subject);
        go_down_for_ten_minutes(cluster);

        let payment = sign(cluster, Operation::Pay);
        if does_leader_lie {
            let batch = BatchRef { id: batch_of(&payment).id(), source: id(2) };
            let hurry = move |rival: &mut ProposalContent| {
                if rival.parent == last {
                    rival.batches = vec![batch];
                }
            };
            cluster.corrupt(leader, liars::equivocator(ALL.map(id).into_iter().collect(), hurry));
        }
        restart(cluster, &ALL);
        cluster.submit(2, &payment);
        cluster.expect("the payment is in a block, and the hold has ended", SOON * 2, |cluster| {
            cluster.is_final(&payment) && cluster.witness.books.held() == 0
        });
        let is_refused = cluster.witness.books.has_seen(Outcome::InsufficientFunds);
        assert!(!is_refused, "the payment was refused before the release");
    });
}

#[test]
fn a_payer_can_spend_what_an_overdue_hold_reserved() {
    spend_what_an_overdue_hold_reserved(false);
}

#[test]
fn a_lying_leader_cannot_have_a_payment_refused_before_the_release_of_its_payers_overdue_hold() {
    spend_what_an_overdue_hold_reserved(true);
}

fn expect_time_to_hold_through_a_spell(cluster: &mut Cluster, skew_us: i64, restarted: &[MachineId]) {
    skew_all(cluster, skew_us);
    for &machine in restarted {
        cluster.run_for(seconds(2));
        restart(cluster, &[machine]);
    }
    cluster.run_for(seconds(4));
    skew_all(cluster, 0);
    assert!(cluster.newest().time <= cluster.true_wall_clock() + seconds(1));
    cluster.run_for(seconds(18));
}

#[test]
fn restarts_in_one_spell_of_fast_clocks_do_not_let_the_next_move_block_time() {
    for (skew_us, restarted) in [(HOUR_US, &[1][..]), (30_000_000, &[1]), (HOUR_US, &ALL)] {
        run(Setup::new("hotstuff", 4), |cluster| {
            cluster.set_load(Some(millis(200)));
            expect_time_to_hold_through_a_spell(cluster, skew_us, restarted);
            expect_time_to_hold_through_a_spell(cluster, skew_us, &[]);
        });
    }
}

#[test]
fn validators_that_started_with_fast_clocks_learn_the_time_from_their_payers() {
    on_every_protocol(4, |cluster| {
        skew_all(cluster, HOUR_US);
        restart(cluster, &ALL);
        cluster.run_for(seconds(20));
        skew_all(cluster, 0);
        cluster.run_for(seconds(3));
        cluster.set_load(Some(millis(200)));
        cluster.run_for(seconds(2));
        expect_time_to_hold_through_a_spell(cluster, HOUR_US, &[]);
    });
}

#[test]
fn a_hold_expires_on_an_idle_network_while_block_time_is_ahead() {
    on_every_protocol(4, |cluster| {
        skew_all(cluster, 20_000_000);
        cluster.run_for(seconds(3));
        submit_dated(cluster, 20_000_000);
        cluster.run_for(seconds(1));
        skew_all(cluster, 0);
        cluster.run_for(seconds(3));
        assert!(cluster.newest().time > cluster.true_wall_clock() + seconds(15));
        place_hold(cluster, seconds(3));
        cluster.expect("it expires at half speed", seconds(7), |cluster| cluster.witness.books.held() == 0);
        cluster.run_for(seconds(35));
        let caught_up = cluster.newest().height;
        cluster.run_for(SOON);
        assert_eq!(cluster.newest().height, caught_up);
    });
}
