use switchyard_motions::registry;
use switchyard_types::{AccountId, CurrencyId, MemberOrder, PublicKey, RegistryOrder, ValidatorId, limits};
use switchyard_user_io::{Failure, Report, values};

use super::institution::give_as_sponsor;
use super::order::OrderOptions;
use crate::user::opened;

/// Open, freeze or re-key an account, as the member that holds it
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    order: Order,
}

#[derive(clap::Subcommand)]
enum Order {
    /// Open an empty account, and print its number. Running it again opens nothing more, unless under another --name
    Open {
        /// The key that will sign its payments
        #[arg(long, value_name = "HEX", value_parser = values::public_key)]
        public_key: PublicKey,
        /// Open this many accounts with consecutive numbers, all under that key
        #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=i64::from(limits::OPENED_AT_ONCE_MAX)))]
        count: u32,
        /// Its currency for life, by code or by number [default: the network's first]
        #[arg(long, value_name = "CODE")]
        currency: Option<String>,
        /// Open it for this institution, as its sponsor. Give a BIC, or its number
        #[arg(long, value_name = "BIC")]
        institution: Option<String>,
        /// To sign offline for an institution: its `member` in `institution list --json`
        #[arg(long, value_name = "M", requires_all = ["institution", "sign_to"])]
        accounts_of: Option<ValidatorId>,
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
        Order::Open { public_key: key, count, currency, institution, accounts_of, mut options } => {
            let currency = match currency {
                Some(wanted) => options.currency(&wanted).await?,
                None => CurrencyId(0),
            };
            if let Some(name) = institution {
                let institution = crate::commands::order::institution_number(&options, &name).await?;
                let member = match options.online()? {
                    Some(client) => registry::find(&*client.registry().await?, &name)?.1.member,
                    None => accounts_of
                        .ok_or_else(|| Failure::input("usage", "to sign offline, give --accounts-of"))?,
                };
                let label = format!("{:.45}-i{institution}-{currency}-{count}", opened::default_label(&key));
                options.name.get_or_insert(label);
                let order = RegistryOrder::OpenAccounts { institution, member, key, currency, count };
                return give_as_sponsor(institution, order, options).await;
            }
            let (order, label) = match (currency, count) {
                (CurrencyId(0), 1) => (MemberOrder::OpenAccount { key }, opened::default_label(&key)),
                _ => (
                    MemberOrder::OpenAccounts { key, currency, count },
                    format!("{}-{currency}-{count}", opened::default_label(&key)),
                ),
            };
            options.name.get_or_insert(label);
            options.give(order, None).await
        }
        Order::Freeze(Target { account, options }) | Order::Unfreeze(Target { account, options }) => {
            match (MemberOrder::FreezeAccount { account, frozen }) {
                order if order == MemberOrder::RESUME => {
                    Err(Failure::input("usage", format!("no account has the number {account}")))
                }
                order => options.give(order, Some(account)).await,
            }
        }
        Order::Rekey { public_key, target: Target { account, options } } => {
            options.give(MemberOrder::RekeyAccount { account, key: public_key }, Some(account)).await
        }
    }
}
