//! Reads of the ledger and the history, from any thread.

use std::sync::Arc;

use parking_lot::RwLock;
use switchyard_ledger::{Ledger, ReadError as LedgerError, account_after};
use switchyard_store::{History, ReadError};
use switchyard_types::*;

/// How many accounts are read before the executor gets the ledger back.
const ACCOUNTS_PER_LOCK: usize = 256;

#[derive(Clone)]
pub struct Reader {
    pub(crate) genesis: Arc<Genesis>,
    pub(crate) ledger: Arc<RwLock<Ledger>>,
    pub(crate) history: History,
}

impl Reader {
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Execution waits for as long as a read lock is held.
    pub fn ledger(&self) -> &Arc<RwLock<Ledger>> {
        &self.ledger
    }

    /// The accounts at any retained height. An old one costs a pass over the blocks since a snapshot.
    pub fn accounts_at(&self, ids: &[AccountId], height: Height) -> Result<Vec<Option<Account>>, ReadError> {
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

    fn old_accounts(&self, ids: &[AccountId], height: Height) -> Result<Vec<Option<Account>>, ReadError> {
        let mut accounts: Vec<_> = ids.iter().map(|id| self.genesis.account(*id)).collect();
        let (mut commits, mut reached) = (self.history.commits_from(Height(1)), Height(0));
        while reached < height {
            let commit = commits.next().ok_or(ReadError::Behind { newest: reached })??;
            for block in
                commit.steps.iter().flat_map(Step::blocks).filter(|block| block.header.height <= height)
            {
                reached = block.header.height;
                for (id, account) in ids.iter().zip(&mut accounts) {
                    *account = account_after(*id, *account, &block);
                }
            }
        }
        Ok(accounts)
    }
}
