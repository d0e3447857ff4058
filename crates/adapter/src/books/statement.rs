//! An account's statement, which the client reads from the network and checks.

use switchyard_client::{Balance, Holder, Position, Row};
use switchyard_types::{AccountId, Height, Timestamp};

use super::labels::Placings;
use crate::caller::Caller;
use crate::money::Unit;
use crate::problem::{Result, require};
use crate::service::Adapter;
use crate::time;

/// A statement is known to be right only at its end, so it is held whole before any of it is sent.
const ROWS_MAX: usize = 100_000;

pub struct Statement {
    pub account: AccountId,
    pub unit: Unit,
    pub opening: PeriodBalance,
    pub closing: PeriodBalance,
    pub rows: Vec<Row>,
    pub placings: Placings,
    /// It ends before the period that was asked for. The next part begins at its closing time.
    pub is_cut: bool,
}

/// The account's money at one end of the period.
pub struct PeriodBalance {
    pub time: Timestamp,
    pub height: Height,
    pub money: Balance,
}

impl Adapter {
    /// With a `limit`, a period that has more rows is cut short. The part is then a whole statement, and is proved as any other.
    pub async fn statement(
        &self,
        caller: &Caller,
        account: AccountId,
        since: &str,
        until: Option<&str>,
        limit: Option<usize>,
    ) -> Result<Statement> {
        let (since, mut until) =
            (time::parse(since)?, until.filter(|text| *text != "now").map(time::parse).transpose()?);
        require!(
            limit.is_none_or(|limit| (1..=ROWS_MAX).contains(&limit)),
            Malformed,
            "a limit is from 1 to {ROWS_MAX}"
        );
        let (currency, mut is_cut) = (self.own(caller, account).await?.currency, false);
        let (statement, mut rows) = 'read: loop {
            let (mut statement, mut rows) =
                (self.client.statement(Holder::Account(account), since, until).await?, Vec::new());
            while let Some(page) = statement.next().await? {
                caller.charge(page.len() * size_of::<Row>());
                // The notice of an order would pass for a payment of nothing.
                rows.extend(page.into_iter().map(|one| one.row).filter(|row| row.order.is_none()));
                // The rows of one moment cannot be parted, so those of the first may pass the limit.
                let beyond =
                    limit.and_then(|limit| rows.iter().skip(limit).find(|row| row.time > rows[0].time));
                if let Some(row) = beyond {
                    (until, is_cut) = (Some(row.time), true);
                    continue 'read;
                }
                require!(
                    limit.is_some() || rows.len() <= ROWS_MAX,
                    TooLarge,
                    "the period has over {ROWS_MAX} entries, so give a `limit` and read it in parts"
                );
            }
            break (statement, rows);
        };
        let placings = self.label_statement(account, since, &mut rows).await?;
        let period_balance = |Position { time, height, balances }| PeriodBalance {
            time,
            height,
            money: balances.into_values().next().unwrap_or_default(),
        };
        let (opening, closing) = (period_balance(statement.opening), period_balance(statement.closing));
        Ok(Statement { account, unit: self.unit(currency).await?, opening, closing, rows, placings, is_cut })
    }
}
