//! Replies that bring their own gRPC framing. The library can only send a message that it holds whole, and keeps the buffer of
//! its largest for as long as the stream lasts.

use std::sync::Arc;

use bytes::{BufMut, Bytes};
use http_body_util::StreamBody;
use hyper::body::Frame;
use parking_lot::Mutex;
use prost::Message;
use tokio_stream::StreamExt;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderMap, Response};

use crate::outlet::Replies;

/// Before each gRPC message: a flag, and its length in four bytes.
pub const PREFIX_BYTES: usize = 5;

/// It passes the library as an extension of a response that has no messages.
#[derive(Clone)]
pub struct Framed(Arc<Mutex<Option<Replies<Bytes>>>>);

impl Framed {
    pub fn encode(messages: &[impl Message]) -> Bytes {
        let lengths = Vec::from_iter(messages.iter().map(Message::encoded_len));
        let mut bytes = Vec::with_capacity(lengths.iter().map(|length| PREFIX_BYTES + length).sum());
        for (message, length) in messages.iter().zip(lengths) {
            bytes.put_u8(0);
            bytes.put_u32(length as u32);
            message.encode(&mut bytes).expect("a vector grows");
        }
        bytes.into()
    }

    pub fn is_in(response: &Response<Body>) -> bool {
        response.extensions().get::<Self>().is_some()
    }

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
