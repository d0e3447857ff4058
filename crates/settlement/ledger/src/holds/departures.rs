//! The records that one block has removed. The index is that of the newest block, so a read of an older one finds them here.

use switchyard_types::{Digest, HoldRecord};

use super::{HOLD_CELL_BYTES, Holds};
use crate::column::Undo;

/// The start of each one's id, and its cell, in ascending order.
#[derive(Default)]
pub struct Departures(Box<[(u64, u32)]>);

fn start_of(id: &Digest) -> u64 {
    u64::from_le_bytes(*id.0.first_chunk().expect("an id is longer"))
}

impl Departures {
    /// For the block that has just closed with this `undo`.
    pub fn of(holds: &Holds, undo: &Undo<HOLD_CELL_BYTES>) -> Self {
        let has_other_id = |(cell, old): &&(u32, [u8; HOLD_CELL_BYTES])| {
            !holds.slots.column.get(*cell).starts_with(&old[..size_of::<Digest>()])
        };
        let changed = undo.cells.iter().filter(has_other_id);
        let mut gone: Box<[_]> =
            changed.filter_map(|(cell, old)| Some((start_of(&HoldRecord::read(old)?.id), *cell))).collect();
        gone.sort_unstable();
        Self(gone)
    }

    /// The cells that the record with this `id` may have left.
    pub fn cells(&self, id: &Digest) -> impl Iterator<Item = u32> {
        let start = start_of(id);
        let from = &self.0[self.0.partition_point(|(other, _)| *other < start)..];
        from.iter().map_while(move |(other, cell)| (*other == start).then_some(*cell))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
