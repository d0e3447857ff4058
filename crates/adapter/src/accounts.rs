//! What the adapter remembers of accounts and currencies, so that a payment need not wait for a read.

use foldhash::HashMap;
use parking_lot::RwLock;
use switchyard_client::{Cause, Proofs};
use switchyard_types::{Account, AccountId, CurrencyId, Height};

use crate::caller::Caller;
use crate::money::Unit;
use crate::paying::keys::KeyNumber;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// They take about 300 MB.
const REMEMBERED_MAX: usize = 14_000_000;

#[derive(Default)]
pub struct Accounts {
    /// None stands for another member's account.
    known: RwLock<HashMap<AccountId, Option<OwnAccount>>>,
    units: RwLock<Vec<Unit>>,
}

#[derive(Clone, Copy)]
pub struct OwnAccount {
    pub currency: CurrencyId,
    key: Option<KeyNumber>,
}

impl Accounts {
    /// The account may have been given another key.
    pub fn forget_key(&self, account: AccountId) {
        if let Some(Some(own)) = self.known.write().get_mut(&account) {
            own.key = None;
        }
    }
}

impl Adapter {
    /// The account, if it is the caller's. A proof would add a round trip among the validators to an account's first
    /// payment, so this takes the word of the member's own validator.
    pub async fn find_own(&self, caller: &Caller, id: AccountId) -> Result<Option<OwnAccount>> {
        if !caller.lists(id) {
            return Ok(None);
        }
        if let Some(known) = self.accounts.known.read().get(&id) {
            return Ok(*known);
        }
        match Box::pin(self.client.recent_account(id)).await {
            Err(error) if error.is_refusal(Cause::NotFound) => Ok(None),
            read => Ok(self.remember(id, read?)),
        }
    }

    fn remember(&self, id: AccountId, Account { member, currency, key, .. }: Account) -> Option<OwnAccount> {
        let own = (member == self.options.member).then(|| OwnAccount { currency, key: self.keys.find(&key) });
        let known = &mut *self.accounts.known.write();
        if known.len() >= REMEMBERED_MAX {
            known.clear();
        }
        known.insert(id, own);
        own
    }

    pub async fn own(&self, caller: &Caller, id: AccountId) -> Result<OwnAccount> {
        let member = self.options.member;
        let foreign =
            || Kind::Forbidden.because(format!("account {id} is not one of yours at member {member}"));
        self.find_own(caller, id).await?.ok_or_else(foreign)
    }

    /// The first of `accounts` that is the caller's.
    pub async fn any_own(&self, caller: &Caller, accounts: &[AccountId]) -> Result<Option<OwnAccount>> {
        for account in accounts {
            if let Some(own) = self.find_own(caller, *account).await? {
                return Ok(Some(own));
            }
        }
        Ok(None)
    }

    pub async fn key_for(&self, caller: &Caller, id: AccountId) -> Result<KeyNumber> {
        if let Some(key) = self.own(caller, id).await?.key {
            return Ok(key);
        }
        let (_, latest) = Box::pin(self.client.latest_account(id, Proofs::Checked)).await?;
        let missing =
            || Kind::Forbidden.because(format!("adapter.toml does not list the key of account {id}"));
        self.remember(id, latest).and_then(|own| own.key).ok_or_else(missing)
    }

    pub async fn unit(&self, currency: CurrencyId) -> Result<Unit> {
        let known = self.accounts.units.read().get(usize::from(currency.0)).copied();
        match known {
            Some(unit) => Ok(unit),
            None => self.read_unit(currency).await,
        }
    }

    pub async fn read_unit(&self, currency: CurrencyId) -> Result<Unit> {
        let units: Vec<_> = Box::pin(self.client.currencies()).await?.iter().map(Unit::of).collect();
        let unit = units.get(usize::from(currency.0)).copied();
        *self.accounts.units.write() = units;
        unit.ok_or_else(|| Kind::Unavailable.because(format!("there is no currency {currency} now")))
    }

    /// The unit of the caller's account, which must have this `code`.
    pub async fn unit_named(&self, caller: &Caller, id: AccountId, code: &str) -> Result<Unit> {
        let currency = self.own(caller, id).await?.currency;
        let mut unit = self.unit(currency).await?;
        if unit.is_nameless() && unit.code() != code {
            unit = self.read_unit(currency).await?;
            require!(
                !unit.is_nameless(),
                WrongCurrency,
                "this network's money has no currency, so pay whole minor units of XXX. A test network gets euros from \
                 `switchyard testnet --currencies EUR`"
            );
        }
        require!(unit.code() == code, WrongCurrency, "account {id} holds {}", unit.code());
        Ok(unit)
    }

    pub async fn balance(&self, caller: &Caller, id: AccountId) -> Result<(Height, Account, Unit)> {
        self.own(caller, id).await?;
        let (height, account) = self.client.latest_account(id, Proofs::Checked).await?;
        Ok((height, account, self.unit(account.currency).await?))
    }
}
