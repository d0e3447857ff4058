use futures_util::future::join_all;
use serde_json::json;
use switchyard_client::{Cause, Client};
use switchyard_types::{AccountId, MemberOrder, Outcome, Scope};
use switchyard_user_io::{Failure, Report};
use tokio::time::{Duration, sleep, timeout};

use crate::commands::order::OrderOptions;
use crate::user::receipts::{Run, Summary};
use crate::user::sending::require_authority;

/// Validators look at the members' records twice a second.
const READMISSION_WAIT_MAX: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Let your accounts pay again after an accepted rollback. First repeat the freezes, account keys, posts and motions that it has
/// undone
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: OrderOptions,
}

pub async fn run(Args { options }: Args) -> Result<Report, Failure> {
    if options.is_offline() {
        return options.give(MemberOrder::RESUME, None).await;
    }
    if options.name.is_some() {
        return Err(Failure::input(
            "usage",
            "--name goes only with --sign-to here: resuming twice does no harm",
        ));
    }
    let (client, member, key) = options.connect().await?;
    require_authority(&client, Scope::Member(member), &key).await?;
    let report = match client.resume_member(&key, member).await? {
        Some(receipt) => Summary::of(receipt).of_run(Run::First).report(),
        None => Report::new(
            format!("the accounts of member {member} are not suspended"),
            json!({"status": Outcome::Settled.name(), "repeat": true}),
        ),
    };
    await_readmission(&client).await;
    Ok(report)
}

/// So that the next command can read at any validator, even if only this member's record admits it.
async fn await_readmission(client: &Client) {
    let await_at = async |validator| {
        let asker = client.surveying(validator);
        while asker.account(AccountId(0), None).await.is_err_and(|error| error.is_refusal(Cause::Paused)) {
            sleep(POLL_INTERVAL).await;
        }
    };
    if client.network().tls.is_some() {
        timeout(READMISSION_WAIT_MAX, join_all(client.committee().validators().map(await_at))).await.ok();
    }
}
