use std::time::Duration;

use switchyard_store::SEGMENT_BYTES_DEFAULT;
use switchyard_types::{Build, ValidatorId};

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Decides when this validator takes its snapshots.
    pub me: ValidatorId,
    pub release: Build,
    pub segment_bytes: u32,
    /// The block time between two snapshots.
    pub snapshot_period: Duration,
    /// A snapshot is left out unless so many transfers have followed the last, or as many bytes as they take.
    pub snapshot_every_transfers: u64,
    /// How many pages of names are indexed in memory before their index goes to disk.
    pub name_pages_per_run: u64,
    /// How many pairs of an account and a block are indexed in memory before they go to disk.
    pub activity_marks_per_run: usize,
    /// How much history to keep, both in block time and in running time. None keeps all.
    pub retain: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            me: ValidatorId(0),
            release: Build::THIS,
            segment_bytes: SEGMENT_BYTES_DEFAULT,
            snapshot_period: Duration::from_secs(40),
            snapshot_every_transfers: 250_000,
            name_pages_per_run: 64,
            activity_marks_per_run: 1_000_000,
            retain: None,
        }
    }
}
