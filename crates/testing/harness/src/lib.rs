//! Test networks of real processes, and load to put on them.
//!
//! [`testnet`] writes a network's folder and [`processes`] runs it. [`bench`] sends a [`schedule`], which is
//! a [`workload`] of some [`shape`] or a [`trace`], measures the waits and [`check`]s the answers.

pub mod bench;
pub mod check;
mod cited;
pub mod hashes;
mod lane;
pub mod load;
pub mod model;
mod nearby;
mod opening;
mod payment_file;
pub mod processes;
mod reads;
pub mod replay;
pub mod schedule;
mod scribe;
pub mod shape;
mod signer;
pub mod spans;
pub mod summary;
pub mod tally;
pub mod testnet;
pub mod trace;
pub mod waits;
pub mod workload;

pub use switchyard_node::{cores, ports};
use switchyard_types::{AccountId, Committee, ValidatorId};

/// The member that holds `account` on a test network, or would if it existed.
pub fn holder(committee: Committee, account: AccountId) -> ValidatorId {
    ValidatorId((account.0 as usize % committee.size()) as u16)
}
