//! The proposals beyond the newest certificate.

pub mod tree;
