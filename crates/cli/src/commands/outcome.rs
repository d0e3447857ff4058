use serde_json::json;
use switchyard_client::{Cause, Error, PaymentStatus, Proofs};
use switchyard_types::{AccountId, Outcome, SubmissionId};
use switchyard_user_io::{Exit, Failure, Report, values};

use crate::options::NetOptions;

/// Say what has become of a submission: its outcome, or that it is pending or has expired
#[derive(clap::Args)]
pub struct Args {
    /// The account that paid its first line
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    from: AccountId,
    /// The submission's id
    #[arg(long)]
    id: SubmissionId,
    /// Take the word of the validator of the account's member, and check no proof
    #[arg(long)]
    unproved: bool,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(Args { from, id, unproved, net }: Args) -> Result<Report, Failure> {
    let proofs = if unproved { Proofs::Skipped } else { Proofs::Checked };
    let status = match net.connect()?.payment_status(from, id, proofs).await {
        // A script must take none of these for a refusal of the payment.
        Err(error) if error.is_refusal(Cause::Malformed) => return Err(Failure::input("malformed", error)),
        Err(error @ Error::Pruned { .. }) => return Err(Failure::new(Exit::Unknown, "pruned", error)),
        Err(error @ Error::Wrong { .. }) => return Err(Failure::unknown("wrong", error)),
        status => status?,
    };
    let without_block = |meaning, exit| {
        let text = format!("{}: no block holds a submission {id} of account {from}{meaning}", status.name());
        Report::new(text, json!({"id": id.to_string(), "status": status.name()})).exit(exit)
    };
    Ok(match &status {
        PaymentStatus::Pending => without_block(" so far. It may still settle", Exit::Unknown),
        PaymentStatus::Expired => without_block(
            ", and none ever will. If it had a name, it may have settled under another id: ask `receipt --name`",
            Exit::Refused,
        ),
        PaymentStatus::Final { height, index, outcomes } => {
            let (overall, names) =
                (Outcome::overall(outcomes), Vec::from_iter(outcomes.iter().map(|its| its.name())));
            let json = json!({"id": id.to_string(), "status": overall.name(), "height": height, "index": index, "outcomes": names});
            let exit = if overall.is_success() { Exit::Done } else { Exit::Refused };
            Report::new(format!("{} in block {height}, at index {index}", overall.name()), json).exit(exit)
        }
    })
}
