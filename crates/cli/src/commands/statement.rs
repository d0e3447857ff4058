use std::path::PathBuf;

use serde_json::json;
use switchyard_client::{Client, Error, Holder, Movement, Proofs, now};
use switchyard_types::*;

use crate::failure::Failure;
use crate::options::NetOptions;
use crate::report::Report;
use crate::user::destination::Destination;
use crate::user::holder::{HolderOptions, account_count, accounts_of};
use crate::user::table::{Table, Untrusted};
use crate::user::values::{self, show_time};

const COLUMNS: [&str; 11] =
    ["kind", "time", "height", "index", "id", "from", "to", "amount", "status", "reference", "balance"];
/// Each try asks a validator picked at random, and at most a third of them lie.
const TRIES_MAX: usize = 12;

/// List debits, credits and refusals as CSV, between opening and closing balances
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    holder: HolderOptions,
    /// The first moment covered: 2027-01-31 (UTC), 2027-01-31T17:00:00+01:00, or now
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    since: Timestamp,
    /// The first moment not covered
    #[arg(long, value_name = "TIME", value_parser = values::time)]
    until: Timestamp,
    /// Write the CSV here instead of printing it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    net: NetOptions,
}

/// The holder's balances after the last block before a moment.
struct Position {
    time: Timestamp,
    height: Height,
    /// One for each of the holder's accounts.
    balances: Vec<u64>,
}

impl Position {
    /// Money is conserved, so the sum fits.
    fn total(&self) -> u64 {
        self.balances.iter().sum()
    }
}

pub async fn run(args: Args) -> Result<Report, Failure> {
    if args.until <= args.since {
        return Err(Failure::input(
            "usage",
            "--until is the first moment not covered, so it must be after --since",
        ));
    }
    let client = args.net.connect()?;
    let holder = args.holder.holder(&client.network().genesis)?;
    let destination = args.out.as_deref().map(Destination::reserve).transpose()?;
    let newest = client.close_period(args.until).await.map_err(|error| match error {
        Error::Behind { .. } if args.until > now() => {
            Failure::not_now("behind", "--until is still to come: for a statement so far, give --until now")
        }
        error => error.into(),
    })?;
    let (first, last) =
        (client.height_before(args.since, &newest).await?, client.height_before(args.until, &newest).await?);
    let accounts = accounts_of(&client, holder, last).await?;
    let closing = position(&client, &accounts, args.until, last, u32::MAX).await?;
    let opening =
        position(&client, &accounts, args.since, first, account_count(&client, first).await?).await?;
    let books = reconcile(&client, holder, &accounts, &opening, &closing).await?;

    let mut json = json!({
        "opening_balance": opening.total(), "opening_height": first,
        "closing_balance": closing.total(), "closing_height": last, "complete": true,
        "debited": books.debited.to_string().parse::<serde_json::Number>().ok(),
        "credited": books.credited.to_string().parse::<serde_json::Number>().ok(),
        "debits": books.debits, "credits": books.credits, "refusals": books.refusals,
    });
    let csv = books.close(&closing);
    if let Some(destination) = destination {
        return destination.write(&csv).map(|()| Report::new("", json));
    }
    json["csv"] = json!(csv);
    Ok(Report::new(csv, json))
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

/// Reads the movements until they take every account from its opening balance to its closing one.
async fn reconcile<'a>(
    client: &Client,
    holder: Holder,
    accounts: &'a [AccountId],
    opening: &Position,
    closing: &Position,
) -> Result<Books<'a>, Failure> {
    for _ in 0..TRIES_MAX {
        let mut books = Books::open(accounts, opening);
        client
            .movements(holder, opening.height.next()..=closing.height, |movement| books.enter(movement))
            .await?;
        if books.balances.iter().copied().eq(closing.balances.iter().map(|balance| i128::from(*balance))) {
            return Ok(books);
        }
    }
    Err(Failure::refused("wrong", "the movements that validators list do not add up to the balances"))
}

struct Books<'a> {
    accounts: &'a [AccountId],
    /// Signed and wide, since a validator that leaves movements out can take them anywhere.
    balances: Vec<i128>,
    opening: i128,
    debited: i128,
    credited: i128,
    debits: u64,
    credits: u64,
    refusals: u64,
    table: Table,
}

impl<'a> Books<'a> {
    fn open(accounts: &'a [AccountId], opening: &Position) -> Self {
        let mut books = Self {
            accounts,
            balances: opening.balances.iter().map(|balance| i128::from(*balance)).collect(),
            opening: opening.total().into(),
            debited: 0,
            credited: 0,
            debits: 0,
            credits: 0,
            refusals: 0,
            table: Table::new(&COLUMNS),
        };
        books.write_position("opening", opening);
        books
    }

    /// A transfer between two of the holder's accounts is both a debit and a credit.
    fn enter(&mut self, movement: Movement) {
        let place = |account| self.accounts.binary_search(&account).ok();
        let (payer, payee) = (place(movement.transfer.from), place(movement.transfer.to));
        let amount = i128::from(movement.transfer.amount);
        if !movement.outcome.is_success() {
            if payer.or(payee).is_some() {
                self.refusals += 1;
                self.write("refused", movement);
            }
            return;
        }
        if let Some(payer) = payer {
            self.balances[payer] -= amount;
            (self.debited, self.debits) = (self.debited + amount, self.debits + 1);
            self.write("debit", movement);
        }
        if let Some(payee) = payee {
            self.balances[payee] += amount;
            (self.credited, self.credits) = (self.credited + amount, self.credits + 1);
            self.write("credit", movement);
        }
    }

    fn write(&mut self, kind: &str, Movement { header, index, id, transfer, outcome }: Movement) {
        let Transfer { from, to, amount, reference } = transfer;
        let (time, balance) = (show_time(header.time), self.opening + self.credited - self.debited);
        self.table.push((
            kind,
            time,
            header.height,
            index,
            id.to_string(),
            from,
            to,
            amount,
            outcome.name(),
            Untrusted(reference),
            balance,
        ));
    }

    fn write_position(&mut self, kind: &str, position: &Position) {
        self.table.push((kind, show_time(position.time), position.height, [""; 7], position.total()));
    }

    fn close(mut self, closing: &Position) -> String {
        self.write_position("closing", closing);
        self.table.into_text()
    }
}
