//! Reads of the ledger and the history, from any thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use switchyard_ledger::{Ledger, NameRecord, ReadError as LedgerError, Shelf, Unreadable, name_key};
use switchyard_store::{History, ReadError};
use switchyard_types::*;

use crate::archive::Archive;
use crate::snapshot::Catalog;
use crate::{Activity, FoundingFile};

/// How many accounts are read before the executor gets the ledger back.
const ACCOUNTS_PER_LOCK: usize = 256;

#[derive(Clone)]
pub struct Reader {
    pub(crate) genesis: Arc<Genesis>,
    /// Holds the accounts that a short genesis omits.
    pub(crate) founding: Option<Arc<FoundingFile>>,
    pub(crate) ledger: Arc<RwLock<Ledger>>,
    pub(crate) history: History,
    pub(crate) archive: Arc<Archive>,
    pub(crate) old_names: Arc<Archive>,
    pub(crate) has_old_names: Arc<AtomicBool>,
    pub(crate) activity: Arc<Activity>,
    pub(crate) catalog: Arc<Catalog>,
}

impl Reader {
    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn activity(&self) -> &Activity {
        &self.activity
    }

    /// Execution waits for as long as a read lock is held.
    pub fn ledger(&self) -> &Arc<RwLock<Ledger>> {
        &self.ledger
    }

    /// The accounts at any retained height. An old one costs a pass over the blocks since a snapshot, or for
    /// a single account over those that touch it.
    pub fn accounts_at(&self, ids: &[AccountId], height: Height) -> Result<Vec<Option<Account>>, ReadError> {
        if height == Height(0) {
            return Ok(self.opening_accounts(ids)?);
        }
        let recent = ids.chunks(ACCOUNTS_PER_LOCK).flat_map(|ids| {
            let ledger = self.ledger.read();
            ids.iter().map(|id| ledger.account_at(*id, height)).collect::<Vec<_>>()
        });
        match recent.collect() {
            Ok(accounts) => Ok(accounts),
            Err(LedgerError::Behind { certified }) => Err(ReadError::Behind { newest: certified }),
            Err(LedgerError::Forgotten { .. }) => self.old_accounts(ids, height),
        }
    }

    /// What the certified chain has made of a name, at any age. It waits for the disk, but holds no lock meanwhile.
    pub fn first_use(&self, scope: Scope, label: &str, part: u32) -> Result<Option<FirstUse>, Unreadable> {
        Ok(self.name_record(scope, label, part)?.map(|record| record.first))
    }

    /// The same, with what tells a rerun from a conflict.
    pub fn name_record(
        &self,
        scope: Scope,
        label: &str,
        part: u32,
    ) -> Result<Option<NameRecord>, Unreadable> {
        let recall = self.ledger.read().recall(scope, label, part);
        Ok(match recall.record()? {
            Some(held) if held.first.result.is_some() => Some(held),
            held => {
                let is_same_use =
                    |old: &NameRecord| held.as_ref().is_none_or(|held| held.first.height == old.first.height);
                self.old_name(scope, label, part)?.filter(is_same_use).or(held)
            }
        })
    }

    /// A name's use in a version 1 block that this validator has held. The ledger may have forgotten it, so while
    /// such blocks are still to be copied, a name that is not found is unreadable.
    pub fn old_name(&self, scope: Scope, label: &str, part: u32) -> Result<Option<NameRecord>, Unreadable> {
        let is_current = self.has_old_names.load(Ordering::Acquire);
        let found = match self.old_names.pages() {
            0 => None,
            pages => self.old_names.find(&[name_key(scope, label, part)], pages)?.pop().map(|its| its.1),
        };
        if found.is_some() || is_current { Ok(found) } else { Err(Unreadable) }
    }

    /// The proof that the block at `height` is final. A downloaded snapshot's block has one too.
    pub fn finality(&self, height: Height) -> Result<Finality, ReadError> {
        match self.history.commit(height) {
            Ok(commit) => Ok(commit.finality(height).expect("the commit holds this height")),
            Err(pruned @ ReadError::Pruned { .. }) => {
                let proof = self.catalog.read(height, |file| file.manifest())?.ok_or(pruned)?.proof;
                Ok(Finality { headers: vec![proof.header], certificate: proof.certificate })
            }
            Err(error) => Err(error),
        }
    }
}
