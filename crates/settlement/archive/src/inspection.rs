//! Checks the parts of an archive that executing its blocks does not read.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;

use parking_lot::Mutex;
use switchyard_replica::{NamePage, check_pieces};
use switchyard_types::*;

use crate::format::{GivenUp, Lineage, NAME_PAGES_PER_OBJECT, Object, SnapshotRef, entry_name};
use crate::walk::Listed;
use crate::{Archive, ArchiveError};

/// Reads each object of a snapshot once. When it meets the object again, it only checks that it is there at its full length.
#[derive(Default)]
pub struct SnapshotChecker {
    snapshots: Mutex<HashSet<Object>>,
    names: Mutex<HashMap<Object, Pages>>,
}

/// Pages of names that follow each other.
#[derive(Clone, Copy)]
struct Pages {
    count: u64,
    before: Digest,
    last: Digest,
}

fn uncertified(object: &Object) -> ArchiveError {
    ArchiveError::object(&object.name, "is not part of the certified state")
}

impl SnapshotChecker {
    /// Fails unless a ledger can be restored from the `snapshot`.
    pub fn check(
        &self,
        archive: &Archive,
        genesis: &Genesis,
        snapshot: &SnapshotRef,
    ) -> Result<(), ArchiveError> {
        let mut source = archive.snapshot(snapshot)?;
        let (pieces, names) = (&source.snapshot.pieces, source.snapshot.names.clone());
        for object in archive.store.lacking(pieces.iter().map(|(_, object)| object).chain(&names))? {
            archive.store.read_sealed(object)?;
        }
        if self.snapshots.lock().contains(&snapshot.object) {
            return Ok(());
        }
        let (mut end, mut last) = check_pieces(genesis, archive.epochs(), &mut source)?;
        // The certified state holds the digest of the last page, and each page that of the one before.
        while end > 0 {
            let nth = (end - 1) / NAME_PAGES_PER_OBJECT;
            let object = names.get(nth as usize).ok_or_else(|| uncertified(&snapshot.object))?;
            let (pages, first) = (self.pages(archive, object)?, nth * NAME_PAGES_PER_OBJECT);
            if (pages.count, pages.last) != (end - first, last) {
                return Err(uncertified(object));
            }
            (end, last) = (first, pages.before);
        }
        self.snapshots.lock().insert(snapshot.object.clone());
        Ok(())
    }

    fn pages(&self, archive: &Archive, object: &Object) -> Result<Pages, ArchiveError> {
        if let Some(pages) = self.names.lock().get(object) {
            return Ok(*pages);
        }
        let all: Vec<NamePage> = archive.store.read(object)?;
        let is_linked = all.is_sorted_by(|page, next| page.digest() == next.before);
        let (first, last) =
            all.first().zip(all.last()).filter(|_| is_linked).ok_or_else(|| uncertified(object))?;
        let pages = Pages { count: all.len() as u64, before: first.before, last: last.digest() };
        self.names.lock().insert(object.clone(), pages);
        Ok(pages)
    }
}

impl Archive {
    /// Fails unless the entries for these `heights` are certified and in order, so that every search among them ends right.
    /// If the heights reach the tip, that includes every later entry. Returns the snapshots at those heights.
    pub fn check_index(&self, heights: RangeInclusive<Height>) -> Result<Vec<SnapshotRef>, ArchiveError> {
        let (first, last) = (*heights.start(), *heights.end());
        let (mut reached, mut walk) =
            self.walk_from(first, |entry| first <= Height(1) || entry.end.header.height >= first)?;
        let (mut snapshots, mut lineages) = (Vec::new(), HashSet::new());
        while (reached.header.height < last || last == self.tip().height)
            && let Some(Listed { name, start, entry }) = walk.next()?
        {
            entry.end.check(&self.epochs).map_err(|error| ArchiveError::unproved(&name, error))?;
            let end = entry.end.start();
            let follows = match (&entry.commits, entry.resumes_at) {
                (None, resumes_at) => resumes_at.is_none() && end == start,
                (Some(_), resumes_at) => {
                    end.point() >= start.point() && resumes_at.is_none_or(|its| its > start.header.height)
                }
            };
            if !follows || entry.genesis != self.head.genesis {
                return Err(ArchiveError::out_of_order(&name));
            }
            if lineages.insert(entry.handoffs.clone()) {
                self.epochs_in(&entry.handoffs)?;
            }
            let snapshot = entry.snapshot.clone().filter(|its| heights.contains(&its.height));
            snapshots.extend(snapshot.filter(|its| snapshots.last() != Some(its)));
            // An execution passes over what overlaps a fill, and over what comes after the last block.
            let is_executed = start == reached && entry.resumes_at.is_none() && end.header != start.header;
            if let Some(range) = self.range_of(entry, &start).filter(|_| !is_executed) {
                range.prove(|_, _| {})?;
            }
            reached = std::cmp::max_by_key(reached, end, |its| its.point());
        }
        // A snapshot is listed some time after its block.
        let [newest, _] = self.snapshots_around(last)?;
        snapshots.extend(newest.filter(|its| its.height >= first && snapshots.last() != Some(its)));
        Ok(snapshots)
    }

    /// The chains in it that recoveries have given up. Fails if the index claims that of others.
    pub fn given_up(&self) -> Result<Vec<GivenUp>, ArchiveError> {
        let false_mark = || {
            ArchiveError::object(&entry_name(self.head.number), "marks entries that no recovery has given up")
        };
        let mut proved = Vec::new();
        for mark in &self.given_up {
            let mut last = None;
            for number in mark.first_entry..=mark.last_entry {
                let entry = self.entry(number)?;
                // A later recovery may have returned to that chain, which has then been listed again.
                let stands = entry.end.check(&self.epochs).is_ok();
                if stands && entry.end.place().0 > self.end() && number < self.head.number {
                    return Err(false_mark());
                }
                last = (!stands).then_some(entry);
            }
            let Some(last) = last else { continue };
            let its = self.epochs_in(&last.handoffs)?;
            let is_certified = last.end.check(&its).is_ok() && last.end.header.height == mark.height;
            if !is_certified || !its.has_missed_a_recovery_of(&self.epochs) {
                return Err(false_mark());
            }
            proved.push(*mark);
        }
        Ok(proved)
    }

    fn epochs_in(&self, lineage: &Object) -> Result<EpochChain, ArchiveError> {
        let Lineage { handoffs, .. } = self.store.read(lineage)?;
        let epochs = self.epochs.before(EpochNumber(1)).branch(&handoffs);
        epochs.map_err(|error| ArchiveError::unproved(&lineage.name, error))
    }
}
