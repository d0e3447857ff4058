//! The certified chain, read from any thread.

use std::sync::Arc;

use switchyard_types::*;

use crate::format::*;
use crate::reader::Reader;
use crate::segments::{Segment, Shared};
use crate::{ReadError, StoreError};

/// A commit can be read once the log has been flushed. Calls wait for the disk, but never for the writer's.
#[derive(Clone)]
pub struct History(pub(crate) Arc<Shared>);

/// Walks the index, a segment at a time, up to the tip.
pub(crate) struct Cursor {
    history: History,
    pub reader: Reader,
    entries: std::vec::IntoIter<IndexEntry>,
    /// The segment that the entries are from.
    segment: u32,
    /// It was closed when they were loaded, so another follows.
    is_closed: bool,
    /// Commits are missing between this segment and the next.
    gap_ahead: bool,
}

impl History {
    /// The newest block.
    pub fn tip(&self) -> Header {
        self.0.view.lock().tip.header.clone()
    }

    /// From here to the tip every block is held. So may be older ones, before a gap.
    pub fn oldest(&self) -> Height {
        let view = self.0.view.lock();
        view.first.summary.reach.height.max(view.current.summary.unbroken_after).next()
    }

    /// How far the commits that a crash cannot take reach.
    pub fn durable(&self) -> Point {
        self.0.view.lock().durable_point
    }

    /// Every handoff since the genesis, pruned or not.
    pub fn handoffs(&self) -> Vec<Handoff> {
        self.0.view.lock().handoffs.clone()
    }

    /// The commit that holds the block at `height`.
    pub fn commit(&self, height: Height) -> Result<Commit, ReadError> {
        self.commits_from(height).next().unwrap_or_else(|| Err(self.behind()))
    }

    /// That commit and all after it, those without blocks too, as far as the tip.
    pub fn commits_from(&self, height: Height) -> impl Iterator<Item = Result<Commit, ReadError>> + use<> {
        Self::commits(self.seek(|reach| reach.height >= height))
    }

    /// The commits that reach past `point`.
    pub fn commits_after(&self, point: Point) -> impl Iterator<Item = Result<Commit, ReadError>> + use<> {
        Self::commits(self.seek(|reach| reach.point > point))
    }

    fn commits(cursor: Result<Cursor, ReadError>) -> impl Iterator<Item = Result<Commit, ReadError>> {
        let mut cursor = Some(cursor);
        std::iter::from_fn(move || {
            let step = cursor.take()?.and_then(|mut open| {
                let Some(stored) = open.next_stored()? else { return Ok(None) };
                let commit = open.read(|reader| reader.commit(stored))?;
                cursor = Some(Ok(open));
                Ok(Some(commit))
            });
            step.transpose()
        })
    }

    pub fn header(&self, height: Height) -> Result<Header, ReadError> {
        self.first_header(|at, _| at >= height)
    }

    /// The first block at or after `time`. It is `Pruned` if a pruned block may be the one.
    pub fn height_at(&self, time: Timestamp) -> Result<Height, ReadError> {
        Ok(self.first_header(|height, at| height > Height(0) && at >= time)?.height)
    }

    fn first_header(&self, reached: impl Fn(Height, Timestamp) -> bool) -> Result<Header, ReadError> {
        let mut cursor = self.seek(|reach| reached(reach.height, reach.time))?;
        for step in cursor.next_stored()?.map(|commit| commit.steps).unwrap_or_default() {
            let execution = cursor.read(|reader| reader.execution(step.execution))?;
            if let Some(header) = execution.headers.iter().find(|header| reached(header.height, header.time))
            {
                return Ok(header.clone());
            }
        }
        Err(self.behind())
    }

    /// The certified proposals of `after`'s epoch that follow it, up to the first certificate at which
    /// `is_enough`, which sees each proposal once, has said so.
    pub fn stretch(
        &self,
        after: Point,
        mut is_enough: impl FnMut(&Proposal) -> bool,
    ) -> Result<Option<Stretch>, ReadError> {
        let mut cursor = self.seek(|reach| reach.point > after)?;
        let (mut proposals, mut certificate, mut enough) = (Vec::new(), None, false);
        while !enough {
            let commit = match cursor.next_stored() {
                Err(ReadError::Pruned { .. }) if certificate.is_some() => None,
                commit => commit?,
            };
            let Some(commit) = commit.filter(|commit| commit.epoch == after.epoch) else { break };
            for step in commit.steps.iter().filter(|step| step.sequence > after.sequence) {
                let proposal = cursor.read(|reader| reader.proposal(step.proposal))?.proposal;
                enough |= is_enough(&proposal);
                proposals.push(proposal);
            }
            certificate = Some(commit.certificate).filter(|_| !proposals.is_empty());
        }
        Ok(certificate.map(|certificate| Stretch { proposals, certificate }))
    }

    /// Those of `wanted` that the certified proposal at `point` names, in the order asked.
    pub fn batches(&self, point: Point, wanted: &[BatchId]) -> Result<Vec<Batch>, ReadError> {
        let mut cursor = self.seek(|reach| reach.point >= point)?;
        let commit = cursor.next_stored()?.filter(|commit| commit.epoch == point.epoch);
        let step =
            commit.and_then(|commit| commit.steps.into_iter().find(|step| step.sequence == point.sequence));
        let Some(step) = step else { return Ok(Vec::new()) };
        cursor.read(|reader| {
            let stored = reader.proposal(step.proposal)?;
            reader.batches(wanted.iter().filter_map(|id| stored.bodies().find(|(held, _)| held == id)))
        })
    }

    fn behind(&self) -> ReadError {
        ReadError::Behind { newest: self.0.view.lock().tip.header.height }
    }

    /// Starts at the first commit after which the chain has `reached` something.
    pub(crate) fn seek(&self, reached: impl Fn(&Reach) -> bool) -> Result<Cursor, ReadError> {
        let first = self.0.view.lock().first;
        if reached(&first.summary.reach) {
            return Err(ReadError::Pruned { oldest: self.oldest() });
        }
        self.seek_from(first, reached)
    }

    /// The same, among the commits from `first` on.
    pub(crate) fn seek_from(
        &self,
        first: Segment,
        reached: impl Fn(&Reach) -> bool,
    ) -> Result<Cursor, ReadError> {
        let (history, reader, entries) = (self.clone(), Reader::new(&self.0.disk), Default::default());
        let mut cursor =
            Cursor { history, reader, entries, segment: first.number, is_closed: false, gap_ahead: false };
        let segment = cursor.read(|reader| self.last_short_of(first, reader, &reached))?;
        cursor.load(segment.number, reached)?;
        Ok(cursor)
    }

    /// The last segment before which the chain had not `reached` something, or else `first`.
    pub(crate) fn last_short_of(
        &self,
        first: Segment,
        reader: &mut Reader,
        reached: impl Fn(&Reach) -> bool,
    ) -> Result<Segment, StoreError> {
        let current = self.0.view.lock().current;
        if !reached(&current.summary.reach) {
            return Ok(current);
        }
        let (mut low, mut high) = (first, current.number);
        while low.number + 1 < high {
            let middle = low.number.midpoint(high);
            match reader.segments(middle..high).next().transpose()? {
                Some(segment) if !reached(&segment.summary.reach) => low = segment,
                _ => high = middle,
            }
        }
        Ok(low)
    }
}

impl Cursor {
    fn load(&mut self, segment: u32, reached: impl Fn(&Reach) -> bool) -> Result<(), ReadError> {
        let rest =
            |index: &[IndexEntry]| index[index.partition_point(|entry| !reached(&entry.reach))..].to_vec();
        let view = self.history.0.view.lock();
        let current = (view.current.number == segment).then(|| rest(&view.index));
        drop(view);
        (self.segment, self.is_closed) = (segment, current.is_none());
        let entries = if let Some(entries) = current {
            entries
        } else {
            let index;
            (index, self.gap_ahead) = self.read(|reader| reader.index(segment))?;
            rest(&index)
        };
        self.entries = entries.into_iter();
        Ok(())
    }

    /// A gap gives `Pruned` once, and the next call goes on after it.
    pub fn next(&mut self) -> Result<Option<IndexEntry>, ReadError> {
        while self.entries.len() == 0 && self.is_closed {
            if std::mem::take(&mut self.gap_ahead) {
                return Err(ReadError::Pruned { oldest: self.history.oldest() });
            }
            self.load(self.segment + 1, |_| true)?;
        }
        Ok(self.entries.next())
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

    fn next_stored(&mut self) -> Result<Option<StoredCommit>, ReadError> {
        self.next()?.map(|entry| self.read(|reader| reader.stored_commit(entry.span))).transpose()
    }

    /// A read that fails because the segment was pruned meanwhile has found no damage.
    pub fn read<T>(
        &mut self,
        read: impl FnOnce(&mut Reader) -> Result<T, StoreError>,
    ) -> Result<T, ReadError> {
        read(&mut self.reader).map_err(|error| {
            let is_pruned = self.segment < self.history.0.view.lock().first.number;
            if is_pruned { ReadError::Pruned { oldest: self.history.oldest() } } else { error.into() }
        })
    }
}
