//! The first set-up, and the second half of a start: records what was lost, cuts off a torn end and begins a
//! new segment. Nothing that was synced is ever cut off, however damaged.

use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_types::{Batch, Genesis, Mark, NetworkId, Proposal, Recovered, ValidatorId};

use crate::format::*;
use crate::frame::{Place, Span, Witness};
use crate::log::Tail;
use crate::mark::{self, MARK_FILE, MarkFile, Marked};
use crate::reader::Reader;
use crate::segments::*;
use crate::state::State;
use crate::{Base, Disk, Disks, History, Log, Scan, StoreError, Upkeep};

/// A bare preamble that shuts earlier releases out of a folder that was theirs. They open every snapshot before they
/// change anything, but may prune before they read the mark, and cut the log at old damage before they meet a new segment.
pub const BARRIER_FILE: &str = "00000000000000000000.snapshot";
const BARRIER_DRAFT: &str = "barrier.draft";

pub struct Store {
    /// All of it is durable. Its epochs are whole only if the history since the base can be read.
    pub recovered: Recovered,
    pub log: Log,
    pub history: History,
    pub upkeep: Upkeep,
}

/// Writes the log's first segment and then the mark, by which a new validator differs from a wiped one. It can be repeated
/// until the first start, which begins a second segment and claims the mark. After that the validator may have voted.
pub fn set_up(disks: &Disks, genesis: &Genesis) -> Result<(), StoreError> {
    let Base { epochs, tip } = Base::genesis(genesis);
    let is_claimed = |found: mark::Found| found.owner.is_some() || found.marked.mark > Mark::default();
    let is_mark_used = match list_segments(&*disks.data)?.pop() {
        None => disks.mark.open(MARK_FILE)?.is_some(),
        Some(1) => mark::read(&*disks.mark, epochs.network())?.is_some_and(is_claimed),
        Some(last) => return Err(StoreError::AlreadySetUp { file: segment_name(last) }),
    };
    if is_mark_used {
        return Err(StoreError::AlreadySetUp { file: MARK_FILE.into() });
    }
    disks.mark.remove(MARK_FILE)?;
    disks.data.remove(&segment_name(1))?;

    let marked = Marked { lapses: 0, mark: Mark::default(), token: disks.fresh_token };
    let summary = Summary { reach: Reach::of(&tip), needs: 1, ..Summary::default() };
    let witness = Witness { token: marked.token, synced: Place::default() };
    begin(disks, epochs.network(), Segment { number: 1, summary }, &Carried::empty(tip), witness)?;
    MarkFile::open(&*disks.mark, epochs.network(), marked, None).map(drop)
}

fn begin(
    disks: &Disks,
    network: &NetworkId,
    segment: Segment,
    carried: &Carried,
    witness: Witness,
) -> Result<Tail, StoreError> {
    let file = disks.data.create(&segment_name(segment.number))?;
    let mut tail = Tail::begin(file, network, segment, carried, witness);
    tail.sync()?;
    disks.data.sync()?;
    Ok(tail)
}

impl Scan {
    /// Opens the log of validator `me`. If it ends short of `base`, it goes on from there after a gap.
    pub fn open(mut self, me: ValidatorId, base: Base, segment_bytes: u32) -> Result<Store, StoreError> {
        let (Base { mut epochs, tip }, disk) = (base, self.disks.data.clone());
        let (network, amnesia, logged) =
            (*epochs.network(), self.amnesia(me), Reach::of(&self.state.carried.tip));
        let follows_gap = Point::of(&tip) > logged.point;
        if follows_gap {
            self.state.advance(tip);
        }
        let (mut uncertified, unreadable) = self.read_pending()?;
        let amnesia = amnesia.or(unreadable);

        // On a full disk, this makes room for the few writes of a start.
        disk.remove(SPARE_FILE)?;
        sync_files(&*disk)?;
        if self.is_inherited {
            disk.publish(&*disk.draft(BARRIER_DRAFT, &network)?, BARRIER_DRAFT, BARRIER_FILE)?;
        }
        // The lapse is durable before its signs are cleared away, so a second crash cannot hide it.
        let marked = self.next_mark(amnesia.is_some());
        let mark = MarkFile::open(&*self.disks.mark, &network, marked, Some(me))?;
        let (index, witness) = self.close(logged, marked.token)?;
        if let Some(garbled) =
            self.state.carried.checkpoint.as_mut().filter(|_| self.losses.garbled.is_some())
        {
            garbled.checkpoint.state.clear();
        }
        let numbers = list_segments(&*disk)?;
        let (mut state, reach) = (State::new(self.state.carried.clone()), Reach::of(&self.state.carried.tip));
        let unbroken_after = if follows_gap { reach.height } else { self.last.summary.unbroken_after };
        let needs = state.next_segment(self.end().segment.max(1));
        let summary = Summary { reach, needs, follows_gap, unbroken_after, index };
        let current = Segment { number: numbers.last().map_or(1, |last| last + 1), summary };
        let tail = begin(&self.disks, &network, current, &state.carried, witness)?;

        let first = first_segment(&mut Reader::new(&disk), &numbers)?.unwrap_or(current);
        let view = Mutex::new(View::new(first, current, &state));
        let (patches, salvaged, recent_indexes, recent_commits, fresh) = Default::default();
        let shared =
            Shared { disk, segment_bytes, view, patches, salvaged, recent_indexes, recent_commits, fresh };
        let history = History(Arc::new(shared), Default::default());
        let mut log = Log::new(history.0.clone(), network, mark.note(&*self.disks.mark)?, state, tail);
        history.take_stock(&mut epochs, &mut log)?;

        let Carried { tip, checkpoint, evidence, .. } = log.carried().clone();
        uncertified
            .retain(|(proposal, _)| Point { sequence: proposal.sequence, ..reach.point } > Point::of(&tip));
        let checkpoint = checkpoint.map(|stored| stored.checkpoint);
        let recovered = Recovered {
            epochs,
            tip,
            checkpoint,
            uncertified,
            evidence,
            amnesia,
            marked: marked.mark,
            standstill: None,
        };
        Ok(Store { recovered, log, upkeep: Upkeep::new(history.clone(), mark), history })
    }

    /// Each lapse takes a new token, so that no log from before it can ever pass for the current one.
    fn next_mark(&self, has_lapsed: bool) -> Marked {
        let unmarked = Marked { lapses: 0, mark: Mark::default(), token: 0 };
        let found = self.mark.map_or(unmarked, |found| found.marked);
        let lapses = found.lapses.max(self.state.lapses()) + u64::from(has_lapsed);
        let token = if has_lapsed { self.disks.fresh_token.wrapping_add(lapses) } else { found.token };
        Marked { lapses, token, ..found }
    }

    /// The current epoch's proposals, parents first. A damaged one is dropped, and the damage named. A damaged
    /// execution is simply made again.
    fn read_pending(&mut self) -> Result<(Uncertified, Option<String>), StoreError> {
        let (mut reader, carried) = (Reader::new(&self.disks.data), &mut self.state.carried);
        let (epoch, mut uncertified, mut damage) = (Point::of(&carried.tip).epoch, Vec::new(), None);
        for mut pending in std::mem::take(&mut carried.pending) {
            match pending.execution.map(|span| reader.execution(span)).transpose() {
                Err(error) if error.is_damage() => pending.execution = None,
                read => drop(read?),
            }
            let batches = reader.proposal(pending.span).and_then(|stored| reader.batches(stored.bodies()));
            match batches {
                Err(error) if error.is_damage() => damage = Some(error.to_string()),
                batches => {
                    let whole = (pending.stored.proposal.clone(), batches?);
                    uncertified.extend((pending.stored.epoch == epoch).then_some(whole));
                    carried.pending.push(pending);
                }
            }
        }
        uncertified.sort_by_key(|(proposal, _)| proposal.sequence);
        Ok((uncertified, damage))
    }

    /// Removes the torn end, and closes the last segment, whose commits `reach` so far. Returns the place of its
    /// index, and the witness for the next segment. What cannot be read now is left alone.
    fn close(&self, reach: Reach, token: u64) -> Result<(Option<Span>, Witness), StoreError> {
        let (disk, end) = (&self.disks.data, self.end());
        let is_readable = |number| self.unreadable.iter().all(|place| place.segment != number);
        remove_segments(&**disk, |number| number > end.segment && is_readable(number))?;
        let witness = Witness { token, synced: end };
        if self.end.is_none() || self.ends_unreadable() {
            return Ok((None, witness));
        }
        let file = disk.open(&segment_name(end.segment))?.ok_or_else(|| damaged(end))?;
        // After a failed sync the system's cache may show bytes that it will never write unasked.
        let from = if self.synced.segment == end.segment { self.synced.offset } else { 0 };
        file.write(from.into(), &file.read(from.into(), (end.offset - from) as usize)?)?;
        // The cut is durable first, or a crash could join the index to frames that lay past the tear.
        file.truncate(end.offset.into())?;
        file.sync()?;
        let salvage =
            || Reader::new(disk).salvage_index(end.segment..end.segment + 1, self.last.summary.reach..reach);
        let index = if self.has_skipped { &salvage()? } else { &self.state.index };
        Tail::new(file, end, witness).close(index).map(|(span, next)| (Some(span), next))
    }
}

/// An operator may have just copied them into place, and the validator is about to vouch for them.
fn sync_files(disk: &dyn Disk) -> Result<(), StoreError> {
    for name in disk.list()? {
        // What cannot be opened is no file of the store's, or is damage that its reader will meet.
        if let Ok(Some(file)) = disk.open(&name) {
            file.sync()?;
        }
    }
    disk.sync()
}

/// The oldest segment that refers to none that has been pruned. A later one that is missing is damage.
fn first_segment(reader: &mut Reader, numbers: &[u32]) -> Result<Option<Segment>, StoreError> {
    let is_whole =
        |segment: &Result<Segment, _>| segment.as_ref().map_or(true, |its| its.summary.needs >= numbers[0]);
    reader.segments(numbers.iter().copied()).find(is_whole).transpose()
}

type Uncertified = Vec<(Proposal, Vec<Batch>)>;
