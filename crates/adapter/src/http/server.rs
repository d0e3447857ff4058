//! Accepts connections in HTTP/1.1 and HTTP/2, with or without TLS.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response};
use bytes::Bytes;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustix::io::Errno;
use switchyard_server::files::files_max;
use switchyard_server::http2::{CANCELLED_UNSERVED_STREAMS_MAX, PROTOCOL_ERRORS_MAX, STREAMS_MAX};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::body::ARRIVAL_MAX;
use super::connection::{Awaiting, Connection, Visit, Wire};
use super::room::{Holder, Rooms};
use super::{Certificate, Shutdown};
use crate::StartError;

const HEAD_BYTES_MAX: usize = 32 << 10;
/// A connection that brings no request for this long after it has opened is closed.
const FIRST_REQUEST_WAIT: Duration = Duration::from_secs(10);
const IDLE_MAX: Duration = Duration::from_secs(120);
const IDLE_LOOK_INTERVAL: Duration = Duration::from_millis(500);
const ACCEPT_PAUSE: Duration = Duration::from_millis(1);
/// What a parsed header takes beside its text.
const HEADER_BYTES: usize = 128;

/// In an answer's extensions, it closes the connection, so that the next request can reach another adapter at this address.
#[derive(Clone)]
pub struct Farewell;

pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    certificate: Option<Arc<Certificate>>,
}

impl Server {
    pub fn bind(address: SocketAddr, certificate: Option<Arc<Certificate>>) -> Result<Self, StartError> {
        let listen = || {
            let listener = switchyard_server::listen(address)?;
            listener.set_nonblocking(true)?;
            let (address, listener) = (listener.local_addr()?, TcpListener::from_std(listener)?);
            io::Result::Ok(Self { address, listener, certificate })
        };
        listen().map_err(|cause| StartError::Listen { address, cause })
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.certificate.is_some() { "https" } else { "http" }, self.address)
    }

    /// Serves until the `shutdown` has begun and every open request has its answer. It leaves the adapter `own_files` of its limit.
    pub async fn serve(
        self,
        router: Router,
        rooms: Rooms,
        own_files: impl Fn() -> usize,
        shutdown: Shutdown,
    ) {
        let (running, mut ended) = mpsc::channel::<Infallible>(1);
        loop {
            let accepted = tokio::select! {
                biased;
                () = shutdown.begun() => break,
                accepted = self.listener.accept() => accepted,
            };
            let (socket, peer) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    if Errno::from_io_error(&error) == Some(Errno::MFILE) {
                        rooms.evict_a_stranger();
                    }
                    sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            socket.set_nodelay(true).ok();
            let files = files_max();
            let has_evicted = rooms.make_place(files - own_files().min(files / 4 * 3));
            let (connection, wire) = Connection::open(socket, peer.ip(), rooms.admit(Holder::at(peer.ip())));
            let tls = self.certificate.as_ref().map(|its| its.acceptor());
            tokio::spawn(attend(connection, wire, tls, router.clone(), shutdown.clone(), running.clone()));
            if has_evicted {
                // That connection's file is closed only when its task has run.
                sleep(ACCEPT_PAUSE).await;
            }
        }
        drop((self, running));
        ended.recv().await;
    }
}

/// The server waits for `running` to be dropped.
async fn attend(
    connection: Arc<Connection>,
    wire: Wire,
    tls: Option<TlsAcceptor>,
    router: Router,
    shutdown: Shutdown,
    running: mpsc::Sender<Infallible>,
) {
    let request = Notify::new();
    let serve = async {
        match tls {
            Some(tls) => {
                let secured = tokio::select! {
                    secured = tls.accept(wire) => secured.ok()?,
                    () = shutdown.begun() => return None,
                };
                converse(secured, &connection, router, &request, &shutdown).await
            }
            None => converse(wire, &connection, router, &request, &shutdown).await,
        };
        drop(running);
        timeout(ARRIVAL_MAX, connection.linger()).await.ok()
    };
    tokio::select! {
        biased;
        () = connection.place.evicted() => {}
        Err(_) = timeout(FIRST_REQUEST_WAIT, request.notified()) => {}
        _ = serve => {}
    }
}

/// An answer's body, which keeps its request charged until the last of it has been sent.
struct Unsent {
    body: Bytes,
    _visit: Arc<Visit>,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    connection: &Arc<Connection>,
    router: Router,
    arrived: &Notify,
    shutdown: &Shutdown,
) -> Option<()> {
    let (router, mut builder) = (TowerToHyperService::new(router), Builder::new(TokioExecutor::new()));
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_MAX)
        .max_concurrent_streams(STREAMS_MAX)
        .max_pending_accept_reset_streams(CANCELLED_UNSERVED_STREAMS_MAX)
        .max_local_error_reset_streams(PROTOCOL_ERRORS_MAX);
    let farewell = Arc::new(Notify::new());
    let service = service_fn(|mut request: Request<Incoming>| {
        arrived.notify_one();
        let awaiting = Awaiting(connection.begin(head_bytes(&request)));
        request.extensions_mut().insert(awaiting.0.clone());
        let (answer, farewell) = (router.call(request), farewell.clone());
        async move {
            // Thousands of an evicted connection's requests may run before its own task gets to close it.
            let mut answer = pin!(answer);
            let Ok(response) = poll_fn(|context| match awaiting.0.is_evicted() {
                true => Poll::Ready(Err(axum::Error::new("the connection has been closed"))),
                false => answer.as_mut().poll(context).map(Ok),
            })
            .await?;
            let ((head, body), visit) = (response.into_parts(), awaiting.0.clone());
            head.extensions.get::<Farewell>().inspect(|_| farewell.notify_one());
            let body = to_bytes(body, usize::MAX).await?;
            visit.charge(body.len());
            let body = Body::from(Bytes::from_owner(Unsent { body, _visit: visit }));
            Ok::<_, axum::Error>(Response::from_parts(head, body))
        }
    });
    let mut conversation = pin!(builder.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        ended = &mut conversation => return ended.ok(),
        () = farewell.notified() => {}
        () = shutdown.begun() => {}
    }
    conversation.as_mut().graceful_shutdown();
    // HTTP/2 waits for the other end to confirm, and one that is paused must not hold a stop up.
    let silence = async {
        shutdown.begun().await;
        let mut idle_looks = 0;
        while idle_looks < 2 {
            sleep(IDLE_LOOK_INTERVAL).await;
            idle_looks = if connection.is_idle() { idle_looks + 1 } else { 0 };
        }
    };
    tokio::select! {
        ended = conversation => ended.ok(),
        () = silence => None,
    }
}

fn head_bytes(request: &Request<Incoming>) -> usize {
    let headers =
        request.headers().iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let uri = request.uri();
    headers.sum::<usize>()
        + uri.authority().map_or(0, |its| its.as_str().len())
        + uri.path_and_query().map_or(0, |its| its.as_str().len())
}
