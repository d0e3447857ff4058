//! A validator's storage: one checksummed, segmented, group-committed log, and the mark that exposes an old
//! copy of it. This crate's README describes the format.
//!
//! [`set_up`] runs once. Each start makes a [`Scan`] and opens it, which gives a [`Log`] to write to, a
//! [`History`] to read from any thread, and the [`Upkeep`] that stays off the commit path. What
//! the log lacks, or has damaged, is written beside it as a [`Patch`].

mod bodies;
mod cursor;
mod disk;
mod error;
mod format;
mod frame;
#[cfg(test)]
mod frame_tests;
mod fresh;
mod history;
mod log;
mod mark;
mod open;
mod patch;
mod patches;
mod reader;
mod recent;
mod recent_ids;
mod rewind;
mod salvage;
mod scan;
mod search;
mod segments;
mod state;
mod stock;
mod upkeep;

pub use disk::{Disk, Disks, File, MemoryDisk, Meter, RealDisk, is_medium_error};
pub use error::{ReadError, StoreError};
pub use format::{Point, Reach};
pub use frame::{FORMAT_VERSION, Preamble};
pub use history::{History, Passage};
pub use log::{Log, SEGMENT_BYTES_DEFAULT, follows, tip_after};
pub use mark::MARK_FILE;
pub use open::{BARRIER_FILE, Store, set_up};
pub use patch::Patch;
pub use recent_ids::RecentIds;
pub use rewind::Rewind;
pub use scan::{Base, Scan};
pub use search::Search;
pub use upkeep::{Upkeep, has_room, oldest_before_start, prune_before_start};
