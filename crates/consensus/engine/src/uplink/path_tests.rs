//! The uplink on a path with a true round trip, which is sampled as coarsely as TCP is, and pinged once a second.

use std::collections::VecDeque;

use super::*;

const TICK_MS: usize = 10;
const TICKS_PER_SAMPLE: usize = 10;
const TICKS_PER_SECOND: usize = 100;
/// In each tick.
const LOAD_BYTES: usize = 10_000;
const WIDE: usize = 100 * LOAD_BYTES;
const ROOM: Room = Room { bytes: 1 << 20, window_bytes: 1 << 20, uplink_bytes: usize::MAX };

#[derive(Default)]
struct Path {
    uplink: Uplink,
    tick: usize,
    /// All bytes that have been taken, have passed the router, and have been acknowledged.
    taken: usize,
    passed: usize,
    acknowledged: usize,
    /// When so many will be acknowledged.
    receipts: VecDeque<(usize, usize)>,
    /// Earlier samples, each with what had been taken then.
    marks: VecDeque<(usize, usize)>,
    sampled_bytes: usize,
    /// When each pong comes, and how many ticks it took.
    pongs: Vec<(usize, usize)>,
}

fn time(ticks: usize) -> Duration {
    ms((ticks * TICK_MS) as u64)
}

impl Path {
    /// Returns the part of the load that was taken, while a router passed `capacity` bytes in each tick.
    fn run(&mut self, seconds: usize, round_trip_ms: usize, capacity: usize) -> f64 {
        let before = self.taken;
        (0..seconds * TICKS_PER_SECOND).for_each(|_| self.step(round_trip_ms / TICK_MS, capacity));
        (self.taken - before) as f64 / (seconds * TICKS_PER_SECOND * LOAD_BYTES) as f64
    }

    fn step(&mut self, round_trip: usize, capacity: usize) {
        self.tick += 1;
        let (tick, now) = (self.tick, Time(0) + time(self.tick));
        let bytes = self.uplink.narrow(now, ROOM, 1, None).uplink_bytes.min(LOAD_BYTES);
        if bytes > 0 {
            self.uplink.charge(now, [bytes; 2], 1);
        }
        self.taken += bytes;
        self.passed = self.taken.min(self.passed + capacity);
        self.receipts.push_back((tick + round_trip, self.passed));
        while let Some((_, passed)) = self.receipts.pop_front_if(|(due, _)| *due <= tick) {
            self.acknowledged = passed;
        }
        if tick % TICKS_PER_SECOND == 1 {
            let took = round_trip + (self.taken - self.passed) / capacity;
            self.pongs.push((tick + took, took));
        }
        if tick.is_multiple_of(TICKS_PER_SAMPLE) {
            self.sample(now);
        }
    }

    fn sample(&mut self, now: Time) {
        while self.marks.pop_front_if(|(_, mark)| *mark <= self.acknowledged).is_some() {}
        let round_trip = time(self.marks.front().map_or(0, |(sampled, _)| self.tick - sampled));
        self.marks.push_back((self.tick, self.taken));
        let pongs = self.pongs.iter().rev().filter(|(due, _)| *due <= self.tick).take(4);
        let distance = pongs.map(|(_, took)| time(*took)).min().unwrap_or(round_trip);
        let sample = Delivery {
            time: round_trip.saturating_sub(distance),
            delivered_bytes: self.acknowledged
                - std::mem::replace(&mut self.sampled_bytes, self.acknowledged),
            unsent_bytes: 0,
            flying_bytes: self.taken - self.acknowledged,
        };
        self.uplink.take_distance(distance);
        self.uplink.sample(now, sample, round_trip);
    }

    fn after_a_dip(round_trip_ms: usize) -> Self {
        let mut path = Self::default();
        path.run(10, round_trip_ms, WIDE);
        path.run(3, round_trip_ms, LOAD_BYTES / 4);
        assert!(path.uplink.is_full());
        path
    }
}

#[test]
fn the_whole_load_returns_after_a_dip_on_a_path_of_any_length() {
    for round_trip_ms in (10..600).step_by(10) {
        let mut path = Path::after_a_dip(round_trip_ms);
        path.run(5, round_trip_ms, WIDE);
        let taken = path.run(40, round_trip_ms, WIDE);
        assert!(taken > 0.99 && !path.uplink.is_full(), "{round_trip_ms} ms: {taken}");
    }
}

/// What is taken in the 10 s that begin so many `seconds` after a full uplink's path has grown, at the least.
fn least_taken_on_a_longer_path(seconds: usize) -> f64 {
    let taken = |round_trip_ms| {
        let mut path = Path::after_a_dip(40);
        path.run(3, 40, WIDE);
        path.run(seconds, round_trip_ms, WIDE);
        path.run(10, round_trip_ms, WIDE)
    };
    (50..600).step_by(10).map(taken).fold(1.0, f64::min)
}

#[test]
fn the_load_does_not_shrink_for_good_after_a_full_uplinks_path_has_grown() {
    let [soon, later] = [5, 40].map(least_taken_on_a_longer_path);
    assert!(soon > 0.8 && later > 0.99, "{soon}, {later}");
}

#[test]
fn the_whole_load_returns_after_a_full_uplinks_path_has_grown() {
    let taken = least_taken_on_a_longer_path(12);
    assert!(taken > 0.99, "a part of the load is still refused: {taken}");
}

#[test]
fn it_returns_within_a_second() {
    assert!(least_taken_on_a_longer_path(1) > 0.99, "the longer path passes for a backlog");
}

/// A known issue.
#[test]
#[should_panic(expected = "a part of the load is still refused")]
fn it_returns_if_the_path_grows_just_after_a_backlog() {
    for round_trip_ms in (50..600).step_by(10) {
        let mut path = Path::after_a_dip(40);
        path.run(1, 40, WIDE);
        path.run(12, round_trip_ms, WIDE);
        assert!(path.run(10, round_trip_ms, WIDE) > 0.99, "a part of the load is still refused");
    }
}

#[test]
fn pings_that_wait_in_the_validators_own_queue_do_not_lengthen_it() {
    for round_trip_ms in (10..400).step_by(10) {
        let (mut path, capacity) = (Path::default(), LOAD_BYTES / 4);
        path.run(20, round_trip_ms, capacity);
        for _ in 0..30 {
            let taken = path.run(4, round_trip_ms, capacity);
            let queue = time((path.taken - path.passed) / capacity);
            assert!(taken > 0.2 && queue < ms(500), "{round_trip_ms} ms: {taken}, {queue:?}");
        }
    }
}
