//! The accounts' four tables, and the changes that keep them consistent with each other.

use std::convert::Infallible;

use switchyard_crypto::prefetch;
use switchyard_parallel as parallel;
use switchyard_types::limits::CURRENCIES_MAX;
use switchyard_types::{
    ACCOUNTS_MAX, Account, AccountId, HolderCell, Posting, ReserveCell, Table, ValidatorId,
};

use crate::column::Column;
use crate::keys::{FoundingKeys, Keys};
use crate::pages::{Page, SLAB_PAGES, put_in_one_slab};
use crate::slots::{self, Fill, Slots};

/// Eight bytes for each account, in pages of 64 KiB.
pub type Words = Column<{ Table::Balances.cell_bytes() }, { Table::Balances.leaf_bytes() }>;

/// So many founding accounts are read while the other cores hash those before them.
const FOUNDED_AT_ONCE: usize = 8 * SLAB_PAGES * Words::PAGE_CELLS;
/// So many accounts are worth a thread of their own.
const SUMMED_AT_ONCE: u32 = 1 << 20;

/// In each currency, the balances and the held amounts add up to the supply, which fits 64 bits.
pub struct Accounts {
    pub count: u32,
    pub balances: Words,
    pub holders: Words,
    pub reserves: Slots<{ Table::Reserves.cell_bytes() }, { Table::Reserves.leaf_bytes() }>,
    pub keys: Keys,
}

/// A moment within the open block, after which there have only been postings.
pub struct Mark {
    balances: usize,
    holders: usize,
    reserves: slots::Mark,
}

fn changed(amount: u64, change: i128) -> u64 {
    (i128::from(amount) + change).try_into().expect("no amount is negative or exceeds the supply")
}

fn drain_into_pages(cells: &mut Vec<[u8; 8]>) -> impl Iterator<Item = Page> + use<> {
    let slabs = parallel::map(cells.as_flattened().chunks(SLAB_PAGES * Words::PAGE_BYTES), |bytes| {
        let mut pages =
            Vec::from_iter(bytes.chunks(Words::PAGE_BYTES).map(|page| Words::page_of(page.to_vec())));
        put_in_one_slab(&mut pages);
        pages
    });
    cells.clear();
    slabs.into_iter().flatten()
}

impl Accounts {
    /// Nothing of these `accounts` is held, and no fence is raised.
    pub fn new(mut accounts: impl Iterator<Item = Account>) -> Self {
        let (mut keys, mut pages, mut count) = (FoundingKeys::default(), (Vec::new(), Vec::new()), 0);
        let [mut read, mut unhashed]: [(Vec<_>, Vec<_>); 2] = Default::default();
        loop {
            let read_more = || {
                for Account { member, key, balance, frozen, currency, .. } in
                    accounts.by_ref().take(FOUNDED_AT_ONCE)
                {
                    let link = keys.add(key);
                    read.0.push(balance.to_le_bytes());
                    let holder =
                        HolderCell { link, member, currency, frozen, has_reserve: false, institution: None };
                    read.1.push(holder.bytes());
                }
            };
            parallel::beside(read_more, || {
                pages.0.extend(drain_into_pages(&mut unhashed.0));
                pages.1.extend(drain_into_pages(&mut unhashed.1));
            });
            if read.0.is_empty() {
                break;
            }
            count += read.0.len() as u32;
            assert!(count <= ACCOUNTS_MAX, "a ledger holds up to {ACCOUNTS_MAX} accounts");
            std::mem::swap(&mut read, &mut unhashed);
        }
        let keys = keys.close();
        let (balances, holders) = (Words::new(pages.0), Words::new(pages.1));
        Self { count, balances, holders, reserves: Slots::new(Fill::default(), Vec::new()), keys }
    }

    /// The sum of the balances in each currency.
    pub fn totals(&self) -> [u64; CURRENCIES_MAX] {
        let parts = parallel::map((0..self.count).step_by(SUMMED_AT_ONCE as usize), |first| {
            let mut totals = [0; CURRENCIES_MAX];
            for number in first..self.count.min(first + SUMMED_AT_ONCE) {
                let total = &mut totals[usize::from(HolderCell::read(self.holders.get(number)).currency.0)];
                *total = changed(*total, self.balance(AccountId(number)).into());
            }
            totals
        });
        std::array::from_fn(|currency| {
            parts.iter().fold(0, |total, part| changed(total, part[currency].into()))
        })
    }

    #[inline]
    pub fn get(&self, id: AccountId) -> Option<Account> {
        (id.0 < self.count).then(|| {
            let Ok(account) = Account::from_tables(id, |table, number, cell| {
                cell.copy_from_slice(match table {
                    Table::Balances => self.balances.get(number),
                    Table::Holders => self.holders.get(number),
                    Table::Reserves => self.reserves.column.get(number),
                    Table::Keys => self.keys.slots.column.get(number),
                    Table::Holds => unreachable!("no part of an account lies there"),
                });
                Ok::<_, Infallible>(())
            });
            account
        })
    }

    pub fn holder(&self, id: AccountId) -> Option<HolderCell> {
        (id.0 < self.count).then(|| HolderCell::read(self.holders.get(id.0)))
    }

    /// The account must exist.
    pub fn balance(&self, id: AccountId) -> u64 {
        u64::from_le_bytes(*self.balances.get(id.0))
    }

    /// What the account's reserve holds, or would hold if it had one.
    pub fn reserve(&self, holder: HolderCell) -> ReserveCell {
        match holder.has_reserve {
            true => ReserveCell::read(self.reserves.column.get(holder.link)),
            false => ReserveCell { held: 0, key: holder.link },
        }
    }

    /// An account has a cell among the reserves only while something is held.
    pub fn set_reserve(&mut self, id: AccountId, holder: HolderCell, reserve: ReserveCell) {
        let has_reserve = reserve.held > 0;
        let link = match (holder.has_reserve, has_reserve) {
            (true, true) => return self.reserves.column.set(holder.link, reserve.bytes()),
            (false, true) => self.reserves.insert(reserve.bytes()),
            (true, false) => {
                self.reserves.remove(holder.link);
                reserve.key
            }
            (false, false) => reserve.key,
        };
        self.holders.set(id.0, HolderCell { link, has_reserve, ..holder }.bytes());
    }

    /// Starts to pull the account's own cells into the cache.
    #[inline]
    pub fn warm_cells(&self, id: AccountId) {
        if id.0 < self.count {
            prefetch(self.holders.get(id.0));
            prefetch(self.balances.get(id.0));
        }
    }

    /// The same for its key, a while later.
    #[inline]
    pub fn warm_key(&self, id: AccountId) {
        if let Some(holder) = self.holder(id) {
            prefetch(self.keys.slots.column.get(self.reserve(holder).key));
        }
    }

    /// No money moves in any other way.
    #[inline(always)]
    pub fn post(&mut self, Posting { account, balance, held }: Posting) {
        if balance != 0 {
            self.balances.set(account.0, changed(self.balance(account), balance).to_le_bytes());
        }
        if held != 0 {
            let holder = self.holder(account).expect("the line has been checked");
            let reserve = self.reserve(holder);
            self.set_reserve(account, holder, ReserveCell { held: changed(reserve.held, held), ..reserve });
        }
    }

    /// Opens `count` empty accounts like this one, and returns the first.
    pub fn open(&mut self, account: Account, count: u32) -> AccountId {
        self.open_by(account.member, account, count)
    }

    /// The same, where a new key counts against `sponsor`.
    pub fn open_by(&mut self, sponsor: ValidatorId, account: Account, count: u32) -> AccountId {
        let Account { member, key, frozen, currency, institution, .. } = account;
        let (first, link) = (self.count, self.keys.adopt(key, count, sponsor));
        let holder = HolderCell { link, member, currency, frozen, has_reserve: false, institution }.bytes();
        self.count += count;
        for number in first..self.count {
            self.balances.append(number, [0; 8]);
            self.holders.append(number, holder);
        }
        AccountId(first)
    }

    /// Uses up the free numbers below `next`.
    pub fn retire_below(&mut self, next: u32) {
        if next > self.count {
            self.open(Account::RETIRED, next - self.count);
        }
    }

    pub fn mark(&self) -> Mark {
        Mark {
            balances: self.balances.writes(),
            holders: self.holders.writes(),
            reserves: self.reserves.mark(),
        }
    }

    pub fn go_back(&mut self, mark: &Mark) {
        self.balances.go_back(mark.balances, self.count, |_, _, _| {});
        self.holders.go_back(mark.holders, self.count, |_, _, _| {});
        self.reserves.go_back(mark.reserves, |_, _, _| {});
    }
}
