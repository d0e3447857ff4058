//! The last few large frames that were read for peers. One that catches up asks for one proposal's batches at a
//! time, and would otherwise be charged for the same index, or the same long commit, with every request.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use parking_lot::Mutex;

use crate::StoreError;
use crate::frame::{Place, Span};
use crate::segments::FIRST_PATCH;

const FRAMES_MAX: usize = 4;
/// A smaller frame costs less than any request is charged. The largest holds the index of a segment of empty commits.
const FRAME_BYTES: RangeInclusive<u32> = 4 << 10..=1 << 20;

pub(crate) struct Recent<T>(Mutex<VecDeque<(Place, T)>>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: Clone> Recent<T> {
    /// The log's frames never change, but a patch may be written anew.
    pub fn get_or_read(
        &self,
        span: Span,
        read: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        if span.start.segment >= FIRST_PATCH || !FRAME_BYTES.contains(&span.bytes) {
            return read();
        }
        if let Some((_, item)) = self.0.lock().iter().find(|(place, _)| *place == span.start) {
            return Ok(item.clone());
        }
        let item = read()?;
        let mut frames = self.0.lock();
        frames.truncate(FRAMES_MAX - 1);
        frames.push_front((span.start, item.clone()));
        Ok(item)
    }
}
