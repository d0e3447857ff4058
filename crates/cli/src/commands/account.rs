use switchyard_types::*;

use super::order::OrderOptions;
use crate::failure::Failure;
use crate::report::Report;
use crate::user::{opened, values};

/// Open, freeze or re-key an account, as the member that holds it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Open an empty account, and print its number. A key opens one account, and one more for each --name
    Open {
        /// The key that will sign its payments
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: PublicKey,
        #[command(flatten)]
        options: OrderOptions,
    },
    /// Stop an account from paying and from being paid
    Freeze(Target),
    /// Lift a freeze
    Unfreeze(Target),
    /// Replace the key that signs an account's payments
    Rekey {
        /// The new key
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: PublicKey,
        #[command(flatten)]
        target: Target,
    },
}

#[derive(clap::Args)]
struct Target {
    #[arg(value_parser = values::account)]
    account: AccountId,
    #[command(flatten)]
    options: OrderOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let frozen = matches!(args.order, Order::Freeze(_));
    match args.order {
        Order::Open { public_key, mut options } => {
            options.name.get_or_insert_with(|| opened::default_label(&public_key));
            options.give(MemberOrder::OpenAccount { key: public_key }, None).await
        }
        Order::Freeze(Target { account, options }) | Order::Unfreeze(Target { account, options }) => {
            options.give(MemberOrder::FreezeAccount { account, frozen }, Some(account)).await
        }
        Order::Rekey { public_key, target: Target { account, options } } => {
            options.give(MemberOrder::RekeyAccount { account, key: public_key }, Some(account)).await
        }
    }
}
