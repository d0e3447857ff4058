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
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use switchyard_client::FileError;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::connection::{Awaiting, Connection, Visit};
use super::room::{Holder, Rooms};
use crate::StartError;
use crate::config::{Config, TlsEntry};

const BACKLOG: u32 = 4_096;
const STREAMS_MAX: u32 = 4_096;
const HEAD_BYTES_MAX: usize = 32 << 10;
/// A connection that brings no request for this long after it has opened is closed.
const FIRST_REQUEST_WAIT: Duration = Duration::from_secs(10);
const IDLE_MAX: Duration = Duration::from_secs(120);
const ACCEPT_PAUSE: Duration = Duration::from_millis(1);
/// What a parsed header takes beside its text.
const HEADER_BYTES: usize = 128;

/// In an answer's extensions, it closes the connection, so that the next request can reach another adapter at this address.
#[derive(Clone)]
pub struct Farewell;

pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub async fn bind(address: SocketAddr, config: &Config) -> Result<Self, StartError> {
        let tls = config.tls.as_ref().map(|files| acceptor(config, files)).transpose()?;
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            io::Result::Ok(Self { address: socket.local_addr()?, listener: socket.listen(BACKLOG)?, tls })
        };
        listen().map_err(|cause| StartError::Listen { address, cause })
    }

    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    pub async fn serve(self, router: Router) -> Infallible {
        let rooms = Rooms::default();
        loop {
            let (socket, peer) = match self.listener.accept().await {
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
            let (connection, wire) = Connection::open(socket, rooms.admit(Holder::at(peer.ip())));
            let (router, tls) = (router.clone(), self.tls.clone());
            tokio::spawn(async move {
                let request = Notify::new();
                let serve = async {
                    match tls {
                        Some(tls) => {
                            converse(tls.accept(wire).await.ok()?, &connection, router, &request).await
                        }
                        None => converse(wire, &connection, router, &request).await,
                    }
                };
                tokio::select! {
                    biased;
                    () = connection.place.evicted() => {}
                    Err(_) = timeout(FIRST_REQUEST_WAIT, request.notified()) => {}
                    _ = serve => {}
                }
            });
        }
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
) -> Option<()> {
    let (router, mut builder) = (TowerToHyperService::new(router), Builder::new(TokioExecutor::new()));
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_MAX)
        .max_concurrent_streams(STREAMS_MAX);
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
        () = farewell.notified() => conversation.as_mut().graceful_shutdown(),
    }
    conversation.await.ok()
}

fn head_bytes(request: &Request<Incoming>) -> usize {
    let headers =
        request.headers().iter().map(|(name, value)| HEADER_BYTES + name.as_str().len() + value.len());
    let uri = request.uri();
    headers.sum::<usize>()
        + uri.authority().map_or(0, |its| its.as_str().len())
        + uri.path_and_query().map_or(0, |its| its.as_str().len())
}

pub fn read_certificates(path: &std::path::Path) -> Result<Vec<CertificateDer<'static>>, FileError> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
    let all: Vec<_> = read.map_err(|error| FileError::new(path, error))?;
    Some(all)
        .filter(|all| !all.is_empty())
        .ok_or_else(|| FileError::new(path, "it holds no certificate in PEM"))
}

fn acceptor(config: &Config, files: &TlsEntry) -> Result<TlsAcceptor, FileError> {
    let (chain, path) = (read_certificates(&config.path(&files.certificate))?, config.path(&files.key));
    let key = PrivateKeyDer::from_pem_file(&path).map_err(|error| FileError::new(&path, error))?;
    let mut tls = ServerConfig::builder_with_provider(switchyard_trust::PROVIDER.clone())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map_err(|error| FileError::new(&path, error))?;
    tls.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(tls).into())
}
