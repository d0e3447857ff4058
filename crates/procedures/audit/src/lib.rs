//! Executes a chain again, taking nothing on trust: to audit a network or an archive, or to answer from an archive.

pub mod archived;
mod auditor;
mod money;
mod network;
mod offline;
mod operations;
pub mod receipts;
mod replay;
mod scratch;
mod sources;

use switchyard_types::Genesis;
use switchyard_user_io::Failure;

pub use self::auditor::Totals;
pub use self::network::{Audit, audit};
pub use self::offline::Offline;
pub use self::operations::Operations;

fn check_genesis(genesis: &Genesis) -> Result<(), Failure> {
    switchyard_ledger::check_addition(genesis, &switchyard_modules::models(), 0)
        .map_err(|error| Failure::input("bad_genesis", error))
}
