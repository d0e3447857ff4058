use std::time::Duration;

use serde_json::json;
use switchyard_client::{Accounts, Proofs};
use switchyard_types::{Account, AccountId, CurrencyId, Height};
use switchyard_user_io::{Failure, Report, values};

use crate::options::NetOptions;

const CODE_WAIT_MAX: Duration = Duration::from_secs(2);

/// Read an account's balance, and check its proof
#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = values::account)]
    account: AccountId,
    /// The balance after this block, instead of the latest
    #[arg(long, value_name = "H")]
    height: Option<Height>,
    /// Take the word of the validator of the account's member for the latest balance, and check no proof
    #[arg(long, conflicts_with = "height")]
    unproved: bool,
    #[command(flatten)]
    net: NetOptions,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    let client = args.net.connect()?;
    let read = async {
        match args.height {
            Some(height) => client.accounts(&[args.account], Some(height), Proofs::Checked).await,
            None if args.unproved => {
                let (height, account) = client.latest_account(args.account, Proofs::Skipped).await?;
                Ok(Accounts { height, accounts: vec![account], proved: false })
            }
            None => client.latest_accounts(&[args.account]).await,
        }
    };
    // An old balance can be read without a quorum, and a code that the genesis lacks cannot.
    let asker = args.height.map_or_else(|| client.clone(), |_| client.with_timeout(CODE_WAIT_MAX));
    let (read, mut codes) = tokio::try_join!(read, async { Ok(asker.currency_codes(CurrencyId(0)).await) })?;
    let (id, height, Account { member, key, balance, frozen, currency, held, fence, institution }) =
        (args.account, read.height, read.accounts[0]);
    if codes.as_ref().is_ok_and(|codes| codes.len() <= usize::from(currency.0)) {
        codes = asker.currency_codes(currency).await;
    }
    let codes = if args.height.is_some() { codes.unwrap_or_default() } else { codes? };
    let code = codes.get(usize::from(currency.0)).filter(|code| !code.is_empty());
    let mut text = format!("{balance} in account {id} at height {height}");
    if held > 0 {
        text += &format!(", and {held} held");
    }
    match code {
        Some(code) => text += &format!(", in minor units of {code}"),
        None if currency.0 > 0 => text += &format!(", in currency {currency}"),
        None => {}
    }
    text.extend(institution.map(|its| format!(", of institution {its}")));
    if frozen {
        text += ", frozen";
    }
    if !read.proved && !args.unproved && args.net.validator.is_some() {
        text += " (too old for a proof: one validator's word)";
    }
    let json = json!({
        "account": id, "balance": balance, "held": held,
        "currency": code, "currency_number": currency, "height": height,
        "member": member, "institution": institution, "key": key, "fence": fence, "frozen": frozen, "proved": read.proved,
    });
    Ok(Report::new(text, values::with_texts(json, &["balance", "held"])))
}
