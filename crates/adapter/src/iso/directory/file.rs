//! The text of `directory.toml`.

use std::collections::{BTreeMap, HashSet};
use std::fmt::{self, Display};
use std::path::Path;

use serde::Deserialize;
use switchyard_client::FileError;
use switchyard_types::AccountId;
pub use switchyard_types::full_bic as full;
use toml::Value;

use super::history::History;
use crate::config::read_optional;
use crate::time;

pub const NAME: &str = "directory.toml";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct File {
    /// Its writer says that it leaves out no former bank, BIC, clearing id or account.
    #[serde(default)]
    pub full_history: bool,
    #[serde(default)]
    pub banks: Vec<Entry>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub bic: String,
    /// Oldest first. They include today's if the bank has had that before another.
    #[serde(default)]
    pub former_bics: Vec<String>,
    #[serde(default)]
    pub clearing_ids: Vec<String>,
    #[serde(default)]
    pub former_clearing_ids: Vec<String>,
    /// A bank that has left has none.
    #[serde(default)]
    pub accounts: BTreeMap<String, AccountId>,
    #[serde(default)]
    pub former_accounts: Vec<FormerAccount>,
    pub adapter: Option<String>,
    pub certificate: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FormerAccount {
    pub account: AccountId,
    pub until: String,
}

impl File {
    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_optional(path)
    }

    /// One for each entry.
    pub fn histories(&self) -> Result<Vec<History>, String> {
        let mut taken = HashSet::new();
        let mut read = |entry: &Entry| {
            let history = entry.history()?;
            match history.bics.iter().chain(&entry.clearing_ids).find(|name| !taken.insert(name.to_string()))
            {
                Some(name) => Err(format!("another bank has {name} too")),
                None => Ok(history),
            }
        };
        self.banks.iter().map(|entry| read(entry).map_err(|why| format!("{}: {why}", entry.bic))).collect()
    }
}

impl Entry {
    fn history(&self) -> Result<History, String> {
        let mut bics = Vec::new();
        for bic in self.former_bics.iter().chain([&self.bic]) {
            if ![8, 11].contains(&bic.len())
                || !bic.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
            {
                return Err("a BIC has 8 or 11 capital letters and digits".into());
            }
            bics.extend(Some(full(bic)).filter(|bic| !bics.contains(bic)));
        }
        if self.adapter.is_none() && !self.accounts.is_empty() {
            return Err("a bank with accounts needs an adapter".into());
        }
        let mut accounts = BTreeMap::new();
        for FormerAccount { account, until } in &self.former_accounts {
            let until = time::parse(until).map_err(|problem| format!("until: {problem}"))?;
            let last = accounts.entry(*account).or_insert(None);
            *last = Some(until).max(*last);
        }
        accounts.extend(self.accounts.values().map(|account| (*account, None)));
        let clearing_ids = self.clearing_ids.iter().chain(&self.former_clearing_ids).cloned().collect();
        Ok(History { bics, clearing_ids, accounts })
    }
}

impl FormerAccount {
    pub fn value(&self) -> Value {
        let (account, until) = (Value::from(self.account.0), Value::from(&*self.until));
        BTreeMap::from([("account", account), ("until", until)]).into()
    }
}

impl Display for File {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "full_history = {}", self.full_history)?;
        for entry in &self.banks {
            let list = |all: Vec<Value>| (!all.is_empty()).then(|| Value::from(all));
            let names = |all: &[String]| list(all.iter().cloned().map(Value::from).collect());
            let accounts = BTreeMap::from_iter(entry.accounts.iter().map(|(code, id)| (&**code, id.0)));
            let fields = [
                ("bic", Some(Value::from(&*entry.bic))),
                ("former_bics", names(&entry.former_bics)),
                ("clearing_ids", names(&entry.clearing_ids)),
                ("former_clearing_ids", names(&entry.former_clearing_ids)),
                ("accounts", (!accounts.is_empty()).then(|| accounts.into())),
                ("former_accounts", list(entry.former_accounts.iter().map(FormerAccount::value).collect())),
                ("adapter", entry.adapter.clone().map(Value::from)),
                ("certificate", entry.certificate.clone().map(Value::from)),
            ];
            writeln!(out, "\n[[banks]]")?;
            for (name, value) in fields {
                value.iter().try_for_each(|value| writeln!(out, "{name} = {value}"))?;
            }
        }
        Ok(())
    }
}
