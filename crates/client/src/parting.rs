//! The last block that a follower's chain is known to share with the canonical one.
//!
//! The two differ at the first recovery that one of them lacks. They may differ below it too, since a recovery of either may
//! have built on blocks that were only sealed, and the other may have their rivals.

use switchyard_types::{CanonicalBlock, Digest, EpochChain, Header, Height, SealedBlocks};

use crate::bookmark::Base;
use crate::{Bookmark, Client, Error};

pub(crate) struct Parting<'a> {
    client: &'a Client,
    epochs: EpochChain,
    last: Option<&'a Bookmark>,
    /// The recoveries of both chains, and those that only the canonical one has.
    shared: &'a [Header],
    missed: &'a [Header],
    /// One of the chains has a recovery here that the other lacks.
    height: Height,
}

impl<'a> Parting<'a> {
    pub fn new(
        client: &'a Client,
        last: Option<&'a Bookmark>,
        canonical: &'a [Header],
        height: Height,
    ) -> Self {
        let (shared, missed) = canonical.split_at(canonical.partition_point(|its| its.height < height));
        Self { client, epochs: client.epochs(), last, shared, missed, height }
    }

    /// Where the follower must go back to, if that is below `height`. Its last block is that one or the one before.
    pub async fn kept_below(&self, height: Height) -> Result<Option<(Height, Digest)>, Error> {
        let mut most = Height(self.height.0 - 1);
        if height < self.height {
            let Some(last) = self.last else { return Ok(None) };
            if self.is_canonical(last.block, height).await? {
                return Ok(None);
            }
            // A bookmark of 0.8.0 does not show that only a superseded rollback had made its block final.
            let supersedes = |its: &Header| {
                let rollback = its.next_epoch.as_ref().and_then(|next| next.recovery()?.rollback);
                rollback.is_some_and(|rollback| !rollback.supersedes.is_empty())
            };
            if self.own_bases().next().is_none() && self.missed.iter().any(supersedes) {
                most = self.floor();
            }
        }
        let (least, most) = self.bounds(most).await?;
        let (kept, block) = if least == most { (most, None) } else { self.below_sealed(most).await? };
        match (kept.max(least), block.filter(|_| kept >= least)) {
            (kept, _) if kept >= height => Ok(None),
            (kept, Some(block)) => Ok(Some((kept, block))),
            (kept, None) => Ok(Some((kept, self.block_at(kept).await?))),
        }
    }

    /// The last recovery of both chains, or block 0.
    fn floor(&self) -> Height {
        self.shared.last().map_or(Height(0), |its| its.height)
    }

    /// Those of the follower's recoveries that the two chains do not share.
    fn own_bases(&self) -> impl Iterator<Item = &Base> {
        self.last.into_iter().flat_map(|last| &last.bases).filter(|base| base.height >= self.floor())
    }

    async fn block_at(&self, height: Height) -> Result<Digest, Error> {
        match (self.epochs.canonical_at(height), self.shared.last()) {
            (CanonicalBlock::Only(hash), _) => Ok(hash),
            (_, Some(shared)) if shared.height == height => Ok(shared.hash()),
            _ if height == Height(0) => Ok(self.client.network().genesis.header().hash()),
            _ => Ok(self.client.header(height).await?.0.hash()),
        }
    }

    /// Whether `last`, which lies below the parting, is the canonical block at `height` or the one before.
    async fn is_canonical(&self, last: Digest, height: Height) -> Result<bool, Error> {
        let known = [height, Height(height.0.saturating_sub(1))].map(|its| self.epochs.canonical_at(its));
        if known.contains(&CanonicalBlock::Only(last)) {
            return Ok(true);
        }
        if known.iter().all(|its| matches!(its, CanonicalBlock::Only(_))) {
            return Ok(false);
        }
        match self.client.header(height).await {
            Ok((header, _)) => Ok([header.parent, header.hash()].contains(&last)),
            Err(error @ (Error::Pruned { .. } | Error::MaybePruned { .. })) => match self.certified() {
                _ if self.own_bases().next().is_some() => Ok(false),
                Some(certified) if height != certified => Ok(height < certified),
                // Validators prune whole commits, so this block lies below those that were only sealed.
                None if height.next() < self.height => Ok(true),
                _ => Err(error),
            },
            Err(error) => Err(error),
        }
    }

    /// The last certified block below the missed rollbacks, if they say which that is.
    fn certified(&self) -> Option<Height> {
        let first = self.missed.first()?.height;
        let certified = self.missed.iter().filter_map(Header::sealed_blocks).map(|its| its.certified);
        certified.min().filter(|certified| *certified < first)
    }

    /// A height that the chains are proved to share, and one up to `most` below all that the follower's own recoveries may
    /// have kept unseen.
    async fn bounds(&self, mut most: Height) -> Result<(Height, Height), Error> {
        let mut least = self.floor();
        let passed = self.last.map_or(&[][..], |last| &last.recoveries);
        let has_base = |height: Height| self.own_bases().any(|base| base.height.next() == height);
        if passed.iter().any(|own| own.height >= self.height && !has_base(own.height)) {
            return Ok((least, least));
        }
        for base in self.own_bases() {
            if base.height > most {
                most = most.min(base.certified);
                continue;
            }
            match self.block_at(base.height).await {
                Ok(block) if base.is(block) => least = base.height,
                // It was taken to have no rival, so nothing shows how far down they go.
                Ok(_) if base.certified == base.height => most = least,
                Ok(_) | Err(Error::Pruned { .. } | Error::MaybePruned { .. }) => most = base.certified,
                Err(error) => return Err(error),
            }
        }
        Ok((least, most.max(least)))
    }

    /// The highest block up to `most` that the follower is known to have read, or that can have no certified rival. Its hash
    /// comes along if only its child shows that.
    async fn below_sealed(&self, most: Height) -> Result<(Height, Option<Digest>), Error> {
        let last = self.last.map(Bookmark::block);
        if let Some(certified) = self.certified() {
            let lists = Vec::from_iter(self.missed.iter().filter_map(Header::sealed_blocks));
            let read = lists.iter().flat_map(SealedBlocks::blocks).find(|(_, its)| last == Some(*its));
            return Ok((read.map_or(certified, |(height, _)| height).min(most), None));
        }
        if last == Some(self.block_at(most).await?) {
            return Ok((most, last));
        }
        let sealed = self.client.only_sealed_up_to(most).await?;
        let read = sealed.iter().find(|its| last == Some(its.hash())).map(|its| (its.height, last));
        let below = sealed.last().map(|lowest| (Height(lowest.height.0 - 1), Some(lowest.parent)));
        Ok(read.or(below).unwrap_or((most, None)))
    }
}
