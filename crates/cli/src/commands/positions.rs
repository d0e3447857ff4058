//! The command `positions`. It trusts its sums only once the lines have taken every account from its opening state to its closing one.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use switchyard_client::{Client, Error, Movement, Proofs};
use switchyard_types::{Account, AccountId, CurrencyId, Height, Operation, Posting, ValidatorId};
use switchyard_user_io::table::Table;
use switchyard_user_io::values::{show_time, signed, with_texts};
use switchyard_user_io::{Failure, Report};

use crate::options::NetOptions;
use crate::user::period::{PeriodOptions, read_lines};

/// So many accounts are read at a time, since only a little of each is kept.
const PAGE_ACCOUNTS: u32 = 100_000;
const AMOUNTS: [&str; 8] = ["opening", "received", "sent", "issued", "redeemed", "deals", "closing", "held"];

/// List every member's opening and closing position, and what each has paid each other, as CSV
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    period: PeriodOptions,
    #[command(flatten)]
    net: NetOptions,
}

/// The money of one member's accounts in one currency, whether or not it is held.
#[derive(Default)]
struct Position {
    opening: i128,
    /// From other members, and to them.
    received: i128,
    sent: i128,
    issued: i128,
    redeemed: i128,
    /// What its deals have gained, or if negative have cost.
    deals: i128,
    closing: i128,
    /// The part of `closing` that holds and deals have reserved.
    held: i128,
}

/// An account, and what the lines so far leave unexplained of its closing balance and held amount.
struct Book {
    member: ValidatorId,
    currency: CurrencyId,
    unexplained: [u64; 2],
}

#[derive(Default)]
struct Day {
    /// By account number.
    books: Vec<Book>,
    positions: BTreeMap<(ValidatorId, CurrencyId), Position>,
    /// The sum and the count of the payments from one member to another.
    flows: BTreeMap<(ValidatorId, ValidatorId, CurrencyId), (i128, u64)>,
}

impl Book {
    fn explain(&mut self, amounts: [i128; 2]) {
        self.unexplained = [0, 1].map(|part| self.unexplained[part].wrapping_sub(amounts[part] as u64));
    }
}

impl Day {
    fn close(&mut self, Account { member, currency, balance, held, .. }: Account) {
        self.books.push(Book { member, currency, unexplained: [balance, held] });
        let position = self.positions.entry((member, currency)).or_default();
        position.closing += i128::from(balance) + i128::from(held);
        position.held += i128::from(held);
    }

    /// None if the account does not exist at the close, which the final check then shows.
    fn post(&mut self, account: AccountId, amounts: [i128; 2]) -> Option<&mut Position> {
        let book = self.books.get_mut(account.0 as usize)?;
        book.explain(amounts);
        self.positions.get_mut(&(book.member, book.currency))
    }

    fn enter(&mut self, Movement { line, outcome, .. }: Movement) {
        let (transfer, operation) = (line.transfer, &line.detail.operation);
        for Posting { account, balance, held } in line.postings(outcome) {
            match (self.post(account, [balance, held]), operation) {
                (None, _) | (_, Operation::Pay | Operation::Accept { .. }) => {}
                (Some(position), Operation::Issue) => position.issued += balance,
                (Some(position), Operation::Redeem) => position.redeemed -= balance,
                (Some(position), _) => position.deals += balance + held,
            }
        }
        if outcome.is_success()
            && matches!(operation, Operation::Pay | Operation::Accept { .. })
            && let [Some(payer), Some(payee)] =
                [transfer.from, transfer.to].map(|id| self.books.get(id.0 as usize))
            && payer.member != payee.member
        {
            let (sum, count) = self.flows.entry((payer.member, payee.member, payer.currency)).or_default();
            (*sum, *count) = (*sum + i128::from(transfer.amount), *count + 1);
        }
    }

    fn finish(&mut self) -> Result<(), Error> {
        for (&(payer, payee, currency), (sum, _)) in &self.flows {
            self.positions.entry((payer, currency)).or_default().sent += sum;
            self.positions.entry((payee, currency)).or_default().received += sum;
        }
        let adds_up = |its: &Position| {
            its.opening + its.received - its.sent + its.issued - its.redeemed + its.deals == its.closing
        };
        match self.books.iter().all(|book| book.unexplained == [0; 2]) && self.positions.values().all(adds_up)
        {
            true => Ok(()),
            false => Err(Error::Wrong { detail: "the period's lines do not add up to the balances".into() }),
        }
    }
}

async fn read_accounts(
    client: &Client,
    height: Height,
    mut take: impl FnMut(AccountId, Account),
) -> Result<(), Error> {
    let count = client.account_count(height).await?;
    for first in (0..count).step_by(PAGE_ACCOUNTS as usize) {
        let ids = Vec::from_iter((first..count.min(first + PAGE_ACCOUNTS)).map(AccountId));
        let read = client.accounts(&ids, Some(height), Proofs::Witnessed).await?;
        ids.into_iter().zip(read.accounts).for_each(|(id, account)| take(id, account));
    }
    Ok(())
}

pub async fn run(Args { period, net }: Args) -> Result<Report, Failure> {
    let (client, mut day) = (net.connect()?, Day::default());
    let period = period.find(&client).await?;
    read_accounts(&client, period.last, |_, account| day.close(account)).await?;
    let open = |id, Account { balance, held, .. }| {
        let amounts = [balance, held].map(i128::from);
        day.post(id, amounts).into_iter().for_each(|position| position.opening += amounts[0] + amounts[1]);
    };
    read_accounts(&client, period.before, open).await?;
    let currencies = client.currencies().await?;
    read_lines(&client, &period, |movement| day.enter(movement)).await?;
    day.finish()?;

    let code = |id: CurrencyId| {
        currencies.get(usize::from(id.0)).map(|its| &its.code).filter(|code| !code.is_empty())
    };
    let mut table =
        Table::new(&[&["kind", "member", "payee", "currency"][..], &AMOUNTS, &["payments"]].concat());
    let (mut positions, mut flows) = (Vec::<Value>::new(), Vec::<Value>::new());
    for (&(member, currency), its) in &day.positions {
        let amounts =
            [its.opening, its.received, its.sent, its.issued, its.redeemed, its.deals, its.closing, its.held];
        table.push(("position", member, "", code(currency), amounts.map(|amount| amount.to_string()), ""));
        let mut row = json!({ "member": member, "currency": code(currency) });
        AMOUNTS.iter().zip(amounts).for_each(|(name, amount)| row[name] = signed(amount));
        positions.push(with_texts(row, &AMOUNTS));
    }
    for (&(member, payee, currency), &(sent, payments)) in &day.flows {
        table.push(("flow", member, payee, code(currency), [""; 2], sent.to_string(), [""; 5], payments));
        let row = json!({ "member": member, "payee": payee, "currency": code(currency), "sent": signed(sent), "payments": payments });
        flows.push(with_texts(row, &["sent"]));
    }
    let json = json!({
        "until": show_time(period.until), "opening_height": period.before, "closing_height": period.last,
        "positions": positions, "flows": flows,
    });
    Ok(Report::new(table.into_text(), json))
}
