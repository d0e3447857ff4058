//! What a client's load does when its validators are slow, fail or lie.

mod model;

use std::time::Duration;

use switchyard_dispatch::{Binding, IN_FLIGHT_MAX, Sent, Verdict};
use switchyard_types::ValidatorId;

use crate::model::Conduct::*;
use crate::model::{COMMIT, Model};

const RATE: u64 = 5_000;
const LOAD: &[(u16, u64)] = &[(0, RATE)];

/// Seven validators that have carried the load for a second.
fn calm() -> Model {
    let mut model = Model::new(7, 1);
    model.run(1_000, LOAD);
    model
}

fn users(model: &Model) -> usize {
    model.received.iter().filter(|count| **count > 100).count()
}

#[test]
fn a_calm_network_gets_each_submission_once_and_the_timer_then_stops() {
    for commit in [5, COMMIT, 450] {
        let mut model = Model::new(7, 1);
        model.commit = commit;
        model.run(3_000, LOAD);
        model.run(1_000, &[]);
        assert_eq!(model.dispatcher.sent(), Sent { first: 3 * RATE, ..Sent::default() });
        assert_eq!((model.longest_wait(0, 0), model.dispatcher.next_timer()), (commit + 1, None));
    }
}

#[test]
fn a_stall_brings_only_single_copies_and_waits_are_normal_soon_after_it() {
    for conduct in [Honest, Old(50_000)] {
        let mut model = calm();
        model.conducts.fill(conduct);
        model.on_new_streams();
        model.run(500, LOAD);
        model.is_stalled = true;
        model.run(3_000, LOAD);
        model.is_stalled = false;
        model.run(2_000, LOAD);
        let normal_from = model.now;
        model.run(1_000, LOAD);
        model.run(1_000, &[]);
        let sent = model.dispatcher.sent();
        assert!(sent.tests < 20 && sent.silent + sent.passed_over == 0, "{conduct:?}: {sent:?}");
        assert!(
            conduct != Honest || sent.refused == 0 && users(&model) == 1,
            "{sent:?} {:?}",
            model.received
        );
        assert!(model.longest_wait(0, normal_from) <= COMMIT + 20, "{conduct:?}");
    }
}

#[test]
fn the_load_leaves_a_faulty_validator_for_one_other_and_returns() {
    let faults = [
        (Down, 350),
        (Frozen, 500),
        (PassedOver, 850),
        (Censors(10), 850),
        (Says(Verdict::Busy), 650),
        (Says(Verdict::Behind), 200),
        (Says(Verdict::Later), 200),
    ];
    for (conduct, wait_max) in faults {
        let mut model = calm();
        model.conducts[0] = conduct;
        model.run(3_000, LOAD);
        model.conducts[0] = Honest;
        model.run(3_000, LOAD);
        assert_eq!(model.dispatcher.target_for(ValidatorId(0)), ValidatorId(0), "{conduct:?}");
        model.run(1_000, &[]);
        let (wait, sent) = (model.longest_wait(0, 0), model.dispatcher.sent());
        assert!(wait <= wait_max && users(&model) == 2, "{conduct:?}: {wait} {:?}", model.received);
        assert!(model.copies() - sent.refused < RATE * wait_max / 1000, "{conduct:?}: {sent:?}");
    }
}

#[test]
fn a_liar_that_answers_just_enough_holds_nothing_for_long() {
    for conduct in
        [Echoes, FeignsSlowLine, Narrow(20), Narrow(RATE / 2), Hoards(20), Hoards(RATE / 2), Old(20)]
    {
        let mut model = calm();
        model.conducts[0] = conduct;
        model.on_new_streams();
        model.run(20_000, LOAD);
        model.run(10_000, &[]);
        assert!(model.longest_wait(0, 0) < 6_000, "{conduct:?}: {}", model.longest_wait(0, 0));
    }
}

/// On full uplinks, a backlog commits in lumps. A liar can begin in the same way, and never go on.
#[test]
fn a_backlog_stays_through_a_gap_in_its_receipts_but_not_for_long() {
    for (conduct, wait_max) in
        [(Honest, 2_000), (Narrow(0), 6_000), (PassedOver, 6_000), (Censors(10), 6_000)]
    {
        let mut model = calm();
        for (conduct, millis) in [(Narrow(RATE / 5), 900), (Narrow(0), 1_000), (conduct, 8_000)] {
            model.conducts[0] = conduct;
            model.run(millis, LOAD);
        }
        model.run(5_000, &[]);
        assert!(model.longest_wait(0, 0) < wait_max, "{conduct:?}: {}", model.longest_wait(0, 0));
        assert!(conduct != Honest || users(&model) == 1, "{:?}", model.received);
    }
}

/// The first payment goes alone, and its quick receipt leaves the client little patience.
fn assert_queue_is_sent_once(kbit: usize, payments: usize) {
    for (commit, seed) in [10, 50, COMMIT, 450].into_iter().zip(0..) {
        let mut model = Model::new(4, seed);
        (model.line, model.commit) = (Some(kbit / 8), commit);
        model.pay(0, Binding::Free);
        model.run(1, &[]);
        (1..payments).for_each(|_| model.pay(0, Binding::Free));
        model.run(30_000, &[]);
        let (wait, sent) = (model.longest_wait(0, 0), model.dispatcher.sent());
        assert!(model.copies() < 20, "it has sent copies at {kbit} kbit/s: {sent:?} in {wait} ms");
    }
}

/// A single copy overtakes a frame of many.
#[test]
fn a_queue_on_the_clients_own_uplink_is_sent_once() {
    for kbit in [125, 250, 300, 400, 500, 2_000] {
        assert_queue_is_sent_once(kbit, kbit * 6 / 5);
    }
}

/// A known issue: a liar that reads slowly looks the same, and must be left by then.
#[test]
#[should_panic(expected = "it has sent copies")]
fn a_queue_of_twenty_seconds_on_the_clients_own_uplink_is_sent_once() {
    assert_queue_is_sent_once(500, 6_000);
}

#[test]
fn a_few_payments_leave_a_validator_at_once_although_it_says_that_it_is_receiving() {
    let mut model = calm();
    model.run(1_000, &[]);
    model.conducts[0] = FeignsSlowLine;
    model.run(3_000, &[(0, 20)]);
    model.run(1_000, &[]);
    assert!(model.longest_wait(0, 0) <= 850, "{}", model.longest_wait(0, 0));
}

/// Each validator takes a single copy at once, and none can carry the whole load.
#[test]
fn a_backlog_that_no_validator_can_work_off_does_not_scatter() {
    let mut model = Model::new(49, 1);
    model.conducts.fill(Narrow(RATE * 4 / 5));
    model.run(20_000, LOAD);
    assert!(users(&model) <= 4 && model.copies() < RATE / 10, "{:?}", model.received);
}

#[test]
fn a_failover_validator_that_lies_gains_little_by_its_term() {
    let conducts =
        [(Censors(10), 2_000), (PassedOver, 1_500), (Narrow(20), 6_000), (Narrow(RATE * 2 / 3), 6_000)];
    for (conduct, wait_max) in conducts {
        let mut model = calm();
        model.conducts[..2].copy_from_slice(&[Down, conduct]);
        model.run(12_000, LOAD);
        model.run(5_000, &[]);
        assert!(model.received[1] > 100, "{conduct:?} has not stood in");
        assert!(model.longest_wait(0, 0) < wait_max, "{conduct:?}: {}", model.longest_wait(0, 0));
    }
}

#[test]
fn sixteen_liars_in_a_row_delay_a_payment_by_seconds_at_most() {
    for (conduct, seed) in [Frozen, Down, PassedOver, Says(Verdict::Later)].into_iter().cycle().zip(0..80) {
        let mut model = Model::new(49, seed);
        model.conducts[..16].fill(conduct);
        model.run(1_000, &[(0, 100)]);
        model.run(5_000, &[]);
        assert!(model.longest_wait(0, 0) < 4_000, "{conduct:?} {seed}: {}", model.longest_wait(0, 0));
    }
}

#[test]
fn a_client_finds_the_one_validator_within_its_reach() {
    for (conduct, seed) in [Frozen, Down, Says(Verdict::Behind)].into_iter().cycle().zip(0..30) {
        let mut model = Model::new(49, seed);
        model.conducts[..48].fill(conduct);
        model.pay(0, Binding::Free);
        model.run(10_000, &[]);
        assert!(model.longest_wait(0, 0) < 8_000, "{conduct:?} {seed}: {}", model.longest_wait(0, 0));
    }
}

#[test]
fn one_validators_backlog_holds_up_no_payment_for_another() {
    let mut model = calm();
    (model.conducts[1], model.timeout) = (Narrow(100), Duration::from_secs(60));
    (0..IN_FLIGHT_MAX + 1_000).for_each(|_| model.pay(1, Binding::Only));
    model.run(5_100, LOAD);
    model.run(1_000, &[]);
    assert_eq!((model.longest_wait(0, 0), model.copies()), (COMMIT + 1, 0));
    assert!(
        (500..550).contains(&model.failures.len()) && !model.failures.contains(&true),
        "too many were admitted"
    );
}

#[test]
fn a_failover_validator_takes_its_own_members_payments_in_turn_with_a_backlog() {
    let mut model = Model::new(2, 1);
    model.conducts = vec![Down, Narrow(RATE)];
    (0..10 * RATE).for_each(|_| model.pay(0, Binding::Free));
    model.run(2_000, &[(1, 10)]);
    model.run(1_000, &[]);
    assert!(model.longest_wait(1, 0) < 500);
}

#[test]
fn a_lag_moves_the_load_once_and_not_out_of_a_backlog() {
    let lags = |model: &mut Model, late| {
        model.dispatcher.on_lag(Duration::from_millis(model.now), ValidatorId(late), ValidatorId(late + 1))
    };
    let mut model = calm();
    assert!(lags(&mut model, 0));
    model.run(600, LOAD);
    assert!(!lags(&mut model, 1));
    assert_eq!(model.dispatcher.target_for(ValidatorId(0)), ValidatorId(1));
    assert_eq!(model.copies(), model.dispatcher.sent().probes);

    let mut model = calm();
    model.is_stalled = true;
    model.run(2_000, LOAD);
    assert!(!lags(&mut model, 0));
}

#[test]
fn a_planned_stop_costs_no_wait_and_copies_no_payment() {
    let mut model = calm();
    model.conducts[0] = Draining;
    model.run(500, LOAD);
    assert_eq!(model.copies(), 0);
    model.conducts[0] = Down;
    model.run(2_000, LOAD);
    model.conducts[0] = Honest;
    model.run(3_000, LOAD);
    model.run(1_000, &[]);
    assert_eq!(
        (model.longest_wait(0, 0), model.dispatcher.target_for(ValidatorId(0))),
        (COMMIT + 1, ValidatorId(0))
    );
    assert_eq!(model.copies(), model.dispatcher.sent().probes);
}

#[test]
fn what_has_never_left_ends_as_unsent_while_there_is_still_time_for_an_answer() {
    let mut model = Model::new(7, 1);
    (model.is_stalled, model.timeout) = (true, Duration::from_secs(4));
    (0..RATE).for_each(|_| model.pay(0, Binding::Only));
    model.run(3_020, &[]);
    assert_eq!(model.failures, vec![false; (RATE - model.received[0]) as usize]);
    model.run(1_000, &[]);
    assert_eq!(model.failures.iter().filter(|has_left| **has_left).count() as u64, model.received[0]);
}

#[test]
fn a_submission_whose_turn_comes_too_late_for_an_answer_is_not_sent() {
    for binding in [Binding::Free, Binding::Only] {
        let mut model = Model::new(1, 1);
        model.is_stalled = true;
        (0..RATE).for_each(|_| model.pay(0, binding));
        model.run(model.timeout.as_millis() as u64 - 10, &[]);
        let sent = model.received[0];
        model.is_stalled = false;
        model.run(1_000, &[]);
        assert!(sent < RATE && model.received[0] == sent, "{} of {sent} went late", model.received[0] - sent);
        assert_eq!(model.failures.iter().filter(|has_left| !**has_left).count() as u64, RATE - sent);
    }
}

#[test]
fn a_network_that_refuses_everything_gets_few_attempts() {
    for conduct in [Says(Verdict::Busy), Says(Verdict::Behind)] {
        let mut model = calm();
        model.conducts.fill(conduct);
        model.run(10_000, LOAD);
        assert!(model.copies() < 3 * RATE, "{conduct:?}: {:?}", model.dispatcher.sent());
        model.conducts.fill(Honest);
        model.run(4_000, &[]);
        assert!(model.dispatcher.open() == 0 && model.failures.is_empty(), "{conduct:?}");
    }
}

#[test]
fn one_seed_gives_one_trace() {
    let trace = |seed| {
        let mut model = Model::new(49, seed);
        model.conducts[..16].fill(PassedOver);
        model.run(3_000, &[(0, 500), (1, 500)]);
        model.received
    };
    assert!(trace(1) == trace(1) && trace(1) != trace(2));
}
