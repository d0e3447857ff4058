//! The segment files, and what the writer tells the other threads about them.

use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_types::{Handoffs, Mark, Tip};

use crate::format::{IndexEntry, Point, StoredCommit, Summary};
use crate::frame::Place;
use crate::fresh::Fresh;
use crate::patches::Patches;
use crate::recent::Recent;
use crate::state::State;
use crate::{Disk, StoreError};

/// A zero-filled file that becomes the next segment.
pub(crate) const SPARE_FILE: &str = "spare";

/// Patches are numbered from here, so that a place can name either kind of file.
pub(crate) const FIRST_PATCH: u32 = 1 << 31;

pub(crate) fn segment_name(number: u32) -> String {
    format!("{number:010}{}", if number < FIRST_PATCH { ".log" } else { ".patch" })
}

/// In ascending order.
pub(crate) fn list_segments(disk: &dyn Disk) -> Result<Vec<u32>, StoreError> {
    list(disk, ".log")
}

pub(crate) fn list_patches(disk: &dyn Disk) -> Result<Vec<u32>, StoreError> {
    list(disk, ".patch")
}

fn list(disk: &dyn Disk, suffix: &str) -> Result<Vec<u32>, StoreError> {
    let number =
        |name: &String| name.strip_suffix(suffix)?.parse().ok().filter(|n| segment_name(*n) == *name);
    Ok(disk.list()?.iter().filter_map(number).collect())
}

pub(crate) fn remove_segments(disk: &dyn Disk, is_doomed: impl Fn(u32) -> bool) -> Result<(), StoreError> {
    for number in list_segments(disk)?.into_iter().filter(|number| is_doomed(*number)) {
        // One by one, so that a crash leaves no hole that would pass for damage.
        disk.remove(&segment_name(number)).and_then(|()| disk.sync())?;
    }
    Ok(())
}

pub(crate) fn damaged(place: Place) -> StoreError {
    StoreError::Damaged { file: segment_name(place.segment), offset: place.offset.into() }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Segment {
    pub number: u32,
    pub summary: Summary,
}

pub(crate) struct Shared {
    pub disk: Arc<dyn Disk>,
    pub segment_bytes: u32,
    /// None is held across I/O.
    pub view: Mutex<View>,
    pub patches: Mutex<Patches>,
    /// The index that was last made again, with the number of its first file.
    pub salvaged: Mutex<Option<(u32, Vec<IndexEntry>)>>,
    pub recent_indexes: Recent<Vec<IndexEntry>>,
    pub recent_commits: Recent<StoredCommit>,
    pub fresh: Fresh,
}

/// Covers only what has been written to the files.
pub(crate) struct View {
    /// The oldest segment whose commits can be read.
    pub first: Segment,
    /// Files from before here may have been removed since the start.
    pub pruned_to: Point,
    pub current: Segment,
    /// The current segment's. Those of the others stay on disk, so memory does not grow with history.
    pub index: Vec<IndexEntry>,
    pub tip: Tip,
    pub handoffs: Handoffs,
    pub durable_point: Point,
    pub durable_mark: Mark,
    /// Of the current segment.
    pub written_bytes: u32,
    /// Set by the upkeep, which then leaves the spare alone until the writer has taken it.
    pub spare_ready: bool,
}

impl View {
    /// At a start, when all of `state` is durable.
    pub fn new(first: Segment, current: Segment, state: &State) -> Self {
        Self {
            first,
            pruned_to: Point::default(),
            current,
            index: Vec::new(),
            tip: state.carried.tip.clone(),
            handoffs: Handoffs::default(),
            durable_point: Point::of(&state.carried.tip),
            durable_mark: state.mark(),
            written_bytes: 0,
            spare_ready: false,
        }
    }
}
