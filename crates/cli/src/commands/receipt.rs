use std::path::PathBuf;

use clap::ArgGroup;
use switchyard_client::Error;
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::receipts::Summary;
use crate::user::values;

/// Find a submission's receipt, and check it
#[derive(clap::Args)]
#[command(group(ArgGroup::new("scope").required(true)), group(ArgGroup::new("lookup").required(true)))]
pub struct Args {
    /// The account that paid
    #[arg(long, value_name = "ACCOUNT", value_parser = values::account, group = "scope")]
    from: Option<AccountId>,
    /// For an order, the member that gave it
    #[arg(long, value_name = "M", group = "scope")]
    member: Option<ValidatorId>,
    /// The submission's id
    #[arg(long, group = "lookup")]
    id: Option<SubmissionId>,
    /// The name that it was sent under
    #[arg(long, value_parser = values::name, group = "lookup")]
    name: Option<String>,
    /// For a payment file, which 2,000 of the payer's lines, from 0
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "id")]
    part: u32,
    /// Only the line with this `index` in a job's results. Its receipt shows no other line, so it suits the payee
    #[arg(long, value_name = "I", requires = "id")]
    index: Option<u32>,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let scope =
        args.from.map(Scope::Account).or(args.member.map(Scope::Member)).expect("the group is required");
    let by_name = args.name.map(|label| Lookup::Name { label, part: args.part });
    let lookup = args.id.map(Lookup::Id).or(by_name).expect("the group is required");
    let destination = args.receipt.as_deref().map(Destination::reserve).transpose()?;
    let confirmation = match (client.receipt(scope, &lookup).await, &lookup) {
        (Err(pruned @ (Error::Pruned { .. } | Error::MaybePruned { .. })), Lookup::Name { label, part }) => {
            let Some(first) = client.first_uses(label, &[(scope, *part)]).await?.uses.remove(0) else {
                return Err(pruned.into());
            };
            return Ok(Summary::recalled(label, first, None, pruned)?.saved(&client, destination));
        }
        (result, _) => result?,
    };
    match args.index {
        Some(index) => crate::user::line_receipt::report(&client, confirmation, index, destination),
        None => Ok(Summary::of(confirmation).saved(&client, destination)),
    }
}
