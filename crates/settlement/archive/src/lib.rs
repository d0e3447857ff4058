//! The chain's whole history as immutable objects, in a folder or an S3 store. This crate's README has the format.
//!
//! Commits and snapshots lie in objects that are named after their hashes. A numbered *index* lists them. An entry of the
//! index is written last, and only if its number is free. So an archiver that is killed, or that loses a race with
//! another, leaves nothing but objects that no entry names.
//!
//! Hashes find damage, but prove nothing. Readers trust only the genesis, a checkpoint, and certificates.
//!
//! Every call blocks, and may be made from any thread.

mod archiver;
mod error;
mod filler;
mod format;
mod hidden;
mod in_order;
mod index;
mod inspection;
mod landmark;
mod loss;
mod notice;
mod range;
mod read_back;
mod snapshot;
mod store;
mod upload;
mod walk;

pub use archiver::{Archiver, Standing};
pub use error::ArchiveError;
pub use format::{GivenUp, SnapshotRef};
pub use in_order::in_order;
pub use index::Archive;
pub use inspection::SnapshotChecker;
pub use range::Range;
pub use snapshot::ArchivedSnapshot;
pub use store::Store;
