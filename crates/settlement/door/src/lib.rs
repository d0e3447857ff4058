//! Decides how much each stream may send, which submissions go into the next batch, and which are refused as busy.
//!
//! The gateway and the simulator run the same [`AdmissionQueue`]. So it knows nothing of connections, and every decision takes
//! the time as an argument.

mod admission_queue;
mod backlog;
mod credit;

pub use admission_queue::{
    ANSWER_OVERHEAD_BYTES, Admission, AdmissionQueue, Cut, Queued, ROOM_POLL_INTERVAL, StreamId, Visitor,
};
pub use credit::{Credit, FIRST_CREDIT_BYTES, PULSE_INTERVAL};
