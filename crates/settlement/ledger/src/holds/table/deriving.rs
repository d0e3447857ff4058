//! Works out all that follows from the cells, on all cores. A busy ledger starts with millions of records.

use std::collections::BTreeMap;
use std::ops::Range;

use switchyard_parallel as parallel;
use switchyard_types::{HoldRecord, HoldRoom, Table};

use super::{Derived, HOLD_CELL_BYTES, spares_in};
use crate::holds::queue::{Group, Queue, cells_of};
use crate::holds::room::Occupancy;
use crate::index::{Index, Lot, PART_ENTRIES};
use crate::slots::Slots;

type Cells = Slots<HOLD_CELL_BYTES, { Table::Holds.leaf_bytes() }>;

/// What some whole groups of cells add to the queues and to the occupancy.
#[derive(Default)]
struct Findings {
    /// The queue of the ended records, and then that of each member.
    queues: Vec<Vec<(Group, u64)>>,
    rooms: BTreeMap<HoldRoom, i32>,
}

fn survey(slots: &Cells, groups: Range<u32>, lot: &mut Lot) -> Findings {
    let mut found = Findings::default();
    for group in groups {
        let cells = |bits| cells_of(group, bits).take_while(|cell| *cell < slots.fill.cells);
        let spares = cells(u64::MAX).fold(0, |spares, cell| spares | spares_in(slots.column.get(cell)));
        for cell in cells(!spares) {
            let Some(record) = HoldRecord::read(slots.column.get(cell)) else { continue };
            let queue = if record.ended.is_some() { 0 } else { 1 + record.room.member.index() };
            found.queues.resize_with(found.queues.len().max(queue + 1), Vec::new);
            found.queues[queue].push(((record.until, group), 1 << (cell % 64)));
            *found.rooms.entry(record.room).or_default() += 1;
            lot.add(&record.id.0, cell);
        }
    }
    for queue in &mut found.queues {
        queue.sort_unstable_by_key(|(group, _)| *group);
        queue.dedup_by(|(group, bits), (earlier, joint)| {
            (group == earlier).then(|| *joint |= *bits).is_some()
        });
    }
    found
}

pub fn derive(slots: &Cells) -> Derived {
    let (groups, step) = (slots.fill.cells.div_ceil(64), PART_ENTRIES as u32 / 64);
    let parts = (0..groups).step_by(step as usize).map(|first| first..groups.min(first + step));
    let (index, found) = Index::of(parts, |groups, lot| survey(slots, groups, lot));
    let mut occupancy = Occupancy::default();
    found.iter().flat_map(|its| &its.rooms).for_each(|(room, count)| occupancy.change(*room, *count));
    let count = found.iter().map(|its| its.queues.len()).max().unwrap_or(0).max(1);
    let mut open = parallel::map(0..count, |queue| {
        Queue::of(found.iter().filter_map(|its| its.queues.get(queue)).flatten().copied())
    });
    Derived { index, ended: open.remove(0), open, occupancy }
}
