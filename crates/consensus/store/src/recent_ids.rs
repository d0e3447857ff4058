//! The ids of the last minute's entries, whoever has signed them.
//!
//! The ledger knows an id only together with its first actor, and knows no release. This tells cheaply whether it is worth
//! [searching the blocks](History::find_shared) before an id is called pending. It is filled only when somebody asks.

use std::collections::VecDeque;

use switchyard_types::limits::{ID_EARLY_MAX, ID_LATE_MAX};
use switchyard_types::{Height, SubmissionId, Timestamp};

use crate::cursor::Cursor;
use crate::format::Reach;
use crate::search::releases;
use crate::{History, ReadError};

/// It takes four bytes for each entry.
#[derive(Default)]
pub struct RecentIds {
    commits: VecDeque<CommitIds>,
    /// The last block that has been read.
    height: Height,
    /// No block that was passed over, because it was not held, is dated later.
    unread: Option<Timestamp>,
}

struct CommitIds {
    /// That of its last block.
    time: Timestamp,
    earliest_id: Timestamp,
    /// Ascending.
    fingerprints: Box<[u32]>,
}

fn fingerprint(id: SubmissionId) -> u32 {
    crc32fast::hash(&id.0)
}

impl RecentIds {
    /// Reads the commits that have come since the last call.
    pub fn update(&mut self, history: &History) -> Result<(), ReadError> {
        let (tip, read) = (history.tip(), self.height);
        if tip.height <= read {
            return Ok(());
        }
        let is_recent = |time: Timestamp| time + ID_EARLY_MAX + ID_LATE_MAX >= tip.time;
        self.commits.retain(|commit| is_recent(commit.time));
        let mut cursor = Cursor::seek(history, |reach: &Reach| reach.height > read && is_recent(reach.time))?;
        while self.height < tip.height
            && let Some((entry, skipped)) = cursor.next_held()?
        {
            if skipped {
                self.unread = Some(cursor.start().time);
            }
            let stored = cursor.stored(entry)?;
            let commit = cursor.read(|reader| reader.commit(stored))?;
            let mut ids = Vec::new();
            for step in &commit.steps {
                ids.extend(
                    step.included().map(|glance| glance.id).chain(releases(step).map(|((_, id), _)| id)),
                );
            }
            if let Some(earliest_id) = ids.iter().map(|id| id.time()).min() {
                let mut fingerprints: Box<[_]> = ids.into_iter().map(fingerprint).collect();
                fingerprints.sort_unstable();
                self.commits.push_back(CommitIds { time: entry.reach.time, earliest_id, fingerprints });
            }
            self.height = entry.reach.height;
        }
        if self.height < tip.height {
            self.unread = Some(tip.time);
        }
        Ok(())
    }

    /// False if no entry up to the last update has this `id`, which must still be within its window.
    pub fn may_hold(&self, id: SubmissionId) -> bool {
        let (time, wanted) = (id.time(), fingerprint(id));
        let mut since = self.commits.iter().rev().take_while(|commit| commit.time + ID_EARLY_MAX >= time);
        self.unread.is_some_and(|unread| unread + ID_EARLY_MAX >= time)
            || since.any(|commit| {
                commit.earliest_id <= time && commit.fingerprints.binary_search(&wanted).is_ok()
            })
    }
}
