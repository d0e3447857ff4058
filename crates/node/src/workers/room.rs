//! The bound on the proposals that are being executed, which are many times as large in decoded form as their batches.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use switchyard_types::limits::PROPOSAL_BYTES_MAX;

/// The batches of all those proposals together. That is 24,000 single transfers, or about 50 MB once they are decoded.
pub const ROOM_BYTES: usize = PROPOSAL_BYTES_MAX * 3 / 2;
/// A proposal counts as this at least, since even an empty one may release holds.
const LEASE_BYTES_MIN: usize = ROOM_BYTES / 6;

#[derive(Clone, Copy, Default)]
pub struct Occupancy {
    pub bytes: usize,
    pub is_awaited: bool,
}

#[derive(Default)]
pub struct Room {
    occupancy: Mutex<Occupancy>,
    freed: Condvar,
}

/// One proposal's part of the room, until it is dropped.
pub struct Lease(Arc<Room>, usize);

impl Room {
    /// Waits until a proposal with so many bytes of batches fits. Only one thread may call it.
    pub fn lease(self: &Arc<Self>, batch_bytes: usize) -> Lease {
        let bytes = batch_bytes.clamp(LEASE_BYTES_MIN, ROOM_BYTES);
        let mut occupancy = self.occupancy.lock();
        while occupancy.bytes + bytes > ROOM_BYTES {
            occupancy.is_awaited = true;
            self.freed.wait(&mut occupancy);
        }
        *occupancy = Occupancy { bytes: occupancy.bytes + bytes, is_awaited: false };
        Lease(self.clone(), bytes)
    }

    #[cfg(test)]
    pub fn occupancy(&self) -> Occupancy {
        *self.occupancy.lock()
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut occupancy = self.0.occupancy.lock();
        occupancy.bytes -= self.1;
        if occupancy.is_awaited {
            self.0.freed.notify_one();
        }
    }
}
