//! Authenticated links between validators.

#[expect(dead_code)]
mod wan;

pub use wan::{Wan, WanError};
