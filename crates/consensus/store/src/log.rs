//! The writer. Records gather in memory, so one write and one sync carry a whole group.

use std::io::ErrorKind;
use std::sync::Arc;

use switchyard_types::{
    Batch, Checkpoint, Commit, Epoch, EpochNumber, Execution, NetworkId, Proposal, Record, Step, Tip, encode,
};

use crate::bodies::{self, Body};
use crate::format::*;
use crate::frame::{FRAME_HEADER_BYTES, Frame, Place, Span, Witness};
use crate::mark::MarkNote;
use crate::search::Keys;
use crate::segments::*;
use crate::state::State;
use crate::{File, Preamble, StoreError};

pub const SEGMENT_BYTES_DEFAULT: u32 = 16 << 20;
/// A group that grows past this is written in parts.
const BUFFER_BYTES_MAX: usize = 1 << 20;
/// A checkpoint that would save less than this is written whole, and then outlasts damage to those before it.
const KEPT_BYTES_MIN: usize = 32;

/// After one failure every call fails: a sync that is retried can report success for data that is gone.
pub struct Log {
    shared: Arc<Shared>,
    network: NetworkId,
    note: MarkNote,
    state: State,
    tail: Tail,
    failed: bool,
}

/// The end of a segment that is being written.
pub(crate) struct Tail {
    file: Box<dyn File>,
    /// Where the buffer will go.
    written: Place,
    buffer: Vec<u8>,
    witness: Witness,
}

impl Tail {
    pub fn new(file: Box<dyn File>, written: Place, witness: Witness) -> Self {
        Self { file, written, buffer: Vec::new(), witness }
    }

    /// Starts a segment in `file`. All before `witness.synced` must be durable.
    pub fn begin(
        file: Box<dyn File>,
        network: &NetworkId,
        segment: Segment,
        carried: &Carried,
        witness: Witness,
    ) -> Self {
        let mut tail = Self::new(file, Place { segment: segment.number, offset: 0 }, witness);
        tail.buffer = Preamble::encode(network);
        tail.put(&Item::Summary(segment.summary));
        tail.put(&Item::Carried(Box::new(carried.clone())));
        tail
    }

    /// Ends the segment, durably. Returns its index's place and the witness for the next segment.
    pub fn close(&mut self, index: &[IndexEntry]) -> Result<(Span, Witness), StoreError> {
        let span = self.put(&Item::Index(index.to_vec()));
        self.sync()?;
        Ok((span, self.witness))
    }

    pub fn end(&self) -> Place {
        self.written.plus(self.buffer.len())
    }

    pub fn put(&mut self, item: &Item) -> Span {
        let start = self.end();
        Frame::write(&mut self.buffer, start, self.witness, |buffer| {
            item.write(buffer).expect("writing to memory cannot fail");
        })
    }

    pub fn put_bodies(&mut self, batches: &[&Batch]) -> Vec<Body> {
        let (start, mut written) = (self.end(), Vec::new());
        Frame::write(&mut self.buffer, start, self.witness, |buffer| {
            buffer.extend(encode(&Item::Bodies));
            written = bodies::write(buffer, start.plus(FRAME_HEADER_BYTES + size_of::<u8>()), batches);
        });
        written
    }

    pub fn unsynced_bytes(&self) -> u32 {
        self.end().offset.saturating_sub(self.witness.synced.offset)
    }

    /// Drops all that has been put from `end` on. Never done to the log.
    pub fn cut(&mut self, end: Place) -> Result<(), StoreError> {
        self.write()?;
        (self.written, self.witness.synced) = (end, self.witness.synced.min(end));
        self.file.truncate(end.offset.into())
    }

    /// Replaces the frame at `start` with one of the same size. Never done to the log.
    pub fn overwrite(&mut self, start: Place, item: &Item) -> Result<(), StoreError> {
        self.write()?;
        let mut frame = Vec::new();
        Frame::write(&mut frame, start, self.witness, |buffer| buffer.extend(encode(item)));
        self.file.write(start.offset.into(), &frame)
    }

    fn write(&mut self) -> Result<(), StoreError> {
        if !self.buffer.is_empty() {
            self.file.write(self.written.offset.into(), &self.buffer)?;
            self.written = self.end();
            self.buffer.clear();
        }
        Ok(())
    }

    /// The file, with all that has been put.
    pub fn written(&mut self) -> Result<&dyn File, StoreError> {
        self.write().map(|()| &*self.file)
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.write()?;
        if self.witness.synced != self.written {
            self.file.sync()?;
            self.witness.synced = self.written;
        }
        Ok(())
    }
}

impl Log {
    pub(crate) fn new(
        shared: Arc<Shared>,
        network: NetworkId,
        note: MarkNote,
        state: State,
        tail: Tail,
    ) -> Self {
        Self { shared, network, note, state, tail, failed: false }
    }

    pub(crate) fn carried(&self) -> &Carried {
        &self.state.carried
    }

    pub fn append(&mut self, records: &[Record]) -> Result<(), StoreError> {
        self.guarded(|log| records.iter().try_for_each(|record| log.append_one(record)))
    }

    /// Hands what has been appended to the operating system, and shows it to readers.
    pub fn flush(&mut self) -> Result<(), StoreError> {
        self.guarded(Self::publish)
    }

    /// Flushes, and makes all that has been appended durable.
    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.guarded(|log| {
            log.publish()?;
            log.tail.sync()?;
            log.note.raise(log.state.mark())?;
            let mut view = log.shared.view.lock();
            (view.durable_point, view.durable_mark) = (Point::of(&view.tip), log.state.mark());
            Ok(())
        })
    }

    fn guarded(&mut self, act: impl FnOnce(&mut Self) -> Result<(), StoreError>) -> Result<(), StoreError> {
        if self.failed {
            return Err(StoreError::Stopped);
        }
        act(self).inspect_err(|_| self.failed = true)
    }

    fn append_one(&mut self, record: &Record) -> Result<(), StoreError> {
        if self.tail.end().offset >= self.shared.segment_bytes {
            self.roll()?;
        } else if self.tail.buffer.len() >= BUFFER_BYTES_MAX {
            self.publish()?;
        }
        match record {
            Record::Proposal { epoch, proposal, batches } => self.put_proposal(*epoch, proposal, batches),
            Record::Execution(execution) => self.put_execution(execution),
            Record::Checkpoint(checkpoint) => self.put_checkpoint(checkpoint),
            Record::Commit(commit) => self.put_commit(commit),
            Record::Evidence(evidence) if self.state.wants(evidence) => {
                self.put(Item::Evidence(evidence.clone()));
            }
            Record::Evidence(_) => {}
            Record::Abandoned(ids) => self.put(Item::Abandoned(ids.clone())),
        }
        Ok(())
    }

    fn put(&mut self, item: Item) {
        let span = self.tail.put(&item);
        self.state.apply(item, span);
    }

    /// A state ends in the protocol's lock, a whole quorum, which is the same in both checkpoints of a proposal.
    fn put_checkpoint(&mut self, Checkpoint { mark, state }: &Checkpoint) {
        let kept = state
            .iter()
            .rev()
            .zip(self.state.saved().iter().rev())
            .take_while(|(new, old)| new == old)
            .count();
        let kept = if kept < KEPT_BYTES_MIN { 0 } else { kept };
        let checkpoint = Checkpoint { mark: *mark, state: state[..state.len() - kept].to_vec() };
        self.put(Item::Amendment {
            start: StoredCheckpoint { lapses: self.note.marked.lapses, checkpoint },
            kept: kept as u32,
        });
    }

    fn put_proposal(&mut self, epoch: EpochNumber, proposal: &Proposal, batches: &[Batch]) {
        if self.state.pending(proposal.id()).is_some() {
            return;
        }
        let named = proposal.batches.iter().map(|batch| batch.id);
        assert!(named.eq(batches.iter().map(Batch::id)), "a proposal is logged with exactly its batches");
        let mut seen = foldhash::HashSet::default();
        let is_fresh =
            |batch: &&Batch| !self.state.bodies.contains_key(&batch.id()) && seen.insert(batch.id());
        let fresh = Vec::from_iter(batches.iter().filter(is_fresh));
        if !fresh.is_empty() {
            self.state.bodies.extend(fresh.iter().map(|batch| batch.id()).zip(self.tail.put_bodies(&fresh)));
        }
        let bodies = batches.iter().map(|batch| self.state.bodies[&batch.id()]).collect();
        self.put(Item::Proposal(StoredProposal { epoch, proposal: proposal.clone(), bodies }));
    }

    /// An execution is a function of its proposal, so a second one adds nothing.
    fn put_execution(&mut self, execution: &Arc<Execution>) {
        if self.state.pending(execution.proposal).is_some_and(|pending| pending.execution.is_none()) {
            self.put(Item::Execution(execution.clone()));
        }
    }

    fn put_commit(&mut self, commit: &Commit) {
        let before = self.state.carried.tip.clone();
        assert!(follows(&before, commit), "a commit must follow the log's tip, {:?}", Point::of(&before));
        let steps = commit.steps.iter().map(|step| self.put_step(commit.epoch, step)).collect();
        let mut keys = Keys::default();
        commit.steps.iter().for_each(|step| keys.add(step));
        let Keys { range: keys, fingerprints } = keys;
        let (epoch, certificate, tip) = (commit.epoch, commit.certificate.clone(), tip_after(before, commit));
        self.put(Item::Commit(Box::new(StoredCommit { epoch, steps, certificate, tip, keys, fingerprints })));
    }

    fn put_step(&mut self, epoch: EpochNumber, step: &Step) -> StoredStep {
        self.put_proposal(epoch, &step.proposal, &step.batches);
        self.put_execution(&step.execution);
        let pending = self.state.pending(step.proposal.id()).expect("the proposal was just logged");
        let execution = pending.execution.expect("a step's execution is that of its proposal");
        self.shared.fresh.keep(execution.start, step);
        StoredStep { sequence: step.proposal.sequence, proposal: pending.span, execution }
    }

    fn publish(&mut self) -> Result<(), StoreError> {
        self.tail.write()?;
        let view = &mut *self.shared.view.lock();
        view.written_bytes = self.tail.written.offset;
        if view.index.len() < self.state.index.len() {
            view.index.extend_from_slice(&self.state.index[view.index.len()..]);
            view.tip = self.state.carried.tip.clone();
            view.handoffs.extend(self.state.handoffs.drain(..));
        }
        Ok(())
    }

    fn roll(&mut self) -> Result<(), StoreError> {
        self.publish()?;
        let (index, witness) = self.tail.close(&self.state.index)?;
        let closed = self.shared.view.lock().current;
        let (reach, needs) = (Reach::of(&self.state.carried.tip), self.state.next_segment(closed.number));
        let summary = Summary { reach, needs, follows_gap: false, index: Some(index), ..closed.summary };
        let segment = Segment { number: closed.number + 1, summary };
        let file = self.new_file(segment.number)?;
        self.tail = Tail::begin(file, &self.network, segment, &self.state.carried, witness);
        self.tail.write()?;
        let mut view = self.shared.view.lock();
        (view.current, view.written_bytes) = (segment, self.tail.written.offset);
        view.index.clear();
        Ok(())
    }

    fn new_file(&self, number: u32) -> Result<Box<dyn File>, StoreError> {
        let (disk, name) = (&self.shared.disk, segment_name(number));
        if self.shared.view.lock().spare_ready {
            match disk.rename(SPARE_FILE, &name) {
                // An operator who needs room may remove it.
                Err(StoreError::Io { cause, .. }) if cause.kind() == ErrorKind::NotFound => {}
                renamed => renamed?,
            }
            self.shared.view.lock().spare_ready = false;
        }
        let file = disk.open(&name)?.map_or_else(|| disk.create(&name), Ok)?;
        disk.sync()?;
        Ok(file)
    }
}

pub fn follows(tip: &Tip, commit: &Commit) -> bool {
    let is_child = |step: &Step| step.proposal.parent == tip.anchor.id;
    commit.epoch == Point::of(tip).epoch && commit.steps.first().is_some_and(is_child)
}

/// The end of the chain once `commit` has followed `before`.
pub fn tip_after(before: Tip, commit: &Commit) -> Tip {
    let newest = commit.headers().next_back();
    let last = &commit.steps.last().expect("a commit is never empty").proposal;
    let anchor = newest.and_then(Epoch::after).map_or_else(|| last.anchor(), |next| next.origin());
    Tip { header: newest.cloned().unwrap_or(before.header), anchor }
}
