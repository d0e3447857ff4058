//! The records of holds and deals, found by id or by deadline.
//!
//! Neighbours that are forgotten together cost one write. Only the last one's cell joins the list of free cells, and it
//! names the others as its *spares*. Each of those keeps its bytes, which tell truly how its record ended, until it is used again.

mod deriving;

use std::collections::BTreeSet;
use std::ops::Range;

use switchyard_crypto::prefetch;
use switchyard_types::{Digest, HoldLabels, HoldRecord, LabelTail, Table, Timestamp};

use super::Departures;
use super::queue::{Queue, cells_of};
use super::room::Occupancy;
use crate::column::Undo;
use crate::index::Index;
use crate::pages::Page;
use crate::slots::{Fill, Mark, Slots};

pub const HOLD_CELL_BYTES: usize = Table::Holds.cell_bytes();
/// So many records are pulled into the cache at once. With more, the processor forgets where their pages lie before it uses them.
const TOGETHER: usize = 24;
/// Where a free cell has a bit for each spare in its group. An id of zeros comes before.
const SPARES: Range<usize> = 32..40;

/// What follows from the cells.
#[derive(Default)]
struct Derived {
    index: Index,
    /// By member, as far as the last that has had any.
    open: Vec<Queue>,
    ended: Queue,
    occupancy: Occupancy,
}

impl Derived {
    #[inline(always)]
    fn queue(&mut self, record: &HoldRecord) -> &mut Queue {
        if record.ended.is_some() {
            return &mut self.ended;
        }
        if self.open.len() <= record.room.member.index() {
            self.open.resize_with(record.room.member.index() + 1, Queue::default);
        }
        &mut self.open[record.room.member.index()]
    }

    fn add(&mut self, cell: u32, record: &HoldRecord) {
        self.index.insert(&record.id.0, cell);
        self.queue(record).flip(record.until, cell);
        self.occupancy.change(record.room, 1);
    }

    fn remove(&mut self, cell: u32, record: &HoldRecord) {
        self.queue(record).flip(record.until, cell);
        self.index.remove(&record.id.0, cell);
        self.occupancy.change(record.room, -1);
    }

    fn note(&mut self, cell: u32, old: &[u8; HOLD_CELL_BYTES], new: &[u8; HOLD_CELL_BYTES]) {
        HoldRecord::read(old).inspect(|old| self.remove(cell, old));
        HoldRecord::read(new).inspect(|new| self.add(cell, new));
    }
}

fn id_in(cell: &[u8; HOLD_CELL_BYTES]) -> &[u8; 32] {
    cell.first_chunk().expect("a record starts with its id")
}

fn spares_in(cell: &[u8; HOLD_CELL_BYTES]) -> u64 {
    let bits = u64::from_le_bytes(cell[SPARES].try_into().expect("they are eight bytes"));
    if *id_in(cell) == Digest::ZERO.0 { bits } else { 0 }
}

/// A record, and the number of its cell.
#[derive(Clone, Copy)]
pub struct Found {
    pub cell: u32,
    pub record: HoldRecord,
}

pub struct Holds {
    pub slots: Slots<HOLD_CELL_BYTES, { Table::Holds.leaf_bytes() }>,
    derived: Derived,
    /// Those of the open block.
    departures: Departures,
}

impl Holds {
    pub fn new(fill: Fill, pages: Vec<Page>) -> Self {
        let slots = Slots::new(fill, pages);
        Self { derived: deriving::derive(&slots), slots, departures: Departures::default() }
    }

    fn for_spares_of(&mut self, cells: impl Iterator<Item = u32>, apply: fn(&mut Derived, u32, &HoldRecord)) {
        let end = self.slots.fill.cells;
        for cell in cells.filter(|cell| *cell < end) {
            for spare in cells_of(cell / 64, spares_in(self.slots.column.get(cell))) {
                let record = self.at(spare).record;
                apply(&mut self.derived, spare, &record);
            }
        }
    }

    #[inline(always)]
    fn at(&self, cell: u32) -> Found {
        Found { cell, record: HoldRecord::read(self.slots.column.get(cell)).expect("the cell is in use") }
    }

    #[inline(always)]
    pub fn find(&self, id: &Digest) -> Option<Found> {
        for cell in self.derived.index.candidates(&id.0) {
            if *id_in(self.slots.column.get(cell)) == id.0 {
                return Some(self.at(cell));
            }
        }
        None
    }

    /// Starts to pull into the cache the places of these `ids` in the index.
    pub fn warm_places(&self, ids: &[Option<Digest>]) {
        self.derived.index.warm(ids.iter().flatten().map(|id| &id.0));
    }

    /// The same for their records, a while later.
    pub fn warm_records(&self, ids: &[Option<Digest>]) {
        self.warm_cells(self.likely_cells(ids));
    }

    /// The same for their labels, later still.
    pub fn warm_labels(&self, ids: &[Option<Digest>]) {
        self.warm_cells(self.likely_cells(ids).filter_map(|cell| {
            match LabelTail::read(self.slots.column.get(cell)) {
                LabelTail::Cell(labels) if labels < self.slots.fill.cells => Some(labels),
                _ => None,
            }
        }));
    }

    fn likely_cells(&self, ids: &[Option<Digest>]) -> impl Iterator<Item = u32> {
        ids.iter().flatten().filter_map(|id| self.derived.index.candidates(&id.0).next())
    }

    fn warm_cells(&self, numbers: impl Iterator<Item = u32>) {
        numbers.for_each(|number| prefetch(self.slots.column.get(number)));
    }

    pub fn occupancy(&self) -> &Occupancy {
        &self.derived.occupancy
    }

    #[inline]
    pub fn insert(&mut self, record: HoldRecord) -> Found {
        let spare = self.take_spare().inspect(|cell| record.write(self.slots.column.change(*cell)));
        let cell = spare.unwrap_or_else(|| self.slots.insert(record.bytes()));
        self.derived.add(cell, &record);
        Found { cell, record }
    }

    #[inline]
    fn take_spare(&mut self) -> Option<u32> {
        let free = self.slots.fill.free.checked_sub(1)?;
        let spares = spares_in(self.slots.column.get(free));
        let spare = cells_of(free / 64, spares).next()?;
        self.slots.column.change(free)[SPARES].copy_from_slice(&(spares & (spares - 1)).to_le_bytes());
        Some(spare)
    }

    /// The `new` record has the id and the room of the old one.
    #[inline(always)]
    pub fn replace(&mut self, Found { cell, record: old }: &Found, new: &HoldRecord) {
        self.derived.queue(old).flip(old.until, *cell);
        self.derived.queue(new).flip(new.until, *cell);
        new.write(self.slots.column.change(*cell));
    }

    /// Gives `labels` a cell of their own, unless they are blank.
    #[inline]
    pub fn insert_labels(&mut self, labels: &HoldLabels) -> LabelTail {
        if *labels == HoldLabels::BLANK {
            return LabelTail::BLANK;
        }
        let spare = self.take_spare().inspect(|cell| *self.slots.column.change(*cell) = labels.cell());
        LabelTail::Cell(spare.unwrap_or_else(|| self.slots.insert(labels.cell())))
    }

    pub fn set_label_tail(&mut self, open: &Found, tail: LabelTail) {
        tail.write(self.slots.column.change(open.cell));
    }

    #[inline]
    pub fn label_tail(&self, open: &Found) -> LabelTail {
        LabelTail::read(self.slots.column.get(open.cell))
    }

    /// Those that the state keeps for an open hold.
    #[inline]
    pub fn labels(&self, open: &Found) -> HoldLabels {
        let LabelTail::Cell(cell) = self.label_tail(open) else { return HoldLabels::BLANK };
        HoldLabels::read(self.slots.column.get(cell)).expect("an open hold keeps its labels")
    }

    /// Must come before the hold's record is replaced.
    #[inline]
    pub fn remove_labels(&mut self, open: &Found) {
        if let LabelTail::Cell(cell) = self.label_tail(open) {
            self.slots.remove(cell);
        }
    }

    pub fn remove(&mut self, Found { cell, record }: &Found) {
        self.derived.remove(*cell, record);
        self.departures.push(&record.id, *cell);
        self.slots.remove(*cell);
    }

    /// The earliest deadline of an open record.
    pub fn next_deadline(&mut self) -> Option<Timestamp> {
        self.derived.open.iter_mut().filter_map(Queue::first_deadline).min()
    }

    /// Up to `count` of the open records whose deadlines are before `now`. The members take turns, so that one
    /// member's backlog keeps no other's money held.
    pub fn overdue(&mut self, now: Timestamp, count: usize) -> Vec<Found> {
        let mut queues: Vec<_> = self.derived.open.iter_mut().map(|queue| queue.before(now)).collect();
        let mut overdue = Vec::new();
        while overdue.len() < count && !queues.is_empty() {
            queues.retain_mut(|queue| queue.next().map(|cell| overdue.push(cell)).is_some());
        }
        drop(queues);
        overdue.into_iter().take(count).map(|cell| self.at(cell)).collect()
    }

    /// Removes up to `count` of the ended records whose deadlines are before `time`, and shows each to `note`.
    pub fn take_ended(&mut self, time: Timestamp, count: usize, mut note: impl FnMut(&HoldRecord)) {
        let cells = self.derived.ended.take_before(time, count);
        for cells in cells.chunks(TOGETHER) {
            self.warm_cells(cells.iter().copied());
            self.derived.index.warm(cells.iter().map(|cell| id_in(self.slots.column.get(*cell))));
            for &cell in cells {
                let record = self.at(cell).record;
                self.derived.index.remove(&record.id.0, cell);
                self.derived.occupancy.change(record.room, -1);
                self.departures.push(&record.id, cell);
                note(&record);
            }
        }
        for neighbours in cells.chunk_by(|one, next| one / 64 == next / 64) {
            let (&last, spares) = neighbours.split_last().expect("no chunk is empty");
            let bits = spares.iter().fold(0_u64, |bits, cell| bits | 1 << (cell % 64));
            self.slots.remove(last)[SPARES].copy_from_slice(&bits.to_le_bytes());
        }
    }

    pub fn take_departures(&mut self) -> Departures {
        std::mem::take(&mut self.departures)
    }

    pub fn mark(&self) -> Mark {
        self.slots.mark()
    }

    pub fn go_back(&mut self, mark: Mark) {
        let cells = BTreeSet::from_iter(self.slots.written_since(mark));
        self.with_spares_in_use(cells.iter().copied(), |Self { slots, derived, .. }| {
            slots.go_back(mark, |cell, old, new| derived.note(cell, old, new));
        });
    }

    pub fn undo(&mut self, undo: &Undo<HOLD_CELL_BYTES>, fill: Fill) {
        self.with_spares_in_use(
            undo.cells.iter().map(|(cell, _)| *cell),
            |Self { slots, derived, .. }| {
                slots.undo(undo, fill, |cell, old, new| derived.note(cell, old, new));
            },
        );
    }

    /// A spare cannot be told from a record by its own bytes. So it counts as one during a `change` of these `cells`.
    fn with_spares_in_use(
        &mut self,
        cells: impl Iterator<Item = u32> + Clone,
        change: impl FnOnce(&mut Self),
    ) {
        self.for_spares_of(cells.clone(), Derived::add);
        change(self);
        self.for_spares_of(cells, Derived::remove);
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};
    use switchyard_types::{DealState, Height, HoldKind, HoldRoom, ValidatorId};

    use super::*;
    use crate::column::Column;

    /// What the index finds of these `ids`, and what the queue of ended records holds.
    fn contents(holds: &mut Holds, ids: &[Digest]) -> Vec<(u32, HoldRecord)> {
        let found =
            Vec::from_iter(ids.iter().filter_map(|id| holds.find(id)).map(|its| (its.cell, its.record)));
        let ended = found.iter().filter(|(_, record)| record.ended.is_some()).map(|(cell, _)| *cell);
        assert_eq!(BTreeSet::from_iter(holds.derived.ended.before(Timestamp(u64::MAX))), ended.collect());
        found
    }

    fn restored(holds: &Holds) -> Holds {
        type Cells = Column<HOLD_CELL_BYTES, { Table::Holds.leaf_bytes() }>;
        let Slots { column, fill } = &holds.slots;
        let page = |position| Cells::page_of(column.page_before(position, std::iter::empty()));
        Holds::new(*fill, (0..Cells::pages_for(fill.cells)).map(page).collect())
    }

    #[test]
    fn spares_are_used_again_and_stay_forgotten_through_undos_and_snapshots() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut holds, mut ids, mut most) = (Holds::new(Fill::default(), Vec::new()), Vec::new(), 0);
        let record = |id, now| HoldRecord {
            id: Digest(id),
            until: Timestamp(now + 3),
            placed: Height(now),
            ended: Some(Height(now)),
            room: HoldRoom { member: ValidatorId(0), is_long: false, is_pooled: true, key: None },
            is_named: false,
            kind: HoldKind::Deal { parties: 2, joined: 1, state: DealState::Cancelled },
        };
        for now in 0..120 {
            let (before, fill) = (contents(&mut holds, &ids), holds.slots.fill);
            let mut expected = before.clone();
            let count = random.random_range(0..120);
            holds.take_ended(Timestamp(now), count, |gone| expected.retain(|(_, its)| its != gone));
            for fails in [true, false, true] {
                let (mark, kept) = (holds.mark(), expected.len());
                for _ in 0..*[0, 1, 5, 70].choose(&mut random).unwrap() {
                    let Found { cell, record } = holds.insert(record(random.random(), now));
                    ids.push(record.id);
                    expected.push((cell, record));
                }
                if fails {
                    holds.go_back(mark);
                    expected.truncate(kept);
                }
            }
            let undo = holds.slots.column.close_block();
            assert_eq!(contents(&mut holds, &ids), expected);
            if random.random_bool(0.3) {
                holds.undo(&undo, fill);
                expected = before;
            }
            assert_eq!(contents(&mut holds, &ids), expected);
            assert_eq!(contents(&mut restored(&holds), &ids), expected);
            most = most.max(expected.len());
            assert_eq!(holds.slots.fill.cells as usize, most);
        }
    }
}
