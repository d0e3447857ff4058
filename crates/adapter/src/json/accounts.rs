use axum::extract::State;
use serde::{Deserialize, Serialize};
use switchyard_types::AccountId;
use utoipa::{IntoParams, ToSchema};

use super::entries::Entry;
use crate::books::feed;
use crate::books::statement::{self as books, Standing};
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Query, Shared};
use crate::problem::Result;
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
}

/// Read a statement, whose entries are proved to lead from its opening balance to its closing one.
#[utoipa::path(get, path = "/v1/accounts/{account}/statement", tag = "books",
    params(("account" = u32, Path, description = "One of your accounts"), Period),
    responses(
        (status = 200, description = "The statement, of up to 100,000 entries", body = Statement),
        (status = "default", description = "No result", body = Error),
    ),
)]
pub async fn get_statement(
    State(adapter): Shared,
    caller: Caller,
    Path(id): Path<AccountId>,
    Query(Period { since, until }): Query<Period>,
) -> Result<Json<Statement>> {
    let books::Statement { account, unit, opening, closing, rows, .. } =
        adapter.statement(&caller, id, &since, until.as_deref()).await?;
    let position = |Standing { time, height, money }| Position {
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
    }))
}
