//! What the chores share with the threads that write an archive, or read it back.

use parking_lot::Mutex;
use switchyard_types::Height;

use crate::Reader;

#[derive(Default)]
pub struct Custody {
    /// Pruning waits until the blocks up to here have been read back.
    pub due: Height,
    /// Every block up to here that this replica holds has been read back from the archive.
    pub read_back: Height,
    /// Whether it has fetched all the skipped blocks that any peer holds.
    pub is_complete: bool,
}

impl Reader {
    /// Never hold it across I/O.
    pub fn custody(&self) -> &Mutex<Custody> {
        &self.catalog.custody
    }
}
