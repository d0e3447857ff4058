//! Reads of very many accounts. Each validator limits its reads, so they are shared out among several.

use std::time::Duration;

use switchyard_client::{Cause, Client, Error, Proofs};
use switchyard_types::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

/// How much later than the first a validator may answer and still count as near.
const GRACE: Duration = Duration::from_millis(50);

/// The validators that were quickest to answer a read of the latest state. Their word is not proved.
pub(crate) struct Nearby {
    /// Each asks one validator. The quickest comes first.
    clients: Vec<Client>,
    /// The lowest that they gave, at which accounts are read.
    pub height: Height,
}

impl Nearby {
    pub async fn find(client: &Client) -> Result<Self, Error> {
        let ask = |validator| {
            let client = client.only(validator);
            async move { client.accounts(&[], None, Proofs::Checked).await.map(|read| (client, read.height)) }
        };
        let mut asked: JoinSet<_> = client.network().committee().validators().map(ask).collect();
        let mut near = loop {
            match asked.join_next().await.expect("a network has a validator").expect("a read does not panic")
            {
                Ok((client, height)) => break Self { clients: vec![client], height },
                Err(error) if asked.is_empty() => return Err(error),
                Err(_) => {}
            }
        };
        let deadline = Instant::now() + GRACE;
        while let Ok(Some(answer)) = timeout_at(deadline, asked.join_next()).await {
            if let Ok(Ok((client, height))) = answer {
                near.clients.push(client);
                near.height = near.height.min(height);
            }
        }
        Ok(near)
    }

    pub fn nearest(&self) -> &Client {
        &self.clients[0]
    }

    pub async fn accounts(&self, accounts: &[AccountId]) -> Result<Vec<Account>, Error> {
        let read = |(client, share): (&Client, &[AccountId])| {
            let (client, share, height) = (client.clone(), share.to_vec(), self.height);
            tokio::spawn(async move { client.accounts(&share, Some(height), Proofs::Skipped).await })
        };
        let shares = accounts.chunks(accounts.len().div_ceil(self.clients.len()).max(1));
        let reads: Vec<_> = self.clients.iter().zip(shares).map(read).collect();
        let mut all = Vec::with_capacity(accounts.len());
        for read in reads {
            all.extend(read.await.expect("a read does not panic")?.accounts);
        }
        Ok(all)
    }

    /// The `founded` accounts of the genesis, and those opened since.
    pub async fn all_accounts(&self, founded: u32) -> Result<Vec<Account>, Error> {
        let mut all = self.accounts(&(0..founded).map(AccountId).collect::<Vec<_>>()).await?;
        loop {
            match self.accounts(&[AccountId(all.len() as u32)]).await {
                Ok(opened) => all.extend(opened),
                Err(error) if error.is_refusal(Cause::NotFound) => return Ok(all),
                Err(error) => return Err(error),
            }
        }
    }
}
