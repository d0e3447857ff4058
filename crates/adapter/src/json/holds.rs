use axum::extract::State;
use axum::http::StatusCode;
use hex::FromHex;
use serde::{Deserialize, Serialize};
use switchyard_client::HoldAnswer;
use switchyard_types::{Digest, HoldId};
use utoipa::ToSchema;

use super::payments::Verdict;
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Shared};
use crate::money::Unit;
use crate::paying::holds::KnownHold;
use crate::paying::unpaid::{Failure, Fate};
use crate::problem::{Kind, Result};
use crate::service::Adapter;
use crate::tag::Tag;
use crate::time;

#[derive(Serialize, ToSchema)]
pub struct Hold {
    #[serde(flatten)]
    verdict: Verdict,
    /// This request has changed nothing.
    repeat: bool,
    hold: String,
    from: u32,
    to: u32,
    amount: String,
    currency: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    tag: Option<String>,
    /// Go by `status`, and never by your clock. Only a hold that has ended, and whose first block has been pruned, lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<String>,
}

impl Hold {
    fn of(known: KnownHold, fate: Fate, unit: Unit, repeat: bool) -> Self {
        let (deadline, KnownHold { hold, line }) = (known.deadline(), known);
        Self {
            verdict: Verdict::of(fate, unit),
            repeat,
            hold: hold.id.to_string(),
            from: hold.payer.0,
            to: hold.payee.0,
            amount: unit.show(hold.amount),
            currency: unit.code().into(),
            tag: line.and_then(|line| line.detail.tag).map(|tag| Tag(tag).to_string()),
            expires_at: deadline.map(time::show),
        }
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Acceptance {
    /// Take only this much, and free the rest.
    amount: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rejection {
    /// An ISO 20022 reason code, of four capital letters or digits.
    #[schema(example = "AC04")]
    reason: String,
}

fn parse_id(text: &str) -> Result<HoldId> {
    FromHex::from_hex(text)
        .map(Digest)
        .map_err(|_| Kind::Malformed.because("a hold's id has 64 hexadecimal digits"))
}

/// Look a hold up, as its payer or its payee.
#[utoipa::path(get, path = "/v1/holds/{hold}", tag = "holds", params(("hold" = String, Path, description = "Its id")), responses(
    (status = 200, description = "The hold, whatever its status is", body = Hold),
    (status = "default", description = "No result", body = Error),
))]
pub async fn get_hold(
    State(adapter): Shared,
    caller: Caller,
    Path(id): Path<String>,
) -> Result<Json<Hold>, Failure> {
    let show = async {
        let (known, unit) = adapter.hold(&caller, parse_id(&id)?).await?;
        let fate = adapter.fate_of_hold(&known.hold).await?;
        Ok(Json(Hold::of(known, fate, unit, true)))
    };
    adapter.in_time(show).await
}

/// Accept a hold in your favour.
#[utoipa::path(put, path = "/v1/holds/{hold}/accept", tag = "holds", request_body = Acceptance,
    params(("hold" = String, Path, description = "Its id")),
    responses(
        (status = 200, description = "It is settled", body = Hold),
        (status = 422, description = "It has ended in another way", body = Hold),
        (status = "default", description = "The request is refused, or from 500 on its result is unknown", body = Error),
    ),
)]
pub async fn accept_hold(
    State(adapter): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Json(Acceptance { amount }): Json<Acceptance>,
) -> Result<(StatusCode, Json<Hold>), Failure> {
    let accept = |unit: Unit| Ok(HoldAnswer::Accept(amount.map(|amount| unit.parse(&amount)).transpose()?));
    adapter.in_time(answer(&adapter, &caller, &id, accept)).await
}

/// Reject a hold in your favour.
#[utoipa::path(put, path = "/v1/holds/{hold}/reject", tag = "holds", request_body = Rejection,
    params(("hold" = String, Path, description = "Its id")),
    responses(
        (status = 200, description = "It is rejected", body = Hold),
        (status = 422, description = "It has ended in another way", body = Hold),
        (status = "default", description = "The request is refused, or from 500 on its result is unknown", body = Error),
    ),
)]
pub async fn reject_hold(
    State(adapter): Shared,
    caller: Caller,
    Path(id): Path<String>,
    Json(Rejection { reason }): Json<Rejection>,
) -> Result<(StatusCode, Json<Hold>), Failure> {
    adapter.in_time(answer(&adapter, &caller, &id, |_| crate::paying::holds::rejection(&reason))).await
}

async fn answer(
    adapter: &Adapter,
    caller: &Caller,
    id: &str,
    read: impl FnOnce(Unit) -> Result<HoldAnswer>,
) -> Result<(StatusCode, Json<Hold>), Failure> {
    let (mut known, unit) = adapter.hold_to_answer(caller, parse_id(id)?).await?;
    let answer = read(unit)?;
    let (ended, is_new) = adapter.answer(caller, &known, answer).await?;
    let fate = adapter.fate_of_hold(&ended).await?;
    known.hold.state = ended.state;
    let status = if ended.state == answer.end(known.hold.amount) {
        StatusCode::OK
    } else {
        StatusCode::UNPROCESSABLE_ENTITY
    };
    Ok((status, Json(Hold::of(known, fate, unit, !is_new))))
}
