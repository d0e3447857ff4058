//! The records that one block has removed. The index is that of the newest block, so a read of an older one finds them here.

use std::sync::OnceLock;

use switchyard_types::Digest;

use crate::column::sorted_by_key;

#[derive(Default)]
pub struct Departures {
    /// The start of each one's id, and its cell.
    gone: Vec<(u32, u32)>,
    /// Only a read that the index cannot answer needs them in order.
    sorted: OnceLock<Vec<(u32, u32)>>,
}

fn start_of(id: &Digest) -> u32 {
    u32::from_le_bytes(*id.0.first_chunk().expect("an id is longer"))
}

impl Departures {
    #[inline]
    pub(super) fn push(&mut self, id: &Digest, cell: u32) {
        self.gone.push((start_of(id), cell));
    }

    /// The cells that the record with this `id` may have left. The block must have closed.
    pub fn cells(&self, id: &Digest) -> impl Iterator<Item = u32> {
        let (start, sorted) = (start_of(id), self.sorted.get_or_init(|| sorted_by_key(self.gone.clone())));
        let from = &sorted[sorted.partition_point(|(other, _)| *other < start)..];
        from.iter().map_while(move |(other, cell)| (*other == start).then_some(*cell))
    }

    /// As if they had been sorted.
    pub fn bytes(&self) -> usize {
        (self.gone.capacity() + self.gone.len()) * size_of::<(u32, u32)>()
    }
}
