use std::collections::HashMap;

use super::*;
use crate::shape::{Bursts, Surge};

const ACCOUNTS: u32 = 2_000_000;

fn reference(seed: u64) -> Shape {
    Shape::reference(seed, 20_000.0, Duration::from_secs(5))
}

fn draw(shape: Shape, members: std::ops::Range<u16>) -> Vec<Planned> {
    let workload = Workload::new(shape, Committee::new(49), ACCOUNTS, members.map(ValidatorId).collect());
    (0..workload.slices()).flat_map(|index| workload.slice(index)).collect()
}

/// The commonest value of `key`, and its share of the transfers.
fn busiest(planned: &[Planned], key: impl Fn(&Transfer) -> u32) -> (u32, f64) {
    let mut counts = HashMap::new();
    planned.iter().for_each(|planned| *counts.entry(key(&planned.transfers[0])).or_insert(0) += 1);
    let (value, count) = counts.into_iter().max_by_key(|(_, count)| *count).unwrap();
    (value, f64::from(count) / planned.len() as f64)
}

#[track_caller]
fn assert_near(found: f64, expected: f64) {
    assert!((found / expected - 1.0).abs() < 0.05, "{found} is not near {expected}");
}

#[test]
fn members_and_accounts_follow_the_zipf_law() {
    let planned = draw(reference(1), 0..49);
    assert_near(planned.len() as f64, 100_000.0);
    assert_near(busiest(&planned, |transfer| transfer.from.0 % 49).1, 0.223);
    // The harmonic number of a member's 40,816 accounts is 11.2.
    assert_near(busiest(&planned, |transfer| transfer.from.0).1, 0.223 / 11.2);
    assert_near(busiest(&planned, |transfer| transfer.to.0).1, 0.223 / 11.2);
    assert!(planned.is_sorted_by_key(|planned| planned.due));
}

#[test]
fn the_seed_decides_who_is_busy() {
    let payer = |seed| busiest(&draw(reference(seed), 0..49), |transfer| transfer.from.0).0;
    assert_eq!(payer(1), payer(1));
    assert_ne!(payer(1), payer(2));
}

#[test]
fn machines_that_share_a_workload_send_the_whole_of_it() {
    let (first, second) = (draw(reference(1), 0..20), draw(reference(1), 20..49));
    assert!(first.iter().all(|planned| planned.transfers[0].from.0 % 49 < 20));
    let both = [first, second].concat();
    assert_near(both.len() as f64, 100_000.0);
    assert_near(busiest(&both, |transfer| transfer.from.0 % 49).1, 0.223);
}

#[test]
fn a_dominant_member_a_hot_account_and_bursts_take_their_shares() {
    let bursts = Bursts { factor: 4.0, length: Duration::from_millis(250), period: Duration::from_secs(1) };
    let shape =
        Shape { senders: Senders::Dominant(0.5), hot_share: 0.8, bursts: Some(bursts), ..reference(1) };
    let planned = draw(shape, 0..49);
    assert_near(planned.len() as f64, 175_000.0);
    assert_near(busiest(&planned, |transfer| transfer.from.0 % 49).1, 0.5);
    assert_near(busiest(&planned, |transfer| transfer.from.0).1, 0.4);
}

#[test]
fn a_retry_repeats_an_earlier_submission_and_refusals_take_their_shares() {
    let retry_after = Duration::from_secs(1);
    let mishaps = Mishaps { retried: 0.5, retry_after, overdrawn: 0.2, forged: 0.1 };
    let planned = draw(Shape { mishaps, ..reference(1) }, 0..49);
    assert!(planned.is_sorted_by_key(|planned| planned.due));
    assert!(planned.iter().all(|one| one.is_retry == (one.due != one.first_due)));
    let (firsts, retries): (Vec<_>, Vec<_>) = planned.into_iter().partition(|one| one.due == one.first_due);
    assert_near(retries.len() as f64, 40_000.0);
    assert_near(firsts.iter().filter(|first| first.forged).count() as f64, 10_000.0);
    assert_near(firsts.iter().filter(|first| first.transfers[0].amount == u64::MAX).count() as f64, 20_000.0);
    let firsts: HashMap<_, _> = firsts.into_iter().map(|first| (first.serial, first)).collect();
    for retry in retries {
        assert_eq!(firsts[&retry.serial], Planned { due: retry.due - retry_after, is_retry: false, ..retry });
    }
}

fn night() -> Shape {
    let senders = Senders::Busy { members: [3, 30].map(ValidatorId).into_iter().collect(), share: 0.8 };
    Shape { payments: Payments::Retail, reads: 40_000.0, has_mixed_reads: true, senders, ..reference(1) }
}

#[test]
fn the_night_has_its_mix_and_its_senders_when_machines_share_it() {
    let planned = [draw(night(), 0..20), draw(night(), 20..49)].concat();
    let held: Vec<_> =
        planned.iter().filter(|one| one.form == Form::Held).map(|one| &one.transfers[0]).collect();
    assert_near(held.len() as f64 / planned.len() as f64, 0.5);
    assert_near(
        planned.iter().filter(|one| one.transfers.len() == 2).count() as f64 / planned.len() as f64,
        0.05,
    );
    assert!(held.iter().all(|hold| hold.from != hold.to && (hold.from.0 % 49 < 20) == (hold.to.0 % 49 < 20)));
    let signers = planned.iter().map(|one| one.transfers[0].from).chain(held.iter().map(|hold| hold.to));
    assert_near(signers.clone().count() as f64, 100_000.0);
    for member in [3, 30] {
        assert_near(signers.clone().filter(|signer| signer.0 % 49 == member).count() as f64, 40_000.0);
    }
}

#[test]
fn lanes_share_the_nights_reads() {
    let workload = &Workload::new(night(), Committee::new(49), ACCOUNTS, (0..49).map(ValidatorId).collect());
    let of_lane = |lane| (0..workload.slices()).flat_map(move |index| workload.reads(index, lane, 3).0);
    let reads: Vec<_> = (0..3).flat_map(of_lane).collect();
    for (kind, count) in ReadKind::ALL.into_iter().zip([90_000.0, 10_000.0, 90_000.0, 10_000.0]) {
        assert_near(reads.iter().filter(|read| read.kind == kind).count() as f64, count);
    }
}

#[test]
fn a_surge_rises_evenly_and_falls_at_once() {
    let [rise, start, end] = [1, 2, 4].map(Duration::from_secs);
    let surge = Surge { span: start..end, rise, rate: 100_000.0, reads: 0.0, capacity: None };
    let planned = draw(Shape { surge: Some(surge), ..reference(1) }, 0..49);
    for (second, rate) in (0..).zip([20_000.0, 20_000.0, 60_000.0, 100_000.0, 20_000.0]) {
        assert_near(planned.iter().filter(|one| one.due.as_secs() == second).count() as f64, rate);
    }
}
