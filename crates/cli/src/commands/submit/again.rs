//! The name under which a job's refused lines are paid. It follows from that job's name, since under a name of the
//! user's choosing the same results could be paid any number of times.

use std::collections::BTreeSet;

use switchyard_client::Client;
use switchyard_crypto::HashDomain;
use switchyard_types::limits::NAME_BYTES_MAX;
use switchyard_types::*;

use crate::failure::Failure;

const AGAIN: HashDomain = HashDomain::new("switchyard 1 again");

/// The name that the user has `given` counts only if it has been used: release 0.4.0 paid refused lines under it.
pub async fn label(
    client: &Client,
    first_job: &str,
    payers: &BTreeSet<AccountId>,
    given: Option<String>,
) -> Result<String, Failure> {
    let parts: Vec<_> = payers.iter().map(|payer| (Scope::Account(*payer), 0)).collect();
    let is_used = async |label| {
        client.first_uses(label, &parts).await.map(|found| found.uses.iter().any(Option::is_some))
    };
    if !is_used(first_job).await? {
        let message = format!(
            "no payer in these results has run a job named {first_job:?}, so nothing was sent. If a spreadsheet \
             has changed the column `name`, put it back"
        );
        return Err(Failure::input("bad_file", message));
    }
    if let Some(given) = &given
        && is_used(given).await?
    {
        return Ok(given.clone());
    }
    let label = Some(format!("{first_job}+refused")).filter(|label| label.len() <= NAME_BYTES_MAX);
    Ok(label.unwrap_or_else(|| format!("{:.32}+refused", hex::encode(AGAIN.hash(first_job.as_bytes()).0))))
}
