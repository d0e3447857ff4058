use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use bytes::Bytes;
use socket2::{Domain, Socket, Type};
use switchyard_transport::{Counters, Wan};
use switchyard_types::link::{Lane, Recipient, SHARD_FRAME_BYTES};
use switchyard_types::*;

use crate::fixture::*;

fn lossy(network: &Network, me: u16) -> Node {
    let wan = Wan::parse("regions = ['a']\nround_trip_ms = [[20]]\nloss_percent = 3").unwrap();
    Node::start_on(network.options(me), Some(wan))
}

/// Sends numbered frames from the first node until the second's counters say `enough`, and checks what arrived.
fn stream_until(nodes: &mut [Node; 2], lane: Lane, enough: impl Fn(&Counters) -> bool) {
    let (start, mut sent) = (Instant::now(), Vec::new());
    while !enough(&nodes[1].transport.counters()) {
        assert!(start.elapsed() < PATIENCE, "the condition never held");
        let frame = sent.len().to_le_bytes().repeat(if sent.len() % 50 == 0 { 400 } else { 1 });
        nodes[0].transport.send(Recipient::One(ValidatorId(1)), lane, &Bytes::from(frame.clone()));
        sent.push((0, frame));
        let next = Instant::now() + Duration::from_millis(1);
        run_until(nodes, |_| Instant::now() >= next);
    }
    run_until(nodes, |[_, b]| b.frames.len() >= sent.len());
    assert!(std::mem::take(&mut nodes[1].frames) == sent);
}

/// Waits until the first node's frames travel as datagrams.
fn open_passage(nodes: &mut [Node; 2]) {
    link(nodes);
    stream_until(nodes, Lane::Votes, |counters| counters.datagrams_received > 50);
}

#[test]
fn on_a_lossy_link_parity_mends_frames_and_they_arrive_once_and_in_order() {
    let network = Network::new(2);
    let mut nodes = [lossy(&network, 0), network.start(1)];
    link(&mut nodes);
    for lane in [Lane::Votes, Lane::Batches] {
        let before = nodes[1].transport.counters().segments_mended;
        stream_until(&mut nodes, lane, |counters| counters.segments_mended > before + 2);
    }
    assert_eq!(nodes[1].links, [(0, true)]);
}

#[test]
fn the_emulated_network_really_loses_shards() {
    let network = Network::new(2);
    let mut nodes = [lossy(&network, 0), network.start(1)];
    open_passage(&mut nodes);
    for _ in 0..1_000 {
        nodes[0].transport.send(Recipient::Others, Lane::Shards, &vec![1; SHARD_FRAME_BYTES].into());
    }
    let end = Instant::now() + Duration::from_secs(1);
    run_until(&mut nodes, |_| Instant::now() >= end);
    assert!((800..1_000).contains(&nodes[1].frames.len()), "{} arrived", nodes[1].frames.len());
}

#[test]
fn signals_of_any_size_and_shards_share_datagrams() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    open_passage(&mut nodes);
    let before = nodes[0].transport.counters().datagrams_sent;
    let shards = [(Lane::Shards, SHARD_FRAME_BYTES); 60];
    let frames =
        [&[(Lane::Signals, Lane::Signals.frame_bytes_max()), (Lane::Signals, 1)], &shards[..]].concat();
    for &(lane, bytes) in &frames {
        nodes[0].transport.send(Recipient::Others, lane, &vec![1; bytes].into());
    }
    run_until(&mut nodes, |[_, b]| b.frames.len() == frames.len());
    let arrived = |bytes| nodes[1].frames.iter().filter(|(_, frame)| *frame == vec![1; bytes]).count();
    assert_eq!([Lane::Signals.frame_bytes_max(), 1, SHARD_FRAME_BYTES].map(arrived), [1, 1, 60]);
    assert!((6..20).contains(&(nodes[0].transport.counters().datagrams_sent - before)));
}

#[test]
fn every_lane_goes_by_tcp_when_the_udp_port_is_taken_and_the_counters_say_so() {
    let network = Network::new(2);
    let _taken = UdpSocket::bind(&network.peers[1]).unwrap();
    let mut nodes = [lossy(&network, 0), network.start(1)];
    link(&mut nodes);
    for lane in Lane::ALL {
        let frame = vec![lane as u8; lane.frame_bytes_max()];
        nodes[0].transport.send(Recipient::Others, lane, &frame.clone().into());
        run_until(&mut nodes, |[_, b]| !b.frames.is_empty());
        assert!(std::mem::take(&mut nodes[1].frames) == [(0, frame)]);
    }
    run_until(&mut nodes, |nodes| nodes.iter().all(|node| node.transport.counters().without_udp.len() == 1));
    assert_eq!(nodes[1].links, [(0, true)]);
}

/// A socket with the address of that validator.
fn forger(network: &Network, validator: usize) -> UdpSocket {
    let forger = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    forger.set_reuse_port(true).unwrap();
    forger.bind(&network.peers[validator].parse::<SocketAddr>().unwrap().into()).unwrap();
    forger.into()
}

#[test]
fn junk_from_one_peers_address_comes_after_anothers_vote() {
    const JUNK: u64 = 50;
    const JUNK_BYTES: u64 = 1_000;
    let network = Network::new(3);
    let mut nodes = [network.start(0), network.start(1), network.start(2)];
    run_until(&mut nodes, |[_, voter, receiver]| {
        voter.is_linked(2) && receiver.is_linked(0) && receiver.is_linked(1)
    });
    let (forger, before) = (forger(&network, 0), nodes[2].transport.counters().bytes_received);
    let read = |receiver: &Node| receiver.transport.counters().bytes_received - before;
    (0..JUNK).for_each(|_| _ = forger.send_to(&[1; JUNK_BYTES as usize], &network.peers[2]).unwrap());
    nodes[1].transport.send(Recipient::One(ValidatorId(2)), Lane::Votes, &Bytes::from_static(b"vote"));
    run_until(&mut nodes, |[.., receiver]| receiver.frames == [(1, b"vote".to_vec())]);
    assert!(read(&nodes[2]) < JUNK * JUNK_BYTES);
    run_until(&mut nodes, |[.., receiver]| read(receiver) >= JUNK * JUNK_BYTES);
}

#[test]
fn junk_from_a_peers_address_does_no_harm_and_a_strangers_is_not_read() {
    const JUNK_BYTES: usize = 20_000;
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    open_passage(&mut nodes);
    let before = nodes[1].transport.counters().bytes_received;
    for socket in [UdpSocket::bind("127.0.0.1:0").unwrap(), forger(&network, 0)] {
        for bytes in (0..50).chain([JUNK_BYTES]) {
            socket.send_to(&vec![1; bytes], &network.peers[1]).unwrap();
        }
    }
    nodes[0].transport.send(Recipient::Others, Lane::Votes, &Bytes::from_static(b"vote"));
    run_until(&mut nodes, |[_, b]| b.frames == [(0, b"vote".to_vec())]);
    let read = (nodes[1].transport.counters().bytes_received - before) as usize;
    assert!((JUNK_BYTES..2 * JUNK_BYTES).contains(&read), "{read} bytes were read");
    assert_eq!(nodes[1].links, [(0, true)]);
}
