//! Which release this process acts as.

use switchyard_types::{Build, Genesis};

/// Has a build for tests act as the [trial release](Build::TRIAL), on a test network. Other builds ignore it.
pub const TRIAL_VARIABLE: &str = "SWITCHYARD_TRIAL_RELEASE";

pub fn release(genesis: &Genesis) -> Build {
    match Build::TRIAL {
        Some(trial) if genesis.test.is_some() && std::env::var_os(TRIAL_VARIABLE).is_some() => trial,
        _ => Build::THIS,
    }
}
