//! The accounts, and the rules for moving money between them.

use std::hint::black_box;

use crate::column::{Column, Undo};
use crate::formats::*;
use crate::pages::{Page, Pages};

const BALANCE_BYTES: usize = Table::BALANCES.cell_bytes;
const HOLDER_BYTES: usize = Table::HOLDERS.cell_bytes;

/// Pages of 64 KiB.
pub type Balances = Column<BALANCE_BYTES, { Table::BALANCES.leaf_bytes() }, 4>;
/// Pages of 36 KiB.
pub type Holders = Column<HOLDER_BYTES, { Table::HOLDERS.leaf_bytes() }, 3>;

#[derive(Default)]
pub struct AccountsUndo {
    pub balances: Undo<BALANCE_BYTES>,
    pub holders: Undo<HOLDER_BYTES>,
    pub name_counts: Undo<BALANCE_BYTES>,
}

/// The balances always add up to the genesis's total, which fits 64 bits.
pub struct Accounts {
    pub count: u32,
    pub balances: Balances,
    pub holders: Holders,
}

/// Cuts a run of cells into pages, and pads the last with zeros.
struct Pager {
    page_bytes: usize,
    open: Vec<u8>,
    pages: Vec<Page>,
}

impl Pager {
    fn new(page_bytes: usize) -> Self {
        Self { page_bytes, open: Vec::with_capacity(page_bytes), pages: Vec::new() }
    }

    fn push(&mut self, cell: &[u8]) {
        self.open.extend_from_slice(cell);
        if self.open.len() == self.page_bytes {
            self.pages.push(self.open[..].into());
            self.open.clear();
        }
    }

    fn finish(mut self) -> Vec<Page> {
        if !self.open.is_empty() {
            self.open.resize(self.page_bytes, 0);
            self.pages.push(self.open.into());
        }
        self.pages
    }
}

impl Accounts {
    pub fn new(accounts: impl Iterator<Item = Account>) -> Self {
        let (mut balances, mut holders) = (Pager::new(Balances::PAGE_BYTES), Pager::new(Holders::PAGE_BYTES));
        let (mut count, mut total) = (0, 0_u64);
        for account in accounts {
            assert!(count < ACCOUNTS_MAX, "a ledger holds up to {ACCOUNTS_MAX} accounts");
            total = total.checked_add(account.balance).expect("a checked genesis has a total that fits");
            balances.push(&account.balance.to_le_bytes());
            holders.push(&account.holder_cell());
            count += 1;
        }
        Self::from_pages(count, balances.finish(), holders.finish())
    }

    pub fn from_pages(count: u32, balances: Vec<Page>, holders: Vec<Page>) -> Self {
        let balances = Balances::new(Table::BALANCES, Pages::new(balances).with_spares());
        Self { count, balances, holders: Holders::new(Table::HOLDERS, Pages::new(holders)) }
    }

    pub fn get(&self, id: AccountId) -> Option<Account> {
        (id.0 < self.count).then(|| Account::from_cells(self.balances.get(id), self.holders.get(id)))
    }

    /// Pulls the transfers' accounts into the cache. These loads overlap, unlike those of the real work.
    pub fn warm<'a>(&self, transfers: impl Iterator<Item = &'a Transfer>) {
        let ids = transfers.flat_map(|transfer| [transfer.from, transfer.to]).filter(|id| id.0 < self.count);
        // Finding the cells first leaves a loop so short that the processor runs many turns of it at once.
        let cells: Vec<_> = ids.map(|id| (self.balances.get(id), self.holders.get(id))).collect();
        black_box(
            cells
                .iter()
                .fold(0, |sum, (balance, holder)| sum ^ balance[0] ^ holder[0] ^ holder[HOLDER_BYTES - 1]),
        );
    }

    pub fn transfer(&mut self, transfer: &Transfer) -> Outcome {
        let Transfer { from, to, amount, .. } = *transfer;
        let (Some(payer), Some(payee)) = (self.get(from), self.get(to)) else {
            return Outcome::UnknownAccount;
        };
        if amount == 0 {
            return Outcome::ZeroAmount;
        }
        if payer.frozen || payee.frozen {
            return Outcome::Frozen;
        }
        let Some(left) = payer.balance.checked_sub(amount) else { return Outcome::InsufficientFunds };
        if from != to {
            let credited = payee.balance.checked_add(amount).expect("no balance exceeds the total");
            self.balances.set(from, left.to_le_bytes());
            self.balances.set(to, credited.to_le_bytes());
        }
        Outcome::Settled
    }

    pub fn open(&mut self, member: ValidatorId, key: PublicKey) -> Outcome {
        if key.is_weak() {
            return Outcome::WeakKey;
        }
        if self.count == ACCOUNTS_MAX {
            return Outcome::LedgerFull;
        }
        Outcome::Opened(self.push(Account { member, key, balance: 0, frozen: false }))
    }

    /// Uses up the free numbers below `next`.
    pub fn retire_below(&mut self, next: u32) {
        (self.count..next).for_each(|_| _ = self.push(Account::RETIRED));
    }

    fn push(&mut self, empty: Account) -> AccountId {
        let id = AccountId(self.count);
        self.balances.set(id, [0; BALANCE_BYTES]);
        self.holders.set(id, empty.holder_cell());
        self.count += 1;
        id
    }

    pub fn freeze(&mut self, member: ValidatorId, id: AccountId, frozen: bool) -> Outcome {
        self.amend(member, id, |account| Account { frozen, ..account })
    }

    pub fn rekey(&mut self, member: ValidatorId, id: AccountId, key: PublicKey) -> Outcome {
        if key.is_weak() {
            return Outcome::WeakKey;
        }
        self.amend(member, id, |account| Account { key, ..account })
    }

    fn amend(&mut self, member: ValidatorId, id: AccountId, change: impl Fn(Account) -> Account) -> Outcome {
        let Some(account) = self.get(id) else { return Outcome::UnknownAccount };
        if account.member != member {
            return Outcome::NotHeld;
        }
        self.holders.set(id, change(account).holder_cell());
        Outcome::Settled
    }

    pub fn close_block(&mut self) -> AccountsUndo {
        AccountsUndo {
            balances: self.balances.close_block(),
            holders: self.holders.close_block(),
            ..AccountsUndo::default()
        }
    }

    /// Undoes the newest block, before which there were `count` accounts.
    pub fn undo(&mut self, undo: &AccountsUndo, count: u32) {
        self.balances.undo(&undo.balances, count);
        self.holders.undo(&undo.holders, count);
        self.count = count;
    }
}
