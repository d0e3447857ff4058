use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;

use crate::http::{Error, Json, Shared};
use crate::paying::tenure::Phase;
use crate::problem::{Kind, Problem};

#[derive(Serialize, ToSchema)]
pub struct Readiness {
    ready: bool,
}

/// Ask whether the adapter is paying.
///
/// It needs no token, so a load balancer can use it.
#[utoipa::path(get, path = "/v1/status", tag = "adapter", security(), responses(
    (status = 200, description = "It is", body = Readiness),
    (status = 503, description = "It is starting, cannot reach the network, or refuses to pay", body = Error),
))]
pub async fn get_status(State(adapter): Shared) -> Result<Json<Readiness>, (StatusCode, Problem)> {
    let readiness = match &*adapter.phase.borrow() {
        Phase::Paying(tenure) if !tenure.has_ended() => tenure.readiness(),
        Phase::Refusing(problem) => Err(problem.clone()),
        _ => Err(Kind::Unavailable.because("the adapter is reading the chain and raising its fences")),
    };
    readiness
        .map(|()| Json(Readiness { ready: true }))
        .map_err(|problem| (StatusCode::SERVICE_UNAVAILABLE, problem))
}
