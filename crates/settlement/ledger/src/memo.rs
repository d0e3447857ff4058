//! The short hashes by which ids are remembered.
//!
//! Keys have 112 bits, so nobody can hit another's id or name. The other hashes only tell a retry from a
//! conflict, and neither of those moves money.

use switchyard_crypto::{HashDomain, hash_each};
use switchyard_types::{AccountId, Digest, PublicKey, Scope, SubmissionId};

use crate::register::Key;

const ID: HashDomain = HashDomain::new("switchyard 1 id memo");
const TURN: HashDomain = HashDomain::new("switchyard 1 turn memo");
const TRY: HashDomain = HashDomain::new("switchyard 4 try memo");
const KEY_CHANGE: HashDomain = HashDomain::new("switchyard 5 key change");

/// The key, and 6 bytes for the contents.
pub const ID_MEMO_BYTES: usize = 20;

pub fn prefix<const BYTES: usize>(digest: Digest) -> [u8; BYTES] {
    std::array::from_fn(|i| digest.0[i])
}

/// Inputs of exactly one BLAKE3 block can be hashed many at once, in a tenth of the time.
type Padded = [u8; 64];

fn padded_id(scope: Scope, id: &SubmissionId) -> Padded {
    let mut padded = [0; 64];
    borsh::to_writer(&mut padded[..], &(scope, id)).expect("a scope and an id fit");
    padded
}

pub fn id_key(scope: Scope, id: &SubmissionId) -> Key {
    prefix(ID.hash(&padded_id(scope, id)))
}

/// The [`id_key`] of each.
pub fn id_keys(ids: impl Iterator<Item = (Scope, SubmissionId)>) -> Vec<Key> {
    let padded = Vec::from_iter(ids.map(|(scope, id)| padded_id(scope, &id)));
    let mut keys = Vec::with_capacity(padded.len());
    hash_each(&ID, padded.len(), |i| &padded[i], |_, hash| keys.push(prefix(Digest(hash))));
    keys
}

/// A member's orders and its validator's rejoins take turns apart, since different keys sign them.
pub fn turn_key(scope: Scope, is_order: bool, second: u64) -> Key {
    prefix(TURN.hash_value(&(scope, is_order, second)))
}

/// That of an actor's refused tries on the hold or deal `record`, whose ids are of this `second`.
pub fn try_key(actor: AccountId, record: Digest, second: u64) -> Key {
    prefix(TRY.hash_value(&(actor, record, second)))
}

#[derive(Clone, Copy, borsh::BorshSerialize)]
pub enum KeyChange {
    Lost,
    Regained,
}

pub fn key_change_key(change: KeyChange, account: AccountId, key: &PublicKey) -> Key {
    prefix(KEY_CHANGE.hash_value(&(change, account, key)))
}
