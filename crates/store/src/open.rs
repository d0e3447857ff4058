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
    let summary = Summary { reach: Reach::of(&tip), needs: 1, ..Summary::default() };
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
        let (network, amnesia) = (*self.base.epochs.network(), self.amnesia());
        let (follows_gap, is_stranded) = (!self.holds_base(), self.is_stranded());
        let mut state = State::new(empty(self.base.tip.clone()));
        if let Some(prefix) = &mut self.prefix {
            std::mem::swap(&mut state, &mut prefix.state);
        }
        if is_stranded {
            self.prefix = None;
            state = State::new(Carried { pending: Vec::new(), ..state.carried });
        }
        if follows_gap {
            state.advance(self.base.tip.clone());
        }
        state.handoffs.drain(..).try_for_each(|handoff| self.base.epochs.extend(&handoff))?;
        let (uncertified, unreadable) = self.read_pending(&mut state)?;
        let amnesia = amnesia.or(unreadable);

        // On a full disk, this makes room for the few writes of a start.
        self.disks.data.remove(SPARE_FILE)?;
        // The lapse is durable before its signs are cleared away, so a second crash cannot hide it.
        let found = Marked { lapses: 0, mark: Mark::default(), token: self.disks.fresh_token };
        let found = self.marked.unwrap_or(found);
        let lapses = found.lapses.max(state.lapses()) + u64::from(amnesia.is_some());
        let mark = MarkFile::open(&*self.disks.mark, &network, Marked { lapses, ..found })?;
        let (current, witness) = self.cut(&mut state, follows_gap, found.token)?;
        let tail = begin(&self.disks, &network, current, &state.carried, witness)?;

        let first = self.prefix.and_then(|prefix| prefix.first);
        let Carried { tip, checkpoint, evidence, .. } = state.carried.clone();
        let view = View::new(first.unwrap_or(current), current, &state, self.base.epochs.handoffs());
        let (disk, view, patches) = (self.disks.data, Mutex::new(view), Mutex::default());
        let (recent_indexes, recent_commits) = Default::default();
        let history = History(
            Arc::new(Shared { disk, segment_bytes, view, patches, recent_indexes, recent_commits }),
            None,
        );
        history.find_patches(&self.base.epochs)?;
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
            log: Log::new(history.0.clone(), network, mark.note(&*self.disks.mark)?, state, tail),
            upkeep: Upkeep::new(history.clone(), mark),
            history,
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
        } else if self.is_stranded() {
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
        state: &mut State,
        follows_gap: bool,
        token: u64,
    ) -> Result<(Segment, Witness), StoreError> {
        let disk = &*self.disks.data;
        let last = self.prefix.as_ref().map(|prefix| prefix.last).unwrap_or_default();
        remove_segments(disk, |number| self.prefix.is_none() || number > last.number)?;
        let (mut index, mut witness) = (None, Witness { token, synced: Place::default() });
        if let Some(Prefix { synced, end, .. }) = self.prefix {
            let file = disk.open(&segment_name(last.number))?.ok_or_else(|| damaged(end))?;
            // After a failed sync the system's cache may show bytes that it will never write unasked.
            let from = if synced.segment == end.segment { synced.offset } else { 0 };
            file.write(from.into(), &file.read(from.into(), end.offset.saturating_sub(from) as usize)?)?;
            // The cut is durable first, or a crash could join the index to frames that lay past the tear.
            file.truncate(end.offset.into())?;
            file.sync()?;
            let (span, next) = Tail::new(file, end, Witness { token, synced: end }).close(&state.index)?;
            (index, witness) = (Some(span), next);
        }
        let (reach, needs) = (Reach::of(&state.carried.tip), state.next_segment(last.number.max(1)));
        let unbroken_after = if follows_gap { reach.height } else { last.summary.unbroken_after };
        let summary = Summary { reach, needs, follows_gap, unbroken_after, index };
        Ok((Segment { number: last.number + 1, summary }, witness))
    }
}

type Uncertified = Vec<(Proposal, Vec<Batch>)>;
