use std::cell::Cell;
use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use bytes::Bytes;
use socket2::{Domain, Socket, Type};
use switchyard_transport::{Counters, Wan};
use switchyard_types::link::Lane;
use switchyard_types::link::Recipient;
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
        // Each frame takes at least a millisecond, which keeps the lane within its rate.
        let next = Instant::now() + Duration::from_millis(1);
        run_until(nodes, |_| Instant::now() >= next);
    }
    run_until(nodes, |[_, b]| b.frames.len() >= sent.len());
    assert!(std::mem::take(&mut nodes[1].frames) == sent);
}

#[test]
fn on_a_lossy_link_datagrams_overtake_tcp_and_frames_still_arrive_once_and_in_order() {
    let network = Network::new(2);
    let mut nodes = [lossy(&network, 0), network.start(1)];
    link(&mut nodes);
    for lane in [Lane::Votes, Lane::Bulk] {
        let before = nodes[1].transport.counters().bytes_rescued;
        stream_until(&mut nodes, lane, |counters| counters.bytes_rescued > before + 30_000);
    }
    assert_eq!(nodes.each_ref().map(|node| node.transport.counters().links_mirrored), [1, 0]);
    assert_eq!(nodes[1].links, [(0, true)]);
}

#[test]
fn a_clean_link_sends_no_datagram() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    stream_until(&mut nodes, Lane::Votes, |counters| counters.frames_received > 1_500);
    assert!(nodes.iter().all(|node| node.transport.counters().datagrams_received == 0));
}

#[test]
fn a_lossy_link_loses_nothing_when_the_udp_port_is_taken() {
    let network = Network::new(2);
    let taken = UdpSocket::bind(&network.peers[1]).unwrap();
    let mut nodes = [lossy(&network, 0), network.start(1)];
    link(&mut nodes);
    taken.set_nonblocking(true).unwrap();
    let (calls, call_bytes) = (Cell::new(0), 25);
    stream_until(&mut nodes, Lane::Votes, |_| {
        while let Ok(bytes) = taken.recv(&mut [0; 2_000]) {
            assert_eq!(bytes, call_bytes, "nothing but calls goes to a port that does not answer");
            calls.set(calls.get() + 1);
        }
        calls.get() >= 3
    });
}

#[test]
fn junk_from_a_peers_address_comes_after_its_vote_and_a_strangers_not_at_all() {
    const JUNK: u64 = 50;
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    let forger = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
    forger.set_reuse_port(true).unwrap();
    forger.bind(&network.peers[0].parse::<SocketAddr>().unwrap().into()).unwrap();
    for socket in [UdpSocket::bind("127.0.0.1:0").unwrap(), forger.into()] {
        for bytes in 0..JUNK as usize {
            socket.send_to(&vec![1; bytes * bytes], &network.peers[1]).unwrap();
        }
    }
    nodes[0].transport.send(Recipient::Others, Lane::Votes, &Bytes::from_static(b"vote"));
    run_until(&mut nodes, |[_, b]| b.frames == [(0, b"vote".to_vec())]);
    assert!(nodes[1].transport.counters().datagrams_received < JUNK);
    nodes[1].frames.clear();
    stream_until(&mut nodes, Lane::Votes, |counters| counters.frames_received > 100);
    assert!((1..=JUNK).contains(&nodes[1].transport.counters().datagrams_received));
}
