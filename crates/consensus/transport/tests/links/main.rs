mod datagrams;
mod dialling;
mod fixture;
mod members;

use std::io::Read;
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use fixture::*;
use switchyard_transport::{Notice, Noticer, Options};
use switchyard_types::link::Lane;
use switchyard_types::link::Recipient;
use switchyard_types::link::handshake_bytes_max;
use switchyard_types::*;

#[test]
fn frames_of_every_size_arrive_whole_and_in_order() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    for lane in [Lane::Votes, Lane::Batches, Lane::Bulk] {
        let sizes = [1, 4_092, 16_384, lane.frame_bytes_max(), 7, lane.frame_bytes_max(), 300];
        let frame = |size| (0, (0..size).map(|byte| (byte % 251) as u8).collect::<Vec<_>>());
        let sent = sizes.map(frame);
        for (_, frame) in &sent {
            nodes[0].transport.send(Recipient::Others, lane, &frame.clone().into());
        }
        run_until(&mut nodes, |[_, b]| b.frames.len() == sent.len());
        assert!(std::mem::take(&mut nodes[1].frames) == sent);
    }
}

#[test]
fn a_small_batch_arrives_although_no_vote_comes_to_take_it() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    nodes[0].transport.send(Recipient::Others, Lane::Bulk, &Bytes::from_static(b"batch"));
    run_until(&mut nodes, |[_, b]| b.frames == [(0, b"batch".to_vec())]);
}

#[test]
fn a_restarted_peer_is_reported_down_and_then_up() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    for restarted in [0, 1] {
        nodes[1 - restarted].links.clear();
        nodes[restarted] = network.start(restarted as u16);
        link(&mut nodes);
        let peer = restarted as u16;
        assert!(nodes[1 - restarted].links.starts_with(&[(peer, false), (peer, true)]));
    }
}

#[test]
fn another_network_is_refused_by_name() {
    let network = Network::new(2);
    let epochs = EpochChain::new(&Genesis { name: "another".into(), ..network.genesis.clone() });
    let words = format!("belongs to network {}", epochs.network());
    let mut nodes = [network.start(0), Node::start(Options { epochs, ..network.options(1) })];
    run_until(&mut nodes, |[a, _]| a.fails_with(1, &words));
    assert!(nodes.iter().all(|node| node.links.is_empty()));
}

#[test]
fn one_member_cannot_pose_as_another() {
    for (impostor, words) in [(0, "refused by the peer: the key"), (1, "refused the peer: the key")] {
        let network = Network::new(3);
        let seed = |me| key_seed(if me == impostor { 2 } else { me }, 1);
        let mut nodes = [0, 1].map(|me| Node::start(Options { key_seed: seed(me), ..network.options(me) }));
        run_until(&mut nodes, |[a, _]| a.fails_with(1, words));
        assert!(nodes.iter().all(|node| node.links.is_empty()));
    }
}

#[test]
fn swapped_addresses_are_explained() {
    let network = Network::new(3);
    let mut options = network.options(0);
    options.peers.swap(1, 2);
    let mut its = network.options(2);
    its.peers.swap(0, 1);
    let mut nodes = [Node::start(options), Node::start(its)];
    run_until(&mut nodes, |[a, _]| a.fails_with(1, "given for validator 1 leads to validator 2"));
    assert!(nodes[0].links.is_empty());
}

#[test]
fn a_validator_with_only_the_genesis_reaches_peers_whose_keys_have_all_changed() {
    for laggard in [0, 1] {
        let network = Network::new(2);
        let epochs = |me| network.epochs(if me == laggard { 1 } else { 40 });
        let options = |me| Options { key_seed: key_seed(me, 40), epochs: epochs(me), ..network.options(me) };
        let mut nodes = [0, 1].map(|me| Node::start(options(me)));
        link(&mut nodes);
        nodes[0].transport.send(Recipient::Others, Lane::Votes, &Bytes::from_static(b"hello"));
        run_until(&mut nodes, |[_, b]| b.frames == [(0, b"hello".to_vec())]);
    }
}

#[test]
fn a_later_epoch_does_not_excuse_a_wrong_key() {
    let network = Network::new(2);
    let ahead = Options { key_seed: key_seed(1, 2), epochs: network.epochs(3), ..network.options(1) };
    let mut nodes =
        [Node::start(Options { key_seed: key_seed(0, 3), ..network.options(0) }), Node::start(ahead)];
    run_until(&mut nodes, |[a, _]| a.fails_with(1, "validator 1 shows is not its key in epoch 3"));
    assert!(nodes.iter().all(|node| node.links.is_empty()));
}

#[test]
fn a_replaced_key_loses_its_link() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    nodes[0].transport.pin(&network.epochs(2));
    run_until(&mut nodes, |[a, _]| a.fails_with(1, "not its key in epoch 2"));
    assert_eq!(nodes[0].links, [(1, true), (1, false)]);
}

#[test]
fn the_keys_of_a_recovery_displace_those_of_a_longer_chain_that_it_gave_up() {
    let network = Network::new(2);
    let options = |me, epochs| Options { key_seed: key_seed(me, 2), epochs, ..network.options(me) };
    let canonical = network.epochs_ended_in(Round(1 << 63), 2);
    let mut nodes = [options(0, network.epochs(3)), options(1, canonical.clone())].map(Node::start);
    run_until(&mut nodes, |[a, _]| a.fails_with(1, "not its key in epoch 3"));
    nodes[0].transport.pin(&canonical);
    assert!(nodes[0].transport.connector().check_key(ValidatorId(1), canonical.current().keys[1]).is_ok());
    link(&mut nodes);
}

#[test]
fn no_longer_chain_or_recovery_of_retired_keys_displaces_a_checkpoint() {
    let network = Network::new(2);
    let mut node = Node::start(Options { epochs: network.epochs(2).pinned(), ..network.options(0) });
    let mut takes = |chain: &EpochChain| {
        node.transport.pin(chain);
        node.transport.connector().check_key(ValidatorId(1), chain.current().keys[1]).is_ok()
    };
    for round in [Round(0), Round(1 << 63)] {
        let mut forged = network.epochs(1);
        (0..2).for_each(|_| network.end_epoch(&mut forged, round, 1, |_| {}));
        assert!(!takes(&forged));
    }
    assert!(takes(&network.epochs(3)));
}

/// Validator 1 holds a recovery with the keys of epoch 2, and shows that of `its_epoch`. Validator 0 has gone on to epoch 3.
fn returned_machine(its_epoch: u64) -> ([Node; 2], mpsc::Receiver<Notice>, EpochChain) {
    let network = Network::new(2);
    let (canonical, (arrive, notices)) = (network.epochs_ended_in(Round(1 << 63), 2), mpsc::channel());
    let nodes = [(0, network.epochs(3), 3), (1, canonical.clone(), its_epoch)].map(|(me, epochs, key)| {
        let node = Node::start(Options {
            key_seed: key_seed(me, key),
            epochs: epochs.clone(),
            ..network.options(me)
        });
        let arrive = arrive.clone();
        let noticer = Noticer {
            decision: Box::new(|_| None),
            earlier_proof: Box::new(|_| None),
            take: Box::new(move |its| drop(arrive.send(its))),
        };
        node.transport.connector().exchange_notices(&epochs, noticer);
        node
    });
    (nodes, notices, canonical)
}

#[test]
fn a_machine_that_returns_with_undone_keys_hears_of_the_recovery_without_a_link() {
    let (mut nodes, notices, canonical) = returned_machine(2);
    let notice = notices.recv_timeout(PATIENCE).expect("it never hears of the recovery");
    assert_eq!((notice.from, notice.epochs.handoffs()), (ValidatorId(1), canonical.handoffs()));
    nodes.iter_mut().for_each(Node::turn);
    assert!(nodes.iter().all(|node| node.links.is_empty()));
}

#[test]
fn a_stranger_that_shows_a_true_recovery_is_not_taken_for_its_holder() {
    let (mut nodes, notices, _) = returned_machine(7);
    run_until(&mut nodes, |[_, b]| b.fails_with(0, "not its key"));
    assert!(notices.recv_timeout(Duration::from_secs(3)).is_err());
}

#[test]
fn an_oversized_frame_ends_the_link_after_the_good_ones() {
    let network = Network::new(2);
    let (mut nodes, (_connector, links)) = ([network.start(0)], network.start_raw(1));
    let mut link = links.recv_timeout(PATIENCE).unwrap();
    write_raw(&mut link.votes, &[encode(&vec![9u8]), encode(&u32::MAX)].concat());
    run_until(&mut nodes, |[a]| a.links.contains(&(1, false)));
    assert_eq!(nodes[0].frames, [(1, vec![9])]);
}

#[test]
fn a_peer_that_falls_silent_is_reported_down_but_an_idle_one_is_not() {
    let network = Network::new(3);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    let _silent = network.start_raw(2);
    run_until(&mut nodes, |[a, _]| a.links.contains(&(2, false)));
    assert!(!nodes[0].links.contains(&(1, false)));
}

#[test]
fn a_link_outlasts_a_freeze_of_both_its_ends() {
    let network = Network::new(2);
    let mut nodes = [network.start(0), network.start(1)];
    link(&mut nodes);
    let linked = Instant::now();
    run_until(&mut nodes, |_| linked.elapsed() > Duration::from_millis(600));
    nodes.iter_mut().for_each(|node| node.links.clear());
    std::thread::sleep(Duration::from_millis(3_500));
    let thawed = Instant::now();
    run_until(&mut nodes, |_| thawed.elapsed() > Duration::from_millis(1_500));
    assert!(nodes.iter().all(|node| node.links.is_empty()));
}

#[test]
fn a_peer_that_never_reads_fills_only_its_share_and_leaves_room_for_votes() {
    let network = Network::new(2);
    let (mut nodes, _deaf) = ([network.start(0)], network.start_raw(1));
    run_until(&mut nodes, |[a]| a.is_linked(1));
    let [Node { transport, .. }] = &mut nodes;
    let frame = Bytes::from(vec![0; 100_000]);
    while transport.counters().frames_dropped == 0 {
        transport.send(Recipient::Others, Lane::Bulk, &frame);
        transport.flush();
    }
    transport.send(Recipient::Others, Lane::Votes, &frame.slice(..Lane::Votes.frame_bytes_max()));
    assert_eq!(transport.counters().frames_dropped, 1);
    let [_, (_, outbound), _] = transport.buffered_bytes();
    assert!((OUTBOUND_BYTES_PER_PEER / 2..=OUTBOUND_BYTES_PER_PEER).contains(&outbound));
}

#[test]
fn a_peer_on_a_slow_uplink_keeps_its_link_while_either_connection_moves() {
    let network = Network::new(2);
    let (mut nodes, (_connector, links)) = ([network.start(0)], network.start_raw(1));
    let mut link = links.recv_timeout(PATIENCE).unwrap();
    let frame = Bytes::from(vec![0; 100_000]);
    // It reads 50 KB a second, and says nothing on the urgent connection.
    for _ in 0..130 {
        (0..50).for_each(|_| nodes[0].transport.send(Recipient::Others, Lane::Bulk, &frame));
        let next = Instant::now() + Duration::from_millis(100);
        run_until(&mut nodes, |_| Instant::now() >= next);
        assert!(!nodes[0].links.contains(&(1, false)));
        write_raw(&mut link.bulk, &[0; 4]);
        if nodes[0].transport.counters().frames_dropped > 0 {
            link.bulk.socket.read_exact(&mut [0; 5_000]).unwrap();
        }
    }
    assert!(nodes[0].transport.counters().frames_dropped > 0);
}

#[test]
fn a_vote_overtakes_another_peers_backlog() {
    const BACKLOG: usize = 10_000;
    let network = Network::new(3);
    let (mut nodes, raw) = ([network.start(2)], [network.start_raw(0), network.start_raw(1)]);
    run_until(&mut nodes, |[c]| c.is_linked(0) && c.is_linked(1));
    let [mut flooder, mut honest] =
        raw.each_ref().map(|(_, links)| links.iter().find(|link| link.peer.0 == 2).unwrap());
    write_raw(&mut flooder.votes, &encode(&vec![0u8]).repeat(BACKLOG));
    write_raw(&mut honest.votes, &encode(&vec![1u8]));
    run_until(&mut nodes, |[c]| c.frames.len() == BACKLOG + 1);
    let place = nodes[0].frames.iter().position(|(from, _)| *from == 1).unwrap();
    assert!(place < BACKLOG / 2, "the vote waited for {place} frames");
}

#[test]
fn idle_strangers_stay_within_their_budget_and_keep_nobody_out() {
    let network = Network::new(2);
    let server = network.start(1);
    let _idle: Vec<_> = (0..300).map(|_| TcpStream::connect(&network.peers[1]).unwrap()).collect();
    let mut nodes = [network.start(0), server];
    run_until(&mut nodes, |[_, b]| {
        assert!(
            b.transport.connector().handshake_bytes()
                <= handshake_bytes_max(switchyard_types::Committee::new(2))
        );
        b.is_linked(0)
    });
}

#[test]
fn a_link_uses_bbr_whatever_the_systems_default_if_the_system_has_it() {
    let network = Network::new(2);
    let options = network.options(1);
    let listener = socket2::SockRef::from(&options.listener);
    let has_bbr = listener.set_tcp_congestion(b"bbr").is_ok();
    listener.set_tcp_congestion(b"reno").unwrap();
    let (arrive, links) = std::sync::mpsc::channel();
    let _server =
        switchyard_transport::Connector::start(options, move |link| drop(arrive.send(link))).unwrap();
    let _client = network.start_raw(0);
    let link = links.recv_timeout(PATIENCE).unwrap();
    for connection in [link.votes, link.bulk] {
        let chosen = socket2::SockRef::from(&connection.socket).tcp_congestion().unwrap();
        assert_eq!(chosen.starts_with(b"bbr"), has_bbr);
    }
}
