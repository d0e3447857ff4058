//! Checks the parts of an archive that executing its blocks does not read.

use std::collections::{HashMap, HashSet};
use std::ops::RangeInclusive;
use std::time::Instant;

use parking_lot::Mutex;
use switchyard_replica::{NamePage, check_pieces};
use switchyard_types::{Digest, EpochChain, EpochNumber, Genesis, Height};

use crate::format::{GivenUp, INDEX, NAME_PAGES_PER_OBJECT, Object, SnapshotRef, Stamp, entry_name};
use crate::index::Index;
use crate::shelf::Label;
use crate::walk::Listed;
use crate::{Archive, ArchiveError};

/// So much of the names is read again before each pruning. All of them would be ever more work.
const REREAD_BYTES: u64 = 16 << 20;

/// When it meets an object of a snapshot again, it reads it only if the store lists it differently.
#[derive(Default)]
pub struct SnapshotChecker {
    snapshots: Mutex<HashMap<Object, Pieces>>,
    names: Mutex<HashMap<Object, (Instant, Stamp, Pages)>>,
}

/// What was found in the pieces with these stamps.
#[derive(Clone)]
struct Pieces {
    stamps: Vec<Stamp>,
    /// How many pages of names the state has, and the digest of the last.
    names: (u64, Digest),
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
        let objects = pieces.iter().map(|(_, object)| object).chain(&names);
        let mut stamps = archive.store.stamps(objects.clone())?;
        for (object, _) in objects.zip(&stamps).filter(|(object, stamp)| !object.fits(stamp)) {
            archive.store.read_sealed(object)?;
        }
        let name_stamps = stamps.split_off(pieces.len());
        let known = self.snapshots.lock().get(&snapshot.object).cloned();
        let (mut end, mut last) = match known.filter(|known| known.stamps == stamps) {
            Some(known) => known.names,
            None => check_pieces(genesis, archive.epochs(), &mut source)?,
        };
        self.snapshots.lock().insert(snapshot.object.clone(), Pieces { stamps, names: (end, last) });
        // The certified state holds the digest of the last page, and each page that of the one before.
        while end > 0 {
            let nth = (end - 1) / NAME_PAGES_PER_OBJECT;
            let object = names.get(nth as usize).ok_or_else(|| uncertified(&snapshot.object))?;
            let (pages, first) =
                (self.pages(archive, object, &name_stamps[nth as usize])?, nth * NAME_PAGES_PER_OBJECT);
            if (pages.count, pages.last) != (end - first, last) {
                return Err(uncertified(object));
            }
            (end, last) = (first, pages.before);
        }
        Ok(())
    }

    /// Has the names read again that were read longest ago, since a medium may decay without a trace in any list.
    pub(crate) fn forget_oldest_names(&self) {
        let (mut names, mut bytes) = (self.names.lock(), 0_u64);
        let mut by_age = Vec::from_iter(names.iter().map(|(object, (read, ..))| (*read, object.clone())));
        by_age.sort_by_key(|(read, _)| std::cmp::Reverse(*read));
        while let Some((_, object)) = by_age.pop().filter(|_| bytes < REREAD_BYTES) {
            bytes = bytes.saturating_add(object.bytes);
            names.remove(&object);
        }
    }

    fn pages(&self, archive: &Archive, object: &Object, stamp: &Stamp) -> Result<Pages, ArchiveError> {
        if let Some((.., pages)) = self.names.lock().get(object).filter(|(_, then, _)| then == stamp) {
            return Ok(*pages);
        }
        let all: Vec<NamePage> = archive.store.read(object)?;
        let is_linked = all.is_sorted_by(|page, next| page.digest() == next.before);
        let (first, last) =
            all.first().zip(all.last()).filter(|_| is_linked).ok_or_else(|| uncertified(object))?;
        let pages = Pages { count: all.len() as u64, before: first.before, last: last.digest() };
        self.names.lock().insert(object.clone(), (Instant::now(), stamp.clone(), pages));
        Ok(pages)
    }
}

impl Archive {
    /// Fails unless the entries for these `heights` are certified and in order, so that every search among them ends right.
    /// If the heights reach the tip, that includes every later entry. Returns the snapshots at those heights.
    pub fn check_index(&self, heights: RangeInclusive<Height>) -> Result<Vec<SnapshotRef>, ArchiveError> {
        let (first, last) = (*heights.start(), *heights.end());
        let Some(index) = self.canonical_index()? else { return Ok(Vec::new()) };
        let (mut reached, mut walk) =
            index.walk_from(first, |entry| first <= Height(1) || entry.end.header.height >= first)?;
        let (mut snapshots, mut lineages, mut newest) = (Vec::new(), HashSet::new(), None);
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
            if !follows || entry.genesis != index.head.genesis {
                return Err(ArchiveError::out_of_order(&name));
            }
            // The entries of a fill name no snapshot.
            let named = entry.snapshot.as_ref().map(|its| its.height);
            let goes_back = name.starts_with(INDEX) && named < std::mem::replace(&mut newest, named);
            if goes_back || named > Some(end.header.height) {
                return Err(ArchiveError::object(&name, "names a snapshot that cannot be the newest so far"));
            }
            if lineages.insert(entry.handoffs.clone()) {
                self.epochs_in(&entry.handoffs)?;
            }
            let snapshot = entry.snapshot.clone().filter(|its| heights.contains(&its.height));
            snapshots.extend(snapshot.filter(|its| snapshots.last() != Some(its)));
            // An execution passes over what overlaps a fill, and over what comes after the last block.
            let is_executed = start == reached && entry.resumes_at.is_none() && end.header != start.header;
            if let Some(object) = &entry.commits {
                let label = Label::of(object.name.clone()).filter(|label| label.last == end.header.height);
                let label =
                    label.ok_or_else(|| ArchiveError::object(&name, "lists an object of other blocks"))?;
                if !is_executed {
                    self.store
                        .read_sealed(object)
                        .and_then(|_| self.load(label))?
                        .flaw
                        .map_or(Ok(()), Err)?;
                }
            }
            reached = std::cmp::max_by_key(reached, end, |its| its.point());
        }
        // A snapshot is listed some time after its block.
        let [newest, _] = index.snapshots_around(last)?;
        snapshots.extend(newest.filter(|its| its.height >= first && snapshots.last() != Some(its)));
        Ok(snapshots)
    }

    /// The index without the entries at its end that a recovery has undone, if no archiver has marked those yet.
    fn canonical_index(&self) -> Result<Option<Index<'_>>, ArchiveError> {
        let index = self.index()?;
        let is_certified = index.head.end.check(&self.epochs_in(&index.head.handoffs)?);
        is_certified.map_err(|error| ArchiveError::unproved(&entry_name(index.head.number), error))?;
        index.up_to_rollback(&self.epochs)
    }

    /// The chains in it that recoveries have given up. Fails if the index claims that of others.
    pub fn given_up(&self) -> Result<Vec<GivenUp>, ArchiveError> {
        let Some(index) = self.canonical_index()? else { return Ok(Vec::new()) };
        let false_mark = || {
            ArchiveError::object(
                &entry_name(index.head.number),
                "marks entries that no recovery has given up",
            )
        };
        let mut proved = Vec::new();
        for mark in &index.given_up {
            let mut last = None;
            for number in mark.first_entry..=mark.last_entry {
                let entry = index.entry(number)?;
                // A later recovery may have returned to that chain, which has then been listed again.
                let is_canonical = entry.end.check(&self.epochs).is_ok();
                if is_canonical
                    && entry.end.place().0 > index.head.end.place().0
                    && number < index.head.number
                {
                    return Err(false_mark());
                }
                last = (!is_canonical).then_some(entry);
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
        self.store.epochs_in(lineage, &self.epochs.before(EpochNumber(1)))
    }
}
