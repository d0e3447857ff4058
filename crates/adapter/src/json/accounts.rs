use axum::extract::State;
use serde::{Deserialize, Serialize};
use switchyard_types::AccountId;
use utoipa::{IntoParams, ToSchema};

use super::entries::Entry;
use crate::books::feed;
use crate::books::statement::{self as books, PeriodBalance};
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Query, Shared};
use crate::problem::Result;
use crate::service::Adapter;
use crate::time;

#[derive(Serialize, ToSchema)]
pub struct Account {
    account: u32,
    currency: String,
    /// What it can spend.
    balance: String,
    /// What its open holds and deals have reserved, beside the balance.
    held: String,
    frozen: bool,
    /// The block after which this was its state.
    height: u64,
}

/// Read a balance, which covers every payment that was final before the request.
#[utoipa::path(get, path = "/v1/accounts/{account}", tag = "books",
    params(("account" = u32, Path, description = "One of your accounts")),
    responses(
        (status = 200, description = "The account", body = Account),
        (status = "default", description = "No result", body = Error),
    ),
)]
pub async fn get_account(
    State(adapter): Shared,
    caller: Caller,
    Path(id): Path<AccountId>,
) -> Result<Json<Account>> {
    let (height, state, unit) = adapter.balance(&caller, id).await?;
    let (balance, held) = (unit.show(state.balance), unit.show(state.held));
    Ok(Json(Account {
        account: id.0,
        currency: unit.code().into(),
        balance,
        held,
        frozen: state.frozen,
        height: height.0,
    }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Period {
    /// The first moment, such as 2027-01-31T17:00:00Z. A date stands for its first moment in UTC.
    pub since: String,
    /// The first moment that is left out, which must have passed. By default it is now.
    pub until: Option<String>,
    /// End the statement early if the period has more entries than this, which is at most 100,000. A first block is given whole.
    pub limit: Option<usize>,
    /// Your number for the statement, which it repeats.
    pub sequence: Option<u32>,
}

impl Period {
    pub async fn statement(
        &self,
        adapter: &Adapter,
        caller: &Caller,
        account: AccountId,
    ) -> Result<books::Statement> {
        adapter.statement(caller, account, &self.since, self.until.as_deref(), self.limit).await
    }

    /// The query for the rest of the period after this `part`.
    pub fn rest(&self, part: &books::Statement) -> Option<String> {
        let until = self
            .until
            .as_deref()
            .and_then(|text| time::parse(text).ok())
            .map(|until| format!("&until={}", time::show(until)));
        let sequence = self.sequence.map(|number| format!("&sequence={}", number.saturating_add(1)));
        let (since, limit) = (time::show(part.closing.time), self.limit.filter(|_| part.is_cut)?);
        Some(format!(
            "since={since}{}&limit={limit}{}",
            until.unwrap_or_default(),
            sequence.unwrap_or_default()
        ))
    }
}

#[derive(Serialize, ToSchema)]
pub struct Position {
    time: String,
    height: u64,
    balance: String,
    held: String,
}

#[derive(Serialize, ToSchema)]
pub struct Statement {
    account: u32,
    currency: String,
    opening: Position,
    closing: Position,
    entries: Vec<Entry>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u32>,
    /// If `limit` has ended it early, the query for the next part.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

/// Read a statement, whose entries are proved to lead from its opening balance to its closing one.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement", tag = "books",
    params(("account" = u32, Path, description = "One of your accounts"), Period),
    responses(
        (status = 200, description = "The statement, or with a `limit` its first part", body = Statement),
        (status = "default", description = "No result", body = Error),
    ),
)]
pub async fn get_statement(
    State(adapter): Shared,
    caller: Caller,
    Path(id): Path<AccountId>,
    Query(period): Query<Period>,
) -> Result<Json<Statement>> {
    let part = period.statement(&adapter, &caller, id).await?;
    let next = period.rest(&part);
    let books::Statement { account, unit, opening, closing, rows, .. } = part;
    let position = |PeriodBalance { time, height, money }| Position {
        time: time::show(time),
        height: height.0,
        balance: unit.show(money.balance),
        held: unit.show(money.held),
    };
    Ok(Json(Statement {
        account: account.0,
        currency: unit.code().into(),
        opening: position(opening),
        closing: position(closing),
        entries: rows.into_iter().map(|row| feed::Entry { row, unit }.into()).collect(),
        sequence: period.sequence,
        next,
    }))
}
