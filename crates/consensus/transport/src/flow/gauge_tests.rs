//! Paths that silently drop large datagrams.

use super::fixture::*;
use super::*;

fn narrow(datagram_bytes_max: usize) -> Weather {
    Weather { datagram_bytes_max, ..OCEAN }
}

fn load(pair: &mut Pair, lane: Lane, seconds: usize) {
    for _ in 0..100 * seconds {
        pair.send(Lane::Signals, 100);
        pair.stream((lane, 1_400, 2), ms(10), 1);
    }
}

#[track_caller]
fn assert_all_arrived_from(pair: &mut Pair, first: usize) {
    pair.run(ms(1_000));
    assert_eq!(pair.arrived.iter().filter(|frame| frame.1 >= first).count(), pair.sent.len() - first);
    pair.assert_reliable_frames_arrived_once_and_in_order();
}

#[test]
fn a_new_link_finds_the_size_to_the_byte() {
    for ceiling in [DATAGRAM_BYTES, 8_960, DATAGRAM_BYTES_MAX] {
        for bytes in [DATAGRAM_BYTES_MIN, 548, 1_232, 1_392, ceiling - 1, ceiling] {
            let mut pair = Pair::with_ceiling(ceiling, narrow(bytes), 1);
            pair.run(ms(7_000));
            assert_eq!(pair.ends.each_ref().map(Flow::datagram_bytes), [Some(bytes); 2]);
            assert_eq!(pair.ends[0].safe_bytes(pair.now), (bytes < ceiling).then_some(bytes));
        }
    }
}

#[test]
fn a_busy_link_follows_the_size_down_and_up_and_loses_nothing_after_two_seconds() {
    for lane in [Lane::Shards, Lane::Batches, Lane::Signals] {
        let mut pair = Pair::new(OCEAN, 7);
        for (bytes, seconds) in [(1_000, 5), (600, 5), (1_252, 35), (DATAGRAM_BYTES, 35)] {
            pair.weather = narrow(bytes);
            load(&mut pair, lane, 2);
            let (first, by_tcp) = (pair.sent.len(), pair.bytes_by_tcp);
            load(&mut pair, lane, seconds);
            assert_all_arrived_from(&mut pair, first);
            assert_eq!((pair.ends[0].datagram_bytes(), pair.bytes_by_tcp), (Some(bytes), by_tcp), "{lane:?}");
        }
    }
}

#[test]
fn loss_that_came_of_the_size_leaves_the_rate_as_it_was() {
    let mut pair = Pair::new(OCEAN, 1);
    pair.weather = narrow(1_252);
    load(&mut pair, Lane::Shards, 2);
    assert!(pair.ends[0].narrowed().is_some() && !pair.ends[0].congestion.is_congested());
}

#[test]
fn one_lost_signal_is_enough_to_show_that_the_path_has_narrowed() {
    let mut pair = Pair::new(OCEAN, 1);
    pair.weather = narrow(1_000);
    for _ in 0..3 {
        pair.send(Lane::Signals, 1_200);
        pair.stream((Lane::Signals, 100, 1), ms(100), 15);
    }
    // The first two signals shared the datagram that was lost.
    assert_all_arrived_from(&mut pair, 2);
}

#[test]
fn neither_random_loss_nor_a_full_uplink_nor_a_cut_lowers_the_size() {
    let full = Weather { bottleneck: Some((200e3, ms(20))), ..OCEAN };
    for weather in [Weather { loss: 0.05, jitter: ms(5), ..OCEAN }, full, narrow(0)] {
        let mut pair = Pair::new(OCEAN, 1);
        pair.weather = weather;
        load(&mut pair, Lane::Shards, 60);
        pair.weather = OCEAN;
        load(&mut pair, Lane::Shards, 3);
        assert_eq!(pair.ends[0].narrowed(), None, "{weather:?}");
    }
}

#[test]
fn probes_are_few_and_their_loss_brings_no_parity() {
    for (weather, datagrams_max) in [(OCEAN, 0), (narrow(1_252), 50)] {
        let mut pair = Pair::new(weather, 1);
        load(&mut pair, Lane::Batches, 40);
        pair.run(ms(3_000));
        pair.datagrams = [0; 2];
        pair.run(ms(60_000));
        assert!(pair.datagrams[0] <= datagrams_max, "{:?}", pair.datagrams);
        assert_eq!(pair.ends[0].congestion.loss(), 0.0);
    }
}
