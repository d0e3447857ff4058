//! The executor's thread says where a delta ends, and that of the chores copies and writes it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use switchyard_ledger::{Changes, DeltaMaker};
use switchyard_store::{Disk, StoreError};
use switchyard_types::{Height, NetworkId};

use super::Span;
use crate::AnyLedger;
use crate::snapshot::{Manifest, SnapshotWriter};

const DRAFT: &str = "delta.draft";
/// A delta is written in about so many steps of the chores. It keeps what later blocks overwrite until then.
const STEPS: usize = 8;
/// More would keep the other chores waiting.
const PIECES_PER_STEP_MAX: usize = 128;
const PIECES_PER_STEP_MIN: usize = 8;
/// A stop saves even this part of the usual number of transfers. Fewer are replayed about as quickly.
const LAST_DELTA_PARTS: u64 = 10;

/// The deltas that have been taken, and how many of them are not on disk yet.
#[derive(Default)]
struct Queue {
    waiting: VecDeque<(DeltaMaker, Manifest)>,
    unwritten: usize,
}

/// The executor's half.
pub(crate) struct DeltaTrigger {
    every_transfers: u64,
    transfers_at_last: u64,
    /// None for a ledger of version 1 or 2, which has no deltas.
    changes: Option<Changes>,
    queue: Arc<Mutex<Queue>>,
}

impl DeltaTrigger {
    /// `ledger` is at a snapshot, a delta or the genesis, with so many `transfers` before it.
    pub fn new(every_transfers: u64, transfers: u64, ledger: &AnyLedger) -> Self {
        let changes = ledger.live().ok().filter(|_| every_transfers < u64::MAX).map(|its| its.changes());
        Self { every_transfers, transfers_at_last: transfers, changes, queue: Arc::default() }
    }

    /// Follows every commit.
    pub fn follow(&mut self, ledger: &RwLock<AnyLedger>) {
        match &mut self.changes {
            Some(changes) => changes.follow(),
            None if self.every_transfers == u64::MAX => {}
            None => self.changes = ledger.read().live().ok().map(|its| its.changes()),
        }
    }

    /// While the disk is slow, the changes go on adding up for one delta.
    pub fn is_due(&self, transfers: u64) -> bool {
        transfers - self.transfers_at_last >= self.every_transfers && self.queue.lock().unwritten == 0
    }

    pub fn is_due_at_stop(&self, transfers: u64) -> bool {
        transfers - self.transfers_at_last > self.every_transfers / LAST_DELTA_PARTS
    }

    /// The `manifest` is that of the ledger's certified block.
    pub fn take(&mut self, manifest: Manifest, ledger: &AnyLedger) {
        let (Some(changes), Ok(ledger)) = (&mut self.changes, ledger.live()) else { return };
        let maker = ledger.delta(changes);
        self.transfers_at_last = manifest.transfers;
        if maker.after < manifest.proof.header.height {
            let mut queue = self.queue.lock();
            queue.unwritten += 1;
            queue.waiting.push_back((maker, manifest));
        }
    }

    pub fn writer(&self, disk: Arc<dyn Disk>, network: NetworkId) -> Result<DeltaWriter, StoreError> {
        let mut stored = Span::list(&*disk)?;
        stored.sort_by_key(|span| span.last);
        Ok(DeltaWriter { queue: self.queue.clone(), disk, network, stored: stored.into(), job: None })
    }
}

/// The chores' half.
pub(crate) struct DeltaWriter {
    queue: Arc<Mutex<Queue>>,
    disk: Arc<dyn Disk>,
    network: NetworkId,
    /// Oldest first.
    stored: VecDeque<Span>,
    job: Option<Job>,
}

struct Job {
    maker: DeltaMaker,
    manifest: Manifest,
    writer: SnapshotWriter,
    pieces_per_step: usize,
    pieces_written: u32,
}

impl DeltaWriter {
    /// Writes a share of the oldest delta that waits. True if any is left to write.
    pub fn step(&mut self, ledger: &RwLock<AnyLedger>) -> Result<bool, StoreError> {
        if self.job.is_none() {
            let Some((maker, manifest)) = self.queue.lock().waiting.pop_front() else { return Ok(false) };
            let pieces_per_step =
                (maker.piece_count() / STEPS).clamp(PIECES_PER_STEP_MIN, PIECES_PER_STEP_MAX);
            let writer = SnapshotWriter::new(&self.disk, DRAFT, &self.network)?;
            self.job = Some(Job { maker, manifest, writer, pieces_per_step, pieces_written: 0 });
        }
        let mut job = self.job.take().expect("a job has just been begun");
        for _ in 0..job.pieces_per_step {
            let piece =
                job.maker.next_piece(&|read| read(ledger.read().live().expect("no upgrade is undone")));
            let Some(piece) = piece else { return self.finish(job) };
            job.writer.put(job.pieces_written, piece)?;
            job.pieces_written += 1;
        }
        self.job = Some(job);
        Ok(true)
    }

    fn finish(&mut self, Job { maker, manifest, writer, .. }: Job) -> Result<bool, StoreError> {
        let span = Span { after: maker.after, last: manifest.proof.header.height };
        writer.finish_as(&manifest, &span.file_name())?;
        self.stored.push_back(span);
        let mut queue = self.queue.lock();
        queue.unwritten -= 1;
        Ok(queue.unwritten > 0)
    }

    /// Removes one delta that the snapshot at this height has made needless.
    pub fn remove_one_up_to(&mut self, snapshot: Height) -> Result<(), StoreError> {
        let needless = self.stored.pop_front_if(|span| span.last <= snapshot);
        needless.map_or(Ok(()), |span| self.disk.remove(&span.file_name()))
    }
}
