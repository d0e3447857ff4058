//! Walks the certified chain in order, through the log and the patches that stand in for parts of it.

use std::ops::Range;

use crate::format::*;
use crate::reader::Reader;
use crate::segments::{Segment, damaged};
use crate::{History, ReadError, StoreError};

/// Holds the index of one file at a time. After an error, the next call goes on beyond what caused it.
pub(crate) struct Cursor {
    history: History,
    reader: Reader,
    entries: std::vec::IntoIter<IndexEntry>,
    sequel: Sequel,
    /// Where the last entry taken begins. A patch ends at a peer's certificate, so that may be within a commit.
    start: Reach,
    end: Reach,
    /// Steps up to here are not wanted.
    after: Point,
    /// In place of a damaged index it makes one from the file's frames.
    salvages: bool,
    notes_damage: bool,
}

/// What comes after a cursor's entries.
enum Sequel {
    Tip,
    More,
    /// History is missing, or with an error unreadable, up to there.
    Hole(Reach, Option<StoreError>),
}

impl Cursor {
    /// Starts at the first commit after which the chain has `reached` something.
    pub fn seek(history: &History, reached: impl Fn(&Reach) -> bool) -> Result<Self, ReadError> {
        Self::new(history, Point::default(), true).at(reached)
    }

    pub fn after(history: &History, point: Point) -> Result<Self, ReadError> {
        Self::new(history, point, true).at(|reach| reach.point > point)
    }

    /// The same, but a damaged index is an error.
    pub fn after_by_index(history: &History, point: Point, notes_damage: bool) -> Result<Self, ReadError> {
        Self { notes_damage, ..Self::new(history, point, false) }.at(|reach| reach.point > point)
    }

    fn new(history: &History, after: Point, salvages: bool) -> Self {
        Self {
            history: history.clone(),
            reader: history.reader(),
            entries: Default::default(),
            sequel: Sequel::Tip,
            start: Reach::ORIGIN,
            end: Reach::ORIGIN,
            after,
            salvages,
            notes_damage: true,
        }
    }

    fn at(mut self, reached: impl Fn(&Reach) -> bool) -> Result<Self, ReadError> {
        self.load(&reached).map(|()| self)
    }

    fn load(&mut self, reached: &impl Fn(&Reach) -> bool) -> Result<(), ReadError> {
        let around = self.history.0.patches.lock().around(reached);
        let (from, mut index, sequel) = match around.covering {
            Some(patch) => match self.reader.index_at(patch.index) {
                Ok(index) => (patch.from, index, Sequel::More),
                Err(error) => {
                    self.salvage(patch.number()..patch.number() + 1, patch.from..patch.to, error)?
                }
            },
            None => self.index_in_log(reached)?,
        };
        let passed = index.drain(..index.partition_point(|entry| !reached(&entry.reach))).next_back();
        let behind = [self.end, from].into_iter().chain(passed.map(|entry| entry.reach)).chain(around.behind);
        self.end = behind.filter(|reach| !reached(reach)).max_by_key(|reach| reach.point).unwrap_or(self.end);
        self.sequel = sequel;
        if let Some(next) = around.ahead {
            self.stop_at(next, &mut index);
        }
        self.entries = index.into_iter();
        Ok(())
    }

    /// Where the segment begins that holds what is sought, its index, and what follows it.
    fn index_in_log(
        &mut self,
        reached: &impl Fn(&Reach) -> bool,
    ) -> Result<(Reach, Vec<IndexEntry>, Sequel), StoreError> {
        let first = self.history.0.view.lock().first;
        if reached(&first.summary.reach) {
            return Ok((Reach::ORIGIN, Vec::new(), Sequel::Hole(first.summary.reach, None)));
        }
        let segment = self.history.last_short_of(first, &mut self.reader, reached)?;
        let (from, view) = (segment.summary.reach, self.history.0.view.lock());
        if view.current.number == segment.number {
            let passed = view.index.partition_point(|entry| !reached(&entry.reach));
            return Ok((from, view.index[passed.saturating_sub(1)..].to_vec(), Sequel::Tip));
        }
        drop(view);
        let Segment { number, summary: next } = self.history.segment_after(segment, &mut self.reader)?;
        match self.reader.index(segment.number) {
            Ok(index) if next.follows_gap => Ok((from, index, Sequel::Hole(next.reach, None))),
            Ok(index) => Ok((from, index, Sequel::More)),
            Err(error) => self.salvage(segment.number..number, from..next.reach, error),
        }
    }

    /// Stands in for the index of the files that `hold` a part of the chain, which has failed with `error`. That
    /// is slow, so the part is noted as damaged, and fetched again.
    fn salvage(
        &mut self,
        numbers: Range<u32>,
        hold: Range<Reach>,
        error: StoreError,
    ) -> Result<(Reach, Vec<IndexEntry>, Sequel), StoreError> {
        if !(self.salvages && error.is_damage()) {
            return Ok((hold.start, Vec::new(), Sequel::Hole(hold.end, Some(error))));
        }
        let shared = &self.history.0;
        let known = shared.salvaged.lock().clone().filter(|(first, _)| *first == numbers.start);
        let index = match known {
            Some((_, index)) => index,
            None => self.reader.salvage_index(numbers.clone(), hold.clone())?,
        };
        *shared.salvaged.lock() = Some((numbers.start, index.clone()));
        shared.patches.lock().note_unindexed(hold.start, numbers.start);
        let is_whole = index.last().map_or(hold.start, |last| last.reach).point == hold.end.point;
        Ok((hold.start, index, if is_whole { Sequel::More } else { Sequel::Hole(hold.end, Some(error)) }))
    }

    /// Leaves all from `patch` on to the next load.
    fn stop_at(&mut self, patch: Reach, index: &mut Vec<IndexEntry>) {
        let short = index.partition_point(|entry| entry.reach.point < patch.point);
        if short < index.len() {
            index.truncate(short + 1);
            self.sequel = Sequel::More;
        } else if let Sequel::Hole(end, _) = &mut self.sequel
            && patch.point < end.point
        {
            *end = patch;
        }
    }

    pub fn next(&mut self) -> Result<Option<IndexEntry>, ReadError> {
        loop {
            self.start = self.end;
            if let Some(entry) = self.entries.find(|entry| entry.reach.point > self.start.point) {
                self.end = entry.reach;
                return Ok(Some(entry));
            }
            match std::mem::replace(&mut self.sequel, Sequel::Tip) {
                Sequel::Tip => return Ok(None),
                Sequel::More => {
                    let point = self.end.point;
                    self.load(&|reach| reach.point > point)?;
                }
                Sequel::Hole(end, error) => {
                    (self.sequel, self.end) = (Sequel::More, end);
                    return Err(error.map_or_else(|| self.history.pruned(), |error| self.report(error)));
                }
            }
        }
    }

    /// Where the last entry taken begins.
    pub fn start(&self) -> Reach {
        self.start
    }

    /// The next entry that is held, and whether any before it were not.
    pub fn next_held(&mut self) -> Result<Option<(IndexEntry, bool)>, ReadError> {
        let mut skipped = false;
        loop {
            match self.next() {
                Err(ReadError::Pruned { .. }) => skipped = true,
                entry => return Ok(entry?.map(|entry| (entry, skipped))),
            }
        }
    }

    pub fn next_stored(&mut self) -> Result<Option<StoredCommit>, ReadError> {
        self.next()?.map(|entry| self.stored(entry)).transpose()
    }

    /// The commit of the last entry taken, less the steps that the cursor has passed.
    pub fn stored(&mut self, entry: IndexEntry) -> Result<StoredCommit, ReadError> {
        let mut commit = self.read(|reader| reader.stored_commit(entry.span))?;
        if commit.start() > self.start.point {
            return Err(self.report(damaged(entry.span.start)));
        }
        let (epoch, passed) = (commit.epoch, self.after.max(self.start.point));
        commit.steps.retain(|step| Point { epoch, sequence: step.sequence } > passed);
        Ok(commit)
    }

    /// Reads a part of the last entry taken.
    pub fn read<T>(
        &mut self,
        read: impl FnOnce(&mut Reader) -> Result<T, StoreError>,
    ) -> Result<T, ReadError> {
        read(&mut self.reader).map_err(|error| self.report(error))
    }

    /// A read that fails because its file was pruned meanwhile has found no damage.
    fn report(&self, error: StoreError) -> ReadError {
        if self.start.point < self.history.0.view.lock().pruned_to {
            return self.history.pruned();
        }
        if error.is_damage() && self.notes_damage {
            self.history.0.patches.lock().note_damage(self.start);
        }
        error.into()
    }
}
