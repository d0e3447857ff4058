//! Signing, counting and releasing votes.

pub mod attendance;
pub mod guard;
#[cfg(test)]
mod guard_tests;
pub mod outbox;
#[cfg(test)]
mod outbox_tests;
pub mod tally;
