use switchyard_types::Operation;
use switchyard_user_io::{Failure, Report, currencies};

use crate::options::IssuerOptions;
use crate::user::payment::PaymentOptions;

/// Destroy money that its owners have paid to the issuer's account, as that issuer. It needs a --name
#[derive(clap::Args)]
pub struct Args {
    /// The currency, if the network has several
    #[arg(long, value_name = "CODE", conflicts_with = "issuer")]
    currency: Option<String>,
    #[command(flatten)]
    payment: PaymentOptions,
    #[command(flatten)]
    from: IssuerOptions,
}

pub async fn run(Args { currency, payment, from }: Args) -> Result<Report, Failure> {
    let (client, destination) = (payment.signer.net.connect()?, payment.signer.destination()?);
    let issuer = match from.issuer {
        Some(issuer) => issuer,
        None => currencies::implied_issuer(
            &client.network().genesis,
            &currencies::look_up(&client, currency.as_deref()).await?,
        )?,
    };
    Ok(payment.send(&client, Operation::Redeem, (issuer, issuer), None).await?.saved(&client, destination))
}
