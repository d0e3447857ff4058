//! Spreads work over idle cores. No result depends on how many there are.
//!
//! A [`Crew`] waits for its slowest thread, so it suits long work such as a start. Nothing that a payment waits for may use
//! one. Such work is shared out as whole jobs, which [`Turns`] keep in order. See journal/decisions/late-helpers.md.

mod crew;
mod turns;

pub use crew::{Crew, beside, discard, join, map, parts};
pub use turns::{Turn, Turns};
