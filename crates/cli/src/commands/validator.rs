use switchyard_types::*;

use super::account::OrderOptions;
use crate::failure::Failure;
use crate::report::Report;
use crate::user::values;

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
        /// The new key
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: PublicKey,
        #[command(flatten)]
        options: OrderOptions,
    },
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let Order::Rekey { public_key, options } = args.order;
    options.give(MemberOrder::RekeyValidator { key: public_key }, None).await
}
