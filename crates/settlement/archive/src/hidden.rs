//! Whoever may add objects can add copies of old entries, so that the archive seems to end earlier. They cannot take away
//! the objects of commits, whose names tell their blocks. Only if one of those has a later block is the whole index read.

use switchyard_types::*;

use crate::error::unless_damaged;
use crate::format::{End, INDEX, Lineage, entry_name};
use crate::upload::{BLOCKS_PER_FOLDER, COMMITS};
use crate::{Archive, ArchiveError, in_order};

const ENTRIES_AT_ONCE: usize = 16;
/// After so many entries it looks whether an archiver has listed the later blocks meanwhile.
const ENTRIES_PER_LOOK: u64 = 256;
/// An entry whose number lies far beyond all others must not keep a reader busy for ever.
const DAMAGED_ENTRIES_MAX: u64 = 1_000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Care {
    /// It looks for the very next block, among as many names as a bucket lists at once.
    Usual,
    /// It looks for any later block, beyond a gap too, and however long its object is.
    Utmost,
}

impl Archive {
    /// Fails if any entry lists later blocks than the newest does. Unlike [`Self::open`], it may read all that a loss has undone.
    pub fn require_nothing_hidden(&self) -> Result<(), ArchiveError> {
        self.require_newest(Care::Utmost)
    }

    pub(crate) fn require_newest(&self, care: Care) -> Result<(), ArchiveError> {
        let (candidates, number) = (self.later_objects(care)?, self.head.number);
        let chains = if candidates.is_empty() { Vec::new() } else { self.later_chains()? };
        let is_later = |end: &End| {
            end.place().0 > self.end()
                && chains.iter().chain([&self.epochs]).any(|its| end.check(its).is_ok())
        };
        let mut first = number.saturating_sub(1);
        for name in candidates {
            let commits: Vec<Commit> = self.store.read_stray(&name)?.unwrap_or_default();
            if commits
                .iter()
                .rev()
                .find_map(|commit| End::after(None, commit))
                .is_some_and(|end| is_later(&end))
            {
                first = 0;
                break;
            }
        }
        let lists_later = |number| Ok(unless_damaged(self.entry(number))?.map(|entry| is_later(&entry.end)));
        let (mut read, mut damaged) = (0, 0);
        let judge = |lists: Result<Option<bool>, ArchiveError>| {
            let lists = lists?;
            (read, damaged) = (read + 1, damaged + u64::from(lists.is_none()));
            if lists == Some(true) || damaged > DAMAGED_ENTRIES_MAX {
                return Err(Some(ArchiveError::out_of_order(&entry_name(number))));
            }
            let has_grown = care == Care::Usual
                && read % ENTRIES_PER_LOOK == 0
                && lists_later(self.store.entries_in(INDEX)?.saturating_sub(1))? == Some(true);
            if has_grown { Err(None) } else { Ok(()) }
        };
        in_order((first..number).rev(), ENTRIES_AT_ONCE, lists_later, judge)
            .err()
            .flatten()
            .map_or(Ok(()), Err)
    }

    /// Those whose names claim a block after the tip.
    fn later_objects(&self, care: Care) -> Result<Vec<String>, ArchiveError> {
        let tip = self.tip().height.0;
        let firsts = match care {
            Care::Usual => tip.saturating_sub(900)..=tip + 1,
            Care::Utmost => tip.saturating_sub(100_000)..=u64::MAX,
        };
        let folders = firsts.start() / BLOCKS_PER_FOLDER..=firsts.end() / BLOCKS_PER_FOLDER;
        let numbers_in = |name: &str| -> Vec<u64> {
            name.rsplit('/')
                .take(1)
                .flat_map(|its| its.split('-'))
                .map_while(|its| its.parse().ok())
                .collect()
        };
        let mut names = Vec::new();
        for folder in self.store.folders_in(COMMITS)? {
            if matches!(numbers_in(&folder)[..], [number] if folders.contains(&number)) {
                names.extend(self.store.names_after(&folder, format!("{:012}", firsts.start()))?);
            }
        }
        names.retain(
            |name| matches!(numbers_in(name)[..], [first, last, ..] if firsts.contains(&first) && last > tip),
        );
        Ok(names)
    }

    /// A copy of an old entry also hides the later handoffs.
    fn later_chains(&self) -> Result<Vec<EpochChain>, ArchiveError> {
        let mut chains = Vec::new();
        for name in
            self.store.names_after("handoffs", format!("{:010}", self.epochs.current().epoch.next().0))?
        {
            let lineage: Option<Lineage> = self.store.read_stray(&name)?;
            let chain = lineage.and_then(|its| self.epochs.before(EpochNumber(1)).branch(&its.handoffs).ok());
            chains.extend(chain.filter(|its| !its.has_missed_a_recovery_of(&self.epochs)));
        }
        Ok(chains)
    }
}
