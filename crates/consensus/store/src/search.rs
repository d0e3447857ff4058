//! Finding a submission. The index rules out nearly all commits by the times in their ids, and the
//! fingerprints beside a certificate rule out the rest, so that only the right one's batches are read.

use std::ops::Range;

use borsh::BorshSerialize;
use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::*;

use crate::cursor::Cursor;
use crate::format::{KeyRange, Reach, StoredCommit};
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

/// A submission of several lines has this fingerprint too, since it may act for several accounts.
fn shared_fingerprint(id: SubmissionId) -> u32 {
    crc32fast::hash(&id.0)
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
        for Glance { scope, id, is_named, weight, .. } in step.included() {
            let time = id.time();
            (range.earliest, range.latest) = (range.earliest.min(time), range.latest.max(time));
            range.has_names |= is_named;
            fingerprints.push(fingerprint(scope, id, &mut scratch));
            fingerprints.extend((weight > 1).then(|| shared_fingerprint(id)));
        }
    }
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
        let wanted = fingerprint(scope, id, &mut Vec::new());
        self.search(id, |stored| stored.fingerprints.contains(&wanted), |glance| glance.scope == scope)
    }

    /// The same for a submission in which `actor` has any of several lines. It also gives that submission's scope.
    pub fn find_shared(&self, actor: Scope, id: SubmissionId) -> Result<(Search, Scope), ReadError> {
        // The commits of versions 1 and 2, which name no generation, were stored without shared fingerprints.
        let may_hold = |stored: &StoredCommit| {
            stored.tip.header.generation.is_none() || stored.fingerprints.contains(&shared_fingerprint(id))
        };
        let mut scope = actor;
        let acts_in = |glance: &Glance| {
            scope = glance.scope;
            borsh::from_slice::<Submission>(glance.encoding)
                .is_ok_and(|found| found.content.lines().any(|line| Scope::Account(line.actor()) == actor))
        };
        Ok((self.search(id, may_hold, acts_in)?, scope))
    }

    fn search(
        &self,
        id: SubmissionId,
        may_hold: impl Fn(&StoredCommit) -> bool,
        mut is_wanted: impl FnMut(&Glance) -> bool,
    ) -> Result<Search, ReadError> {
        let time = id.time();
        let has_opened = |reach: &Reach| reach.height > Height(0) && reach.time + ID_EARLY_MAX >= time;
        let (mut cursor, mut incomplete) = (Cursor::seek(self, has_opened)?, false);
        while let Some((entry, skipped)) = cursor.next_held()? {
            incomplete |= skipped;
            if (entry.keys.earliest..=entry.keys.latest).contains(&time)
                && let stored = cursor.stored(entry)?
                && may_hold(&stored)
                && let commit = cursor.read(|reader| reader.commit(stored))?
                && let Some((_, height)) = commit
                    .steps
                    .iter()
                    .flat_map(included)
                    .find(|(glance, _)| glance.id == id && is_wanted(glance))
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
