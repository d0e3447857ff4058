//! JSON in requests and answers, errors included.

use axum::Extension;
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;
use utoipa::ToSchema;

use super::{BodyRule, Farewell};
use crate::problem::{Kind, Problem, Result, require};

pub const JSON: &str = "application/json";
static BODY: BodyRule = BodyRule::new(&[JSON], 16 << 10);

pub struct Json<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Json<T> {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        let body = BODY.read(request).await?;
        // Serde would take an array too, and fill the fields in their order.
        require!(body.trim_ascii_start().starts_with(b"{"), Malformed, "the body must be a JSON object");
        serde_json::from_slice(&body).map(Self).map_err(|error| Kind::Malformed.because(error))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        let mut text = Vec::with_capacity(512);
        serde_json::to_writer(&mut text, &self.0).expect("an answer is plain data");
        text.push(b'\n');
        ([(header::CONTENT_TYPE, HeaderValue::from_static(JSON))], text).into_response()
    }
}

/// Why a request has no result.
#[derive(Serialize, ToSchema)]
#[schema(as = Problem)]
pub struct Error {
    /// A code for programs, such as `conflict`.
    error: &'static str,
    /// It is `unknown` if the HTTP status is 500 or more. A payment may then have been made, so send the same request again.
    #[serde(skip_serializing_if = "Option::is_none")]
    status: Option<&'static str>,
    /// ISO 20022's reason code.
    reason: &'static str,
    message: String,
    /// With `given_up`, the last canonical block.
    #[serde(skip_serializing_if = "Option::is_none")]
    kept_height: Option<u64>,
    /// With `given_up`, the cursor from which to go on.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<String>,
}

impl Kind {
    pub fn status_code(self) -> StatusCode {
        StatusCode::from_u16(self.http_status()).expect("every kind has a valid status")
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let (Self { kind, message, .. }, (kept_height, cursor)) = (self.clone(), self.kept.unzip());
        let status = (!kind.is_refusal()).then_some("unknown");
        let challenge = (kind == Kind::Unauthenticated).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let error = Error { error: kind.name(), status, reason: kind.reason(), message, kept_height, cursor };
        let farewell = kind.is_passive().then_some(Extension(Farewell));
        (kind.status_code(), challenge, farewell, Extension(kind), Json(error)).into_response()
    }
}
