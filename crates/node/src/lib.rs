//! One validator as a process. It makes no decisions: it carries the engine's outputs to the threads that
//! do the work, and their results back.
//!
//! | Thread | Work |
//! |---|---|
//! | `consensus` | the engine, and the links to the peers |
//! | `connector` | dials, accepts and authenticates peers |
//! | `verifier` | checks the signatures in peers' batches |
//! | `preparer`, `executor`, `hasher` | decode a proposal, decide its outcomes, and hash its blocks |
//! | `log` | appends and syncs |
//! | `chores` | the mark, snapshots, their download, and pruning |
//! | `history` | answers peers from disk |
//! | `archive` | reads blocks back from the archive before they are pruned |
//! | `monitor` | HTTP |
//! | `pager` | takes the page faults of a growing heap |
//! | `watcher` | follows changes to files, and the room on the disks |
//!
//! The gateway has its own. An [`observer`] is made of the same parts, without the engine and the links.

mod archive;
mod clock;
pub mod commits;
mod config;
mod consensus;
mod descriptors;
mod error;
mod folder;
mod fork;
mod founding;
mod interposer;
mod mailbox;
mod monitor;
pub mod observer;
mod pager;
mod planned_stop;
pub mod ports;
mod release;
mod replies;
mod signals;
mod start;
pub mod survey;
pub mod test_keys;
pub mod test_network;
pub mod tls;
mod watcher;
mod withdrawals;
mod workers;

pub use config::*;
pub use error::NodeError;
pub use folder::{FirstSetUp, has_mark, set_up};
pub use interposer::{Direct, Interposer};
pub use monitor::allocations::Counting;
pub use release::{MINIATURE_VARIABLE, TRIAL_VARIABLE, is_miniature, release};
pub use start::{run, run_with};
pub use switchyard_server::files::allow_many_files;
pub use switchyard_server::listen;
pub use switchyard_server::panics::abort_unless_contained;
pub use switchyard_transport::{Wan, WanError};
