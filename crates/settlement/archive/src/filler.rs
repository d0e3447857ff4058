//! Finds the archive's gaps, and fills them with what a replica holds.

use std::time::{Duration, Instant};

use switchyard_store::History;
use switchyard_types::{Commit, Height, encode};

use crate::format::{IndexEntry, Start, fill_folder, point_of};
use crate::index::Index;
use crate::upload::Run;
use crate::{Archive, ArchiveError};

/// New blocks wait while a round looks for gaps, and again while it fills them. So it begins nothing more after this long.
const TURN: Duration = Duration::from_secs(2);

/// All that it knows can be read again from the archive.
#[derive(Default)]
pub(crate) struct Filler {
    /// The newest entry at its last round.
    head: Option<IndexEntry>,
    /// The entries that it has yet to look at, oldest first, each span with a height that none of them exceeds.
    unread: Vec<(std::ops::Range<u64>, Height)>,
    gaps: Vec<Gap>,
}

struct Gap {
    folder: String,
    resumes_at: Height,
    /// How many entries its fill has, and where they end.
    entries: u64,
    start: Start,
    /// Where the replica's own blocks began in the last round, if that was after `start`.
    held_from: Option<Height>,
}

impl Filler {
    /// The `history` must be of the archive's chain.
    pub fn round(&mut self, archive: &Archive, history: &History) -> Result<(), ArchiveError> {
        let pruned = history.gaps().into_iter().rfind(|gap| gap.start.height == Height(0));
        let pruned = pruned.map_or(Height(0), |gap| gap.end.height);
        let mut outcome = self.survey(&archive.index()?, pruned);
        let (deadline, mut next) = (Instant::now() + TURN, 0);
        while let Some(gap) = self.gaps.get_mut(next) {
            next += 1;
            if gap.resumes_at <= pruned {
                continue;
            }
            let entries = archive.store.entries_in(&gap.folder)?;
            if entries < gap.entries {
                *self = Self::default();
                break;
            }
            let mut inner = Vec::new();
            let followed = gap.follow(archive, entries, &mut inner);
            outcome = outcome.and(followed.and_then(|()| gap.fill(archive, history, deadline)));
            self.gaps.extend(inner);
        }
        outcome
    }

    /// Reads the index backwards, as far as the blocks that the replica has not `pruned`.
    fn survey(&mut self, index: &Index, pruned: Height) -> Result<(), ArchiveError> {
        let head = &index.head;
        if let Some(old) = &self.head
            && (old.number > head.number
                || old.given_up != head.given_up
                || encode(&index.entry(old.number)?) != encode(old))
        {
            *self = Self::default();
        }
        let known = self.head.replace(head.clone()).map_or(0, |old| old.number + 1);
        self.unread.push((known..head.number + 1, Height(u64::MAX)));
        let deadline = Instant::now() + TURN;
        while let Some((numbers, height)) = self.unread.last_mut()
            && *height > pruned
            && Instant::now() < deadline
        {
            let Some(number) = index.last_canonical(numbers.clone()) else {
                self.unread.pop();
                continue;
            };
            let look = index.entry(number).and_then(|entry| {
                if entry.resumes_at.is_some() {
                    let before = index.last_canonical(0..number);
                    let start = index.start_after(before.map(|its| index.entry(its)).transpose()?.as_ref());
                    self.gaps.extend(Gap::between(start, &entry));
                }
                Ok(entry.end.header.height)
            });
            match look {
                Ok(reached) => *height = reached,
                // Whoever needs that entry names it. It must not hide the gaps before it.
                Err(ArchiveError::Object { .. }) => {}
                Err(error) => return Err(error),
            }
            numbers.end = number;
        }
        Ok(())
    }
}

impl Gap {
    fn between(start: Start, entry: &IndexEntry) -> Option<Self> {
        let resumes_at = entry.resumes_at?;
        let folder = fill_folder(&start, resumes_at, &entry.end);
        Some(Self { folder, resumes_at, entries: 0, start, held_from: None })
    }

    /// Reads on until it has seen so many `entries`, and notes the `inner` gaps that they leave.
    fn follow(&mut self, archive: &Archive, entries: u64, inner: &mut Vec<Self>) -> Result<(), ArchiveError> {
        while self.entries < entries {
            let entry = archive.store.entry_in(&self.folder, archive.epochs.network(), self.entries)?;
            inner.extend(Self::between(std::mem::replace(&mut self.start, entry.end.start()), &entry));
            self.entries += 1;
        }
        Ok(())
    }

    /// Proposals without blocks may come before the block at which the archive resumes, so a whole fill has that block too.
    fn fill(&mut self, archive: &Archive, history: &History, deadline: Instant) -> Result<(), ArchiveError> {
        let mut reached = self.start.header.height;
        if reached >= self.resumes_at || history.end() <= self.start.point() {
            return Ok(());
        }
        let Some(Run { commits, mut resumes_at }) = Run::after(history, &self.start)? else { return Ok(()) };
        // A replica that is still fetching older blocks would leave one more gap in each round.
        let is_steady = std::mem::replace(&mut self.held_from, resumes_at) == resumes_at;
        if resumes_at.is_some_and(|first| first >= self.resumes_at || !is_steady) {
            return Ok(());
        }
        let mut is_first = true;
        let is_wanted = |commit: &Commit| {
            let end = point_of(commit);
            let is_lacking = reached < self.resumes_at;
            reached = commit.headers().next_back().map_or(reached, |newest| newest.height);
            is_lacking && end <= archive.end() && (std::mem::take(&mut is_first) || Instant::now() < deadline)
        };
        let mut number = self.entries;
        let listed =
            archive.store.upload(commits.take_while(is_wanted), self.start.header.clone(), |object, end| {
                let entry = IndexEntry {
                    number,
                    commits: Some(object),
                    resumes_at: resumes_at.take(),
                    end,
                    snapshot: None,
                    bytes_since_snapshot: 0,
                    given_up: Vec::new(),
                    ..archive.index()?.head
                };
                number += 1;
                // If another archiver has taken the number, it stops without an error.
                archive.store.append_in(&self.folder, &entry)?.then_some(()).ok_or(None)
            });
        listed.err().flatten().map_or(Ok(()), Err)
    }
}
