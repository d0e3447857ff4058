//! How a payload of some length is cut into shards.
//!
//! The shards come in three [tiers](Tier), of which any large enough set rebuilds the payload. Wire version 8 has only the first.
//! A large payload with tiers also has a reserve, and its shards are proved by [covers](super::covers).

use std::ops::Range;

use switchyard_types::limits::{PROPOSAL_BATCHES_MAX, PROPOSAL_BYTES_MAX};
use switchyard_types::link::SHARD_FRAME_BYTES;

use super::Node;
use super::covers::TAGS_MAX;
use super::packing::EXPANSION_MAX;

/// A shard's frame, without its path and its data.
pub(super) const WRAPPING_BYTES: usize = 109;
/// The same for a shard that a cover proves.
const BARE_WRAPPING_BYTES: usize = 39;
/// Holds the largest note of the largest network.
pub(super) const NOTE_BYTES_MAX: usize = 224 << 10;
/// Abridging adds seven bytes to a submission that it cannot shorten, and none has under 112.
pub(super) const PAYLOAD_BYTES_MAX: usize = PROPOSAL_BYTES_MAX + PROPOSAL_BYTES_MAX / 16 + NOTE_BYTES_MAX;
/// A batch takes this much of an unpacked payload for its length and its place in the proposal.
const CARRIED_BYTES_MIN: usize = 42;
/// What a batch takes in memory beside its bytes.
const BATCH_OVERHEAD_BYTES: usize = size_of::<switchyard_types::Batch>() + 32;

/// So many spare shards make a small payload as safe from a lost packet as a large one.
const PARITY_MIN: usize = 2;
/// Without a reserve, parity covers two of ten relays.
const DATA_PER_PARITY: usize = 4;
/// Beyond so many shards it is half as dense. The load is then high, and every packet costs processor time.
const DENSE_DATA_MAX: usize = 32;
/// A smaller payload has no reserve and no covers. They would save few packets, and each slow relay would cost it a wait.
const UNRESERVED_BYTES_MAX: usize = 32 << 10;
/// With a reserve, the first tier's parity covers only lost packets.
const DATA_PER_FIRST_PARITY: usize = 32;
/// A reserve has so many hundredths of the shards that are needed. That makes up for two of a group's relays and dispersers.
const RESERVE_PERCENT: usize = 28;
/// So many flat shards are dispersed beyond half as many again as are needed, for lost packets and bad luck.
const FLAT_MARGIN: usize = 6;
const DATA_PER_FLAT_MARGIN: usize = 32;
/// The flat tier has up to so many more, since the liars may be those relays that have one shard more than the others.
const FLAT_ROUNDING_MAX: usize = 10;
/// Set in a shard's `size` if its payload has all tiers. Since wire version 9.
const IS_TIERED: u32 = 1 << 31;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tier {
    /// A few more shards than are needed, which go through the dispersers and each group's relays to everybody.
    First,
    /// These go the same way, but a relay passes them on only if its group is short.
    Reserve,
    /// Each goes to one validator, which sends it to all others. An author disperses these when the relay groups fail.
    Flat,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub payload_bytes: usize,
    pub needed: usize,
    /// Those of the first tier.
    pub first: usize,
    /// Those and the reserve.
    pub circling: usize,
    pub shards: usize,
    pub data_bytes: usize,
    /// Of the Merkle tree. With covers there is none.
    pub(super) depth: usize,
}

fn wrapping_bytes(depth: usize) -> usize {
    if depth == 0 { BARE_WRAPPING_BYTES } else { WRAPPING_BYTES + depth * size_of::<Node>() }
}

fn flat_min(needed: usize) -> usize {
    needed * 3 / 2 + FLAT_MARGIN + needed / DATA_PER_FLAT_MARGIN
}

impl Shape {
    /// The shape with only a first tier. None if no payload has this length.
    pub fn of(payload_bytes: usize) -> Option<Self> {
        Self::new(payload_bytes, false)
    }

    pub fn new(payload_bytes: usize, is_tiered: bool) -> Option<Self> {
        let has_reserve = is_tiered && payload_bytes > UNRESERVED_BYTES_MAX;
        let at_depth = |depth: usize| {
            let needed = payload_bytes.div_ceil((SHARD_FRAME_BYTES - wrapping_bytes(depth)) / 2 * 2);
            let [parity, reserve] = match has_reserve {
                true => [
                    (1 + needed / DATA_PER_FIRST_PARITY).max(PARITY_MIN),
                    (needed * RESERVE_PERCENT).div_ceil(100),
                ],
                false => [PARITY_MIN + (needed + needed.min(DENSE_DATA_MAX)) / (2 * DATA_PER_PARITY), 0],
            };
            let flat = if is_tiered { flat_min(needed) + (needed / 2).min(FLAT_ROUNDING_MAX) } else { 0 };
            let first = needed + parity;
            let (circling, shards) = (first + reserve, first + reserve + flat);
            let data_bytes = payload_bytes.div_ceil(needed).next_multiple_of(2);
            (has_reserve || shards <= 1 << depth).then_some(Self {
                payload_bytes,
                needed,
                first,
                circling,
                shards,
                data_bytes,
                depth,
            })
        };
        (1..=PAYLOAD_BYTES_MAX)
            .contains(&payload_bytes)
            .then(|| (usize::from(!has_reserve)..).find_map(at_depth))?
    }

    /// The inverse of [`Self::size`].
    pub fn of_size(size: u32) -> Option<Self> {
        Self::new((size & !IS_TIERED) as usize, size & IS_TIERED != 0)
    }

    /// How a shard states its payload's shape.
    pub fn size(&self) -> u32 {
        self.payload_bytes as u32 | if self.is_tiered() { IS_TIERED } else { 0 }
    }

    pub fn is_tiered(&self) -> bool {
        self.shards > self.first
    }

    pub fn has_reserve(&self) -> bool {
        self.circling > self.first
    }

    pub fn has_covers(&self) -> bool {
        self.depth == 0
    }

    /// The indexes of its covers, which follow those of the shards: first for the relay groups' tiers, and then for the flat one.
    pub fn covers(&self) -> [Range<usize>; 2] {
        let count = |shards: usize| if self.has_covers() { shards.div_ceil(TAGS_MAX) } else { 0 };
        let between = self.shards + count(self.circling);
        [self.shards..between, between..between + count(self.shards - self.circling)]
    }

    /// The shards that the cover at `index` proves. None if that is no cover's.
    pub fn covered(&self, index: usize) -> Option<Range<usize>> {
        let tiers = self.covers().into_iter().zip([0..self.circling, self.circling..self.shards]);
        let (covers, shards) = tiers.into_iter().find(|(covers, _)| covers.contains(&index))?;
        let start = shards.start + (index - covers.start) * TAGS_MAX;
        Some(start..shards.end.min(start + TAGS_MAX))
    }

    /// The index of a shard's cover, and its place in that.
    pub fn cover_of(&self, index: usize) -> (usize, usize) {
        let is_flat = index >= self.circling;
        let place = if is_flat { index - self.circling } else { index };
        (self.covers()[usize::from(is_flat)].start + place / TAGS_MAX, place % TAGS_MAX)
    }

    pub fn tier_of(&self, index: usize) -> Tier {
        match index {
            _ if index < self.first => Tier::First,
            _ if index < self.circling => Tier::Reserve,
            _ => Tier::Flat,
        }
    }

    pub fn shards_of(&self, tier: Tier) -> Range<usize> {
        match tier {
            Tier::First => 0..self.first,
            Tier::Reserve => self.first..self.circling,
            Tier::Flat => self.circling..self.shards,
        }
    }

    /// The flat shards that are dispersed to so many `relays` in turn. Among up to 48, no third of them holds too many of a large payload's.
    pub fn flat_shards(&self, relays: usize) -> Range<usize> {
        let liars = relays / 3;
        let enough = self.needed + liars * self.needed.div_ceil((relays - liars).max(1));
        self.circling..self.shards.min(self.circling + enough.max(flat_min(self.needed)))
    }

    /// All its shards' frames have this length.
    pub fn frame_bytes(&self) -> usize {
        wrapping_bytes(self.depth) + self.data_bytes
    }

    pub(super) fn unpacked_bytes_max(&self) -> usize {
        PAYLOAD_BYTES_MAX.min(self.payload_bytes * EXPANSION_MAX)
    }

    /// The most that such a payload's batches take in memory.
    pub fn batch_bytes_max(&self) -> usize {
        let unpacked = self.unpacked_bytes_max();
        unpacked + PROPOSAL_BATCHES_MAX.min(unpacked / CARRIED_BYTES_MIN) * BATCH_OVERHEAD_BYTES
    }
}
