//! Holds what an engine buffers against its budget. Each owner is held to its own term, since the whole cap is
//! far more than any short run could fill.

use switchyard_engine::budget::*;

use super::Violation;

/// One peer's votes and messages for the next epoch. The rest of [`PEER_STATE_BYTES_MAX`] is not theirs to fill.
pub const PEER_MESSAGES_BYTES_MAX: usize = 192 << 10;
const _: () = assert!(PEER_MESSAGES_BYTES_MAX <= PEER_STATE_BYTES_MAX);

pub fn check_buffers(
    budget: &Budget,
    validators: usize,
    buffered: &[(String, usize)],
) -> Result<(), Violation> {
    for (owner, bytes) in buffered {
        let cap_bytes = match owner.as_str() {
            "pool" => validators * budget.pool_bytes_per_peer + LENT_BYTES_MAX,
            "manifests" => manifests_bytes_max(switchyard_types::Committee::new(validators)),
            "pinned" => PINNED_OR_UNWRITTEN_BYTES_MAX,
            "proposals" => PROPOSALS_BYTES_MAX,
            "pieces" => ALL_SHARDS_BYTES_MAX + budget.more_shards_bytes + SHARDS_EARLY_BYTES_MAX,
            "serving" => SERVING_BYTES_MAX + validators * REQUESTS_BYTES_PER_PEER_MAX,
            _ => validators * PEER_MESSAGES_BYTES_MAX,
        };
        if *bytes > cap_bytes {
            return Err(Violation::OverCap { owner: owner.clone(), bytes: *bytes, cap_bytes });
        }
    }
    Ok(())
}
