//! Copies a replica's history into the archive. It keeps nothing between rounds that a kill could lose: each begins with
//! a look at the index.

use std::path::PathBuf;
use std::time::Duration;

use switchyard_replica::Reader;
use switchyard_store::{Point, StoreError};
use switchyard_types::{
    Approved, Commit, Decision, EpochChain, Genesis, Handoffs, Header, Height, Timestamp,
};

use crate::filler::Filler;
use crate::format::*;
use crate::rollback::Remnant;
use crate::upload::Run;
use crate::{Archive, ArchiveError, Store, snapshot};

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
    filler: Filler,
}

/// What the observer knows of its own chain.
pub struct ChainStatus {
    /// The chain as its sources have shown it.
    pub known: EpochChain,
    /// That of the `known` chain's newest recovery.
    pub known_decision: Option<Approved<Decision>>,
    /// A live quorum has just proved that the `known` chain is canonical.
    pub is_proved: bool,
    /// That of its newest recovery.
    pub decision: Option<Approved<Decision>>,
}

/// How the index stands to the replica's chain.
#[derive(Default)]
struct Settled {
    /// The last entry that is wholly of that chain.
    last: Option<IndexEntry>,
    remnant: Option<Remnant>,
    given_up: Vec<GivenUp>,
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

impl Archiver {
    pub fn new(store: Store, reader: Reader, genesis: &Genesis, genesis_file: PathBuf) -> Self {
        Self {
            store,
            reader,
            origin: genesis.header(),
            epochs: EpochChain::new(genesis),
            genesis_file,
            entries: None,
            filler: Filler::default(),
        }
    }

    /// Adds what the replica has beyond the `archive`, for as long as the caller `goes_on`, and some of what its gaps lack.
    pub fn round(
        &mut self,
        archive: Option<&Archive>,
        chain_status: ChainStatus,
        goes_on: impl Fn() -> bool,
    ) -> Result<(), ArchiveError> {
        if self.entries.is_none() {
            self.store.require_conditional_writes()?;
        }
        let entries = archive.map_or(Ok(0), |archive| archive.index().map(|its| its.head.number + 1))?;
        let has_rival = self.entries.replace(entries).is_some_and(|before| before < entries);
        let is_near =
            |archive: &Archive| self.reader.history().tip().time - archive.tip().time < RIVAL_LAG_MAX;
        // In this order, the handoffs reach as far as the end.
        let (end, handoffs) = (self.reader.history().end(), self.reader.history().handoffs());
        let is_left_to_rival = has_rival && archive.is_some_and(is_near);
        self.epochs = self.epochs.branch(&handoffs).map_err(|error| ArchiveError::Disk(error.into()))?;
        // That recovery may have given up any of the replica's blocks, which either comes to it or halts.
        if self.epochs.has_missed_a_recovery_of(&chain_status.known) {
            let is_news =
                archive.is_some_and(|archive| archive.epochs.has_missed_a_recovery_of(&chain_status.known));
            return if is_news {
                self.store.note_recoveries(&chain_status.known, chain_status.known_decision)
            } else {
                Ok(())
            };
        }
        // An archive that exists goes on without a quorum, since it may be about to hold the last copy.
        if archive.is_none() && !chain_status.is_proved {
            return Err(ArchiveError::Unproved);
        }
        let extended = match (!is_left_to_rival)
            .then(|| self.extend(archive, (end, handoffs), chain_status, &goes_on))
        {
            Some(Err(Stop::Failed(error))) => Err(error),
            _ => Ok(()),
        };
        let is_of_own_chain = |Archive { epochs, .. }: &&Archive| {
            !epochs.has_missed_a_recovery_of(&self.epochs) && !self.epochs.has_missed_a_recovery_of(epochs)
        };
        let archive = archive.filter(is_of_own_chain).filter(|_| goes_on());
        extended.and(archive.map_or(Ok(()), |archive| self.filler.round(archive, self.reader.history())))
    }

    fn extend(
        &mut self,
        archive: Option<&Archive>,
        (end, handoffs): (Point, Handoffs),
        chain_status: ChainStatus,
        goes_on: impl Fn() -> bool,
    ) -> Result<(), Stop> {
        let Settled { mut last, remnant, given_up } = match archive {
            Some(archive) => self.settle_recoveries(archive, chain_status.is_proved)?,
            None => Settled::default(),
        };
        let mut snapshots = Ok(());
        let start = last.as_ref().map_or_else(|| Start::of_chain(&self.origin), |entry| entry.end.start());
        // Every machine may have pruned the remnant's blocks. The replica's own follow in the next round.
        let (run, rescued) = match remnant {
            Some(Remnant { run, snapshot }) => (Some(run), snapshot),
            None => (self.run_after(&start)?, None),
        };
        if let Some(Run { commits, mut resumes_at }) = run {
            let lineage = Lineage { handoffs, decision: chain_status.decision };
            let handoffs =
                self.store.write(&format!("{HANDOFFS}/{:010}", lineage.handoffs.epoch().0), &lineage)?;
            // Without a whole proof of the recovery, readers would believe the objects of the undone chain.
            if last.as_ref().is_none_or(|last| last.handoffs != handoffs) {
                self.store.note_recoveries(&self.epochs, lineage.decision)?;
            }
            let genesis =
                archive.map_or_else(|| self.write_genesis(), |its| Ok(its.index()?.head.genesis))?;
            let is_within = move |commit: &Commit| {
                (commit.epoch, commit.steps[0].proposal.sequence) <= (end.epoch, end.sequence)
            };
            self.store.clone().upload(commits.take_while(is_within), start.header, |object, end| {
                let (snapshot, bytes) =
                    last.take().map(|its| (its.snapshot, its.bytes_since_snapshot)).unwrap_or_default();
                let snapshot = rescued.clone().filter(|its| its.height <= end.header.height).or(snapshot);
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

    fn settle_recoveries(&self, archive: &Archive, is_proved: bool) -> Result<Settled, Stop> {
        let (own, index) = (&self.epochs, archive.index()?);
        let head = &index.head;
        let is_outdated = archive.epochs.has_missed_a_recovery_of(own);
        // Between unrelated recoveries, only a live quorum can choose.
        if own.has_missed_a_recovery_of(&archive.epochs) && !(is_outdated && is_proved) {
            return Err(Stop::Yield);
        }
        let (mut last, remnant) =
            if is_outdated { archive.part_from(own)? } else { (Some(head.clone()), None) };
        if let Some(last) = &mut last {
            last.snapshot = index.snapshot_as_of(last.clone(), last.end.header.height)?;
        }
        let first_entry = last.as_ref().map_or(0, |last| last.number + 1);
        let lost = GivenUp { first_entry, last_entry: head.number, height: archive.tip().height };
        let given_up = head.given_up.iter().copied().chain((first_entry <= head.number).then_some(lost));
        Ok(Settled { last, remnant, given_up: given_up.collect() })
    }

    fn run_after(&self, start: &Start) -> Result<Option<Run>, ArchiveError> {
        let (history, custody) = (self.reader.history(), self.reader.custody());
        if history.end() <= start.point() {
            return Ok(None);
        }
        let since = Timestamp(start.header.time.0.saturating_sub(OVERLAP.as_micros() as u64));
        let wanted_since = history.gaps().iter().any(|gap| gap.end.point > start.point()).then_some(since);
        custody.lock().wanted_since = wanted_since;
        // Only an archiver can fill a gap, so every source must have said that it lacks those blocks.
        let has_all = wanted_since.is_some() && custody.lock().complete_since == wanted_since;
        if let Some(Err(error)) = history.commits_after(start.point()).next() {
            let is_lost = if error.is_damage() { self.is_past_mending(start.point())? } else { has_all };
            is_lost.then_some(()).ok_or(error)?;
        }
        let run = Run::after(history, start)?;
        if let Some(resumes_at) = run.as_ref().and_then(|run| run.resumes_at) {
            tracing::warn!(%resumes_at, "the archive gets a gap, since no source holds the blocks before");
        }
        Ok(run)
    }

    /// Whether every source lacks the start of the damage that follows `point`, which may lie before that point.
    fn is_past_mending(&self, point: Point) -> Result<bool, ArchiveError> {
        let start = self.reader.custody().lock().past_mending.iter().copied().rfind(|its| *its <= point);
        let Some(start) = start else { return Ok(false) };
        let end = |point| Run::beyond_hole(self.reader.history(), point).map(|run| run?.resumes_at);
        Ok(start == point || end(start)? == end(point)?)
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
        self.store.write(GENESIS_PARTS, &parts?)
    }
}
