//! How often things are sent. A proposal costs each validator signature checks for every other, and packets for
//! every relay, so the intervals grow with both. They also grow under a heavy load, and when most validators are short
//! of processor time, since fewer and larger rounds are then the quicker ones. After a quiet spell nothing waits.

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::limits::PROPOSAL_BATCHES_MAX;
use switchyard_types::{Committee, Time};

use crate::peers::crowd;
use crate::tuning::{PROPOSAL_PER_RELAY, PROPOSAL_PER_VALIDATOR, STRAIN_IGNORED};

/// Beyond so many relays their part of the interval grows with the square, since
/// each peer's packets cost more among many.
const RELAYS_LINEAR_MAX: u32 = 72;
const STRAIN_WEIGHT: u32 = 32;
const CROWD_STRAIN_WEIGHT: u32 = 8;
/// So much of a slowdown is left after each heartbeat, up to a limit. It halves in 3.5 s.
const SLOWDOWN_KEPT_PERCENT: u32 = 98;
const SLOWDOWN_KEPT_MAX: Duration = Duration::from_millis(32);
const SLOWDOWN_MAX: u32 = 4;
/// Past a heavy load, the intervals grow with these powers of the load, up to so many times. That of batches grows faster,
/// since larger payloads need less parity and fewer system calls (journal/measurements/the-nights-roofline.md).
const PROPOSAL_EXPONENT: f64 = 0.4;
const INTAKE_EXPONENT: f64 = 0.75;
const LOAD_WEIGHT_MAX: f64 = 3.0;
/// What no payment waits for grows with the load itself, up to so many times: the intervals of probes and of a follower's checks.
const UNHURRIED_WEIGHT_MAX: f64 = 2.0;
/// The most that this adds to a read. A large network's probes are far apart already.
const PROBE_DELAY_MAX: Duration = Duration::from_millis(45);
/// The interval between one origin's batches, in hundredths of a proposal's. Each batch costs the leader a packet, so
/// each of a crowd adds one. At the most, the leader takes about 3,200 batches a second, and a proposal has room for all.
const INTAKE_PERCENT_MIN: u32 = 40;
const INTAKE_PERCENT_MAX: u32 = 110;
/// Each of a crowd also adds a hundredth to a proposal's interval, up to this, which leaves the leader time to spare.
const CROWD_SLOWDOWN_PERCENT_MAX: u32 = 50;
/// So many proposals or batches may follow each other before the floor holds them back.
const FLOOR_BURST: u32 = 32;
/// A block's votes cost each validator more in a larger network, so the floor grows with its size beyond this.
const FLOOR_VALIDATORS: u32 = 24;
/// But it adds at most this part of a round trip to a wait that has two or more.
const FLOOR_ROUND_TRIP_PARTS: u32 = 3;
/// A larger one is worth its cost, and a backlog must not wait for the floor.
const FLOOR_BYTES_MAX: usize = 16 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Intervals {
    /// What `proposal` would be with no relays and no strain.
    direct: Duration,
    /// Between one origin's batches to a leader that carries them.
    intake: Duration,
    /// Between one leader's proposals.
    pub proposal: Duration,
    /// Between a leader's signature checks, which delay its next proposal.
    pub leader_check: Duration,
    /// Between a follower's signature checks, unless a proposal waits for one.
    pub follower_check: Duration,
    /// Between probes for reads of the latest state. Each costs a packet to every peer, and one back.
    pub probe: Duration,
    /// Votes that are further apart than this can go directly to everybody.
    pub quiet: Duration,
}

/// What strain adds to the time between proposals. Timers are late only once machines are full, so a slowdown that
/// ended with the strain would fill them again at once (journal/decisions/a-pace-that-swung.md).
#[derive(Default)]
pub struct Slowdown(Duration);

impl Slowdown {
    /// Call it with each heartbeat. `strain` is how late a typical validator's timers are.
    pub fn follow(&mut self, committee: Committee, strain: Duration) -> Duration {
        let strain = strain.saturating_sub(STRAIN_IGNORED);
        // A crowd's batches are further apart than its proposals, so a slowdown costs its clients far more.
        if crowd(committee) > 0 {
            return strain * CROWD_STRAIN_WEIGHT;
        }
        self.0 = (self.0.min(SLOWDOWN_KEPT_MAX) * SLOWDOWN_KEPT_PERCENT / 100).max(strain * STRAIN_WEIGHT);
        self.0
    }
}

impl Intervals {
    /// A vote goes to `fan_out` relays, or else to everybody. `load` is a multiple of a heavy one.
    pub fn new(committee: Committee, fan_out: Option<usize>, slowdown: Duration, load: f64) -> Self {
        let (size, relays) = (committee.size() as u32, fan_out.unwrap_or(committee.size()) as u32);
        let direct = (PROPOSAL_PER_VALIDATOR + PROPOSAL_PER_RELAY) * size;
        let crowd = crowd(committee);
        let unhindered = PROPOSAL_PER_VALIDATOR * size * (100 + crowd.min(CROWD_SLOWDOWN_PERCENT_MAX)) / 100
            + PROPOSAL_PER_RELAY * relays * relays.max(RELAYS_LINEAR_MAX) / RELAYS_LINEAR_MAX;
        // A crowd's batches are small, and its leader saves time by checking more of them at once.
        let leader_checks = if crowd > 0 { 4 } else { 16 };
        let loaded = |exponent| {
            (unhindered.mul_f64(load.powf(exponent).clamp(1.0, LOAD_WEIGHT_MAX)) + slowdown)
                .min(direct * SLOWDOWN_MAX)
        };
        let proposal = loaded(PROPOSAL_EXPONENT);
        let unhurried = load.clamp(1.0, UNHURRIED_WEIGHT_MAX);
        Self {
            direct,
            intake: loaded(INTAKE_EXPONENT) * (INTAKE_PERCENT_MIN + crowd).min(INTAKE_PERCENT_MAX) / 100,
            proposal,
            leader_check: proposal / leader_checks,
            follower_check: proposal.mul_f64(unhurried),
            probe: direct * 4 + (direct * 4).mul_f64(unhurried - 1.0).min(PROBE_DELAY_MAX),
            quiet: (direct + proposal) * 4,
        }
    }

    /// For an uplink that carries a proposal's votes no more often than this.
    pub fn slow_to(&mut self, proposal: Duration) {
        (self.proposal, self.intake) = (self.proposal.max(proposal), self.intake.max(proposal / 3));
    }

    /// After a proposal of so many `batches`. One that had no room for more must not leave the rest to wait as long,
    /// or a backlog of small batches would never drain.
    pub fn after(&self, batches: usize) -> Duration {
        if batches < PROPOSAL_BATCHES_MAX { self.proposal } else { self.proposal.min(self.direct) / 3 }
    }

    /// Between one validator's batches, unless they are full. Slow rounds gain nothing from many small ones.
    pub fn batch(&self, is_carried: bool, cadence: &Cadence) -> Duration {
        if is_carried { self.intake } else { (self.proposal.max(self.direct) / 2).max(cadence.mean_gap / 4) }
    }
}

/// Keeps a steady trickle of payments from making a block or a batch of each. Payments that come now and then never
/// wait for it.
#[derive(Default)]
pub struct Floor(Debt);

impl Floor {
    /// The mean time between two proposals of a trickle, given the `least` that a small network has.
    pub fn between_proposals(least: Duration, committee: Committee, round_trip: Duration) -> Duration {
        (least * committee.size() as u32 / FLOOR_VALIDATORS)
            .min(round_trip / FLOOR_ROUND_TRIP_PARTS)
            .max(least)
    }

    /// Counts one more of so many `bytes`, and says how long the next must wait if they are to be `interval` apart on
    /// average. The heavier the `load`, the less their own cost counts beside that of their transfers.
    pub fn count(&mut self, now: Time, bytes: usize, interval: Duration, load: f64) -> Duration {
        if bytes > FLOOR_BYTES_MAX {
            return Duration::ZERO;
        }
        let interval = interval.div_f64(1.0 + load);
        self.0.charge(now, interval);
        self.0.owed(now).saturating_sub(interval * FLOOR_BURST)
    }
}

/// How often proposals come.
#[derive(Default)]
pub struct Cadence {
    last: Time,
    mean_gap: Duration,
}

impl Cadence {
    /// A gap longer than a round trip is idleness.
    pub fn record(&mut self, now: Time, round_trip: Duration) {
        self.mean_gap = (self.mean_gap * 3 + (now - self.last).min(round_trip)) / 4;
        self.last = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_heavy_load_lengthens_the_intervals_and_only_so_far() {
        let proposal =
            |load| Intervals::new(Committee::new(49), Some(5), Duration::ZERO, load).proposal.as_millis();
        assert_eq!([0.0, 0.45, 1.0, 4.0, 30.0].map(proposal), [9, 9, 9, 16, 29]);
    }

    #[test]
    fn probes_are_rarer_only_under_a_heavy_load() {
        let probe =
            |load| Intervals::new(Committee::new(49), Some(5), Duration::ZERO, load).probe.as_millis();
        assert_eq!([0.0, 1.0, 1.5, 30.0].map(probe), [54, 54, 82, 99]);
    }

    #[test]
    fn the_floor_is_higher_only_among_many_that_are_far_apart() {
        let floor = |(size, round_trip_ms)| {
            Floor::between_proposals(crate::ms(14), Committee::new(size), crate::ms(round_trip_ms))
                .as_millis()
        };
        assert_eq!([(4, 150), (49, 2), (49, 60), (49, 150)].map(floor), [14, 14, 20, 28]);
    }

    #[test]
    fn the_floor_lets_a_burst_pass_and_spaces_out_a_trickle() {
        let (mut floor, mut now) = (Floor::default(), Time(0));
        let mut wait_after = |pause_ms| {
            now = now + crate::ms(pause_ms);
            let wait = floor.count(now, 200, crate::ms(14), 0.0);
            now = now + wait;
            wait.as_millis()
        };
        assert_eq!([0; 35].map(&mut wait_after)[30..], [0, 0, 14, 14, 14]);
        assert_eq!([500, 0].map(&mut wait_after), [0, 0]);
    }

    #[test]
    fn a_slowdown_outlasts_its_strain_by_seconds() {
        let mut slowdown = Slowdown::default();
        let mut follow = |strain_ms| slowdown.follow(Committee::new(49), crate::ms(strain_ms)).as_millis();
        assert_eq!([1, 5, 0].map(&mut follow), [0, 128, 31]);
        let later: Vec<_> = (0..200).map(|_| follow(0)).collect();
        assert_eq!((later[34], later[199]), (15, 0));
    }
}
