//! One client's connection, from its socket to its calls.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use hyper::server::conn::http2;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tonic::service::Routes;

use crate::limits::*;
use crate::meter;
use crate::room::Caller;

pub async fn serve(stream: TcpStream, tls: Option<TlsAcceptor>, routes: Routes, caller: Arc<Caller>) {
    let clogged = Arc::new(AtomicBool::new(false));
    let socket = Socket { stream, caller: caller.clone(), clogged: clogged.clone() };
    match tls {
        None => serve_calls(socket, routes, &caller, &clogged).await,
        Some(tls) => {
            if let Ok(Some(secured)) = timeout(HANDSHAKE_TIME_MAX, secure(socket, tls)).await {
                serve_calls(secured, routes, &caller, &clogged).await;
            }
        }
    }
}

async fn secure(socket: Socket, tls: TlsAcceptor) -> Option<impl AsyncRead + AsyncWrite + Unpin> {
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
    caller: &Arc<Caller>,
    clogged: &AtomicBool,
) {
    let service = hyper::service::service_fn(|request| {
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
        .keep_alive_interval(KEEPALIVE_INTERVAL);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(io), service));
    let turn = |context: &mut Context| {
        let ended = connection.as_mut().poll(context);
        if !clogged.load(Relaxed) {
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
    /// The last write had to wait.
    clogged: Arc<AtomicBool>,
}

impl Socket {
    fn wrote(&self, result: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        self.clogged.store(result.is_pending(), Relaxed);
        result
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.caller.enforce() {
            // The connections that were closed need only a turn to give their bytes back.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        let hidden = &mut *self.caller.hidden.lock();
        if hidden.unread_calls > 0 {
            hidden.unread.set(hidden.unread.bytes() + buffer.filled().len() - before);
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
