//! Signing, counting and releasing votes.

pub mod attendance;
pub mod guard;
pub mod outbox;
pub mod tally;
