//! Counts that wait for their lines in the log.

use std::hash::Hash;

use foldhash::HashMap;
use parking_lot::Mutex;

pub struct Sums<K>(Mutex<HashMap<K, u64>>);

impl<K> Default for Sums<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash> Sums<K> {
    const ROWS_MAX: usize = 1_000;

    /// If there is no room for another row, it counts under the `coarser` one, of which there are few.
    pub fn add(&self, row: K, count: u64, coarser: impl FnOnce(K) -> K) {
        let rows = &mut *self.0.lock();
        let has_room = rows.len() < Self::ROWS_MAX || rows.contains_key(&row);
        *rows.entry(if has_room { row } else { coarser(row) }).or_default() += count;
    }

    pub fn take(&self) -> HashMap<K, u64> {
        std::mem::take(&mut *self.0.lock())
    }
}
