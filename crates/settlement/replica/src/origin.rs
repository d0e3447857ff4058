//! Chooses what a start replays from: the newest sound snapshot, or the genesis.

use switchyard_store::{Base, Disks, StoreError};
use switchyard_types::*;

use crate::AnyLedger;
use crate::archive::Archive;
use crate::snapshot::{Listed, Manifest, RecentTables, SnapshotFile};

pub(crate) struct Origin {
    pub base: Base,
    /// None for the genesis.
    pub snapshot: Option<(Manifest, AnyLedger)>,
    /// A newer snapshot lacks nothing but names: so many pages, of which the last has this digest.
    pub lacks_names: Option<(u64, Digest)>,
}

/// Why a snapshot is passed over. It holds no vote, so that costs only time.
#[derive(Debug, thiserror::Error)]
enum Flaw {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Unproved(#[from] ProofError),
    #[error("some of its names are lost")]
    LacksNames((u64, Digest)),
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
            match self.open(height) {
                Ok((_, manifest)) => listed.push(Listed::of(&manifest)),
                Err(error) => pass_over(height, error.into())?,
            }
        }
        Ok(listed)
    }

    pub fn choose(&self, listed: &[Listed], archive: &Archive) -> Result<Origin, StoreError> {
        let mut lacks_names = None;
        for &Listed { height, .. } in listed.iter().rev() {
            match self.load(height, archive) {
                Ok((base, manifest, ledger)) => {
                    return Ok(Origin { base, snapshot: Some((manifest, ledger)), lacks_names });
                }
                Err(flaw) => {
                    if let Flaw::LacksNames(pages) = flaw {
                        lacks_names = lacks_names.or(Some(pages));
                    }
                    pass_over(height, flaw)?;
                }
            }
        }
        Ok(Origin { base: Base::genesis(self.genesis), snapshot: None, lacks_names })
    }

    pub fn open(&self, height: Height) -> Result<(SnapshotFile, Manifest), StoreError> {
        let damaged = || StoreError::Damaged { file: SnapshotFile::name(height), offset: 0 };
        let file = SnapshotFile::open(&*self.disks.data, &self.network, height, &RecentTables::default())?
            .ok_or_else(damaged)?;
        let manifest = file.manifest()?;
        if manifest.proof.header.height == height { Ok((file, manifest)) } else { Err(damaged()) }
    }

    fn load(&self, height: Height, archive: &Archive) -> Result<(Base, Manifest, AnyLedger), Flaw> {
        let (file, manifest) = self.open(height)?;
        let (base, proof) = (manifest.base(self.genesis)?, &manifest.proof);
        if base.epochs.current().config.number != proof.point().epoch {
            return Err(ProofError::UnknownEpoch { epoch: proof.point().epoch }.into());
        }
        let ledger = AnyLedger::restore(self.genesis, &base.tip, self.protocols, |restorer| {
            loop {
                if let Some((pages, digest)) = restorer.closed_pages() {
                    return if archive.holds(pages, digest)? {
                        Ok(())
                    } else {
                        Err(Flaw::LacksNames((pages, digest)))
                    };
                }
                let number = restorer.next_piece();
                restorer.push(&file.piece(number)?).map_err(|_| file.bad_piece(number))?;
                if number == 0 {
                    restorer.push_all_loose(&|number| file.piece(number).ok());
                }
            }
        })?;
        Ok((base, manifest, ledger))
    }
}

/// An error that says nothing against the snapshot ends the start instead.
fn pass_over(height: Height, flaw: Flaw) -> Result<(), StoreError> {
    match flaw {
        Flaw::Store(error) if !error.is_damage() => return Err(error),
        flaw => tracing::warn!(%height, %flaw, "passing over a snapshot"),
    }
    Ok(())
}
