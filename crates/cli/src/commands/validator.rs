//! The command `validator`.
//!
//! If several members replace their keys at once, their commands wait for each other.

use std::path::PathBuf;

use switchyard_client::key_file;
use switchyard_types::MemberOrder;
use switchyard_user_io::{Failure, Report};

use super::order::{OrderOptions, Risks, Storing};

/// Give an order about a member's validator
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Replace the validator's key, wait for the epoch that lists it, and store the checkpoint. Then restart the validator with the new key file
    Rekey {
        /// The new key, which signs too, to show that it is the member's
        #[arg(long, value_name = "FILE")]
        new_key: PathBuf,
        /// Go ahead although the network stalls until the validator runs with its new key
        #[arg(long)]
        accept_stall: bool,
        #[command(flatten)]
        storing: Storing,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Turn a stopped observer into the validator, in place of a lost machine. It orders a new key, and posts the new address
    Promote(super::promote::Args),
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let (new_key, accept_stall, storing, options) = match args.order {
        Order::Rekey { new_key, accept_stall, storing, options } => (new_key, accept_stall, storing, options),
        Order::Promote(args) => return super::promote::run(args).await,
    };
    let key = key_file::read(&new_key)?;
    let make = |network: &_, member| {
        let plain = MemberOrder::rekey_validator(network, member, &key);
        plain.twin().filter(|_| !accept_stall).unwrap_or(plain)
    };
    options.storing(storing).give_made(make, |_| None, Risks { accept_stall, ..Risks::default() }).await
}
