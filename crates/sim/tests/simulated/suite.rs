//! The quick sample of the seeded runs. `scripts/simulate.sh` runs any number.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;

use switchyard_sim::suite::{self, Plan};

use crate::fixture::*;

fn sample(seeds: Range<u64>, validators: Option<usize>) {
    for plan in seeds.map(|seed| Plan::new(seed, validators)) {
        let passed = std::panic::catch_unwind(|| suite::run(&plan, None)).is_ok();
        assert!(passed, "replay: {}", plan.replay_command());
    }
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
fn a_network_of_the_full_size_passes() {
    sample(0..1, Some(49));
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
    let trace_of = |seed| {
        let lines = Rc::new(RefCell::new(Vec::new()));
        let sink = lines.clone();
        suite::run(
            &Plan::new(seed, None),
            Some(Trace::new(Detail::Everything, move |line| sink.borrow_mut().push(line))),
        );
        lines.take()
    };
    for seed in 0..12 {
        let (first, second) = (trace_of(seed), trace_of(seed));
        assert_eq!(first.iter().zip(&second).find(|(a, b)| a != b), None, "seed {seed}");
        assert_eq!(first.len(), second.len());
    }
    assert_ne!(trace_of(0), trace_of(12));
}
