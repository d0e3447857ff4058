//! The ledger's state at a certified block, in a file. It bounds the replay at a start, lets the log be
//! pruned, anchors reads of old heights, and is what a peer far behind downloads.

mod catalog;
mod file;
mod manifest;
mod packing;
mod pins;
mod taker;

pub(crate) use catalog::{Catalog, Listed, take_expired};
pub(crate) use file::{RecentTables, SnapshotFile, SnapshotWriter};
pub(crate) use manifest::{Manifest, TipProof};
pub(crate) use packing::{PACKED_BYTES_USUAL, pack, unpack};
pub(crate) use pins::Pins;
pub use taker::SnapshotThrottle;
pub(crate) use taker::{Taker, Trigger};
