//! Counts against a connection's allowance what its client has half sent or has not read. HTTP/2's flow
//! control bounds neither: it lets each of thousands of calls hold a whole message.

use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use http_body_util::{BodyExt, BodyStream, StreamBody};
use switchyard_api::{Cause, Refusal};
use tokio_stream::StreamExt;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::service::Routes;
use tower::ServiceExt;

use crate::allowance::{Allowance, Held};
use crate::connection::Caller;

pub async fn serve(routes: Routes, request: Request<Body>) -> Result<Response<Body>, Infallible> {
    let caller = request.extensions().get::<Arc<Caller>>().expect("each connection has one");
    caller.keep_place();
    let method = request.uri().path().strip_prefix("/switchyard.v1.Validator/").unwrap_or_default();
    if method == "SubmitStream" {
        return routes.oneshot(request).await;
    }
    let (is_read, is_stream) = (method.starts_with("Get"), method.starts_with("Follow"));
    let allowance = caller.allowance.clone();
    let response = routes.oneshot(request.map(|body| meter_request(body, &allowance))).await?;
    if is_read && allowance.is_spent() {
        return Ok(busy().into_http());
    }
    Ok(if is_stream { response } else { response.map(|body| meter_reply(body, allowance)) })
}

fn busy() -> Status {
    Refusal::new(Cause::Busy, 0, "too much is half sent or unread on this connection").into()
}

/// Its bytes count until it has been decoded.
fn meter_request(body: Body, allowance: &Arc<Allowance>) -> Body {
    let mut held = allowance.charge(0);
    Body::new(StreamBody::new(BodyStream::new(body).map(move |frame| {
        let frame = frame?;
        if held.grow(frame.data_ref().map_or(0, Bytes::len)) { Ok(frame) } else { Err(busy()) }
    })))
}

/// Its bytes count until they are written to the socket.
fn meter_reply(body: Body, allowance: Arc<Allowance>) -> Body {
    let meter =
        move |bytes: Bytes| Bytes::from_owner(Metered { _held: allowance.charge(bytes.len()), bytes });
    Body::new(body.map_frame(move |frame| frame.map_data(&meter)))
}

struct Metered {
    bytes: Bytes,
    _held: Held,
}

impl AsRef<[u8]> for Metered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}
