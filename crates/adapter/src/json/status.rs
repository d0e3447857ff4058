use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::caller::Caller;
use crate::http::{Error, Json, Shared};
use crate::problem::Problem;

#[derive(Serialize, ToSchema)]
pub struct Readiness {
    ready: bool,
}

/// Ask whether the adapter is paying.
///
/// It needs no token, so a load balancer can use it. It asks the network, and answers within six seconds.
#[utoipa::path(get, path = "/v1/status", tag = "adapter", security(), responses(
    (status = 200, description = "It is", body = Readiness),
    (status = 503, description = "It is starting, cannot reach the network, or refuses to pay", body = Error),
))]
pub async fn get_status(State(adapter): Shared) -> Result<Json<Readiness>, (StatusCode, Problem)> {
    adapter
        .readiness()
        .await
        .map(|()| Json(Readiness { ready: true }))
        .map_err(|problem| (StatusCode::SERVICE_UNAVAILABLE, problem))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PromotionOrder {}

#[derive(Serialize, ToSchema)]
pub struct Promotion {
    ready: bool,
    /// The adapter was no standby, so this request has changed nothing.
    repeat: bool,
}

/// Have a standby take over from the adapter that pays.
///
/// It takes the role `operator`. A standby that has not caught up refuses, and stays one.
#[utoipa::path(put, path = "/v1/promotion", tag = "adapter", request_body = PromotionOrder, responses(
    (status = 200, description = "This adapter pays, and no other can", body = Promotion),
    (status = "default", description = "It does not pay yet. /v1/status says whether it is still a standby", body = Error),
))]
pub async fn promote(
    State(adapter): Shared,
    caller: Caller,
    Json(PromotionOrder {}): Json<PromotionOrder>,
) -> Result<Json<Promotion>, Problem> {
    caller.require_operator()?;
    Ok(Json(Promotion { ready: true, repeat: !adapter.in_time(adapter.promote(&caller)).await? }))
}
