//! Reads blocks back from the archive when they are due to be pruned. Doing so that late needs no record on disk, and
//! finds whatever the archive has lost in the meantime.

use switchyard_replica::Reader;
use switchyard_types::{Genesis, Header, Height};

use crate::error::unless_damaged;
use crate::{Archive, ArchiveError, SnapshotChecker};

/// So many objects are fetched and checked side by side.
const AT_ONCE: usize = 2;

impl Archive {
    /// Fails unless it holds the blocks from the `first` to the one after `own` whole, with their snapshots, and `own` is among them.
    pub fn require_past(
        &self,
        first: Height,
        own: &Header,
        snapshots: (&SnapshotChecker, &Genesis),
    ) -> Result<(), ArchiveError> {
        self.require_snapshots(first, own.height, snapshots)?;
        let mut has_own = false;
        for range in self.stitch(first, first..=own.height.next(), AT_ONCE) {
            has_own |= range?.headers().any(|header| header == own);
        }
        has_own.then_some(()).ok_or(ArchiveError::OtherChain(own.height))
    }

    /// Checks the snapshots from which readers would execute the blocks from the `first` to the `last`.
    fn require_snapshots(
        &self,
        first: Height,
        mut last: Height,
        (checker, genesis): (&SnapshotChecker, &Genesis),
    ) -> Result<(), ArchiveError> {
        checker.forget_oldest_names();
        while last >= first.max(Height(1))
            && let [Some(snapshot), _] = self.snapshots_around(last)?
        {
            match checker.check(self, genesis, &snapshot) {
                // The replica has pruned past it, so keeping more would never bring it back.
                Err(error @ ArchiveError::Object { .. })
                    if snapshot.height.next() < first
                        && !self.spoils_newest_names(&error)?
                        && self.has_way_around(snapshot.height, first, (checker, genesis))? =>
                {
                    tracing::warn!(%error, "an old snapshot in the archive is damaged");
                }
                checked => checked?,
            }
            last = Height(snapshot.height.0.saturating_sub(1));
        }
        Ok(())
    }

    /// Later snapshots would share that object, which an archiver can write again.
    fn spoils_newest_names(&self, error: &ArchiveError) -> Result<bool, ArchiveError> {
        let [newest, _] = self.snapshots_around(self.tip().height)?;
        let (ArchiveError::Object { name, .. }, Some(newest)) = (error, newest) else { return Ok(false) };
        let newest = unless_damaged(self.snapshot(&newest))?;
        Ok(newest.is_some_and(|its| its.snapshot.names.iter().any(|object| object.name == *name)))
    }

    /// Whether readers can start before the `lost` snapshot and come to the block `first`, with no gap on the way.
    fn has_way_around(
        &self,
        mut lost: Height,
        mut first: Height,
        (checker, genesis): (&SnapshotChecker, &Genesis),
    ) -> Result<bool, ArchiveError> {
        loop {
            let [earlier, _] = self.snapshots_around(Height(lost.0.saturating_sub(1)))?;
            let start = earlier.as_ref().map_or(Height(0), |its| its.height);
            match self.ranges_after(start, first).find_map(Result::err) {
                Some(ArchiveError::Gap { .. }) => return Ok(false),
                error => error.map_or(Ok(()), Err)?,
            }
            let Some(earlier) = earlier.filter(|_| start > Height(0)) else { return Ok(true) };
            if unless_damaged(checker.check(self, genesis, &earlier))?.is_some() {
                return Ok(true);
            }
            (lost, first) = (start, start.next());
        }
    }

    /// Lets the replica prune the blocks that its last snapshot has made due, as far as this archive holds them whole.
    /// It begins with the oldest in every round, so no pruning rests on what an earlier round has seen.
    pub fn read_back(
        &self,
        reader: &Reader,
        snapshots: (&SnapshotChecker, &Genesis),
        goes_on: impl Fn() -> bool,
    ) -> Result<(), ArchiveError> {
        let due = std::mem::take(&mut reader.custody().lock().due);
        // Proposals without blocks may follow a snapshot's block, so the archive must have the next block too.
        let Some(last) = due.into_iter().rfind(|due| *due < self.tip().height) else { return Ok(()) };
        // Damage is reported in every round until it is mended.
        self.read_back_past(last, reader, snapshots, goes_on)
            .inspect_err(|_| reader.custody().lock().due.insert(0, last))
    }

    fn read_back_past(
        &self,
        last: Height,
        reader: &Reader,
        snapshots: (&SnapshotChecker, &Genesis),
        goes_on: impl Fn() -> bool,
    ) -> Result<(), ArchiveError> {
        let (history, custody) = (reader.history(), reader.custody());
        let pruned = history.gaps().into_iter().rfind(|gap| gap.start.height == Height(0));
        let first = pruned.map_or(Height(0), |gap| gap.end.height).next();
        self.require_snapshots(first, last, snapshots)?;
        let tip = history.tip().height;
        for range in self.stitch(first, first..=last.next(), AT_ONCE).take_while(|_| goes_on()) {
            let range = range?;
            let Some(theirs) = range.headers().rfind(|its| (first..=tip).contains(&its.height)) else {
                continue;
            };
            // The ranges are linked by hashes, so one header stands for all before it.
            match history.header(theirs.height) {
                Ok(own) if own == *theirs => custody.lock().read_back = own.height,
                Ok(own) if own.height == theirs.height => return Err(ArchiveError::OtherChain(own.height)),
                _ => {}
            }
        }
        Ok(())
    }
}
