//! One client's connection, from its socket to its calls.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};

use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::pki_types::CertificateDer;
use switchyard_trust::{Admission, Role, now};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::service::Routes;

use crate::limits::*;
use crate::room::Caller;
use crate::{Tls, meter};

pub async fn serve(
    stream: TcpStream,
    tls: Option<watch::Receiver<Tls>>,
    routes: Routes,
    caller: Arc<Caller>,
) {
    let flow = Arc::new(Flow { clogged: false.into(), turn_bytes_left: usize::MAX.into() });
    let socket = Socket { stream, caller: caller.clone(), flow: flow.clone() };
    let Some(mut tls) = tls else { return serve_calls(socket, routes, Role::Writer, &caller, &flow).await };
    let acceptor = tls.borrow().acceptor.clone();
    let Ok(Some(secured)) = timeout(HANDSHAKE_TIME_MAX, secure(socket, acceptor)).await else { return };
    let chain = secured.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    let Some(admission) = tls.borrow_and_update().admit(&chain) else { return };
    let role = admission.role;
    tokio::select! {
        () = serve_calls(secured, routes, role, &caller, &flow) => {}
        () = lapse(admission, &chain, tls) => {
            tracing::info!(?role, "closed the connection of a client that is no longer admitted in its role");
        }
    }
}

/// Returns once the client has been removed, revoked or given another role, or a certificate of its chain has expired.
async fn lapse(mut admission: Admission, chain: &[CertificateDer<'_>], mut tls: watch::Receiver<Tls>) {
    loop {
        let expiry = async {
            while admission.validity.contains(&now()) {
                sleep(EXPIRY_INTERVAL).await;
            }
        };
        tokio::select! {
            Ok(()) = tls.changed() => {}
            () = expiry => {}
        }
        match tls.borrow_and_update().admit(chain) {
            Some(renewed) if renewed.role == admission.role => admission = renewed,
            _ => return,
        }
    }
}

async fn secure(socket: Socket, tls: TlsAcceptor) -> Option<TlsStream<Socket>> {
    let limit = |session: &mut rustls::ServerConnection| session.set_buffer_limit(Some(TLS_BUFFER_BYTES));
    match tls.accept_with(socket, limit).into_fallible().await {
        Ok(secured) => Some(secured),
        Err((error, mut socket)) => {
            tracing::debug!(%error, "a client was not admitted");
            // Closing with data unread resets the connection, and the client loses the alert that says why.
            socket.shutdown().await.ok()?;
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.ok();
            None
        }
    }
}

async fn serve_calls(
    io: impl AsyncRead + AsyncWrite + Unpin,
    routes: Routes,
    role: Role,
    caller: &Arc<Caller>,
    flow: &Flow,
) {
    let service = hyper::service::service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(role);
        let response = meter::serve(routes.clone(), caller, request);
        async { Ok::<_, Infallible>(response.await) }
    });
    let mut builder = http2::Builder::new(TokioExecutor::new());
    builder
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .max_concurrent_streams(CONNECTION_CALLS_MAX)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(CONNECTION_WINDOW_BYTES)
        .max_pending_accept_reset_streams(CANCELLED_UNSERVED_CALLS_MAX)
        .max_local_error_reset_streams(PROTOCOL_ERRORS_MAX)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .keep_alive_interval(KEEPALIVE_INTERVAL)
        .keep_alive_timeout(KEEPALIVE_WAIT_MAX);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(io), service));
    let turn = |context: &mut Context| {
        flow.turn_bytes_left.store(READ_TURN_BYTES, Relaxed);
        let ended = connection.as_mut().poll(context);
        if !flow.clogged.load(Relaxed) {
            caller.hidden.lock().ended_calls = 0;
        }
        ended
    };
    if let Err(error) = poll_fn(turn).await {
        tracing::debug!(%error, "a client's connection failed");
    }
}

struct Socket {
    stream: TcpStream,
    caller: Arc<Caller>,
    flow: Arc<Flow>,
}

/// What a socket and the task that drives it tell each other, past the libraries in between.
struct Flow {
    /// The last write had to wait.
    clogged: AtomicBool,
    /// What may be read before other tasks have had a turn.
    turn_bytes_left: AtomicUsize,
}

impl Socket {
    fn wrote(&self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.flow.clogged.store(result.is_pending(), Relaxed);
        if let Poll::Ready(Ok(bytes)) = result {
            self.caller.written_bytes.fetch_add(bytes, Relaxed);
        }
        result
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let left = self.flow.turn_bytes_left.load(Relaxed);
        if left == 0 || !self.caller.enforce() {
            // Calls that have ended, and connections that were closed, need only a turn to give their bytes back.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.flow.turn_bytes_left.store(left.saturating_sub(bytes), Relaxed);
        self.caller.read_bytes.fetch_add(bytes, Relaxed);
        let hidden = &mut *self.caller.hidden.lock();
        if hidden.unread_calls > 0 {
            hidden.unread.set(hidden.unread.bytes() + bytes);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.wrote(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(cx, slices);
        self.wrote(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
