//! Finding a submission. The index rules out nearly all commits by the times in their ids, and the
//! fingerprints beside a certificate rule out the rest, so that only the right one's batches are read.

use std::ops::Range;

use borsh::BorshSerialize;
use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{
    Block, Commit, Entry, Execution, Glance, Header, Height, Lookup, Scope, Step, SubmissionId, Timestamp,
};

use crate::cursor::Cursor;
use crate::format::{KeyRange, Reach};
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

/// The scope and id of each release, with the height of its block. Releases come after all of a step's submissions.
pub(crate) fn releases(step: &Step) -> impl Iterator<Item = ((Scope, SubmissionId), Height)> {
    let Execution { headers, releases, .. } = &*step.execution;
    let blocks = headers.iter().flat_map(|header| std::iter::repeat_n(header, header.entries as usize));
    releases.iter().rev().zip(blocks.rev()).filter_map(|(release, header)| {
        let content = release.submission(header.time, header.generation?).content;
        Some(((content.scope(), content.id), header.height))
    })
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
        let find =
            |step: &Step| included(step).find(|(its, _)| (its.scope, its.id) == (scope, id)).map(|its| its.1);
        self.search(id, Some(wanted), find)
    }

    /// The same for an entry that `account` has not signed first: the release of its hold, or a submission in which it has a
    /// later line or whose accept it pays. It also gives that entry's scope. No fingerprint stands for these.
    pub fn find_shared(&self, account: Scope, id: SubmissionId) -> Result<(Search, Scope), ReadError> {
        self.find_part(account, id, |entry| entry.gives_part_to(account))
    }

    /// As [`Self::find_shared`], but only if `account` has signed for a line.
    pub fn find_signed(&self, account: Scope, id: SubmissionId) -> Result<(Search, Scope), ReadError> {
        self.find_part(account, id, |entry| {
            entry.submission.content.action.actors().iter().any(|its| its.0 == account)
        })
    }

    fn find_part(
        &self,
        account: Scope,
        id: SubmissionId,
        fits: impl Fn(&Entry) -> bool,
    ) -> Result<(Search, Scope), ReadError> {
        let mut scope = account;
        let find = |step: &Step| {
            if !step.included().any(|glance| glance.id == id) {
                return releases(step).find(|(its, _)| *its == (account, id)).map(|its| its.1);
            }
            step.blocks().into_iter().find_map(|Block { header, entries }| {
                let found = entries.iter().find(|its| its.submission.content.id == id && fits(its))?;
                scope = found.submission.content.scope();
                Some(header.height)
            })
        };
        Ok((self.search(id, None, find)?, scope))
    }

    /// Whether it holds every block so far that could include `id`, whose window must still be open.
    pub fn holds_window_of(&self, id: SubmissionId) -> Result<bool, ReadError> {
        let mut cursor = self.window_of(id)?;
        match std::iter::from_fn(|| cursor.next().transpose()).find_map(Result::err) {
            Some(ReadError::Pruned { .. }) => Ok(false),
            Some(error) => Err(error),
            None => Ok(true),
        }
    }

    fn window_of(&self, id: SubmissionId) -> Result<Cursor, ReadError> {
        Cursor::seek(self, |reach: &Reach| reach.height > Height(0) && reach.time + ID_EARLY_MAX >= id.time())
    }

    fn search(
        &self,
        id: SubmissionId,
        fingerprint: Option<u32>,
        mut find: impl FnMut(&Step) -> Option<Height>,
    ) -> Result<Search, ReadError> {
        let time = id.time();
        let (mut cursor, mut incomplete, mut began) = (self.window_of(id)?, false, Timestamp(0));
        while let Some((entry, skipped)) = cursor.next_held()? {
            incomplete |= skipped;
            // The id of a release has the time of its block.
            let may_release =
                (std::mem::replace(&mut began, entry.reach.time)..=entry.reach.time).contains(&time);
            if ((entry.keys.earliest..=entry.keys.latest).contains(&time)
                || may_release && fingerprint.is_none())
                && let stored = cursor.stored(entry)?
                && fingerprint.is_none_or(|wanted| stored.fingerprints.contains(&wanted))
                && let commit = cursor.read(|reader| reader.commit(stored))?
                && let Some(height) = commit.steps.iter().find_map(&mut find)
            {
                return Ok(Search::Found(height));
            }
            if entry.reach.time > time + ID_LATE_MAX {
                return Ok(if incomplete { Search::Unsure } else { Search::Absent });
            }
        }
        // No commit holds block 0, whose time can end a window too.
        let tip = self.tip();
        Ok(if tip.height == Height(0) && tip.time > time + ID_LATE_MAX {
            Search::Absent
        } else {
            Search::Unsure
        })
    }
}
