//! The certified chain, read from any thread.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{
    Batch, BatchId, Certificate, Commit, Digest, Finality, Handoffs, Header, Height, Proposal, ProposalId,
    Step, Stretch, Timestamp,
};

use crate::cursor::Cursor;
use crate::format::*;
use crate::reader::Reader;
use crate::segments::{Segment, Shared};
use crate::{Meter, ReadError, StoreError};

/// A commit can be read once the log has been flushed. Calls wait for the disk, but never for the writer's.
#[derive(Clone)]
pub struct History(pub(crate) Arc<Shared>, pub(crate) Manner);

#[derive(Clone, Default)]
pub(crate) enum Manner {
    /// Every read goes to the disk, and so finds its damage.
    #[default]
    Direct,
    Metered(Meter),
    Cached,
}

/// A step of a commit. The last comes with the certificate, and the newest header, which that seals.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Passage {
    pub step: Step,
    pub end: Option<(Certificate, Header)>,
}

impl History {
    /// The same history, with every read counted.
    #[must_use]
    pub fn metered(&self, meter: &Meter) -> Self {
        Self(self.0.clone(), Manner::Metered(meter.clone()))
    }

    /// The same history, whose newest steps come from memory.
    #[must_use]
    pub fn cached(&self) -> Self {
        Self(self.0.clone(), Manner::Cached)
    }

    pub(crate) fn reader(&self) -> Reader {
        let mut reader = Reader::new(&self.0.disk);
        match &self.1 {
            Manner::Direct => {}
            Manner::Metered(meter) => {
                (reader.disk, reader.recent) = (meter.on(&self.0.disk), Some(self.0.clone()))
            }
            Manner::Cached => reader.fresh = Some(self.0.clone()),
        }
        reader
    }

    /// The newest block.
    pub fn tip(&self) -> Header {
        self.0.view.lock().tip.header.clone()
    }

    /// The newest commit's end.
    pub fn end(&self) -> Point {
        Point::of(&self.0.view.lock().tip)
    }

    /// From here to the tip every block is held. So may be older ones, before a gap.
    pub fn oldest(&self) -> Height {
        self.gaps().iter().map(|gap| gap.end.height).max().unwrap_or_default().next()
    }

    /// About how much the log's segments take.
    pub fn log_bytes(&self) -> u64 {
        let view = self.0.view.lock();
        u64::from((view.current.number + 1).saturating_sub(view.first.number))
            * u64::from(self.0.segment_bytes)
    }

    /// How far the commits that a crash cannot take reach.
    pub fn durable(&self) -> Point {
        self.0.view.lock().durable_point
    }

    /// Those that prove the newest epoch from the genesis, pruned or not.
    pub fn handoffs(&self) -> Handoffs {
        self.0.view.lock().handoffs.clone()
    }

    /// The hash of the last block up to `height` that ended an era, or zero. Chains that a recovery has parted
    /// differ in it from there on.
    pub fn lineage(&self, height: Height) -> Digest {
        let handoffs = &self.0.view.lock().handoffs;
        let last = handoffs.iter().rfind(|handoff| handoff.header.height <= height && handoff.begins_era());
        last.map_or(Digest::ZERO, |handoff| handoff.header.hash())
    }

    /// The commit that holds the block at `height`.
    pub fn commit(&self, height: Height) -> Result<Commit, ReadError> {
        self.commits_from(height).next().unwrap_or_else(|| Err(self.behind()))
    }

    /// The proof that all the blocks of that commit are final. It reads no batch.
    pub fn finality(&self, height: Height) -> Result<Finality, ReadError> {
        Ok(self.locate(height)?.2)
    }

    /// The same, with the one step that holds the block. A commit from a catch-up may have hundreds.
    pub fn step(&self, height: Height) -> Result<(Step, Finality), ReadError> {
        let (mut cursor, step, finality) = self.locate(height)?;
        Ok((cursor.read(|reader| reader.step(&step))?, finality))
    }

    fn locate(&self, height: Height) -> Result<(Cursor, StoredStep, Finality), ReadError> {
        let mut cursor = Cursor::seek(self, |reach| reach.height >= height)?;
        let commit = cursor.next_stored()?.ok_or_else(|| self.behind())?;
        let (mut headers, mut found) = (Vec::new(), None);
        for step in commit.steps {
            let execution = cursor.read(|reader| reader.execution(step.execution))?;
            found = found.or(execution.headers.iter().any(|header| header.height == height).then_some(step));
            headers.extend_from_slice(&execution.headers);
        }
        let step = found.ok_or_else(|| self.pruned())?;
        Ok((cursor, step, Finality::new(headers, commit.certificate)))
    }

    /// That commit and all after it, those without blocks too, as far as the tip.
    pub fn commits_from(&self, height: Height) -> impl Iterator<Item = Result<Commit, ReadError>> + use<> {
        Self::commits(Cursor::seek(self, |reach| reach.height >= height))
    }

    /// The commits that reach past `point`, less their steps up to it.
    pub fn commits_after(&self, point: Point) -> impl Iterator<Item = Result<Commit, ReadError>> + use<> {
        Self::commits(Cursor::after(self, point))
    }

    /// The same a step at a time, since a commit can be large. After an error it goes on with a later commit.
    pub fn passages_after(&self, point: Point) -> impl Iterator<Item = Result<Passage, ReadError>> + use<> {
        let (mut cursor, mut unfinished) = (Some(Cursor::after(self, point)), None);
        std::iter::from_fn(move || match cursor.as_mut()? {
            Ok(cursor) => next_passage(cursor, &mut unfinished).transpose(),
            Err(_) => cursor.take()?.err().map(Err),
        })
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
        let mut cursor = Cursor::seek(self, |reach| reached(reach.height, reach.time))?;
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
        let mut cursor = Cursor::after(self, after)?;
        let (mut proposals, mut certificate, mut enough) = (Vec::new(), None, false);
        while !enough {
            let commit = match cursor.next_stored() {
                Err(_) if certificate.is_some() => None,
                commit => commit?,
            };
            let Some(commit) = commit.filter(|commit| commit.epoch == after.epoch) else { break };
            for step in &commit.steps {
                let proposal = cursor.read(|reader| reader.proposal(step.proposal))?.proposal;
                enough |= is_enough(&proposal);
                proposals.push(proposal);
            }
            certificate = Some(commit.certificate).filter(|_| !proposals.is_empty());
        }
        Ok(certificate.map(|certificate| Stretch { proposals, certificate }))
    }

    /// The certificates of `after`'s epoch that follow it, as far as they can be read.
    pub fn certificates_after(&self, after: Point) -> impl Iterator<Item = Certificate> + use<> {
        let mut cursor = Cursor::after(self, after).ok();
        let commits = std::iter::from_fn(move || cursor.as_mut()?.next_stored().ok()?);
        commits.map_while(move |commit| (commit.epoch == after.epoch).then_some(commit.certificate))
    }

    /// The certified proposal at `point`, with the height and the hash of the newest block after it. None if the epoch ended sooner.
    pub fn landmark(&self, point: Point) -> Result<Option<(ProposalId, Height, Digest)>, ReadError> {
        let mut cursor = Cursor::seek(self, |reach| reach.point >= point)?;
        let commit = cursor.next_stored()?.ok_or_else(|| self.behind())?;
        let place = commit.steps.iter().position(|step| step.sequence == point.sequence);
        let Some(place) = place.filter(|_| commit.epoch == point.epoch) else { return Ok(None) };
        let proposal = cursor.read(|reader| reader.execution(commit.steps[place].execution))?.proposal;
        for later in &commit.steps[place + 1..] {
            if let Some(next) = cursor.read(|reader| reader.execution(later.execution))?.headers.first() {
                return Ok(Some((proposal, Height(next.height.0 - 1), next.parent)));
            }
        }
        Ok(Some((proposal, commit.tip.header.height, commit.tip.header.hash())))
    }

    /// The end of a commit past `after` that is held, with the header that its certificate seals. It is the last
    /// before `since` if that is held, and otherwise the first that is.
    pub fn resumption(
        &self,
        after: Point,
        since: Timestamp,
    ) -> Result<Option<(Certificate, Header)>, ReadError> {
        let mut young = Cursor::seek(self, |reach| reach.point > after && reach.time >= since)?;
        let Some(first) = next_end(&mut young)? else { return Ok(None) };
        let before = young.start().point;
        let mut cursor = Cursor::seek(self, |reach| reach.point > after && reach.point >= before)?;
        Ok(next_end(&mut cursor)?.or(Some(first)))
    }

    /// Where the first commit that is held past `after` begins, and the height there, if a hole comes before it.
    pub fn end_of_hole(&self, after: Point) -> Result<Option<(Point, Height)>, ReadError> {
        let mut cursor = Cursor::after(self, after)?;
        let start = next_end(&mut cursor)?.map(|_| cursor.start());
        Ok(start.filter(|start| start.point > after).map(|start| (start.point, start.height)))
    }

    /// Those of `wanted` that the certified proposal at `point` names, in the order asked.
    pub fn batches(&self, point: Point, wanted: &[BatchId]) -> Result<Vec<Batch>, ReadError> {
        let mut cursor = Cursor::seek(self, |reach| reach.point >= point)?;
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

    pub(crate) fn pruned(&self) -> ReadError {
        ReadError::Pruned { oldest: self.oldest() }
    }

    /// The next segment whose summary is sound. `closed` is not the current one.
    pub(crate) fn segment_after(&self, closed: Segment, reader: &mut Reader) -> Result<Segment, StoreError> {
        let current = self.0.view.lock().current;
        reader.segments(closed.number + 1..current.number).next().unwrap_or(Ok(current))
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

/// The next end of a commit that proves its own place, beyond whatever is pruned or damaged.
fn next_end(cursor: &mut Cursor) -> Result<Option<(Certificate, Header)>, ReadError> {
    loop {
        match cursor.next_stored() {
            // A commit without blocks that opens its epoch bears a header of the epoch before.
            Ok(Some(end)) if end.tip.header.epoch != end.epoch => {}
            Ok(end) => return Ok(end.map(|end| (end.certificate, end.tip.header))),
            Err(error) if error.is_damage() || matches!(error, ReadError::Pruned { .. }) => {}
            Err(error) => return Err(error),
        }
    }
}

fn next_passage(
    cursor: &mut Cursor,
    unfinished: &mut Option<StoredCommit>,
) -> Result<Option<Passage>, ReadError> {
    let commit = unfinished.take().map_or_else(|| cursor.next_stored(), |commit| Ok(Some(commit)))?;
    // A point past its epoch's last proposal leaves no step of the closing commit.
    let Some(mut commit) = commit.filter(|commit| !commit.steps.is_empty()) else { return Ok(None) };
    let step = cursor.read(|reader| reader.step(&commit.steps.remove(0)))?;
    if commit.steps.is_empty() {
        return Ok(Some(Passage { step, end: Some((commit.certificate, commit.tip.header)) }));
    }
    *unfinished = Some(commit);
    Ok(Some(Passage { step, end: None }))
}
