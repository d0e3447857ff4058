//! The protocols of this build, as a genesis names them.
//!
//! Under `hotstuff` one proposal awaits votes at a time, and under the other protocols up to 64 do.

use switchyard_modules::models;
use switchyard_types::{FaultModel, Genesis};
use switchyard_user_io::Failure;

pub fn model_of(protocol: &str) -> Result<FaultModel, Failure> {
    models().into_iter().find_map(|(name, model)| (name == protocol).then_some(model)).ok_or_else(|| {
        let known = models().iter().map(|(name, _)| *name).collect::<Vec<_>>().join(", ");
        Failure::input(
            "unknown_protocol",
            format!("there is no protocol {protocol:?}; choose one of: {known}"),
        )
    })
}

/// Whether a validator of this build would start from `genesis`.
pub fn check_genesis(genesis: &Genesis) -> Result<(), Failure> {
    check_addition(genesis, 0)
}

/// The same for a draft whose accounts before `first_new` have passed.
pub fn check_addition(genesis: &Genesis, first_new: usize) -> Result<(), Failure> {
    switchyard_ledger::check_addition(genesis, &models(), first_new)
        .map_err(|error| Failure::input("bad_genesis", error))
}
