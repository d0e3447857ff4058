//! Cells in the order of their records' deadlines, and then of their numbers.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use foldhash::fast::RandomState;
use switchyard_types::Timestamp;
use switchyard_types::limits::BLOCK_TRANSFERS_MAX;

/// The holds of one submission mostly have one deadline and neighbouring cells, so 64 cells share an entry as its bits.
pub type Group = (Timestamp, u32);

#[derive(Default)]
pub struct Queue {
    sorted: BTreeMap<Group, u64>,
    /// The bits that have changed since the queue was last read. So the tree is searched once for each group.
    flipped: HashMap<Group, u64, RandomState>,
}

impl Queue {
    /// Each group comes once, with the bits of its cells.
    pub fn of(groups: impl Iterator<Item = (Group, u64)>) -> Self {
        Self { sorted: groups.collect(), ..Self::default() }
    }

    /// Puts the cell in, or takes it out if it is in.
    #[inline]
    pub fn flip(&mut self, until: Timestamp, cell: u32) {
        let (group, bit) = ((until, cell / 64), 1 << (cell % 64));
        match self.flipped.get_mut(&group) {
            Some(bits) => *bits ^= bit,
            None => _ = self.flipped.insert(group, bit),
        }
    }

    fn sorted(&mut self) -> &mut BTreeMap<Group, u64> {
        // `drain` would clear the whole table even if it were empty.
        for (group, flipped) in self.flipped.extract_if(|_, _| true) {
            match self.sorted.entry(group) {
                Entry::Occupied(bits) if *bits.get() == flipped => _ = bits.remove(),
                bits if flipped != 0 => *bits.or_default() ^= flipped,
                _ => {}
            }
        }
        self.flipped.shrink_to(BLOCK_TRANSFERS_MAX);
        &mut self.sorted
    }

    pub fn first_deadline(&mut self) -> Option<Timestamp> {
        self.sorted().first_key_value().map(|((until, _), _)| *until)
    }

    /// Takes out up to `count` of the cells whose deadlines are before `time`.
    pub fn take_before(&mut self, time: Timestamp, count: usize) -> Vec<u32> {
        let (sorted, mut cells) = (self.sorted(), Vec::new());
        while let Some(mut first) = sorted.first_entry().filter(|first| first.key().0 < time) {
            let (group, bits) = (first.key().1, first.get_mut());
            for cell in cells_of(group, *bits) {
                if cells.len() == count {
                    return cells;
                }
                cells.push(cell);
                *bits &= *bits - 1;
            }
            first.remove();
        }
        cells
    }

    pub fn before(&mut self, time: Timestamp) -> impl Iterator<Item = u32> {
        self.sorted().range(..(time, 0)).flat_map(|(&(_, group), &bits)| cells_of(group, bits))
    }
}

#[inline]
pub fn cells_of(group: u32, mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let lowest = std::num::NonZero::new(bits)?.trailing_zeros();
        bits &= bits - 1;
        Some(group * 64 + lowest)
    })
}
