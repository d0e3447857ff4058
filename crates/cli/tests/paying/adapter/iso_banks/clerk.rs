//! Keeps the banks' histories in their directory, as its operator would.

use std::collections::{BTreeMap, BTreeSet};

use toml::{Table, Value};

#[derive(Default)]
pub struct Clerk {
    /// Each former BIC with the one that has replaced it, oldest first.
    pub replaced: Vec<(String, String)>,
    /// By BIC and account, with the time at which a directory first lacked it.
    accounts: BTreeMap<(String, i64), Option<String>>,
    clearing_ids: BTreeSet<(String, String)>,
    adapters: BTreeMap<String, String>,
}

impl Clerk {
    fn todays<'a>(&'a self, bic: &'a str) -> &'a str {
        self.replaced.iter().fold(bic, |bic, (old, new)| if old == bic { new } else { bic })
    }

    /// Adds all that earlier directories have had to these present `entries`.
    pub fn state(&mut self, entries: &str) -> String {
        let mut file: Table = entries.parse().unwrap();
        if file.insert("full_history".into(), true.into()).is_some() {
            return entries.into();
        }
        let banks = file["banks"].as_array_mut().unwrap();
        let (now, text) =
            (jiff::Timestamp::now().to_string(), |value: &Value| value.as_str().unwrap().to_string());
        self.accounts.values_mut().for_each(|until| _ = until.get_or_insert(now.clone()));
        for bank in &*banks {
            self.adapters.insert(text(&bank["bic"]), text(&bank["adapter"]));
            for account in bank["accounts"].as_table().unwrap().values() {
                self.accounts.insert((text(&bank["bic"]), account.as_integer().unwrap()), None);
            }
            let ids = bank.get("clearing_ids").and_then(Value::as_array).into_iter().flatten();
            self.clearing_ids.extend(ids.map(|id| (text(&bank["bic"]), text(id))));
        }
        let mut add = |bic: &str, list: &str, value: Value| {
            let bic = self.todays(bic);
            if !banks.iter().any(|bank| text(&bank["bic"]) == bic) {
                // A bank that has left keeps an adapter that still runs.
                let adapter = self.adapters.get(bic).filter(|its| entries.contains(&format!("{its}'")));
                let fields = [("bic", bic)].into_iter().chain(adapter.map(|its| ("adapter", &**its)));
                banks.push(BTreeMap::from_iter(fields).into());
            }
            let bank = banks.iter_mut().find(|bank| text(&bank["bic"]) == bic).unwrap();
            let list = bank.as_table_mut().unwrap().entry(list).or_insert(Value::Array(Vec::new()));
            list.as_array_mut().unwrap().push(value);
        };
        for ((bic, account), until) in &self.accounts {
            if let Some(until) = until {
                let former = [("account", Value::from(*account)), ("until", Value::from(&**until))];
                add(bic, "former_accounts", BTreeMap::from(former).into());
            }
        }
        self.replaced.iter().for_each(|(old, _)| add(old, "former_bics", Value::from(&**old)));
        self.clearing_ids.iter().for_each(|(bic, id)| add(bic, "former_clearing_ids", Value::from(&**id)));
        file.to_string()
    }
}
