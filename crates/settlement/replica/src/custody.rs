//! What the chores share with the threads that write an archive, or read it back.

use parking_lot::Mutex;
use switchyard_store::Point;
use switchyard_types::{Height, Timestamp};

use crate::Reader;

#[derive(Default)]
pub struct Custody {
    /// The snapshots up to which it would prune, oldest first, once their blocks have been read back.
    pub due: Vec<Height>,
    /// Every block up to here that this replica holds has just been read back from the archive. That is good for one
    /// pruning, and is withdrawn when the archive next fails.
    pub read_back: Height,
    /// The snapshot up to which it has pruned since its start.
    pub(crate) pruned: Height,
    /// The time of the archive's last block, which is 0 if it has none. None until it has been seen on this replica's chain.
    pub archived_until: Option<Timestamp>,
    /// An archiver wants the blocks since this time, however old they are.
    pub wanted_since: Option<Timestamp>,
    /// The wish for which it has fetched all that any peer holds.
    pub complete_since: Option<Timestamp>,
    /// The places after which its history is damaged, and every peer has said that it lacks the next commit. They rise.
    pub past_mending: Vec<Point>,
}

impl Reader {
    /// Never hold it across I/O.
    pub fn custody(&self) -> &Mutex<Custody> {
        &self.catalog.custody
    }
}
