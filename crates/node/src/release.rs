//! How this process acts where a test has asked for something else.

use switchyard_types::{Build, Genesis};

/// Has a build for tests act as the [trial release](Build::TRIAL). Other builds ignore it.
pub const TRIAL_VARIABLE: &str = "SWITCHYARD_TRIAL_RELEASE";

/// Has a process take snapshots, close segments and visit the archive after a few payments. On a founded network,
/// only a build for tests heeds it.
pub const MINIATURE_VARIABLE: &str = "SWITCHYARD_MINIATURE_HISTORY";

pub fn is_miniature(genesis: &Genesis) -> bool {
    (genesis.test.is_some() || Build::TRIAL.is_some()) && std::env::var_os(MINIATURE_VARIABLE).is_some()
}

pub fn release() -> Build {
    match Build::TRIAL {
        Some(trial) if std::env::var_os(TRIAL_VARIABLE).is_some() => trial,
        _ => Build::THIS,
    }
}
