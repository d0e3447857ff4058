//! The command `transfer`.
//!
//! After a retry, the command without `--retry` goes on showing the first refusal, and adds `retried_as`.

use std::time::Duration;

use switchyard_types::{AccountId, Operation};
use switchyard_user_io::values::seconds;
use switchyard_user_io::{Failure, Report, values};

use crate::user::payment::PaymentOptions;

/// Sign a transfer, submit it, and check its receipt
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    from: AccountId,
    /// The account that is paid
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    to: AccountId,
    #[command(flatten)]
    payment: PaymentOptions,
    /// No block that is dated later than this from now can include it
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    expires_in: Option<Duration>,
}

pub async fn run(Args { from, to, payment, expires_in }: Args) -> Result<Report, Failure> {
    let (client, destination) = (payment.signer.net.connect()?, payment.signer.destination()?);
    Ok(payment.send(&client, Operation::Pay, (from, to), expires_in).await?.saved(&client, destination))
}
