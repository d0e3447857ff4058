//! The records that one block has removed. The index is that of the newest block, so a read of an older one finds them here.

use switchyard_types::Digest;

use crate::column::sorted_by_key;

/// The mark of each one's id, and its cell.
#[derive(Default)]
pub struct Departures(Vec<(u32, u32)>);

/// The holds of a list differ at the end of their ids, and the shares of a deal at the start.
fn mark_of(id: &[u8; 32]) -> u32 {
    let words = id.as_chunks().0;
    u32::from_le_bytes(words[0]) ^ u32::from_le_bytes(words[7])
}

impl Departures {
    #[inline]
    pub fn push(&mut self, id: &Digest, cell: u32) {
        self.0.push((mark_of(&id.0), cell));
    }

    pub fn sorted(mut self) -> Self {
        self.0.shrink_to_fit();
        Self(sorted_by_key(self.0))
    }

    /// The cells that the record with this `id` may have left. They must be [sorted](Self::sorted).
    pub fn cells(&self, id: &Digest) -> impl Iterator<Item = u32> {
        let mark = mark_of(&id.0);
        let from = &self.0[self.0.partition_point(|(other, _)| *other < mark)..];
        from.iter().map_while(move |(other, cell)| (*other == mark).then_some(*cell))
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}
