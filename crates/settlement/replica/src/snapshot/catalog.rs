//! The snapshots that a validator holds, and which of them it keeps.

use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_store::{Disk, Point, StoreError};
use switchyard_types::{EpochNumber, Genesis, Header, Height, NetworkId, Sequence, Timestamp};

use super::{Manifest, Pins, RecentTables, SnapshotFile};
use crate::tenure::Tenure;
use crate::{Custody, Settings};

/// The newest may turn out damaged.
const NEWEST_KEPT: usize = 2;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Listed {
    pub height: Height,
    pub time: Timestamp,
    pub point: Point,
    pub transfers: u64,
    pub downloaded: bool,
    /// Its state is of version 1 or 2.
    pub is_before_upgrade: bool,
}

impl Listed {
    /// The genesis serves where a snapshot would.
    pub fn genesis(genesis: &Genesis) -> Self {
        Self {
            time: genesis.time,
            point: Point { epoch: EpochNumber(1), sequence: Sequence(0) },
            ..Self::default()
        }
    }

    pub fn of(manifest: &Manifest) -> Self {
        let Manifest { proof, transfers, downloaded, .. } = manifest;
        let Header { height, time, .. } = proof.header;
        let is_before_upgrade = proof.header.is_before_upgrade();
        Self {
            height,
            time,
            is_before_upgrade,
            point: proof.point(),
            transfers: *transfers,
            downloaded: *downloaded,
        }
    }
}

/// Takes the snapshots that are older than history need be out of `listed`, which is oldest first. Returns
/// them, and the one from which history is then kept.
pub(crate) fn take_expired(
    listed: &mut Vec<Listed>,
    settings: &Settings,
    tenure: &Tenure,
    custody: &mut Custody,
) -> (Vec<Listed>, Option<Listed>) {
    let now = listed.last().map(|newest| newest.time).unwrap_or_default();
    let is_past = |old: &Listed| {
        settings.retain.is_some_and(|retain| (now - old.time).min(tenure.age_of(old.height)) >= retain)
    };
    // Proposals without blocks may follow a snapshot's block, so the archive must have the next block too.
    let read_back = std::mem::take(&mut custody.read_back);
    let is_archived = |old: &Listed| !settings.awaits_archive || old.height < read_back;
    let older = &listed[..listed.len().saturating_sub(NEWEST_KEPT - 1)];
    let oldest = older.iter().rposition(|old| is_past(old) && is_archived(old));
    custody.pruned = oldest.map_or(custody.pruned, |oldest| older[oldest].height);
    let due = older.iter().filter(|old| is_past(old) && old.height > custody.pruned);
    custody.due = due.map(|old| old.height).collect();
    match oldest {
        Some(oldest) => (listed.drain(..oldest).collect(), Some(listed[0])),
        None => (Vec::new(), None),
    }
}

#[derive(Clone)]
pub(crate) struct Catalog {
    pub disk: Arc<dyn Disk>,
    pub network: NetworkId,
    /// Oldest first. Never held across I/O.
    pub listed: Arc<Mutex<Vec<Listed>>>,
    pub pins: Arc<Mutex<Pins>>,
    pub tables: Arc<RecentTables>,
    pub custody: Arc<Mutex<Custody>>,
}

impl Catalog {
    pub fn new(disk: Arc<dyn Disk>, genesis: &Genesis, listed: Vec<Listed>, settings: &Settings) -> Self {
        let pins = Pins::new([Listed::genesis(genesis)].iter().chain(&listed).copied(), settings);
        let (listed, pins) = (Arc::new(listed.into()), Arc::new(pins.into()));
        Self { disk, network: genesis.id(), listed, pins, tables: Arc::default(), custody: Arc::default() }
    }

    /// None if there is no sound snapshot at `height`. One that proves damaged is removed, and later reads
    /// start from the one before.
    pub fn read<T>(
        &self,
        height: Height,
        read: impl FnOnce(SnapshotFile) -> Result<T, StoreError>,
    ) -> Result<Option<T>, StoreError> {
        let file = SnapshotFile::open(&*self.disk, &self.network, height, &self.tables);
        match file.and_then(|file| file.map(read).transpose()) {
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "removing a damaged snapshot");
                self.remove(height).map(|()| None)
            }
            result => result,
        }
    }

    pub fn remove(&self, height: Height) -> Result<(), StoreError> {
        self.listed.lock().retain(|listed| listed.height != height);
        self.disk.remove(&SnapshotFile::name(height))
    }

    pub fn newest_up_to(&self, height: Height) -> Option<Listed> {
        self.listed.lock().iter().rfind(|listed| listed.height <= height).copied()
    }

    /// Those that history follows without a break, if it is held from the block `oldest` on.
    pub fn followed_by(&self, oldest: Height) -> Vec<Listed> {
        self.listed.lock().iter().filter(|listed| listed.height.next() >= oldest).copied().collect()
    }

    /// Lists a snapshot that is not the newest.
    pub fn add_older(&self, older: Listed) {
        let mut listed = self.listed.lock();
        let place = listed.partition_point(|listed| listed.height < older.height);
        listed.insert(place, older);
    }

    /// Lists any `new` snapshot, and removes those that have become needless. History is unbroken from the
    /// block `held_from` on. Returns how far the log may be pruned.
    pub fn revise(
        &self,
        new: Option<Listed>,
        held_from: Height,
        settings: &Settings,
        tenure: &Tenure,
    ) -> Result<Option<Point>, StoreError> {
        let mut listed = self.listed.lock();
        listed.extend(new);
        let (_, oldest) = take_expired(&mut listed, settings, tenure, &mut self.custody.lock());
        if let Some(third) = listed.len().checked_sub(NEWEST_KEPT + 1).filter(|_| new.is_some()) {
            let Listed { height, transfers, downloaded, .. } = listed[third];
            let before = listed[..third].last().map_or(0, |before| before.transfers);
            let earlier = listed[..third].last().map(|before| before.height).unwrap_or_default();
            // The oldest of a pruned log, like a downloaded one, is the only anchor for what follows it.
            let is_anchor = downloaded
                || earlier.next() < held_from
                || oldest.is_some_and(|oldest| oldest.height == height);
            if !is_anchor && transfers.saturating_sub(before) < settings.kept_span() {
                listed.remove(third);
            }
        }
        let kept: Vec<_> = listed.iter().map(|listed| listed.height).collect();
        drop(listed);
        // Those that a start has passed over go too, now that there is a newer one.
        let is_needless = |height: &Height| Some(height) < kept.last() && kept.binary_search(height).is_err();
        let mut needless = SnapshotFile::list(&*self.disk)?.into_iter().filter(is_needless).collect();
        let mut pins = self.pins.lock();
        new.into_iter().for_each(|new| pins.add(new));
        pins.spare(&mut needless);
        let pinned = pins.blocks_from();
        drop(pins);
        needless.iter().try_for_each(|height| self.disk.remove(&SnapshotFile::name(*height)))?;
        Ok(oldest.map(|oldest| oldest.point.min(pinned.unwrap_or(oldest.point))))
    }
}
