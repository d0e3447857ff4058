//! Takes commits from a replica's history, and writes them as objects.

use switchyard_store::{History, Point, ReadError};
use switchyard_types::{Commit, Header, Height};

use crate::format::{End, OBJECT_BYTES_AMPLE, Object, Start, begins_at, seal};
use crate::shelf::{Label, OBJECT_BLOCKS_AMPLE};
use crate::{ArchiveError, Store, in_order};

const PACKED_AT_ONCE: usize = 3;

/// Commits that follow each other. They end where the history cannot be read, which the next round then reports.
pub(crate) struct Run {
    pub commits: Box<dyn Iterator<Item = Commit>>,
    /// Their first block, if a gap comes before it.
    pub resumes_at: Option<Height>,
}

impl Run {
    /// The oldest that the `history` holds after `start`.
    pub fn after(history: &History, start: &Start) -> Result<Option<Self>, ArchiveError> {
        let mut commits = history.commits_after(start.point());
        match commits.next().transpose() {
            Ok(None) => Ok(None),
            Ok(Some(first)) if begins_at(start.place, &first) => Ok(Some(Self::of(first, commits, None))),
            Ok(Some(_)) => Err(ArchiveError::OtherChain(start.header.height)),
            Err(error) if is_hole(&error) => Self::beyond_hole(history, start.point()),
            Err(error) => Err(error.into()),
        }
    }

    /// Begins with the first commit after `point` that has a block and can be read whole.
    pub fn beyond_hole(history: &History, point: Point) -> Result<Option<Self>, ArchiveError> {
        for passage in history.passages_after(point) {
            let run = passage.and_then(|passage| {
                let Some(header) = passage.step.execution.headers.first() else { return Ok(None) };
                let mut commits = history.commits_from(header.height);
                let Some(first) = commits.next().transpose()? else { return Ok(None) };
                let resumes_at = first.headers().next().map(|its| its.height);
                Ok(Some(Self::of(first, commits, resumes_at)))
            });
            match run {
                Ok(None) => {}
                Err(error) if is_hole(&error) => {}
                run => return Ok(run?),
            }
        }
        Ok(None)
    }

    fn of(
        first: Commit,
        rest: impl Iterator<Item = Result<Commit, ReadError>> + 'static,
        resumes_at: Option<Height>,
    ) -> Self {
        Self { commits: Box::new([first].into_iter().chain(rest.map_while(Result::ok))), resumes_at }
    }
}

fn is_hole(error: &ReadError) -> bool {
    error.is_damage() || matches!(error, ReadError::Pruned { .. })
}

impl Store {
    /// Writes the `commits`, which come after the `newest` header, and gives each object to `list` with its end.
    pub(crate) fn upload<Error: From<ArchiveError>>(
        &self,
        commits: impl Iterator<Item = Commit>,
        newest: Header,
        mut list: impl FnMut(Object, End) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let pack = |(stem, commits, end): (String, _, _)| (stem, seal(&commits), end);
        // Readers find objects that are not listed yet, so none may appear before the one that it follows.
        in_order(into_ranges(commits, newest), PACKED_AT_ONCE, pack, |(stem, sealed, end)| {
            list(self.write_sealed(&stem, sealed)?, end)
        })
    }
}

/// Cuts `commits`, which follow the `newest` header, into objects. Each comes with the stem of its name, and its end.
fn into_ranges(
    commits: impl Iterator<Item = Commit>,
    mut newest: Header,
) -> impl Iterator<Item = (String, Vec<Commit>, End)> {
    let mut commits = commits.fuse();
    std::iter::from_fn(move || {
        let (mut range, mut bytes, mut end) = (Vec::new(), 0, None);
        let mut blocks = 0;
        while bytes < OBJECT_BYTES_AMPLE
            && blocks < OBJECT_BLOCKS_AMPLE
            && let Some(commit) = commits.next()
        {
            bytes += borsh::object_length(&commit).expect("counting cannot fail");
            newest = end.insert(End::after(Some(&newest), &commit)?).header.clone();
            blocks += commit.headers().count() as u64;
            range.push(commit);
        }
        let first = range.iter().flat_map(Commit::headers).next().unwrap_or(&newest).height;
        Some((Label::stem(first, newest.height), range, end?))
    })
}
