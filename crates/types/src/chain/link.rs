//! All that the engine and the transport have in common. The transport never looks inside a frame.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::{BATCH_BYTES_MAX, VALIDATORS_PER_GROUP};
use crate::{Committee, ValidatorId};

/// The newest that this release speaks.
pub const WIRE_VERSION: u16 = 9;

/// The wire versions that one end of a link speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WireVersions {
    pub newest: u16,
    pub oldest: u16,
}

impl WireVersions {
    /// A release speaks its predecessor's too.
    pub const SPOKEN: Self = Self { newest: WIRE_VERSION, oldest: 8 };

    /// The highest that both speak.
    pub fn agree(self, other: Self) -> Option<u16> {
        Some(self.newest.min(other.newest)).filter(|version| *version >= self.oldest.max(other.oldest))
    }
}

impl fmt::Display for WireVersions {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { newest, oldest } if newest == oldest => write!(f, "wire version {newest}"),
            Self { newest, oldest } => write!(f, "wire versions {oldest} to {newest}"),
        }
    }
}

/// Connections that are not yet authenticated. Each may hold a handoff, so this leaves about a hundred places.
pub fn handshake_bytes_max(committee: Committee) -> usize {
    (committee.size() * (24 << 10)).max(2 << 20)
}

/// What one peer's datagrams have brought of frames that are incomplete or out of turn. It holds a largest frame and
/// its parity.
pub fn held_bytes_per_peer(committee: Committee) -> usize {
    let least = (256 << 10).max(2 * Lane::Votes.frame_bytes_among(committee));
    least.max((16 << 20) / (committee.liars_max() + 2))
}

/// The same for all peers together. All who can lie leave room for two who do not.
pub fn held_bytes_max(committee: Committee) -> usize {
    held_bytes_per_peer(committee) * (committee.liars_max() + 2)
}

/// Datagrams that wait to be sealed and sent.
pub const SEALED_BYTES_MAX: usize = 1 << 20;

/// The largest frame of [`Lane::Shards`]. One fits a packet of 1,500 bytes.
pub const SHARD_FRAME_BYTES: usize = 1_400;

/// An unreliable frame that has waited so long is dropped, since it is of less use than those behind it.
pub const UNRELIABLE_WAIT_MAX: Duration = Duration::from_millis(500);
/// How often the engine is given each link's [`Delivery`].
pub const DELIVERIES_INTERVAL: Duration = Duration::from_millis(100);

/// A sample of how one link fares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delivery {
    /// How long frames now take to arrive and be acknowledged.
    pub time: Duration,
    /// What has arrived since the last sample.
    pub delivered_bytes: usize,
    /// What congestion control has yet to let onto the uplink, for the first time or after a loss.
    pub unsent_bytes: usize,
    /// What is on the uplink, and not yet acknowledged.
    pub flying_bytes: usize,
}

/// How a frame travels. Each lane has its own queues, so that votes never wait behind bodies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Reliable and ordered while the link is up. Parity mends most lost packets without a round trip.
    Votes,
    /// Reliable and ordered while the link is up. A lost packet costs a round trip.
    Bulk,
    /// As [`Lane::Votes`], for large frames.
    Batches,
    /// May be lost or overtaken. Leaves first and at once.
    Signals,
    /// May be lost or overtaken. Paced.
    Shards,
}

impl Lane {
    pub const ALL: [Self; 5] = [Self::Signals, Self::Shards, Self::Votes, Self::Batches, Self::Bulk];

    /// The largest frame in a network of any size. Beyond one group of validators, a note needs more room for a vote
    /// and a signature of each, and the offer of a snapshot for two handoffs.
    pub fn frame_bytes_among(self, committee: Committee) -> usize {
        let bytes_per_validator = match self {
            Self::Votes => 160,
            Self::Bulk => 320,
            Self::Signals | Self::Shards | Self::Batches => 0,
        };
        self.frame_bytes_max()
            + committee.numbers().saturating_sub(VALIDATORS_PER_GROUP) * bytes_per_validator
    }

    /// The largest frame that every network allows.
    pub const fn frame_bytes_max(self) -> usize {
        match self {
            Self::Shards => SHARD_FRAME_BYTES,
            Self::Signals | Self::Votes => 96 << 10,
            Self::Batches | Self::Bulk => BATCH_BYTES_MAX + (16 << 10),
        }
    }

    /// How much of a peer's share of the outbound queues may be in use with a frame of this lane. Heavy frames never
    /// take the last eighth, so they cannot crowd out votes.
    pub const fn queued_bytes_max(self, share_bytes: usize) -> usize {
        if matches!(self, Self::Signals | Self::Votes) { share_bytes } else { share_bytes - share_bytes / 8 }
    }

    pub const fn is_reliable(self) -> bool {
        !matches!(self, Self::Signals | Self::Shards)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    One(ValidatorId),
    Others,
}
