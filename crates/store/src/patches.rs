//! The holes in the log's history, and the list of the patches that fill them.

use std::collections::VecDeque;
use std::ops::Range;

use switchyard_types::*;

use crate::format::{Extent, Point, Reach, StoredCommit};
use crate::reader::Reader;
use crate::segments::{FIRST_PATCH, list_patches, segment_name};
use crate::{History, ReadError, StoreError};

/// More damage than this is noted when it is next met.
const DAMAGE_NOTED_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Patches {
    /// By where they begin.
    list: Vec<Extent>,
    /// What the log skipped by way of peers' snapshots, and a little before each.
    gaps: Vec<Range<Reach>>,
    /// Where reads have failed.
    damage: VecDeque<Reach>,
}

/// The patches, as seen from the place where the chain first reaches something.
pub(crate) struct Around {
    /// The newest that holds the place. An older one may be damaged.
    pub covering: Option<Extent>,
    /// The last end before the place.
    pub behind: Option<Reach>,
    /// The first beginning after it.
    pub ahead: Option<Reach>,
}

impl Patches {
    pub fn around(&self, reached: &impl Fn(&Reach) -> bool) -> Around {
        let (begun, ahead) = self.list.split_at(self.list.partition_point(|patch| !reached(&patch.from)));
        let ends = begun.iter().map(|patch| patch.to);
        Around {
            covering: begun.iter().filter(|patch| reached(&patch.to)).max_by_key(|its| its.number()).copied(),
            behind: ends.filter(|end| !reached(end)).max_by_key(|end| end.point),
            ahead: ahead.first().map(|patch| patch.from),
        }
    }

    pub fn next_number(&self) -> u32 {
        self.list.iter().map(|patch| patch.number() + 1).max().unwrap_or(FIRST_PATCH)
    }

    pub fn add(&mut self, patch: Extent) {
        self.list.insert(self.list.partition_point(|other| other.from.point <= patch.from.point), patch);
    }

    /// Forgets those that end by `point`, and returns their files' names.
    pub fn prune(&mut self, point: Point) -> Vec<String> {
        let pruned = self.list.extract_if(.., |patch| patch.to.point <= point);
        pruned.map(|patch| segment_name(patch.number())).collect()
    }

    pub fn note_damage(&mut self, after: Reach) {
        if self.damage.len() < DAMAGE_NOTED_MAX && self.damage.iter().all(|noted| noted.point != after.point)
        {
            self.damage.push_back(after);
        }
    }

    /// How far patches lead from `reach` without a break.
    fn bridged(&self, reach: Reach) -> Reach {
        let extend = |reach: Reach, patch: &Extent| {
            if (patch.from.point..patch.to.point).contains(&reach.point) { patch.to } else { reach }
        };
        self.list.iter().fold(reach, extend)
    }
}

/// Chains part only where an era ends. A block that was given up either lies past that end and in its epoch, or
/// is certified in an era that this chain does not have.
fn is_of_chain(patch: &Extent, epochs: &EpochChain, reader: &mut Reader) -> Result<bool, StoreError> {
    let mut ends =
        epochs.handoffs().iter().filter(|handoff| handoff.begins_era()).map(|handoff| &handoff.header);
    let Some(end) = ends.rfind(|end| end.height <= patch.to.height) else { return Ok(true) };
    let Some(last) = reader.index_at(patch.index)?.pop() else { return Ok(false) };
    let StoredCommit { epoch, certificate, tip, .. } = reader.stored_commit(last.span)?;
    let is_certified = || {
        epochs
            .signers(epoch)
            .is_ok_and(|signers| signers.check_certificate(&tip.header, &certificate).is_ok())
    };
    Ok(tip.header == *end || epoch > end.epoch && is_certified())
}

impl History {
    /// Finds the gaps and the patches at a start. A patch that is damaged, passes the tip or comes from a chain that
    /// was given up is removed.
    pub(crate) fn find_patches(&self, epochs: &EpochChain) -> Result<(), StoreError> {
        let (disk, mut reader, mut patches) = (&self.0.disk, Reader::new(&self.0.disk), Patches::default());
        for number in list_patches(&**disk)? {
            let checked = |patch| Ok((patch, is_of_chain(&patch, epochs, &mut reader)?));
            match Reader::new(disk).extent(number, epochs.network()).and_then(checked) {
                Ok((patch, true)) if patch.to.point <= self.end() => patches.add(patch),
                Ok(_) | Err(StoreError::Damaged { .. }) => disk.remove(&segment_name(number))?,
                Err(error) => return Err(error),
            }
        }
        let view = self.0.view.lock();
        let (first, mut end) = (view.first, view.current.summary.unbroken_after);
        drop(view);
        while end > first.summary.reach.height {
            let before = self.last_short_of(first, &mut reader, |reach| reach.height >= end)?;
            patches.gaps.push(before.summary.reach..self.segment_after(before, &mut reader)?.summary.reach);
            end = before.summary.unbroken_after;
        }
        *self.0.patches.lock() = patches;
        Ok(())
    }

    /// What is not held, newest first: skipped, pruned or lost. Each may begin with blocks that are.
    pub fn gaps(&self) -> Vec<Range<Reach>> {
        let before_log = Reach::ORIGIN..self.0.view.lock().first.summary.reach;
        let patches = self.0.patches.lock();
        let rest = |gap: &Range<Reach>| patches.bridged(gap.start)..gap.end;
        patches
            .gaps
            .iter()
            .chain([&before_log])
            .map(rest)
            .filter(|gap| gap.start.point < gap.end.point)
            .collect()
    }

    /// The start of a commit that a read has failed on, and that still cannot be read. Each gets its turn.
    pub fn next_damage(&self) -> Option<Reach> {
        let mut noted = std::iter::from_fn(|| self.0.patches.lock().damage.pop_front());
        noted.find(|reach| self.is_damaged_after(reach.point))
    }

    /// Like any read, it notes the damage that it meets.
    pub fn is_damaged_after(&self, point: Point) -> bool {
        let mut commit = self.passages_after(point);
        matches!(
            commit.find(|read| !read.as_ref().is_ok_and(|its| its.end.is_none())),
            Some(Err(ReadError::Store(_)))
        )
    }
}
