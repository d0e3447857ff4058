//! Reads of committed state. What has only been executed never shows.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use switchyard_types::{
    Account, AccountId, AccountProof, CurrenciesProof, Digest, Height, HoldId, HoldProof, HoldRecord,
    HolderCell, InstitutionId, LabelTail, LeafProof, Registry, Roster, Scope, SubmissionId, Table,
    ValidatorId,
};

use crate::Ledger;
use crate::memo::id_key;
use crate::names::{BookRecord, NamePage, Names, Recall, Unreadable};
use crate::register::Key;
use crate::tables::Later;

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
        self.certified_version().outline.accounts()
    }

    /// An account at the certified height.
    pub fn account(&self, id: AccountId) -> Option<Account> {
        self.account_at(id, self.certified().height).expect("the certified height is readable")
    }

    /// The member of an account that exists at the certified height.
    pub fn member_of(&self, id: AccountId) -> Option<ValidatorId> {
        (id.0 < self.accounts()).then(|| self.newest_member(id.0))
    }

    /// The institution that an account has at the certified height, if that one's record is open there. It then has it for good.
    pub fn institution_of(&self, id: AccountId) -> Option<InstitutionId> {
        let outline = &self.certified_version().outline;
        let institution = self.state.accounts.holder(id).filter(|_| id.0 < outline.accounts())?.institution;
        outline.added.members.registry.open_record(institution).and(institution)
    }

    /// No block changes an account's member, so the newest state serves for every height.
    fn newest_member(&self, account: u32) -> ValidatorId {
        HolderCell::read(self.state.accounts.holders.get(account)).member
    }

    /// The runs of `member`'s accounts `among` these numbers, all of which must exist at the certified height.
    pub fn accounts_of(&self, member: ValidatorId, among: Range<u32>) -> Result<Vec<Range<u32>>, ReadError> {
        if among.end > self.accounts() {
            return Err(ReadError::Behind { certified: self.certified().height });
        }
        let is_own = |number: &u32| self.newest_member(*number) == member;
        let mut runs = Vec::<Range<u32>>::new();
        for number in among.filter(is_own) {
            match runs.last_mut() {
                Some(run) if run.end == number => run.end += 1,
                _ => runs.push(number..number + 1),
            }
        }
        Ok(runs)
    }

    /// An account at a recent height, without a proof.
    pub fn account_at(&self, id: AccountId, height: Height) -> Result<Option<Account>, ReadError> {
        self.check_readable(height)?;
        Ok(self.assemble(id, height, |_, _| true))
    }

    /// What an account can spend at a recent height. That takes one cell of its three or four.
    pub fn balance_at(&self, id: AccountId, height: Height) -> Result<Option<u64>, ReadError> {
        self.check_readable(height)?;
        Ok((id.0 < self.version(height).outline.accounts()).then(|| {
            let mut cell = [0; 8];
            self.state.cell_before(Table::Balances, id.0, self.undos_after(height), &mut cell);
            u64::from_le_bytes(cell)
        }))
    }

    /// The proof of that cell.
    pub fn prove_balance(&self, id: AccountId, height: Height) -> Result<Option<LeafProof>, ReadError> {
        self.check_readable(height)?;
        Ok((id.0 < self.version(height).outline.accounts())
            .then(|| self.prove(Table::Balances, id.0, height)))
    }

    /// An account at the certified height, without its balance, which costs far more to trace back.
    pub(crate) fn holder(&self, id: AccountId) -> Option<Account> {
        self.assemble(id, self.certified().height, |table, _| table != Table::Balances)
    }

    /// `wants` hears of each cell that the account has, and says whether to read it.
    fn assemble(
        &self,
        id: AccountId,
        height: Height,
        mut wants: impl FnMut(Table, u32) -> bool,
    ) -> Option<Account> {
        (id.0 < self.version(height).outline.accounts()).then(|| {
            let Ok(account) = Account::from_tables(id, |table, number, cell| {
                if wants(table, number) {
                    self.state.cell_before(table, number, self.undos_after(height), cell);
                }
                Ok::<_, Infallible>(())
            });
            account.frozen_with(&self.version(height).outline.added.members.mark.frozen)
        })
    }

    pub(crate) fn undos_after(&self, height: Height) -> impl Later<'_> {
        self.versions_after(height).map(|block| &*block.undo)
    }

    fn prove(&self, table: Table, cell: u32, height: Height) -> LeafProof {
        let root = self.version(height).outline.tables[table as usize].root;
        self.state.prove_before(table, cell, root, self.undos_after(height))
    }

    /// An account at a recent `height`, or else at the certified one, with its proof.
    pub fn read(&self, id: AccountId, height: Option<Height>) -> Result<Reading, ReadError> {
        let (height, mut leaves) = (height.unwrap_or(self.certified().height), Vec::new());
        self.check_readable(height)?;
        let account = self.assemble(id, height, |table, number| {
            leaves.push(self.prove(table, number, height));
            true
        });
        Ok(Reading {
            height,
            account,
            proof: AccountProof::Tables { summary: self.version(height).summary(), leaves },
        })
    }

    /// The currencies at a recent height, by number, within their proof.
    pub fn currencies(&self, height: Height) -> Result<CurrenciesProof, ReadError> {
        self.check_readable(height)?;
        let version = self.version(height);
        Ok(CurrenciesProof { summary: version.summary(), currencies: version.outline.currencies.to_vec() })
    }

    /// The roster at a recent height.
    pub fn roster_at(&self, height: Height) -> Result<Arc<Roster>, ReadError> {
        self.check_readable(height).map(|()| self.version(height).outline.added.members.roster.clone())
    }

    /// The registry at a recent height.
    pub fn registry_at(&self, height: Height) -> Result<Arc<Registry>, ReadError> {
        self.check_readable(height).map(|()| self.version(height).outline.added.members.registry.clone())
    }

    /// The record of a hold, a deal or a [share](share_id) at a recent height, with its proof. None if it has not
    /// begun, or its end has left memory.
    pub fn hold(&self, id: &Digest, height: Height) -> Result<Option<(HoldRecord, HoldProof)>, ReadError> {
        self.check_readable(height)?;
        let former = self.undos_after(height).flat_map(|undo| undo.departures.cells(id));
        Ok(self.state.holds.find(id).map(|found| found.cell).into_iter().chain(former).find_map(|cell| {
            let record = self.record_at(cell, height).filter(|record| record.id == *id)?;
            let leaf = self.prove(Table::Holds, cell, height);
            Some((record, HoldProof { summary: self.version(height).summary(), cell, leaf }))
        }))
    }

    /// The proof of the cell that has the labels of the hold `id` at a recent height, if one has.
    pub fn hold_labels(&self, id: &HoldId, height: Height) -> Result<Option<HoldProof>, ReadError> {
        let open = self.hold(id, height)?.filter(|(record, _)| record.ended.is_none());
        Ok(open.and_then(|(_, proof)| match proof.label_tail() {
            LabelTail::Cell(cell) => {
                Some(HoldProof { cell, leaf: self.prove(Table::Holds, cell, height), ..proof })
            }
            _ => None,
        }))
    }

    /// The open holds, deals and shares in these `cells` of their table, at a recent height. None once the cells
    /// start beyond the table, so a caller can list millions without holding the ledger for long.
    pub fn open_holds(
        &self,
        cells: Range<u32>,
        height: Height,
    ) -> Result<Option<Vec<HoldRecord>>, ReadError> {
        self.check_readable(height)?;
        let end = self.version(height).outline.tables[Table::Holds as usize].fill.cells;
        let records = (cells.start..cells.end.min(end)).filter_map(|cell| self.record_at(cell, height));
        Ok((cells.start < end).then(|| records.filter(|record| record.ended.is_none()).collect()))
    }

    fn record_at(&self, number: u32, height: Height) -> Option<HoldRecord> {
        let mut cell = [0; Table::Holds.cell_bytes()];
        self.state.cell_before(Table::Holds, number, self.undos_after(height), &mut cell);
        HoldRecord::read(&cell)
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

    fn is_history_unknown(&self, scope: Scope) -> bool {
        self.import().is_some_and(|import| import.covers(scope))
    }
}
