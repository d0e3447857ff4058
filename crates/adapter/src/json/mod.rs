//! The routes that speak JSON. Their comments, and those of their types, make up `/openapi.json`.

mod accounts;
mod entries;
mod holds;
mod payments;
mod receipts;
mod status;
mod supply;

use axum::response::{IntoResponse, Response};
use utoipa_axum::routes;

pub use self::accounts::Period;
pub use self::entries::Following;
use crate::http::Routes;
use crate::paying::unpaid::Failure;

pub fn routes() -> Routes {
    Routes::new()
        .routes(routes!(payments::pay, payments::get_payment))
        .routes(routes!(holds::get_hold))
        .routes(routes!(holds::accept_hold))
        .routes(routes!(holds::reject_hold))
        .routes(routes!(supply::issue))
        .routes(routes!(supply::redeem))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_statement))
        .routes(routes!(entries::get_feed))
        .routes(routes!(entries::get_tagged))
        .routes(routes!(receipts::get_receipt))
        .routes(routes!(status::get_status))
        .routes(routes!(status::promote))
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        self.into_problem().into_response()
    }
}
