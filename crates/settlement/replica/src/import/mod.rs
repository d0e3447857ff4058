//! A validator's part in the import of old names, after the upgrade to version 3.
//!
//! It first saves its own [list](OldNameList), and prunes nothing until then. If it could read every old block, it vouches
//! for that list on the chain. Once the ledger awaits a piece that the list has, it submits that piece. The list decides
//! no vote: execution sees only the names that blocks have carried.

mod gather;
mod list;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use gather::{Gathering, gap_before};
pub use list::OldNameList;
use parking_lot::RwLock;
use switchyard_ledger::Import;
use switchyard_store::{Disk, History, StoreError};
use switchyard_types::{
    Digest, FormatVersion, Genesis, Header, Height, HistoryGap, ImportPiece, ImportStep, Time, ValidatorId,
};

use crate::AnyLedger;
use crate::slots::unless_damaged;

/// Validators take turns of this length to submit a piece, so that one copy of it is usually enough.
const TURN: Duration = Duration::from_millis(250);
const VOUCH_REPEAT: Duration = Duration::from_millis(500);
/// A pass that met damage is made again after this long, by when that may be mended.
const PASS_REPEAT: Duration = Duration::from_secs(2);

pub(crate) struct Importer {
    disk: Arc<dyn Disk>,
    genesis: Arc<Genesis>,
    history: History,
    me: ValidatorId,
    /// The import has ended and a list is saved, or the network began in version 3.
    is_done: bool,
    own: Option<Own>,
    gathering: Option<Gathering>,
    pass_due: Time,
    /// The piece that the ledger awaited at the last look, and when to submit it or to vouch.
    awaited: (Option<Digest>, Time),
    /// The piece that follows the one which this validator has submitted last.
    sequel: Option<Digest>,
    /// For the engine to sign and submit.
    pub outbox: Option<ImportStep>,
}

/// The saved list.
struct Own {
    is_whole: bool,
    root: Digest,
    pieces: BTreeMap<Digest, ImportPiece>,
}

impl Own {
    fn of(list: &OldNameList) -> Self {
        let (pieces, root) = ImportPiece::cut(list.names());
        let pieces = pieces.into_iter().map(|piece| (piece.hash(), piece)).collect();
        Self { is_whole: list.gap.is_none(), root, pieces }
    }
}

impl Importer {
    pub fn new(disk: Arc<dyn Disk>, genesis: Arc<Genesis>, history: History, me: ValidatorId) -> Self {
        let is_done = genesis.format_version() >= FormatVersion::V3;
        let (own, gathering, pass_due, awaited, sequel, outbox) = Default::default();
        Self { disk, genesis, history, me, is_done, own, gathering, pass_due, awaited, sequel, outbox }
    }

    /// As [`Self::needs_blocks`], for a start that has not opened its ledger yet.
    pub fn may_need_blocks(disk: &dyn Disk, genesis: &Genesis) -> Result<bool, StoreError> {
        Ok(genesis.format_version() < FormatVersion::V3 && disk.open(OldNameList::FILE)?.is_none())
    }

    /// Whether pruning must wait.
    pub fn needs_blocks(&self) -> bool {
        !self.is_done && (self.own.is_none() || self.gathering.is_some())
    }

    pub fn step(&mut self, now: Time, ledger: &RwLock<AnyLedger>) -> Result<(), StoreError> {
        if self.is_done {
            return Ok(());
        }
        let Ok(import) = ledger.read().live().map(|ledger| ledger.import().cloned()) else { return Ok(()) };
        let Some(upgrade) = self.history.handoffs().last_before_version_3().cloned() else { return Ok(()) };
        let Some(import) = import else { return self.end(&upgrade) };
        self.gather(now, &upgrade)?;
        self.submit(now, &import);
        Ok(())
    }

    fn end(&mut self, upgrade: &Header) -> Result<(), StoreError> {
        // A start takes the file as its leave to prune.
        if self.disk.open(OldNameList::FILE)?.is_none() {
            self.save(&OldNameList::new(upgrade.hash(), gap_before(upgrade.height), Vec::new()))?;
        }
        tracing::info!("the ledger holds the names from before the upgrade");
        (self.is_done, self.own, self.gathering) = (true, None, None);
        Ok(())
    }

    fn gather(&mut self, now: Time, upgrade: &Header) -> Result<(), StoreError> {
        if self.gathering.is_none() {
            if self.own.is_none() {
                self.own = self.load(upgrade)?.as_ref().map(Own::of);
            }
            let may_do_better =
                |own: &Own| !own.is_whole && now >= self.pass_due && self.history.oldest() == Height(1);
            if self.own.as_ref().is_none_or(may_do_better) {
                self.gathering =
                    Some(Gathering::begin(&self.history, upgrade, self.genesis.format_version()));
            }
        }
        let Some(gathering) = self.gathering.take_if(|gathering| gathering.step()) else { return Ok(()) };
        let mut list = gathering.finish(&self.disk, &self.genesis.id())?;
        if let Some(HistoryGap { first, last }) = list.gap {
            let earlier = self.load(upgrade)?.and_then(|earlier| earlier.unite(list.clone()));
            list = earlier.unwrap_or(list);
            tracing::warn!(
                %first, %last,
                "cannot vouch for the old names without these blocks. Unless enough others can, new names are refused \
                 until the members approve a list: see docs/operations/older-data.md"
            );
        }
        self.save(&list)?;
        (self.own, self.pass_due) = (Some(Own::of(&list)), now + PASS_REPEAT);
        Ok(())
    }

    fn submit(&mut self, now: Time, import: &Import) {
        if self.awaited.0 != import.next_piece {
            let turns = if import.next_piece == self.sequel { 0 } else { self.me.0 };
            self.awaited = (import.next_piece, now + TURN * turns.into());
        }
        let Some(own) = self.own.as_ref().filter(|_| now >= self.awaited.1) else { return };
        match import.next_piece {
            Some(hash) => {
                self.outbox = own.pieces.get(&hash).cloned().map(ImportStep::Piece);
                self.sequel = own.pieces.get(&hash).map(|piece| piece.next);
                self.awaited.1 = now + TURN * self.genesis.members.len() as u32;
            }
            None if own.is_whole && import.vouched.get(&self.me) != Some(&own.root) => {
                (self.outbox, self.awaited.1) =
                    (Some(ImportStep::Vouch { root: own.root }), now + VOUCH_REPEAT);
            }
            None => {}
        }
    }

    /// None unless a sound list of this chain is saved.
    fn load(&self, upgrade: &Header) -> Result<Option<OldNameList>, StoreError> {
        let Some(file) = self.disk.open(OldNameList::FILE)? else { return Ok(None) };
        let bytes = unless_damaged(file.read(0, file.size()? as usize))?;
        Ok(bytes.and_then(|bytes| OldNameList::decode(&bytes)).filter(|list| list.upgrade == upgrade.hash()))
    }

    fn save(&self, list: &OldNameList) -> Result<(), StoreError> {
        let draft = format!("{}.draft", OldNameList::FILE);
        let file = self.disk.create(&draft)?;
        file.write(0, &list.encode())?;
        self.disk.publish(&*file, &draft, OldNameList::FILE)
    }
}
