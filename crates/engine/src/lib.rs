//! The protocol-agnostic core, as a state machine without I/O, threads or a clock.

pub mod budget;
mod io;
mod status;
pub mod wire;

pub use io::*;
pub use status::*;
pub use switchyard_protocol::Recipient;
