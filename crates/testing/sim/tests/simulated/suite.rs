//! The quick sample of the seeded runs. `scripts/simulate.sh` runs any number.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use switchyard_sim::suite::{self, Plan};

use crate::fixture::*;

/// Returns in how many runs relays were used, and in how many a panel was narrow.
fn sample(seeds: Range<u64>, validators: Option<usize>) -> (u32, u32) {
    let (mut relayed, mut narrowed) = (0, 0);
    for plan in seeds.map(|seed| Plan::new(seed, validators)) {
        let Ok(Cluster { overheard, .. }) = std::panic::catch_unwind(|| suite::run(&plan, None)) else {
            panic!("replay: {}", plan.replay_command())
        };
        relayed += u32::from(overheard.quorums_relayed > 0);
        narrowed += u32::from(overheard.narrow_votes > 0);
    }
    (relayed, narrowed)
}

#[test]
fn the_first_seeds_pass() {
    sample(0..120, None);
}

#[test]
fn the_next_seeds_pass() {
    sample(120..240, None);
}

#[test]
fn every_protocol_and_pair_passes_at_a_size_with_relays_and_panels() {
    let protocols = switchyard_modules::all().len() as u64;
    let (relayed, narrowed) = sample(0..protocols * (protocols + 1), Some(13));
    assert!(relayed >= 10 && narrowed >= 4, "{relayed} runs used relays, and {narrowed} a narrow panel");
}

#[test]
fn a_network_of_the_full_size_passes() {
    sample(0..1, Some(49));
}

#[test]
fn liars_with_no_script_keep_no_payment_from_settling() {
    let mut backstopped = 0;
    // The long outages and the large networks are left to `scripts/simulate.sh`.
    let is_quick = |plan: &Plan| plan.standstill < seconds(60) && plan.setup.validators < 19;
    for plan in (0..100).map(|seed| Plan::improvised(seed, None)).filter(is_quick) {
        let Ok(Cluster { overheard, .. }) = std::panic::catch_unwind(|| suite::run(&plan, None)) else {
            panic!("replay: {}", plan.replay_command())
        };
        backstopped += u32::from(overheard.demands > 0);
    }
    assert!(backstopped >= 5, "only {backstopped} runs needed the backstop");
}

#[test]
fn a_search_ends_at_a_failure_with_only_the_habits_that_it_needs() {
    let is_fork = |habit: &Habit| format!("{:?}", habit.deed).starts_with("Fork");
    let forks = |plan: &Plan| plan.habits.iter().filter(|habit| is_fork(habit)).count();
    let run = |plan: &Plan| if forks(plan) < 4 { Ok(forks(plan) as f64) } else { Err("four forks") };
    let (found, outcome) = suite::search(&Plan::improvised(1, None), 1_000, run);
    assert_eq!((outcome, forks(&found), found.habits.len()), (Err("four forks"), 4, 4));
}

#[test]
fn the_seeds_cover_every_protocol_and_every_ordered_pair() {
    let names = |seed| Plan::new(seed, None).protocols().map(|protocol| protocol.name).collect::<Vec<_>>();
    let protocols = switchyard_modules::all().len();
    let cases: std::collections::BTreeSet<_> = (0..120).map(names).collect();
    assert_eq!(cases.len(), protocols + protocols * protocols);
}

#[test]
fn one_seed_gives_one_trace() {
    let trace_of = |plan: Plan| {
        let lines = Rc::new(RefCell::new(Vec::new()));
        let sink = lines.clone();
        suite::run(&plan, Some(Trace::new(Detail::Everything, move |line| sink.borrow_mut().push(line))));
        lines.take()
    };
    let improvised = (0..4).map(|seed| Plan::improvised(seed, None));
    for plan in (0..12).map(|seed| Plan::new(seed, None)).chain(improvised) {
        let (seed, first, second) = (plan.setup.seed, trace_of(plan.clone()), trace_of(plan));
        assert_eq!(first.iter().zip(&second).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(first.len(), second.len());
    }
    assert_ne!(trace_of(Plan::new(0, None)), trace_of(Plan::new(12, None)));
}

/// A liar alone gets the pilot's last certificate, and offers its two other sealers a rival log.
#[test]
fn the_seed_in_which_a_liar_alone_holds_a_pilots_last_certificate_passes() {
    let plan = Plan::new(515, Some(4));
    suite::run(&Plan { setup: plan.setup.clone().pinned(), ..plan }, None);
}
