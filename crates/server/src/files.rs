//! The limit on open files.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The usual soft limit of 1,024 is less than a large network takes: three for each peer of a validator, and one
/// for each validator that a client asks.
pub fn allow_many_files() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}

pub fn files_max() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize
}
