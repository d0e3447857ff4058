//! Getting what this validator lacks, and serving what its peers lack.

mod catch_up;
pub mod corroboration;
pub mod fetcher;
pub mod lineage;
pub mod probers;
pub mod reads;
pub mod recovery;
pub mod requester;
pub mod server;
mod skipping;
pub mod waypoints;
mod window;

pub use skipping::REPLAY_BLOCKS_MAX;
