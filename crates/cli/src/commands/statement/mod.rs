mod books;
mod sink;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use switchyard_client::{Client, Error, Holder, Movement, Proofs, now};
use switchyard_types::*;
use tokio::sync::mpsc;

use self::books::{Books, Position};
use self::sink::Sink;
use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::holder::{HolderOptions, account_count, accounts_of};
use crate::user::values;

/// List debits, credits and refusals as CSV, between opening and closing balances
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    holder: HolderOptions,
    /// The first moment covered: 2027-01-31 (UTC), 2027-01-31T17:00:00+01:00, or now
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    since: Timestamp,
    /// The first moment not covered, which must have passed
    #[arg(long, value_name = "TIME", value_parser = until)]
    until: Until,
    /// Write the CSV here instead of printing it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
}

#[derive(Clone, Copy)]
enum Until {
    Now,
    Time(Timestamp),
}

fn until(text: &str) -> Result<Until, String> {
    if text == "now" { Ok(Until::Now) } else { values::time(text).map(Until::Time) }
}

fn require_period(since: Timestamp, until: Timestamp) -> Result<(), Failure> {
    let message = "--until is the first moment not covered, so it must be after --since";
    (since < until).then_some(()).ok_or_else(|| Failure::input("usage", message))
}

/// The period's end, and a header after which no block can fall within the period.
async fn close(client: &Client, since: Timestamp, until: Until) -> Result<(Timestamp, Header), Failure> {
    let Until::Time(until) = until else {
        // This machine's clock may be wrong either way, so the next block says when now is.
        let latest = client.latest_header().await?.time;
        require_period(since, now().max(Timestamp(latest.0 + 1)))?;
        let next = client.close_period(Timestamp(since.max(latest).0 + 1)).await?;
        return Ok((next.time, next));
    };
    match client.close_period(until).await {
        Err(Error::Behind { .. }) if until > now() => Err(Failure::not_now(
            "behind",
            "--until is still to come: for a statement so far, give --until now",
        )),
        newest => Ok((until, newest?)),
    }
}

pub async fn run(args: Args, json: bool) -> Result<Report, Failure> {
    if let Until::Time(until) = args.until {
        require_period(args.since, until)?;
    }
    let client = args.net.connect()?;
    let holder = args.holder.holder(&client.network().genesis)?;
    let mut sink = Sink::new(args.out.as_deref(), json)?;
    let (until, newest) = close(&client, args.since, args.until).await?;
    let recovery = client.epochs().newest_recovery();
    let (first, last) =
        (client.height_before(args.since, &newest).await?, client.height_before(until, &newest).await?);
    let accounts = accounts_of(&client, holder, last).await?;
    let closing = position(&client, &accounts, until, last, u32::MAX).await?;
    let opening =
        position(&client, &accounts, args.since, first, account_count(&client, first).await?).await?;
    let mut books = Books::open(&accounts, &opening);
    enter_movements(&client, holder, first.next()..=last, &mut books, &mut sink).await?;
    if client.epochs().newest_recovery() != recovery {
        return Err(Failure::not_now("unavailable", "there was a recovery meanwhile: run it again"));
    }
    let (rows, totals) = books.close(&opening, &closing)?;
    sink.push(&rows)?;
    sink.finish(totals)
}

/// Accounts from number `existing` on had not been opened, and count as empty.
async fn position(
    client: &Client,
    accounts: &[AccountId],
    time: Timestamp,
    height: Height,
    existing: u32,
) -> Result<Position, Failure> {
    let open = &accounts[..accounts.partition_point(|account| account.0 < existing)];
    let proofs = if open.len() == 1 { Proofs::Checked } else { Proofs::Witnessed };
    let states = client.accounts(open, Some(height), proofs).await?.accounts;
    let mut balances: Vec<_> = states.iter().map(|state| state.balance).collect();
    balances.resize(accounts.len(), 0);
    Ok(Position { time, height, balances })
}

/// Enters every movement, and writes the rows as they come. It stops at the first write that fails.
async fn enter_movements(
    client: &Client,
    holder: Holder,
    heights: RangeInclusive<Height>,
    books: &mut Books<'_>,
    sink: &mut Sink,
) -> Result<(), Failure> {
    let (failed, mut failures) = mpsc::channel(1);
    let enter = |movement: Movement| {
        books.enter(movement);
        if let Some(Err(failure)) = books.take_piece().map(|rows| sink.push(&rows)) {
            failed.try_send(failure).ok();
        }
    };
    tokio::select! {
        Some(failure) = failures.recv() => return Err(failure),
        result = client.movements(holder, heights, enter) => result?,
    }
    failures.try_recv().map_or(Ok(()), Err)
}
