//! Background work, in steps short enough that none holds up the mark.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use switchyard_store::{History, StoreError, Upkeep};
use switchyard_types::{ImportStep, Time, Timestamp, ValidatorSet};

use crate::archive::{Keeper, Repair};
use crate::delta::DeltaWriter;
use crate::download::{Download, DownloadInput, Reply, Requests};
use crate::import::Importer;
use crate::mend::{Anchorer, Mender, Scrub};
use crate::snapshot::{Catalog, Taker};
use crate::tenure::Tenure;
use crate::{AnyLedger, Settings};

pub(crate) const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// How far the mark file may lag behind the log.
const MARK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Chores {
    pub(crate) settings: Settings,
    pub(crate) history: History,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) upkeep: Upkeep,
    pub(crate) ledger: Arc<RwLock<AnyLedger>>,
    pub(crate) keeper: Keeper,
    pub(crate) importer: Importer,
    pub(crate) repair: Repair,
    pub(crate) taker: Taker,
    pub(crate) deltas: DeltaWriter,
    pub(crate) download: Download,
    pub(crate) mender: Mender,
    pub(crate) anchorer: Anchorer,
    pub(crate) scrub: Scrub,
    pub(crate) tenure: Tenure,
    pub(crate) mark_due: Time,
}

impl Chores {
    /// Returns when to run again.
    pub fn run(&mut self, now: Time) -> Result<Time, StoreError> {
        if now >= self.mark_due {
            self.mark_due = now + MARK_INTERVAL;
            self.upkeep.raise_mark()?;
            self.tenure.note(now, self.history.tip().height)?;
        }
        let wanted_since = self.catalog.custody.lock().wanted_since;
        let wants_more = self.settings.awaits_archive && self.mender.keep_unarchived(self.archived_until());
        if self.mender.want_since(wanted_since) || wants_more {
            self.anchorer.try_again();
        }
        if !self.mender.stands_still() {
            self.keep_up(now)?;
        }
        self.download.step(now)?;
        self.repair.step(now, self.history.oldest().0 <= 1, &mut self.download.requests)?;
        self.mender.step(now, &mut self.download.requests)?;
        if self.settings.awaits_archive {
            let complete_since = wanted_since.filter(|_| self.blocks_owed() == 0);
            let mut custody = self.catalog.custody.lock();
            (custody.complete_since, custody.past_mending) = (complete_since, self.mender.past_mending());
        }
        Ok(now + STEP_INTERVAL)
    }

    /// The archive is known to have the blocks up to this time. While it cannot be read, only the replica's own pruning shows
    /// that, and a snapshot from a peer shows nothing.
    fn archived_until(&self) -> Timestamp {
        let seen = self.catalog.custody.lock().archived_until;
        let oldest = self.catalog.listed.lock().first().copied();
        seen.or(oldest.filter(|its| !its.downloaded).map(|its| its.time)).unwrap_or(Timestamp(0))
    }

    /// The chores of a ledger that has reached the end of the log.
    fn keep_up(&mut self, now: Time) -> Result<(), StoreError> {
        self.upkeep.prepare_segment()?;
        self.keeper.step(&self.ledger)?;
        self.importer.step(now, &self.ledger)?;
        self.catalog.pins.lock().now = now;
        let settings = self.settings.for_state(self.ledger.read().size());
        let snapshot = self.taker.step(now, &settings, &self.ledger, &self.history, &self.keeper.archive)?;
        snapshot.inspect(|snapshot| tracing::debug!(height = %snapshot.height, "wrote a snapshot"));
        if snapshot.is_some() || self.catalog.custody.lock().read_back.0 > 0 {
            let retain = self.settings.retain.filter(|_| !self.importer.needs_blocks());
            let settings = Settings { retain, ..settings };
            if let Some(base) =
                self.catalog.revise(snapshot, self.history.oldest(), &settings, &self.tenure)?
            {
                self.upkeep.prune(base)?;
            }
        }
        self.upkeep.remove_pruned()?;
        self.deltas.step(&self.ledger)?;
        let newest = self.catalog.listed.lock().last().map(|newest| newest.height);
        self.deltas.remove_one_up_to(newest.unwrap_or_default())?;
        self.anchorer.step(now, &mut self.mender, &mut self.download.requests)?;
        self.scrub.step(now)
    }

    /// For a planned stop: writes the deltas that the executor has taken, and the names that they rest on.
    pub fn finish(&mut self) -> Result<(), StoreError> {
        if !self.mender.stands_still() {
            self.keeper.step(&self.ledger)?;
            while self.deltas.step(&self.ledger)? {}
        }
        Ok(())
    }

    /// Inputs may be dropped when too many wait.
    pub fn download(&mut self, now: Time, input: DownloadInput) -> Result<(), StoreError> {
        if let DownloadInput::Reseated(latest_committee) = &input {
            self.download.latest_committee = **latest_committee;
            self.mender.reseat(**latest_committee);
            self.repair.reseat(self.settings.me, **latest_committee);
        }
        if let DownloadInput::Behind = input {
            self.mender.rest(now);
        }
        if let DownloadInput::Reply { peer, bytes } = &input
            && self.mender.awaited().contains(*peer)
            && let Ok(Reply::History(page)) = borsh::from_slice(bytes)
        {
            self.mender.take(now, page)?;
            return self.mender.step(now, &mut self.download.requests);
        }
        if let DownloadInput::Reply { peer, bytes } = &input
            && self.mender.awaited().contains(*peer)
            && let Ok(Reply::Resumption(end)) = borsh::from_slice(bytes)
        {
            return self.mender.take_resumption(now, *peer, end.as_deref());
        }
        if let DownloadInput::Reply { peer, bytes } = &input
            && self.mender.awaited().contains(*peer)
            && let Ok(Reply::Edge(point, height)) = borsh::from_slice(bytes)
        {
            return self.mender.take_edge(now, point, height);
        }
        if let DownloadInput::Reply { peer, bytes } = &input
            && self.repair.awaited().contains(*peer)
            && let Ok(Reply::Names { number, bytes }) = borsh::from_slice(bytes)
        {
            self.repair.take(now, (*peer, number), bytes, &mut self.download.requests)?;
        }
        if let DownloadInput::Reply { peer, bytes } = &input
            && self.anchorer.awaited().contains(*peer)
        {
            match borsh::from_slice(bytes) {
                Ok(Reply::Anchor(anchor)) => {
                    return self.anchorer.take_anchor(now, *peer, anchor, &mut self.mender);
                }
                Ok(Reply::Piece { height, number, bytes }) => {
                    self.anchorer.take_piece(now, (*peer, height, number), bytes, &mut self.mender)?;
                    self.anchorer.step(now, &mut self.mender, &mut self.download.requests)?;
                }
                _ => {}
            }
        }
        self.download.take(now, input)
    }

    /// The peers that have been asked for names or for history, whose replies are wanted even if no snapshot is.
    pub fn awaited(&self) -> ValidatorSet {
        self.repair
            .awaited()
            .iter()
            .chain(self.mender.awaited().iter())
            .chain(self.anchorer.awaited().iter())
            .collect()
    }

    /// Whether the ledger still lacks the names from before the upgrade, and so refuses new ones.
    pub fn is_import_pending(&self) -> bool {
        self.ledger.read().live().is_ok_and(|ledger| ledger.import().is_some())
    }

    /// How many skipped blocks it has yet to fetch, or to find a snapshot before, as far as any peer may hold those.
    pub fn blocks_owed(&self) -> u64 {
        self.mender.blocks_owed() + self.anchorer.blocks_owed(&self.mender)
    }

    /// What to send after [`Self::run`] or [`Self::download`].
    pub fn take_frames(&mut self) -> Requests {
        std::mem::take(&mut self.download.requests)
    }

    /// What to give the engine as `Input::Import`, after [`Self::run`].
    pub fn take_import_step(&mut self) -> Option<ImportStep> {
        self.importer.outbox.take()
    }

    /// Whether a download has gained a piece since the last call. If so, give the engine `Input::Downloading`.
    pub fn take_progress(&mut self) -> bool {
        std::mem::take(&mut self.download.has_gained)
    }

    /// A peer's snapshot is on disk, or what the ledger lacked has been fetched. The driver must stop the engine and every
    /// part of this replica, open a new replica on the same disks, and build a new engine.
    pub fn must_reopen(&self) -> bool {
        self.download.is_installed()
            || self.mender.has_cleared_the_way()
            || self.keeper.archive.must_restart()
    }

    /// The pieces of a download, and of history, that wait to be checked.
    pub fn buffered_bytes(&self) -> usize {
        self.download.buffered_bytes() + self.mender.buffered_bytes()
    }
}
