//! The hashes of crates/types/README.md, written again so that a check does not rest on the code that it checks.

use borsh::BorshSerialize;
use switchyard_types::{Digest, encode};

pub fn hasher(label: &str) -> blake3::Hasher {
    let (mut key, text) = ([0; 32], format!("switchyard 1 {label}"));
    key[..text.len()].copy_from_slice(text.as_bytes());
    blake3::Hasher::new_keyed(&key)
}

pub fn hash_bytes(label: &str, bytes: &[u8]) -> Digest {
    Digest(hasher(label).update(bytes).finalize().into())
}

pub fn hash(label: &str, value: &impl BorshSerialize) -> Digest {
    hash_bytes(label, &encode(value))
}

/// The hash of `value` with the fewest zeros after it that make its length a multiple of 64.
pub fn hash_padded(label: &str, value: &impl BorshSerialize) -> Digest {
    let mut bytes = encode(value);
    bytes.resize(bytes.len().next_multiple_of(64), 0);
    hash_bytes(label, &bytes)
}
