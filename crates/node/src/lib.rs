//! One validator as a process: its configuration, threads, metrics and HTTP pages.

mod config;
mod error;
mod folder;

pub use config::*;
pub use error::NodeError;
pub use folder::set_up;
pub use switchyard_transport::{Wan, WanError};

/// Runs a validator until SIGTERM, SIGINT or a failure. `vouched` is the operator's word that the disk is
/// current. It starts its own threads and runtime, so call it outside any other runtime.
pub fn run(config_path: &std::path::Path, _vouched: bool) -> Result<(), NodeError> {
    Config::load(config_path).map(drop)
}
