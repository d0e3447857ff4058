//! Seeing one submission through, or finding what an earlier run under its name did.

use std::time::{Duration, Instant};

use switchyard_client::{
    Cause, Client, Confirmation, Error, Job, NameFamily, Payment, Signer, refused_label,
};
use switchyard_motions::members::operators_after;
use switchyard_types::{
    AccountId, Action, Content, FirstResult, Lookup, Outcome, PublicKey, Scope, Submission, SubmissionId,
    Terms, ValidatorId,
};
use switchyard_user_io::{Failure, Manner};

use crate::user::receipts::{Run, Summary};

/// The result is known already, so a frozen validator that may hold what the others have pruned gets only a moment.
const RECEIPT_WAIT: Duration = Duration::from_secs(3);
/// For the validator that has just said that it is ready. After that, the others are asked.
const QUICK_WAIT: Duration = Duration::from_secs(1);

pub async fn send(
    client: &Client,
    key: &Signer,
    label: Option<String>,
    action: Action,
) -> Result<Summary, Failure> {
    send_as(Manner::default(), client, key, label, action).await
}

pub async fn send_as(
    manner: Manner,
    client: &Client,
    key: &Signer,
    label: Option<String>,
    action: Action,
) -> Result<Summary, Failure> {
    let (scope, began) = (action.scope(), Instant::now());
    let validator = client.ready(client.validator_for(scope)).await?;
    if let Some(refusal) = lack_of_authority(client, validator, scope, key.public_key()).await? {
        return match label {
            Some(label) if manner.is_retry => unless_retried(client, &Job::of(label, action), refusal).await,
            label => unless_done(client, label.as_deref(), &action, refusal).await,
        };
    }
    let not_after = manner.not_after(client, began).await?;
    let Some(label) = label else {
        let terms = Terms { not_after, ..client.terms() };
        let (terms, mut id) = (manner.fence.map_or(terms, |fence| fence.impose(terms)), None);
        let note_id = |signing: &Submission| {
            id = Some(signing.content.id);
            Ok(())
        };
        return match (client.pay_unnamed(key, terms, &action, &[], note_id).await, id) {
            (Err(error), Some(id)) => Err(failure_by_id(error, scope, id)),
            (paid, _) => Ok(explained(client, paid?).await),
        };
    };
    let job = manner.impose(Job::of(label, action), not_after);
    let paid = if manner.is_retry { client.retry(key, &job).await } else { client.pay(key, &job).await };
    let summary = summarise(client, &job, paid).await?;
    Ok(if manner.is_retry { summary } else { of_first_try(client, &job, summary).await })
}

/// Says whom a payment waits for, if it has met a suspension, a pause or a restriction.
async fn explained(client: &Client, receipt: Confirmation) -> Summary {
    let mut lines = receipt.entry().submission.content.lines().zip(receipt.outcomes());
    let cause = match lines.find(|(_, outcome)| matches!(outcome, Outcome::Paused | Outcome::Frozen)) {
        Some((line, Outcome::Frozen)) => client.with_timeout(RECEIPT_WAIT).explain_restriction(line).await,
        Some((line, _)) => Some(client.with_timeout(RECEIPT_WAIT).explain_pause(line).await),
        None => None,
    };
    drop(lines);
    let mut summary = Summary::of(receipt).of_run(Run::First);
    if let Some(cause) = cause {
        summary.text = format!("{}\n{cause}\n", summary.text.trim_end());
        summary.json["message"] = cause.into();
    }
    summary
}

async fn of_first_try(client: &Client, job: &Job, summary: Summary) -> Summary {
    match summary.json["repeat"] == true
        && !summary.success
        && summary.json["status"] != Outcome::Settled.name()
    {
        true => with_retry(client, job.action().scope(), job.label(), summary).await,
        false => summary,
    }
}

/// A refusal that has been tried again must not pass for an unpaid invoice.
pub async fn with_retry(client: &Client, scope: Scope, label: &str, refusal: Summary) -> Summary {
    let family = client.with_timeout(RECEIPT_WAIT).name_family(label, scope).await;
    mention_retry(family.ok().as_ref(), label, refusal)
}

/// The same, given the name's `family`, if that is known.
pub fn mention_retry(family: Option<&NameFamily>, label: &str, mut refusal: Summary) -> Summary {
    let retry = refused_label(label);
    let warning = match family {
        Some(family) if family.is_retried() => {
            refusal.json["retried_as"] = retry.as_str().into();
            format!(
                "It has been tried again as {retry:?}, which may have settled. Do not pay it under a new name"
            )
        }
        Some(family) if family.may_be_retried_elsewhere() => {
            "A release before 0.7.0 ran it, and it may have been paid in another way since. Check a statement"
                .into()
        }
        Some(_) => return refusal,
        None => format!(
            "It may have been tried again as {retry:?}, which may have settled. Do not pay it under a new name"
        ),
    };
    refusal.text = format!("{}\n{warning}\n", refusal.text.trim_end());
    refusal
}

/// For a submission that was signed elsewhere. It waits for a validator that is ready, and only then has `sign` pick the
/// submission, so that its id has its life ahead.
pub async fn send_signed(
    client: &Client,
    scope: Scope,
    sign: impl Fn() -> Result<Submission, Failure>,
) -> Result<Summary, Failure> {
    let validator = client.ready(client.validator_for(scope)).await?;
    let refusal = lack_of_authority(client, validator, scope, sign()?.key).await?;
    // That check took time, and may have shown a newer block to date the id by.
    let submission = sign()?;
    let Content { id, name, action, .. } = &submission.content;
    let label = name.as_ref().map(|name| &name.label[..]);
    let summary = match refusal {
        Some(refusal) => unless_done(client, label, action, refusal).await,
        None => match (client.submit(&submission, Some(validator)).await, label) {
            (Ok(receipt), _) => {
                let run = if receipt.id() == *id { Run::First } else { Run::Repeat };
                Ok(Summary::of(receipt).of_run(run))
            }
            (Err(Error::UsedBeforeUpgrade { first }), _) => Ok(Summary::of(first).of_run(Run::RepeatOrNew)),
            (
                Err(error @ Error::Refused { cause: Cause::Used | Cause::Conflict | Cause::Overtaken, .. }),
                Some(label),
            ) => earlier_run(client, label, action).await?.ok_or_else(|| error.into()),
            (Err(error), Some(_)) => Err(failure_by_name(error)),
            (Err(error), None) => Err(failure_by_id(error, scope, *id)),
        },
    };
    summary.map_err(|failure| failure.with("id", id.to_string()))
}

/// Fails, with nothing sent, unless `key` owns `account`.
pub async fn require_owner(client: &Client, account: AccountId, key: &Signer) -> Result<(), Failure> {
    require_authority(client, Scope::Account(account), key).await
}

/// The same, for an account or a member.
pub async fn require_authority(client: &Client, scope: Scope, key: &Signer) -> Result<(), Failure> {
    let validator = client.ready(client.validator_for(scope)).await?;
    lack_of_authority(client, validator, scope, key.public_key())
        .await?
        .map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// The refusal that the ledger would give `key` now. That is final only while nothing has been sent, since a copy
/// that has left can settle once the key is right.
async fn lack_of_authority(
    client: &Client,
    ready: ValidatorId,
    scope: Scope,
    key: PublicKey,
) -> Result<Option<Error>, Failure> {
    let refused = |cause, detail: &str| Some(Error::Refused { cause, detail: detail.into() });
    let is_owner = match scope {
        Scope::Member(member) => {
            let operators = operators_after(client, &client.latest_header().await?).await?;
            if client.committee().retired().contains(member) {
                return Ok(refused(Cause::Unauthorised, "its member has retired"));
            }
            operators.get(member.index()) == Some(&key)
        }
        // One validator's word is enough to go ahead, since the ledger judges again.
        Scope::Account(payer) => {
            match client.surveying(ready).with_timeout(QUICK_WAIT).account(payer, None).await {
                Ok((_, account)) if account.key == key => true,
                _ => match client.account(payer, None).await {
                    Err(error) if error.is_refusal(Cause::NotFound) => {
                        return Ok(refused(Cause::UnknownPayer, "an account that it debits does not exist"));
                    }
                    read => read?.1.key == key,
                },
            }
        }
    };
    Ok(refused(Cause::Unauthorised, "its key does not own all that it acts on").filter(|_| !is_owner))
}

/// A rerun gets its first result under any key, and anything else gets the `refusal`.
async fn unless_done(
    client: &Client,
    label: Option<&str>,
    action: &Action,
    refusal: Error,
) -> Result<Summary, Failure> {
    let Some(label) = label else { return Err(refusal.into()) };
    match earlier_run(client, label, action).await {
        Err(failure) if failure.is_conflict() => {
            match client.name_family(label, action.scope()).await?.is_retried() {
                true => Err(failure),
                false => Err(refusal.into()),
            }
        }
        first => first?.ok_or_else(|| refusal.into()),
    }
}

/// A retry that has settled gets its result under any key too.
async fn unless_retried(client: &Client, job: &Job, refusal: Error) -> Result<Summary, Failure> {
    match client.newest_results(job).await {
        Ok(payment) if payment.outcome().is_success() => summarise(client, job, Ok(payment)).await,
        Ok(_) | Err(Error::NotRefused { .. }) => Err(refusal.into()),
        Err(error) => Err(error.into()),
    }
}

/// What became of `action` under `label`, if the name has been used. It sends nothing.
pub async fn earlier_run(client: &Client, label: &str, action: &Action) -> Result<Option<Summary>, Failure> {
    let job = Job::of(label, action.clone());
    match client.payment(&job).await.transpose() {
        Some(found) => Ok(Some(of_first_try(client, &job, summarise(client, &job, found).await?).await)),
        None => Ok(None),
    }
}

/// It rests on the receipt if a validator still holds that, and otherwise on the results that are kept with the name.
async fn summarise(client: &Client, job: &Job, paid: Result<Payment, Error>) -> Result<Summary, Failure> {
    let payment = match paid {
        Err(Error::UsedBeforeUpgrade { first }) => return Ok(Summary::of(first).of_run(Run::RepeatOrNew)),
        paid => paid.map_err(failure_by_name)?,
    };
    let (run, first) = (if payment.is_repeat() { Run::Repeat } else { Run::First }, payment.results[0]);
    let receipt = match payment.receipt {
        Some(receipt) => Ok(receipt),
        None => client.with_timeout(RECEIPT_WAIT).receipt(first.scope, &Lookup::Id(first.id)).await,
    };
    let elsewhere = Error::Pruned { detail: "several submissions have paid it".into() };
    let whole = |receipt: Confirmation| {
        Some(receipt)
            .filter(|receipt| {
                receipt.entry().submission.content.action.without_deadlines()
                    == job.action().without_deadlines()
            })
            .ok_or(elsewhere)
    };
    let mut summary = match receipt.and_then(whole) {
        Ok(receipt) => Summary::of(receipt),
        Err(lack) => {
            let outcomes: Vec<_> = payment.results.iter().map(|result| result.outcome).collect();
            let result = FirstResult::new(first.id, first.index, &outcomes);
            Summary::recalled(
                job.label(),
                (first.height, first.time),
                Some(result),
                Some(job.action()),
                lack,
            )?
        }
    };
    if let Some(line) = job.action().lines().next().filter(|_| first.outcome == Outcome::Held) {
        summary.hold = Some((client.hold_placed_by(line.transfer.from, &first), first.height));
    }
    Ok(summary.of_run(run))
}

fn failure_by_name(error: Error) -> Failure {
    let advice = "It may have settled. Run the same command again: its name keeps it from settling twice";
    match error {
        Error::Unknown { .. } => unknown(error, advice),
        error => error.into(),
    }
}

fn failure_by_id(error: Error, scope: Scope, id: SubmissionId) -> Failure {
    let scope = match scope {
        Scope::Account(account) => format!("--from {account}"),
        Scope::Member(member) => format!("--member {member}"),
    };
    let advice = format!(
        "It may have settled, or may until a minute after it was signed. Do not send it anew: look for it with \
         `switchyard receipt {scope} --id {id}`"
    );
    let failure = if let Error::Unknown { .. } = error { unknown(error, &advice) } else { error.into() };
    failure.with("id", id.to_string())
}

fn unknown(error: Error, advice: &str) -> Failure {
    Failure::unknown("unknown", format!("{error}. {advice}"))
}
