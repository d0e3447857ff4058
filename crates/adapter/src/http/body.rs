//! Reading a request's body within limits on its size and its time.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use http_body_util::BodyExt;
use tokio::time::timeout;

use super::Visit;
use crate::problem::{Kind, Result, require};

pub(super) const ARRIVAL_MAX: Duration = Duration::from_secs(30);

/// What a route takes as its body.
pub struct BodyRule {
    /// None of them is one that a web page may send without asking first.
    content_types: &'static [&'static str],
    bytes_max: usize,
}

impl BodyRule {
    pub const fn new(content_types: &'static [&'static str], bytes_max: usize) -> Self {
        Self { content_types, bytes_max }
    }

    pub async fn read(&self, request: Request) -> Result<Vec<u8>> {
        let given =
            request.headers().get("content-type").and_then(|value| value.to_str().ok()?.split(';').next());
        let is_known = self
            .content_types
            .iter()
            .any(|known| given.unwrap_or_default().trim().eq_ignore_ascii_case(known));
        require!(is_known, WrongContentType, "send the header `content-type: {}`", self.content_types[0]);
        let visit = request.extensions().get::<Arc<Visit>>().expect("the server has added it").clone();
        let (mut body, mut bytes, max) = (request.into_body(), Vec::new(), self.bytes_max);
        let read = async {
            require!(body.size_hint().lower() <= max as u64, TooLarge, "a body has at most {max} bytes");
            while let Some(frame) = body.frame().await {
                let data =
                    frame.map_err(|error| Kind::Unavailable.because(error))?.into_data().unwrap_or_default();
                require!(bytes.len() + data.len() <= max, TooLarge, "a body has at most {max} bytes");
                let charged = bytes.capacity();
                bytes.extend_from_slice(&data);
                visit.charge(bytes.capacity() - charged);
            }
            Ok(bytes)
        };
        timeout(ARRIVAL_MAX, read)
            .await
            .map_err(|_| Kind::Unavailable.because("the body did not arrive in time"))?
    }
}
