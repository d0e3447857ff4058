//! How a line carries its idempotency key, so that the chain alone shows which keys have paid. These rules must never
//! change, or an upgraded adapter would not recognise earlier payments.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{Digest, LineDetail, Operation};
use uuid::Uuid;

use crate::fault::{Result, require};

const KEY_BYTES_MAX: usize = 200;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Tag(pub [u8; 16]);

impl Tag {
    /// A key that is a UUID is its own tag. Any other is hashed to a UUID of version 4, which can serve as a UETR.
    pub fn of_key(key: &str) -> Result<Self> {
        require!((1..=KEY_BYTES_MAX).contains(&key.len()), Malformed, "a key has 1 to {KEY_BYTES_MAX} bytes");
        Ok(Self::parse(key).unwrap_or_else(|| Self::derive("switchyard adapter 1 key", &[key.as_bytes()])))
    }

    pub fn parse(text: &str) -> Option<Self> {
        text.parse().ok().map(|uuid: uuid::fmt::Hyphenated| Self(uuid.into_uuid().into_bytes()))
    }

    pub fn is_uetr(self) -> bool {
        uuid::Builder::from_random_bytes(self.0).as_uuid().as_bytes() == &self.0
    }

    pub fn derive(purpose: &str, parts: &[&[u8]]) -> Self {
        let hash = blake3::hash(&switchyard_types::encode(&(purpose, parts)));
        Self(uuid::Builder::from_random_bytes(first_half(hash.as_bytes())).into_uuid().into_bytes())
    }

    /// Makes it the key of the line. A return's tag is that of its `original`, so its key takes the first half of its digest.
    pub fn stamp(self, original: Option<Self>, digest: Option<Digest>, operation: Operation) -> LineDetail {
        let with_key = |_| {
            let mut digest = digest.unwrap_or_default();
            digest.0[..16].copy_from_slice(&self.0);
            digest
        };
        let (tag, digest) = (Some(original.unwrap_or(self).0), original.map(with_key).or(digest));
        LineDetail { operation, linked: false, tag, digest, is_return: original.is_some() }
    }

    /// Whether [`Self::stamp`] has put this `digest` in.
    pub fn has_digest(detail: &LineDetail, digest: Digest) -> bool {
        let start = if detail.is_return { 16 } else { 0 };
        detail.digest.is_some_and(|its| its.0[start..] == digest.0[start..])
    }

    /// The key that [`Self::stamp`] has put in. An answer to a hold has none, since its payee chooses its tag.
    pub fn key_of(detail: &LineDetail) -> Option<Self> {
        let key = if detail.is_return { first_half(&detail.digest?.0) } else { detail.tag? };
        matches!(detail.operation, Operation::Pay | Operation::Hold { .. }).then_some(Self(key))
    }
}

fn first_half(bytes: &[u8; 32]) -> [u8; 16] {
    *bytes.first_chunk().expect("there are 32")
}

impl fmt::Display for Tag {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        Uuid::from_bytes(self.0).fmt(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_always_has_the_same_tag() {
        let tag = Tag::of_key("invoice-17").unwrap();
        assert_eq!(tag.to_string(), "e66d5788-1ec5-4843-b177-fc8384b415b2");
        assert_eq!(Tag::of_key(&tag.to_string().to_uppercase()), Ok(tag));
        for original in [None, Some(Tag([7; 16]))] {
            assert_eq!(Tag::key_of(&tag.stamp(original, Some(Digest([1; 32])), Operation::Pay)), Some(tag));
        }
    }
}
