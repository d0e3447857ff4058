//! Cells in the order of their records' deadlines, and then of their numbers.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use switchyard_types::Timestamp;

/// The holds of one submission mostly have one deadline and neighbouring cells, so 64 cells share an entry as its bits.
#[derive(Default)]
pub struct Queue(BTreeMap<(Timestamp, u32), u64>);

impl Queue {
    pub fn insert(&mut self, until: Timestamp, cell: u32) {
        *self.0.entry((until, cell / 64)).or_default() |= 1 << (cell % 64);
    }

    pub fn remove(&mut self, until: Timestamp, cell: u32) {
        let Entry::Occupied(mut bits) = self.0.entry((until, cell / 64)) else {
            panic!("every record is queued")
        };
        *bits.get_mut() &= !(1 << (cell % 64));
        if *bits.get() == 0 {
            bits.remove();
        }
    }

    pub fn first_deadline(&self) -> Option<Timestamp> {
        self.0.first_key_value().map(|((until, _), _)| *until)
    }

    /// Takes out the first cell, if its deadline is before `time`.
    pub fn pop_before(&mut self, time: Timestamp) -> Option<u32> {
        let mut bits = self.0.first_entry().filter(|first| first.key().0 < time)?;
        let cell = bits.key().1 * 64 + bits.get().trailing_zeros();
        *bits.get_mut() &= bits.get() - 1;
        if *bits.get() == 0 {
            bits.remove();
        }
        Some(cell)
    }

    pub fn before(&self, time: Timestamp) -> impl Iterator<Item = u32> {
        self.0.range(..(time, 0)).flat_map(|(&(_, group), &bits)| {
            let fewer =
                std::iter::successors(Some(bits), |bits| Some(bits & (bits - 1)).filter(|rest| *rest != 0));
            fewer.map(move |bits| group * 64 + bits.trailing_zeros())
        })
    }
}
