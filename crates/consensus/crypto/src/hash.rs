use borsh::BorshSerialize;

use crate::bytes::byte_string;

byte_string!(
    /// A BLAKE3 hash.
    Digest,
    32
);

impl Default for Digest {
    fn default() -> Self {
        Self::ZERO
    }
}

impl Digest {
    pub const ZERO: Self = Self([0; 32]);
}

/// What a hash is for. Its label, padded with zeros to 32 bytes, is the key of a keyed BLAKE3 hash.
#[derive(Clone, Copy)]
pub struct HashDomain([u8; 32]);

impl HashDomain {
    pub const fn new(label: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(label.len()).0.copy_from_slice(label.as_bytes());
        Self(key)
    }

    pub const fn key(&self) -> &[u8; 32] {
        &self.0
    }

    pub fn hash(&self, bytes: &[u8]) -> Digest {
        Digest(blake3::keyed_hash(&self.0, bytes).into())
    }

    /// Fills `output` with the extended hash of `bytes`.
    pub fn expand(&self, bytes: &[u8], output: &mut [u8]) {
        blake3::Hasher::new_keyed(&self.0).update(bytes).finalize_xof().fill(output);
    }

    /// Hashes the Borsh encoding of `value`.
    pub fn hash_value(&self, value: &impl BorshSerialize) -> Digest {
        self.hash(&borsh::to_vec(value).expect("writing to memory cannot fail"))
    }
}
