//! The entries in the chain's order. The blocks of a gap may have been added later, under a small index of their own that
//! is called a *fill*. Its entries come before the one that has left the gap, and they may leave gaps in turn.

use switchyard_types::Height;

use crate::ArchiveError;
use crate::format::{INDEX, IndexEntry, Start, fill_folder, name_in};
use crate::index::Index;

/// How far a walk has come in the index, or in one fill.
struct Level {
    folder: String,
    numbers: std::ops::Range<u64>,
    start: Start,
    /// The entry whose fill is being walked.
    waiting: Option<IndexEntry>,
}

pub(crate) struct Listed {
    pub name: String,
    /// Where the entry before it ends, not counting any fill between the two.
    pub start: Start,
    pub entry: IndexEntry,
}

pub(crate) struct Walk<'a> {
    index: &'a Index<'a>,
    /// Gaps that end before this block are passed over.
    from: Height,
    /// The index comes first.
    levels: Vec<Level>,
}

impl Index<'_> {
    /// Begins with the first entry that `reaches` what is sought, and says where the entry before that ends. All of it is
    /// the index's word.
    pub fn walk_from(
        &self,
        from: Height,
        reaches: impl Fn(&IndexEntry) -> bool,
    ) -> Result<(Start, Walk<'_>), ArchiveError> {
        let (before, mut reaching) = self.search(&reaches)?;
        let numbers = before.as_ref().map_or(0, |entry| entry.number + 1)..self.head.number + 1;
        let mut level =
            Level { folder: INDEX.into(), numbers, start: self.start_after(before.as_ref()), waiting: None };
        let mut walk = Walk { index: self, from, levels: Vec::new() };
        while let Some(entry) = reaching.take()
            && let Some(mut fill) = walk.fill_before(&level, &entry)?
        {
            let mut open = fill.numbers.clone();
            while !open.is_empty() {
                let middle = self.entry_in(&fill.folder, open.start.midpoint(open.end))?;
                match reaches(&middle) {
                    true => (open.end, reaching) = (middle.number, Some(middle)),
                    false => (open.start, fill.start) = (middle.number + 1, middle.end.start()),
                }
            }
            (fill.numbers.start, level.numbers.start) = (open.start, entry.number + 1);
            level.waiting = Some(entry);
            walk.levels.push(std::mem::replace(&mut level, fill));
        }
        let start = level.start.clone();
        walk.levels.push(level);
        Ok((start, walk))
    }

    pub fn start_after(&self, entry: Option<&IndexEntry>) -> Start {
        entry.map_or_else(|| Start::of_chain(self.origin), |entry| entry.end.start())
    }
}

impl Walk<'_> {
    /// `level` lies within all of `self.levels`.
    fn fill_before(&self, level: &Level, entry: &IndexEntry) -> Result<Option<Level>, ArchiveError> {
        let Some(resumed) = entry.resumes_at.filter(|resumed| *resumed > self.from) else { return Ok(None) };
        let outer = self.levels.last().and_then(|outer| outer.waiting.as_ref()?.resumes_at);
        if outer.is_some_and(|outer| outer <= resumed) {
            return Err(ArchiveError::object(&name_in(&level.folder, entry.number), "lies outside its gap"));
        }
        let folder = fill_folder(&level.start, resumed, &entry.end);
        let numbers = 0..self.index.store.entries_in(&folder)?;
        Ok(Some(Level { folder, numbers, start: level.start.clone(), waiting: None }))
    }

    pub fn next(&mut self) -> Result<Option<Listed>, ArchiveError> {
        while let Some(mut level) = self.levels.pop() {
            let entry = match level.waiting.take() {
                Some(entry) => entry,
                None => {
                    let mut numbers = level.numbers.clone();
                    let is_fill = !self.levels.is_empty();
                    let number = if is_fill { numbers.next() } else { self.index.canonical(numbers).next() };
                    let Some(number) = number else { continue };
                    level.numbers.start = number + 1;
                    let entry = self.index.entry_in(&level.folder, number)?;
                    if let Some(fill) = self.fill_before(&level, &entry)? {
                        self.levels.extend([Level { waiting: Some(entry), ..level }, fill]);
                        continue;
                    }
                    entry
                }
            };
            let name = name_in(&level.folder, entry.number);
            let start = std::mem::replace(&mut level.start, entry.end.start());
            self.levels.push(level);
            return Ok(Some(Listed { name, start, entry }));
        }
        Ok(None)
    }
}
