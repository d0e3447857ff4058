//! The file `directory.toml`, which gives each bank's accounts and adapter.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Deserialize;
use switchyard_client::FileError;
use switchyard_types::{AccountId, Timestamp};

use super::courier::Courier;
use super::former::{Former, FormerAccount};
use super::hearsay::Hearsay;
use crate::config::{Config, DAY, HISTORY_DAYS, read_optional};
use crate::problem::{Kind, Result};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    banks: Vec<Entry>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    bic: String,
    #[serde(default)]
    clearing_ids: Vec<String>,
    accounts: HashMap<String, AccountId>,
    adapter: String,
    certificate: Option<PathBuf>,
}

pub struct Bank {
    /// Of 11 characters.
    pub bic: String,
    pub accounts: HashMap<String, AccountId>,
    pub courier: Arc<Courier>,
    pub address: String,
}

pub struct Directory {
    banks: HashMap<String, Arc<Bank>>,
    /// For each clearing id, the BICs whose entries have had it or may have.
    bics_by_clearing_id: HashMap<String, BTreeSet<String>>,
    pub hearsay: Hearsay,
    /// For a listed BIC, those that it has replaced and that are not listed.
    former_bics: HashMap<String, Vec<String>>,
    former_accounts: Vec<FormerAccount>,
    /// The way to the adapter of each account that a listed bank has or has had.
    pub couriers: HashMap<AccountId, Arc<Courier>>,
}

impl Directory {
    pub fn load(config: &Config, data: &Path, log: fn(&str)) -> Result<Self, FileError> {
        let (path, mut banks, mut couriers) = (config.path("directory.toml"), HashMap::new(), HashMap::new());
        for Entry { bic, clearing_ids, accounts, adapter, certificate } in read_optional::<File>(&path)?.banks
        {
            let fault = |reason: &str| FileError::new(&path, format!("{bic}: {reason}"));
            if ![8, 11].contains(&bic.len())
                || !bic.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
            {
                return Err(fault("a BIC has 8 or 11 capital letters and digits"));
            }
            let courier = Courier::new(&adapter, certificate.as_ref().map(|file| config.path(file)), log)
                .map_err(|reason| fault(&reason))?;
            // The banks behind one adapter share a connection.
            let courier = couriers.entry((adapter.clone(), certificate)).or_insert(Arc::new(courier)).clone();
            let bank = Arc::new(Bank { bic: format!("{bic:X<11}"), accounts, courier, address: adapter });
            for name in clearing_ids.into_iter().chain([bank.bic.clone()]) {
                if banks.insert(name, bank.clone()).is_some() {
                    return Err(fault("another bank has its BIC or one of its clearing ids"));
                }
            }
        }
        Self::with_past(banks, data)
    }

    fn with_past(banks: HashMap<String, Arc<Bank>>, data: &Path) -> Result<Self, FileError> {
        let (entries, ids): (Vec<_>, Vec<_>) = banks.iter().partition(|(name, bank)| **name == bank.bic);
        let accounts = Vec::from_iter(
            entries.into_iter().flat_map(|(bic, bank)| bank.accounts.values().map(|id| (*id, bic.clone()))),
        );
        // A clearing id may have come from any entry that shares an account with its own.
        let clearing_ids = Vec::from_iter(ids.into_iter().flat_map(|(id, bank)| {
            accounts
                .iter()
                .filter(|(account, _)| bank.has(*account))
                .map(|(_, bic)| (id.clone(), bic.clone()))
        }));
        let addresses = Vec::from_iter(banks.values().map(|bank| [&*bank.bic, &*bank.address]));
        let (former, (bics_by_clearing_id, hearsay, former_bics, couriers)) =
            (Former::update(data, &clearing_ids, &accounts, &addresses)?, Default::default());
        let mut directory = Self {
            banks,
            bics_by_clearing_id,
            hearsay,
            former_bics,
            former_accounts: former.accounts,
            couriers,
        };
        for (bic, replaced) in former.bics {
            if !directory.has_entry(&replaced) {
                directory.former_bics.entry(bic).or_default().push(replaced);
            }
        }
        for (id, bic) in former.clearing_ids {
            directory.bics_by_clearing_id.entry(id).or_default().insert(bic);
        }
        let all = directory.former_accounts.iter().map(|its| (its.account, its.bic.clone())).chain(accounts);
        // The messages of a bank that is no longer listed may still lie at a listed adapter.
        let heir = |bic: &str| {
            directory.banks.values().find(|bank| former.addresses.get(bic) == Some(&bank.address))
        };
        let bank = |bic: &str| directory.bank(bic).ok().or_else(|| heir(bic).map(Arc::as_ref));
        directory.couriers =
            all.filter_map(|(account, bic)| Some((account, bank(&bic)?.courier.clone()))).collect();
        Ok(directory)
    }

    /// Whether the bank may have had `account` at `time`. Another adapter may get a new directory days after this one.
    pub fn gave(&self, name: &str, account: AccountId, time: Timestamp) -> bool {
        let fits = |its: &FormerAccount| {
            its.account == account
                && time <= its.dropped + DAY * HISTORY_DAYS
                && self.known_bics(name).contains(&its.bic)
        };
        self.bank(name).is_ok_and(|bank| bank.has(account)) || self.former_accounts.iter().any(fits)
    }

    /// It and all other accounts that its present and former banks have or have had.
    pub fn accounts_beside(&self, account: AccountId) -> BTreeSet<AccountId> {
        let has_had = |bic: &str, account| self.gave(bic, account, Timestamp(0));
        let bics =
            BTreeSet::from_iter(self.banks().map(|bank| &bank.bic).filter(|bic| has_had(bic, account)));
        let all = self.couriers.keys().copied();
        all.filter(|other| bics.iter().any(|bic| has_had(bic, *other))).chain([account]).collect()
    }

    /// The BIC of the entry for `name`, and then all the others that it may have had by this adapter's own directories.
    pub fn known_bics(&self, name: &str) -> Vec<String> {
        let mut others = self.bics_by_clearing_id.get(name).cloned().unwrap_or_default();
        others.extend(entries_for(name).chain(self.replaced_by(name).iter().cloned()));
        let present = self.bank(name).ok().map(|bank| bank.bic.clone());
        others.retain(|other| Some(other) != present.as_ref());
        present.into_iter().chain(others).collect()
    }

    fn replaced_by(&self, name: &str) -> &[String] {
        self.bank(name).ok().and_then(|bank| self.former_bics.get(&bank.bic)).map_or(&[], Vec::as_slice)
    }

    pub fn banks(&self) -> impl Iterator<Item = &Bank> {
        self.banks.values().map(Arc::as_ref)
    }

    /// Whether the name is listed itself, and not just as a branch of its head office.
    pub fn has_entry(&self, name: &str) -> bool {
        self.banks.contains_key(name) || name.len() == 8 && self.banks.contains_key(&format!("{name}XXX"))
    }

    pub fn is_empty(&self) -> bool {
        self.banks.is_empty()
    }

    pub fn accounts(&self) -> BTreeSet<AccountId> {
        self.couriers.keys().copied().collect()
    }

    /// Whether a bank has the account today.
    pub fn lists(&self, account: AccountId) -> bool {
        self.banks.values().any(|bank| bank.has(account))
    }

    pub fn is_clearing_id(&self, name: &str) -> bool {
        self.bics_by_clearing_id.contains_key(name)
    }

    pub fn has_clearing_ids(&self) -> bool {
        !self.bics_by_clearing_id.is_empty()
    }

    pub fn account(&self, name: &str, currency: &str) -> Result<AccountId> {
        self.bank(name)?.account(currency)
    }

    /// The bank that a paid message means by `name`, where its line has this `account`. A branch that has got a BIC of its own no
    /// longer counts as its head office. If only other adapters say that it has, it counts as unknown.
    pub fn bank_at(&self, name: &str, account: AccountId) -> Result<&Bank> {
        let listed = self.bank(name)?;
        if self.has_entry(name) || listed.has(account) {
            return Ok(listed);
        }
        let had_it = self.former_accounts.iter().any(|its| its.bic == name && its.account == account);
        let is_heir = |bank: &&Bank| had_it && self.replaced_by(&bank.bic).iter().any(|its| its == name);
        let may_be_heir = |bank: &Bank| bank.has(account) && self.heard_bics(&bank.bic).contains(name);
        match self.banks().find(is_heir) {
            None if self.banks().any(may_be_heir) => {
                Err(Kind::UnknownBank.because(format!("{name} may have a new BIC")))
            }
            heir => Ok(heir.unwrap_or(listed)),
        }
    }

    pub fn is_one_bank(&self, first: &str, second: &str) -> bool {
        let has_replaced =
            |name, former| entries_for(former).any(|bic| self.replaced_by(name).contains(&bic));
        first == second
            || has_replaced(first, second) && !self.has_entry(second)
            || has_replaced(second, first) && !self.has_entry(first)
            || matches!([first, second].map(|name| self.bank(name)), [Ok(a), Ok(b)] if a.bic == b.bic)
    }

    /// A branch that is not listed counts as its head office.
    pub fn bank(&self, name: &str) -> Result<&Bank> {
        let head_office =
            || self.banks.get(&format!("{name:.8}XXX")).filter(|_| [8, 11].contains(&name.len()));
        let bank = self.banks.get(name).or_else(head_office);
        Ok(bank.ok_or_else(|| Kind::UnknownBank.because(format!("{name:.40} is not in the directory")))?)
    }
}

/// The entries that may stand for a name if it is a BIC: its own and its head office's.
fn entries_for(name: &str) -> impl Iterator<Item = String> {
    [8, 11]
        .contains(&name.len())
        .then(|| [format!("{name:X<11}"), format!("{name:.8}XXX")])
        .into_iter()
        .flatten()
}

impl Bank {
    pub fn has(&self, account: AccountId) -> bool {
        self.accounts.values().any(|its| *its == account)
    }

    pub fn account(&self, currency: &str) -> Result<AccountId> {
        let missing = || Kind::WrongCurrency.because(format!("{} has no account in {currency:.3}", self.bic));
        self.accounts.get(currency).copied().ok_or_else(missing)
    }
}
