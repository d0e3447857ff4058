use std::collections::HashMap;

use super::*;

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
    let shape = Shape { dominant_share: Some(0.5), hot_share: 0.8, bursts: Some(bursts), ..reference(1) };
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
