//! Finding the key for a submission, and seeing one submission through.

use std::path::PathBuf;

use switchyard_client::{Cause, Client, Confirmation, Error, key_file};
use switchyard_crypto::HashDomain;
use switchyard_types::*;

use crate::failure::Failure;
use crate::user::receipts::Summary;

const JOB: HashDomain = HashDomain::new("switchyard 1 job");

/// What a name's `job` holds for `action`, which for a payment file is all its transfers in order.
pub fn job_digest(action: &Action) -> [u8; 16] {
    *JOB.hash_value(action).0.first_chunk().expect("a digest has 32 bytes")
}

/// The test network's keys, or the error for an option that only a test network can do without.
pub fn test_keys(genesis: &Genesis, option: &str) -> Result<TestNetwork, Failure> {
    genesis
        .test
        .ok_or_else(|| Failure::input("usage", format!("{option} is needed, except on a test network")))
}

/// Who signs a member's order.
#[derive(clap::Args)]
pub struct OperatorOptions {
    /// The member's operator key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The member, if its key is not the one in the genesis and the command is offline. On a test network,
    /// without --key, the member whose key to derive
    #[arg(long, value_name = "M")]
    member: Option<ValidatorId>,
}

impl OperatorOptions {
    /// Finds the key's member among `operators`, unless the options name it. `implied` is the member to act
    /// as on a test network if they name none.
    pub fn operator(
        &self,
        genesis: &Genesis,
        operators: &[PublicKey],
        implied: Option<ValidatorId>,
    ) -> Result<(ValidatorId, SecretKey), Failure> {
        if let Some(path) = &self.key {
            let key = key_file::read(path)?;
            let holder = (0..)
                .zip(operators)
                .find(|(_, listed)| **listed == key.public_key())
                .map(|(member, _)| ValidatorId(member));
            let unlisted = "it is no member's operator key. To sign offline with one that has replaced another, give --member";
            let member = self.member.or(holder).ok_or_else(|| Failure::file(path, unlisted))?;
            return Ok((check_member(genesis, member)?, key));
        }
        let test = test_keys(genesis, "--key")?;
        let member =
            self.member.or(implied).ok_or_else(|| Failure::input("usage", "give --key or --member"))?;
        Ok((check_member(genesis, member)?, test.key(TestKey::Operator(member))))
    }

    /// The same, but asks the network about a key that the genesis does not list.
    pub async fn current_operator(
        &self,
        client: &Client,
        implied: Option<ValidatorId>,
    ) -> Result<(ValidatorId, SecretKey), Failure> {
        let genesis = &client.network().genesis;
        let (key, mut operators) =
            (self.key.as_deref().map(key_file::read).transpose()?, genesis.operators());
        if self.member.is_none() && key.is_some_and(|key| !operators.contains(&key.public_key())) {
            operators = operators_after(client, &client.latest_header().await?).await?;
        }
        self.operator(genesis, &operators, implied)
    }
}

/// The members' operator keys once the block `newest` is final, as the chain proves them.
pub async fn operators_after(client: &Client, newest: &Header) -> Result<Vec<PublicKey>, Failure> {
    client.epoch(newest.next_epoch.as_ref().map_or(newest.epoch, |next| next.number)).await?;
    Ok(client.epochs().operators().to_vec())
}

pub fn check_member(genesis: &Genesis, member: ValidatorId) -> Result<ValidatorId, Failure> {
    let members = genesis.members.len();
    let message =
        || format!("there is no member {member}: they count from 0, and this network has {members}");
    (member.index() < members).then_some(member).ok_or_else(|| Failure::input("usage", message()))
}

pub async fn send(
    client: &Client,
    key: &SecretKey,
    label: Option<String>,
    action: Action,
) -> Result<(Option<Confirmation>, Summary), Failure> {
    let name = label.map(|label| Name { label, part: 0, job: job_digest(&action) });
    let scope = Content { id: SubmissionId([0; 16]), name: None, action: action.clone() }.scope();
    send_signed(client, scope, false, || Ok(client.sign(key, name, action))).await
}

/// Waits for a validator that is ready, and only then has `sign` make the submission, so that its id has its
/// life ahead. A rerun whose first block is pruned gets its result, but no receipt. `is_repeat` is for a
/// caller that knows of an earlier run, which may have had the same id.
pub async fn send_signed(
    client: &Client,
    scope: Scope,
    is_repeat: bool,
    sign: impl FnOnce() -> Result<Submission, Failure>,
) -> Result<(Option<Confirmation>, Summary), Failure> {
    let validator = client.ready(client.validator_for(scope)).await?;
    let submission = sign()?;
    let content = &submission.content;
    let confirmation = match (client.submit(&submission, Some(validator)).await, &content.name) {
        (Err(error), Some(name)) if error.is_refusal(Cause::Used) => {
            return Ok((None, recall(client, &submission, &name.label).await?));
        }
        (result, _) => result.map_err(|error| explain(error, content))?,
    };
    let mut summary = Summary::of(&confirmation);
    let repeat = is_repeat || confirmation.id() != content.id;
    summary.json["repeat"] = repeat.into();
    if repeat {
        summary.text += "This is the receipt of an earlier run under this name. Nothing was done again.\n";
    }
    Ok((Some(confirmation), summary))
}

/// The result of the first run under the name of `rerun`.
async fn recall(client: &Client, rerun: &Submission, label: &str) -> Result<Summary, Failure> {
    let unread = |detail| explain(Error::Unknown { last: Some(Cause::Used), detail }, &rerun.content);
    let found = client.first_uses(label, &[(rerun.content.scope(), 0)]).await;
    let first = found.map_err(|error| unread(error.to_string()))?.uses.remove(0);
    let first = first.ok_or_else(|| unread("the name is not found".into()))?;
    let mut summary = Summary::recalled(label, first, Some(rerun))?;
    summary.json["repeat"] = true.into();
    summary.text += "This is the result of an earlier run under this name, whose receipt is pruned. Nothing was done again.\n";
    Ok(summary)
}

fn explain(error: Error, content: &Content) -> Failure {
    let id = content.id;
    let scope = match content.scope() {
        Scope::Account(account) => format!("--from {account}"),
        Scope::Member(member) => format!("--member {member}"),
    };
    let failure = match (&error, &content.name) {
        (Error::Unknown { .. }, Some(_)) => Failure::unknown(
            "unknown",
            format!(
                "{error}. It may have settled. Run the same command again: its name keeps it from settling twice"
            ),
        ),
        (Error::Unknown { .. }, None) => Failure::unknown(
            "unknown",
            format!(
                "{error}. It may have settled, or may until a minute after it was signed. Do not send it anew: \
                 look for it with `switchyard receipt {scope} --id {id}`"
            ),
        ),
        (Error::Refused { cause: Cause::Conflict, .. }, Some(name)) => Failure::refused(
            "conflict",
            format!(
                "the name {:?} has been used for other contents, so nothing was done: choose a new name",
                name.label
            ),
        ),
        _ => error.into(),
    };
    failure.with("id", id.to_string())
}
