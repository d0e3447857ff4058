//! Two flows on a virtual clock, with a path between them that delays, loses and queues.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

pub const DATAGRAM_BYTES: usize = 1_460;
const STEP: Duration = Duration::from_micros(500);

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub one_way: Duration,
    /// Datagrams overtake each other by up to this.
    pub jitter: Duration,
    pub loss: f64,
    /// Larger datagrams are lost.
    pub datagram_bytes_max: usize,
    /// From the first end: its bytes a second, and the longest queue before it.
    pub bottleneck: Option<(f64, Duration)>,
    pub held_bytes_max: usize,
    /// Each end waits up to this long for a processor between its turns.
    pub absence_max: Duration,
    /// Datagrams lie at least this long in the receiver's socket.
    pub backlog: Duration,
}

pub const OCEAN: Weather = Weather {
    one_way: ms(75),
    jitter: ms(0),
    loss: 0.0,
    datagram_bytes_max: usize::MAX,
    bottleneck: None,
    held_bytes_max: 4 << 20,
    absence_max: ms(0),
    backlog: ms(0),
};

type Connection = VecDeque<(Instant, Message<Bytes>)>;

pub struct Pair {
    pub now: Instant,
    pub weather: Weather,
    pub ends: [Flow; 2],
    /// The first end's frames, as they came to the second: lane, serial and delay.
    pub arrived: Vec<(Lane, usize, Duration)>,
    pub sent: Vec<(Lane, Instant, usize)>,
    /// By sender.
    pub datagrams: [usize; 2],
    pub bytes_by_tcp: usize,
    /// For how long the bottleneck has had no datagram to send.
    pub bottleneck_idle: Duration,
    bottleneck_free: Instant,
    next_turns: [Instant; 2],
    /// By arrival, receiver and number.
    flying: BTreeMap<(Instant, usize, u64), Vec<u8>>,
    /// By receiver and class.
    streams: [[Connection; 2]; 2],
    dice: StdRng,
}

impl Pair {
    /// Datagrams get through by the time it returns, if the weather lets them.
    pub fn new(weather: Weather, seed: u64) -> Self {
        Self::with_ceiling(DATAGRAM_BYTES, weather, seed)
    }

    pub fn with_ceiling(datagram_bytes: usize, weather: Weather, seed: u64) -> Self {
        let now = Instant::now();
        let mut pair = Self {
            now,
            weather,
            ends: [(); 2].map(|()| Flow::new(now, datagram_bytes, Committee::new(2))),
            arrived: Vec::new(),
            sent: Vec::new(),
            datagrams: [0; 2],
            bytes_by_tcp: 0,
            bottleneck_idle: Duration::ZERO,
            bottleneck_free: now,
            next_turns: [now; 2],
            flying: BTreeMap::new(),
            streams: Default::default(),
            dice: StdRng::seed_from_u64(seed),
        };
        pair.run(ms(1_000));
        (pair.datagrams, pair.bytes_by_tcp) = Default::default();
        pair
    }

    /// A frame has at least 8 bytes.
    pub fn send(&mut self, lane: Lane, bytes: usize) {
        self.ends[0].push(self.now, lane, &frame(self.sent.len(), bytes).into());
        self.sent.push((lane, self.now, bytes));
    }

    /// Sends `count` frames every `interval`.
    pub fn stream(&mut self, (lane, bytes, count): (Lane, usize, usize), interval: Duration, times: usize) {
        for _ in 0..times {
            (0..count).for_each(|_| self.send(lane, bytes));
            self.run(interval);
        }
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let present = self.next_turns.map(|turn| turn <= self.now);
            self.receive(present);
            for end in (0..2).filter(|&end| present[end]) {
                self.transmit(end);
                if !self.weather.absence_max.is_zero() {
                    self.next_turns[end] = self.now + self.weather.absence_max.mul_f64(self.dice.random());
                }
            }
            self.now += STEP;
            self.bottleneck_idle += STEP.min(self.now - self.bottleneck_free);
        }
    }

    #[track_caller]
    pub fn assert_reliable_frames_arrived_once_and_in_order(&self) {
        for lane in [Lane::Votes, Lane::Batches] {
            let sent = (0..self.sent.len()).filter(|&serial| self.sent[serial].0 == lane);
            assert!(self.arrived.iter().filter(|frame| frame.0 == lane).map(|frame| frame.1).eq(sent));
        }
    }

    fn transmit(&mut self, from: usize) {
        let (now, mut body) = (self.now, Packet::default());
        for class in [Class::Urgent, Class::Heavy] {
            while let Some(number) = self.ends[from].next_datagram(now, class, &mut body) {
                self.datagrams[from] += 1;
                if let Some(arrival) = self.arrival(from, body.bytes.len() + ENVELOPE_BYTES) {
                    self.flying.insert((arrival, 1 - from, number), body.bytes.clone());
                }
            }
            while let Some(message) = self.ends[from].divert(now, class, false) {
                let (Message::Frame(bytes) | Message::Packet(bytes)) = &message;
                self.bytes_by_tcp += bytes.len();
                // TCP is often the slower, so that datagrams overtake it.
                let arrival = now
                    + self.weather.one_way
                    + self.weather.jitter.mul_f64(20.0 * self.dice.random::<f64>());
                self.streams[1 - from][class as usize].push_back((arrival, message));
            }
        }
    }

    fn arrival(&mut self, from: usize, bytes: usize) -> Option<Instant> {
        assert!(bytes <= self.ends[from].gauge.ceiling);
        let Weather { one_way, jitter, loss, datagram_bytes_max, bottleneck, .. } = self.weather;
        let mut leaves = self.now;
        if let Some((bytes_per_s, queue_max)) = bottleneck.filter(|_| from == 0) {
            leaves = self.bottleneck_free.max(self.now) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
            self.bottleneck_free = Some(leaves).filter(|leaves| *leaves <= self.now + queue_max)?;
        }
        let passes = bytes <= datagram_bytes_max && !self.dice.random_bool(loss);
        passes.then(|| leaves + one_way + jitter.mul_f64(self.dice.random()))
    }

    fn receive(&mut self, present: [bool; 2]) {
        let Self { now, ends, arrived, sent, flying, streams, weather, .. } = self;
        let mut deliver = |bytes: &[u8]| {
            let Some(serial) = bytes.first_chunk().map(|serial| usize::from_le_bytes(*serial)) else {
                return;
            };
            let (lane, since, length) = sent[serial];
            assert!(bytes == frame(serial, length));
            arrived.push((lane, serial, *now - since));
        };
        for ((came, to, number), body) in
            flying.extract_if(..(*now - weather.backlog, 2, 0), |&(_, to, _), _| present[to])
        {
            ends[to]
                .take_datagram(*now, (number, &body), *now - came, weather.held_bytes_max, &mut deliver)
                .unwrap();
        }
        for ((flow, streams), _) in ends.iter_mut().zip(streams).zip(present).filter(|end| end.1) {
            let mut frame = Vec::new();
            loop {
                if flow.has_work() {
                    flow.work(*now, &mut frame).unwrap();
                    deliver(&frame);
                    continue;
                }
                match streams
                    .iter_mut()
                    .find_map(|stream| stream.pop_front_if(|(arrival, _)| *arrival <= *now))
                {
                    Some((_, Message::Frame(frame))) => deliver(&frame),
                    Some((_, Message::Packet(items))) => deliver(flow.take_packet(*now, &items).unwrap()),
                    None => break,
                }
            }
        }
    }
}

fn frame(serial: usize, bytes: usize) -> Vec<u8> {
    serial.to_le_bytes().into_iter().chain((8..bytes).map(|index| ((index + serial) % 251) as u8)).collect()
}
