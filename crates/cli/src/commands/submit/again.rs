//! The name under which a job's refused lines are paid. It follows from that job's name, since under a name of the
//! user's choosing the same results could be paid any number of times.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_client::Client;
use switchyard_crypto::HashDomain;
use switchyard_types::limits::NAME_BYTES_MAX;
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::job::claim_label;

const AGAIN: HashDomain = HashDomain::new("switchyard 1 again");

/// By payer, the ids of the submissions whose lines were refused.
type Refused = BTreeMap<AccountId, BTreeSet<String>>;

/// Release 0.4.0 paid refused lines under any name, and claimed none. So a name that the user has `given` counts if these
/// payers have used it, and of a job without claims only the user knows whether there is such a name. A job
/// with claims has no such run, since the validators that took them let that release begin no job.
pub async fn label(
    client: &Client,
    first_job: &str,
    refused: Refused,
    given: Option<String>,
) -> Result<String, Failure> {
    let parts = parts_of(&refused, 0);
    require_own_lines(client, first_job, refused).await?;
    let users_of = async |label: &str| {
        client.first_uses(label, &parts).await.map(|found| found.uses.iter().flatten().count())
    };
    if let Some(given) = &given
        && users_of(given).await? > 0
    {
        return Ok(given.clone());
    }
    let label = Some(format!("{first_job}+refused")).filter(|label| label.len() <= NAME_BYTES_MAX);
    let label =
        label.unwrap_or_else(|| format!("{:.32}+refused", hex::encode(AGAIN.hash(first_job.as_bytes()).0)));
    if given.as_ref() == Some(&label)
        || users_of(&claim_label(first_job, 0)).await? == parts.len()
        || users_of(&label).await? > 0
    {
        return Ok(label);
    }
    let message = format!(
        "the job {first_job:?} may be from an earlier release, which sent refused lines under any name, so nothing was \
         sent. If these lines have been sent again, give that run's --name. If they have not, give --name {label:?}"
    );
    Err(Failure::input("usage", message))
}

fn parts_of(refused: &Refused, part: u32) -> Vec<(Scope, u32)> {
    refused.keys().map(|payer| (Scope::Account(*payer), part)).collect()
}

/// Names are kept by payer, so a line that was given another payer could be paid once more by each.
async fn require_own_lines(client: &Client, job: &str, mut unseen: Refused) -> Result<(), Failure> {
    let mut part = 0;
    while !unseen.is_empty() {
        let found = client.first_uses(job, &parts_of(&unseen, part)).await?;
        for ((payer, ids), first) in unseen.iter_mut().zip(found.uses) {
            match first.ok_or_else(|| not_its_line(*payer, job))?.result {
                Some(result) => _ = ids.remove(&result.id.to_string()),
                // Release 0.3.0 kept no id with a name.
                None => ids.clear(),
            }
        }
        unseen.retain(|_, ids| !ids.is_empty());
        part += 1;
    }
    Ok(())
}

fn not_its_line(payer: AccountId, job: &str) -> Failure {
    let message = format!(
        "a refused line from account {payer} is not one that this account sent under the name {job:?}, so nothing \
         was sent. If a cell under `from`, `id` or `name` has been changed, put it back"
    );
    Failure::input("bad_file", message)
}
