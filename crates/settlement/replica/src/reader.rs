//! Reads of the ledger and the history, from any thread.

use std::sync::{Arc, mpsc};

use parking_lot::RwLock;
use switchyard_ledger::ReadError as LedgerError;
use switchyard_store::{History, ReadError};
use switchyard_types::{Account, AccountId, Finality, Genesis, Height, ProposalId};

use crate::archive::Archive;
use crate::snapshot::Catalog;
use crate::{Activity, AnyLedger, Deputy, FoundingFile, SnapshotThrottle};

/// How many accounts are read before the executor gets the ledger back.
const ACCOUNTS_PER_LOCK: usize = 256;

#[derive(Clone)]
pub struct Reader {
    pub(crate) genesis: Arc<Genesis>,
    /// Holds the accounts that a short genesis omits.
    pub(crate) founding: Option<Arc<FoundingFile>>,
    pub(crate) ledger: Arc<RwLock<AnyLedger>>,
    pub(crate) history: History,
    /// In a standstill, the last proposal before the hole.
    pub(crate) last_before_hole: Option<ProposalId>,
    pub(crate) archive: Arc<Archive>,
    pub(crate) activity: Arc<Activity>,
    pub(crate) catalog: Arc<Catalog>,
    pub(crate) throttle: SnapshotThrottle,
}

impl Reader {
    pub fn history(&self) -> &History {
        &self.history
    }

    /// For whoever gives this replica its commits.
    pub fn snapshot_throttle(&self) -> SnapshotThrottle {
        self.throttle.clone()
    }

    pub fn activity(&self) -> &Activity {
        &self.activity
    }

    /// Execution waits for as long as a read lock is held, so a thread of low priority must use [`Self::with_ledger`].
    pub fn ledger(&self) -> &Arc<RwLock<AnyLedger>> {
        debug_assert!(Deputy::of_this_thread().is_none(), "a thread of low priority takes the ledger's lock");
        &self.ledger
    }

    /// Makes one short `read` under the ledger's lock, on this thread's [`Deputy`] if it has one.
    pub fn with_ledger<T: Send + 'static>(&self, read: impl FnOnce(&AnyLedger) -> T + Send + 'static) -> T {
        let Some(deputy) = Deputy::of_this_thread() else { return read(&self.ledger.read()) };
        let (ledger, (done, result)) = (self.ledger.clone(), mpsc::sync_channel(1));
        deputy.run(move || {
            let found = read(&ledger.read());
            done.send(found).ok();
        });
        result.recv().expect("the read has panicked on the deputy's thread")
    }

    /// The accounts at any retained height. An old one costs a pass over the blocks since a snapshot, or for
    /// a single account over those that touch it.
    pub fn accounts_at(&self, ids: &[AccountId], height: Height) -> Result<Vec<Option<Account>>, ReadError> {
        if height == Height(0) {
            return Ok(self.opening_accounts(ids)?);
        }
        let recent = ids.chunks(ACCOUNTS_PER_LOCK).flat_map(|ids| {
            let ids = ids.to_vec();
            self.with_ledger(move |ledger| {
                Vec::from_iter(ids.iter().map(|id| ledger.account_at(*id, height)))
            })
        });
        match recent.collect() {
            Ok(accounts) => Ok(accounts),
            Err(LedgerError::Behind { certified }) => Err(ReadError::Behind { newest: certified }),
            Err(LedgerError::Forgotten { .. }) => self.old_accounts(ids, height),
        }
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
                Ok(Finality::new(vec![proof.header], proof.certificate))
            }
            Err(error) => Err(error),
        }
    }
}
