//! The first set-up, and the second half of a start: records what was lost, then cuts the log back to its
//! sound part and begins a new segment. Nothing is ever written after a torn frame.

use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_types::*;

use crate::format::*;
use crate::frame::{Place, Witness};
use crate::log::Tail;
use crate::mark::{MARK_FILE, MarkFile, Marked};
use crate::reader::Reader;
use crate::scan::Prefix;
use crate::segments::*;
use crate::state::State;
use crate::{Base, Disks, History, Log, Scan, StoreError, Upkeep};

pub struct Store {
    /// All of it is durable.
    pub recovered: Recovered,
    pub log: Log,
    pub history: History,
    pub upkeep: Upkeep,
}

/// Writes the log's first segment and then the mark, by which a new validator differs from a wiped one.
pub fn set_up(disks: &Disks, genesis: &Genesis) -> Result<(), StoreError> {
    let mark = disks.mark.open(MARK_FILE)?.map(|_| MARK_FILE.to_string());
    if let Some(file) = mark.or(list_segments(&*disks.data)?.pop().map(segment_name)) {
        return Err(StoreError::AlreadySetUp { file });
    }
    let Base { epochs, tip } = Base::genesis(genesis);
    let marked = Marked { lapses: 0, mark: Mark::default(), token: disks.fresh_token };
    let summary = Summary { reach: Reach::of(&tip), needs: 1, floor: 1, index: None };
    let witness = Witness { token: marked.token, synced: Place::default() };
    begin(disks, epochs.network(), Segment { number: 1, summary }, &empty(tip), witness)?;
    MarkFile::open(&*disks.mark, epochs.network(), marked).map(drop)
}

fn empty(tip: Tip) -> Carried {
    Carried { tip, checkpoint: None, pending: Vec::new(), evidence: Vec::new() }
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
    pub fn open(mut self, segment_bytes: u32) -> Result<Store, StoreError> {
        let (network, holds_base) = (*self.base.epochs.network(), self.holds_base());
        let amnesia = self.amnesia();
        let mut prefix = self.prefix.take();
        let mut state = State::new(empty(self.base.tip.clone()));
        if let Some(prefix) = &mut prefix {
            std::mem::swap(&mut state, &mut prefix.state);
        }
        if holds_base {
            state.handoffs.drain(..).try_for_each(|handoff| self.base.epochs.extend(&handoff))?;
        } else {
            restart_at(&mut state, &self.base.tip);
        }
        let (uncertified, unreadable) = self.read_pending(&mut state)?;
        let amnesia = amnesia.or(unreadable);

        // The lapse is durable before its signs are cleared away, so a second crash cannot hide it.
        let found = Marked { lapses: 0, mark: Mark::default(), token: self.disks.fresh_token };
        let found = self.marked.unwrap_or(found);
        let lapses = found.lapses.max(state.lapses()) + u64::from(amnesia.is_some());
        let mark = MarkFile::open(&*self.disks.mark, &network, Marked { lapses, ..found })?;
        let first = prefix.as_ref().and_then(|prefix| prefix.first).filter(|_| holds_base);
        let (current, witness) = self.cut(prefix, &mut state, holds_base, found.token)?;
        let tail = begin(&self.disks, &network, current, &state.carried, witness)?;
        if !holds_base {
            remove_segments(&*self.disks.data, |number| number < current.summary.needs)?;
        }

        let Carried { tip, checkpoint, evidence, .. } = state.carried.clone();
        let view = View::new(first.unwrap_or(current), current, &state, self.base.epochs.handoffs());
        let shared = Arc::new(Shared { disk: self.disks.data, segment_bytes, view: Mutex::new(view) });
        let checkpoint = checkpoint.map(|stored| stored.checkpoint);
        Ok(Store {
            recovered: Recovered {
                epochs: self.base.epochs,
                tip,
                checkpoint,
                uncertified,
                evidence,
                amnesia,
            },
            log: Log::new(shared.clone(), network, lapses, state, tail),
            upkeep: Upkeep::new(History(shared.clone()), mark),
            history: History(shared),
        })
    }

    fn amnesia(&self) -> Option<String> {
        let (Some(Prefix { state, .. }), None) = (&self.prefix, &self.damage) else {
            return Some(
                self.damage.as_ref().map_or("the data folder holds no log".into(), ToString::to_string),
            );
        };
        let Some(marked) = self.marked else { return Some("the mark file is missing or damaged".into()) };
        let (reached, due) = (state.mark(), marked.mark);
        if reached < due {
            Some(format!(
                "the log is older than the mark: it ends at checkpoint {} of epoch {}, short of {} of epoch {}",
                reached.serial, reached.epoch, due.serial, due.epoch
            ))
        } else if state.lapses() < marked.lapses {
            Some("an earlier start found that data had been lost".into())
        } else if !self.holds_base() && Point::of(&state.carried.tip) > Point::of(&self.base.tip) {
            Some("the log is pruned, and no sound snapshot reaches it".into())
        } else {
            None
        }
    }

    /// The current epoch's proposals, parents first. If one is damaged, all are dropped and the damage named.
    fn read_pending(&self, state: &mut State) -> Result<(Uncertified, Option<String>), StoreError> {
        let (mut reader, epoch) = (Reader::new(&self.disks.data), Point::of(&state.carried.tip).epoch);
        let current = state.carried.pending.iter().filter(|pending| pending.stored.epoch == epoch);
        let read = |Pending { stored, span, execution }: &Pending| {
            execution.map(|span| reader.execution(span)).transpose()?;
            Ok((reader.proposal(*span)?.proposal, reader.batches(stored.bodies())?))
        };
        match current.map(read).collect::<Result<Uncertified, _>>() {
            Ok(mut uncertified) => {
                uncertified.sort_by_key(|(proposal, _)| proposal.sequence);
                Ok((uncertified, None))
            }
            Err(damage @ StoreError::Damaged { .. }) => {
                state.carried.pending.clear();
                state.bodies.clear();
                Ok((Vec::new(), Some(damage.to_string())))
            }
            Err(error) => Err(error),
        }
    }

    /// Removes all after the prefix and closes its last segment. Returns how the next one starts.
    fn cut(
        &self,
        prefix: Option<Prefix>,
        state: &mut State,
        holds_base: bool,
        token: u64,
    ) -> Result<(Segment, Witness), StoreError> {
        let disk = &*self.disks.data;
        let (last, end) = prefix.map(|prefix| (prefix.last, prefix.end)).unwrap_or_default();
        remove_segments(disk, |number| number > last.number)?;
        let (mut index, mut witness) = (None, Witness { token, synced: Place::default() });
        if let Some(file) = disk.open(&segment_name(last.number))? {
            // The cut is durable first, or a crash could join the index to frames that lay past the tear.
            file.truncate(end.offset.into())?;
            file.sync()?;
            let (span, next) = Tail::new(file, end, Witness { token, synced: end }).close(&state.index)?;
            (index, witness) = (Some(span), next);
        }
        let number = last.number + 1;
        let (kept, floor) = if holds_base { (last.number, last.summary.floor) } else { (number, number) };
        let summary =
            Summary { reach: Reach::of(&state.carried.tip), needs: state.next_segment(kept), floor, index };
        Ok((Segment { number, summary }, witness))
    }
}

type Uncertified = Vec<(Proposal, Vec<Batch>)>;

/// Moves the tip to a base that the log does not run through. The checkpoint and the evidence stay.
fn restart_at(state: &mut State, base: &Tip) {
    if Point::of(&state.carried.tip) > Point::of(base) {
        state.carried.pending.clear();
    }
    state.handoffs.clear();
    state.advance(base.clone());
}
