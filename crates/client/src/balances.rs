//! What accounts can spend, and nothing else about them. Such a read takes a tenth of the bytes of a whole account, and its
//! proof under half.

use std::sync::Arc;

use switchyard_api::question::Call;
use switchyard_api::{AccountsReply, AccountsRequest, LatestBlock, READ_PROOFS_MAX};
use switchyard_types::{Account, AccountId, AccountsProof, Height, Scope, ValidatorId};

use crate::accounts::{check_proofs, claimed, require_seen};
use crate::grouping::fill_in;
use crate::latest::{Challenge, distinct, proved_latest};
use crate::link::Link;
use crate::race::Load;
use crate::setback::{Setback, decode};
use crate::sharing::Sharing;
use crate::{Cause, Client, Error, Proofs};

#[derive(Default)]
pub(crate) struct BalanceReads {
    proved: Sharing<AccountId, Balances, READ_PROOFS_MAX>,
    unproved: Sharing<AccountId, Balances, READ_PROOFS_MAX, READ_PROOFS_MAX>,
}

/// The answer that concurrent calls share.
struct Balances {
    height: Height,
    /// Ascending.
    ids: Arc<[AccountId]>,
    amounts: Amounts,
}

/// None for an account that must be read by itself.
type Amounts = Vec<Option<u64>>;

impl Balances {
    fn of(&self, id: AccountId) -> Option<(Height, u64)> {
        Some((self.height, self.amounts[self.ids.binary_search(&id).expect("it was asked for")]?))
    }
}

impl Client {
    /// What an account can spend, and at which height. It is as fresh as [`Self::latest_account`], and far cheaper.
    pub async fn latest_balance(&self, id: AccountId, proofs: Proofs) -> Result<(Height, u64), Error> {
        match self.shared_balances(self.validator_for(Scope::Account(id)), &[id], proofs).await?.of(id) {
            Some(balance) => Ok(balance),
            None => self.balance_by_itself(id).await,
        }
    }

    /// [`Self::latest_balance`] for each of any number of accounts, in their order. The heights may differ.
    pub async fn latest_balances(
        &self,
        ids: &[AccountId],
        proofs: Proofs,
    ) -> Vec<Result<(Height, u64), Error>> {
        let read = |prefer, ids: Vec<AccountId>| async move {
            match self.shared_balances(prefer, &ids, proofs).await {
                Ok(shared) => {
                    let found = ids.iter().map(|id| shared.of(*id).map(Ok)).collect();
                    fill_in(found, |place| self.balance_by_itself(ids[place])).await
                }
                Err(error) => vec![Err(error); ids.len()],
            }
        };
        self.read_in_parts(ids, |id| *id, read).await
    }

    async fn shared_balances(
        &self,
        prefer: Option<ValidatorId>,
        ids: &[AccountId],
        proofs: Proofs,
    ) -> Result<Arc<Balances>, Error> {
        let (reads, takes_word) = (&self.shared.balances, proofs == Proofs::Skipped);
        let ask = move |client, ids| request(client, prefer, ids, takes_word);
        match takes_word {
            true => reads.unproved.join(self, prefer, ids, ask).await,
            false => reads.proved.join(self, prefer, ids, ask).await,
        }
    }

    async fn balance_by_itself(&self, id: AccountId) -> Result<(Height, u64), Error> {
        Box::pin(self.latest_accounts(&[id])).await.map(|read| (read.height, read.accounts[0].balance))
    }
}

async fn request(
    client: Client,
    prefer: Option<ValidatorId>,
    ids: Vec<AccountId>,
    takes_word: bool,
) -> Result<Balances, Error> {
    let ids = distinct(ids);
    if client.is_institution() && !takes_word {
        return match Box::pin(client.latest_accounts(&ids)).await {
            Err(error) if error.is_refusal(Cause::NotFound) => {
                Ok(Balances { height: Height(0), amounts: vec![None; ids.len()], ids })
            }
            read => read.map(|its| Balances {
                height: its.height,
                amounts: its.accounts.iter().map(|its| Some(its.balance)).collect(),
                ids,
            }),
        };
    }
    let (client, load) = (client.for_accounts(ids.len()), Load { items: ids.len(), takes_word });
    loop {
        let (asking, floor) = (client.asking(), client.height_seen());
        let ask = |link: Arc<Link>| {
            let (client, ids) = (client.clone(), ids.clone());
            async move {
                let (height, amounts) = if takes_word && client.takes_word_of(link.validator, prefer) {
                    ask_for_word(&client, &link, &ids, floor).await?
                } else if client.is_institution() {
                    (Height(0), vec![None; ids.len()])
                } else if takes_word
                    && client.prefers_witnesses(&link, ids.len())
                    && let Some(agreed) = Box::pin(ask_witnesses(&client, &link, &ids)).await?
                {
                    agreed
                } else {
                    Box::pin(ask_for_proof(&client, &link, &ids, floor)).await?
                };
                Ok(Balances { height, ids, amounts })
            }
        };
        let balances = client.read_many(prefer, load, ask).await;
        if !client.has_news(asking) && !client.has_lapsed_words(asking) {
            return balances;
        }
    }
}

fn request_for(ids: &[AccountId]) -> AccountsRequest {
    let accounts = ids.iter().map(|id| id.0).collect();
    AccountsRequest { accounts, balances_only: true, with_missing: true, ..AccountsRequest::default() }
}

async fn ask_for_word(
    client: &Client,
    link: &Link,
    ids: &[AccountId],
    floor: Height,
) -> Result<(Height, Amounts), Setback> {
    let request = AccountsRequest { without_proofs: true, ..request_for(ids) };
    let reply = link.api.clone().get_accounts(request).await?.into_inner();
    link.require_network(client.network_id()).await?;
    require_seen(link, Height(reply.height), floor).await?;
    Ok((Height(reply.height), stated(ids, &reply)?))
}

/// The `failover` proves which block is the latest, and with it that the chain is canonical.
async fn ask_witnesses(
    client: &Client,
    failover: &Arc<Link>,
    ids: &Arc<[AccountId]>,
) -> Result<Option<(Height, Amounts)>, Setback> {
    let (height, asked) = (proved_latest(client, failover).await?.height, ids.clone());
    let request = AccountsRequest { height: Some(height.0), without_proofs: true, ..request_for(ids) };
    let word = move |reply: AccountsReply| stated(&asked, &reply).ok().filter(|_| reply.height == height.0);
    let agreed = client.agreed_word(failover.validator, Call::GetAccounts(request), word).await;
    Ok(agreed.map(|amounts| (height, amounts)))
}

async fn ask_for_proof(
    client: &Client,
    link: &Link,
    ids: &[AccountId],
    floor: Height,
) -> Result<(Height, Amounts), Setback> {
    let (challenge, mut api) = (Challenge::new(), link.api.clone());
    let request = AccountsRequest { nonce: challenge.nonce(), joint_proof: true, ..request_for(ids) };
    let reply = link.or_signed(api.get_accounts(request.clone()), Call::GetAccounts(request)).await?;
    let (finality, freshness) = (reply.finality.clone(), reply.freshness.clone());
    let block = LatestBlock { height: reply.height, finality, freshness };
    let header = challenge.check(client, link, &block, floor).await?;
    if reply.balances.is_empty() {
        let accounts = check_proofs(&client.network().genesis, &header, ids, &reply)?;
        return Ok((header.height, accounts.map_or_else(|| vec![None; ids.len()], amounts_of)));
    }
    match decode::<AccountsProof>(&reply.proof)?.check_balances(ids, &header)? == reply.balances {
        true => Ok((header.height, stated(ids, &reply)?)),
        false => Err(Setback::lie(format!("a balance differs from its proof at block {}", header.height))),
    }
}

/// A validator may answer with whole accounts, as release 0.8.0 always does.
fn stated(ids: &[AccountId], reply: &AccountsReply) -> Result<Amounts, Setback> {
    match reply.balances.len() == ids.len() {
        true => Ok(reply.balances.iter().copied().map(Some).collect()),
        false => claimed(ids, reply).map(amounts_of),
    }
}

fn amounts_of(accounts: Vec<Option<Account>>) -> Amounts {
    accounts.into_iter().map(|account| Some(account?.balance)).collect()
}
