//! Records what honest validators hold and what they say of themselves.

pub mod chain;
pub mod machines;
