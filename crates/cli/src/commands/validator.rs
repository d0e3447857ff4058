//! The command `validator`.
//!
//! If several members replace their keys at once, their commands wait for each other.

use std::path::PathBuf;

use switchyard_client::{Client, key_file};
use switchyard_types::*;

use super::order::{OrderOptions, Risks, Storing};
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

/// A validator cannot vote from the epoch that replaces its key until it is restarted with the new one.
pub async fn require_spare_voter(client: &Client, member: ValidatorId) -> Result<(), Failure> {
    let support = client.support_without(member, &client.latest_header().await?).await?;
    let (others, needed) = (support.able.len(), support.needed);
    let message = format!(
        "the network would stall until validator {member} runs with its new key, so nothing was sent: {others} \
         others vote, and it takes {needed}. Bring more back, or give --accept-stall"
    );
    if support.is_enough() { Ok(()) } else { Err(Failure::not_now("not_enough_validators", message)) }
}
