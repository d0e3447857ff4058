//! Seeing one submission through, or finding what an earlier run under its name did.

use std::time::Duration;

use switchyard_client::{Cause, Client, Error, FirstUses};
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::receipts::{Run, Summary};
use crate::user::signing::operators_after;
use crate::user::values::show_time;

const PRUNED_RECEIPT_WAIT: Duration = Duration::from_secs(3);
/// For the validator that has just said that it is ready. After that, the others are asked.
const QUICK_WAIT: Duration = Duration::from_secs(1);

pub async fn send(
    client: &Client,
    key: &SecretKey,
    label: Option<String>,
    action: Action,
) -> Result<Summary, Failure> {
    let name = label.map(|label| Name::of_job(label, &action));
    send_signed(client, scope_of(&action), || Ok(client.sign(key, name.clone(), action.clone()))).await
}

fn scope_of(action: &Action) -> Scope {
    action.scope()
}

/// Waits for a validator that is ready, and only then has `sign` make the submission, so that its id has its
/// life ahead.
pub async fn send_signed(
    client: &Client,
    scope: Scope,
    sign: impl Fn() -> Result<Submission, Failure>,
) -> Result<Summary, Failure> {
    let validator = client.ready(client.validator_for(scope)).await?;
    let refusal = lack_of_authority(client, validator, &sign()?).await?;
    // That check took time, and may have shown a newer block to date the id by.
    let submission = sign()?;
    let content = &submission.content;
    if let Some(refusal) = refusal {
        // A rerun gets its first result under any key.
        let first = match &content.name {
            Some(name) => earlier_run(client, &name.label, &content.action).await,
            None => Ok(None),
        };
        let first = first.or_else(|failure| if failure.is_conflict() { Ok(None) } else { Err(failure) })?;
        return first.ok_or_else(|| Failure::from(refusal).with("id", content.id.to_string()));
    }
    match (client.submit(&submission, Some(validator)).await, &content.name) {
        (Ok(confirmation), _) => {
            let run = if confirmation.id() == content.id { Run::First } else { Run::Repeat };
            Ok(Summary::of(confirmation).of_run(run))
        }
        (Err(Error::UsedBeforeUpgrade { first }), _) => Ok(Summary::of(first).of_run(Run::RepeatOrNew)),
        (Err(error @ Error::Refused { cause: Cause::Used | Cause::Conflict, .. }), Some(name)) => {
            let unread = |error: Error| match error.is_refusal(Cause::Used) {
                true => {
                    unknown(Error::Unknown { last: Some(Cause::Used), detail: error.to_string() }, content)
                }
                false => error.into(),
            };
            let found = uses_of(client, name, scope).await.unwrap_or_default();
            first_result(client, name, &content.action, found).await?.ok_or_else(|| unread(error))
        }
        (Err(error @ Error::Unknown { .. }), _) => Err(unknown(error, content)),
        (Err(error), _) => Err(Failure::from(error).with("id", content.id.to_string())),
    }
}

/// The refusal that the ledger would give its key now. That is final only while nothing has been sent, since a copy
/// that has left can settle once the key is right.
async fn lack_of_authority(
    client: &Client,
    ready: ValidatorId,
    submission: &Submission,
) -> Result<Option<Error>, Failure> {
    let refused = |cause, detail: &str| Some(Error::Refused { cause, detail: detail.into() });
    let is_owner = match submission.content.scope() {
        Scope::Member(member) => {
            let operators = operators_after(client, &client.latest_header().await?).await?;
            operators.get(member.index()) == Some(&submission.key)
        }
        // One validator's word is enough to go ahead, since the ledger judges again.
        Scope::Account(payer) => {
            match client.surveying(ready).with_timeout(QUICK_WAIT).account(payer, None).await {
                Ok((_, account)) if account.key == submission.key => true,
                _ => match client.account(payer, None).await {
                    Err(error) if error.is_refusal(Cause::NotFound) => {
                        return Ok(refused(Cause::UnknownPayer, "an account that it debits does not exist"));
                    }
                    read => read?.1.key == submission.key,
                },
            }
        }
    };
    Ok(refused(Cause::Unauthorised, "its key does not own all that it acts on").filter(|_| !is_owner))
}

async fn uses_of(client: &Client, name: &Name, scope: Scope) -> Result<FirstUses, Error> {
    client.uses_by_job(&name.label, &name.job, &[(scope, 0)]).await
}

/// What became of `action` under `label`, if the name has been used. It sends nothing.
pub async fn earlier_run(client: &Client, label: &str, action: &Action) -> Result<Option<Summary>, Failure> {
    let name = Name::of_job(label, action);
    first_result(client, &name, action, uses_of(client, &name, scope_of(action)).await?).await
}

/// The first receipt if a validator still holds it, and otherwise the result that is kept with the name.
async fn first_result(
    client: &Client,
    name: &Name,
    action: &Action,
    found: FirstUses,
) -> Result<Option<Summary>, Failure> {
    let Some(Some(first)) = found.uses.first() else { return Ok(None) };
    if first.job != job_mark(&name.job) {
        return Err(conflict(&name.label, first, &found));
    }
    let lookup = Lookup::Name { label: name.label.clone(), part: 0 };
    // The result is known already, so a frozen validator that may hold what the others have pruned gets only a moment.
    let client = if first.height < found.oldest { &client.with_timeout(PRUNED_RECEIPT_WAIT) } else { client };
    let receipt = client.receipt(scope_of(action), &lookup).await;
    let elsewhere =
        |height| Error::MaybePruned { detail: format!("only its use in block {height} was found") };
    let recalled = |lack| Summary::recalled(&name.label, first.clone(), Some(action), lack);
    let summary = match receipt {
        Ok(receipt) if receipt.height() != first.height => recalled(elsewhere(receipt.height()))?,
        Ok(receipt) if receipt.entry().submission.content.action == *action => Summary::of(receipt),
        Ok(_) => return Err(conflict(&name.label, first, &found)),
        Err(lack) => recalled(lack)?,
    };
    Ok(Some(summary.of_run(Run::repeat(found.had_lapsed(first)))))
}

/// For a name whose `first` use, one of those `found`, had other contents.
pub fn conflict(label: &str, first: &FirstUse, found: &FirstUses) -> Failure {
    let advice = match found.is_old(first) {
        false => "A rerun needs the very same contents, and a new payment needs a new name",
        true => {
            "That was under release 0.3.0, which let a name be used again after a week. So these contents may have \
             settled under it too: check a statement before you pay them under a new name"
        }
    };
    let time = show_time(first.time);
    let message =
        format!("the name {label:?} was used at {time} for other contents, so nothing was done. {advice}");
    Failure::refused("conflict", message)
}

fn unknown(error: Error, content: &Content) -> Failure {
    let id = content.id;
    let scope = match content.scope() {
        Scope::Account(account) => format!("--from {account}"),
        Scope::Member(member) => format!("--member {member}"),
    };
    let message = match content.name {
        Some(_) => format!(
            "{error}. It may have settled. Run the same command again: its name keeps it from settling twice"
        ),
        None => format!(
            "{error}. It may have settled, or may until a minute after it was signed. Do not send it anew: \
             look for it with `switchyard receipt {scope} --id {id}`"
        ),
    };
    let is_said_expired = matches!(error, Error::Unknown { last: Some(Cause::Expired), .. });
    Failure::unknown("unknown", message).with("id", id.to_string()).said_expired(is_said_expired)
}
