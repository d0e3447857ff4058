//! Chooses what a start replays from: the newest sound snapshot or the genesis, with the deltas that follow it.

use switchyard_ledger::{DeltaBase, Ledger};
use switchyard_store::{Base, Disks, Point, StoreError};
use switchyard_types::{Account, Digest, FaultModel, Genesis, Handoffs, Height, NetworkId, ProofError, Tip};

use crate::AnyLedger;
use crate::archive::Archive;
use crate::delta::Deltas;
use crate::snapshot::{Listed, Manifest, RecentTables, SnapshotFile};

pub(crate) struct Origin {
    /// The snapshot or the genesis.
    pub anchor: Stop,
    /// Where the ledger is, if deltas have taken it further.
    pub advanced: Option<Stop>,
    pub ledger: AnyLedger,
    /// A newer snapshot lacks nothing but names: so many pages, of which the last has this digest.
    pub lacks_names: Option<(u64, Digest)>,
}

/// A certified block whose state the disk holds.
#[derive(Clone)]
pub(crate) struct Stop {
    pub base: Base,
    pub listed: Listed,
    pub handoffs: Handoffs,
}

impl Stop {
    pub fn of(manifest: Manifest, genesis: &Genesis) -> Result<Self, ProofError> {
        let (base, epoch) = (manifest.base(genesis)?, manifest.proof.point().epoch);
        if base.epochs.current().config.number != epoch {
            return Err(ProofError::UnknownEpoch { epoch });
        }
        Ok(Self { base, listed: Listed::of(&manifest), handoffs: manifest.handoffs })
    }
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

    /// It uses no delta that goes beyond `log_end`.
    pub fn choose<Accounts: Iterator<Item = Account>>(
        &self,
        listed: &[Listed],
        accounts: impl Fn() -> Accounts,
        log_end: Point,
        archive: &Archive,
    ) -> Result<Origin, StoreError> {
        let mut lacks_names = None;
        for &Listed { height, .. } in listed.iter().rev() {
            match self.load(height, log_end, archive) {
                Ok(origin) => return Ok(Origin { lacks_names, ..origin }),
                Err(flaw) => {
                    if let Flaw::LacksNames(pages) = flaw {
                        lacks_names = lacks_names.or(Some(pages));
                    }
                    pass_over(height, flaw)?;
                }
            }
        }
        let Self { genesis, protocols, .. } = *self;
        let anchor = Stop {
            base: Base::genesis(genesis),
            listed: Listed::genesis(genesis),
            handoffs: Handoffs::default(),
        };
        let apply = |deltas: Deltas| {
            deltas.apply(genesis, DeltaBase::Genesis(Ledger::new(genesis, accounts()).into()))
        };
        let (advanced, ledger) = Deltas::after(Height(0), log_end, self, archive)?.and_then(apply).unzip();
        let ledger = ledger.unwrap_or_else(|| AnyLedger::new(genesis, accounts(), protocols));
        Ok(Origin { anchor, advanced, ledger, lacks_names })
    }

    pub fn open(&self, height: Height) -> Result<(SnapshotFile, Manifest), StoreError> {
        let damaged = || StoreError::Damaged { file: SnapshotFile::name(height), offset: 0 };
        let file = SnapshotFile::open(&*self.disks.data, &self.network, height, &RecentTables::default())?
            .ok_or_else(damaged)?;
        let manifest = file.manifest()?;
        if manifest.proof.header.height == height { Ok((file, manifest)) } else { Err(damaged()) }
    }

    fn load(&self, height: Height, log_end: Point, archive: &Archive) -> Result<Origin, Flaw> {
        let (file, manifest) = self.open(height)?;
        let anchor = Stop::of(manifest, self.genesis)?;
        let apply = |deltas: Deltas| {
            deltas.apply(self.genesis, DeltaBase::Snapshot(&|number| file.piece(number).ok()))
        };
        let (advanced, ledger) = Deltas::after(height, log_end, self, archive)?.and_then(apply).unzip();
        let ledger = ledger.map_or_else(|| self.restore(&file, &anchor.base.tip, archive), Ok)?;
        Ok(Origin { anchor, advanced, ledger, lacks_names: None })
    }

    fn restore(&self, file: &SnapshotFile, tip: &Tip, archive: &Archive) -> Result<AnyLedger, Flaw> {
        AnyLedger::restore(self.genesis, tip, self.protocols, |restorer| {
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
        })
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
