//! Charges a connection for its calls, for what its client has half sent, and for what it has not read.
//! HTTP/2's flow control bounds none of them: it lets each of thousands of calls hold a whole message.

mod request;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use parking_lot::Mutex;
use switchyard_api::{Cause, DESCRIPTORS, REQUEST_BYTES_MAX, Refusal};
use switchyard_limits::Charge;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{HeaderName, HeaderValue, Request, Response};
use tonic::service::Routes;
use tower::ServiceExt;

use self::request::RequestBody;
use crate::access::OpenCall;
use crate::context::Context;
use crate::framed::Framed;
use crate::limits::*;
use crate::room::{CallSort, Caller};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Read,
    /// These have limits of their own.
    Stream,
    Other,
    /// Health and reflection. A library serves them, so what they keep cannot be counted, only bounded.
    Stock,
}

impl Kind {
    fn of(method: Option<&str>) -> Self {
        match method {
            Some(method) if method.starts_with("Get") => Self::Read,
            Some(method) if method == "SubmitStream" || method.starts_with("Follow") => Self::Stream,
            Some(_) => Self::Other,
            None => Self::Stock,
        }
    }

    fn request_bytes_max(self) -> usize {
        if self == Self::Stock { STOCK_REQUEST_BYTES_MAX } else { REQUEST_BYTES_MAX }
    }
}

fn method_at(path: &str) -> Option<&str> {
    path.strip_prefix("/switchyard.v1.Validator/")
}

pub fn is_submission(path: &str) -> bool {
    matches!(method_at(path), Some("Submit" | "SubmitStream"))
}

/// The call is counted at once, and not when its task first runs.
pub fn serve(
    context: &Arc<Context>,
    routes: Routes,
    caller: &Arc<Caller>,
    noted: OpenCall,
    mut request: Request<Incoming>,
) -> impl Future<Output = Response<Body>> + use<> {
    let method = method_at(request.uri().path());
    caller.has_submitted.fetch_or(is_submission(request.uri().path()), Relaxed);
    caller.has_followed.fetch_or(method.is_some_and(|method| method.starts_with("Follow")), Relaxed);
    let (kind, sort) = (Kind::of(method), CallSort::of(method));
    let (context, place) = (context.clone(), caller.begin_call());
    let call = Call::open(caller, kind, sort, &request);
    request.extensions_mut().insert(caller.clone());
    let admitted = (place.is_ok() && (kind == Kind::Stream || !caller.is_greedy_for(sort, 0))).then(|| {
        // Boxed, so that a call that is refused never has room for it.
        Box::pin(routes.oneshot(request.map(|body| Body::new(RequestBody::new(body, &call)))))
    });
    async move {
        let Some(response) = admitted else { return refuse(noted, place.map_or_else(crowded, |()| busy())) };
        let response = match context.contain_call(response).await {
            Ok(Ok(response)) => response,
            Err(panicked) => return refuse(noted, panicked),
        };
        if kind == Kind::Read && call.caller.is_greedy_for(sort, 0) {
            return refuse(noted, busy());
        }
        let is_framed = Framed::is_in(&response);
        let meter = move |bytes| Bytes::from_owner(Unsent::new(bytes, &call, is_framed));
        let note_end = noted.answered(&response);
        let pass = move |frame: Frame<Bytes>| {
            frame.trailers_ref().into_iter().for_each(&note_end);
            frame.map_data(&meter)
        };
        Framed::take_over(response).map(|body| Body::new(body.map_frame(pass)))
    }
}

fn refuse(noted: OpenCall, status: Status) -> Response<Body> {
    let response = status.into_http();
    drop(noted.answered(&response));
    response
}

fn busy() -> Status {
    Refusal::new(Cause::Busy, 0, "too much is open, half sent or unread on this connection").into()
}

fn crowded(places: usize) -> Status {
    Refusal::new(
        Cause::Busy,
        0,
        format!("all {places} connections that this validator serves at once are in use"),
    )
    .into()
}

/// It lasts until the last of its reply has been written to the socket.
struct Call {
    caller: Arc<Caller>,
    kind: Kind,
    sort: CallSort,
    _overhead: Charge,
    /// Its longest request, which it may keep for as long as it lasts.
    request: Mutex<Charge>,
    /// The bytes that wait for the socket, and the most that ever did, for which the encoder keeps its buffer.
    reply: Mutex<(usize, Charge)>,
}

impl Call {
    fn open(caller: &Arc<Caller>, kind: Kind, sort: CallSort, request: &Request<Incoming>) -> Arc<Self> {
        let hidden = &mut *caller.hidden.lock();
        hidden.open_calls += 1;
        hidden.tables.raise_to((hidden.open_calls + hidden.ended_calls) * CALL_TABLES_BYTES);
        let weigh = |(name, value): (&HeaderName, &HeaderValue)| {
            name.as_str().len() + value.len() + HEADER_OVERHEAD_BYTES
        };
        let target = request.uri().path_and_query().map_or(0, |target| target.as_str().len())
            + request.uri().authority().map_or(0, |authority| authority.as_str().len());
        let allowance = if kind == Kind::Stream { &caller.all } else { caller.calls_of(sort) };
        // Reflection keeps one reply in its queue and makes the next, and each may be the whole description.
        let queued =
            if request.uri().path().starts_with("/grpc.reflection.") { 2 * DESCRIPTORS.len() } else { 0 };
        let headers: usize = request.headers().iter().map(weigh).sum();
        Arc::new(Self {
            caller: caller.clone(),
            kind,
            sort,
            _overhead: allowance.charge(CALL_OVERHEAD_BYTES + target + headers + queued),
            request: Mutex::new(allowance.charge(0)),
            reply: Mutex::new((0, allowance.charge(0))),
        })
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let hidden = &mut *self.caller.hidden.lock();
        hidden.open_calls -= 1;
        hidden.ended_calls += 1;
        if hidden.open_calls == 0 {
            self.caller.rest();
        }
    }
}

struct Unsent {
    bytes: Bytes,
    call: Arc<Call>,
    /// Framed bytes pass no encoder, and so take room only until they have left.
    _framed: Option<Charge>,
}

impl Unsent {
    fn new(bytes: Bytes, call: &Arc<Call>, is_framed: bool) -> Self {
        let (waiting, buffer) = &mut *call.reply.lock();
        *waiting += bytes.len();
        call.caller.unsent_bytes.fetch_add(bytes.len(), Relaxed);
        let encoded = if is_framed { 0 } else { *waiting };
        buffer.raise_to(CODEC_BUFFER_BYTES + encoded + REPLY_SLACK_BYTES_MAX.min(encoded));
        let _framed = is_framed.then(|| call.caller.all.charge(bytes.len()));
        call.caller.enforce();
        Self { bytes, call: call.clone(), _framed }
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.call.reply.lock().0 -= self.bytes.len();
        self.call.caller.unsent_bytes.fetch_sub(self.bytes.len(), Relaxed);
    }
}
