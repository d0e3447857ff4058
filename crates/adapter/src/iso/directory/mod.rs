//! The banks, by their names and their accounts. Its record or `directory.toml` states each one's whole [history](History), so all adapters
//! know the same of a bank, whenever they were started.

mod copy;
mod enrolled;
mod file;
mod history;
mod known;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use switchyard_client::FileError;
use switchyard_types::{AccountId, Timestamp};

pub use self::copy::Remembered;
use self::enrolled::Address;
pub use self::enrolled::{Enrolled, enrolment_orders};
use self::file::{File, full};
pub use self::history::History;
pub use self::known::{Known, export_directory};
use super::courier::Courier;
use crate::config::Config;
use crate::problem::{Kind, Result, require};

#[derive(Clone)]
pub struct Bank {
    /// Today's, of 11 characters.
    pub bic: String,
    /// Today's.
    clearing_ids: Vec<String>,
    /// Today's, by currency. A bank that has left has none.
    accounts: BTreeMap<String, AccountId>,
    pub history: History,
    /// A bank that has left may have none.
    pub courier: Option<Arc<Courier>>,
    /// Its record says so, or gives no way to its adapter.
    pub is_signed_off: bool,
    /// Why its record and the file cannot both be right.
    pub dispute: Option<String>,
}

/// Its maps give places in `banks`.
#[derive(Default)]
pub struct Directory {
    banks: Vec<Bank>,
    /// By every BIC, and by today's clearing ids.
    by_name: HashMap<String, usize>,
    by_past_clearing_id: HashMap<String, Vec<usize>>,
    by_past_account: BTreeMap<AccountId, Vec<usize>>,
    /// The ways to the adapters that records give.
    posted: HashMap<Address, Arc<Courier>>,
}

impl Directory {
    pub fn load(config: &Config, data: &Path, log: fn(&str)) -> Result<Self, FileError> {
        let path = config.path(file::NAME);
        let file = File::read(&path)?;
        let histories = file.histories().map_err(|reason| FileError::new(&path, reason))?;
        // The banks behind one adapter share a connection.
        let mut couriers = HashMap::new();
        for entry in &file.banks {
            let Some(address) = &entry.adapter else { continue };
            let courier = Courier::new(address, entry.certificate.as_ref().map(|its| config.path(its)), log)
                .map_err(|reason| FileError::new(&path, format!("{}: {reason}", entry.bic)))?;
            couriers.insert((entry.adapter.clone(), entry.certificate.clone()), Arc::new(courier));
        }
        known::admit(data, &path, &file, &histories)?;
        Ok(Self::of(file.banks.into_iter().zip(histories).map(|(entry, history)| Bank {
            courier: couriers.get(&(entry.adapter, entry.certificate)).cloned(),
            bic: full(&entry.bic),
            clearing_ids: entry.clearing_ids,
            accounts: entry.accounts,
            history,
            is_signed_off: false,
            dispute: None,
        })))
    }

    fn of(banks: impl Iterator<Item = Bank>) -> Self {
        let mut directory = Self::default();
        for (place, bank) in banks.enumerate() {
            let names = bank.history.bics.iter().chain(&bank.clearing_ids);
            directory.by_name.extend(names.map(|name| (name.clone(), place)));
            for id in &bank.history.clearing_ids {
                directory.by_past_clearing_id.entry(id.clone()).or_default().push(place);
            }
            for account in bank.history.accounts.keys() {
                directory.by_past_account.entry(*account).or_default().push(place);
            }
            directory.banks.push(bank);
        }
        directory
    }

    /// The bank that has `name`, and then its head office.
    fn named(&self, name: &str) -> impl Iterator<Item = &Bank> + use<'_> {
        let head_office = [8, 11].contains(&name.len()).then(|| format!("{name:.8}XXX"));
        let places = [Some(name), head_office.as_deref()].map(|name| self.by_name.get(name?));
        places.into_iter().flatten().map(|place| &self.banks[*place])
    }

    /// The bank that `name` stands for today. A branch without accounts of its own counts as its head office.
    pub fn bank(&self, name: &str) -> Result<&Bank> {
        let bank = self.named(name).min_by_key(|bank| bank.has_left());
        bank.ok_or_else(|| Kind::UnknownBank.because(format!("{name:.40} is not in the directory")))
    }

    /// Every bank that `name` can ever have stood for, with today's first. A branch may have paid as its head office, and a
    /// clearing id may have been another bank's.
    pub fn bearers(&self, name: &str) -> Vec<&Bank> {
        let former =
            self.by_past_clearing_id.get(name).into_iter().flatten().map(|place| &self.banks[*place]);
        let mut all = Vec::from_iter(self.bank(name));
        for bank in self.named(name).chain(former) {
            all.extend(Some(bank).filter(|bank| !all.iter().any(|its| its.bic == bank.bic)));
        }
        all
    }

    /// Whether a message from `name` can ever have been paid from `account`.
    pub fn may_have_used(&self, name: &str, account: AccountId) -> bool {
        self.bearers(name).iter().any(|bank| bank.history.has_had(account))
    }

    /// Whether the entry for `name` itself gives it `account` for a line of this `time`. A clearing id that has been given up
    /// stays that of its former banks until another lists it.
    pub fn gave(&self, name: &str, account: AccountId, time: Timestamp) -> bool {
        let had_it = |bank: &Bank| bank.history.had(account, time);
        match self.bank(name) {
            Ok(todays) => self.named(name).take(1).chain([todays]).any(had_it),
            Err(_) => self.bearers(name).into_iter().any(had_it),
        }
    }

    /// The banks that have or have had `account`.
    pub fn holders(&self, account: AccountId) -> impl Iterator<Item = &Bank> {
        self.by_past_account.get(&account).into_iter().flatten().map(|place| &self.banks[*place])
    }

    /// The ways to their adapters.
    pub fn couriers(&self, account: AccountId) -> Vec<&Arc<Courier>> {
        let mut all = Vec::from_iter(self.holders(account).filter_map(|bank| bank.courier.as_ref()));
        all.sort_by_key(|courier| Arc::as_ptr(courier));
        all.dedup_by_key(|courier| Arc::as_ptr(courier));
        all
    }

    /// The way to the bank that a paid message means by `name`, where its line has this `account`.
    pub fn courier(&self, name: &str, account: AccountId) -> Result<Arc<Courier>> {
        let bank = self.bearers(name).into_iter().find(|bank| bank.history.has_had(account));
        let lack = || Kind::UnknownBank.because(format!("{name:.40} has no adapter for account {account}"));
        bank.and_then(|bank| bank.courier.clone()).ok_or_else(lack)
    }

    /// It and all other accounts that its present and former banks have or have had.
    pub fn accounts_beside(&self, account: AccountId) -> BTreeSet<AccountId> {
        self.holders(account)
            .flat_map(|bank| bank.history.accounts.keys().copied())
            .chain([account])
            .collect()
    }

    pub fn banks(&self) -> impl Iterator<Item = &Bank> {
        self.banks.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.banks.is_empty()
    }

    /// All that banks have or have had.
    pub fn accounts(&self) -> BTreeSet<AccountId> {
        self.by_past_account.keys().copied().collect()
    }

    /// Whether a bank has or has had the account.
    pub fn knows(&self, account: AccountId) -> bool {
        self.by_past_account.contains_key(&account)
    }

    /// Whether a bank has the account today.
    pub fn lists(&self, account: AccountId) -> bool {
        self.holders(account).any(|bank| bank.has(account))
    }

    pub fn account(&self, name: &str, currency: &str) -> Result<AccountId> {
        let Bank { bic, accounts, .. } = self.bank(name)?;
        require!(!accounts.is_empty(), UnknownBank, "{bic} has left the network");
        let missing = || Kind::WrongCurrency.because(format!("{bic} has no account in {currency:.3}"));
        accounts.get(currency).copied().ok_or_else(missing)
    }

    pub fn is_one_bank(&self, first: &str, second: &str) -> bool {
        first == second
            || matches!([first, second].map(|name| self.bank(name)), [Ok(a), Ok(b)] if a.bic == b.bic)
    }
}

impl Bank {
    pub fn has(&self, account: AccountId) -> bool {
        self.accounts.values().any(|its| *its == account)
    }

    pub fn has_left(&self) -> bool {
        self.accounts.is_empty()
    }
}
