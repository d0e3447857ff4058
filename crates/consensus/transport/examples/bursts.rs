//! Measures one lane between separate machines. Start it on each of them within a few seconds:
//!
//! `bursts ME HOST:PORT,HOST:PORT,... PATTERN LANE BYTES FRAMES INTERVAL_MS`
//!
//! For five seconds, each sender queues FRAMES frames for each receiver at every interval. The pattern is `out` (the
//! first validator sends to the others), `in` (they send to it) or `all`. Clocks need not agree, because a delay is
//! given as its excess over the shortest from the same sender.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use switchyard_transport::{Event, Options, Transport};
use switchyard_types::link::{Lane, Recipient};
use switchyard_types::{
    Build, Committee, EpochChain, FaultModel, TestKey, TestNetwork, Timestamp, ValidatorId, ValidatorSet,
};

const WARM_UP: Duration = Duration::from_secs(2);
const MEASURED: Duration = Duration::from_secs(5);
const COOL_DOWN: Duration = Duration::from_secs(3);

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [me, peers, pattern, lane, bytes, frames, interval_ms] = &arguments[..] else {
        panic!("give 7 arguments")
    };
    let [me, bytes, frames, interval_ms] = [me, bytes, frames, interval_ms].map(|text| text.parse().unwrap());
    let lane = Lane::ALL.into_iter().find(|known| format!("{known:?}") == *lane).expect("name a lane");
    let to = match (pattern.as_str(), me) {
        ("all", _) | ("out", 0) => Some(Recipient::Others),
        ("in", 1..) => Some(Recipient::One(ValidatorId(0))),
        _ => None,
    };
    let peers: Vec<_> = peers.split(',').map(String::from).collect();
    let mut delays_us = vec![Vec::new(); peers.len()];
    let mut transport = link_up(ValidatorId(me as u16), peers);
    let start = Instant::now();
    let (mut next, end) = (start + WARM_UP, start + WARM_UP + MEASURED);
    while Instant::now() < end + COOL_DOWN {
        let note = |event: Event<'_>| {
            let Event::Frame { from, frame } = event else { return };
            let sent_us = i64::from_le_bytes(*frame.first_chunk().unwrap());
            delays_us[from.index()].push(start.elapsed().as_micros() as i64 - sent_us);
        };
        transport.poll(if next < end { next } else { end + COOL_DOWN }, note).unwrap();
        if next < end && Instant::now() >= next {
            let mut frame = vec![0; bytes];
            frame[..8].copy_from_slice(&((next - start).as_micros() as i64).to_le_bytes());
            let frame = Bytes::from(frame);
            to.into_iter().cycle().take(frames).for_each(|to| transport.send(to, lane, &frame));
            next += Duration::from_millis(interval_ms as u64);
        }
        transport.flush();
    }
    report(&delays_us, &transport);
}

fn link_up(me: ValidatorId, peers: Vec<String>) -> Transport {
    let (test, committee) = (TestNetwork::new(1, 1, 1), Committee::new(peers.len()));
    let epochs = EpochChain::new(&test.genesis(committee, "pbft", FaultModel::Byzantine, Timestamp(0)));
    let (listener, key_seed) =
        (TcpListener::bind(&peers[me.index()]).unwrap(), test.key_seed(TestKey::Validator(me)));
    let mut transport = Transport::start(
        Options { me, key_seed, wire: Build::THIS.wire, epochs, listener, peers },
        4 << 20,
        None,
    )
    .unwrap();
    let (mut linked, deadline) = (ValidatorSet::default(), Instant::now() + Duration::from_secs(20));
    while linked.len() + 1 < committee.size() {
        assert!(Instant::now() < deadline, "not every link came up");
        let note = |event: Event<'_>| {
            if let Event::Link { peer, wire: Some(_) } = event {
                linked.insert(peer);
            }
        };
        transport.poll(deadline, note).unwrap();
        transport.flush();
    }
    transport
}

fn report(delays_us: &[Vec<i64>], transport: &Transport) {
    let shortest = |delays: &[i64]| delays.iter().copied().min().unwrap_or(0);
    let pairs = delays_us.iter().flat_map(|delays| delays.iter().zip(std::iter::repeat(shortest(delays))));
    let mut excess: Vec<_> = pairs.map(|(delay, shortest)| delay - shortest).collect();
    excess.sort_unstable();
    let ms = [0.5, 0.99, 0.9999]
        .map(|share| *excess.get((excess.len() as f64 * share) as usize).unwrap_or(&0) as f64 / 1e3);
    let busy = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap().div_duration_f64(MEASURED);
    let counters = transport.counters();
    println!(
        "frames {} out, {} unsent, {} in; datagrams {} out, {} in; {} mended, {} resent; {ms:.1?} ms; {busy:.2} cores",
        counters.frames_sent,
        counters.frames_dropped,
        excess.len(),
        counters.datagrams_sent,
        counters.datagrams_received,
        counters.segments_mended,
        counters.segments_resent,
    );
}
