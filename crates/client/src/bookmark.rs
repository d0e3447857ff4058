//! A follower's place, as it is stored between runs.

use std::fmt;
use std::str::FromStr;

use serde::{Serialize, Serializer};
use switchyard_types::*;

/// A block's hash, and the recoveries that lie before it. If a later recovery gives the block up, they show where its
/// chain parts from the one that stands. In text it is hexadecimal: the hash, and 16 bytes for each recovery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub(crate) block: Digest,
    pub(crate) recoveries: Vec<Landmark>,
}

impl Bookmark {
    /// The block's hash.
    pub fn block(&self) -> Digest {
        self.block
    }
}

/// The block that a recovery has made.
#[derive(Clone, Copy, Debug, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Landmark {
    pub height: Height,
    hash_start: [u8; 8],
    /// Its parent, which a stored bookmark lacks.
    #[borsh(skip)]
    pub base: Option<Digest>,
}

impl PartialEq for Landmark {
    fn eq(&self, other: &Self) -> bool {
        (self.height, self.hash_start) == (other.height, other.hash_start)
    }
}

impl Landmark {
    pub fn of(header: &Header) -> Self {
        Self {
            height: header.height,
            base: Some(header.parent),
            hash_start: *header.hash().0.first_chunk().expect("a hash has 32 bytes"),
        }
    }
}

/// A bare hash names no recovery, so a follower that loses this block goes back to before the first.
impl From<Digest> for Bookmark {
    fn from(block: Digest) -> Self {
        Self { block, recoveries: Vec::new() }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.block)?;
        self.recoveries.iter().try_for_each(|recovery| out.write_str(&hex::encode(encode(recovery))))
    }
}

impl FromStr for Bookmark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let bytes = hex::decode(text).ok()?;
            let (block, rest) = bytes.split_first_chunk()?;
            let landmark =
                |bytes| borsh::from_slice(bytes).ok().filter(|it: &Landmark| it.height > Height(0));
            Some(Self {
                block: Digest(*block),
                recoveries: rest.chunks(16).map(landmark).collect::<Option<_>>()?,
            })
        };
        parse().ok_or("it is neither a block's hash nor a `block` that was printed whole")
    }
}

impl Serialize for Bookmark {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
