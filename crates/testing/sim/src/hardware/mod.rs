//! What a machine can do in a second. Unless a setup names its hardware, uplinks and processors have no limit.

mod processor;
mod uplink;

use std::time::Duration;

pub(crate) use processor::{Processor, Thread};
pub(crate) use uplink::{Departure, Downlink, Uplink};

#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// A fraction stands for one slow core, so that a small load can fill a machine.
    pub cores: f64,
    /// Of the uplink to the other validators. Clients do not use it.
    pub uplink_mbit: f64,
    pub downlink_mbit: f64,
    /// The part of their time that votes and signals take on an uplink. One that is narrowed with the load would overrate them.
    pub urgent_weight: f64,
    pub costs: Costs,
}

impl Hardware {
    pub fn new(cores: f64, mbit: f64) -> Self {
        assert!(cores > 0.0 && mbit > 0.0, "a machine needs a processor and an uplink");
        Self { cores, uplink_mbit: mbit, downlink_mbit: mbit, urgent_weight: 1.0, costs: Costs::default() }
    }
}

/// The time of one whole core.
#[derive(Clone, Copy, Debug)]
pub struct Costs {
    /// For the consensus thread to wake, run its timers and flush.
    pub turn: Duration,
    /// On the consensus threads of both the sender and the receiver.
    pub packet: Duration,
    pub byte: Duration,
    /// On the consensus thread, for each signature that arrives in a vote or a quorum.
    pub vote_signature: Duration,
    /// For each submission, at its origin's intake and on everybody else's verifiers.
    pub signature: Duration,
    /// On the ledger's thread, each time that they are executed.
    pub submission: Duration,
    pub transfer: Duration,
}

/// Those of a release build on a Xeon with AVX-512. `journal/decisions/simulated-hardware.md` says where each comes from.
impl Default for Costs {
    fn default() -> Self {
        Self {
            turn: Duration::from_micros(30),
            packet: Duration::from_micros(6),
            byte: Duration::from_nanos(10),
            vote_signature: Duration::from_micros(20),
            signature: Duration::from_micros(9),
            submission: Duration::from_nanos(2_600),
            transfer: Duration::from_nanos(600),
        }
    }
}

impl Costs {
    pub(crate) fn of_frame(&self, bytes: usize, packets: usize) -> Duration {
        self.byte * bytes as u32 + self.packet * packets as u32
    }
}
