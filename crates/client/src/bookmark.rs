//! A follower's place, as it is stored between runs.

use std::fmt;
use std::str::FromStr;

use serde::{Serialize, Serializer};
use switchyard_types::{Digest, Header, Height, encode};

/// Marks the 16 bytes of a [`Base`]. Release 0.8.0 takes them for a recovery that lies far ahead, and so passes over them.
const IS_BASE: u64 = 1 << 63;
/// The bits of a base's height. Those between count its sealed blocks.
const HEIGHT_BITS: u32 = 40;
/// This count stands for any greater one.
const SEALED_MAX: u64 = (IS_BASE >> HEIGHT_BITS) - 1;

type HashStart = [u8; 8];

fn start_of(hash: Digest) -> HashStart {
    *hash.0.first_chunk().expect("a hash has 32 bytes")
}

/// A block's hash, and the recoveries that it rests on. If a later recovery gives the block up, they show where its
/// chain parts from the canonical one. In text it is hexadecimal: the hash, and up to 32 bytes for each recovery.
#[derive(Clone, Debug, Eq)]
pub struct Bookmark {
    pub(crate) block: Digest,
    pub(crate) recoveries: Vec<Landmark>,
    /// Those of the recoveries, and of a later rollback that alone has made the block final. Release 0.8.0 stored none.
    pub(crate) bases: Vec<Base>,
}

/// The bases only say more about the same place.
impl PartialEq for Bookmark {
    fn eq(&self, other: &Self) -> bool {
        (self.block, &self.recoveries) == (other.block, &other.recoveries)
    }
}

impl Bookmark {
    /// Of the `block` at `height`, on the chain that has these `recoveries`.
    pub(crate) fn new(height: Height, block: Digest, recoveries: &[Header]) -> Self {
        let earlier = [Height(0)].into_iter().chain(recoveries.iter().map(|its| its.height));
        let bases = recoveries.iter().zip(earlier).filter_map(|(recovery, earlier)| {
            let (base, sealed) =
                (Height(recovery.height.0 - 1), recovery.sealed_blocks().map(|its| its.certified));
            let is_rollback =
                || recovery.next_epoch.as_ref().and_then(|next| next.recovery()?.rollback).is_some();
            let certified = || sealed.unwrap_or_else(|| if is_rollback() { earlier } else { base }).min(base);
            (base < height || sealed.is_some_and(|certified| certified < height)).then(|| Base {
                height: base,
                certified: certified(),
                hash_start: start_of(recovery.parent),
            })
        });
        let passed = recoveries.iter().take_while(|recovery| recovery.height <= height);
        Self { block, recoveries: passed.map(Landmark::of).collect(), bases: bases.collect() }
    }

    /// The block's hash.
    pub fn block(&self) -> Digest {
        self.block
    }
}

/// The block that a recovery has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Landmark {
    pub height: Height,
    hash_start: HashStart,
}

impl Landmark {
    pub fn of(header: &Header) -> Self {
        Self { height: header.height, hash_start: start_of(header.hash()) }
    }
}

/// The block that a recovery has built on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Base {
    pub height: Height,
    /// The blocks after this one may have been only sealed, so a second rollback may return to their rivals.
    pub certified: Height,
    hash_start: HashStart,
}

impl Base {
    pub fn is(&self, block: Digest) -> bool {
        self.hash_start == start_of(block)
    }

    fn number(&self) -> u64 {
        IS_BASE | (self.height.0 - self.certified.0).min(SEALED_MAX) << HEIGHT_BITS | self.height.0
    }

    fn from_number(number: u64, hash_start: HashStart) -> Option<Self> {
        let (height, sealed) = (number % (1 << HEIGHT_BITS), (number - IS_BASE) >> HEIGHT_BITS);
        let certified = if sealed == SEALED_MAX { 0 } else { height.checked_sub(sealed)? };
        Some(Self { height: Height(height), certified: Height(certified), hash_start })
    }
}

/// A bare hash names no recovery, so a follower that loses this block goes back to before the first.
impl From<Digest> for Bookmark {
    fn from(block: Digest) -> Self {
        Self { block, recoveries: Vec::new(), bases: Vec::new() }
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.block)?;
        let recoveries = self.recoveries.iter().map(|its| (its.height.0, its.hash_start));
        let bases = self.bases.iter().map(|its| (its.number(), its.hash_start));
        recoveries.chain(bases).try_for_each(|its| out.write_str(&hex::encode(encode(&its))))
    }
}

impl FromStr for Bookmark {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let bytes = hex::decode(text).ok()?;
            let (block, rest) = bytes.split_first_chunk()?;
            let mut bookmark = Self::from(Digest(*block));
            for chunk in rest.chunks(16) {
                match borsh::from_slice(chunk).ok()? {
                    (number @ IS_BASE.., start) => bookmark.bases.push(Base::from_number(number, start)?),
                    (height @ 1.., hash_start) if bookmark.bases.is_empty() => {
                        bookmark.recoveries.push(Landmark { height: Height(height), hash_start });
                    }
                    _ => return None,
                }
            }
            Some(bookmark)
        };
        parse().ok_or("it is neither a block's hash nor a `block` that was printed whole")
    }
}

impl Serialize for Bookmark {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_are_refused_or_printed_as_they_came() {
        let domain = switchyard_crypto::HashDomain::new("switchyard test bookmarks");
        let mut parsed = 0;
        for seed in 0..4_000_u32 {
            let bytes = (0..3_u8).flat_map(|part| domain.hash_value(&(seed, part)).0);
            let text = hex::encode(Vec::from_iter(bytes.take(24 + seed as usize % 10 * 8)));
            if let Ok(bookmark) = text.parse::<Bookmark>() {
                assert_eq!(bookmark.to_string(), text);
                parsed += 1;
            }
        }
        assert!((1_000..2_000).contains(&parsed), "{parsed}");
    }
}
