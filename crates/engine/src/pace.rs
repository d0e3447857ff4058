//! How often things are sent. Packets cost more than bytes, and a round of votes costs a packet for each
//! pair of validators, so the intervals grow with the network. After a quiet spell nothing waits.

use std::time::Duration;

use switchyard_types::Committee;

#[derive(Clone, Copy, Debug)]
pub struct Pace {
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
    pub fn new(committee: Committee) -> Self {
        let proposal = Duration::from_micros(250) * committee.size() as u32;
        Self { proposal, leader_check: proposal / 8, follower_check: proposal / 2, probe: proposal * 4 }
    }
}
