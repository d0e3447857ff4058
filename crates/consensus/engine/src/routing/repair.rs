//! Whom a validator asks for the pieces that it is left short of, and how much it gives to those who ask.
//!
//! Everybody keeps the newest parcels, so the work of repair is spread over all honest validators and not left to the author.

use std::time::Duration;

use switchyard_types::*;

use crate::tuning::{HELPER_REST, NEIGHBOUR_DISTANCE_MAX, PIECE_LIFETIME};

/// A validator gives away one part in so many of the bytes that it has been dealt. That makes up for a third of the relays.
const GIVEN_PARTS: usize = 2;
/// It is shared evenly among those who have lately asked, so that beggars cannot take an honest validator's part.
const ASKERS_MIN: usize = 2;
/// With no more askers than this, each gets enough from all its helpers together.
const OVERRUN_ASKERS: usize = 8;
const FAILURES_MAX: u32 = 3;
/// What one asker may save up.
const BURST_BYTES: u64 = 128 << 10;
/// It gives so many times less for a parcel that was dealt flat, since its line is fuller then and honest peers seldom lack one.
const FLAT_THRIFT: usize = 8;

#[derive(Clone, Copy, Default)]
struct Peer {
    /// It has failed to complete a parcel, and is not asked before this.
    rests_until: Time,
    /// How often it has failed since it last completed one.
    failures: u32,
    asked: Option<Time>,
    given_bytes: u64,
}

pub struct Repair {
    peers: Vec<Peer>,
    /// What each asker has been allowed since the start.
    allowed_bytes: u64,
    askers: usize,
    /// When it last had nothing left for an asker.
    refused: Option<Time>,
}

impl Repair {
    pub fn new(committee: Committee) -> Self {
        Self {
            peers: vec![Peer::default(); committee.numbers()],
            allowed_bytes: BURST_BYTES,
            askers: 0,
            refused: None,
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.peers.resize_with(committee.numbers(), Default::default);
    }

    /// One of the nearest `candidates` that has not lately failed, if there is any. They take turns.
    pub fn helper(
        &self,
        now: Time,
        candidates: impl Iterator<Item = ValidatorId>,
        trip_to: impl Fn(ValidatorId) -> Duration,
        turn: u64,
    ) -> Option<ValidatorId> {
        let rank = |peer: ValidatorId| (self.peers[peer.index()].rests_until - now, trip_to(peer));
        let mut trips = Vec::from_iter(candidates.map(|peer| (rank(peer), peer)));
        let (least_rest, nearest) = trips.iter().min()?.0;
        trips.retain(|((rest, trip), _)| *rest == least_rest && *trip <= nearest + NEIGHBOUR_DISTANCE_MAX);
        Some(trips[(turn % trips.len() as u64) as usize].1)
    }

    pub fn note_failure(&mut self, now: Time, helper: ValidatorId) {
        let peer = &mut self.peers[helper.index()];
        if now >= peer.rests_until {
            peer.rests_until = now + HELPER_REST * 4_u32.pow(peer.failures);
            peer.failures = FAILURES_MAX.min(peer.failures + 1);
        }
    }

    pub fn note_success(&mut self, helper: ValidatorId) {
        self.peers[helper.index()].failures = 0;
    }

    pub fn note_parcel(&mut self, bytes: usize, is_flat: bool) {
        let parts = if is_flat { GIVEN_PARTS * FLAT_THRIFT } else { GIVEN_PARTS };
        self.allowed_bytes += (bytes / parts / self.askers.max(ASKERS_MIN)) as u64;
    }

    pub fn review(&mut self, now: Time) {
        let is_asker = |peer: &&Peer| peer.asked.is_some_and(|then| now - then < PIECE_LIFETIME);
        self.askers = self.peers.iter().filter(is_asker).count();
    }

    /// Whether `asker` may have an answer of so many `bytes`. If so, it is charged for them.
    pub fn affords(&mut self, now: Time, asker: ValidatorId, bytes: usize) -> bool {
        let peer = &mut self.peers[asker.index()];
        (peer.asked, peer.given_bytes) = (Some(now), peer.given_bytes.max(self.allowed_bytes - BURST_BYTES));
        let affords = peer.given_bytes < self.allowed_bytes;
        peer.given_bytes += (usize::from(affords) * bytes) as u64;
        self.refused = if affords { self.refused } else { Some(now) };
        affords
    }

    /// Whether so many ask for so much that an honest one may go short.
    pub fn is_overrun(&self, now: Time) -> bool {
        self.askers > OVERRUN_ASKERS && self.refused.is_some_and(|then| now - then < PIECE_LIFETIME / 4)
    }
}
