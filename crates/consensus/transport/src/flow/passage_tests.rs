//! Paths that harm datagrams and nothing else.

use super::fixture::*;
use super::*;

/// How long the frames of each of so many `seconds` took at most, at 300 KB a second.
fn delays(pair: &mut Pair, seconds: usize) -> Vec<Duration> {
    pair.stream((Lane::Batches, 6_000, 1), ms(20), 50 * seconds);
    pair.run(ms(5_000));
    pair.assert_reliable_frames_arrived_once_and_in_order();
    pair.arrived.chunks(50).map(|second| second.iter().map(|frame| frame.2).max().unwrap()).collect()
}

#[test]
fn a_link_whose_datagrams_are_often_lost_or_are_rationed_carries_its_load() {
    let lossy = [0.15, 0.25, 0.4].map(|loss| Weather { loss, ..OCEAN });
    let rationed = Weather { bottleneck: Some((146e3, ms(20))), ..OCEAN };
    for (seed, weather) in lossy.into_iter().chain([rationed]).enumerate() {
        let delays = delays(&mut Pair::new(weather, seed as u64), 120);
        let late = delays.iter().filter(|delay| **delay > ms(1_000)).count();
        assert!(late < 15 && delays.iter().all(|delay| *delay < ms(3_000)), "{weather:?}: {delays:?}");
    }
}

#[test]
fn a_path_that_has_healed_is_used_again() {
    let mut pair = Pair::new(Weather { loss: 0.25, ..OCEAN }, 1);
    delays(&mut pair, 5);
    assert!(pair.ends[0].diverted_since().is_some());
    pair.weather = OCEAN;
    pair.run(ms(20_000));
    assert_eq!(pair.ends[0].diverted_since(), None);
}

#[test]
fn a_sample_shows_a_narrow_uplink_and_not_a_busy_receiver() {
    let longest = |weather| {
        let mut pair = Pair::new(weather, 1);
        let sample = |_| {
            pair.stream((Lane::Batches, 6_000, 1), ms(20), 5);
            pair.ends[0].sample().time
        };
        (0..20).map(sample).max().unwrap() - 2 * OCEAN.one_way
    };
    assert!(longest(Weather { bottleneck: Some((100e3, ms(20))), ..OCEAN }) > ms(200));
    assert!(longest(Weather { backlog: ms(60), ..OCEAN }) < ms(20));
}

#[test]
fn a_sample_counts_signals_as_flying_until_their_receipt_comes() {
    let mut pair = Pair::new(OCEAN, 1);
    pair.stream((Lane::Signals, 1_000, 20), ms(10), 1);
    assert!((20_000..24_000).contains(&pair.ends[0].sample().flying_bytes));
    pair.run(ms(300));
    assert_eq!(pair.ends[0].sample().flying_bytes, 0);
}

#[test]
fn a_full_uplink_gets_neither_copies_nor_parity() {
    let delivered = |bytes: usize, is_full| {
        let mut pair = Pair::new(Weather { loss: 0.05, ..OCEAN }, 1);
        pair.ends[0].set_uplink_full(is_full);
        pair.stream((Lane::Votes, bytes, 1), ms(50), 200);
        pair.run(ms(3000));
        pair.assert_reliable_frames_arrived_once_and_in_order();
        pair.ends[0].sample().delivered_bytes as f64 / (200 * bytes) as f64
    };
    for bytes in [500, 4_000] {
        let [full, wide] = [true, false].map(|is_full| delivered(bytes, is_full));
        assert!(full < 1.4 && wide > 1.6, "{bytes}: {full}, {wide}");
    }
}
