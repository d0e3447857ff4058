//! Copies names from the validator's own history into an edition of its own.

use std::ops::Range;

use switchyard_ledger::{NameKey, NamePage, NameRecord, Shelf};
use switchyard_store::{History, ReadError, StoreError};
use switchyard_types::*;

use super::edition::{Edition, Source};
use crate::archive::Keeper;

/// What an edition keeps of an entry in the block that has this header.
pub(super) type Extract = fn(&Entry, &Header) -> Vec<(NameKey, NameRecord)>;

pub(super) struct Pass {
    extract: Extract,
    commits: Box<dyn Iterator<Item = Result<Commit, ReadError>> + Send>,
    page: NamePage,
    held: Range<Height>,
    is_flawed: bool,
}

impl Pass {
    /// Over the blocks that are `held` and not yet covered, if there are any.
    pub fn begin(own: &Edition, history: &History, held: Range<Height>, extract: Extract) -> Option<Self> {
        let goes_on = own.source.is_some() && own.covered.contains(&held.start);
        // Blocks may also be held on the far side of a gap.
        let from = if goes_on { own.covered.end } else { Height(1) };
        (from < held.end).then(|| {
            tracing::info!(%from, end = %held.end, file = own.name(), "copying old names from the history");
            let commits = Box::new(history.commits_with_names(from..held.end));
            Self { extract, commits, page: NamePage::default(), held, is_flawed: false }
        })
    }

    /// True once it has ended.
    pub fn step(&mut self, own: &mut Edition, history: &History, commits: usize) -> Result<bool, StoreError> {
        for _ in 0..commits {
            match self.commits.next() {
                None => return self.finish(own, history).map(|()| true),
                Some(Ok(commit)) => self.copy(own, &commit)?,
                Some(Err(error)) => {
                    tracing::warn!(%error, file = own.name(), "some old names cannot be copied from the history");
                    self.is_flawed = true;
                }
            }
        }
        Ok(false)
    }

    /// A name that had lapsed may have been used again, and every use is kept.
    fn copy(&mut self, Edition { keeper, .. }: &mut Edition, commit: &Commit) -> Result<(), StoreError> {
        let (end, extract) = (self.held.end, self.extract);
        for block in commit.steps.iter().flat_map(Step::blocks).filter(|block| block.header.height < end) {
            for (key, record) in block.entries.iter().flat_map(|entry| extract(entry, &block.header)) {
                let known = keeper.archive.find(&[key], u64::MAX).unwrap_or_default();
                while !known.contains(&(key, record.clone())) && !self.page.add(&key, &record) {
                    self.close_page(keeper)?;
                }
            }
        }
        Ok(())
    }

    /// Names from peers may have been appended since the page was begun.
    fn close_page(&mut self, keeper: &mut Keeper) -> Result<(), StoreError> {
        let mut page = std::mem::take(&mut self.page);
        page.before = keeper.next_page().before;
        keeper.append(&[page])
    }

    fn finish(&mut self, own: &mut Edition, history: &History) -> Result<(), StoreError> {
        if self.page.keys().next().is_some() {
            self.close_page(&mut own.keeper)?;
        }
        let (held, before) = (&self.held, own.covered.clone());
        let was_pruned_meanwhile = history.oldest() > held.start;
        if !self.is_flawed && !was_pruned_meanwhile {
            let joins = !before.is_empty() && before.end >= held.start;
            own.covered =
                if joins { before.start.min(held.start)..before.end.max(held.end) } else { held.clone() };
        }
        let newest = Height(held.end.0 - 1);
        // The edition may have been kept from a disk that had come further.
        let further = own.source.as_ref().map(|source| source.newest).filter(|(height, _)| *height > newest);
        own.source = Some(Source {
            newest: further.unwrap_or((newest, history.lineage(newest))),
            witnesses: Vec::new(),
        });
        own.save()
    }
}
