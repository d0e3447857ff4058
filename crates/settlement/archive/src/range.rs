//! Reads ranges of commits, and proves their blocks.

use std::fmt::Display;
use std::ops::RangeInclusive;

use switchyard_types::*;

use crate::format::{End, IndexEntry, Object, Start, begins_at, point_of};
use crate::walk::{Listed, Walk};
use crate::{Archive, ArchiveError, in_order};

/// So many ranges are read at once even on one core, since a distant store answers slowly.
const AT_ONCE_MIN: usize = 4;
const AT_ONCE_MAX: usize = 32;

fn at_once() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).clamp(AT_ONCE_MIN, AT_ONCE_MAX)
}

/// The commits that one entry of the index adds.
pub struct Range<'a> {
    archive: &'a Archive,
    object: Object,
    /// It is not known after a gap.
    start: Option<Start>,
    first: Height,
    end: End,
}

impl Range<'_> {
    /// The error for commits that are not the chain's.
    pub fn flaw(&self, flaw: impl Display) -> ArchiveError {
        ArchiveError::object(&self.object.name, format!("is false: {flaw}"))
    }

    /// They are linked by hashes, and are those that the index promises. No signature is checked.
    pub fn commits(&self) -> Result<Vec<Commit>, ArchiveError> {
        let mut commits: Vec<Commit> = self.archive.store.read(&self.object)?;
        let (mut newest, mut place) = self.start.clone().map(|start| (start.header, start.place)).unzip();
        // A fill reaches into the range after its gap.
        if let Some((passed, _)) = place {
            commits.retain_mut(|Commit { epoch, steps, .. }| {
                steps.retain(|step| (*epoch, step.proposal.sequence) > (passed.epoch, passed.sequence));
                !steps.is_empty()
            });
        }
        if self.archive.is_cut {
            commits.retain(|commit| point_of(commit) <= self.archive.end());
        }
        for commit in &commits {
            let mut is_linked = commit.is_chained() && place.is_none_or(|place| begins_at(place, commit));
            for header in commit.headers() {
                let parent = newest.replace(header.clone());
                is_linked &=
                    parent.map_or(header.height == self.first, |parent| parent.hash() == header.parent);
            }
            let end = End::after(newest.as_ref(), commit).filter(|_| is_linked);
            place = Some(end.ok_or_else(|| self.flaw("its commits do not follow each other"))?.place());
        }
        let is_promised = newest.as_ref() == Some(&self.end.header) && place == Some(self.end.place());
        if is_promised { Ok(commits) } else { Err(self.flaw("it does not end where the index says")) }
    }

    /// Gives `each` of its blocks, with the commit that holds it, once certificates and hashes have proved it.
    pub fn prove(&self, mut each: impl FnMut(&Commit, Block)) -> Result<(), ArchiveError> {
        let (commits, mut newest) = (self.commits()?, self.start.as_ref().map(|start| &start.header));
        for commit in &commits {
            newest = commit.headers().next_back().or(newest);
            let sealed = newest.expect("linked commits have a header");
            let certified = self.archive.epochs.check_commit(commit.epoch, sealed, &commit.certificate);
            certified.map_err(|error| ArchiveError::unproved(&self.object.name, error))?;
            for step in &commit.steps {
                let is_true = |block: &Block| {
                    block.header.sequence == step.proposal.sequence
                        && block.tree().root() == block.header.entries_root
                };
                let blocks = step.blocks_if_whole().filter(|blocks| blocks.iter().all(is_true));
                let blocks = blocks.filter(|_| step.execution.proposal == step.proposal.id());
                let blocks =
                    blocks.ok_or_else(|| self.flaw("a block is not as its certified header says"))?;
                blocks.into_iter().for_each(|block| each(commit, block));
            }
        }
        Ok(())
    }
}

impl Archive {
    /// Those that hold the blocks at `heights`. It ends with its first error.
    pub fn ranges(
        &self,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = Result<Range<'_>, ArchiveError>> {
        self.walk(*heights.start(), heights)
    }

    /// Those that lead from the block at `height` to the `last`, with all the proposals without blocks on the way.
    pub fn ranges_after(
        &self,
        height: Height,
        last: Height,
    ) -> impl Iterator<Item = Result<Range<'_>, ArchiveError>> {
        self.walk(height, height.next()..=last)
    }

    fn walk(
        &self,
        from: Height,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = Result<Range<'_>, ArchiveError>> {
        let (first, last) = heights.into_inner();
        let begin = || self.walk_from(from, |entry| entry.end.header.height >= from);
        let mut rest = (first <= last).then(begin);
        std::iter::from_fn(move || {
            Some(rest.take()?.and_then(|(start, mut walk)| {
                let range = self.next_range(&start, &mut walk)?;
                // A gap matters only if it lies after the block before the first that is wanted.
                if range.start.is_none() && range.first > first {
                    return Err(ArchiveError::Gap { after: start.header.height, before: range.first });
                }
                rest = (range.end.header.height < last).then(|| Ok((range.end.start(), walk)));
                Ok(range)
            }))
        })
    }

    /// The first that leads beyond `start`.
    fn next_range(&self, start: &Start, walk: &mut Walk) -> Result<Range<'_>, ArchiveError> {
        loop {
            let Listed { name, entry, .. } = walk.next()?.ok_or(ArchiveError::Ends(self.tip().height))?;
            if entry.end.place().0 > start.point() {
                return self.range_of(entry, start).ok_or_else(|| ArchiveError::out_of_order(&name));
            }
        }
    }

    /// What `entry` has after `start`, if it has commits.
    pub(crate) fn range_of(&self, entry: IndexEntry, start: &Start) -> Option<Range<'_>> {
        let resumes_at = entry.resumes_at.filter(|resumed| *resumed > start.header.height);
        Some(Range {
            archive: self,
            object: entry.commits?,
            start: resumes_at.is_none().then(|| start.clone()),
            first: resumes_at.unwrap_or(Height(start.header.height.0.saturating_add(1))),
            end: entry.end,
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
            range?.prove(|commit, block| {
                if block.header.height == last {
                    end = Some(block.header.clone());
                }
                seen.extend(heights.contains(&block.header.height).then(|| look(commit, block)))
            })?;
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
            let mut found = None;
            range?.prove(|commit, block| found = found.take().or_else(|| look(commit, block)))?;
            Ok(found)
        };
        let stop_at_any = |read: Result<Option<T>, ArchiveError>| read.transpose().map_or(Ok(()), Err);
        in_order(self.ranges(heights), at_once(), read, stop_at_any).err().transpose()
    }

    /// Heights that cover all the archive's blocks of these `times`. That is the index's word, so it can only say where to
    /// look for something of which there is at most one.
    pub fn heights_around(
        &self,
        times: RangeInclusive<Timestamp>,
    ) -> Result<RangeInclusive<Height>, ArchiveError> {
        let (start, mut walk) = self.walk_from(Height(0), |entry| entry.end.header.time >= *times.start())?;
        let resumes_at = walk.next()?.and_then(|opening| opening.entry.resumes_at);
        let first = Height(start.header.height.0.saturating_add(1)).max(resumes_at.unwrap_or_default());
        let (_, mut walk) = self.walk_from(Height(0), |entry| entry.end.header.time > *times.end())?;
        Ok(first..=walk.next()?.map_or(self.tip().height, |closing| closing.entry.end.header.height))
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
                commits = range?.commits()?;
            }
            among(&commits).ok_or(ArchiveError::Ends(self.tip().height))
        };
        let ancestry = pin.ancestry_of(header.height, header_at)?;
        ancestry.filter(|its| pin.descends_from(header, its)).ok_or(ArchiveError::OtherChain(header.height))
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
        let sealed = finality.headers.last().expect("a commit's finality has a header");
        let height = sealed.height;
        finality.tie.ancestry = self.require_trusted(sealed)?;
        finality.check(&self.epochs).map_err(|_| ArchiveError::OtherChain(height))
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

    /// The last block before `time` among those of the archive, or 0. The blocks on either side prove it.
    pub fn height_before(&self, time: Timestamp) -> Result<Height, ArchiveError> {
        if self.tip().time < time {
            return self.require_trusted(self.tip()).map(|_| self.tip().height);
        }
        if time <= self.origin.time {
            return Ok(Height(0));
        }
        let (start, mut walk) = self.walk_from(Height(0), |entry| entry.end.header.time >= time)?;
        let range = self.next_range(&start, &mut walk)?;
        let (mut before, mut reaching) = (start.header, None);
        range.prove(|_, Block { header, .. }| match header.time < time {
            true => before = header,
            false => _ = reaching.get_or_insert(header),
        })?;
        match reaching {
            Some(next) if next.parent == before.hash() && before.time < time => {
                self.require_trusted(&next).map(|_| before.height)
            }
            Some(next) => Err(ArchiveError::Gap { after: before.height, before: next.height }),
            None => Err(range.flaw("it does not reach the time that the index says")),
        }
    }
}

#[cfg(test)]
mod tests;
