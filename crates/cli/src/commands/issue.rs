//! The command `issue`.
//!
//! A name counts in the issuer's account, and a new issuer has a new account. So if a motion has named the issuer, `issue`
//! and `redeem` ask for `--issuer ACCOUNT`. A rerun then looks for its name in the right account, whoever the issuer is by
//! that time.

use switchyard_types::{AccountId, Operation};
use switchyard_user_io::{Failure, Report, currencies, values};

use crate::options::IssuerOptions;
use crate::user::payment::PaymentOptions;

/// Create money for an account, as the issuer of its currency. It needs a --name
#[derive(clap::Args)]
pub struct Args {
    /// The account that gets the money
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    to: AccountId,
    #[command(flatten)]
    payment: PaymentOptions,
    #[command(flatten)]
    from: IssuerOptions,
}

pub async fn run(Args { to, payment, from }: Args) -> Result<Report, Failure> {
    let (client, destination) = (payment.signer.net.connect()?, payment.signer.destination()?);
    let issuer = match from.issuer {
        Some(issuer) => issuer,
        None => currencies::implied_issuer(
            &client.network().genesis,
            &currencies::of_account(&client, to).await?,
        )?,
    };
    Ok(payment.send(&client, Operation::Issue, (issuer, to), None).await?.saved(&client, destination))
}
