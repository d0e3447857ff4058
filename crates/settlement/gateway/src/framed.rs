//! Replies that bring their own gRPC framing, since the library can only send a message that it holds whole.

use std::sync::Arc;

use bytes::Bytes;
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio_stream::StreamExt;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Response};

use crate::outlet::Replies;

/// It passes the library as an extension of a response that has no messages.
#[derive(Clone)]
pub struct Framed(Arc<Mutex<Option<Replies<Bytes>>>>);

impl Framed {
    pub fn response<T: Send + 'static>(bytes: Replies<Bytes>) -> tonic::Response<Replies<T>> {
        let mut response = tonic::Response::<Replies<T>>::new(Box::pin(tokio_stream::empty()));
        response.extensions_mut().insert(Self(Arc::new(Mutex::new(Some(bytes)))));
        response
    }

    /// Makes those bytes the body. Any other response stays as it is.
    pub fn take_over(mut response: Response<Body>) -> Response<Body> {
        let bytes = response.extensions_mut().remove::<Self>().and_then(|framed| framed.0.lock().take());
        let Some(bytes) = bytes else { return response };
        // The first trailers end the body.
        let frames = bytes.chain(tokio_stream::once(Err(Status::ok("")))).map(|bytes| {
            bytes.map(Frame::data).or_else(|status| {
                let mut trailers = HeaderMap::new();
                status.add_header(&mut trailers).map(|()| Frame::trailers(trailers))
            })
        });
        response.map(|_| Body::new(StreamBody::new(frames)))
    }
}
