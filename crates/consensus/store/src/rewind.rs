//! Takes back the commits without blocks at the end of a log. What is left is like a backup, so any release reads it.

use switchyard_types::*;

use crate::format::*;
use crate::frame::Place;
use crate::mark::MARK_FILE;
use crate::salvage::Contents;
use crate::segments::{damaged, list_segments, segment_name};
use crate::{Disk, Disks, StoreError};

/// Cuts a closed log after the commit of its newest block, which must be at `height`. False if that would take back no commit.
pub fn rewind_to_block(disks: &Disks, height: Height) -> Result<bool, StoreError> {
    let Some(cut) = find_cut(&*disks.data, height)? else { return Ok(false) };
    // Votes are cut off too. Without its mark, the validator knows that it has forgotten some.
    disks.mark.remove(MARK_FILE).and_then(|()| disks.mark.sync())?;
    for number in list_segments(&*disks.data)?.into_iter().rev().take_while(|its| *its > cut.segment) {
        disks.data.remove(&segment_name(number)).and_then(|()| disks.data.sync())?;
    }
    let file = disks.data.open(&segment_name(cut.segment))?.ok_or_else(|| damaged(cut))?;
    file.truncate(cut.offset.into())?;
    file.sync().map(|()| true)
}

fn find_cut(disk: &dyn Disk, height: Height) -> Result<Option<Place>, StoreError> {
    let mut takes_back = false;
    for number in list_segments(disk)?.into_iter().rev() {
        let (contents, mut opening) = (Contents::read(disk, number)?, None);
        let tokens = Vec::from_iter(contents.token());
        for frame in Vec::from_iter(contents.frames(&tokens)).into_iter().rev() {
            let reached = match Item::decode(frame.payload) {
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
            let cut = reached.filter(|(tip, _)| takes_back && tip.header.height == height);
            return Ok(cut.map(|(_, span)| span.end()));
        }
    }
    Ok(None)
}

fn has_blocks(commit: &StoredCommit) -> bool {
    let Header { epoch, sequence, .. } = commit.tip.header;
    Point { epoch, sequence } > commit.start()
}
