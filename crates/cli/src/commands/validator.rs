use std::path::PathBuf;

use switchyard_client::key_file;
use switchyard_types::*;

use super::account::OrderOptions;
use crate::failure::Failure;
use crate::report::Report;

/// Give an order about a member's validator
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Replace the validator's key, from a new epoch on. Then restart the validator with the new key file
    Rekey {
        /// The new key, which signs too, to show that it is the member's
        #[arg(long, value_name = "FILE")]
        new_key: PathBuf,
        #[command(flatten)]
        options: OrderOptions,
    },
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let Order::Rekey { new_key, options } = args.order;
    let key = key_file::read(&new_key)?;
    options.give_made(|network, member| MemberOrder::rekey_validator(network, member, &key), None).await
}
