//! Test networks of real processes, and load to put on them.
//!
//! [`testnet`] writes a network's folder and [`processes`] runs it. [`bench`] sends a [`schedule`], which is
//! the reference [`workload`] or a [`trace`], measures the waits and checks the answers. To keep a record of
//! its own, a test calls [`load::drive`] itself.

pub mod bench;
pub mod check;
pub mod extras;
pub mod hashes;
pub mod load;
pub mod model;
mod nearby;
pub mod ports;
pub mod processes;
pub mod replay;
pub mod schedule;
pub mod signer;
pub mod spans;
pub mod summary;
pub mod tally;
pub mod testnet;
pub mod tls;
pub mod trace;
pub mod waits;
pub mod workload;

use switchyard_types::{AccountId, Committee, ValidatorId};

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Runs `work`, and the tasks that it spawns, on threads of their own. The caller's are sized for sending.
async fn on_every_core<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let (done, result) = tokio::sync::oneshot::channel();
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Runtime::new().expect("the system has threads to spare");
        done.send(runtime.block_on(work)).ok();
    });
    result.await.expect("the work does not panic")
}

/// The member that holds `account` on a test network, or would if it existed.
pub fn holder(committee: Committee, account: AccountId) -> ValidatorId {
    ValidatorId((account.0 as usize % committee.size()) as u16)
}
