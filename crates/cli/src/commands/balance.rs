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
    let (id, height, Account { member, key, balance, frozen, currency, held, fence }) =
        (args.account, read.height, read.accounts[0]);
    let code =
        client.network().genesis.currencies.get(usize::from(currency.0)).map(|founding| &founding.code);
    let mut text = format!("{balance} in account {id} at height {height}");
    if held > 0 {
        text += &format!(", and {held} held");
    }
    match code {
        Some(code) => text += &format!(", in minor units of {code}"),
        None if currency.0 > 0 => text += &format!(", in currency {currency}"),
        None => {}
    }
    if frozen {
        text += ", frozen";
    }
    if !read.proved && args.net.validator.is_some() {
        text += " (too old for a proof: one validator's word)";
    }
    let json = json!({
        "account": id, "balance": balance, "balance_text": balance.to_string(), "held": held,
        "held_text": held.to_string(), "currency": code, "currency_number": currency, "height": height,
        "member": member, "key": key, "fence": fence, "frozen": frozen, "proved": read.proved,
    });
    Ok(Report::new(text, json))
}
