//! Holds and deals. Each has a record from its first line until a while after its deadline, and ends exactly once.

mod deals;
mod departures;
mod expiry;
mod queue;
mod room;
mod rules;
mod table;
mod tries;

pub use departures::Departures;
pub use expiry::OverdueMoney;
pub use table::{HOLD_CELL_BYTES, Holds};
pub use tries::TryBounds;
