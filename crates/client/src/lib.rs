//! The client of a Switchyard network. It trusts the genesis file and no validator.

mod file;
pub mod key_file;
mod network;

pub use file::FileError;
pub use network::{Addresses, Credentials, Network, read_genesis};
