//! The holes in the log's history, and the list of the patches that fill them.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::cursor::Cursor;
use crate::format::{Extent, Point, Reach};
use crate::segments::{FIRST_PATCH, segment_name};
use crate::{History, ReadError};

/// More damage than this is noted when it is next met.
const DAMAGE_NOTED_MAX: usize = 1024;

#[derive(Default)]
pub(crate) struct Patches {
    /// By where they begin.
    list: Vec<Extent>,
    /// What the log skipped by way of peers' snapshots, and a little before each.
    pub gaps: Vec<Range<Reach>>,
    /// The highest that any file has, listed or not.
    last_number: Option<u32>,
    /// Where reads have failed.
    damage: BTreeMap<Point, Reach>,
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
        self.last_number.map_or(FIRST_PATCH, |last| last + 1)
    }

    pub fn pass_number(&mut self, number: u32) {
        self.last_number = self.last_number.max(Some(number));
    }

    pub fn retain(&mut self, is_kept: impl FnMut(&Extent) -> bool) {
        self.list.retain(is_kept);
    }

    pub fn add(&mut self, patch: Extent) {
        self.pass_number(patch.number());
        self.list.insert(self.list.partition_point(|other| other.from.point <= patch.from.point), patch);
    }

    /// Forgets those that end by `point`, and returns their files' names.
    pub fn prune(&mut self, point: Point) -> Vec<String> {
        let pruned = self.list.extract_if(.., |patch| patch.to.point <= point);
        pruned.map(|patch| segment_name(patch.number())).collect()
    }

    pub fn note_damage(&mut self, after: Reach) {
        if self.damage.len() < DAMAGE_NOTED_MAX {
            self.damage.insert(after.point, after);
        }
    }

    /// The file with this `number`, whose commits follow `from`, has lost its index.
    pub fn note_unindexed(&mut self, from: Reach, number: u32) {
        self.note_damage(self.bridged(from, number));
    }

    /// How far the patches that are newer than file `number` lead from `reach` without a break.
    fn bridged(&self, reach: Reach, number: u32) -> Reach {
        let extend = |reach: Reach, patch: &Extent| {
            if (patch.from.point..patch.to.point).contains(&reach.point) { patch.to } else { reach }
        };
        self.list.iter().filter(|patch| patch.number() > number).fold(reach, extend)
    }
}

impl History {
    /// What the log does not hold, newest first, whether or not patches do.
    pub fn unlogged(&self) -> Vec<Range<Reach>> {
        let before_log = Reach::ORIGIN..self.0.view.lock().first.summary.reach;
        self.0.patches.lock().gaps.iter().cloned().chain([before_log]).collect()
    }

    /// What is not held, newest first: skipped, pruned or lost. Each may begin with blocks that are.
    pub fn gaps(&self) -> Vec<Range<Reach>> {
        let unlogged = self.unlogged();
        let patches = self.0.patches.lock();
        let mut holes = Vec::new();
        for gap in unlogged {
            let (older, mut start) = (holes.len(), patches.bridged(gap.start, 0));
            while start.point < gap.end.point {
                let next = patches.list.iter().map(|patch| patch.from).find(|from| from.point > start.point);
                let end = next.filter(|next| next.point < gap.end.point).unwrap_or(gap.end);
                holes.insert(older, start..end);
                start = patches.bridged(end, 0);
            }
        }
        holes
    }

    /// The start of the first commit past `after` that a read has failed on, and that still cannot be read.
    pub fn next_damage(&self, after: Option<Point>) -> Option<Reach> {
        let mut noted = std::iter::from_fn(|| {
            let damage = &mut self.0.patches.lock().damage;
            let point = *damage.keys().find(|point| Some(**point) > after)?;
            damage.remove(&point)
        });
        noted.find(|reach| self.is_damaged_after(reach.point))
    }

    /// A commit that is found only by making its file's index again counts too. Like any read, it notes the damage
    /// that it meets.
    pub fn is_damaged_after(&self, point: Point) -> bool {
        self.meets_damage(point, true)
    }

    /// The same without the note, for a place that a peer has chosen.
    pub fn lies_in_damage(&self, point: Point) -> bool {
        self.meets_damage(point, false)
    }

    fn meets_damage(&self, point: Point, notes_it: bool) -> bool {
        let read = Cursor::after_by_index(self, point, notes_it).and_then(|mut cursor| {
            let steps = cursor.next_stored()?.map(|commit| commit.steps).unwrap_or_default();
            steps.iter().try_for_each(|step| cursor.read(|reader| reader.step(step)).map(drop))
        });
        read.as_ref().is_err_and(ReadError::is_damage)
    }
}
