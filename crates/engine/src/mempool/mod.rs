//! The batches that are not committed yet, and the deadline for proposing them.

pub mod checker;
pub mod patience;
pub mod pool;
pub mod watchdog;
