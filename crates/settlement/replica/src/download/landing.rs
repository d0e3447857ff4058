//! Checks and stores what a transfer brings: the snapshot's pieces, and then the pages of names that
//! it rests on and that this validator lacks, newest first. Both are numbered as pieces, in one sequence.

use std::collections::BTreeSet;
use std::sync::Arc;

use switchyard_application::{Restore, StateSize};
use switchyard_engine::wire::Request;
use switchyard_ledger::{NamePage, Shelf};
use switchyard_store::StoreError;
use switchyard_types::{Digest, Height};

use crate::archive::Archive;
use crate::snapshot::{Manifest, SnapshotWriter, unpack};

/// Pages are synced this often, so that the log's syncs never queue behind many.
const UNSYNCED_PAGES_MAX: u32 = 8;

pub(crate) struct Landing {
    height: Height,
    checker: Box<dyn Restore>,
    writer: SnapshotWriter,
    archive: Arc<Archive>,
    /// The loose pieces that it lacks, each with its bits reversed. That order mixes the ledger's tables evenly, so the
    /// pieces so far show how large the next will be.
    loose: BTreeSet<u32>,
    snapshot_pieces_taken: u32,
    pages_taken: u32,
    /// Once the snapshot is whole: the pages still to come are those before this number, and the last of them has
    /// this digest.
    owed: Option<(u64, Digest)>,
}

impl Landing {
    pub fn new(
        height: Height,
        checker: Box<dyn Restore>,
        writer: SnapshotWriter,
        archive: Arc<Archive>,
    ) -> Self {
        Self {
            height,
            checker,
            writer,
            archive,
            loose: BTreeSet::new(),
            snapshot_pieces_taken: 0,
            pages_taken: 0,
            owed: None,
        }
    }

    pub fn next_piece(&self) -> u32 {
        self.checker.next_piece() + self.pages_taken
    }

    pub fn pieces_taken(&self) -> u32 {
        self.snapshot_pieces_taken + self.pages_taken
    }

    /// Zero until the first piece has come, and for a state from before the upgrade.
    pub fn size(&self) -> StateSize {
        self.checker.size().unwrap_or_default()
    }

    pub fn pieces_left(&self) -> u32 {
        self.size().pieces.saturating_sub(self.pieces_taken())
    }

    pub fn lacks_loose(&self, piece: u32) -> bool {
        self.loose.contains(&piece.reverse_bits())
    }

    pub fn lacking_loose(&self) -> impl Iterator<Item = u32> {
        self.loose.iter().map(|reversed| reversed.reverse_bits())
    }

    pub fn has_snapshot(&self) -> bool {
        self.owed.is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.has_snapshot() && self.ask_for(self.next_piece()).is_none()
    }

    /// None if there is no such piece. `piece` is the next, or a later one.
    pub fn ask_for(&self, piece: u32) -> Option<Request> {
        let Some((end, _)) = self.owed else {
            return Some(Request::SnapshotPiece { height: self.height, number: piece });
        };
        let number = end.checked_sub(1 + u64::from(piece - self.next_piece()))?;
        (number >= self.archive.pages()).then_some(Request::Names { number })
    }

    /// The page of names that comes next, once the snapshot is whole.
    pub fn next_page(&self) -> Option<u64> {
        self.owed?.0.checked_sub(1)
    }

    /// The piece that this page of names is, or was.
    pub fn piece_of(&self, page: u64) -> Option<u32> {
        (self.owed?.0 + u64::from(self.next_piece())).checked_sub(page.checked_add(1)?)?.try_into().ok()
    }

    /// Takes the next piece, or a loose one that it lacks. Returns its unpacked length, unless `bytes` are wrong.
    pub fn push(&mut self, number: u32, bytes: Vec<u8>) -> Result<Option<usize>, StoreError> {
        let Some((end, digest)) = self.owed else {
            let is_true = |piece: &Vec<u8>| match number == self.checker.next_piece() {
                true => self.checker.push(piece).is_ok(),
                false => self.checker.push_loose(number, piece).is_ok(),
            };
            let Some(piece) = unpack(&bytes).filter(is_true) else { return Ok(None) };
            self.owed = self.checker.closed_pages();
            self.snapshot_pieces_taken += 1;
            self.loose.remove(&number.reverse_bits());
            if number == 0 {
                self.loose = (1..=self.size().loose_pieces).map(u32::reverse_bits).collect();
            }
            return self.writer.put(number, bytes).map(|()| Some(piece.len()));
        };
        let page = borsh::from_slice::<NamePage>(&bytes).ok().filter(|page| page.digest() == digest);
        let Some(page) = page else { return Ok(None) };
        self.archive.store(end - 1, &page)?;
        (self.owed, self.pages_taken) = (Some((end - 1, page.before)), self.pages_taken + 1);
        if self.pages_taken.is_multiple_of(UNSYNCED_PAGES_MAX) {
            self.archive.sync()?;
        }
        Ok(Some(bytes.len()))
    }

    /// Takes the next page from this validator's own disk, if an earlier attempt has left it there.
    pub fn take_stored(&mut self) -> bool {
        let Some((end, digest)) = self.owed.filter(|_| !self.is_complete()) else { return false };
        let Some(page) = self.archive.stored(end - 1).filter(|page| page.digest() == digest) else {
            return false;
        };
        (self.owed, self.pages_taken) = (Some((end - 1, page.before)), self.pages_taken + 1);
        true
    }

    pub fn finish(self, manifest: &Manifest) -> Result<(), StoreError> {
        self.archive.sync()?;
        self.writer.finish(manifest)
    }
}
