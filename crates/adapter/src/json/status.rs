use axum::extract::State;
use axum::http::StatusCode;
use serde::Serialize;
use utoipa::ToSchema;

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
