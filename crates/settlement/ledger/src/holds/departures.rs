//! The records that one block has removed. The index is that of the newest block, so a read of an older one finds them here.

use switchyard_types::Digest;

use super::table::id_in;
use super::{HOLD_CELL_BYTES, Holds};
use crate::column::{Undo, sorted_by_key};

/// The mark of each one's id, and its cell, in ascending order.
#[derive(Default)]
pub struct Departures(Box<[(u32, u32)]>);

/// The holds of a list differ at the end of their ids, and the shares of a deal at the start.
fn mark_of(id: &[u8; 32]) -> u32 {
    let words = id.as_chunks().0;
    u32::from_le_bytes(words[0]) ^ u32::from_le_bytes(words[7])
}

impl Departures {
    /// For the block that has just closed with this `undo`.
    pub fn of(holds: &Holds, undo: &Undo<HOLD_CELL_BYTES>) -> Self {
        let ids = undo.cells.iter().map(|(cell, old)| (id_in(old), *cell));
        let gone =
            ids.filter(|&(id, cell)| *id != Digest::ZERO.0 && id != id_in(holds.slots.column.get(cell)));
        Self(sorted_by_key(gone.map(|(id, cell)| (mark_of(id), cell)).collect()).into())
    }

    /// The cells that the record with this `id` may have left.
    pub fn cells(&self, id: &Digest) -> impl Iterator<Item = u32> {
        let mark = mark_of(&id.0);
        let from = &self.0[self.0.partition_point(|(other, _)| *other < mark)..];
        from.iter().map_while(move |(other, cell)| (*other == mark).then_some(*cell))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
