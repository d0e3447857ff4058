//! A statement as CSV and as JSON.
//!
//! - `hold` is the id of the line's hold or deal. A deal has no single payer or payee, so `from` and `to` both give your own
//!   account.
//! - `linked` is `true` if the line was to settle together with the one at the next `index`.
//! - An institution's `sign_off` and `sign_on` are notices too.
//! - A notice of `raise_fence` has the fence's number in `reference`. In one of `open_accounts`, `from` and `to` are the
//!   first and last new accounts.
//! - A reference that a spreadsheet would run as a formula gets an apostrophe in front, in every CSV that the commands write.
//!
//! With `--json`, `csv` holds the statement, `rows` holds the rows between opening and closing as objects, and `currencies`
//! holds each currency's totals.
//!
//! A hold of 100 moves 100 from `balance` to `held`. If the payee accepts 70, that is a debit of 70, `held` falls by 100, and
//! `balance` rises by 30.

use serde::Serialize;
use serde_json::{Value, json};
use switchyard_client::{Balance, HolderStatement, Position, StatementRow, Turnover};
use switchyard_user_io::table::{Table, Untrusted};
use switchyard_user_io::values::{show_time, wide, with_texts};

use crate::user::rows::{Cells, DETAIL_COLUMNS, Digits};

const COLUMNS: [&str; 13] = [
    "kind",
    "time",
    "height",
    "index",
    "id",
    "from",
    "to",
    "amount",
    "status",
    "reference",
    "balance",
    "held",
    "currency",
];
const AMOUNTS: [&str; 6] =
    ["opening_balance", "opening_held", "closing_balance", "closing_held", "debited", "credited"];

#[derive(Serialize)]
pub struct Shown<'a> {
    #[serde(flatten)]
    cells: Cells<'a>,
    balance: u64,
    balance_text: Digits,
    held: u64,
    held_text: Digits,
    currency: Option<&'a str>,
}

impl<'a> Shown<'a> {
    pub fn of(statement: &'a HolderStatement, row: &'a StatementRow) -> Self {
        let (Balance { balance, held }, currency) = (row.after, code(&statement.turnover[&row.currency]));
        let (balance_text, held_text) = (Digits(balance), Digits(held));
        Self { cells: Cells::of(&row.row), balance, balance_text, held, held_text, currency }
    }
}

fn code(turnover: &Turnover) -> Option<&str> {
    Some(&turnover.code[..]).filter(|code| !code.is_empty())
}

pub fn header() -> String {
    Table::new(&[&COLUMNS[..], &DETAIL_COLUMNS].concat()).into_text()
}

/// One row for each currency.
pub fn position(
    statement: &HolderStatement,
    kind: &str,
    Position { time, height, balances }: &Position,
) -> String {
    let mut table = Table::headless();
    for (currency, Balance { balance, held }) in balances {
        let code = code(&statement.turnover[currency]);
        table.push((
            kind,
            show_time(*time),
            height,
            [""; 7],
            balance,
            held,
            code,
            DETAIL_COLUMNS.map(|_| ""),
        ));
    }
    table.into_text()
}

pub fn rows(rows: &[Shown]) -> String {
    let mut table = Table::headless();
    for Shown { cells, balance, held, currency, .. } in rows {
        let Cells { kind, time, height, index, id, from, to, amount, status, reference, .. } = cells;
        let line = (kind, time, height, index, id, from, to, amount, status, Untrusted(reference));
        table.push((line, balance, held, currency, cells.details()));
    }
    table.into_text()
}

/// Amounts in different currencies are never added up, so with several they stand only under `currencies`.
pub fn totals(HolderStatement { opening, closing, turnover, .. }: &HolderStatement) -> Value {
    let of_currency = |(currency, sums): (_, &Turnover)| {
        let (start, end) = (opening.balances[currency], closing.balances[currency]);
        let totals = json!({
            "currency": code(sums), "opening_balance": start.balance, "opening_held": start.held,
            "closing_balance": end.balance, "closing_held": end.held,
            "debited": wide(sums.debited), "credited": wide(sums.credited),
            "debits": sums.debits, "credits": sums.credits, "refusals": sums.refusals,
        });
        with_texts(totals, &AMOUNTS)
    };
    let currencies: Vec<_> = turnover.iter().map(of_currency).collect();
    let count = |of: fn(&Turnover) -> u64| turnover.values().map(of).sum::<u64>();
    let mut totals = match &currencies[..] {
        [only] => only.clone(),
        _ => json!({
            "debits": count(|sums| sums.debits), "credits": count(|sums| sums.credits),
            "refusals": count(|sums| sums.refusals),
        }),
    };
    (totals["opening_height"], totals["closing_height"]) = (json!(opening.height), json!(closing.height));
    (totals["complete"], totals["currencies"]) = (true.into(), currencies.into());
    totals
}
