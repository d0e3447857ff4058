//! Takes back the empty proposals at the end of a log. What is left is like a backup, so any release reads it.

use switchyard_types::{Header, Height, Tip};

use crate::format::*;
use crate::frame::Place;
use crate::mark::MARK_FILE;
use crate::salvage::Contents;
use crate::segments::{damaged, list_segments, segment_name};
use crate::{Disk, Disks, StoreError};

/// Where to cut a closed log.
pub struct Rewind {
    cut: Place,
    /// That of the newest block that is left.
    pub height: Height,
}

impl Rewind {
    /// The log's newest block must be at `height`. It stays, unless its own commit is the last, and ends with an empty proposal.
    /// None if there is nothing to take back.
    pub fn find(disks: &Disks, height: Height) -> Result<Option<Self>, StoreError> {
        find_cut(&*disks.data, height)
    }

    pub fn apply(self, disks: &Disks) -> Result<(), StoreError> {
        let cut = self.cut;
        // Votes are cut off too. Without its mark, the validator knows that it has forgotten some.
        disks.mark.remove(MARK_FILE).and_then(|()| disks.mark.sync())?;
        for number in list_segments(&*disks.data)?.into_iter().rev().take_while(|its| *its > cut.segment) {
            disks.data.remove(&segment_name(number)).and_then(|()| disks.data.sync())?;
        }
        let file = disks.data.open(&segment_name(cut.segment))?.ok_or_else(|| damaged(cut))?;
        file.truncate(cut.offset.into())?;
        file.sync()
    }
}

fn find_cut(disk: &dyn Disk, height: Height) -> Result<Option<Rewind>, StoreError> {
    let (mut takes_back, mut drops_blocks) = (false, false);
    for number in list_segments(disk)?.into_iter().rev() {
        let (contents, mut opening) = (Contents::read(disk, number)?, None);
        let tokens = Vec::from_iter(contents.token());
        for frame in Vec::from_iter(contents.frames(&tokens)).into_iter().rev() {
            let reached = match Item::decode(frame.payload) {
                Some(Item::Commit(commit)) if !takes_back && is_shared(&commit, height) => {
                    (takes_back, drops_blocks) = (true, true);
                    continue;
                }
                Some(Item::Commit(commit)) if has_blocks(&commit) => Some((commit.tip, frame.span)),
                Some(Item::Summary(summary)) if number == 1 || summary.follows_gap => opening,
                Some(Item::Commit(_)) => {
                    takes_back = true;
                    continue;
                }
                Some(Item::Carried(carried)) => {
                    opening = Some((carried.tip, frame.span));
                    continue;
                }
                _ => continue,
            };
            let rewind = reached.map(|(tip, span)| Rewind { cut: span.end(), height: tip.header.height });
            return Ok(rewind.filter(|its| drops_blocks || takes_back && its.height == height));
        }
    }
    Ok(None)
}

fn has_blocks(commit: &StoredCommit) -> bool {
    let Header { epoch, sequence, .. } = commit.tip.header;
    Point { epoch, sequence } > commit.start()
}

/// Whether it holds the block at `height`, and empty proposals after that.
fn is_shared(commit: &StoredCommit, height: Height) -> bool {
    let Tip { header, anchor } = &commit.tip;
    has_blocks(commit) && header.height == height && anchor.sequence > header.sequence
}
