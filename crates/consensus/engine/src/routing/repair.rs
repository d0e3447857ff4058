//! How much a validator gives to those who ask it for shards.

use switchyard_types::{Committee, Time, ValidatorId};

use crate::tuning::SHARD_LIFETIME;

/// A validator gives away one part in so many of the bytes that it has been sent. That makes up for a third of the relays.
const GIVEN_PARTS: usize = 2;
/// It is shared evenly among those who have lately asked, so that beggars cannot take an honest validator's part.
const ASKERS_MIN: usize = 2;
/// What one asker may save up.
const BURST_BYTES: u64 = 128 << 10;
/// It gives so many times less for a payload that was dispersed flat, since its uplink is fuller then and honest peers seldom lack one.
const FLAT_THRIFT: usize = 8;

#[derive(Clone, Copy, Default)]
struct Peer {
    asked: Option<Time>,
    given_bytes: u64,
}

pub struct Repair {
    peers: Vec<Peer>,
    /// What each asker has been allowed since the start.
    allowed_bytes: u64,
    askers: usize,
}

impl Repair {
    pub fn new(committee: Committee) -> Self {
        Self { peers: vec![Peer::default(); committee.numbers()], allowed_bytes: BURST_BYTES, askers: 0 }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.peers.resize_with(committee.numbers(), Default::default);
    }

    pub fn note_payload(&mut self, bytes: usize, is_flat: bool) {
        let parts = if is_flat { GIVEN_PARTS * FLAT_THRIFT } else { GIVEN_PARTS };
        self.allowed_bytes += (bytes / parts / self.askers.max(ASKERS_MIN)) as u64;
    }

    pub fn review(&mut self, now: Time) {
        let is_asker = |peer: &&Peer| peer.asked.is_some_and(|then| now - then < SHARD_LIFETIME);
        self.askers = self.peers.iter().filter(is_asker).count();
    }

    /// Whether `asker` may have an answer of so many `bytes`. If so, it is charged for them.
    pub fn affords(&mut self, now: Time, asker: ValidatorId, bytes: usize) -> bool {
        let peer = &mut self.peers[asker.index()];
        (peer.asked, peer.given_bytes) = (Some(now), peer.given_bytes.max(self.allowed_bytes - BURST_BYTES));
        let affords = peer.given_bytes < self.allowed_bytes;
        peer.given_bytes += (usize::from(affords) * bytes) as u64;
        affords
    }
}
