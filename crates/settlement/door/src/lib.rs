//! Decides how much each stream may send, which submissions go into the next batch, and which are refused as busy.
//!
//! The gateway and the simulator run the same [`Door`]. So it knows nothing of connections, and every decision takes
//! the time as an argument.

mod allowance;
mod backlog;
mod credit;
mod door;

pub use allowance::{Allowance, Charge};
pub use credit::{Credit, FIRST_CREDIT_BYTES, PULSE_INTERVAL};
pub use door::{ANSWER_OVERHEAD_BYTES, Admission, Cut, Door, Queued, ROOM_POLL_INTERVAL, StreamId, Visitor};
