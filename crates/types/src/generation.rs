//! Generations: the stretches of a chain between two recoveries.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Digest;

/// The id of the era that the newest recovery, or the upgrade to version 3, began. On a network that has had
/// neither, it is the network's id.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Generation(pub Digest);

/// The first bytes of a [`Generation`], which is all of it that a submission carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct GenerationMark(pub [u8; 8]);

impl Generation {
    pub fn mark(&self) -> GenerationMark {
        GenerationMark(*self.0.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl std::fmt::Display for Generation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
