//! Reading the latest state from one validator, which proves that it is the latest.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::question::Call;
use switchyard_api::{AccountsRequest, Cause, LatestBlock};
use switchyard_types::*;
use tokio::time::Instant;

use crate::accounts::check_proofs;
use crate::link::Link;
use crate::setback::{Setback, decode};
use crate::standing::Proved;
use crate::{Accounts, Client, Error, Proofs};

/// The answer that concurrent calls share.
pub(crate) struct Latest {
    header: Header,
    /// Ascending.
    ids: Arc<[AccountId]>,
    /// One for each id, unless it is block 0 and the genesis is short.
    accounts: Option<Vec<Option<Account>>>,
}

impl Client {
    /// A header that is as fresh as [`Self::latest_accounts`].
    pub async fn latest_header(&self) -> Result<Header, Error> {
        Ok(self.shared.latest.join(self, &[], request).await?.header.clone())
    }

    /// Up to 1,000 accounts, in a state that is proved to be no older than any acknowledged to anyone before the call.
    /// Concurrent calls for a few accounts each share their requests.
    pub async fn latest_accounts(&self, ids: &[AccountId]) -> Result<Accounts, Error> {
        let latest = match self.for_accounts(ids.len()) {
            bulk @ Self { is_bulk: true, .. } => Arc::new(request(bulk, ids.to_vec()).await?),
            _ => self.shared.latest.join(self, ids, request).await?,
        };
        let height = latest.header.height;
        let Some(proved) = &latest.accounts else {
            return self.page(ids, Some(height), Proofs::Witnessed).await;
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

async fn request(client: Client, mut ids: Vec<AccountId>) -> Result<Latest, Error> {
    let prefer = ids.first().and_then(|first| client.validator_for(Scope::Account(*first)));
    ids.sort_unstable();
    ids.dedup();
    let (client, ids) = (client.for_accounts(ids.len()), Arc::<[_]>::from(ids));
    loop {
        let (asking, floor) = (client.asking(), client.height_seen());
        let latest = client.read(prefer, |link| ask(client.clone(), link, ids.clone(), floor)).await;
        if !client.has_news(asking) {
            return latest;
        }
    }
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
        with_missing: true,
        ..AccountsRequest::default()
    };
    let mut api = link.api.clone();
    let plain = api.get_accounts(request.clone());
    let reply = link.or_signed(plain, Call::GetAccounts(request)).await?;
    let block = LatestBlock { height: reply.height, finality: reply.finality, freshness: reply.freshness };
    let header = challenge.check(&client, &link, &block, floor).await?;
    let accounts = check_proofs(&client.network().genesis, &header, &ids, &reply.accounts)?;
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
        client.shared.standing.note(Proved::new(asked_at, era, link.validator));
        Ok(header)
    }
}
