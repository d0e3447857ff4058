//! Which block is canonical at a height just below a rollback.
//!
//! A rollback may build on blocks whose certificates no validator holds. If release 0.9.0 or an earlier one drafted it, the
//! chain that it gives up may even have certified their rivals. So a certificate proves nothing at those heights, and a
//! rollback of version 5 lists the blocks that it keeps there.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Decision, Digest, EpochChain, EpochConfig, Frontier, Header, Height, encode};

/// The epoch's extension that holds the [`SealedBlocks`] of the rollback that began it.
const SEALED_BLOCKS: u16 = 12;
/// A rollback lists so many blocks at most, since later receipts hold its header.
pub const SEALED_LISTED_MAX: usize = 128;
/// The most bytes of one list.
pub const SEALED_BYTES_MAX: usize = 64 + SEALED_LISTED_MAX * size_of::<Digest>();

/// The blocks of a rollback from its last certified one up to its base.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SealedBlocks {
    /// The last block that had a certificate when the members decided, and its hash.
    pub certified: Height,
    pub certified_block: Digest,
    /// So many blocks follow that one before the first that is listed.
    pub unlisted: u32,
    /// The hashes of the rest. The last is the base.
    pub listed: Vec<Digest>,
}

/// What a chain's handoffs show of its block at one height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CanonicalBlock {
    /// It has this hash, whatever else has a certificate.
    Only(Digest),
    /// It was only sealed, and is not listed. Only the hashes that lead to it from the rollback prove it.
    ByAncestry,
    /// They show nothing, so its certificate and its epoch decide.
    ByCertificate,
}

impl CanonicalBlock {
    /// Whether the certificate of the block with this hash still counts.
    pub fn admits(self, hash: Digest) -> bool {
        self == Self::ByCertificate || self == Self::Only(hash)
    }
}

impl SealedBlocks {
    /// For a decision on `base` after the `certified` block. It lists as far down as `parent_of` leads.
    pub fn under(
        base: &Frontier,
        certified: &Header,
        mut parent_of: impl FnMut(&Digest) -> Option<Digest>,
    ) -> Self {
        let sealed = base.height.0.saturating_sub(certified.height.0);
        let hashes = std::iter::successors(Some(base.block), |block| parent_of(block));
        let mut listed = Vec::from_iter(hashes.take(sealed.min(SEALED_LISTED_MAX as u64) as usize));
        listed.reverse();
        let unlisted = u32::try_from(sealed - listed.len() as u64).unwrap_or(u32::MAX);
        Self { certified: certified.height, certified_block: certified.hash(), unlisted, listed }
    }

    pub fn base(&self) -> Height {
        Height(self.certified.0.saturating_add(u64::from(self.unlisted) + self.listed.len() as u64))
    }

    pub fn ends_with(&self, base: &Frontier) -> bool {
        self.listed.len() <= SEALED_LISTED_MAX
            && self.base() == base.height
            && self.at(base.height) == CanonicalBlock::Only(base.block)
    }

    pub fn at(&self, height: Height) -> CanonicalBlock {
        let unlisted = u64::from(self.unlisted);
        match height.0.checked_sub(self.certified.0) {
            None => CanonicalBlock::ByCertificate,
            Some(0) => CanonicalBlock::Only(self.certified_block),
            Some(beyond) if beyond <= unlisted => CanonicalBlock::ByAncestry,
            Some(beyond) => (self.listed.get((beyond - unlisted - 1) as usize))
                .map_or(CanonicalBlock::ByCertificate, |hash| CanonicalBlock::Only(*hash)),
        }
    }

    /// Each hash that it holds, with its height, lowest first.
    pub fn blocks(&self) -> impl Iterator<Item = (Height, Digest)> {
        let first = self.certified.0.saturating_add(u64::from(self.unlisted) + 1);
        let listed = (first..=u64::MAX).map(Height).zip(self.listed.iter().copied());
        [(self.certified, self.certified_block)].into_iter().chain(listed)
    }

    /// Whether it lists a rival of one of these `blocks`.
    pub(crate) fn misstates(&self, blocks: &[(Height, Digest)]) -> bool {
        blocks
            .iter()
            .any(|(height, hash)| matches!(self.at(*height), CanonicalBlock::Only(its) if its != *hash))
    }

    /// Whether `earlier` rules out no block that this list does not.
    pub(crate) fn covers(&self, earlier: &Self) -> bool {
        let last_unlisted = Height(earlier.certified.0.saturating_add(earlier.unlisted.into()));
        earlier.blocks().all(|(height, hash)| self.at(height) == CanonicalBlock::Only(hash))
            && (earlier.unlisted == 0 || self.at(last_unlisted) == CanonicalBlock::ByAncestry)
    }
}

impl Decision {
    /// Whether its approvals sign a list that ends with its base, which takes version 5. Without one, the chain would record
    /// none.
    pub fn lists_its_base(&self) -> bool {
        self.undone.signed_sealed().is_some_and(|its| its.ends_with(&self.base))
    }

    /// The hashes that it names of the blocks that it keeps.
    pub fn kept_blocks(&self) -> Vec<Digest> {
        let sealed = self.undone.signed_sealed().filter(|its| its.ends_with(&self.base));
        sealed.map_or_else(|| vec![self.base.block], |its| its.blocks().map(|(_, hash)| hash).collect())
    }
}

impl EpochConfig {
    /// Present if a rollback of version 5 began this very epoch.
    pub fn sealed_blocks(&self) -> Option<SealedBlocks> {
        borsh::from_slice(self.extensions.get(SEALED_BLOCKS)?).ok()
    }

    pub(crate) fn set_sealed_blocks(&mut self, sealed: Option<&SealedBlocks>) {
        match sealed {
            Some(sealed) => self.extensions.set(SEALED_BLOCKS, encode(sealed)),
            None => self.extensions.remove(SEALED_BLOCKS),
        }
    }
}

impl Header {
    /// Present if it is the block of a rollback of version 5.
    pub fn sealed_blocks(&self) -> Option<SealedBlocks> {
        self.next_epoch.as_ref()?.sealed_blocks()
    }
}

impl EpochChain {
    /// The headers of the handoffs that can list the block at `height`. A decision whose base ends an epoch makes the second.
    fn handoffs_over(&self, height: Height) -> impl Iterator<Item = &Header> {
        let handoffs = self.handoffs();
        handoffs[handoffs.partition_point(|its| its.header.height <= height)..]
            .iter()
            .take(2)
            .map(|its| &its.header)
    }

    /// Which block is canonical at `height`, as far as the handoffs and a checkpoint's [sealed headers](Self::pin_sealed) show. Every
    /// check of a header, a seal or a bookmark asks this. It says nothing of the heights that a chain has yet to reach.
    pub fn canonical_at(&self, height: Height) -> CanonicalBlock {
        let pinned = self.sealed().iter().find(|its| its.height == height).map(Header::hash);
        let mut children = self.handoffs_over(height).chain(self.sealed());
        let parent =
            children.find(|child| child.height.0.checked_sub(1) == Some(height.0)).map(|child| child.parent);
        if let Some(hash) = pinned.or(parent) {
            return CanonicalBlock::Only(hash);
        }
        let listed = self.handoffs_over(height).filter_map(Header::sealed_blocks).map(|its| its.at(height));
        let more_exact = |first, second| match (first, second) {
            (CanonicalBlock::Only(_), _) | (_, CanonicalBlock::ByCertificate) => first,
            _ => second,
        };
        listed.fold(CanonicalBlock::ByCertificate, more_exact)
    }

    /// Whether a handoff above `header` has it as its ancestor.
    pub(crate) fn is_ancestor(&self, header: &Header, ancestry: &[Digest]) -> bool {
        self.handoffs_over(header.height).any(|end| end.descends_from(header, ancestry))
    }

    /// The header of the rollback that lists `header`. Such a block needs no certificate of its own.
    pub fn rollback_listing(&self, header: &Header) -> Option<&Header> {
        let lists = |sealed: SealedBlocks| sealed.at(header.height) == CanonicalBlock::Only(header.hash());
        self.handoffs_over(header.height).find(|rollback| rollback.sealed_blocks().is_some_and(lists))
    }
}
