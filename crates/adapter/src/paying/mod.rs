//! All that the adapter signs.

pub mod answers;
pub mod claims;
pub mod contest;
pub mod holds;
pub mod keys;
pub mod mark;
mod one_fence;
pub mod payments;
pub mod readiness;
mod reinstatement;
pub mod requests;
pub mod sender;
mod standby;
mod strays;
pub mod supply;
pub mod tenure;
pub mod unpaid;
pub mod verdict;
