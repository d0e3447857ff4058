//! The command `fence`.
//!
//! A raise can skip numbers, so use the fence that it returns. After an accepted rollback a fence has too many digits for most
//! readers of JSON, so it is always given as a string.

use switchyard_types::AccountId;
use switchyard_user_io::{Failure, Report, values};

use crate::user::payment::SignerOptions;
use crate::user::receipts::Summary;
use crate::user::sending::require_owner;

/// Shut out payments that may still be on their way
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Raise the fence of an account's key or institution, and print it. Nothing that was signed with a lower --fence can settle after that
    Raise {
        #[arg(value_parser = values::account)]
        account: AccountId,
        #[command(flatten)]
        signer: SignerOptions,
    },
}

pub async fn run(Args { step: Step::Raise { account, signer } }: Args) -> Result<Report, Failure> {
    let (client, destination) = (signer.net.connect()?, signer.destination()?);
    let key = signer.key_of(&client, account).await?;
    require_owner(&client, account, &key).await?;
    let (fence, receipt) = client.raise_fence(&key, account).await?;
    let mut summary = Summary::of(receipt);
    summary.json["fence"] = fence.to_string().into();
    summary.text += &format!("\nPay with --fence {fence}");
    Ok(summary.saved(&client, destination))
}
