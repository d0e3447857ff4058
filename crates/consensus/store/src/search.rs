//! Finding a submission. The index rules out nearly all commits by the times in their ids, and the
//! fingerprints beside a certificate rule out the rest, so that only the right one's batches are read.

use std::ops::Range;

use borsh::BorshSerialize;
use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::*;

use crate::cursor::Cursor;
use crate::format::{IndexEntry, KeyRange, Reach};
use crate::{History, ReadError};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    Found(Height),
    /// Certified time is past the id's window, all the window's blocks are held, and none includes it.
    Absent,
    /// It is not in the blocks held, but part of its window is not held or is still to come.
    Unsure,
}

fn fingerprint(scope: Scope, id: SubmissionId, scratch: &mut Vec<u8>) -> u32 {
    scratch.clear();
    (scope, Lookup::Id(id)).serialize(scratch).expect("writing to memory cannot fail");
    crc32fast::hash(scratch)
}

/// The included submissions, each with the height of its block.
fn included(step: &Step) -> impl Iterator<Item = (Glance<'_>, Height)> {
    let heights = |header: &Header| std::iter::repeat_n(header.height, header.entries as usize);
    step.included().zip(step.execution.headers.iter().flat_map(heights))
}

/// What a commit stores of its steps' ids.
pub(crate) struct Keys {
    pub range: KeyRange,
    pub fingerprints: Vec<u32>,
}

impl Default for Keys {
    fn default() -> Self {
        let range = KeyRange { earliest: Timestamp(u64::MAX), latest: Timestamp(0), has_names: false };
        Self { range, fingerprints: Vec::new() }
    }
}

impl Keys {
    pub fn add(&mut self, step: &Step) {
        let (Self { range, fingerprints }, mut scratch) = (self, Vec::new());
        for Glance { scope, id, is_named, .. } in step.included() {
            let time = id.time();
            (range.earliest, range.latest) = (range.earliest.min(time), range.latest.max(time));
            range.has_names |= is_named;
            fingerprints.push(fingerprint(scope, id, &mut scratch));
        }
    }
}

fn look_in(
    cursor: &mut Cursor,
    entry: IndexEntry,
    scope: Scope,
    id: SubmissionId,
) -> Result<Option<Height>, ReadError> {
    let stored = cursor.stored(entry)?;
    if !stored.fingerprints.contains(&fingerprint(scope, id, &mut Vec::new())) {
        return Ok(None);
    }
    let commit = cursor.read(|reader| reader.commit(stored))?;
    let mut in_scope = commit.steps.iter().flat_map(included).filter(|(glance, _)| glance.scope == scope);
    Ok(in_scope.find_map(|(glance, height)| (glance.id == id).then_some(height)))
}

impl History {
    /// The commits that hold any of the blocks at `heights`, less those without names. After an error it goes on
    /// with a later commit.
    pub fn commits_with_names(
        &self,
        heights: Range<Height>,
    ) -> impl Iterator<Item = Result<Commit, ReadError>> + use<> {
        let mut cursor = Some(Cursor::seek(self, |reach| reach.height >= heights.start));
        std::iter::from_fn(move || {
            loop {
                let Ok(open) = cursor.as_mut()? else { return cursor.take()?.err().map(Err) };
                let entry = match open.next_held().transpose()? {
                    Ok((entry, _)) => entry,
                    Err(error) => return Some(Err(error)),
                };
                let read = || open.stored(entry).and_then(|stored| open.read(|reader| reader.commit(stored)));
                let commit = entry.keys.has_names.then(read);
                cursor.take_if(|_| entry.reach.height.next() >= heights.end);
                if commit.is_some() {
                    return commit;
                }
            }
        })
    }

    pub fn find(&self, scope: Scope, id: SubmissionId) -> Result<Search, ReadError> {
        let time = id.time();
        let has_opened = |reach: &Reach| reach.height > Height(0) && reach.time + ID_EARLY_MAX >= time;
        let (mut cursor, mut incomplete) = (Cursor::seek(self, has_opened)?, false);
        while let Some((entry, skipped)) = cursor.next_held()? {
            incomplete |= skipped;
            if (entry.keys.earliest..=entry.keys.latest).contains(&time)
                && let Some(height) = look_in(&mut cursor, entry, scope, id)?
            {
                return Ok(Search::Found(height));
            }
            if entry.reach.time > time + ID_LATE_MAX {
                return Ok(if incomplete { Search::Unsure } else { Search::Absent });
            }
        }
        Ok(Search::Unsure)
    }
}
