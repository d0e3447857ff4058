//! Reads of committed state. What has only been executed never shows.

use std::sync::Arc;

use switchyard_types::*;

use crate::Ledger;
use crate::memo::id_key;
use crate::names::{BookRecord, NamePage, Names, Recall, Unreadable};
use crate::register::Key;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reading {
    pub height: Height,
    /// None if it does not exist at that height.
    pub account: Option<Account>,
    pub proof: AccountProof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("this validator's certified chain ends at height {certified}")]
    Behind { certified: Height },
    #[error("this validator holds the state from height {oldest} on")]
    Forgotten { oldest: Height },
}

impl Ledger {
    /// How many accounts there are at the certified height.
    pub fn accounts(&self) -> u32 {
        self.certified_version().outline.accounts
    }

    /// An account at the certified height.
    pub fn account(&self, id: AccountId) -> Option<Account> {
        self.account_at(id, self.certified().height).expect("the certified height is readable")
    }

    /// An account at a recent height, without a proof.
    pub fn account_at(&self, id: AccountId, height: Height) -> Result<Option<Account>, ReadError> {
        self.check_readable(height)?;
        let (accounts, later) = (&self.state.accounts, self.versions_after(height));
        Ok((id.0 < self.version(height).outline.accounts).then(|| {
            let balance = accounts.balances.get_before(id, later.clone().map(|block| &block.undo.balances));
            let holder = accounts.holders.get_before(id, later.map(|block| &block.undo.holders));
            Account::from_cells(&balance, &holder)
        }))
    }

    /// An account at a recent `height`, or else at the certified one, with its proof.
    pub fn read(&self, id: AccountId, height: Option<Height>) -> Result<Reading, ReadError> {
        let height = height.unwrap_or(self.certified().height);
        self.check_readable(height)?;
        let (accounts, later) = (&self.state.accounts, self.versions_after(height));
        let summary = self.version(height).summary;
        let leaves = (id.0 < summary.accounts).then(|| AccountLeaves {
            balance: accounts.balances.prove_before(id, later.clone().map(|block| &block.undo.balances)),
            holder: accounts.holders.prove_before(id, later.map(|block| &block.undo.holders)),
        });
        let account = leaves.as_ref().and_then(|leaves| leaves.account(id));
        Ok(Reading { height, account, proof: AccountProof { summary, leaves } })
    }

    fn check_readable(&self, height: Height) -> Result<(), ReadError> {
        let (oldest, certified) = (self.oldest_readable(), self.certified().height);
        if height > certified {
            return Err(ReadError::Behind { certified });
        }
        if height < oldest { Err(ReadError::Forgotten { oldest }) } else { Ok(()) }
    }

    /// The certified block that included this id, as long as the ledger remembers it.
    pub fn find_id(&self, scope: Scope, id: &SubmissionId) -> Option<Height> {
        Some(self.state.ids.find(&id_key(scope, id), &self.certified_version().outline.ids)?.1.height)
    }

    /// Begins to look up records of the book in the certified chain.
    pub fn recall(&self, keys: &[Key]) -> Recall {
        self.state.book.recall(keys, &self.certified_version().outline.added.book)
    }

    pub fn closed_name_page_count(&self) -> u64 {
        self.certified_version().outline.added.book.closed_pages
    }

    /// The pages of names that can never change, from number `first` on, for a shelf that holds those before.
    pub fn closed_name_pages(&self, first: u64) -> impl Iterator<Item = Arc<NamePage>> {
        (first..self.closed_name_page_count()).map_while(|number| self.state.book.page(number).cloned())
    }
}

/// The certified chain's view. It may wait for the disk, so use [`Ledger::recall`] where others wait for the ledger.
impl Names for Ledger {
    fn records(&self, keys: &[Key]) -> Result<Vec<BookRecord>, Unreadable> {
        self.recall(keys).records()
    }

    fn is_history_unknown(&self, _: Scope) -> bool {
        false
    }
}
