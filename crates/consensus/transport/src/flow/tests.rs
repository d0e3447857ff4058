use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;
use switchyard_types::link::SHARD_FRAME_BYTES;

use super::fixture::*;
use super::packet::Group;
use super::*;

const fn shards(count: usize) -> (Lane, usize, usize) {
    (Lane::Shards, SHARD_FRAME_BYTES, count)
}

fn slowest(pair: &Pair) -> Duration {
    pair.arrived.iter().map(|frame| frame.2).max().unwrap()
}

#[test]
fn items_keep_their_layout() {
    let (lane, mut packet) = (Reliable::Batches, Packet::default());
    let receipt = Receipt { end: 1, stamp: 2, unread_us: 3, held_us: 4, datagrams: 5, bytes: 6, largest: 7 };
    for (head, expected) in [
        (Head::Frame, "00"),
        (Head::Part { frame: 1, index: 2, count: 3 }, "01 01000000 02 03"),
        (Head::Segment { lane, number: 2, place: 3, is_last: true }, "02 01 0200000000000000 03 01"),
        (
            Head::Parity { lane, group: Group { first: 2, count: 3, spares: 4 }, index: 5 },
            "03 01 0200000000000000 03 04 05",
        ),
        (Head::Ack { lane, next: 2 }, "04 01 0200000000000000"),
        (Head::Receipt(receipt), "05 0100000000000000 02000000 03000000 04000000 05000000 06000000 0700"),
        (Head::Call, "06"),
    ] {
        packet.begin(100);
        packet.put(head, &[0xab]);
        assert_eq!(hex::encode(&packet.bytes), expected.replace(' ', "") + "0100ab");
        assert_eq!(take_item(&mut &packet.bytes[..]).unwrap(), (head, &[0xab][..]));
    }
    assert_eq!(hex::encode(packet::whole(lane, 2, &[0xab])), "07010200000000000000ab");
}

#[test]
fn parity_beyond_what_an_honest_sender_makes_ends_the_link() {
    let takes = |count, spares, index, shard_bytes| {
        let (now, mut packet) = (Instant::now(), Packet::default());
        packet.begin(usize::MAX);
        packet.bytes.extend([0; STAMP_BYTES]);
        let group = Group { first: 0, count, spares };
        packet.put(Head::Parity { lane: Reliable::Votes, group, index }, &vec![0; shard_bytes]);
        let mut flow = Flow::new(now, DATAGRAM_BYTES, Committee::new(2));
        flow.take_datagram(now, (0, &packet.bytes), ms(0), 1 << 20, &mut |_| {}).is_ok()
    };
    let most = parity::spares(32, 1.0) as u8;
    assert!(takes(32, most, most - 1, DATAGRAM_BYTES_MAX));
    for (count, spares, index, shard_bytes) in
        [(33, 1, 0, 2), (2, most + 1, 0, 2), (2, 1, 1, 2), (2, 1, 0, 60_000)]
    {
        assert!(!takes(count, spares, index, shard_bytes), "{count} {spares} {index} {shard_bytes}");
    }
}

#[test]
fn an_origins_batches_are_hardly_ever_held_up_and_take_few_packets() {
    const BATCHES: usize = 20_000;
    for (bytes, loss, packets_max) in [
        (300, 0.0, 1.01),
        (300, 0.01, 1.05),
        (300, 0.05, 1.1),
        (1_200, 0.0, 1.02),
        (1_200, 0.01, 1.6),
        (1_200, 0.05, 2.0),
    ] {
        let mut pair = Pair::new(Weather { loss, ..OCEAN }, 1);
        pair.stream((Lane::Batches, bytes, 1), ms(4), BATCHES);
        pair.run(ms(1_000));
        pair.assert_reliable_frames_arrived_once_and_in_order();
        let held_up = pair.arrived.iter().filter(|frame| frame.2 > OCEAN.one_way + ms(50)).count();
        let [packets, answers] = pair.datagrams.map(|count| count as f64 / BATCHES as f64);
        println!("{bytes} B, loss {loss}: {held_up} held up, {packets} packets, {answers} answers");
        assert!(held_up < BATCHES / 100 && packets < packets_max && answers < 0.15);
        assert_eq!(pair.bytes_by_tcp, 0);
    }
}

#[test]
fn neither_idleness_nor_random_loss_slows_a_burst() {
    for loss in [0.0, 0.01, 0.05] {
        let mut pair = Pair::new(Weather { loss, ..OCEAN }, 2);
        pair.stream(shards(20), ms(10), 1_000);
        pair.run(ms(5_000));
        pair.stream(shards(1_000), ms(1_000), 1);
        assert!(slowest(&pair) < OCEAN.one_way + ms(50), "{:?}", slowest(&pair));
        assert!(pair.arrived.len() as f64 >= pair.sent.len() as f64 * (1.0 - 1.2 * loss));
    }
}

#[test]
fn a_signal_overtakes_a_burst() {
    let mut pair = Pair::new(OCEAN, 3);
    (0..20).for_each(|_| pair.send(Lane::Batches, 100_000));
    pair.stream(shards(1_000), ms(10), 1);
    pair.stream((Lane::Signals, 100, 1), ms(500), 1);
    assert_eq!(pair.arrived.iter().find(|frame| frame.0 == Lane::Signals).unwrap().2, OCEAN.one_way);
    assert_eq!(pair.arrived.len(), pair.sent.len());
}

#[test]
fn a_bottleneck_of_twice_the_load_costs_nothing_at_one_percent_loss() {
    let mut pair = Pair::new(Weather { loss: 0.01, bottleneck: Some((2.9e6, ms(50))), ..OCEAN }, 4);
    pair.stream(shards(10), ms(10), 2_000);
    assert!(slowest(&pair) < OCEAN.one_way + ms(10));
}

#[test]
fn overload_neither_collapses_nor_fills_a_bottleneck_and_is_forgotten_in_ten_seconds() {
    for queue_max in [ms(20), ms(100), ms(1_000)] {
        let mut pair = Pair::new(Weather { bottleneck: Some((1e6, queue_max)), ..OCEAN }, 5);
        pair.stream(shards(30), ms(10), 500);
        (pair.arrived, pair.datagrams, pair.bottleneck_idle) = Default::default();
        pair.stream(shards(30), ms(10), 2_000);
        let used = (pair.arrived.len() * SHARD_FRAME_BYTES) as f64 / 20e6;
        let (passed, idle) = (pair.arrived.len() as f64 / pair.datagrams[0] as f64, pair.bottleneck_idle);
        println!("queue {queue_max:?}: {used} used, {passed} passed, idle {idle:?}");
        assert!(used > 0.7 && passed > 0.85 && idle > ms(1_000));
        pair.weather = OCEAN;
        pair.stream(shards(1), ms(10), 1_000);
        pair.arrived.clear();
        pair.stream(shards(1_000), ms(1_000), 1);
        assert!(slowest(&pair) < OCEAN.one_way + ms(50));
    }
}

#[test]
fn bursts_learn_a_bottleneck_and_then_take_about_its_time() {
    let mut pair = Pair::new(Weather { loss: 0.01, bottleneck: Some((6e6, ms(50))), ..OCEAN }, 8);
    pair.stream((Lane::Batches, 128_000, 8), ms(1_000), 30);
    pair.assert_reliable_frames_arrived_once_and_in_order();
    let mean = pair.arrived.iter().map(|frame| frame.2).sum::<Duration>() / pair.arrived.len() as u32;
    let bytes = pair.datagrams[0] * DATAGRAM_BYTES;
    println!("mean {mean:?}, {bytes} bytes, {} by TCP", pair.bytes_by_tcp);
    assert!(mean < OCEAN.one_way + ms(250) && bytes < 30 * 1_400_000);
}

/// Goes through the spells again and again, with ten times the traffic in every fifth turn, and returns the longest
/// that a batch took. While the path's delay stays the same, the link must never lower its rate. Where that delay drops, datagrams
/// overtake others, which count as lost until they come.
fn slowest_in_spells(spells: &[(Weather, usize)]) -> Duration {
    let mut pair = Pair::new(spells[0].0, 9);
    let may_reorder = spells.iter().any(|(weather, _)| weather.one_way != spells[0].0.one_way);
    for turn in 1..=20 {
        for &(weather, milliseconds) in spells {
            pair.weather = weather;
            for _ in 0..milliseconds / 10 {
                pair.stream((Lane::Batches, 1_200, if turn % 5 == 0 { 30 } else { 3 }), ms(10), 1);
                assert!(
                    may_reorder || !pair.ends[0].congestion.is_congested(),
                    "the rate fell in turn {turn}"
                );
            }
        }
    }
    pair.weather = spells[0].0;
    pair.run(ms(60_000));
    pair.assert_reliable_frames_arrived_once_and_in_order();
    println!("slowest {:?}, {} bytes by TCP", slowest(&pair), pair.bytes_by_tcp);
    slowest(&pair)
}

/// On the longest path, about one seed in 25 exceeds the limit without any cut of the rate. See `journal/bugs/a-resend-between-busy-processors.md`.
#[test]
fn waiting_for_a_processor_is_not_taken_for_congestion() {
    for (loss, one_way) in [(0.0, ms(1)), (0.01, ms(10)), (0.01, ms(75))] {
        let calm = Weather { loss, one_way, ..OCEAN };
        let busy = Weather { absence_max: ms(100), ..calm };
        assert!(slowest_in_spells(&[(calm, 300), (busy, 700)]) < one_way + ms(500));
    }
}

#[test]
fn a_backlog_in_the_sockets_is_not_taken_for_congestion() {
    let behind = |backlog| Weather { backlog: ms(backlog), ..OCEAN };
    let spells = [(OCEAN, 300), (behind(70), 300), (behind(140), 300), (behind(200), 1_000)];
    assert!(slowest_in_spells(&spells) < OCEAN.one_way + ms(250));
}

#[test]
fn a_long_delay_on_the_path_is_not_taken_for_congestion_while_the_sockets_add_more() {
    let starved =
        |step: u64| Weather { one_way: OCEAN.one_way + ms(15 * step), backlog: ms(35 * step), ..OCEAN };
    let spells = Vec::from_iter((0..=10).map(|step| (starved(step), if step == 10 { 1_500 } else { 150 })));
    assert!(slowest_in_spells(&spells) < OCEAN.one_way + ms(550));
}

#[test]
fn spells_of_delay_on_the_path_are_not_taken_for_congestion() {
    let slow = Weather { one_way: OCEAN.one_way + ms(50), ..OCEAN };
    assert!(slowest_in_spells(&[(OCEAN, 300), (slow, 700)]) < slow.one_way + ms(50));
}

#[test]
fn a_link_uses_a_path_with_a_deep_queue_and_keeps_it_short_on_a_busy_processor_too() {
    for absence_max in [ms(0), ms(30)] {
        let mut pair = Pair::new(Weather { bottleneck: Some((1e6, ms(5_000))), absence_max, ..OCEAN }, 10);
        pair.stream(shards(15), ms(10), 1_000);
        let first = slowest(&pair);
        (pair.arrived, pair.bottleneck_idle) = Default::default();
        for _ in 0..2_000 {
            pair.send(Lane::Signals, 100);
            pair.stream(shards(15), ms(10), 1);
        }
        pair.arrived.retain(|frame| frame.0 == Lane::Signals);
        let (signal, used) = (slowest(&pair), 1.0 - pair.bottleneck_idle.div_duration_f64(ms(20_000)));
        println!(
            "absence {absence_max:?}: {first:?} at first, then {used} used and signals within {signal:?}"
        );
        assert!(first < ms(2_000) && used > 0.85 && signal < OCEAN.one_way + ms(350));
    }
}

#[test]
fn a_longer_route_is_not_taken_for_congestion() {
    let mut pair = Pair::new(Weather { one_way: ms(1), ..OCEAN }, 6);
    pair.stream(shards(10), ms(10), 100);
    pair.weather = OCEAN;
    pair.stream(shards(10), ms(10), 500);
    pair.arrived.clear();
    pair.stream(shards(10), ms(10), 500);
    assert!(slowest(&pair) < OCEAN.one_way + ms(5));
}

#[test]
fn frames_go_by_tcp_while_all_datagrams_or_those_of_the_least_size_are_lost() {
    for (datagram_bytes_max, lane, patience) in
        [(0, Lane::Shards, 1), (500, Lane::Shards, 2), (500, Lane::Batches, 2)]
    {
        let mut pair = Pair::new(OCEAN, 7);
        let run = |pair: &mut Pair, seconds: usize| {
            for _ in 0..100 * seconds {
                pair.send(Lane::Signals, 100);
                pair.stream((lane, 1_400, 2), ms(10), 1);
            }
        };
        pair.weather.datagram_bytes_max = datagram_bytes_max;
        run(&mut pair, patience);
        let (since, first) = (pair.ends[0].diverted_since().unwrap(), pair.sent.len());
        run(&mut pair, 5);
        assert_eq!(pair.ends[0].diverted_since(), Some(since));
        pair.weather = OCEAN;
        run(&mut pair, 3);
        pair.run(ms(1_000));
        assert_eq!(pair.ends[0].diverted_since(), None);
        assert_eq!(pair.arrived.iter().filter(|frame| frame.1 >= first).count(), pair.sent.len() - first);
        pair.assert_reliable_frames_arrived_once_and_in_order();
    }
}

fn weather() -> impl Strategy<Value = Weather> {
    let (losses, sizes) = (select(&[0.0, 0.05, 0.3, 1.0]), select(&[usize::MAX, usize::MAX, 700]));
    let rooms = select(&[0, 20_000, 1 << 20, 1 << 20]);
    (0..100u64, 0..20u64, losses, sizes, rooms).prop_map(
        |(one_way, jitter, loss, datagram_bytes_max, held_bytes_max)| Weather {
            one_way: ms(one_way),
            jitter: ms(jitter),
            loss,
            datagram_bytes_max,
            held_bytes_max,
            ..OCEAN
        },
    )
}

/// Mostly items that decode, with numbers near those in use.
fn hostile_item() -> impl Strategy<Value = Vec<u8>> {
    let (lane, number, small) = (
        select(&Reliable::ALL),
        prop_oneof![9 => 0..12u64, 1 => u64::MAX - 3..],
        prop_oneof![9 => 0..4u8, 1 => any::<u8>()],
    );
    let payload = prop_oneof![vec(0..3u8, 0..7), vec(any::<u8>(), 0..2_000)];
    (0..40, lane, number, [small.clone(), small.clone(), small], any::<[u32; 5]>(), payload).prop_map(
        |(kind, lane, number, [a, b, c], [stamp, unread_us, held_us, datagrams, bytes], payload)| {
            let mut packet = Packet::default();
            packet.begin(DATAGRAM_BYTES_MAX);
            let head = match kind {
                0 => return payload,
                1..4 => return packet::whole(lane, number, &payload).into(),
                4..8 => Head::Part { frame: a.into(), index: b, count: c },
                8..20 => Head::Segment { lane, number, place: a, is_last: b == 0 },
                20..28 => {
                    Head::Parity { lane, group: Group { first: number, count: a, spares: b }, index: c }
                }
                28..33 => Head::Ack { lane, next: number },
                33..39 => Head::Receipt(Receipt {
                    end: number,
                    stamp,
                    unread_us,
                    held_us,
                    datagrams,
                    bytes,
                    largest: bytes as u16 % 2_000,
                }),
                _ => Head::Call,
            };
            packet.put(head, &payload);
            packet.bytes
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn reliable_frames_arrive_once_and_in_order_whatever_befalls_datagrams(
        spells in vec((weather(), vec((select(&Lane::ALL[..4]), prop_oneof![8..3_000usize, 8..96_000usize], 0..60u64), 0..20)), 1..6),
        seed: u64,
    ) {
        let mut pair = Pair::new(OCEAN, seed);
        for (weather, frames) in spells {
            pair.weather = weather;
            for (lane, bytes, pause) in frames {
                pair.stream((lane, bytes.min(lane.frame_bytes_max()), 1), ms(pause), 1);
            }
        }
        pair.run(ms(20_000));
        pair.assert_reliable_frames_arrived_once_and_in_order();
        (0..2).for_each(|_| pair.ends[1].tidy());
        prop_assert_eq!((pair.ends[0].outbound_bytes(), pair.ends[1].held_bytes()), (0, 0));
    }

    #[test]
    fn no_packet_panics_or_takes_more_than_its_room(packets in vec((hostile_item(), any::<bool>(), 0..200u64), 0..300)) {
        const ROOM: usize = 10_000;
        let mut now = Instant::now();
        let (mut flow, mut frame, mut body) = (Flow::new(now, DATAGRAM_BYTES, Committee::new(2)), Vec::new(), Packet::default());
        for (number, (items, by_tcp, pause)) in (0..).zip(packets) {
            now += ms(pause);
            flow.push(now, Lane::ALL[number as usize % 4], &vec![0; 1_000].into());
            // An error would end the link. Going on reaches more states.
            if by_tcp {
                flow.take_packet(now, &items).ok();
            } else {
                flow.take_datagram(now, (number, &[&[0; 4], &items[..]].concat()), ms(pause), ROOM, &mut |_| {}).ok();
            }
            while flow.has_work() {
                flow.work(now, &mut frame).ok();
            }
            for class in [Class::Urgent, Class::Heavy] {
                while flow.next_datagram(now, class, &mut body).is_some() || flow.divert(now, class, false).is_some() {}
            }
            prop_assert!(flow.held_bytes() <= ROOM);
        }
    }
}
