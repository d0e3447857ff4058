//! Reading a request's body within limits on its size and its time.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use http_body_util::BodyExt;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::problem::{Kind, Result, require};

const ARRIVAL_MAX: Duration = Duration::from_secs(30);

/// What a route takes as its body.
pub struct BodyRule {
    /// None of them is one that a web page may send without asking first.
    content_types: &'static [&'static str],
    bytes_max: usize,
    /// The bytes of all such bodies that are still arriving.
    room: Semaphore,
}

impl BodyRule {
    pub const fn new(content_types: &'static [&'static str], bytes_max: usize) -> Self {
        Self { content_types, bytes_max, room: Semaphore::const_new(128 << 20) }
    }

    pub async fn read(&self, request: Request) -> Result<Vec<u8>> {
        let given =
            request.headers().get("content-type").and_then(|value| value.to_str().ok()?.split(';').next());
        let is_known = self
            .content_types
            .iter()
            .any(|known| given.unwrap_or_default().trim().eq_ignore_ascii_case(known));
        require!(is_known, WrongContentType, "send the header `content-type: {}`", self.content_types[0]);
        let (mut body, mut bytes, max) = (request.into_body(), Vec::new(), self.bytes_max);
        let take = |count: usize| {
            self.room
                .try_acquire_many(count as u32)
                .map_err(|_| Kind::Unavailable.because("the adapter is busy"))
        };
        let read = async {
            let mut room = take(0)?;
            require!(body.size_hint().lower() <= max as u64, TooLarge, "a body has at most {max} bytes");
            while let Some(frame) = body.frame().await {
                let data =
                    frame.map_err(|error| Kind::Unavailable.because(error))?.into_data().unwrap_or_default();
                require!(bytes.len() + data.len() <= max, TooLarge, "a body has at most {max} bytes");
                room.merge(take(data.len())?);
                bytes.extend_from_slice(&data);
            }
            Ok(bytes)
        };
        timeout(ARRIVAL_MAX, read)
            .await
            .map_err(|_| Kind::Unavailable.because("the body did not arrive in time"))?
    }
}
