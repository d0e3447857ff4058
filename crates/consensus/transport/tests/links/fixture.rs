//! Validators on loopback, all polled by the test's own thread.

use std::net::TcpListener;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use switchyard_transport::{Connector, Event, Link, Options, Transport, Wan};
use switchyard_types::*;

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(30);
const TEST: TestNetwork = TestNetwork::new(1, 4, 1);

pub struct Network {
    pub genesis: Genesis,
    pub peers: Vec<String>,
    listeners: Vec<TcpListener>,
}

impl Network {
    pub fn new(size: usize) -> Self {
        let listeners: Vec<_> = (0..size).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
        let peers = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
        let genesis = TEST.genesis(Committee::new(size), "pbft", FaultModel::Byzantine, Timestamp(0));
        Self { genesis, peers, listeners }
    }

    pub fn options(&self, me: u16) -> Options {
        Options {
            me: ValidatorId(me),
            key_seed: key_seed(me, 1),
            wire: Build::THIS.wire,
            epochs: EpochChain::new(&self.genesis),
            listener: self.listeners[usize::from(me)].try_clone().unwrap(),
            peers: self.peers.clone(),
        }
    }

    pub fn start(&self, me: u16) -> Node {
        Node::start(self.options(me))
    }

    /// A validator with a real key whose links the test handles by hand.
    pub fn start_raw(&self, me: u16) -> (Connector, mpsc::Receiver<Link>) {
        let (arrive, links) = mpsc::channel();
        (Connector::start(self.options(me), move |link| drop(arrive.send(link))).unwrap(), links)
    }

    /// A chain in which every validator has a new key in each epoch.
    pub fn epochs(&self, newest: u64) -> EpochChain {
        self.epochs_ended_in(Round(0), newest)
    }

    /// A decision's `round` makes another chain, with the same keys.
    pub fn epochs_ended_in(&self, round: Round, newest: u64) -> EpochChain {
        let mut chain = EpochChain::new(&self.genesis);
        let validators = self.genesis.committee().validators();
        for number in 1..newest {
            let key = |id: ValidatorId| SecretKey::from_seed(&key_seed(id.0, number + 1)).public_key();
            self.end_epoch(&mut chain, round, number, |next| {
                next.validators = validators.clone().map(key).collect()
            });
        }
        chain
    }

    /// Its members seal with the [seeds](key_seed) of the epoch `keys`.
    pub fn end_epoch(
        &self,
        chain: &mut EpochChain,
        round: Round,
        keys: u64,
        change: impl FnOnce(&mut EpochConfig),
    ) {
        let (epoch, number) = (chain.current(), chain.current().epoch.0);
        let mut next = EpochConfig { number: EpochNumber(number + 1), ..epoch.config.clone() };
        change(&mut next);
        next.follow_by(&epoch.config, &self.genesis.id(), round.is_decided().then(Recovery::default));
        let generation = epoch.config.generation;
        let (height, next_epoch) = (Height(number), Some(Box::new(next)));
        let (epoch_number, state_root) = (EpochNumber(number), Digest([round.is_decided().into(); 32]));
        let header = Header {
            height,
            epoch: epoch_number,
            generation,
            next_epoch,
            state_root,
            ..self.genesis.header()
        };
        let slot = Slot { kind: SEAL, round, sequence: Sequence(0) };
        let statement = Statement { slot, subject: Digest::ZERO, claim: epoch.claim_of(&header) };
        let seal = |id: ValidatorId| {
            (id, epoch.sign(id, &SecretKey::from_seed(&key_seed(id.0, keys)), statement).signature)
        };
        let certificate =
            Certificate { statement, signatures: epoch.committee().validators().map(seal).collect() };
        chain.extend(&Handoff { header, certificate }).unwrap();
    }
}

pub fn key_seed(validator: u16, epoch: u64) -> [u8; 32] {
    TestNetwork { seed: epoch, ..TEST }.key_seed(TestKey::Validator(ValidatorId(validator)))
}

pub struct Node {
    pub transport: Transport,
    pub proved: Option<Committee>,
    pub links: Vec<(u16, bool)>,
    pub frames: Vec<(u16, Vec<u8>)>,
}

impl Node {
    pub fn start(options: Options) -> Self {
        Self::start_on(options, None)
    }

    pub fn start_on(options: Options, wan: Option<Wan>) -> Self {
        let transport = Transport::start(options, OUTBOUND_BYTES_PER_PEER, wan).unwrap();
        Self { transport, proved: None, links: Vec::new(), frames: Vec::new() }
    }

    pub fn turn(&mut self) {
        self.transport.flush();
        let note = |event: Event<'_>| match event {
            Event::Frame { from, frame } => self.frames.push((from.0, frame.to_vec())),
            Event::Link { peer, wire } => self.links.push((peer.0, wire.is_some())),
            Event::Proved(epochs) => self.proved = Some(epochs.current().committee()),
        };
        self.transport.poll(Instant::now() + Duration::from_millis(1), note).unwrap();
    }

    pub fn is_linked(&self, peer: u16) -> bool {
        self.links.iter().rfind(|(other, _)| *other == peer).is_some_and(|(_, up)| *up)
    }

    pub fn fails_with(&self, peer: u16, words: &str) -> bool {
        self.transport.connector().failure(ValidatorId(peer)).is_some_and(|failure| failure.contains(words))
    }
}

#[track_caller]
pub fn run_until<const N: usize>(nodes: &mut [Node; N], done: impl Fn(&[Node; N]) -> bool) {
    let start = Instant::now();
    while !done(nodes) {
        assert!(start.elapsed() < PATIENCE, "the condition never held");
        nodes.iter_mut().for_each(Node::turn);
    }
}

#[track_caller]
pub fn link(nodes: &mut [Node; 2]) {
    run_until(nodes, |[a, b]| a.is_linked(1) && b.is_linked(0));
}

pub fn write_raw(connection: &mut switchyard_transport::Connection, bytes: &[u8]) {
    connection.socket.set_nonblocking(false).unwrap();
    connection.tls.set_buffer_limit(None);
    std::io::Write::write_all(&mut connection.tls.writer(), bytes).unwrap();
    while connection.tls.wants_write() {
        connection.tls.write_tls(&mut connection.socket).unwrap();
    }
}

pub const OUTBOUND_BYTES_PER_PEER: usize = 8 << 20;
