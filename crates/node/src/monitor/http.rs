//! The read-only HTTP server.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use serde_json::json;
use switchyard_server::metrics::CONTENT_TYPE as METRICS;
use switchyard_transport::Lobby;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

use super::{Monitor, metrics};

/// Beyond these the oldest is closed, so silent connections never make a probe wait.
const CONNECTIONS_MAX: usize = 256;
/// Each connection carries one request.
const CONNECTION_TIME_MAX: Duration = Duration::from_secs(5);
const REQUEST_BYTES_MAX: usize = 16 << 10;
/// Bounds the processor time that a storm of requests can take.
const ACCEPT_INTERVAL: Duration = Duration::from_millis(1);

const TEXT: &str = "text/plain; charset=utf-8";

type Response = hyper::Response<Full<Bytes>>;

/// Serves until the returned value is dropped.
pub fn serve(
    listener: std::net::TcpListener,
    sockets_max: usize,
    monitor: Arc<Monitor>,
) -> io::Result<impl Sized> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let context = runtime.enter();
    listener.set_nonblocking(true)?;
    runtime.spawn(accept_all(TcpListener::from_std(listener)?, sockets_max.min(CONNECTIONS_MAX), monitor));
    drop(context);
    let (running, stopped) = oneshot::channel::<()>();
    std::thread::Builder::new().name("monitor".into()).spawn(move || runtime.block_on(stopped).ok())?;
    Ok(running)
}

async fn accept_all(listener: TcpListener, places: usize, monitor: Arc<Monitor>) {
    let mut connections = Lobby::new(places);
    loop {
        match listener.accept().await {
            Ok((socket, from)) => {
                connections.admit(from.ip(), tokio::spawn(converse(socket, monitor.clone())).abort_handle());
            }
            Err(error) => tracing::debug!(%error, "cannot accept an HTTP connection"),
        }
        tokio::time::sleep(ACCEPT_INTERVAL).await;
    }
}

async fn converse(socket: TcpStream, monitor: Arc<Monitor>) {
    let service = service_fn(|request| std::future::ready(Ok::<_, Infallible>(answer(&monitor, &request))));
    let mut server = http1::Builder::new();
    server.keep_alive(false).half_close(true).max_buf_size(REQUEST_BYTES_MAX);
    tokio::time::timeout(CONNECTION_TIME_MAX, server.serve_connection(TokioIo::new(socket), service))
        .await
        .ok();
}

fn answer<B>(monitor: &Monitor, request: &Request<B>) -> Response {
    if !matches!(*request.method(), Method::GET | Method::HEAD) {
        return respond(StatusCode::METHOD_NOT_ALLOWED, TEXT, "these pages are read-only\n");
    }
    match request.uri().path() {
        "/" if monitor.observer.is_some() => respond(StatusCode::OK, "application/json", status(monitor)),
        "/" => respond(StatusCode::OK, "text/html; charset=utf-8", include_str!("page/index.html")),
        "/page.css" => respond(StatusCode::OK, "text/css", include_str!("page/page.css")),
        "/page.js" => respond(StatusCode::OK, "text/javascript; charset=utf-8", include_str!("page/page.js")),
        "/status.json" => respond(StatusCode::OK, "application/json", status(monitor)),
        "/metrics" => respond(StatusCode::OK, METRICS, metrics::render(monitor)),
        "/livez" => verdict("alive\n", Vec::from_iter(monitor.fault())),
        "/readyz" => verdict("ready\n", monitor.health().problems),
        _ => respond(StatusCode::NOT_FOUND, TEXT, "not found: try /, /metrics, /livez or /readyz\n"),
    }
}

fn verdict(good: &'static str, reasons: Vec<String>) -> Response {
    if reasons.is_empty() {
        respond(StatusCode::OK, TEXT, good)
    } else {
        respond(StatusCode::SERVICE_UNAVAILABLE, TEXT, reasons.join("\n") + "\n")
    }
}

fn status(monitor: &Monitor) -> String {
    let (snapshot, samples) = (monitor.snapshot(), monitor.samples.lock().clone());
    let (snapshot, health) = (snapshot.as_deref(), monitor.health());
    let status = json!({
        "validator": monitor.observer.is_none().then_some(monitor.me),
        "observer": monitor.observer.as_ref().map(|progress| progress.figures()),
        "network": { "name": monitor.genesis.name, "id": monitor.network },
        "members": monitor.member_names(),
        "version": env!("CARGO_PKG_VERSION"),
        "reasons": health.problems,
        "warnings": health.warnings,
        "engine": snapshot.map(|snapshot| &snapshot.engine),
        "link_failures": snapshot.map(|snapshot| &snapshot.link_failures),
        "buffers": snapshot.map(|snapshot| Vec::from_iter(snapshot.buffers())),
        "buffer_cap_bytes": monitor.buffer_cap_bytes,
        "samples": samples,
    });
    status.to_string()
}

fn respond(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Response {
    hyper::Response::builder()
        .status(status)
        .header(CONTENT_TYPE, content_type)
        .header(CACHE_CONTROL, "no-store")
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:; frame-ancestors 'none'")
        .body(Full::new(body.into()))
        .expect("the headers are constants")
}
