//! The check that only a dry run makes: a real run has the ledger refuse such lines, and pays the others.

use switchyard_client::{Cause, Client, Error, Job, Proofs, Verdict};
use switchyard_types::AccountId;
use switchyard_user_io::Failure;

/// Fails at the first open line that names an account which does not exist. An institution can check only those that act.
pub async fn require_known(
    client: &Client,
    job: &Job,
    verdicts: &[Verdict],
    lines: &[usize],
) -> Result<(), Failure> {
    let mut seen = std::collections::HashSet::new();
    let open = job.action().lines().zip(lines).zip(verdicts).filter(|(_, verdict)| verdict.is_open());
    let named = open.flat_map(|((line, number), _)| {
        let readable = line.accounts().filter(move |its| !client.is_institution() || *its == line.actor());
        readable.map(move |account| (account, *number))
    });
    let (accounts, numbers): (Vec<_>, Vec<_>) = named.filter(|(account, _)| seen.insert(*account)).unzip();
    let Some(place) = first_unknown(client, &accounts).await? else { return Ok(()) };
    let (account, line) = (accounts[place], numbers[place]);
    let message = format!("line {line}: account {account} does not exist. Nothing was sent");
    Err(Failure::refused("unknown_account", message).with("account", account).with("line", line))
}

/// A read says only that some account is missing, so this halves the list until one is left.
async fn first_unknown(client: &Client, accounts: &[AccountId]) -> Result<Option<usize>, Error> {
    let height = Some(client.latest_header().await?.height);
    let all_exist = async |some| match client.accounts(some, height, Proofs::Witnessed).await {
        Err(error) if error.is_refusal(Cause::NotFound) => Ok(false),
        read => read.map(|_| true),
    };
    if accounts.is_empty() || all_exist(accounts).await? {
        return Ok(None);
    }
    let mut suspects = 0..accounts.len();
    while suspects.len() > 1 {
        let middle = suspects.start.midpoint(suspects.end);
        match all_exist(&accounts[suspects.start..middle]).await? {
            true => suspects.start = middle,
            false => suspects.end = middle,
        }
    }
    Ok(Some(suspects.start))
}
