//! Everything that submits or reads, and records what it got.

pub mod calls;
pub mod flood;
pub mod load;
pub mod probes;
