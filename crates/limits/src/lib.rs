//! What limits on peers and clients are made of: a token bucket for rates, and a count for memory. Neither reads a clock.

mod allowance;
mod debt;

pub use allowance::{Allowance, Charge};
pub use debt::Debt;
