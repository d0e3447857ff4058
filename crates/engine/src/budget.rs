//! The cap on buffered messages, as one sum with a term for each owner. A term that peers can fill is split
//! evenly between them, so a liar fills only its own share.

use switchyard_types::Committee;
use switchyard_types::limits::BATCH_BYTES_MAX;
use switchyard_types::link::{HANDSHAKE_BYTES_MAX, HELD_BYTES_MAX, Lane};

pub const CAP_BYTES_DEFAULT: usize = 256 << 20;

/// The cap that a new configuration gets. It keeps each peer's share about what it is among 49.
pub fn usual_cap_bytes(committee: Committee) -> usize {
    CAP_BYTES_DEFAULT.max(committee.size() * (4 << 20))
}

/// The most that a leader's window of uncertified batches widens to.
pub const PIPELINE_BYTES_MAX: usize = 10 << 20;
/// The batches that a validator pins for proposals on their proposer's word.
/// The same on every validator, so that each can take any run of proposals that another has certified.
pub const PINNED_BYTES_MAX: usize = 12 << 20;
/// Those, and all that quorums can back beyond one anchor, which is under three times as much:
///
/// - More than half of the honest validators took each proposal that a quorum of everyone backs on its proposer's
///   word. So all such proposals come to less than twice the room for that.
/// - A panel's quorum may have one honest signer. But a panel narrows only after a certificate of its view, so the
///   panels' quorums beyond the newest certificate are of one view. They lie on one chain, which that signer holds.
///
/// Records that wait for the disk hold the same batches, perhaps for longer, and so share this room.
pub const PINNED_OR_UNWRITTEN_BYTES_MAX: usize = 4 * PINNED_BYTES_MAX;
/// The uncertified proposals themselves.
pub const PROPOSALS_BYTES_MAX: usize = 8 << 20;
/// The leader's newest parcels, whole or half built.
pub const PIECES_BYTES_MAX: usize = 12 << 20;
/// Pieces that have overtaken their leader's plan.
pub const PIECES_EARLY_BYTES_MAX: usize = 512 << 10;
/// Replies being read from disk for peers.
pub const SERVING_BYTES_MAX: usize = 8 << 20;
/// Clients' submissions, with room for their answers.
pub const CLIENT_BYTES_MAX: usize = 24 << 20;
/// Clients' connections have this, and one part in so many of what the cap has beyond the least that will do.
const CONNECTIONS_BYTES_MIN: usize = 4 << 20;
const SPARE_PARTS: usize = 6;
/// Each peer's votes, reports and messages for the next epoch.
pub const PEER_STATE_BYTES_MAX: usize = 192 << 10;

const SHARED_BYTES: usize = PINNED_OR_UNWRITTEN_BYTES_MAX
    + PROPOSALS_BYTES_MAX
    + PIECES_BYTES_MAX
    + PIECES_EARLY_BYTES_MAX
    + SERVING_BYTES_MAX
    + HANDSHAKE_BYTES_MAX
    + HELD_BYTES_MAX
    + CLIENT_BYTES_MAX;
const INBOUND_BYTES_PER_PEER: usize = Lane::Votes.frame_bytes_max() + Lane::Bulk.frame_bytes_max();
const FIXED_BYTES_PER_PEER: usize = PEER_STATE_BYTES_MAX + INBOUND_BYTES_PER_PEER;
const ELASTIC_BYTES_PER_PEER_MIN: usize = 3 * BATCH_BYTES_MAX;
const ELASTIC_BYTES_PER_PEER_MAX: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub cap_bytes: usize,
    /// All that clients' connections hold: their buffers, their calls, half-sent requests and unread replies.
    pub connections_bytes: usize,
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
        let needed_bytes = fixed_bytes + CONNECTIONS_BYTES_MIN + validators * ELASTIC_BYTES_PER_PEER_MIN;
        if cap_bytes < needed_bytes {
            return Err(CapTooSmall { cap_bytes, validators, needed_bytes });
        }
        let connections_bytes = CONNECTIONS_BYTES_MIN + (cap_bytes - needed_bytes) / SPARE_PARTS;
        let elastic_bytes =
            ((cap_bytes - fixed_bytes - connections_bytes) / validators).min(ELASTIC_BYTES_PER_PEER_MAX);
        Ok(Self {
            cap_bytes,
            connections_bytes,
            inbound_bytes_per_peer: INBOUND_BYTES_PER_PEER,
            outbound_bytes_per_peer: elastic_bytes / 2,
            pool_bytes_per_peer: elastic_bytes / 2,
        })
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::FaultModel;
    use switchyard_types::limits::VALIDATORS_MAX;

    use super::*;

    #[test]
    fn all_that_quorums_can_back_fits_beside_a_proposers_word_at_every_size() {
        for committee in (1..=VALIDATORS_MAX).map(Committee::new) {
            let honest = committee.size() - committee.liars_max();
            let honest_signers = committee.quorum(FaultModel::Byzantine) - committee.liars_max();
            let (word, wide, narrow) =
                (PINNED_BYTES_MAX, PINNED_BYTES_MAX * honest / honest_signers, PINNED_BYTES_MAX);
            assert!(word + wide + narrow <= PINNED_OR_UNWRITTEN_BYTES_MAX, "{committee:?}");
        }
    }

    #[test]
    fn the_terms_add_up_to_no_more_than_the_cap() {
        for validators in [1, 4, 49, 199] {
            let cap_bytes = usual_cap_bytes(Committee::new(validators));
            let budget = Budget::new(cap_bytes, Committee::new(validators)).unwrap();
            let elastic_bytes = budget.outbound_bytes_per_peer + budget.pool_bytes_per_peer;
            assert!(elastic_bytes >= ELASTIC_BYTES_PER_PEER_MIN);
            let peers_bytes = validators * (FIXED_BYTES_PER_PEER + elastic_bytes);
            assert!(SHARED_BYTES + budget.connections_bytes + peers_bytes <= cap_bytes);
        }
    }

    #[test]
    fn the_least_cap_that_is_asked_for_will_do_and_each_byte_beyond_it_is_given_out_at_most_once() {
        let given = |budget: Budget, validators: usize| {
            let each =
                budget.inbound_bytes_per_peer + budget.outbound_bytes_per_peer + budget.pool_bytes_per_peer;
            budget.connections_bytes + validators * each
        };
        for validators in [1, 4, 49, 199] {
            let committee = Committee::new(validators);
            let needed_bytes = Budget::new(0, committee).unwrap_err().needed_bytes;
            let least = Budget::new(needed_bytes, committee).unwrap();
            assert!(
                least.pool_bytes_per_peer * 3 / 4 > BATCH_BYTES_MAX,
                "a validator can send a whole batch"
            );
            let usual = Budget::new(usual_cap_bytes(committee), committee).unwrap();
            assert!(given(usual, validators) - given(least, validators) <= usual.cap_bytes - needed_bytes);
        }
    }
}
