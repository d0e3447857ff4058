use serde_json::json;
use switchyard_client::Proofs;
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::values;

/// Read an account's balance, and check its proof
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = values::account)]
    account: AccountId,
    /// The balance after this block, instead of the latest
    #[arg(long, value_name = "H")]
    height: Option<Height>,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let read = match args.height {
        Some(height) => client.accounts(&[args.account], Some(height), Proofs::Checked).await?,
        None => client.latest_accounts(&[args.account]).await?,
    };
    let (id, height, Account { member, key, balance, frozen }) =
        (args.account, read.height, read.accounts[0]);
    let mut text = format!("{balance} in account {id} at height {height}");
    if frozen {
        text += ", frozen";
    }
    if !read.proved && args.net.validator.is_some() {
        text += " (too old for a proof: one validator's word)";
    }
    let json = json!({
        "account": id, "balance": balance, "height": height,
        "member": member, "key": key, "frozen": frozen, "proved": read.proved,
    });
    Ok(Report::new(text, json))
}
