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
