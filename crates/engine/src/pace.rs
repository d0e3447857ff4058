//! How often things are sent. Packets cost more than bytes, and a round of votes costs a packet for each
//! pair of validators, so the intervals grow with the network. They also grow when messages queue, since
//! fewer and larger rounds are then the quicker ones. After a quiet spell nothing waits.

use std::time::Duration;

use switchyard_types::{Committee, Time};

const PROPOSAL_PER_VALIDATOR: Duration = Duration::from_micros(280);
/// Beyond this size the interval grows with the square, since each peer's packets cost more among many.
const SIZE_LINEAR_MAX: u32 = 72;
/// Queueing up to this much is noise.
const QUEUEING_IGNORED: Duration = crate::ms(3);
const QUEUEING_WEIGHT: u32 = 8;
const SLOWDOWN_MAX: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Pace {
    quickest: Duration,
    /// Between one leader's proposals.
    pub proposal: Duration,
    /// Between a leader's signature checks, which delay its next proposal.
    pub leader_check: Duration,
    /// Between a follower's signature checks, unless a proposal waits for one.
    pub follower_check: Duration,
    /// Between probes for reads of the latest state.
    pub probe: Duration,
}

impl Pace {
    /// `queueing` is how much longer a typical round trip takes than its distance explains.
    pub fn new(committee: Committee, queueing: Duration) -> Self {
        let size = committee.size() as u32;
        let quickest = PROPOSAL_PER_VALIDATOR * size;
        let unhindered = quickest * size.max(SIZE_LINEAR_MAX) / SIZE_LINEAR_MAX;
        let proposal = (unhindered + QUEUEING_WEIGHT * queueing.saturating_sub(QUEUEING_IGNORED))
            .min(quickest * SLOWDOWN_MAX);
        Self { quickest, proposal, leader_check: proposal / 8, follower_check: proposal, probe: quickest * 4 }
    }

    /// How long a small batch may wait for a vote's packet, however soon the peer needs it.
    pub fn rider(&self) -> Duration {
        self.quickest
    }

    /// Between one validator's batches, unless they are full. Those far from the leader have the slowest
    /// transfers, so they get the most packets. Slow rounds gain nothing from many small batches.
    pub fn batch(&self, to_leader: Duration, cadence: &Cadence) -> Duration {
        // A slow machine in a quick network must not make its own clients wait longer still.
        let pace = self.proposal.min(cadence.mean_gap.max(self.quickest));
        (pace * 5 / 4).saturating_sub(to_leader / 6).max(pace.max(cadence.mean_gap) / 4)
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
