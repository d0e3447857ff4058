//! Snapshots outside a data folder: how an archive gets one, and how an observer or an audit takes it back.

use std::sync::Arc;

use parking_lot::Mutex;
use switchyard_application::Restore;
pub use switchyard_engine::wire::Offer;
pub use switchyard_ledger::NamePage;
use switchyard_ledger::Shelf;
use switchyard_store::{Base, Disks, Meter, StoreError};
use switchyard_types::{Digest, EpochChain, FaultModel, Genesis, Height, NetworkId, ProofError, encode};

use crate::archive::{Archive, Keeper};
use crate::download::Landing;
use crate::snapshot::{Manifest, SnapshotFile, SnapshotWriter, TipProof, unpack};
use crate::{AnyLedger, Reader, Settings};

const DRAFT: &str = "import.draft";

/// Nothing that it gives is trusted.
pub trait SnapshotSource {
    type Error: From<StoreError>;

    fn offer(&self) -> Offer;
    /// Packed. They are asked for in ascending order.
    fn piece(&mut self, number: u32) -> Result<Vec<u8>, Self::Error>;
    fn name_page(&mut self, number: u64) -> Result<NamePage, Self::Error>;
    /// The error for a part that is not of the certified state.
    fn refusal(&self, part: SnapshotPart) -> Self::Error;
}

#[derive(Debug)]
pub enum SnapshotPart {
    Offer(ProofError),
    Piece(u32),
    NamePage(u64),
}

/// One of a replica's own snapshots, which stays readable if the replica removes it meanwhile.
pub struct Export {
    pub offer: Offer,
    pub bytes: u64,
    file: SnapshotFile,
    checker: Box<dyn Restore>,
}

impl Export {
    /// The next piece, checked and packed.
    pub fn next_piece(&mut self) -> Result<Option<Vec<u8>>, StoreError> {
        if self.name_pages().is_some() {
            return Ok(None);
        }
        let number = self.checker.next_piece();
        let packed = self.file.packed_piece(number)?;
        let is_true = unpack(&packed).is_some_and(|piece| self.checker.push(&piece).is_ok());
        if is_true { Ok(Some(packed)) } else { Err(self.file.bad_piece(number)) }
    }

    /// How many pages of names it rests on. That is known once every piece has been taken.
    pub fn name_pages(&self) -> Option<u64> {
        self.checker.closed_pages().map(|(pages, _)| pages)
    }
}

impl Reader {
    /// The snapshots that the history follows without a break, oldest first.
    pub fn snapshot_heights(&self) -> Vec<Height> {
        self.catalog.followed_by(self.history.oldest()).iter().map(|listed| listed.height).collect()
    }

    pub fn export(&self, height: Height) -> Result<Option<Export>, StoreError> {
        self.catalog.read(height, |file| {
            let manifest = file.manifest()?;
            let checker = AnyLedger::piece_checker(&self.genesis, &manifest.proof.tip());
            Ok(Export { offer: manifest.offer(), bytes: file.bytes(), file, checker })
        })
    }

    /// None if it is damaged, and has yet to be mended.
    pub fn name_page(&self, number: u64) -> Option<NamePage> {
        self.archive.serve(number, &Meter::default())
    }

    /// Checks and stores a snapshot of the chain with these `epochs`, as a download would. No other part of this replica may
    /// have run, and the caller must then open a new one.
    pub fn install<S: SnapshotSource>(&self, epochs: &EpochChain, source: &mut S) -> Result<(), S::Error> {
        let (manifest, Base { epochs, tip }) = prove(&self.genesis, epochs, source)?;
        let writer = SnapshotWriter::new(&self.catalog.disk, DRAFT, &self.catalog.network)?;
        let checker = AnyLedger::piece_checker(&self.genesis, &tip);
        let mut landing = Landing::new(tip.header.height, checker, writer, self.archive.clone());
        while !landing.is_complete() {
            let number = landing.next_piece();
            let (bytes, part) = match landing.next_page() {
                Some(page) => (encode(&source.name_page(page)?), SnapshotPart::NamePage(page)),
                None => (source.piece(number)?, SnapshotPart::Piece(number)),
            };
            landing.push(number, bytes)?.ok_or_else(|| source.refusal(part))?;
        }
        crate::version::note(&*self.catalog.disk, epochs.current().version)?;
        Ok(landing.finish(&manifest)?)
    }
}

fn prove<S: SnapshotSource>(
    genesis: &Genesis,
    epochs: &EpochChain,
    source: &S,
) -> Result<(Manifest, Base), S::Error> {
    let prove = |proof: TipProof| {
        proof.check(&mut epochs.clone())?;
        let manifest = Manifest::of_offer(proof, epochs, genesis, 0)?;
        manifest.base(genesis).map(|base| (manifest, base))
    };
    prove(source.offer().into()).map_err(|error| source.refusal(SnapshotPart::Offer(error)))
}

/// Checks a snapshot of the chain with these `epochs` without restoring it. Returns how many pages of names it rests on, and
/// the digest of the last.
pub fn check_pieces<S: SnapshotSource>(
    genesis: &Genesis,
    epochs: &EpochChain,
    source: &mut S,
) -> Result<(u64, Digest), S::Error> {
    let (_, base) = prove(genesis, epochs, source)?;
    push_pieces(&mut *AnyLedger::piece_checker(genesis, &base.tip), source)
}

fn push_pieces<S: SnapshotSource>(
    restorer: &mut dyn Restore,
    source: &mut S,
) -> Result<(u64, Digest), S::Error> {
    loop {
        if let Some(book) = restorer.closed_pages() {
            return Ok(book);
        }
        let number = restorer.next_piece();
        let taken = unpack(&source.piece(number)?).and_then(|piece| restorer.push(&piece).ok());
        taken.ok_or_else(|| source.refusal(SnapshotPart::Piece(number)))?;
    }
}

/// Keeps the names of ledgers that belong to no replica on a disk, so that their memory stays level. Ledgers at different
/// heights of one chain can share it.
pub struct NameShelf {
    keeper: Mutex<Keeper>,
    pages: Arc<Archive>,
    run_pages: u64,
}

impl NameShelf {
    pub fn open(disks: &Disks, network: NetworkId) -> Result<Self, StoreError> {
        let run_pages = Settings::default().name_pages_per_run;
        let keeper = Keeper::open(disks, network, run_pages)?;
        Ok(Self { pages: keeper.archive.clone(), keeper: keeper.into(), run_pages })
    }

    #[must_use]
    pub fn lend_to(&self, ledger: AnyLedger) -> AnyLedger {
        ledger.with_shelf(self.pages.clone())
    }

    /// Takes over the pages that `ledger` has closed, once they are worth a sync.
    pub fn relieve(&self, ledger: &AnyLedger) -> Result<(), StoreError> {
        if ledger.closed_name_page_count() < self.pages.pages() + self.run_pages {
            return Ok(());
        }
        let mut keeper = self.keeper.lock();
        keeper.append(&Vec::from_iter(ledger.closed_name_pages(self.pages.pages())))
    }

    /// The ledger at a snapshot of the chain with these `epochs`.
    pub fn restore<S: SnapshotSource>(
        &self,
        (genesis, epochs): (&Genesis, &EpochChain),
        protocols: &[(&str, FaultModel)],
        source: &mut S,
    ) -> Result<(Base, AnyLedger), S::Error> {
        let (_, base) = prove(genesis, epochs, source)?;
        let ledger = AnyLedger::restore(genesis, &base.tip, protocols, |restorer| {
            self.fill(push_pieces(restorer, source)?, source)
        })?;
        Ok((base, self.lend_to(ledger)))
    }

    fn fill<S: SnapshotSource>(&self, (end, last): (u64, Digest), source: &mut S) -> Result<(), S::Error> {
        while self.pages.pages() < end {
            let mut keeper = self.keeper.lock();
            let ((first, mut digest), mut run) = (self.pages.end(), Vec::new());
            for number in first..end.min(first + self.run_pages) {
                let page = source.name_page(number)?;
                if page.before != std::mem::replace(&mut digest, page.digest()) {
                    return Err(source.refusal(SnapshotPart::NamePage(number)));
                }
                run.push(page);
            }
            keeper.append(&run)?;
        }
        match self.pages.holds(end, last)? {
            true => Ok(()),
            false => Err(source.refusal(SnapshotPart::NamePage(end - 1))),
        }
    }
}
