//! Finds objects by their names alone. Anybody may have added one, so a name only says where to look.

use std::collections::VecDeque;

use switchyard_types::Height;

use crate::format::{BLOCKS_PER_FOLDER, COMMITS, SNAPSHOTS};
use crate::{ArchiveError, Store};

/// An archiver ends an object once it has so many blocks.
pub(crate) const OBJECT_BLOCKS_AMPLE: u64 = 500;

/// How long before a block the object that holds it may begin.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reach {
    /// Enough for all that this release writes, and no more than a bucket lists at once.
    Usual = 900,
    /// Enough for the objects of release 0.7.0, which only their size limits.
    Utmost = 100_000,
}

impl Reach {
    /// A folder is read whole in any case.
    pub fn of(store: &Store) -> Self {
        if store.is_folder() { Self::Utmost } else { Self::Usual }
    }
}

/// An object of commits, with the blocks that its name claims. One without blocks is named after the block before it.
#[derive(Clone)]
pub(crate) struct Label {
    pub name: String,
    pub first: Height,
    pub last: Height,
}

impl Label {
    pub fn of(name: String) -> Option<Self> {
        let mut parts = name.rsplit('/').next()?.split('-');
        let [first, last] = [parts.next()?.parse().ok()?, parts.next()?.parse().ok()?].map(Height);
        (first <= last && name.starts_with(&Self::stem(first, last))).then_some(Self { name, first, last })
    }

    pub fn stem(Height(first): Height, Height(last): Height) -> String {
        format!("{COMMITS}/{:06}/{first:012}-{last:012}", first / BLOCKS_PER_FOLDER)
    }
}

/// The objects of commits that claim some block or a later one, in the order of their first blocks.
pub(crate) struct Shelf<'a> {
    store: &'a Store,
    from: Height,
    /// Those that are not listed to their ends yet, each with the name after which its list goes on.
    folders: VecDeque<(String, String)>,
    listed: VecDeque<Label>,
}

impl<'a> Shelf<'a> {
    pub fn new(store: &'a Store, from: Height, reach: Reach) -> Result<Self, ArchiveError> {
        let start = from.0.saturating_sub(reach as u64);
        let folders = store.numbered_in(COMMITS)?.into_iter();
        let folders = folders.filter(|(number, _)| *number >= start / BLOCKS_PER_FOLDER);
        let folders = folders.map(|(_, folder)| (folder, format!("{start:012}"))).collect();
        Ok(Self { store, from, folders, listed: VecDeque::new() })
    }

    pub fn peek(&mut self) -> Result<Option<&Label>, ArchiveError> {
        while self.listed.is_empty()
            && let Some((folder, start)) = self.folders.pop_front()
        {
            let (names, rest) = self.store.names_after(&folder, start)?;
            let labels = names.iter().filter_map(|name| Label::of(format!("{folder}/{name}")));
            self.listed.extend(labels.filter(|label| label.last >= self.from));
            rest.into_iter().for_each(|start| self.folders.push_front((folder.clone(), start)));
        }
        Ok(self.listed.front())
    }

    /// The next, unless it begins after the block at `height`.
    pub fn next_up_to(&mut self, height: Height) -> Result<Option<Label>, ArchiveError> {
        let is_due = self.peek()?.is_some_and(|label| label.first <= height);
        Ok(is_due.then(|| self.listed.pop_front()).flatten())
    }
}

impl Store {
    /// The folders in `folder` whose names are numbers, in their order.
    fn numbered_in(&self, folder: &str) -> Result<Vec<(u64, String)>, ArchiveError> {
        let numbered = |name: String| Some((name.rsplit('/').next()?.parse().ok()?, name));
        let mut folders = Vec::from_iter(self.folders_in(folder)?.into_iter().filter_map(numbered));
        folders.sort();
        Ok(folders)
    }

    /// Gives `visit` the name of each snapshot that claims a block up to `height`, newest first, until it returns something.
    pub(crate) fn find_snapshot<T>(
        &self,
        height: Height,
        mut visit: impl FnMut(Height, String) -> Result<Option<T>, ArchiveError>,
    ) -> Result<Option<T>, ArchiveError> {
        let newest_first = |folder: &str, last: u64| {
            self.numbered_in(folder).map(|all| all.into_iter().rev().filter(move |(its, _)| *its <= last))
        };
        for (_, outer) in newest_first(SNAPSHOTS, height.0 / BLOCKS_PER_FOLDER)? {
            for (claimed, folder) in newest_first(&outer, height.0)? {
                let stem = format!("{folder}/snapshot-");
                for name in self.objects_in(&folder)?.into_keys().filter(|name| name.starts_with(&stem)) {
                    if let Some(found) = visit(Height(claimed), name)? {
                        return Ok(Some(found));
                    }
                }
            }
        }
        Ok(None)
    }
}
