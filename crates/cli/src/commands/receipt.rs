mod renew;

use std::path::PathBuf;

use clap::ArgGroup;
use switchyard_audit::{Offline, receipts as archived};
use switchyard_client::{Client, Error};
use switchyard_types::{AccountId, Lookup, Scope, SubmissionId, ValidatorId};
use switchyard_user_io::{Destination, Failure, Report, values};

use self::renew::Prover;
use crate::options::{ArchiveOption, NetOptions};
use crate::user::line_receipt;
use crate::user::receipts::{Expectation, Summary};
use crate::user::sending::{mention_retry, with_retry};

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
    /// Prove a saved receipt again, so that it holds under the folder's checkpoint, whatever keys have been replaced
    #[arg(long, value_name = "FILE", groups = ["scope", "lookup"], conflicts_with_all = ["part", "index"])]
    renew: Option<PathBuf>,
    /// For a payment file, which of the payer's submissions, from 0. Each has up to 2,000 lines
    #[arg(long, value_name = "N", default_value_t = 0, conflicts_with = "id")]
    part: u32,
    /// Only the line with this `index` in a job's results. Its receipt shows no other line, so it suits the payee
    #[arg(long, value_name = "I", requires = "id", conflicts_with = "name")]
    index: Option<u32>,
    /// Save the receipt, which `verify` checks offline
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    expectation: Expectation,
    #[command(flatten)]
    net: NetOptions,
    #[command(flatten)]
    source: ArchiveOption,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let scope =
        || args.from.map(Scope::Account).or(args.member.map(Scope::Member)).expect("the group is required");
    let destination = args.receipt.as_deref().map(Destination::reserve).transpose()?;
    if let Some(url) = &args.source.archive {
        let offline = args.net.open_archive(url).await?;
        let report = match &args.renew {
            Some(path) => Prover::Archive(&offline).renew_file(path, destination).await?,
            None => from_archive(&offline, scope(), &args, destination)?,
        };
        return Ok(args.expectation.judge(report.followed_by(offline.canonical())));
    }
    let client = args.net.connect()?;
    if let Some(path) = &args.renew {
        return Ok(args.expectation.judge(Prover::Network(&client).renew_file(path, destination).await?));
    }
    let scope = scope();
    let report = match (args.id, args.name) {
        (Some(id), _) => match (client.receipt(scope, &Lookup::Id(id)).await?, args.index) {
            (receipt, Some(index)) => line_receipt::report(&client, receipt, index, destination)?,
            (receipt, None) => Summary::of(receipt).saved(&client, destination),
        },
        (None, label) => {
            let label = label.expect("the group is required");
            let found = by_name(&client, scope, label.clone(), args.part).await?;
            let found = if found.success { found } else { with_retry(&client, scope, &label, found).await };
            found.saved(&client, destination)
        }
    };
    Ok(args.expectation.judge(report))
}

fn from_archive(
    offline: &Offline,
    scope: Scope,
    args: &Args,
    to: Option<Destination>,
) -> Result<Report, Failure> {
    let Some(label) = &args.name else {
        let receipt = archived::by_id(offline, scope, args.id.expect("the group is required"))?;
        return match args.index {
            Some(index) => line_receipt::report_of(&receipt, index, to),
            None => Ok(Summary::of_receipt(&receipt).saved_as(Some(&receipt), to)),
        };
    };
    let (receipt, family) = archived::by_name(offline, scope, label, args.part)?;
    let found = Summary::of_receipt(&receipt);
    let found = if found.success { found } else { mention_retry(Some(&family), label, found) };
    Ok(found.saved_as(Some(&receipt), to))
}

/// The receipt of the payer's submission number `part`, or else the results that are kept with the name.
async fn by_name(client: &Client, scope: Scope, label: String, part: u32) -> Result<Summary, Failure> {
    let lookup = Lookup::Name { label: label.clone(), part };
    match client.receipt(scope, &lookup).await {
        Err(pruned @ (Error::Pruned { .. } | Error::MaybePruned { .. })) => {
            match client.recall(scope, &label, part).await? {
                Some(first) => {
                    Summary::recalled(&label, (first.height, first.time), first.result, None, pruned)
                }
                None => Err(pruned.into()),
            }
        }
        receipt => Ok(Summary::of(receipt?)),
    }
}
