//! Spreads work over idle cores. A program that has started no threads here, such as the simulator, does all of it on
//! the calling thread, and gets the same results.
//!
//! There are two kinds of threads, so that a block's short steps never wait behind a long check of signatures. A [`Crew`]
//! works for one thread alone. The helpers serve every thread that calls [`all`].

mod crew;
mod helpers;

pub use crew::{Crew, discard, join, map, parts};
pub use helpers::{all, start_helpers};
