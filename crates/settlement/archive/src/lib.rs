//! The chain's whole history as immutable objects, in a folder or an S3 store. This crate's README has the format.
//!
//! Commits and snapshots lie in objects that are named after their hashes. A numbered *index* lists them. An entry of the
//! index is written last, and only if its number is free. So an archiver that is killed, or that loses a race with
//! another, leaves nothing but objects that no entry names.
//!
//! Hashes find damage, but prove nothing. Readers trust only the genesis, a checkpoint, and certificates. They find objects
//! by their names, so that no entry which somebody adds to the index can hide any.
//!
//! Every call blocks, and may be made from any thread.

mod archive;
mod archiver;
mod error;
mod filler;
mod format;
mod in_order;
mod index;
mod inspection;
mod landmark;
mod lineage;
mod range;
mod read_back;
mod rollback;
mod shelf;
mod snapshot;
mod stitch;
mod stock;
mod store;
mod times;
mod upload;
mod walk;

pub use archive::Archive;
pub use archiver::{Archiver, ChainStatus};
pub use error::ArchiveError;
pub use format::{GivenUp, SnapshotRef};
pub use in_order::in_order;
pub use inspection::SnapshotChecker;
pub use range::Range;
pub use snapshot::ArchivedSnapshot;
pub use store::Store;
