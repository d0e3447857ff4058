//! An open institution has one fence for all its keys, so a tenure shuts out an earlier adapter whatever keys that has.

use foldhash::HashMap;
use switchyard_types::{Account, AccountId, InstitutionId, OPENING_FENCE};
use tokio::sync::OnceCell;

use super::contest::Fences;
use super::keys::KeyNumber;
use super::tenure::Tenure;
use crate::caller::Caller;
use crate::problem::{Kind, Result, require};
use crate::service::Adapter;

/// For each key whose fence is that of an open institution.
pub type Institutions = HashMap<KeyNumber, InstitutionId>;

/// The fence in force for an `account` of [`switchyard_client::Client::fenced_accounts`]. The opening of a record is no
/// other adapter's raise, so it leaves the fence as one that nobody has raised.
pub fn raised_fence(account: &Account) -> u64 {
    if account.fence == OPENING_FENCE { 0 } else { account.fence }
}

/// One try's raises of the institutions' fences, each of which serves all of its keys.
pub struct SharedRaises(HashMap<InstitutionId, OnceCell<u64>>);

impl SharedRaises {
    /// A fence that an earlier try has `raised` counts while it is `standing`.
    pub fn new(institutions: &Institutions, raised: &Fences, standing: &Fences) -> Self {
        let mut cells = HashMap::<_, OnceCell<_>>::default();
        for (key, institution) in institutions {
            let cell = cells.entry(*institution).or_default();
            if let Some(fence) = raised.get(key).filter(|fence| standing.get(key) == Some(fence)) {
                cell.set(*fence).ok();
            }
        }
        Self(cells)
    }

    pub async fn raise(&self, adapter: &Adapter, institution: InstitutionId) -> Result<u64> {
        self.0[&institution].get_or_try_init(|| adapter.raise_institutions_fence(institution)).await.copied()
    }
}

impl Adapter {
    async fn raise_institutions_fence(&self, id: InstitutionId) -> Result<u64> {
        let registry = self.client.registry().await?;
        let record = registry
            .institution(id)
            .ok_or_else(|| Kind::Unavailable.because("a recovery has undone the record"))?;
        let ids = Vec::from_iter(record.settlement_accounts().map(|its| its.account));
        for (account, state) in ids.iter().zip(self.client.latest_accounts(&ids).await?.accounts) {
            if let Some(key) = self.keys.find(&state.key) {
                return Ok(self.client.raise_fence(&*self.keys.get(key).signer, *account).await?.0.number);
            }
        }
        Err(Kind::WrongKey.because(format!(
            "adapter.toml lists a key of {}, but that of none of its settlement accounts. Only those raise its fence",
            record.bic().unwrap_or_default()
        )))
    }

    /// Whether the fence that `tenure` has for `key` is the one in force for `account`. False if the tenure has ended.
    pub(super) async fn has_fence_of(
        &self,
        tenure: &Tenure,
        key: KeyNumber,
        account: AccountId,
    ) -> Result<bool> {
        let (registry, fenced_as) = (self.registry(), tenure.institutions.get(&key).copied());
        if !registry.has_institutions() && fenced_as.is_none() {
            return Ok(true);
        }
        let known = self.own(&Caller::of_all_accounts(), account).await?.institution;
        if known.filter(|_| registry.open_record(known).is_some()) == fenced_as {
            return Ok(true);
        }
        let latest = Box::pin(self.client.fenced_accounts(&[account])).await?.accounts[0].institution;
        if !self.lasts(tenure, Some(key)).await? {
            return Ok(false);
        }
        require!(
            latest == fenced_as,
            WrongKey,
            "account {account} shares its key with an account that is not in the same institution, so the two have different \
             fences. Give the institution keys of its own"
        );
        Ok(true)
    }
}
