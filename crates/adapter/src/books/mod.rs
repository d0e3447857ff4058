//! The member's side of the chain, and the questions that callers ask about it.

pub mod awaited;
pub mod booked;
pub mod coverage;
pub mod feed;
pub mod follower;
pub mod gaps;
pub mod index;
pub mod index_writer;
pub mod labels;
mod past;
pub mod payment;
pub mod proof;
mod pruner;
pub mod recall;
pub mod refused_names;
mod rejections;
pub mod resolver;
mod retired;
mod rollbacks;
pub mod statement;
pub mod stretch;
#[cfg(test)]
mod tests;
mod upgrade;
