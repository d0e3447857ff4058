use axum::extract::State;
use serde::Serialize;
use switchyard_types::{Height, encode};
use utoipa::ToSchema;

use crate::books::proof::Proof;
use crate::caller::Caller;
use crate::http::{Error, Json, Path, Shared};
use crate::problem::Result;

/// A file for `switchyard verify`, which checks it without a network.
#[derive(Serialize, ToSchema)]
pub struct Receipt {
    format: &'static str,
    version: u32,
    /// The proof, in hexadecimal.
    receipt: String,
}

/// Fetch the proof of one line.
///
/// It shows no other line, so you can hand it to the other party.
#[utoipa::path(get, path = "/v1/receipts/{height}/{index}", tag = "books",
    params(
        ("height" = u64, Path, description = "The `height` of a payment or an entry"),
        ("index" = u32, Path, description = "Its `index`"),
    ),
    responses(
        (status = 200, description = "The receipt", body = Receipt),
        (status = "default", description = "No result", body = Error),
    ),
)]
pub async fn get_receipt(
    State(adapter): Shared,
    caller: Caller,
    Path((height, index)): Path<(Height, u32)>,
) -> Result<Json<Receipt>> {
    let (format, bytes) = match adapter.proof(&caller, height, index).await? {
        Proof::OnlyLine(receipt) => ("switchyard receipt", encode(&receipt)),
        Proof::OneOfMany(receipt) => ("switchyard line receipt", encode(&receipt)),
    };
    Ok(Json(Receipt { format, version: 1, receipt: hex::encode(bytes) }))
}
