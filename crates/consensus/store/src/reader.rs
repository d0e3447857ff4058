//! Reads frames and batches from known places, and checks all that it reads.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_types::{Batch, BatchId, Commit, Execution, NetworkId, Step};

use crate::bodies::{Body, PACK_BYTES_MAX};
use crate::format::*;
use crate::frame::{Frame, Place, Span};
use crate::segments::{Segment, Shared, damaged, segment_name};
use crate::{Disk, File, Preamble, StoreError};

/// Covers the frame of a summary, or of an extent.
const OPENING_BYTES_MAX: usize = 128;

/// Keeps the last file open, as reads mostly stay in one segment.
pub(crate) struct Reader {
    pub disk: Arc<dyn Disk>,
    open: Option<(u32, Box<dyn File>)>,
    /// Present when it reads for a peer.
    pub recent: Option<Arc<Shared>>,
    /// Present when the newest steps may come from memory.
    pub fresh: Option<Arc<Shared>>,
}

impl Reader {
    pub fn new(disk: &Arc<dyn Disk>) -> Self {
        Self { disk: disk.clone(), open: None, recent: None, fresh: None }
    }

    fn bytes(&mut self, start: Place, length: usize) -> Result<Vec<u8>, StoreError> {
        let file = match &mut self.open {
            Some((number, file)) if *number == start.segment => file,
            open => {
                let file = self.disk.open(&segment_name(start.segment))?.ok_or_else(|| damaged(start))?;
                &mut open.insert((start.segment, file)).1
            }
        };
        file.read(start.offset.into(), length)
    }

    /// `pick` takes the kind of item that should be there.
    fn item<T>(&mut self, span: Span, pick: impl FnOnce(Item) -> Option<T>) -> Result<T, StoreError> {
        let bytes = self.bytes(span.start, span.bytes as usize)?;
        let item = Frame::read(&bytes, span.start).and_then(|frame| Item::decode(frame.payload));
        item.and_then(pick).ok_or_else(|| damaged(span.start))
    }

    fn opening<T>(&mut self, segment: u32, pick: impl FnOnce(Item) -> Option<T>) -> Result<T, StoreError> {
        let start = Place { segment, offset: Preamble::BYTES as u32 };
        self.item(Span { start, bytes: OPENING_BYTES_MAX as u32 }, pick)
    }

    pub fn summary(&mut self, segment: u32) -> Result<Summary, StoreError> {
        self.opening(segment, |item| if let Item::Summary(summary) = item { Some(summary) } else { None })
    }

    /// It refuses the file of another network.
    pub fn extent(&mut self, patch: u32, network: &NetworkId) -> Result<Extent, StoreError> {
        let preamble = self.bytes(Place { segment: patch, offset: 0 }, Preamble::BYTES)?;
        Preamble::check(&preamble, network, &segment_name(patch))?;
        self.opening(patch, |item| if let Item::Extent(extent) = item { Some(extent) } else { None })
    }

    /// That of a segment's first frame, if it has a sound one.
    pub fn token(&mut self, segment: u32) -> Result<Option<u64>, StoreError> {
        let start = Place { segment, offset: Preamble::BYTES as u32 };
        match self.bytes(start, OPENING_BYTES_MAX) {
            Err(error) if error.is_damage() => Ok(None),
            bytes => Ok(Frame::read(&bytes?, start).map(|frame| frame.witness.token).filter(|its| *its != 0)),
        }
    }

    /// Passes over the segments whose summary is damaged, so that they hide no others.
    pub fn segments(
        &mut self,
        numbers: impl Iterator<Item = u32>,
    ) -> impl Iterator<Item = Result<Segment, StoreError>> {
        let segments = numbers.map(|number| Ok(Segment { number, summary: self.summary(number)? }));
        segments.filter(|segment| !matches!(segment, Err(StoreError::Damaged { .. })))
    }

    /// That of a segment that has been closed.
    pub fn index(&mut self, segment: u32) -> Result<Vec<IndexEntry>, StoreError> {
        let span = self.summary(segment + 1)?.index;
        self.index_at(span.ok_or_else(|| damaged(Place { segment, offset: 0 }))?)
    }

    pub fn index_at(&mut self, span: Span) -> Result<Vec<IndexEntry>, StoreError> {
        let recent = self.recent.clone();
        let mut read =
            || self.item(span, |item| if let Item::Index(index) = item { Some(index) } else { None });
        if let Some(shared) = recent { shared.recent_indexes.get_or_read(span, read) } else { read() }
    }

    pub fn stored_commit(&mut self, span: Span) -> Result<StoredCommit, StoreError> {
        let recent = self.recent.clone();
        let mut read =
            || self.item(span, |item| if let Item::Commit(commit) = item { Some(*commit) } else { None });
        if let Some(shared) = recent { shared.recent_commits.get_or_read(span, read) } else { read() }
    }

    pub fn proposal(&mut self, span: Span) -> Result<StoredProposal, StoreError> {
        self.item(span, |item| if let Item::Proposal(proposal) = item { Some(proposal) } else { None })
    }

    fn fresh_step(&self, execution: Span) -> Option<Arc<Step>> {
        self.fresh.as_ref()?.fresh.get(execution.start)
    }

    pub fn execution(&mut self, span: Span) -> Result<Arc<Execution>, StoreError> {
        if let Some(step) = self.fresh_step(span) {
            return Ok(step.execution.clone());
        }
        self.item(span, |item| if let Item::Execution(execution) = item { Some(execution) } else { None })
    }

    /// Neighbours are read in one go. A batch's digest stands in for its frame's checksum.
    pub fn batches(
        &mut self,
        bodies: impl Iterator<Item = (BatchId, Body)>,
    ) -> Result<Vec<Batch>, StoreError> {
        let bodies: Vec<_> = bodies.collect();
        let (mut batches, mut last_pack) = (Vec::with_capacity(bodies.len()), None::<(Place, Vec<u8>)>);
        let is_before = |(id, body): &(BatchId, Body), (_, next): &(BatchId, Body)| {
            body.in_pack.or(next.in_pack).is_none() && body.start.plus(id.bytes as usize) == next.start
        };
        for run in bodies.chunk_by(is_before) {
            let (Body { start, in_pack }, length) =
                (run[0].1, run.iter().map(|(id, _)| id.bytes as usize).sum());
            let mut bytes = match in_pack {
                Some(offset) => {
                    let pack = match last_pack.take().filter(|(place, _)| *place == start) {
                        Some((_, pack)) => pack,
                        None => self.pack(start)?,
                    };
                    let own =
                        last_pack.insert((start, pack)).1.get(offset as usize..offset as usize + length);
                    // A slice would keep the whole pack in memory.
                    Bytes::copy_from_slice(own.unwrap_or_default())
                }
                None => self.bytes(start, length)?.into(),
            };
            for (id, body) in run {
                let batch = Batch::new(bytes.split_to(bytes.len().min(id.bytes as usize)));
                batches
                    .push(batch.ok().filter(|batch| batch.id() == *id).ok_or_else(|| damaged(body.start))?);
            }
        }
        Ok(batches)
    }

    fn pack(&mut self, start: Place) -> Result<Vec<u8>, StoreError> {
        let length =
            borsh::from_slice::<u32>(&self.bytes(start, size_of::<u32>())?).map_err(|_| damaged(start))?;
        let packed = self.bytes(start.plus(size_of::<u32>()), (length as usize).min(2 * PACK_BYTES_MAX))?;
        switchyard_packing::unpack(&mut &packed[..], PACK_BYTES_MAX).map_err(|_| damaged(start))
    }

    pub fn step(&mut self, step: &StoredStep) -> Result<Step, StoreError> {
        if let Some(step) = self.fresh_step(step.execution) {
            return Ok(Step::clone(&step));
        }
        let stored = self.proposal(step.proposal)?;
        let (batches, execution) = (self.batches(stored.bodies())?, self.execution(step.execution)?);
        Ok(Step { proposal: stored.proposal, batches, execution })
    }

    pub fn commit(&mut self, stored: StoredCommit) -> Result<Commit, StoreError> {
        let steps = stored.steps.iter().map(|step| self.step(step)).collect::<Result<_, _>>()?;
        Ok(Commit { epoch: stored.epoch, steps, certificate: stored.certificate })
    }
}
