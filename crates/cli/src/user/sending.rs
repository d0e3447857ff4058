//! Seeing one submission through, or finding what an earlier run under its name did.

use switchyard_client::{Cause, Client, Error};
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::receipts::Summary;
use crate::user::values::show_time;

pub async fn send(
    client: &Client,
    key: &SecretKey,
    label: Option<String>,
    action: Action,
) -> Result<Summary, Failure> {
    let name = label.map(|label| Name::of_job(label, &action));
    send_signed(client, scope_of(&action), || Ok(client.sign(key, name, action))).await
}

fn scope_of(action: &Action) -> Scope {
    Content { id: SubmissionId([0; 16]), name: None, action: action.clone() }.scope()
}

/// Waits for a validator that is ready, and only then has `sign` make the submission, so that its id has its
/// life ahead.
pub async fn send_signed(
    client: &Client,
    scope: Scope,
    sign: impl FnOnce() -> Result<Submission, Failure>,
) -> Result<Summary, Failure> {
    let validator = client.ready(client.validator_for(scope)).await?;
    let submission = sign()?;
    let content = &submission.content;
    match (client.submit(&submission, Some(validator)).await, &content.name) {
        (Ok(confirmation), _) => {
            let is_repeat = confirmation.id() != content.id;
            Ok(Summary::of(confirmation).of_run(is_repeat))
        }
        (Err(error @ Error::Refused { cause: Cause::Used | Cause::Conflict, .. }), Some(name)) => {
            let unread = |error: Error| match error.is_refusal(Cause::Used) {
                true => {
                    unknown(Error::Unknown { last: Some(Cause::Used), detail: error.to_string() }, content)
                }
                false => error.into(),
            };
            match first_use(client, name, scope).await {
                Ok(Some(first)) => first_result(client, name, &content.action, first).await,
                _ => Err(unread(error)),
            }
        }
        (Err(error @ Error::Unknown { .. }), _) => Err(unknown(error, content)),
        (Err(error), _) => Err(Failure::from(error).with("id", content.id.to_string())),
    }
}

async fn first_use(client: &Client, name: &Name, scope: Scope) -> Result<Option<FirstUse>, Error> {
    Ok(client.first_uses(&name.label, &[(scope, 0)]).await?.uses.remove(0))
}

/// What became of `action` under `label`, if the name has been used. It sends nothing.
pub async fn earlier_run(client: &Client, label: &str, action: &Action) -> Result<Option<Summary>, Failure> {
    let name = Name::of_job(label, action);
    let Some(first) = first_use(client, &name, scope_of(action)).await? else { return Ok(None) };
    first_result(client, &name, action, first).await.map(Some)
}

/// The first receipt if a validator still holds it, and otherwise the result that is kept with the name.
async fn first_result(
    client: &Client,
    name: &Name,
    action: &Action,
    first: FirstUse,
) -> Result<Summary, Failure> {
    if first.job != job_mark(&name.job) {
        return Err(conflict(&name.label, &first));
    }
    let lookup = Lookup::Name { label: name.label.clone(), part: 0 };
    let summary = match client.receipt(scope_of(action), &lookup).await {
        Ok(receipt) if receipt.entry().submission.content.action == *action => Summary::of(receipt),
        Ok(receipt) if receipt.height() == first.height => return Err(conflict(&name.label, &first)),
        _ => Summary::recalled(&name.label, first, Some(action))?,
    };
    Ok(summary.of_run(true))
}

/// For a name whose `first` use had other contents.
pub fn conflict(label: &str, first: &FirstUse) -> Failure {
    let advice = match first.result {
        Some(_) => "A rerun needs the very same contents, and a new payment needs a new name",
        None => {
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
    Failure::unknown("unknown", message).with("id", id.to_string())
}
