use std::path::PathBuf;
use std::time::Duration;

use switchyard_client::key_file;
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::{NetOptions, seconds};
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::sending::{Manner, earlier_run, send_as};
use crate::user::signing::test_keys;
use crate::user::values;

/// Sign a transfer, submit it, and check its receipt
#[derive(clap::Args)]
pub struct Args {
    /// The account that pays
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    from: AccountId,
    /// The account that is paid
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account)]
    to: AccountId,
    /// Whole minor units: 1050, not 10.50
    #[arg(long, value_parser = values::amount, allow_negative_numbers = true)]
    amount: u64,
    /// Your name for this payment. Running it again under this name, at any time, pays nothing more
    #[arg(long, value_parser = values::name)]
    name: Option<String>,
    /// Up to 35 bytes, carried to the payee
    #[arg(long, value_parser = values::reference)]
    reference: Option<String>,
    /// The ledger has refused the payment under this --name: try it again, mended if need be. It still pays only once
    #[arg(long, requires = "name")]
    retry: bool,
    /// No block that is dated later than this from now can include it
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    expires_in: Option<Duration>,
    /// The paying account's key
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let genesis = &client.network().genesis;
    if args.name.is_none() {
        test_keys(genesis, "--name")?;
    }
    let key = match &args.key {
        Some(path) => key_file::read(path)?,
        None => test_keys(genesis, "--key")?.key(TestKey::Account(args.from)),
    };
    let destination = args.receipt.as_deref().map(Destination::reserve).transpose()?;
    let reference = args.reference.unwrap_or_default();
    let transfer = Transfer { from: args.from, to: args.to, amount: args.amount, reference };
    let action = Action::Transfers(vec![transfer]);
    let manner = Manner { expires_in: args.expires_in, is_retry: args.retry };
    let summary =
        match args.name.as_deref().and_then(|label| Some((label, values::check_new_name(label).err()?))) {
            Some((label, refusal)) => earlier_run(&client, label, &action).await?.ok_or(refusal)?,
            None => send_as(manner, &client, &key, args.name, action).await?,
        };
    Ok(summary.saved(&client, destination))
}
