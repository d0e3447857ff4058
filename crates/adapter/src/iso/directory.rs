//! The file `directory.toml`, which gives each bank's accounts and adapter.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;

use serde::Deserialize;
use switchyard_client::FileError;
use switchyard_types::AccountId;

use super::courier::Courier;
use crate::config::{Config, read_optional};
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
}

pub struct Directory {
    banks: HashMap<String, Arc<Bank>>,
    /// The way to the adapter of each listed account.
    pub couriers: HashMap<AccountId, Arc<Courier>>,
}

impl Directory {
    pub fn load(config: &Config) -> Result<Self, FileError> {
        let (path, mut banks, mut couriers) = (config.path("directory.toml"), HashMap::new(), HashMap::new());
        for Entry { bic, clearing_ids, accounts, adapter, certificate } in read_optional::<File>(&path)?.banks
        {
            let fault = |reason: &str| FileError::new(&path, format!("{bic}: {reason}"));
            if ![8, 11].contains(&bic.len())
                || !bic.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
            {
                return Err(fault("a BIC has 8 or 11 capital letters and digits"));
            }
            let courier = Courier::new(&adapter, certificate.as_ref().map(|file| config.path(file)))
                .map_err(|reason| fault(&reason))?;
            // The banks behind one adapter share a connection.
            let courier = couriers.entry((adapter, certificate)).or_insert(Arc::new(courier)).clone();
            let bank = Arc::new(Bank { bic: format!("{bic:X<11}"), accounts, courier });
            for name in clearing_ids.into_iter().chain([bank.bic.clone()]) {
                if banks.insert(name, bank.clone()).is_some() {
                    return Err(fault("another bank has its BIC or one of its clearing ids"));
                }
            }
        }
        let ways =
            banks.values().flat_map(|bank| bank.accounts.values().map(|id| (*id, bank.courier.clone())));
        Ok(Self { couriers: ways.collect(), banks })
    }

    pub fn is_empty(&self) -> bool {
        self.banks.is_empty()
    }

    pub fn accounts(&self) -> BTreeSet<AccountId> {
        self.couriers.keys().copied().collect()
    }

    /// A branch that is not listed counts as its head office.
    pub fn bank(&self, name: &str) -> Result<&Bank> {
        let head_office =
            || self.banks.get(&format!("{name:.8}XXX")).filter(|_| [8, 11].contains(&name.len()));
        let bank = self.banks.get(name).or_else(head_office);
        Ok(bank.ok_or_else(|| Kind::UnknownBank.because(format!("{name:.40} is not in the directory")))?)
    }
}

impl Bank {
    pub fn account(&self, currency: &str) -> Result<AccountId> {
        let missing = || Kind::WrongCurrency.because(format!("{} has no account in {currency:.3}", self.bic));
        self.accounts.get(currency).copied().ok_or_else(missing)
    }
}
