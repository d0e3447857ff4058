//! All the names and accounts that one bank has ever had. Its lists only grow.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_types::{AccountId, Timestamp};

use crate::config::HISTORY;

#[derive(Clone)]
pub struct History {
    /// Of 11 characters. The first is the bank's permanent id.
    pub bics: Vec<String>,
    pub clearing_ids: BTreeSet<String>,
    /// A former one has the time at which the bank has stopped using it.
    pub accounts: BTreeMap<AccountId, Option<Timestamp>>,
}

impl History {
    pub fn id(&self) -> &str {
        &self.bics[0]
    }

    pub fn has_had(&self, account: AccountId) -> bool {
        self.accounts.contains_key(&account)
    }

    /// Whether a line of this `time` may have used `account` as the bank's. Another adapter may get a new directory days late.
    pub fn had(&self, account: AccountId, time: Timestamp) -> bool {
        self.accounts.get(&account).is_some_and(|until| until.is_none_or(|until| time <= until + HISTORY))
    }
}
