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
