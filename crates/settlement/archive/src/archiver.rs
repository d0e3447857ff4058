//! Copies a replica's history into the archive. It keeps nothing between rounds that a kill could lose: each begins with
//! a look at the index.

use std::path::PathBuf;
use std::time::Duration;

use switchyard_replica::Reader;
use switchyard_store::{ReadError, StoreError};
use switchyard_types::*;

use crate::format::*;
use crate::{Archive, ArchiveError, Store, in_order, snapshot};

const UPLOADS_AT_ONCE: usize = 3;
/// A snapshot is added once the commits since the last take this many times its size.
const SNAPSHOT_SPACING: u64 = 4;
/// An archiver leaves the work to another that has kept within this much block time of it.
const RIVAL_LAG_MAX: Duration = Duration::from_secs(30);
/// Sources are asked for history by its time, so an archiver asks from this long before the archive's end.
const OVERLAP: Duration = Duration::from_secs(60);

pub struct Archiver {
    store: Store,
    reader: Reader,
    origin: Header,
    /// The replica's, as of the last round.
    epochs: EpochChain,
    /// The genesis in the form that lists the accounts.
    genesis_file: PathBuf,
    /// How many entries the index had when the last round ended.
    entries: Option<u64>,
}

/// What the observer knows of its own chain.
pub struct Standing {
    /// A live quorum has just proved that it stands.
    pub is_proved: bool,
    /// That of its newest recovery.
    pub decision: Option<Approved<Decision>>,
}

/// Why a round ends early.
enum Stop {
    /// Another archiver has taken the next number, or the caller has had enough.
    Yield,
    Failed(ArchiveError),
}

impl From<ArchiveError> for Stop {
    fn from(error: ArchiveError) -> Self {
        Self::Failed(error)
    }
}

type Commits = Box<dyn Iterator<Item = Commit>>;

impl Archiver {
    pub fn new(store: Store, reader: Reader, genesis: &Genesis, genesis_file: PathBuf) -> Self {
        Self {
            store,
            reader,
            origin: genesis.header(),
            epochs: EpochChain::new(genesis),
            genesis_file,
            entries: None,
        }
    }

    /// Adds what the replica has beyond the `archive`, for as long as the caller `goes_on`.
    pub fn round(
        &mut self,
        archive: Option<&Archive>,
        standing: Standing,
        goes_on: impl Fn() -> bool,
    ) -> Result<(), ArchiveError> {
        if self.entries.is_none() {
            self.store.require_conditional_writes()?;
        }
        let entries = archive.map_or(0, |archive| archive.head.number + 1);
        let has_rival = self.entries.replace(entries).is_some_and(|before| before < entries);
        let is_near =
            |archive: &Archive| self.reader.history().tip().time - archive.tip().time < RIVAL_LAG_MAX;
        if has_rival && archive.is_some_and(is_near) {
            return Ok(());
        }
        match self.extend(archive, standing, goes_on) {
            Err(Stop::Failed(error)) => Err(error),
            _ => Ok(()),
        }
    }

    fn extend(
        &mut self,
        archive: Option<&Archive>,
        standing: Standing,
        goes_on: impl Fn() -> bool,
    ) -> Result<(), Stop> {
        // In this order, the handoffs reach as far as the end.
        let (end, handoffs) = (self.reader.history().end(), self.reader.history().handoffs());
        self.epochs = self.epochs.branch(&handoffs).map_err(|error| ArchiveError::Disk(error.into()))?;
        let (mut last, given_up) = match archive {
            Some(archive) => self.settle_recoveries(archive, standing.is_proved)?,
            None => (None, Vec::new()),
        };
        let mut snapshots = Ok(());
        if let Some((commits, mut resumes_at)) = self.commits_after(last.as_ref())? {
            let lineage = Lineage { handoffs, decision: standing.decision };
            let handoffs =
                self.store.write(&format!("handoffs/{:010}", lineage.handoffs.epoch().0), &lineage)?;
            let genesis = archive.map_or_else(|| self.write_genesis(), |its| Ok(its.head.genesis.clone()))?;
            let is_within = move |commit: &Commit| {
                (commit.epoch, commit.steps[0].proposal.sequence) <= (end.epoch, end.sequence)
            };
            let newest = last.as_ref().map_or(&self.origin, |entry| &entry.end.header).clone();
            let (store, ranges) = (self.store.clone(), into_ranges(commits.take_while(is_within), newest));
            let upload = |(stem, commits, end): (String, _, _)| {
                store.write(&stem, &commits).map(|object| (object, end))
            };
            in_order(ranges, UPLOADS_AT_ONCE, upload, |uploaded| {
                let (object, end) = uploaded?;
                let (snapshot, bytes) =
                    last.take().map(|its| (its.snapshot, its.bytes_since_snapshot)).unwrap_or_default();
                let entry = self.append(IndexEntry {
                    network: *self.epochs.network(),
                    number: 0,
                    genesis: genesis.clone(),
                    handoffs: handoffs.clone(),
                    bytes_since_snapshot: resumes_at.map_or(bytes.saturating_add(object.bytes), |_| u64::MAX),
                    commits: Some(object),
                    resumes_at: resumes_at.take(),
                    end,
                    snapshot,
                    given_up: given_up.clone(),
                })?;
                // Pruning waits for the commits, so a snapshot that fails does not hold them up.
                let entry = last.insert(entry);
                if snapshots.is_ok() {
                    snapshots = self.add_snapshot(entry);
                }
                if goes_on() { Ok(()) } else { Err(Stop::Yield) }
            })?;
        } else if let Some(last) = last.as_mut().filter(|last| last.given_up == given_up) {
            snapshots = self.add_snapshot(last);
        }
        snapshots
    }

    /// Gives `entry` the next number.
    fn append(&mut self, entry: IndexEntry) -> Result<IndexEntry, Stop> {
        let entry = IndexEntry { number: self.entries.expect("the round has counted them"), ..entry };
        if !self.store.append(&entry)? {
            return Err(Stop::Yield);
        }
        self.entries = Some(entry.number + 1);
        Ok(entry)
    }

    /// The last entry that is of the replica's chain, and all those that are not.
    fn settle_recoveries(
        &self,
        archive: &Archive,
        is_proved: bool,
    ) -> Result<(Option<IndexEntry>, Vec<GivenUp>), Stop> {
        let (own, head) = (&self.epochs, &archive.head);
        let is_outdated = archive.epochs.has_missed_a_recovery_of(own);
        // Between unrelated recoveries, only a live quorum can choose.
        if own.has_missed_a_recovery_of(&archive.epochs) && !(is_outdated && is_proved) {
            return Err(Stop::Yield);
        }
        let kept = if is_outdated { archive.last_kept_by(own)? } else { Some(head.clone()) };
        let first_entry = kept.as_ref().map_or(0, |kept| kept.number + 1);
        let lost = GivenUp { first_entry, last_entry: head.number, height: archive.tip().height };
        Ok((
            kept,
            head.given_up.iter().copied().chain((first_entry <= head.number).then_some(lost)).collect(),
        ))
    }

    /// The commits after the `last` entry, if there are any, and their first block if a gap comes before it. They end where
    /// the history cannot be read, which the next round then reports.
    fn commits_after(
        &self,
        last: Option<&IndexEntry>,
    ) -> Result<Option<(Commits, Option<Height>)>, ArchiveError> {
        let origin = || origin_of(&Epoch::after(&self.origin).expect("it names the first epoch"));
        let (history, place) = (self.reader.history(), last.map_or_else(origin, |entry| entry.end.place()));
        if history.end() <= place.0 {
            return Ok(None);
        }
        let mut commits = history.commits_after(place.0);
        let gap = history.gaps().into_iter().rfind(|gap| gap.end.point > place.0);
        let since =
            last.map_or(0, |entry| entry.end.header.time.0).saturating_sub(OVERLAP.as_micros() as u64);
        let (wanted_since, custody) = (gap.as_ref().map(|_| Timestamp(since)), self.reader.custody());
        custody.lock().wanted_since = wanted_since;
        match (commits.next().transpose(), gap) {
            (Ok(None), _) => Ok(None),
            (Ok(Some(first)), _) if begins_at(place, &first) => {
                Ok(Some((Box::new([first].into_iter().chain(commits.map_while(Result::ok))), None)))
            }
            (Ok(Some(_)), _) => {
                Err(ArchiveError::OtherChain(last.map_or(Height(0), |its| its.end.header.height)))
            }
            // A gap is for good, so every source must have said that it lacks those blocks.
            (Err(ReadError::Pruned { .. }), Some(gap)) if custody.lock().complete_since == wanted_since => {
                let mut commits = history.commits_from(gap.end.height.next());
                let Some(first) = commits.next().and_then(Result::ok) else { return Ok(None) };
                let resumes_at = first.headers().next().map(|header| header.height);
                tracing::warn!(
                    ?resumes_at,
                    "the archive gets a gap, since no source holds the blocks before"
                );
                Ok(Some((Box::new([first].into_iter().chain(commits.map_while(Result::ok))), resumes_at)))
            }
            (Err(error), _) => Err(error.into()),
        }
    }

    fn add_snapshot(&mut self, last: &mut IndexEntry) -> Result<(), Stop> {
        let after = last.snapshot.as_ref().map_or(Height(0), |its| its.height);
        let heights = self.reader.snapshot_heights().into_iter();
        let mut heights = heights.filter(|height| (after.next()..=last.end.header.height).contains(height));
        // Nothing after a gap can be executed without a snapshot, so there the oldest is best.
        let height = if last.bytes_since_snapshot == u64::MAX { heights.next() } else { heights.next_back() };
        let export =
            height.map(|height| self.reader.export(height)).transpose().map_err(ArchiveError::Disk)?;
        if let Some(export) =
            export.flatten().filter(|its| its.bytes * SNAPSHOT_SPACING <= last.bytes_since_snapshot)
        {
            let snapshot = Some(snapshot::write(&self.store, &self.reader, export, last.snapshot.as_ref())?);
            *last = self.append(IndexEntry {
                commits: None,
                resumes_at: None,
                snapshot,
                bytes_since_snapshot: 0,
                ..last.clone()
            })?;
        }
        Ok(())
    }

    fn write_genesis(&self) -> Result<Object, ArchiveError> {
        let failed = |cause| StoreError::Io { action: "read", path: self.genesis_file.clone(), cause };
        let text = std::fs::read(&self.genesis_file).map_err(failed)?;
        let write = |(number, part)| self.store.write(&format!("genesis/part-{number:04}"), &part);
        let parts: Result<Vec<_>, _> = text.chunks(OBJECT_BYTES_AMPLE).enumerate().map(write).collect();
        self.store.write("genesis/parts", &parts?)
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
        while bytes < OBJECT_BYTES_AMPLE
            && let Some(commit) = commits.next()
        {
            bytes += borsh::object_length(&commit).expect("counting cannot fail");
            newest = end.insert(End::after(Some(&newest), &commit)?).header.clone();
            range.push(commit);
        }
        let (first, last) =
            (range.iter().flat_map(Commit::headers).next().unwrap_or(&newest).height.0, newest.height.0);
        Some((format!("commits/{:06}/{first:012}-{last:012}", first / 1_000_000), range, end?))
    })
}
