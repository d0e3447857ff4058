//! What a recovery leaves of an archive. The last blocks that stand may share an object with the first that it has undone.

use switchyard_types::*;

use crate::error::unless_damaged;
use crate::format::{End, IndexEntry, point_of};
use crate::index::Boundary;
use crate::{Archive, ArchiveError};

/// The part of such an object that stands, and the entry as it would be had it ended there.
pub(crate) struct Remnant {
    pub entry: IndexEntry,
    pub commits: Vec<Commit>,
}

impl Archive {
    /// As much of it as is of the chain with these `epochs`.
    pub(crate) fn kept_by(&self, epochs: &EpochChain) -> Result<Option<Self>, ArchiveError> {
        let (whole, remnant) = self.part_from(epochs)?;
        let is_cut = self.is_cut || remnant.is_some();
        Ok(remnant.map(|its| its.entry).or(whole).map(|head| Self { head, is_cut, ..self.clone() }))
    }

    /// The last entry that is wholly of that chain, and what stands of the next.
    pub(crate) fn part_from(
        &self,
        epochs: &EpochChain,
    ) -> Result<(Option<IndexEntry>, Option<Remnant>), ArchiveError> {
        let boundary = self.search(|entry| entry.end.check(epochs).is_err())?;
        let remnant = unless_damaged(self.remnant(&boundary, epochs))?.flatten();
        Ok((boundary.0, remnant))
    }

    fn remnant(
        &self,
        (whole, mixed): &Boundary,
        epochs: &EpochChain,
    ) -> Result<Option<Remnant>, ArchiveError> {
        let Some(mixed @ IndexEntry { commits: Some(object), .. }) = mixed else { return Ok(None) };
        let commits: Vec<Commit> = self.store.read(object)?;
        let Some(end) = last_standing(&commits, mixed, epochs) else { return Ok(None) };
        // A snapshot is listed some time after its block, so an undone entry may name one that stands.
        let [snapshot, _] = self.snapshots_around(end.header.height)?;
        let head = IndexEntry { end, snapshot, ..mixed.clone() };
        let cut = Self { head: head.clone(), is_cut: true, epochs: epochs.clone(), ..self.clone() };
        let range = cut.range_of(head.clone(), &self.start_after(whole.as_ref())).expect("it has commits");
        range.prove(|_, _| {})?;
        Ok(Some(Remnant { entry: head, commits: range.commits()? }))
    }
}

/// A recovery may build on the rival of a certified block. So hashes must lead from this end to the block that it builds on.
fn last_standing(commits: &[Commit], entry: &IndexEntry, epochs: &EpochChain) -> Option<End> {
    let headers = Vec::from_iter(commits.iter().flat_map(Commit::headers));
    let is_base =
        |header: &Header| epochs.handoffs().recoveries().any(|its| its.header.parent == header.hash());
    let base = headers.iter().rfind(|header| is_base(header))?.height;
    headers.is_sorted_by(|parent, next| parent.hash() == next.parent).then_some(())?;
    let listed = commits.iter().filter(|commit| point_of(commit) <= entry.end.place().0);
    listed
        .filter_map(|commit| End::after(None, commit))
        .rfind(|end| end.header.height <= base && end.check(epochs).is_ok())
}
