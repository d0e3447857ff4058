//! The cap on buffered messages, as one sum with a term for each owner. A term that peers can fill is split
//! evenly between them, so a liar fills only its own share.

use switchyard_types::Committee;
use switchyard_types::limits::BATCH_BYTES_MAX;

use crate::wire::Lane;

pub const CAP_BYTES_DEFAULT: usize = 256 << 20;

/// The batches that a leader keeps in uncertified proposals.
pub const PIPELINE_BYTES_MAX: usize = 10 << 20;
/// The batches that a validator pins for proposals on their proposer's word. It has as much again for those
/// that a quorum backs, and again for those that it is catching up on.
/// The same on every validator, so that each can take any run of proposals that another has certified.
pub const PINNED_BYTES_MAX: usize = 16 << 20;
/// The uncertified proposals themselves.
pub const PROPOSALS_BYTES_MAX: usize = 8 << 20;
/// Replies being read from disk for peers.
pub const SERVING_BYTES_MAX: usize = 8 << 20;
/// Connections that are not yet authenticated.
pub const HANDSHAKE_BYTES_MAX: usize = 2 << 20;
/// Clients' requests that are not yet in a batch.
pub const CLIENT_BYTES_MAX: usize = 24 << 20;
/// Each peer's votes, claims and messages for the next epoch.
pub const PEER_STATE_BYTES_MAX: usize = 192 << 10;

const SHARED_BYTES: usize =
    3 * PINNED_BYTES_MAX + PROPOSALS_BYTES_MAX + SERVING_BYTES_MAX + HANDSHAKE_BYTES_MAX + CLIENT_BYTES_MAX;
const INBOUND_BYTES_PER_PEER: usize = Lane::Votes.frame_bytes_max() + Lane::Bulk.frame_bytes_max();
const FIXED_BYTES_PER_PEER: usize = PEER_STATE_BYTES_MAX + INBOUND_BYTES_PER_PEER;
const ELASTIC_BYTES_PER_PEER_MIN: usize = 3 * BATCH_BYTES_MAX;
const ELASTIC_BYTES_PER_PEER_MAX: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub cap_bytes: usize,
    /// Frames being read, or read and not yet given to the engine, on both lanes.
    pub inbound_bytes_per_peer: usize,
    /// Frames waiting to be sent, on both lanes.
    pub outbound_bytes_per_peer: usize,
    /// Batches that are not in a proposal yet.
    pub pool_bytes_per_peer: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a buffer cap of {cap_bytes} bytes is too small for {validators} validators, which need {needed_bytes}"
)]
pub struct CapTooSmall {
    pub cap_bytes: usize,
    pub validators: usize,
    pub needed_bytes: usize,
}

impl Budget {
    pub fn new(cap_bytes: usize, committee: Committee) -> Result<Self, CapTooSmall> {
        let validators = committee.size();
        let fixed_bytes = SHARED_BYTES + validators * FIXED_BYTES_PER_PEER;
        let needed_bytes = fixed_bytes + validators * ELASTIC_BYTES_PER_PEER_MIN;
        if cap_bytes < needed_bytes {
            return Err(CapTooSmall { cap_bytes, validators, needed_bytes });
        }
        let elastic_bytes = ((cap_bytes - fixed_bytes) / validators).min(ELASTIC_BYTES_PER_PEER_MAX);
        Ok(Self {
            cap_bytes,
            inbound_bytes_per_peer: INBOUND_BYTES_PER_PEER,
            outbound_bytes_per_peer: elastic_bytes / 2,
            pool_bytes_per_peer: elastic_bytes / 2,
        })
    }
}
