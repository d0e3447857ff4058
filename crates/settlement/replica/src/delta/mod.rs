//! Deltas: what the blocks since the newest snapshot have changed, in a file for every second or so of a heavy load.
//!
//! They only shorten a start's replay. So nothing waits for one, and a start passes over any that it cannot prove.

mod loading;
mod saving;

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use loading::Deltas;
pub(crate) use saving::{DeltaTrigger, DeltaWriter};
use switchyard_store::{Disk, StoreError};
use switchyard_types::Height;

const SUFFIX: &str = ".delta";

/// The blocks `after` one height, up to the `last`. A file has the layout of a snapshot's, with pieces that are not packed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Span {
    after: Height,
    last: Height,
}

impl Span {
    fn file_name(self) -> String {
        format!("{:020}-{:020}{SUFFIX}", self.after.0, self.last.0)
    }

    /// By where they begin.
    fn list(disk: &dyn Disk) -> Result<Vec<Self>, StoreError> {
        let parse = |name: &String| {
            let (after, last) = name.strip_suffix(SUFFIX)?.split_once('-')?;
            Some(Self { after: Height(after.parse().ok()?), last: Height(last.parse().ok()?) })
        };
        Ok(disk.list()?.iter().filter_map(parse).collect())
    }
}

/// Removes the deltas that end beyond `height`.
pub(crate) fn remove_beyond(disk: &dyn Disk, height: Height) -> Result<(), StoreError> {
    let later = Vec::from_iter(Span::list(disk)?.into_iter().filter(|span| span.last > height));
    later.iter().try_for_each(|span| disk.remove(&span.file_name()))?;
    if later.is_empty() { Ok(()) } else { disk.sync() }
}
