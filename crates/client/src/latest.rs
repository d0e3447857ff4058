//! Reading the latest state from one validator, which proves that it is the latest or is taken at its word.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::question::Call;
use switchyard_api::{AccountsRequest, Cause, LatestBlock, READ_PROOFS_MAX, checked_by_client};
use switchyard_types::{Account, AccountId, FreshnessProof, Header, Height, Nonce, Scope, ValidatorId};
use tokio::time::Instant;

use crate::accounts::{BULK_ACCOUNTS_MIN, check_proofs, claimed, require_seen};
use crate::canonical::Proved;
use crate::link::Link;
use crate::race::Load;
use crate::setback::{Setback, decode};
use crate::sharing::Sharing;
use crate::{Accounts, Client, Error, Proofs};

#[derive(Default)]
pub(crate) struct LatestReads {
    /// Payments may wait for these, so they take no turns with a flood of balances.
    headers: Sharing<AccountId, Latest>,
    proved: Sharing<AccountId, Latest, READ_PROOFS_MAX>,
    unproved: Sharing<AccountId, Claimed, READ_PROOFS_MAX>,
    recent: Sharing<AccountId, Claimed, READ_PROOFS_MAX>,
}

/// One validator's word on the accounts that concurrent calls have asked for.
struct Claimed {
    height: Height,
    /// Ascending.
    ids: Arc<[AccountId]>,
    accounts: Vec<Option<Account>>,
}

impl Claimed {
    fn account(&self, id: AccountId) -> Option<Account> {
        self.accounts[self.ids.binary_search(&id).expect("it was asked for")]
    }
}

/// The proved answer that concurrent calls share.
struct Latest {
    header: Header,
    /// Ascending.
    ids: Arc<[AccountId]>,
    /// One for each id, unless it is block 0 and the genesis is short.
    accounts: Option<Vec<Option<Account>>>,
}

impl Client {
    /// A header that is as fresh as [`Self::latest_accounts`].
    pub async fn latest_header(&self) -> Result<Header, Error> {
        Ok(self.shared.latest.headers.join(self, self.first, &[], request).await?.header.clone())
    }

    /// An account's latest state, as [`Self::latest_accounts`] gives it. With [`Proofs::Skipped`] it takes the word of the
    /// validator of the account's member, which costs both ends far less. Any that stands in for that one must give proofs.
    pub async fn latest_account(&self, id: AccountId, proofs: Proofs) -> Result<(Height, Account), Error> {
        if proofs == Proofs::Skipped {
            let word = self
                .shared
                .latest
                .unproved
                .join(self, self.preferred_for(&[id]), &[id], |client, ids| request_word(client, ids, false))
                .await?;
            if let Some(account) = word.account(id) {
                return Ok((word.height, account));
            }
        }
        self.latest_accounts(&[id]).await.map(|read| (read.height, read.accounts[0]))
    }

    /// As [`Self::latest_account`] without proofs, but the state may be a few blocks old or may have been undone. The validator
    /// then need not ask its peers, so this suits what seldom or never changes, such as the currency.
    pub async fn recent_account(&self, id: AccountId) -> Result<(Height, Account), Error> {
        let ask = |client, ids| request_word(client, ids, true);
        let word = self.shared.latest.recent.join(self, self.preferred_for(&[id]), &[id], ask).await?;
        match word.account(id) {
            Some(account) => Ok((word.height, account)),
            None => Box::pin(self.latest_account(id, Proofs::Checked)).await,
        }
    }

    /// As [`Self::recent_account`], but it also takes the word that there is no such account, if that speaks of block `floor`
    /// or a later one. To an institution, that is so of every account but its own.
    pub async fn recent_account_if_any(
        &self,
        id: AccountId,
        floor: Height,
    ) -> Result<(Height, Option<Account>), Error> {
        let ask = |client, ids| request_word(client, ids, true);
        let word = self.shared.latest.recent.join(self, self.preferred_for(&[id]), &[id], ask).await?;
        if word.account(id).is_some() || word.height >= floor.max(Height(1)) {
            return Ok((word.height, word.account(id)));
        }
        let height = self.latest_header().await?.height;
        match Box::pin(self.account(id, Some(height))).await {
            Err(error) if error.is_refusal(Cause::NotFound) => Ok((height, None)),
            read => Ok((height, Some(read?.1))),
        }
    }

    /// A caller that skips proofs trusts the validator that it has chosen or that holds the account, and its own observers.
    pub(crate) fn takes_word_of(&self, source: ValidatorId, prefer: Option<ValidatorId>) -> bool {
        self.takes_any_word || self.only.or(prefer) == Some(source) || self.is_observer(source)
    }

    fn preferred_for(&self, ids: &[AccountId]) -> Option<ValidatorId> {
        ids.first().and_then(|first| self.validator_for(Scope::Account(*first)))
    }

    /// Up to 1,000 accounts, in a state that is proved to be no older than any acknowledged to anyone before the call.
    /// Concurrent calls for a few accounts each share their requests.
    pub async fn latest_accounts(&self, ids: &[AccountId]) -> Result<Accounts, Error> {
        // The rare paths are boxed, so that each of many thousand waiting calls stays small.
        if self.is_institution() {
            return Box::pin(self.accounts(ids, None, Proofs::Witnessed)).await;
        }
        let (reads, prefer) = (&self.shared.latest.proved, self.preferred_for(ids));
        let latest = match self.is_bulk || ids.len() >= BULK_ACCOUNTS_MIN {
            true => {
                Arc::new(Box::pin(reads.alone(self, prefer, |client| request(client, ids.to_vec()))).await?)
            }
            false => reads.join(self, prefer, ids, request).await?,
        };
        let height = latest.header.height;
        let Some(proved) = &latest.accounts else {
            return Box::pin(self.page(ids, Some(height), Proofs::Witnessed)).await;
        };
        let account = |id| {
            proved[latest.ids.binary_search(id).expect("it was asked for")].ok_or_else(|| Error::Refused {
                cause: Cause::NotFound,
                detail: format!("there is no account {id} at height {height}"),
            })
        };
        Ok(Accounts { height, accounts: ids.iter().map(account).collect::<Result<_, _>>()?, proved: true })
    }
}

pub(crate) fn distinct(mut ids: Vec<AccountId>) -> Arc<[AccountId]> {
    ids.sort_unstable();
    ids.dedup();
    ids.into()
}

async fn request_word(client: Client, ids: Vec<AccountId>, may_lag: bool) -> Result<Claimed, Error> {
    let (prefer, ids, floor) = (client.preferred_for(&ids), distinct(ids), client.height_seen());
    let hear = |link: Arc<Link>| {
        let (client, ids) = (client.clone(), ids.clone());
        async move {
            if !client.takes_word_of(link.validator, prefer) {
                if client.is_institution() {
                    // The caller asks witnesses.
                    return Ok(Claimed { height: Height(0), accounts: vec![None; ids.len()], ids });
                }
                let Latest { header, ids, accounts } = Box::pin(ask(client, link, ids, floor)).await?;
                let accounts = accounts.unwrap_or_else(|| vec![None; ids.len()]);
                return Ok(Claimed { height: header.height, ids, accounts });
            }
            let request = AccountsRequest {
                accounts: ids.iter().map(|id| id.0).collect(),
                height: if may_lag { Some(link.recent_height().await?.0) } else { None },
                without_proofs: true,
                with_missing: true,
                ..AccountsRequest::default()
            };
            let request = if may_lag { checked_by_client(request) } else { tonic::Request::new(request) };
            let reply = link.api.clone().get_accounts(request).await?.into_inner();
            link.require_network(client.network_id()).await?;
            if !may_lag {
                require_seen(&link, Height(reply.height), floor).await?;
            }
            Ok(Claimed { height: Height(reply.height), accounts: claimed(&ids, &reply)?, ids })
        }
    };
    // Payments wait for what may lag, such as a currency, so its copies are not rationed by their size.
    let load = Load { items: if may_lag { 0 } else { ids.len() }, takes_word: true };
    client.for_accounts(ids.len()).read_many(prefer, load, hear).await
}

async fn request(client: Client, ids: Vec<AccountId>) -> Result<Latest, Error> {
    let (prefer, ids) = (client.preferred_for(&ids), distinct(ids));
    let (client, load) = (client.for_accounts(ids.len()), Load { items: ids.len(), takes_word: false });
    loop {
        let (asking, floor) = (client.asking(), client.height_seen());
        let latest =
            client.read_many(prefer, load, |link| ask(client.clone(), link, ids.clone(), floor)).await;
        if !client.has_news(asking) {
            return latest;
        }
    }
}

/// The latest header, as the source at `link` proves it.
pub(crate) async fn proved_latest(client: &Client, link: &Arc<Link>) -> Result<Header, Setback> {
    Ok(Box::pin(ask(client.clone(), link.clone(), Arc::default(), client.height_seen())).await?.header)
}

async fn ask(
    client: Client,
    link: Arc<Link>,
    ids: Arc<[AccountId]>,
    floor: Height,
) -> Result<Latest, Setback> {
    let challenge = Challenge::new();
    let request = AccountsRequest {
        accounts: ids.iter().map(|id| id.0).collect(),
        nonce: challenge.nonce(),
        joint_proof: true,
        with_missing: true,
        ..AccountsRequest::default()
    };
    let mut api = link.api.clone();
    let plain = api.get_accounts(request.clone());
    let reply = link.or_signed(plain, Call::GetAccounts(request)).await?;
    let block = LatestBlock {
        height: reply.height,
        finality: reply.finality.clone(),
        freshness: reply.freshness.clone(),
    };
    let header = challenge.check(&client, &link, &block, floor).await?;
    let accounts = check_proofs(&client.network().genesis, &header, &ids, &reply)?;
    Ok(Latest { header, ids, accounts })
}

/// What one request for the latest state must be answered with a proof for.
pub(crate) struct Challenge {
    asked_at: Instant,
    nonce: Nonce,
}

impl Challenge {
    pub fn new() -> Self {
        Self { asked_at: Instant::now(), nonce: Nonce(rand::random()) }
    }

    pub fn nonce(&self) -> Bytes {
        Bytes::copy_from_slice(&self.nonce.0)
    }

    /// The client had seen the block at `floor` when the read began. Keys that have retired since could attest an older one.
    pub async fn check(
        self,
        client: &Client,
        link: &Link,
        reply: &LatestBlock,
        floor: Height,
    ) -> Result<Header, Setback> {
        let Self { asked_at, nonce } = self;
        let header = match Height(reply.height) {
            Height(0) => client.network().genesis.header(),
            height => link.chain.prove_at(height, &reply.finality, &link.api).await?.header().clone(),
        };
        let (proof, epoch) = (decode::<FreshnessProof>(&reply.freshness)?, header.epoch_after());
        link.chain.require_generation(proof.attestations.generation, epoch, &link.api).await?;
        if header.height < floor {
            return Err(Setback::older_than_seen(header.height, floor));
        }
        let era = link.chain.check_in_era(epoch, |epochs| proof.check_latest(&nonce, &header, epochs))?;
        client.shared.canonical.note(Proved::new(asked_at, era, link.validator));
        Ok(header)
    }
}
