//! Reads of the ledger and the history, from any thread.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_ledger::{Ledger, NameRecord, ReadError as LedgerError, name_key};
use switchyard_store::{History, ReadError};
use switchyard_types::*;

use crate::archive::{Archive, Library, NameError, OldUses};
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
    /// In a standstill, the last proposal before the hole.
    pub(crate) last_before_hole: Option<ProposalId>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) old_names: Arc<Library>,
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
    pub fn first_use(&self, scope: Scope, label: &str, part: u32) -> Result<Option<FirstUse>, NameError> {
        Ok(self.name_record(scope, label, part, |_| true)?.map(|record| record.first))
    }

    /// The same, with what tells a rerun from a conflict. Version 1 let a name be used again after a week. Of
    /// several uses, this is the newest that `is_wanted`, or else the newest.
    pub fn name_record(
        &self,
        scope: Scope,
        label: &str,
        part: u32,
        is_wanted: impl Fn(&NameRecord) -> bool,
    ) -> Result<Option<NameRecord>, NameError> {
        let recall = self.ledger.read().recall(scope, label, part);
        let held = recall.record()?;
        if held.as_ref().is_some_and(|held| held.first.result.is_some() && is_wanted(held)) {
            return Ok(held);
        }
        let OldUses { sure, doubt } = self.old_uses(scope, label, part)?;
        // Of two records of one use, the last has the result.
        let best = held.into_iter().chain(sure).max_by_key(|record| (is_wanted(record), record.first.height));
        match doubt {
            Some(doubt) if !best.as_ref().is_some_and(is_wanted) => Err(doubt),
            _ => Ok(best),
        }
    }

    /// Whether `used`, a record of this name, is of a submission that another payer led. Only the ledger's own records from
    /// version 1 have no result either.
    pub fn is_further_payer(
        &self,
        (scope, part): (Scope, u32),
        label: &str,
        used: &NameRecord,
    ) -> Result<bool, NameError> {
        if used.first.result.is_some() || used.first.height >= self.upgrade_height() {
            return Ok(used.first.result.is_none());
        }
        let recall = self.ledger.read().recall(scope, label, part);
        Ok(recall.record()?.as_ref() != Some(used))
    }

    /// A name's uses under earlier releases, which the ledger may lack.
    pub fn old_uses(&self, scope: Scope, label: &str, part: u32) -> Result<OldUses, NameError> {
        self.old_names.uses(|| name_key(scope, label, part))
    }

    /// The first height of version 2 on a network that began in version 1, once it has got there. Otherwise 0.
    pub fn upgrade_height(&self) -> Height {
        self.old_names.upgrade_height()
    }

    /// The proof that the block at `height` is final. A downloaded snapshot's block has one too.
    pub fn finality(&self, height: Height) -> Result<Finality, ReadError> {
        match self.history.finality(height) {
            Ok(mut finality) => {
                finality.headers.retain(|header| header.height >= height);
                Ok(finality)
            }
            Err(pruned @ ReadError::Pruned { .. }) => {
                let proof = self.catalog.read(height, |file| file.manifest())?.ok_or(pruned)?.proof;
                Ok(Finality { headers: vec![proof.header], certificate: proof.certificate })
            }
            Err(error) => Err(error),
        }
    }
}
