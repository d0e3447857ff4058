//! When snapshots are taken, and how they are written without disturbing the commit path.
//!
//! Validators take turns in groups, by block time. Those outside the group whose turn it is make a quorum, and
//! those within it hold the same snapshot, so a download has many sources.

use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use switchyard_application::{Application, Snapshot, StateSize};
use switchyard_ledger::Shelf;
use switchyard_store::{History, StoreError};
use switchyard_types::{Commit, Handoffs, Time, Timestamp};

use super::{Catalog, Listed, Manifest, SnapshotWriter, TipProof, pack};
use crate::archive::Archive;
use crate::chores::STEP_INTERVAL;
use crate::{AnyLedger, Settings};

const GROUPS: u32 = 4;
/// More than a transfer takes in the log, with a signature of its own and its part of a busy block.
const TRANSFER_BYTES: u64 = 512;
/// An overdue snapshot is written this many times as fast, or frequent restarts could cut every one short.
const HASTE: u32 = 10;
const OVERDUE_TURNS: u64 = 2;
/// More would keep the other chores waiting.
const PIECES_PER_STEP_MAX: u32 = 1000;
/// A [`SnapshotThrottle`] lets the log grow by about so many segments while one snapshot is written.
const SEGMENTS_AHEAD_MAX: u64 = 8;
const DRAFT: &str = "snapshot.draft";

/// Passes a snapshot from the executor's thread to that of the chores, one at a time.
#[derive(Default)]
enum Baton {
    #[default]
    Free,
    /// It is overdue if it has displaced an earlier one, as in a replay after two were cut short.
    Taken {
        taken: Box<(Snapshot<AnyLedger>, Manifest)>,
        is_overdue: bool,
    },
    Writing {
        is_awaited: bool,
    },
}

/// Keeps a quick catch-up from filling the disk with blocks before a snapshot is written, behind which they could be pruned.
/// There would then be no room for that snapshot. A replica that does not prune is never held up.
#[derive(Clone)]
pub struct SnapshotThrottle {
    baton: Arc<Mutex<Baton>>,
    bytes_max: Option<u64>,
    /// It has none at first, since earlier processes may have outrun the snapshot of this one's replay.
    bytes_left: u64,
}

impl SnapshotThrottle {
    /// Whether `commit` may be stored now. If not, the snapshot is written as fast as it can be.
    pub fn admits(&mut self, commit: &Commit) -> bool {
        let Some(bytes_max) = self.bytes_max else { return true };
        match &mut *self.baton.lock() {
            Baton::Free => self.bytes_left = bytes_max,
            Baton::Taken { .. } if self.bytes_left == 0 => return false,
            Baton::Writing { is_awaited } if self.bytes_left == 0 => {
                *is_awaited = true;
                return false;
            }
            _ => {}
        }
        self.bytes_left = self.bytes_left.saturating_sub(bytes_of(commit));
        true
    }
}

/// The executor's half.
pub(crate) struct Trigger {
    settings: Settings,
    baton: Arc<Mutex<Baton>>,
    handoffs: Handoffs,
    /// That of the newest block.
    time: Timestamp,
    pub transfers: u64,
    transfers_at_last: u64,
    /// Restarts have cut two snapshots short, so the next does not wait for its turn.
    is_overdue: bool,
}

impl Trigger {
    /// At the `start` of a replay, which deltas may have taken beyond the `newest` snapshot or the genesis.
    pub fn new(
        settings: Settings,
        handoffs: Handoffs,
        newest: Listed,
        start: Listed,
        size: StateSize,
    ) -> Self {
        let Listed { time, transfers, .. } = start;
        let actual = settings.for_state(size);
        let is_overdue = turn_at(&actual, time) >= turn_at(&actual, newest.time) + OVERDUE_TURNS
            && transfers.saturating_sub(newest.transfers) / OVERDUE_TURNS >= actual.snapshot_every_transfers;
        let transfers_at_last = newest.transfers;
        Self { settings, baton: Arc::default(), handoffs, time, transfers, transfers_at_last, is_overdue }
    }

    /// That of the newest block that has been counted, which has this `proof`.
    pub fn manifest(&self, proof: TipProof) -> Manifest {
        Manifest { proof, handoffs: self.handoffs.clone(), transfers: self.transfers, downloaded: false }
    }

    /// Follows every commit, replayed or new, with the `size` of the state before it. True if a snapshot is due after this one.
    pub fn count(&mut self, commit: &Commit, size: StateSize) -> bool {
        self.handoffs.extend(commit.handoff());
        self.transfers += weight(commit);
        let Some(newest) = commit.headers().next_back() else { return false };
        let (settings, before) =
            (self.settings.for_state(size), std::mem::replace(&mut self.time, newest.time));
        (self.is_overdue || turn_at(&settings, newest.time) != turn_at(&settings, before))
            && self.transfers.saturating_sub(self.transfers_at_last) >= settings.snapshot_every_transfers
    }

    /// Does nothing while the last one is still being written.
    pub fn take(&mut self, commit: &Commit, ledger: &RwLock<AnyLedger>) {
        let mut baton = self.baton.lock();
        if !matches!(*baton, Baton::Writing { .. })
            && let Some(proof) = TipProof::of(commit)
            && let Some(snapshot) = ledger.read().snapshot()
        {
            let is_overdue = std::mem::take(&mut self.is_overdue) || !matches!(*baton, Baton::Free);
            *baton = Baton::Taken { taken: Box::new((snapshot, self.manifest(proof))), is_overdue };
            self.transfers_at_last = self.transfers;
        }
    }

    pub fn throttle(&self) -> SnapshotThrottle {
        let Settings { retain, segment_bytes, .. } = self.settings;
        let bytes_max = retain.map(|_| SEGMENTS_AHEAD_MAX * u64::from(segment_bytes));
        SnapshotThrottle { baton: self.baton.clone(), bytes_max, bytes_left: 0 }
    }

    pub fn taker(&self, catalog: Arc<Catalog>) -> Taker {
        Taker { baton: self.baton.clone(), catalog, job: None }
    }
}

/// Its transfers, or more if it takes more room on disk than they would. So junk and empty blocks lead to
/// snapshots too, and with them to pruning.
fn weight(commit: &Commit) -> u64 {
    commit
        .headers()
        .map(|header| u64::from(header.transfers))
        .sum::<u64>()
        .max(bytes_of(commit) / TRANSFER_BYTES)
}

fn bytes_of(commit: &Commit) -> u64 {
    borsh::object_length(commit).expect("counting cannot fail") as u64
}

fn turn_at(settings: &Settings, time: Timestamp) -> u64 {
    let offset = settings.snapshot_period / GROUPS * (u32::from(settings.me.0) % GROUPS);
    (time + offset).0 / (settings.snapshot_period.as_micros() as u64).max(1)
}

/// The chores' half.
pub(crate) struct Taker {
    baton: Arc<Mutex<Baton>>,
    catalog: Arc<Catalog>,
    job: Option<Job>,
}

struct Job {
    manifest: Manifest,
    snapshot: Snapshot<AnyLedger>,
    pieces_left: u32,
    haste: u32,
    last_step: Time,
    writer: SnapshotWriter,
}

impl Taker {
    /// Writes the share of the pieces that falls to the time since the last step, which a busy disk or ledger stretches. Returns
    /// a finished snapshot.
    pub fn step(
        &mut self,
        now: Time,
        settings: &Settings,
        ledger: &RwLock<AnyLedger>,
        history: &History,
        archive: &Archive,
    ) -> Result<Option<Listed>, StoreError> {
        let Some(job) = &mut self.job else { return self.begin(now).map(|()| None) };
        let span = settings.snapshot_period / GROUPS;
        let elapsed = STEP_INTERVAL.max(now - std::mem::replace(&mut job.last_step, now));
        let share = (f64::from(job.snapshot.piece_count) * elapsed.div_duration_f64(span)).ceil() as u32;
        let count = match *self.baton.lock() {
            Baton::Writing { is_awaited: true } => job.pieces_left,
            _ => job.pieces_left.min(share.clamp(1, job.snapshot.piece_count) * job.haste),
        };
        let count = count.min(PIECES_PER_STEP_MAX);
        let first = job.snapshot.piece_count - job.pieces_left;
        let pieces = std::iter::from_fn(|| job.snapshot.next_piece(&|read| read(&ledger.read())));
        for (number, piece) in (first..).zip(pieces.take(count as usize)) {
            job.writer.put(number, pack(&piece))?;
        }
        job.pieces_left -= count;
        // A crash must not leave a snapshot that the log or the names do not reach.
        let is_done = |job: &mut Job| {
            job.pieces_left == 0
                && history.durable() >= job.manifest.proof.point()
                && archive.pages() >= job.snapshot.closed_pages
        };
        let Some(Job { writer, manifest, .. }) = self.job.take_if(is_done) else { return Ok(None) };
        writer.finish(&manifest)?;
        *self.baton.lock() = Baton::Free;
        Ok(Some(Listed::of(&manifest)))
    }

    fn begin(&mut self, now: Time) -> Result<(), StoreError> {
        let mut baton = self.baton.lock();
        let Baton::Taken { taken, is_overdue } = std::mem::take(&mut *baton) else { return Ok(()) };
        *baton = Baton::Writing { is_awaited: false };
        drop(baton);
        let (snapshot, manifest) = *taken;
        let writer = SnapshotWriter::new(&self.catalog.disk, DRAFT, &self.catalog.network)?;
        let haste = if is_overdue { HASTE } else { 1 };
        self.job = Some(Job {
            manifest,
            pieces_left: snapshot.piece_count,
            snapshot,
            haste,
            last_step: now,
            writer,
        });
        Ok(())
    }
}
