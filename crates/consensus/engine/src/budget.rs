//! The cap on buffered messages, as one sum with a term for each owner. A term that peers can fill is split
//! evenly between them, so a liar fills only its own share.

use std::time::Duration;

use switchyard_protocol::CHAIN_DEPTH_MAX;
use switchyard_types::limits::{
    BATCH_BYTES_MAX, MEMO_BYTES_MAX, PROPOSAL_BATCHES_MAX, PROPOSAL_EXPIRIES_MAX,
};
use switchyard_types::link::{Lane, SEALED_BYTES_MAX, handshake_bytes_max, held_bytes_max};
use switchyard_types::{BatchRef, Committee, Release, Signature, ValidatorId};

pub const CAP_BYTES_DEFAULT: usize = 384 << 20;

/// The cap unless one is configured. Up to 1 GiB it keeps each peer's share about what it is among 49. Beyond that
/// it is little more than the least, so that the largest network fits machines of 4 GiB.
pub fn usual_cap_bytes(committee: Committee) -> usize {
    peers_cap_bytes(committee) + SHARDS_BYTES_MORE + CLIENT_BYTES_MORE
}

/// The least cap that gives peers their usual shares. An origin takes its own share for that at its peers, so the usual
/// ones must not change from one release to the next.
fn peers_cap_bytes(committee: Committee) -> usize {
    let roomy = (committee.size() * (4 << 20)).clamp(256 << 20, 1 << 30);
    let least = (needed_bytes(committee) - LENT_BYTES_SINCE_V5) / 16 * 17;
    roomy.max(least.next_multiple_of(1 << 20)) + LENT_BYTES_SINCE_V5
}

/// All peers together are served at most this much a second.
const SERVED_BYTES_PER_SECOND: u64 = 192 << 20;

/// How long a peer waits for its next answer, after one for which so much was read or sent.
pub fn serving_time(committee: Committee, bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / (SERVED_BYTES_PER_SECOND / committee.size() as u64))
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
/// Nothing further beyond the anchor than this is kept, vote or proposal.
pub const SEQUENCE_WINDOW: u64 = 4096;
/// No commit is longer, but for its releases. It holds the batches that a validator has room for, their executions, and a
/// whole window of steps.
pub const COMMIT_BYTES_MAX: usize = PINNED_OR_UNWRITTEN_BYTES_MAX * 5 / 3;
/// The releases of a whole window of steps.
pub const COMMIT_RELEASES_BYTES_MAX: usize =
    SEQUENCE_WINDOW as usize * PROPOSAL_EXPIRIES_MAX * Release::BYTES_MAX;
/// The uncertified proposals themselves.
pub const PROPOSALS_BYTES_MAX: usize = 8 << 20;
/// One author's newest payloads, whole or half built, under the least cap. The leader is sure of what the recent holds leave of it.
pub const SHARDS_BYTES_MAX: usize = 12 << 20;
/// The same for all authors together.
pub const ALL_SHARDS_BYTES_MAX: usize = 16 << 20;
/// What both grow by, once the peers have their usual shares. A heavy load fills the least room in under half a second, and a
/// payload whose last shards take longer than that would be forgotten before they come.
const SHARDS_BYTES_MORE: usize = 32 << 20;
/// Of that, the recent holds that payloads may cite, and those of authors that neither lead nor are busy.
pub const HOLDS_BYTES_MAX: usize = 5 << 20;
pub const STRAY_HOLDS_BYTES_MAX: usize = 256 << 10;
/// What busy origins' unproposed batches may take beyond their shares of the pool.
pub const LENT_BYTES_MAX: usize = 48 << 20;
/// The part of it that is lent only from version 5 on, since earlier releases have no such room.
pub const LENT_BYTES_SINCE_V5: usize = 32 << 20;
/// Shards that have overtaken their author's plan.
pub const SHARDS_EARLY_BYTES_MAX: usize = 512 << 10;
/// Replies being read from disk for peers.
pub const SERVING_BYTES_MAX: usize = 8 << 20;
/// Clients' submissions, with room for their answers.
pub const CLIENT_BYTES_MIN: usize = 24 << 20;
/// What they get beyond that, once the peers have their usual shares. In all, about 130,000 single transfers can then be open.
const CLIENT_BYTES_MORE: usize = 64 << 20;
/// Clients' connections have this, and one part in so many of what the cap has beyond the least that will do.
const CONNECTIONS_BYTES_MIN: usize = 4 << 20;
const SPARE_PARTS: usize = 6;
/// Each peer's votes, reports, blame and messages for the next epoch.
pub const PEER_STATE_BYTES_MAX: usize = 224 << 10;
/// Each peer's requests that wait to be served.
pub const REQUESTS_BYTES_PER_PEER_MAX: usize = 24 << 10;
/// What each peer has this validator keep about each validator: two distances, a place in a plan that may be a relay group
/// of its own, and a signature in the quorum behind a claim.
const PAIR_BYTES: usize = size_of::<(Option<u16>, u16)>() + 80 + SIGNATURE_BYTES;
/// Checked quorums that are remembered, and certificates that are recent or wait to be committed.
pub const KNOWN_QUORUMS_MAX: usize = 128;
pub const RECENT_CERTIFICATES_MAX: usize = 256;
pub const WAITING_CERTIFICATES_MAX: usize = 256;
/// A laggard's waypoints have room of their own, for two answers, since a busy chain's certificates soon fill the rest.
pub const WAYPOINTS_MAX: usize = 128;
const QUORUMS_MAX: usize =
    KNOWN_QUORUMS_MAX + RECENT_CERTIFICATES_MAX + WAITING_CERTIFICATES_MAX + WAYPOINTS_MAX;
const SIGNATURE_BYTES: usize = size_of::<(ValidatorId, Signature)>();

const SHARED_BYTES: usize = PINNED_OR_UNWRITTEN_BYTES_MAX
    + PROPOSALS_BYTES_MAX
    + ALL_SHARDS_BYTES_MAX
    + LENT_BYTES_MAX
    + SHARDS_EARLY_BYTES_MAX
    + SEALED_BYTES_MAX
    + SERVING_BYTES_MAX
    + CLIENT_BYTES_MIN;
const ELASTIC_BYTES_PER_PEER_MAX: usize = 16 << 20;

fn inbound_bytes_per_peer(committee: Committee) -> usize {
    Lane::Votes.frame_bytes_among(committee) + Lane::Bulk.frame_bytes_among(committee)
}

/// Broadcasts that some peers have yet to be sent. One group of validators is sent them at once.
pub fn staggered_bytes_max(committee: Committee) -> usize {
    (committee.groups() - 1) * (64 << 10)
}

/// Each origin's manifests, and everybody's holdings in them.
pub fn manifests_bytes_max(committee: Committee) -> usize {
    committee.size() * crate::mempool::manifests::bytes_per_origin_max(committee)
}

/// The proposals that a module has been offered and has yet to accept: a leader's chain, or one from each validator.
fn offered_bytes_max(committee: Committee) -> usize {
    let largest = PROPOSAL_BATCHES_MAX * size_of::<BatchRef>() + MEMO_BYTES_MAX + 256;
    committee.size().max(CHAIN_DEPTH_MAX as usize) * largest
}

/// All but what grows with the cap.
fn fixed_bytes(committee: Committee) -> usize {
    let per_peer = PEER_STATE_BYTES_MAX
        + REQUESTS_BYTES_PER_PEER_MAX
        + inbound_bytes_per_peer(committee)
        + committee.size() * PAIR_BYTES
        + QUORUMS_MAX * SIGNATURE_BYTES;
    SHARED_BYTES
        + handshake_bytes_max(committee)
        + held_bytes_max(committee)
        + staggered_bytes_max(committee)
        + manifests_bytes_max(committee)
        + offered_bytes_max(committee)
        + committee.size() * per_peer
}

/// Half is for frames that wait to be sent, and holds the largest beside the eighth that is kept for votes.
fn elastic_bytes_per_peer_min(committee: Committee) -> usize {
    (3 * BATCH_BYTES_MAX).max(Lane::Bulk.frame_bytes_among(committee) * 7 / 3)
}

fn needed_bytes(committee: Committee) -> usize {
    fixed_bytes(committee) + CONNECTIONS_BYTES_MIN + committee.size() * elastic_bytes_per_peer_min(committee)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub cap_bytes: usize,
    /// Clients' submissions, with room for their answers.
    pub clients_bytes: usize,
    /// All that clients' connections hold: their buffers, their calls, half-sent requests and unread replies.
    pub connections_bytes: usize,
    /// What payloads may take beyond their least room.
    pub more_shards_bytes: usize,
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
        let (validators, needed_bytes) = (committee.size(), needed_bytes(committee));
        if cap_bytes < needed_bytes {
            return Err(CapTooSmall { cap_bytes, validators, needed_bytes });
        }
        let more_bytes = cap_bytes.saturating_sub(peers_cap_bytes(committee));
        let more_bytes = more_bytes.min(SHARDS_BYTES_MORE + CLIENT_BYTES_MORE);
        let more_shards_bytes = more_bytes.min(SHARDS_BYTES_MORE);
        let clients_bytes = CLIENT_BYTES_MIN + more_bytes - more_shards_bytes;
        let connections_bytes = CONNECTIONS_BYTES_MIN + (cap_bytes - needed_bytes - more_bytes) / SPARE_PARTS;
        Ok(Self::split(cap_bytes, [clients_bytes, connections_bytes, more_shards_bytes], committee))
    }

    /// The same cap among other members. A running validator must not stop for a newcomer, so a cap that has become too
    /// small rises to the least that will do.
    #[must_use]
    pub fn among(self, committee: Committee) -> Self {
        let kept = [self.clients_bytes, self.connections_bytes, self.more_shards_bytes];
        let least_bytes = needed_bytes(committee) - CLIENT_BYTES_MIN - CONNECTIONS_BYTES_MIN;
        Self::split(self.cap_bytes.max(least_bytes + kept.iter().sum::<usize>()), kept, committee)
    }

    fn split(cap_bytes: usize, chosen: [usize; 3], committee: Committee) -> Self {
        let [clients_bytes, connections_bytes, more_shards_bytes] = chosen;
        let taken_bytes = fixed_bytes(committee) - CLIENT_BYTES_MIN + chosen.iter().sum::<usize>();
        let elastic_bytes = ((cap_bytes - taken_bytes) / committee.size()).min(ELASTIC_BYTES_PER_PEER_MAX);
        Self {
            cap_bytes,
            clients_bytes,
            connections_bytes,
            more_shards_bytes,
            inbound_bytes_per_peer: inbound_bytes_per_peer(committee),
            outbound_bytes_per_peer: elastic_bytes / 2,
            pool_bytes_per_peer: elastic_bytes / 2,
        }
    }
}

#[cfg(test)]
mod tests {
    use switchyard_types::limits::VALIDATORS_MAX;
    use switchyard_types::{AccountId, Digest, FaultModel, Transfer, encode};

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
    fn a_window_of_releases_is_counted_and_has_no_more_lines_than_the_batches_may() {
        let (from, to) = (AccountId(0), AccountId(1));
        let labelled = Transfer { from, to, amount: 1, reference: "x".into() };
        let labels = switchyard_types::HoldLabels::of((&labelled).into());
        let release =
            Release { payer: from, payee: to, amount: 1, hold: Digest::ZERO, labels, salt: Some([1; 16]) };
        let transfer = Transfer { from, to, amount: 1, reference: String::new() };
        let releases = SEQUENCE_WINDOW as usize * PROPOSAL_EXPIRIES_MAX;
        assert!(releases <= PINNED_OR_UNWRITTEN_BYTES_MAX / encode(&transfer).len());
        assert_eq!(encode(&release).len(), Release::BYTES_MAX);
    }

    #[test]
    fn the_terms_add_up_to_no_more_than_the_cap() {
        assert_eq!([1, 4, 49].map(|size| usual_cap_bytes(Committee::new(size))), [CAP_BYTES_DEFAULT; 3]);
        for committee in (1..=VALIDATORS_MAX).map(Committee::new) {
            let cap_bytes = usual_cap_bytes(committee);
            let budget = Budget::new(cap_bytes, committee).unwrap();
            let elastic_bytes = budget.outbound_bytes_per_peer + budget.pool_bytes_per_peer;
            assert!(elastic_bytes >= 3 * BATCH_BYTES_MAX);
            assert!(budget.outbound_bytes_per_peer / 8 * 7 >= Lane::Bulk.frame_bytes_among(committee));
            let peers_bytes = committee.size() * elastic_bytes;
            let clients_bytes = budget.clients_bytes - CLIENT_BYTES_MIN + budget.connections_bytes;
            assert!(
                fixed_bytes(committee) + budget.more_shards_bytes + clients_bytes + peers_bytes <= cap_bytes
            );
            assert_eq!(budget.among(committee), budget);
            assert!(cap_bytes <= 5 << 29, "{committee:?} leaves too little of 4 GiB for the ledger");
        }
    }

    #[test]
    fn the_least_cap_that_is_asked_for_will_do_and_each_byte_beyond_it_is_given_out_at_most_once() {
        let given = |budget: Budget, validators: usize| {
            let each =
                budget.inbound_bytes_per_peer + budget.outbound_bytes_per_peer + budget.pool_bytes_per_peer;
            budget.clients_bytes + budget.connections_bytes + budget.more_shards_bytes + validators * each
        };
        for validators in [1, 4, 49, 199, VALIDATORS_MAX] {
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
