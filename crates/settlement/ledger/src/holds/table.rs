//! The records of holds and deals, found by id or by deadline.

use switchyard_crypto::prefetch;
use switchyard_types::*;

use super::queue::Queue;
use super::room::Occupancy;
use crate::column::Undo;
use crate::index::{Index, WARMED_MAX};
use crate::pages::Page;
use crate::slots::{Fill, Mark, Slots};

pub const HOLD_CELL_BYTES: usize = Table::Holds.cell_bytes();
const TOGETHER: usize = 24;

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

pub fn id_in(cell: &[u8; HOLD_CELL_BYTES]) -> &[u8; 32] {
    cell.first_chunk().expect("a record starts with its id")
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
}

impl Holds {
    pub fn new(fill: Fill, pages: Vec<Page>) -> Self {
        let (slots, mut derived) = (Slots::new(fill, pages), Derived::default());
        for first in (0..fill.cells).step_by(WARMED_MAX) {
            let cells = first..fill.cells.min(first + WARMED_MAX as u32);
            derived.index.warm(cells.clone().map(|cell| id_in(slots.column.get(cell))));
            cells.for_each(|cell| derived.note(cell, &[0; HOLD_CELL_BYTES], slots.column.get(cell)));
        }
        Self { slots, derived }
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

    /// For each line in its turn, with the `ids` from its own to the last of its window. Now and then it pulls into the
    /// cache what the next few need.
    #[inline]
    pub fn warm(&self, ids: &[Option<Digest>]) {
        if ids.len().is_multiple_of(TOGETHER) {
            self.warm_first(ids);
        }
    }

    pub fn warm_first(&self, ids: &[Option<Digest>]) {
        let ids = ids.iter().take(TOGETHER).flatten().map(|id| &id.0);
        self.derived.index.warm(ids.clone());
        self.warm_cells(ids.filter_map(|id| self.derived.index.candidates(id).next()));
    }

    fn warm_cells(&self, numbers: impl Iterator<Item = u32>) {
        numbers.for_each(|number| prefetch(self.slots.column.get(number)));
    }

    pub fn occupancy(&self) -> &Occupancy {
        &self.derived.occupancy
    }

    #[inline]
    pub fn insert(&mut self, record: HoldRecord) -> Found {
        let cell = self.slots.insert(record.bytes());
        self.derived.add(cell, &record);
        Found { cell, record }
    }

    /// The `new` record has the id and the room of the old one.
    #[inline(always)]
    pub fn replace(&mut self, Found { cell, record: old }: &Found, new: &HoldRecord) {
        self.derived.queue(old).flip(old.until, *cell);
        self.derived.queue(new).flip(new.until, *cell);
        new.write(self.slots.column.change(*cell));
    }

    pub fn remove(&mut self, Found { cell, record }: &Found) {
        self.derived.remove(*cell, record);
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
                self.slots.remove(cell);
                note(&record);
            }
        }
    }

    pub fn mark(&self) -> Mark {
        self.slots.mark()
    }

    pub fn go_back(&mut self, mark: Mark) {
        self.slots.go_back(mark, |cell, old, new| self.derived.note(cell, old, new));
    }

    pub fn undo(&mut self, undo: &Undo<HOLD_CELL_BYTES>, fill: Fill) {
        self.slots.undo(undo, fill, |cell, old, new| self.derived.note(cell, old, new));
    }
}
