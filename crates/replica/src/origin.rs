//! Chooses what a start replays from: the newest sound snapshot that the log runs through, or the genesis.

use switchyard_ledger::{Ledger, Restorer};
use switchyard_store::{Base, Disks, Scan, StoreError};
use switchyard_types::*;

use crate::archive::Archive;
use crate::snapshot::{Listed, Manifest, SnapshotFile};

pub(crate) struct Origin {
    pub scan: Scan,
    /// None for the genesis.
    pub snapshot: Option<(Manifest, Ledger)>,
}

pub(crate) struct Origins<'a> {
    pub disks: &'a Disks,
    pub genesis: &'a Genesis,
    pub network: NetworkId,
    pub protocols: &'a [(&'a str, FaultModel)],
}

impl Origins<'_> {
    /// The snapshots whose manifests are sound, oldest first.
    pub fn list(&self) -> Result<Vec<Listed>, StoreError> {
        let mut listed = Vec::new();
        for height in SnapshotFile::list(&*self.disks.data)? {
            listed.extend(unless_damaged(self.open(height))?.map(|(_, manifest)| Listed::of(&manifest)));
        }
        Ok(listed)
    }

    /// A log that ends short of a snapshot is caught up from its own end where it can be, which leaves no gap
    /// in the history.
    pub fn choose(&self, listed: &[Listed], archive: &Archive) -> Result<Origin, StoreError> {
        for (age, snapshot) in listed.iter().rev().enumerate() {
            let is_fit = |scan: &Scan| scan.holds_base() || (age == 0 && snapshot.downloaded);
            if let Some(origin) = unless_damaged(self.at(snapshot.height, archive, is_fit))? {
                return Ok(origin);
            }
        }
        let scan = Scan::new(self.disks, Base::genesis(self.genesis))?;
        for snapshot in listed.iter().rev().filter(|_| !scan.holds_base()) {
            if let Some(origin) = unless_damaged(self.at(snapshot.height, archive, |_| true))? {
                return Ok(origin);
            }
        }
        Ok(Origin { scan, snapshot: None })
    }

    fn open(&self, height: Height) -> Result<Option<(SnapshotFile, Manifest)>, StoreError> {
        let Some(file) = SnapshotFile::open(&*self.disks.data, &self.network, height)? else {
            return Ok(None);
        };
        let manifest = file.manifest()?;
        Ok((manifest.proof.header.height == height).then_some((file, manifest)))
    }

    fn at(
        &self,
        height: Height,
        archive: &Archive,
        is_fit: impl Fn(&Scan) -> bool,
    ) -> Result<Option<Origin>, StoreError> {
        let Some((file, manifest)) = self.open(height)? else { return Ok(None) };
        let scan = Scan::new(self.disks, manifest.base(self.genesis)?)?;
        if !is_fit(&scan) {
            return Ok(None);
        }
        let mut restorer = Restorer::new(self.genesis, &manifest.proof.tip(), self.protocols);
        while !restorer.is_complete() {
            let number = restorer.next_piece();
            restorer.push(&file.piece(number)?).map_err(|_| file.bad_piece(number))?;
        }
        if !restorer.name_pages().map_or(Ok(false), |(pages, digest)| archive.holds(pages, digest))? {
            tracing::warn!(%height, "passing over a snapshot, because some of its names are lost");
            return Ok(None);
        }
        let ledger = restorer.finish().expect("every piece is there");
        Ok(Some(Origin { scan, snapshot: Some((manifest, ledger)) }))
    }
}

/// A snapshot holds no vote, so losing one costs only time.
fn unless_damaged<T>(result: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    match result {
        Err(error @ StoreError::Damaged { .. }) => {
            tracing::warn!(%error, "passing over a snapshot");
            Ok(None)
        }
        other => other,
    }
}
