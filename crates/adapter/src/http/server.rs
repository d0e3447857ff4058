//! Accepts connections in HTTP/1.1 and HTTP/2, with or without TLS.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use switchyard_client::FileError;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Notify, Semaphore};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use crate::StartError;
use crate::config::{Config, TlsEntry};

/// In HTTP/1.1 each payment under way takes a connection.
const CONNECTIONS_MAX: usize = 20_000;
const BACKLOG: u32 = 4_096;
const STREAMS_MAX: u32 = 4_096;
const HEAD_BYTES_MAX: usize = 32 << 10;
/// A connection that brings no request for this long after it has opened is closed.
const FIRST_REQUEST_WAIT: Duration = Duration::from_secs(10);
const IDLE_MAX: Duration = Duration::from_secs(120);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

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
        let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
        loop {
            let place = places.clone().acquire_owned().await;
            let Ok((socket, _)) = self.listener.accept().await else {
                // The process may be out of files.
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            socket.set_nodelay(true).ok();
            let (router, tls) = (router.clone(), self.tls.clone());
            tokio::spawn(async move {
                let (_place, request) = (place, Arc::new(Notify::new()));
                let serve = async {
                    match tls {
                        Some(tls) => converse(tls.accept(socket).await.ok()?, router, request.clone()).await,
                        None => converse(socket, router, request.clone()).await,
                    }
                };
                tokio::select! {
                    _ = serve => {}
                    Err(_) = timeout(FIRST_REQUEST_WAIT, request.notified()) => {}
                }
            });
        }
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    arrived: Arc<Notify>,
) -> Option<()> {
    let (router, mut builder) = (TowerToHyperService::new(router), Builder::new(TokioExecutor::new()));
    builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_MAX).max_buf_size(HEAD_BYTES_MAX);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(IDLE_MAX)
        .max_concurrent_streams(STREAMS_MAX);
    let service = service_fn(move |request| {
        arrived.notify_one();
        router.call(request)
    });
    builder.serve_connection(TokioIo::new(stream), service).await.ok()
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
