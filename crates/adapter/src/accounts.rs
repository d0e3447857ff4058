//! What the adapter remembers of accounts and currencies, so that a payment need not wait for a read.

use std::time::Duration;

use foldhash::HashMap;
use parking_lot::RwLock;
use switchyard_client::{Cause, Proofs};
use switchyard_types::{Account, AccountId, CurrencyId, FormatVersion, Generation, Height, InstitutionId};
use tokio::time::timeout;

use crate::caller::Caller;
use crate::money::Unit;
use crate::paying::keys::KeyNumber;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// They take about 300 MB.
const REMEMBERED_MAX: usize = 14_000_000;
/// The index usually reaches the height of a read much sooner.
const DOUBT_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Accounts(RwLock<Known>);

#[derive(Default)]
struct Known {
    generation: Option<Generation>,
    /// None stands for another member's account.
    accounts: HashMap<AccountId, Option<OwnAccount>>,
    /// The highest block at which one of them was read.
    read_at: Height,
    times_forgotten: u64,
    /// An institution cannot tell a stranger's account from one that has yet to be opened for it. It has had no new one after
    /// this block, as far as the index reaches.
    opened_at: Height,
    /// This process has last raised its fences before version 5.
    has_old_fences: bool,
    units: Vec<Unit>,
}

#[derive(Clone, Copy)]
pub struct OwnAccount {
    pub currency: CurrencyId,
    pub institution: Option<InstitutionId>,
    key: Option<KeyNumber>,
    /// It was read at a block that the index did not have yet.
    was_ahead: bool,
}

impl Accounts {
    /// A recovery can undo an account, a change of key or a currency. A currency's number then goes to the next one.
    pub fn enter(&self, generation: Generation) {
        let known = &mut *self.0.write();
        if known.generation != Some(generation) {
            *known = Known { generation: Some(generation), ..Known::default() };
        }
    }

    /// A key that an account gave up before version 5 can return once its fence has been raised in that `version`. So the
    /// first such raise ends what is remembered from before.
    pub fn note_raise(&self, version: FormatVersion) {
        let (known, is_old) = (&mut *self.0.write(), version < FormatVersion::V5);
        if std::mem::replace(&mut known.has_old_fences, is_old) && !is_old {
            known.accounts.clear();
        }
    }

    /// For an institution, whose accounts may have grown up to the block at `height`.
    pub fn note_opening(&self, height: Height) {
        let known = &mut *self.0.write();
        known.accounts.retain(|_, own| own.is_some());
        known.opened_at = known.opened_at.max(height);
    }

    /// An account other than `lost` that had `key` when it was last read.
    pub fn other_with(&self, key: KeyNumber, lost: AccountId) -> Option<AccountId> {
        self.forget_key(lost);
        self.0
            .read()
            .accounts
            .iter()
            .find(|(_, own)| own.is_some_and(|own| own.key == Some(key)))
            .map(|(id, _)| *id)
    }

    /// Whoever has named a block beyond the `latest` may have been wrong about any account.
    fn forget_if_above(&self, latest: Height) {
        if self.0.read().read_at > latest {
            self.forget_all();
        }
    }

    pub fn forget_all(&self) {
        let known = &mut *self.0.write();
        (known.accounts, known.read_at) = Default::default();
        known.times_forgotten += 1;
    }

    /// The account may have been given another key.
    pub fn forget_key(&self, account: AccountId) {
        if let Some(Some(own)) = self.0.write().accounts.get_mut(&account) {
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
        if let Some(known) = self.accounts.0.read().accounts.get(&id) {
            return Ok(*known);
        }
        let generation = self.client.generation();
        if self.client.is_institution() {
            let floor = self.accounts.0.read().opened_at;
            return Box::pin(self.find_institutions(id, floor)).await;
        }
        match Box::pin(self.client.recent_account(id)).await {
            Err(error) if error.is_refusal(Cause::NotFound) => Ok(None),
            read => Ok(self.remember(id, generation, read?)),
        }
    }

    /// That it is a stranger's must hold at `floor` or later.
    async fn find_institutions(&self, id: AccountId, floor: Height) -> Result<Option<OwnAccount>> {
        let generation = self.client.generation();
        match self.client.recent_account_if_any(id, floor).await? {
            (height, Some(account)) => Ok(self.remember(id, generation, (height, account))),
            (height, None) => {
                let known = &mut *self.accounts.0.write();
                if known.generation == Some(generation)
                    && height >= known.opened_at
                    && known.accounts.len() < REMEMBERED_MAX
                {
                    known.accounts.entry(id).or_insert(None);
                }
                Ok(None)
            }
        }
    }

    /// The read has begun in `generation`.
    fn remember(&self, id: AccountId, generation: Generation, read: (Height, Account)) -> Option<OwnAccount> {
        let (height, Account { member, currency, key, institution, .. }) = read;
        let was_ahead = !self.progress.borrow().has(generation, height);
        let own = (member == self.options.member).then(|| OwnAccount {
            currency,
            institution,
            key: self.keys.find(&key),
            was_ahead,
        });
        let known = &mut *self.accounts.0.write();
        if known.accounts.len() >= REMEMBERED_MAX {
            known.accounts.clear();
        }
        if self.client.generation() == generation {
            known.accounts.insert(id, own);
            known.read_at = known.read_at.max(height);
        }
        own
    }

    pub async fn own(&self, caller: &Caller, id: AccountId) -> Result<OwnAccount> {
        let member = self.options.member;
        let foreign =
            || Kind::Forbidden.because(format!("account {id} is not one of yours at member {member}"));
        match self.find_own(caller, id).await? {
            // It may have been opened a moment ago.
            None if self.client.is_institution() && caller.lists(id) => {
                let latest = Box::pin(self.client.latest_header()).await?.height;
                Box::pin(self.find_institutions(id, latest)).await?.ok_or_else(foreign)
            }
            own => own.ok_or_else(foreign),
        }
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

    /// The account's key. Unless the index is known to have all that earlier keys have paid, also the block up to which they may have.
    pub async fn key_for(&self, caller: &Caller, id: AccountId) -> Result<(KeyNumber, Option<Height>)> {
        let times_forgotten = self.accounts.0.read().times_forgotten;
        let mut own = Some(self.own(caller, id).await?).filter(|own| own.key.is_some());
        if own.is_none() {
            let generation = self.client.generation();
            own = self.remember(
                id,
                generation,
                Box::pin(self.client.latest_account(id, Proofs::Checked)).await?,
            );
        }
        let Some(OwnAccount { key: Some(key), was_ahead, .. }) = own else {
            return Err(
                Kind::Forbidden.because(format!("adapter.toml does not list the key of account {id}"))
            );
        };
        let known = self.accounts.0.read();
        // If its height has just been forgotten, it takes a proof.
        let height = if known.times_forgotten == times_forgotten { known.read_at } else { Height(u64::MAX) };
        Ok((key, was_ahead.then_some(height)))
    }

    /// Waits until the index has all that earlier keys have paid from the account. That is by the `height` which [`Self::key_for`] has
    /// given with `key`. False if the generation has ended, or if the account is not as it was remembered.
    pub async fn reach_key(
        &self,
        generation: Generation,
        id: AccountId,
        key: KeyNumber,
        height: Height,
    ) -> Result<bool> {
        if let Ok(reached) = timeout(DOUBT_AFTER, self.reach(generation, height)).await {
            return reached;
        }
        // Nothing has proved that height, which may be one of a chain that has been given up.
        let currency = self.own(&Caller::of_all_accounts(), id).await?.currency;
        let proved = Box::pin(self.client.latest_account(id, Proofs::Checked)).await?;
        if proved.0 < height {
            self.accounts.forget_if_above(proved.0);
        }
        let (height, own) = (proved.0, self.remember(id, generation, proved));
        Ok(own.is_some_and(|own| (own.key, own.currency) == (Some(key), currency))
            && self.reach(generation, height).await?)
    }

    pub async fn unit(&self, currency: CurrencyId) -> Result<Unit> {
        let known = self.accounts.0.read().units.get(usize::from(currency.0)).copied();
        match known {
            Some(unit) => Ok(unit),
            None => self.read_unit(currency).await,
        }
    }

    /// The members may name the network's first money at any time.
    pub async fn look_for_a_name(&self) -> Result<()> {
        if self.unit(CurrencyId(0)).await?.is_nameless() {
            self.read_unit(CurrencyId(0)).await?;
        }
        Ok(())
    }

    pub async fn read_unit(&self, currency: CurrencyId) -> Result<Unit> {
        let generation = self.client.generation();
        let units: Vec<_> = Box::pin(self.client.currencies()).await?.iter().map(Unit::of).collect();
        let unit = units.get(usize::from(currency.0)).copied();
        let known = &mut *self.accounts.0.write();
        if self.client.generation() == generation {
            known.units = units;
        }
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
