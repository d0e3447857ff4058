//! The command `deal`.
//!
//! The receipt of a settled deal lists every party's amount. A copy of the file with any other amount or deadline is another
//! deal.
//!
//! The ledger remembers for good how a deal has ended. One that nobody has joined or cancelled leaves no record, and is
//! `unknown` from 65 seconds after its deadline. So is one in which only parties that were out of names have acted.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use switchyard_client::{Cause, Client, DealStatus, Error};
use switchyard_payment_files::deal_file::{DealFile, NetAmounts};
use switchyard_payment_files::money_file;
use switchyard_types::{AccountId, Deal, DealState, Outcome, Party, Timestamp};
use switchyard_user_io::{Destination, Document, Failure, Report, values};

use crate::options::{Checks, NetOptions};
use crate::user::answers;
use crate::user::lines::party_json;
use crate::user::payment::SignerOptions;
use crate::user::sending::require_owner;

/// Settle among several parties all at once or not at all: one currency against another, or a netting cycle
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a deal for its parties to join. It takes no key and sends nothing
    Make {
        /// The file to write
        file: PathBuf,
        /// A CSV file with the columns account,net. An account that pays has a negative amount
        #[arg(long, value_name = "FILE")]
        from: PathBuf,
        /// How long the parties have to join, up to 31 days
        #[arg(long, value_name = "SECONDS", value_parser = values::life)]
        expires_in: Duration,
        #[command(flatten)]
        checks: Checks,
        #[command(flatten)]
        net: NetOptions,
    },
    /// Agree to a deal, and hold your debit. The last party to join settles it. Running it again holds nothing more
    Join {
        #[command(flatten)]
        party: PartyOptions,
        /// Do nothing unless the deal gives your account this net amount
        #[arg(long, value_name = "AMOUNT", value_parser = values::net, allow_negative_numbers = true)]
        expect_net: Option<i128>,
    },
    /// End a deal that has not settled, as any of its parties, and free all that they hold
    Cancel(PartyOptions),
    /// List the parties and who has joined, and say whether the deal is open, settled, cancelled or expired
    Show {
        file: PathBuf,
        /// Save the receipt of the line that has settled or cancelled it
        #[arg(long, value_name = "FILE")]
        receipt: Option<PathBuf>,
        #[command(flatten)]
        net: NetOptions,
    },
}

#[derive(clap::Args)]
struct PartyOptions {
    /// A file that `deal make` has written
    file: PathBuf,
    /// Your account in the deal. With several, join once for each
    #[arg(long, value_parser = values::account)]
    account: AccountId,
    #[command(flatten)]
    signer: SignerOptions,
}

enum Act {
    Join { expect_net: Option<i128> },
    Cancel,
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    match args.step {
        Step::Make { file, from, expires_in, checks, net } => {
            make(&net.connect()?, &file, &from, expires_in, &checks).await
        }
        Step::Join { party, expect_net } => act(party, Act::Join { expect_net }).await,
        Step::Cancel(party) => act(party, Act::Cancel).await,
        Step::Show { file, receipt, net } => show(&net.connect()?, &file, receipt.as_deref()).await,
    }
}

/// An observer cannot check this machine's clock. But making a deal signs nothing, and each party sees its deadline.
async fn time_for_a_deal(client: &Client) -> Result<Timestamp, Error> {
    let (time, hasty) = (client.network_time().await, client.with_timeout(Duration::from_secs(3)));
    if matches!(time, Err(Error::Unavailable { .. })) && !client.network().observers.is_empty() {
        let statuses = client.committee().validators().map(|validator| hasty.status(validator));
        if futures_util::future::join_all(statuses).await.iter().all(Result::is_err) {
            return client.latest_header().await.map(|_| client.id_time());
        }
    }
    time
}

async fn make(
    client: &Client,
    file: &Path,
    table: &Path,
    life: Duration,
    checks: &Checks,
) -> Result<Report, Failure> {
    if file.exists() {
        let cause = "it exists. A second deal could settle beside the first, so see with `deal show` that that one has \
                     ended, and name a new file";
        return Err(Failure::file(file, cause));
    }
    let parties = money_file::read(table, &mut NetAmounts::default(), &checks.into())?.records;
    let deal =
        client.make_deal(parties, time_for_a_deal(client).await? + life).await.map_err(
            |error| match error {
                Error::Invalid(_) | Error::Refused { cause: Cause::NotFound, .. } => {
                    Failure::file(table, error)
                }
                error => error.into(),
            },
        )?;
    let report =
        report(client, &deal, &DealStatus { state: DealState::Open, joined: Vec::new(), ended: None })
            .await?;
    DealFile::of(*client.network_id(), &deal).write(file).map(|()| report)
}

async fn act(PartyOptions { file, account, signer }: PartyOptions, act: Act) -> Result<Report, Failure> {
    let (client, destination) = (signer.net.connect()?, signer.destination()?);
    let (deal, key) = (DealFile::load(&file, client.network_id())?, signer.key_of(&client, account).await?);
    let net = deal
        .party(account)
        .ok_or_else(|| Failure::file(&file, format!("account {account} is no party to it")))?
        .net;
    if let Act::Join { expect_net: Some(expected) } = act
        && expected != net
    {
        return Err(Failure::file(
            &file,
            format!("it gives account {account} {net:+}, and --expect-net is {expected:+}"),
        ));
    }
    let status = client.deal(&deal).await?;
    let has_joined = matches!(act, Act::Join { .. }) && status.has_joined(account);
    if status.state == DealState::Open && !has_joined {
        require_owner(&client, account, &key).await?;
    }
    let answered = match act {
        Act::Join { .. } => client.join_deal(&key, &deal, account).await?,
        Act::Cancel => client.cancel_deal(&key, &deal, account).await?,
    };
    let state = state_name(match answered.outcome {
        Outcome::Settled | Outcome::AlreadySettled => DealState::Settled,
        Outcome::Released | Outcome::AlreadyCancelled => DealState::Cancelled,
        Outcome::DeadlinePassed => DealState::Expired,
        _ => DealState::Open,
    });
    let end = Report::new(format!("the deal is {state}"), json!({"deal": deal.id(), "state": state}));
    Ok(answers::report(&client, deal.id(), answered, destination)?.followed_by(end))
}

async fn show(client: &Client, file: &Path, receipt: Option<&Path>) -> Result<Report, Failure> {
    let (deal, destination) =
        (DealFile::load(file, client.network_id())?, receipt.map(Destination::reserve).transpose()?);
    let status = client.deal(&deal).await?;
    let report = report(client, &deal, &status).await?;
    if destination.is_none() {
        return Ok(report);
    }
    let state = state_name(status.state);
    let lack = || {
        Failure::refused("not_found", format!("the deal is {state}, so no line has ended it"))
            .with("state", state)
    };
    let line = client.deal_receipt(&deal, &status).await?.ok_or_else(lack)?;
    Ok(report.followed_by(answers::of_line(client, line, destination)?))
}

fn state_name(state: DealState) -> &'static str {
    match state {
        DealState::Open => "open",
        DealState::Settled => "settled",
        DealState::Cancelled => "cancelled",
        DealState::Expired => "expired",
    }
}

async fn report(client: &Client, deal: &Deal, status: &DealStatus) -> Result<Report, Failure> {
    // An institution cannot read the other parties' accounts.
    let currencies = match client.is_institution() {
        true => vec![None; deal.parties.len()],
        false => client.deal_currencies(deal).await?.into_iter().map(Some).collect(),
    };
    let codes = client.currency_codes(currencies.iter().copied().flatten().max().unwrap_or_default()).await?;
    let (id, state, until) = (deal.id(), state_name(status.state), values::show_time(deal.until));
    let (mut text, mut parties, mut awaited) =
        (format!("{state}: deal {id}, with the deadline {until}"), Vec::new(), Vec::new());
    for (party @ &Party { account, net }, currency) in deal.parties.iter().zip(currencies) {
        let (code, mut json) = (
            currency.map(|its| &codes[usize::from(its.0)]).filter(|code| !code.is_empty()),
            party_json(party),
        );
        text += &format!("\n  account {account}: {net:+}");
        text.extend(code.map(|code| format!(" in minor units of {code}")));
        if status.state == DealState::Open && !status.has_joined(account) {
            text += ", has not joined";
            awaited.push(account);
        }
        json["currency"] = json!(code);
        parties.push(json);
    }
    let json = json!({
        "deal": id, "state": state, "until": until, "parties": parties, "waiting_for": awaited, "ended_height": status.ended,
    });
    Ok(Report::new(text, json))
}
