//! Measures how long a vote and its answer take between two of 49 validators, beside other traffic.
//!
//! `cargo run --release -p switchyard-transport --example lanes -- CASE`, where the case is one of
//! - `quiet`
//! - `wan`: over an emulated round trip of 20 ms
//! - `bulk`: the answering validator also sends 200 MB/s
//! - `bulk-apart`: the same, from a second thread and a second set of connections
//! - `flood`: 16 peers send it all that they can, and each of their frames costs it 20 µs

use std::net::TcpListener;
use std::time::{Duration, Instant};

use bytes::Bytes;
use switchyard_transport::{Event, Options, Transport, Wan};
use switchyard_types::link::Lane;
use switchyard_types::link::Recipient;
use switchyard_types::{
    Build, Committee, EpochChain, FaultModel, TestKey, TestNetwork, Timestamp, ValidatorId,
};

const VALIDATORS: usize = 49;
const ANSWERER: ValidatorId = ValidatorId(0);
const ASKER: ValidatorId = ValidatorId(48);
const WARM_UP: Duration = Duration::from_secs(2);
const MEASURED: Duration = Duration::from_secs(5);
const ASK_INTERVAL: Duration = Duration::from_micros(1_700);
const FLOOD_FRAME_COST: Duration = Duration::from_micros(20);

/// `frames` frames of `bytes` bytes at each `interval`.
#[derive(Clone, Copy)]
struct Traffic {
    to: Recipient,
    lane: Lane,
    bytes: usize,
    frames: usize,
    interval: Duration,
}

const BULK: Traffic = Traffic {
    to: Recipient::Others,
    lane: Lane::Bulk,
    bytes: 20_833,
    frames: 1,
    interval: Duration::from_millis(5),
};
const FLOOD: Traffic =
    Traffic { to: Recipient::One(ANSWERER), lane: Lane::Votes, bytes: 200, frames: 500, ..BULK };
const NONE: Traffic = Traffic { frames: 0, interval: MEASURED, ..BULK };

fn main() {
    let case = std::env::args().nth(1).expect("name a case");
    let wan = (case == "wan").then(|| Wan::parse("regions = ['a']\nround_trip_ms = [[20]]").unwrap());
    let mut transports = network(wan);
    let asker = transports.pop().unwrap();
    let traffic = |index| match (case.as_str(), index) {
        ("bulk", 0) => BULK,
        ("flood", 1..=16) => FLOOD,
        _ => NONE,
    };
    transports.into_iter().enumerate().for_each(|(index, transport)| spawn(transport, traffic(index)));
    if case == "bulk-apart" {
        for (index, transport) in network(None).into_iter().enumerate() {
            spawn(transport, if index == 0 { BULK } else { NONE });
        }
    }
    let mut trips = ask(asker);
    trips.sort();
    let quantile = |share: f64| trips[((trips.len() - 1) as f64 * share) as usize];
    println!("{case}: {} round trips, p50 {:?}, p99 {:?}", trips.len(), quantile(0.5), quantile(0.99));
}

fn network(wan: Option<Wan>) -> Vec<Transport> {
    let (test, committee) = (TestNetwork::new(1, 1, 1), Committee::new(VALIDATORS));
    let epochs = EpochChain::new(&test.genesis(committee, "pbft", FaultModel::Byzantine, Timestamp(0)));
    let listeners: Vec<_> =
        committee.validators().map(|_| TcpListener::bind("127.0.0.1:0").unwrap()).collect();
    let peers: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
    let start = |(me, listener)| {
        let key_seed = test.key_seed(TestKey::Validator(me));
        let options = Options {
            me,
            key_seed,
            wire: Build::THIS.wire,
            epochs: epochs.clone(),
            listener,
            peers: peers.clone(),
        };
        Transport::start(options, 8 << 20, wan.clone()).unwrap()
    };
    committee.validators().zip(listeners).map(start).collect()
}

fn spawn(mut transport: Transport, traffic: Traffic) {
    let (frame, mut next, mut answers) = (Bytes::from(vec![0; traffic.bytes]), Instant::now(), Vec::new());
    std::thread::spawn(move || {
        loop {
            let handle = |event: Event<'_>| match event {
                Event::Frame { from: ASKER, frame } => answers.push(Bytes::copy_from_slice(frame)),
                Event::Frame { frame, .. } if frame.len() == FLOOD.bytes => {
                    let start = Instant::now();
                    while start.elapsed() < FLOOD_FRAME_COST {}
                }
                _ => {}
            };
            transport.poll(next, handle).unwrap();
            answers.drain(..).for_each(|answer| transport.send(Recipient::One(ASKER), Lane::Votes, &answer));
            if Instant::now() >= next {
                next += traffic.interval;
                (0..traffic.frames).for_each(|_| transport.send(traffic.to, traffic.lane, &frame));
            }
            transport.flush();
        }
    });
}

fn ask(mut transport: Transport) -> Vec<Duration> {
    let (start, mut trips) = (Instant::now(), Vec::new());
    let mut next = start + WARM_UP;
    while start.elapsed() < WARM_UP + MEASURED {
        let handle = |event: Event<'_>| {
            if let Event::Frame { frame, .. } = event
                && let Ok(sent) = frame.try_into()
            {
                trips.push(start.elapsed() - Duration::from_nanos(u64::from_le_bytes(sent)));
            }
        };
        transport.poll(next, handle).unwrap();
        if Instant::now() >= next {
            next += ASK_INTERVAL;
            let sent = (start.elapsed().as_nanos() as u64).to_le_bytes();
            transport.send(Recipient::One(ANSWERER), Lane::Votes, &Bytes::copy_from_slice(&sent));
        }
        transport.flush();
    }
    trips
}
