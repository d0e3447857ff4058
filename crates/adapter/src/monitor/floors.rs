//! Watches the balances of the accounts that have a floor, so that a bank hears of one before it runs dry.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use switchyard_client::{FileError, Proofs};
use switchyard_types::AccountId;
use tokio::time::{sleep, timeout};

use super::pages::gauges;
use crate::caller::Caller;
use crate::config::Config;
use crate::money::{Decimal, Unit};
use crate::problem::Result;
use crate::service::Adapter;

const READ_INTERVAL: Duration = Duration::from_secs(1);
const READ_WAIT: Duration = Duration::from_secs(10);
/// They are all read every second.
const FLOORS_MAX: usize = 1_000;

type Balances = BTreeMap<AccountId, (u64, Unit)>;

pub struct Floors {
    floors: BTreeMap<AccountId, Decimal>,
    /// It lacks those that the last read did not give, since an old balance would pass for a safe one.
    balances: Mutex<Balances>,
}

impl Floors {
    pub fn load(config: &Config) -> Result<Self, FileError> {
        let mut floors = BTreeMap::new();
        for entry in &config.floors {
            let blame =
                |reason: &str| config.error(format!("the floor of account {}: {reason}", entry.account));
            let amount = Decimal::parse(&entry.amount).map_err(|problem| blame(&problem.message))?;
            if floors.insert(entry.account, amount).is_some() {
                return Err(blame("it is given twice"));
            }
        }
        if floors.len() > FLOORS_MAX {
            return Err(config.error(format!("at most {FLOORS_MAX} accounts can have a floor")));
        }
        Ok(Self { floors, balances: Mutex::default() })
    }

    pub(super) fn register(&self, page: &mut Registry) {
        let (balances, labels) =
            (self.balances.lock(), |id: &AccountId| [("account", id.to_string().into())]);
        let floors = self.floors.iter().map(|(id, floor)| (labels(id), floor.approximately()));
        page.register("floor", "The balance below which an account raises an alert", gauges(floors));
        let balances =
            balances.iter().map(|(id, (amount, unit))| (labels(id), unit.decimal(*amount).approximately()));
        page.register(
            "balance",
            "What an account with a floor can spend, if that can be read",
            gauges(balances),
        );
    }
}

impl Adapter {
    pub async fn keep_watching_floors(&self) -> Infallible {
        let (Floors { floors, balances }, mut were_below) = (&self.monitor.floors, BTreeMap::new());
        while !floors.is_empty() {
            let read = timeout(READ_WAIT, self.read_balances()).await.ok().and_then(Result::ok);
            for (id, floor) in floors.iter().filter(|_| read.is_some()) {
                let found = read.as_ref().and_then(|read| read.get(id));
                let is_below = found.map(|(amount, unit)| unit.decimal(*amount) < *floor);
                if were_below.insert(*id, is_below).unwrap_or(Some(false)) != is_below {
                    let (account, balance) = (id.0, found.map(|(amount, unit)| unit.show(*amount)));
                    match is_below {
                        Some(true) => tracing::warn!(account, balance, "an account is below its floor"),
                        Some(false) => tracing::info!(account, balance, "an account has reached its floor"),
                        None => tracing::warn!(account, "an account with a floor is not the member's"),
                    }
                }
            }
            *balances.lock() = read.unwrap_or_default();
            sleep(READ_INTERVAL).await;
        }
        std::future::pending().await
    }

    async fn read_balances(&self) -> Result<Balances> {
        let (anyone, mut own, mut balances) = (Caller::of_all_accounts(), Vec::new(), Balances::new());
        for id in self.monitor.floors.floors.keys() {
            own.extend(self.find_own(&anyone, *id).await?.map(|_| *id));
        }
        if !own.is_empty() {
            let read = Box::pin(self.client.accounts(&own, None, Proofs::Checked)).await?;
            for (id, account) in own.into_iter().zip(read.accounts) {
                balances.insert(id, (account.balance, self.unit(account.currency).await?));
            }
        }
        Ok(balances)
    }
}
