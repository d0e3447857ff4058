//! The member's side of the chain, and the questions that callers ask about it.

pub mod awaited;
pub mod booked;
pub mod feed;
pub mod follower;
pub mod index;
pub mod payment;
pub mod proof;
pub mod statement;
