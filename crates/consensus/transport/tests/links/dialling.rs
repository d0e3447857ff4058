//! Finding a peer by its name, or at an address that has changed. No test asks a real name server.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use switchyard_transport::{Connector, Link, Options};
use switchyard_types::ValidatorId;

use crate::fixture::*;

/// An address at which connections are taken and never answered.
fn silent() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// Validator 0, which knows validator 1 by a name and which cannot be dialled itself.
fn dialler(
    network: &Network,
    resolve: impl Fn() -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
) -> (Connector, mpsc::Receiver<Link>) {
    let mut options = Options { listener: silent().0, ..network.options(0) };
    options.peers[1] = "peer.invalid:7400".into();
    let (arrive, links) = mpsc::channel();
    let connector =
        Connector::start_with(options, Arc::new(move |_| resolve()), move |link| drop(arrive.send(link)));
    (connector.unwrap(), links)
}

#[test]
fn a_slow_look_up_brings_a_link_and_one_that_hangs_delays_no_later_link() {
    let network = Network::new(2);
    let (address, asked) = (network.peers[1].parse().unwrap(), Arc::new(AtomicUsize::new(0)));
    let count = asked.clone();
    let (_connector, links) = dialler(&network, move || {
        let is_first = count.fetch_add(1, Relaxed) == 0;
        std::thread::sleep(if is_first { Duration::from_secs(5) } else { 2 * PATIENCE });
        Ok(vec![address])
    });
    let (_peer, theirs) = network.start_raw(1);
    let mut later_links = 0;
    while later_links < 3 {
        drop((links.recv_timeout(PATIENCE).unwrap(), theirs.try_iter().count()));
        later_links += usize::from(asked.load(Relaxed) > 1);
    }
    assert_eq!(asked.load(Relaxed), 2);
}

#[test]
fn a_name_that_is_not_found_is_not_blamed_on_the_peer() {
    let network = Network::new(2);
    let (connector, _links) = dialler(&network, || Err(io::Error::other("no such name")));
    run_until(&mut [], |[]| connector.failure(ValidatorId(1)).is_some());
    assert_eq!(
        connector.failure(ValidatorId(1)).unwrap(),
        "this machine cannot look up peer.invalid:7400: no such name"
    );
}

#[test]
fn the_peer_is_found_behind_addresses_that_are_silent_or_another_validators() {
    let (network, stranger, (_listener, mute)) = (Network::new(2), Network::new(3), silent());
    let addresses = vec![mute, stranger.peers[1].parse().unwrap(), network.peers[1].parse().unwrap()];
    let (_connector, links) = dialler(&network, move || Ok(addresses.clone()));
    let _running = (stranger.start_raw(1), network.start_raw(1));
    assert_eq!(links.recv_timeout(PATIENCE).unwrap().peer, ValidatorId(1));
}

#[test]
fn either_validator_can_move_without_the_other_being_told() {
    for moved in [0, 1] {
        let network = Network::new(2);
        let options = |me| match network.options(me) {
            options if me == moved => Options { listener: silent().0, ..options },
            options => options,
        };
        link(&mut [0, 1].map(|me| Node::start(options(me))));
    }
}

#[test]
fn a_new_address_is_dialled_without_a_restart() {
    let network = Network::new(2);
    let (connector, links) = dialler(&network, || Err(io::Error::other("no such name")));
    let _peer = network.start_raw(1);
    run_until(&mut [], |[]| connector.failure(ValidatorId(1)).is_some());
    connector.follow(tokio::sync::watch::channel(network.peers.clone()).1);
    links.recv_timeout(PATIENCE).unwrap();
}

#[test]
fn a_second_process_with_a_peers_key_is_noticed_and_does_not_take_its_link() {
    let network = Network::new(2);
    let mut pair = [network.start(0), network.start(1)];
    link(&mut pair);
    let ([first, second], clone) =
        (pair, Node::start(Options { listener: silent().0, ..network.options(1) }));
    let mut nodes = [first, second, clone];
    nodes[0].links.clear();
    run_until(&mut nodes, |[first, ..]| first.transport.connector().is_cloned(ValidatorId(1)));
    assert!(nodes[0].links.is_empty());
}

#[test]
fn the_link_to_a_peer_that_has_moved_gets_udp_once_its_new_port_is_known() {
    let network = Network::new(2);
    let (listener, address) = silent();
    let mut nodes = [network.start(0), Node::start(Options { listener, ..network.options(1) })];
    let lacks_udp = |node: &Node| !node.transport.counters().without_udp.is_empty();
    run_until(&mut nodes, |[a, _]| lacks_udp(a));
    nodes[0].links.clear();
    let peers = vec![network.peers[0].clone(), address.to_string()];
    nodes[0].transport.connector().follow(tokio::sync::watch::channel(peers).1);
    run_until(&mut nodes, |[a, _]| a.is_linked(1));
    let later = Instant::now() + Duration::from_secs(4);
    run_until(&mut nodes, |[a, b]| {
        Instant::now() > later && a.is_linked(1) && !lacks_udp(a) && !lacks_udp(b)
    });
}

#[test]
fn a_validator_dials_from_the_address_on_which_it_listens() {
    let network = Network::new(2);
    let listener = TcpListener::bind("127.0.0.2:0").unwrap();
    let address = listener.local_addr().unwrap();
    let (_dialler, (_peer, links)) =
        (Node::start(Options { listener, ..network.options(0) }), network.start_raw(1));
    let Link { votes, bulk, .. } = links.recv_timeout(PATIENCE).unwrap();
    assert_eq!([votes, bulk].map(|its| its.socket.peer_addr().unwrap().ip()), [address.ip(); 2]);
}
