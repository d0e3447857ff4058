//! Lets `account open` without a name open one account for each key.

use serde_json::json;
use switchyard_client::{Client, Proofs};
use switchyard_types::{AccountId, FormatVersion, Outcome, PublicKey, ValidatorId};
use switchyard_user_io::{Failure, Report};

pub fn default_label(key: &PublicKey) -> String {
    format!("open-{:.48}", key.to_string())
}

/// Release 0.3.0 gave such an order no name, so on its networks the opened accounts are searched for the key.
pub async fn before_upgrade(
    client: &Client,
    member: ValidatorId,
    key: &PublicKey,
) -> Result<Option<Report>, Failure> {
    let genesis = &client.network().genesis;
    if genesis.format_version() > FormatVersion::V1 {
        return Ok(None);
    }
    let newest = client.latest_header().await?.height;
    let count = client.account_count(newest).await?;
    let ids: Vec<_> = (genesis.account_count()..count).map(AccountId).collect();
    if ids.is_empty() {
        return Ok(None);
    }
    let accounts = client.accounts(&ids, Some(newest), Proofs::Witnessed).await?.accounts;
    let found =
        ids.into_iter().zip(accounts).find(|(_, account)| (account.member, account.key) == (member, *key));
    Ok(found.map(|(account, _)| {
        let text = format!(
            "account {account}\nThis key has had that account since before. Nothing was done again.\n"
        );
        Report::new(text, json!({"status": Outcome::Settled.name(), "account": account, "repeat": true}))
    }))
}
