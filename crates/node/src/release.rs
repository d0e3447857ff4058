//! How this process acts where a test has asked for something else.

use switchyard_types::{Build, Genesis};

/// Has a build for tests act as the [trial release](Build::TRIAL), on a test network. Other builds ignore it.
pub const TRIAL_VARIABLE: &str = "SWITCHYARD_TRIAL_RELEASE";

/// Has a process on a test network take snapshots, close segments and visit the archive after a few payments.
pub const MINIATURE_VARIABLE: &str = "SWITCHYARD_MINIATURE_HISTORY";

pub fn is_miniature(genesis: &Genesis) -> bool {
    genesis.test.is_some() && std::env::var_os(MINIATURE_VARIABLE).is_some()
}

pub fn release(genesis: &Genesis) -> Build {
    match Build::TRIAL {
        Some(trial) if genesis.test.is_some() && std::env::var_os(TRIAL_VARIABLE).is_some() => trial,
        _ => Build::THIS,
    }
}
