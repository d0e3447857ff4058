//! Reads ranges of commits, and proves their blocks.

use std::fmt::Display;
use std::ops::RangeInclusive;

use switchyard_types::{Block, Commit, Digest, Finality, Handoff, Header, Height, Step, Verified};

use crate::stitch::Stitcher;
use crate::stock::falsehood;
use crate::{Archive, ArchiveError, in_order};

/// So many ranges are read at once even on one core, since a distant store answers slowly.
const AT_ONCE_MIN: usize = 4;
const AT_ONCE_MAX: usize = 32;

fn at_once() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).clamp(AT_ONCE_MIN, AT_ONCE_MAX)
}

/// Commits that certificates and hashes have proved, and that follow those of the range before. Their clients' signatures
/// are not checked.
pub struct Range {
    pub(crate) name: String,
    /// If the archive ends or has a gap after a block that a recovery lists or has built on, that block's commit may have lost its
    /// certificate. It then has one without signatures.
    pub commits: Vec<Commit>,
}

impl Range {
    /// The error for commits that are not the chain's.
    pub fn flaw(&self, flaw: impl Display) -> ArchiveError {
        falsehood(&self.name, flaw)
    }

    pub(crate) fn headers(&self) -> impl DoubleEndedIterator<Item = &Header> {
        self.commits.iter().flat_map(Commit::headers)
    }

    /// Each comes with the commit that holds it.
    fn blocks(&self) -> impl Iterator<Item = (&Commit, Block)> {
        self.commits
            .iter()
            .flat_map(|commit| commit.steps.iter().flat_map(Step::blocks).map(move |block| (commit, block)))
    }
}

impl Archive {
    /// Those that hold the blocks at `heights`. It ends with its first error.
    pub(crate) fn ranges(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = Result<Range, ArchiveError>> {
        self.stitch(*heights.start(), heights, at_once())
    }

    /// Those that lead from the block at `height` to the `last`, with all the proposals without blocks on the way.
    pub fn ranges_after(
        &self,
        height: Height,
        last: Height,
    ) -> impl Iterator<Item = Result<Range, ArchiveError>> {
        self.stitch(height, height.next()..=last, AT_ONCE_MIN)
    }

    pub(crate) fn stitch(
        &self,
        from: Height,
        heights: RangeInclusive<Height>,
        at_once: usize,
    ) -> impl Iterator<Item = Result<Range, ArchiveError>> {
        let mut rest =
            (!heights.is_empty()).then(|| Stitcher::new(self, from, heights.into_inner(), at_once));
        std::iter::from_fn(move || {
            Some(rest.take()?.and_then(|mut stitcher| {
                let range = stitcher.next()?;
                rest = (!stitcher.is_done()).then_some(Ok(stitcher));
                Ok(range)
            }))
        })
    }

    /// Proves the blocks at `heights` on all cores, and gives what `look` makes of each to `take`, in order. What it has
    /// given counts only once it has succeeded.
    ///
    /// Keys that a checkpoint has retired prove nothing, so the last of their blocks needs an ancestry. Versions 1 and 2 have
    /// none, and after their blocks it reads on until hashes lead to a header that the checkpoint holds.
    pub fn scan<T: Send, Error: From<ArchiveError>>(
        &self,
        heights: RangeInclusive<Height>,
        look: impl Fn(&Commit, Block) -> T + Sync,
        mut take: impl FnMut(T) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let old_pin = self.pin_after(*heights.end()).filter(|pin| !pin.commits_to_ancestors());
        let last = old_pin.map_or(*heights.end(), |pin| pin.height);
        let read = |range: Result<Range, ArchiveError>| {
            let (mut seen, mut end) = (Vec::new(), None);
            for (commit, block) in range?.blocks() {
                if block.header.height == last {
                    end = Some(block.header.clone());
                }
                seen.extend(heights.contains(&block.header.height).then(|| look(commit, block)));
            }
            end.map(|header| self.ancestry(&header)).transpose()?;
            Ok::<_, ArchiveError>(seen)
        };
        let ranges = self.ranges(*heights.start()..=last);
        in_order(ranges, at_once(), read, |seen| seen?.into_iter().try_for_each(&mut take))
    }

    /// The first thing that `look` finds in the ranges that hold the blocks at `heights`. The caller must
    /// [require trust](Self::require_trusted) in its block.
    pub fn find<T: Send>(
        &self,
        heights: RangeInclusive<Height>,
        look: impl Fn(&Commit, Block) -> Option<T> + Sync,
    ) -> Result<Option<T>, ArchiveError> {
        let read = |range: Result<Range, ArchiveError>| {
            Ok(range?.blocks().find_map(|(commit, block)| look(commit, block)))
        };
        let stop_at_any = |read: Result<Option<T>, ArchiveError>| read.transpose().map_or(Ok(()), Err);
        in_order(self.ranges(heights), at_once(), read, stop_at_any).err().transpose()
    }

    /// If the keys of the block at `height` are retired, the next header that the checkpoint holds.
    fn pin_after(&self, height: Height) -> Option<&Header> {
        let mut pins = self.epochs.handoffs().iter().map(|handoff| &handoff.header);
        pins.find(|pin| pin.height >= height && pin.epoch < self.trusted_from)
    }

    /// The newest block that it can tie to the checkpoint.
    pub fn last_trusted(&self) -> Height {
        let (tip, pins) = (self.tip().height, self.epochs.handoffs().iter().map(|its| its.header.height));
        self.pin_after(tip).and(pins.filter(|pin| *pin <= tip).max()).unwrap_or(tip)
    }

    /// What ties `header` to the checkpoint, which is nothing unless its keys are retired. Fails if it is of another chain.
    fn ancestry(&self, header: &Header) -> Result<Vec<Digest>, ArchiveError> {
        let Some(pin) = self.pin_after(header.height).filter(|pin| *pin != header) else {
            return Ok(Vec::new());
        };
        // The heights rise, and the first few are near each other.
        let mut commits = Vec::new();
        let header_at = |height| {
            let among = |commits: &[Commit]| {
                commits.iter().flat_map(Commit::headers).find(|its| its.height == height).cloned()
            };
            if among(&commits).is_none()
                && let Some(range) = self.ranges(height..=height).last()
            {
                commits = range?.commits;
            }
            among(&commits).ok_or(ArchiveError::Ends(self.tip().height))
        };
        match pin.ancestry_of(header.height, header_at) {
            Ok(Some(ancestry)) if pin.descends_from(header, &ancestry) => Ok(ancestry),
            // It may lack the blocks between this one and the rollback.
            _ if self.epochs.rollback_listing(header).is_some() => Ok(Vec::new()),
            unproved => Err(unproved.err().unwrap_or(ArchiveError::OtherChain(header.height))),
        }
    }

    /// For a `header` whose certificate has been checked: fails if only retired keys vouch for it. Returns any ancestry
    /// that others need to believe it too.
    pub fn require_trusted(&self, header: &Header) -> Result<Vec<Digest>, ArchiveError> {
        let height = header.height;
        match self.pin_after(height).filter(|_| height > Height(0)) {
            None => Ok(Vec::new()),
            Some(pin) if pin.commits_to_ancestors() => self.ancestry(header),
            Some(_) => {
                let take = |is_same: bool| is_same.then_some(()).ok_or(ArchiveError::OtherChain(height));
                self.scan(height..=height, |_, block| block.header == *header, take).map(|()| Vec::new())
            }
        }
    }

    /// Checks the `finality` of one of its commits, and ties it to the checkpoint.
    pub fn tie(&self, mut finality: Finality) -> Result<Verified<Finality>, ArchiveError> {
        let newest = finality.headers.last().expect("a commit's finality has a header");
        let is_built_on =
            |its: &&Handoff| finality.certificate.signatures.is_empty() && its.header.parent == newest.hash();
        if let Some(recovery) = self.recovery_after(newest).filter(is_built_on) {
            finality.headers.push(recovery.header.clone());
            finality.certificate = recovery.certificate.clone();
        }
        let sealed = &finality.headers[finality.headers.len() - 1];
        let height = sealed.height;
        finality.tie.ancestry = self.require_trusted(sealed)?;
        // The checkpoint refuses retired keys' signatures without an ancestry, but takes the rollback's list in their place.
        let is_untied =
            finality.tie.ancestry.is_empty() && self.pin_after(height).is_some_and(|pin| pin != sealed);
        if is_untied && self.epochs.rollback_listing(sealed).is_some() {
            finality.certificate.signatures.clear();
        }
        finality.check_stored(&self.epochs).map_err(|_| ArchiveError::OtherChain(height))
    }

    /// Any block after block 0, with its proof.
    pub fn block(&self, height: Height) -> Result<(Block, Verified<Finality>), ArchiveError> {
        let look = |commit: &Commit, block: Block| {
            (block.header.height == height).then(|| Some((block, commit.finality(height)?)))?
        };
        let (block, finality) =
            self.find(height..=height, look)?.ok_or(ArchiveError::Ends(self.tip().height))?;
        Ok((block, self.tie(finality)?))
    }
}

#[cfg(test)]
mod tests;
