//! The one list of ordering protocols. No other crate names a module.

use switchyard_protocol::Protocol;

/// Every protocol that this build can run. The first is the default.
pub fn all() -> Vec<Protocol> {
    vec![
        switchyard_pbft::panel::PROTOCOL,
        switchyard_pbft::PROTOCOL,
        switchyard_hotstuff::PROTOCOL,
        switchyard_raft::PROTOCOL,
    ]
}

/// The name and the fault model of each, as the ledger knows them.
pub fn models() -> Vec<(&'static str, switchyard_types::FaultModel)> {
    all().iter().map(|protocol| (protocol.name, protocol.model)).collect()
}
