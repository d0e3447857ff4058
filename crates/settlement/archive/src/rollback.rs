//! What a recovery leaves of an index. The last canonical blocks may share an object with the first that it has undone.

use switchyard_types::{Commit, EpochChain};

use crate::error::unless_damaged;
use crate::format::{IndexEntry, SnapshotRef};
use crate::shelf::Label;
use crate::stitch::Seam;
use crate::upload::Run;
use crate::{Archive, ArchiveError};

/// The canonical commits of such an object, and the newest snapshot that does.
pub(crate) struct Remnant {
    pub run: Run,
    pub snapshot: Option<SnapshotRef>,
}

impl Archive {
    /// The last entry that is wholly of the chain with these `epochs`, and the canonical part of the next.
    pub(crate) fn part_from(
        &self,
        epochs: &EpochChain,
    ) -> Result<(Option<IndexEntry>, Option<Remnant>), ArchiveError> {
        let index = self.index()?;
        let (whole, mixed) = index.parting_from(epochs)?;
        let remnant = |mixed: IndexEntry| {
            let Some(label) = mixed.commits.and_then(|object| Label::of(object.name)) else {
                return Ok(None);
            };
            let canonical = self.judged_by(epochs).load(label)?.canonical;
            let commits = match mixed.resumes_at {
                None => Seam::at(&index.start_after(whole.as_ref())).join(&canonical, epochs),
                first => (canonical.first().and_then(|its| Some(its.headers().next()?.height)) == first)
                    .then_some(canonical),
            };
            let commits = commits.unwrap_or_default();
            let Some(last) = commits.iter().flat_map(Commit::headers).next_back() else { return Ok(None) };
            // A snapshot is listed some time after its block, so an undone entry may name a canonical one.
            let [snapshot, _] = index.snapshots_around(last.height)?;
            let run = Run { commits: Box::new(commits.into_iter()), resumes_at: mixed.resumes_at };
            Ok(Some(Remnant { run, snapshot }))
        };
        let remnant = unless_damaged(mixed.map_or(Ok(None), remnant))?.flatten();
        Ok((whole, remnant))
    }
}
