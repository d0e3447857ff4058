//! Work that must stay off the commit path: the mark, the next segment's file, and pruning.

use std::ops::Range;

use switchyard_types::{Height, NetworkId};

use crate::mark::MarkFile;
use crate::reader::Reader;
use crate::segments::{SPARE_FILE, list_patches, list_segments, remove_segments, segment_name};
use crate::{Disks, File, History, Point, Reach, StoreError};

/// The most zeros written in one step.
const FILL_BYTES_MAX: u32 = 512 << 10;
/// Removing a segment takes some milliseconds, and hundreds can be pruned at once.
const REMOVED_PER_STEP_MAX: u32 = 8;

/// The segment that a start begins, the spare, and room to go on until the next snapshot.
const ROOM_SEGMENTS: u64 = 4;

/// Prunes as [`Upkeep::prune`] does, but with the log closed and without a write, so that it works on a full disk.
/// It keeps all from the last segment that begins at a place which `is_dispensable`, and the patches that end
/// at any other.
pub fn prune_before_start(
    disks: &Disks,
    network: &NetworkId,
    is_dispensable: impl Fn(&Reach) -> bool,
) -> Result<(), StoreError> {
    for number in list_patches(&*disks.data)? {
        match Reader::new(&disks.data).extent(number, network) {
            Ok(patch) if is_dispensable(&patch.to) => disks.data.remove(&segment_name(number))?,
            Err(error) if !error.is_damage() => return Err(error),
            _ => {}
        }
    }
    // The last segment is passed over, because its opening may not be durable.
    let closed = list_segments(&*disks.data)?.into_iter().rev().skip(1);
    for segment in Reader::new(&disks.data).segments(closed) {
        let summary = segment?.summary;
        if is_dispensable(&summary.reach) {
            return remove_segments(&*disks.data, |number| number < summary.needs);
        }
    }
    Ok(())
}

/// The closed log holds no block before this one.
pub fn oldest_before_start(disks: &Disks, network: &NetworkId) -> Result<Height, StoreError> {
    let reader = || Reader::new(&disks.data);
    let first =
        list_segments(&*disks.data)?.into_iter().take(1).map(|number| Ok(reader().summary(number)?.reach));
    let patches =
        list_patches(&*disks.data)?.into_iter().map(|number| Ok(reader().extent(number, network)?.from));
    let starts: Result<Vec<Reach>, StoreError> = first.chain(patches).collect();
    match starts {
        Err(error) if error.is_damage() => Ok(Height(1)),
        starts => Ok(starts?.iter().map(|start| start.height).min().unwrap_or_default().next()),
    }
}

/// Whether a few more segments would fit. It finds out by writing them, and removes them again.
pub fn has_room(disks: &Disks, segment_bytes: u32) -> bool {
    let fill = || {
        let (file, zeros) = (disks.data.create(SPARE_FILE)?, vec![0; segment_bytes as usize]);
        (0..ROOM_SEGMENTS).try_for_each(|number| file.write(number * u64::from(segment_bytes), &zeros))
    };
    let filled = disks.data.remove(SPARE_FILE).and_then(|()| fill());
    disks.data.remove(SPARE_FILE).and(filled).is_ok()
}

pub struct Upkeep {
    history: History,
    mark: MarkFile,
    /// The spare, and how much of it is filled.
    filling: Option<(Box<dyn File>, u32)>,
    /// The segments that have been pruned, and whose files are still to be removed.
    pruned: Range<u32>,
}

impl Upkeep {
    pub(crate) fn new(history: History, mark: MarkFile) -> Self {
        Self { history, mark, filling: None, pruned: 0..0 }
    }

    /// Brings the mark file up to the newest durable checkpoint.
    pub fn raise_mark(&mut self) -> Result<(), StoreError> {
        let mark = self.history.0.view.lock().durable_mark;
        self.mark.raise(mark)
    }

    /// Takes one step in zero-filling the next segment, whose syncs then need not record a new size or new
    /// blocks. It keeps a little ahead of the writer, so an idle validator writes nothing.
    pub fn prepare_segment(&mut self) -> Result<(), StoreError> {
        let shared = &self.history.0;
        let view = shared.view.lock();
        let (ready, due) = (view.spare_ready, view.written_bytes + view.written_bytes / 4);
        drop(view);
        let filled = self.filling.as_ref().map_or(0, |(_, filled)| *filled);
        let step = FILL_BYTES_MAX.min(shared.segment_bytes - filled);
        if ready || due < filled + step {
            return Ok(());
        }
        let file = match self.filling.take() {
            Some((file, _)) => file,
            None => shared.disk.remove(SPARE_FILE).and_then(|()| shared.disk.create(SPARE_FILE))?,
        };
        file.write(filled.into(), &vec![0; step as usize])?;
        file.sync()?;
        if filled + step < shared.segment_bytes {
            self.filling = Some((file, filled + step));
        } else {
            shared.view.lock().spare_ready = true;
        }
        Ok(())
    }

    /// Gives up the segments that a replay from `base` does not need. The caller must durably hold the ledger's
    /// state and the handoffs at `base`. Evidence and the newest checkpoint are in every segment.
    pub fn prune(&mut self, base: Point) -> Result<(), StoreError> {
        let (shared, reader) = (&self.history.0, &mut Reader::new(&self.history.0.disk));
        let base = base.min(self.history.durable());
        let first = shared.view.lock().first;
        // Short of `base`, not at it: a durable commit then lies in the segment, so its opening is durable.
        let kept = self.history.last_short_of(first, reader, |reach| reach.point >= base)?;
        if kept.number > first.number {
            let (mut view, point) = (shared.view.lock(), kept.summary.reach.point);
            (view.first, view.pruned_to) = (kept, point);
            drop(view);
            let patches = shared.patches.lock().prune(point);
            patches.iter().try_for_each(|patch| shared.disk.remove(patch))?;
            let start = if self.pruned.is_empty() { first.summary.needs } else { self.pruned.start };
            self.pruned = start..kept.summary.needs;
        }
        Ok(())
    }

    /// Takes one step in removing the files of what has been pruned, oldest first.
    pub fn remove_pruned(&mut self) -> Result<(), StoreError> {
        if self.pruned.is_empty() {
            return Ok(());
        }
        self.pruned.start = self.pruned.end.min(self.pruned.start + REMOVED_PER_STEP_MAX);
        remove_segments(&*self.history.0.disk, |number| number < self.pruned.start)
    }
}
