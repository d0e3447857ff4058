//! The routes that issue and redeem.

use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use switchyard_types::limits::{NAME_BYTES_MAX, REFERENCE_BYTES_MAX};
use switchyard_types::{AccountId, Line, LineDetail, Operation, Transfer};
use utoipa::ToSchema;

use super::payments::Verdict;
use crate::books::booked::Booked;
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Shared};
use crate::paying::supply::Supplied;
use crate::paying::unpaid::Failure;
use crate::problem::{Result, require};
use crate::service::Adapter;
use crate::time;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SupplyOrder {
    /// Your account that issues the currency.
    issuer: u32,
    /// The account that gets an issue. A redemption has none, since it destroys money in the issuer's own account.
    to: Option<u32>,
    #[schema(example = "1000000.00")]
    amount: String,
    #[schema(example = "EUR")]
    currency: String,
    /// Up to 35 bytes, which every member can read.
    reference: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct SupplyChange {
    #[serde(flatten)]
    verdict: Verdict,
    /// An earlier request or command made it, and this one has changed nothing.
    repeat: bool,
    height: u64,
    index: u32,
    time: String,
}

type Answer = Result<(StatusCode, Json<SupplyChange>), Failure>;

/// Create money for an account, exactly once.
///
/// It takes the role `issuer`. After any error or a lost answer, send the same request again.
#[utoipa::path(put, path = "/v1/issues/{name}", tag = "supply", request_body = SupplyOrder,
    params(("name" = String, Path, description = "Your own name for it, of letters, digits and `-_.:`")),
    responses(
        (status = 200, description = "It is settled", body = SupplyChange),
        (status = 422, description = "It is rejected", body = SupplyChange),
        (status = "default", description = "The request is refused, or from 500 on its result is unknown", body = Error),
    ),
)]
pub async fn issue(
    State(adapter): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Json(order): Json<SupplyOrder>,
) -> Answer {
    require!(order.to.is_some(), Malformed, "an issue needs the field `to`");
    adapter.in_time(change(&adapter, &caller, name, Operation::Issue, order)).await
}

/// Destroy money in the issuer's account, exactly once.
///
/// It takes the role `issuer`. After any error or a lost answer, send the same request again.
#[utoipa::path(put, path = "/v1/redemptions/{name}", tag = "supply", request_body = SupplyOrder,
    params(("name" = String, Path, description = "Your own name for it, of letters, digits and `-_.:`")),
    responses(
        (status = 200, description = "It is settled", body = SupplyChange),
        (status = 422, description = "It is rejected", body = SupplyChange),
        (status = "default", description = "The request is refused, or from 500 on its result is unknown", body = Error),
    ),
)]
pub async fn redeem(
    State(adapter): Shared,
    caller: Caller,
    Path(name): Path<String>,
    Json(order): Json<SupplyOrder>,
) -> Answer {
    require!(order.to.is_none(), Malformed, "a redemption takes no field `to`");
    adapter.in_time(change(&adapter, &caller, name, Operation::Redeem, order)).await
}

async fn change(
    adapter: &Adapter,
    caller: &Caller,
    name: String,
    operation: Operation,
    order: SupplyOrder,
) -> Answer {
    caller.require_issuer()?;
    let is_plain = name.chars().all(|letter| letter.is_ascii_alphanumeric() || "-_.:".contains(letter));
    require!(
        is_plain && name.len() <= NAME_BYTES_MAX,
        Malformed,
        "a name has up to {NAME_BYTES_MAX} letters, digits and `-_.:`"
    );
    let reference = order.reference.unwrap_or_default();
    let fits = reference.len() <= REFERENCE_BYTES_MAX && !reference.contains(char::is_control);
    require!(
        fits,
        Malformed,
        "a reference has at most {REFERENCE_BYTES_MAX} bytes, and no control characters"
    );
    let (from, to) = (AccountId(order.issuer), AccountId(order.to.unwrap_or(order.issuer)));
    let unit = adapter.unit_named(caller, from, &order.currency).await?;
    let amount = unit.parse(&order.amount)?;
    let detail = LineDetail { operation, linked: false, tag: None, digest: None, is_return: false };
    let line = Line { transfer: Transfer { from, to, amount, reference }, detail };
    let Supplied { booked: Booked { height, index, time, .. }, fate, is_repeat } =
        adapter.supply(caller, &name, line, unit).await?;
    let (verdict, time) = (Verdict::of(fate, unit), time::show(time));
    Ok((
        verdict.status_code(),
        Json(SupplyChange { verdict, repeat: is_repeat, height: height.0, index, time }),
    ))
}
