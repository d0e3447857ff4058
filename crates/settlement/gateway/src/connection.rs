//! One client's connection, from its socket to its calls.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::task::{Context, Poll, ready};
use std::thread::{self, ThreadId};

use hyper::server::conn::http2;
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::pki_types::CertificateDer;
use switchyard_server::http2::{CANCELLED_UNSERVED_STREAMS_MAX, PROTOCOL_ERRORS_MAX};
use switchyard_trust::{Admission, Role, fingerprint, now};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::service::Routes;

use crate::access::{OpenCall, Outcome};
use crate::dispatch::{Dispatcher, NewCalls};
use crate::limits::*;
use crate::pass::Pass;
use crate::room::Caller;
use crate::{Tls, context, meter};

/// Where a connection runs. While it [only reads](Caller::only_reads), all its work has a low priority,
/// down to TLS and the socket.
#[derive(Clone)]
pub struct Home {
    pub caller: Arc<Caller>,
    pub address: IpAddr,
    pub context: Arc<context::Context>,
}

#[derive(Clone)]
pub struct Services {
    pub members: Routes,
    pub institutions: Routes,
}

impl Home {
    fn note_stranger(&self) {
        self.context.access.visit(self.address, None).note("handshake", Outcome::NotAdmitted, 1);
    }
}

pub async fn serve(stream: TcpStream, tls: Option<watch::Receiver<Tls>>, routes: Services, home: Home) {
    // If this task is aborted, the set takes the connection with it.
    let (mut connection, mut away) =
        (Box::pin(serve_socket(stream, tls, routes, home.clone())), JoinSet::new());
    while let Some(reader) = run_until(connection, || home.caller.only_reads()).await {
        let caller = home.caller.clone();
        away.spawn_on(run_until(reader, move || !caller.only_reads()), &home.context.threads.readers);
        let Some(Ok(Some(payer))) = away.join_next().await else { return };
        connection = payer;
    }
}

/// Gives the connection back once it `must_move`, unless it ends first.
async fn run_until<F: Future + Unpin>(mut connection: F, must_move: impl Fn() -> bool) -> Option<F> {
    let is_open = poll_fn(|context| match Pin::new(&mut connection).poll(context) {
        Poll::Pending if must_move() => Poll::Ready(true),
        polled => polled.map(|_| false),
    });
    is_open.await.then_some(connection)
}

async fn serve_socket(stream: TcpStream, tls: Option<watch::Receiver<Tls>>, routes: Services, home: Home) {
    let flow =
        Arc::new(Flow { clogged: false.into(), turn_bytes_left: usize::MAX.into(), calls: Arc::default() });
    let (stream, thread) = (Some(stream), thread::current().id());
    let socket = Socket { stream, thread, caller: home.caller.clone(), flow: flow.clone() };
    let Some(mut tls) = tls else {
        return serve_calls(socket, routes, &Pass::new(Role::Writer, None), &home, &flow).await;
    };
    let acceptor = tls.borrow().acceptor.clone();
    let Ok(Some(secured)) = timeout(HANDSHAKE_TIME_MAX, secure(socket, acceptor, &home)).await else {
        return;
    };
    let chain = secured.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
    let Some(admission) = tls.borrow_and_update().admit(&chain) else { return home.note_stranger() };
    let backers = tls.borrow().backers(&chain, admission.role);
    home.caller.identify(fingerprint(&chain[0]), admission.role == Role::Institution, backers);
    let (role, pass) = (admission.role, &Pass::new(admission.role, Some((chain[0].clone(), tls.clone()))));
    tokio::select! {
        () = serve_calls(secured, routes, pass, &home, &flow) => {}
        () = lapse(admission, pass, &chain, tls) => {
            tracing::info!(?role, "closed the connection of a client that is no longer admitted in its role");
        }
    }
}

/// Returns once the client has been removed, revoked or given another role, or a certificate of its chain has expired.
async fn lapse(
    mut admission: Admission,
    pass: &Pass,
    chain: &[CertificateDer<'_>],
    mut tls: watch::Receiver<Tls>,
) {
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
        let renewed = tls.borrow_and_update().admit(chain);
        match renewed {
            Some(renewed) if renewed.role == admission.role && pass.is_still_listed() => admission = renewed,
            _ => return,
        }
    }
}

async fn secure(socket: Socket, tls: TlsAcceptor, home: &Home) -> Option<TlsStream<Socket>> {
    let limit = |session: &mut rustls::ServerConnection| session.set_buffer_limit(Some(TLS_BUFFER_BYTES));
    match tls.accept_with(socket, limit).into_fallible().await {
        Ok(secured) => Some(secured),
        Err((error, mut socket)) => {
            tracing::debug!(%error, "a client was not admitted");
            // A probe that only connects and leaves has not been refused, nor has a client that refuses this validator.
            let cause = error.get_ref().and_then(|its| its.downcast_ref());
            if error.kind() == io::ErrorKind::InvalidData
                && !matches!(cause, Some(rustls::Error::AlertReceived(_)))
            {
                home.note_stranger();
            }
            // Closing with data unread resets the connection, and the client loses the alert that says why.
            socket.shutdown().await.ok()?;
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.ok();
            None
        }
    }
}

async fn serve_calls(
    io: impl AsyncRead + AsyncWrite + Unpin,
    routes: Services,
    pass: &Pass,
    home: &Home,
    flow: &Flow,
) {
    let certificate = pass.certificate();
    let (caller, visit) = (&home.caller, home.context.access.visit(home.address, certificate));
    let dispatcher =
        Dispatcher { context: home.context.clone(), caller: caller.clone(), calls: flow.calls.clone() };
    let service = hyper::service::service_fn(|mut request: hyper::Request<_>| {
        let routes = if pass.mark(&mut request) { &routes.institutions } else { &routes.members };
        request.extensions_mut().insert(visit.clone());
        flow.calls.is_submission.store(meter::is_submission(request.uri().path()), Relaxed);
        let response = meter::serve(
            &home.context,
            routes.clone(),
            caller,
            OpenCall::new(&visit, request.uri().path()),
            request,
        );
        async { Ok::<_, Infallible>(response.await) }
    });
    let mut builder = http2::Builder::new(dispatcher);
    builder
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .max_concurrent_streams(CONNECTION_CALLS_MAX)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_stream_window_size(CONNECTION_WINDOW_BYTES)
        .max_pending_accept_reset_streams(CANCELLED_UNSERVED_STREAMS_MAX)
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
    /// None if it was lost in a move.
    stream: Option<TcpStream>,
    /// The one whose runtime watches the stream.
    thread: ThreadId,
    caller: Arc<Caller>,
    flow: Arc<Flow>,
}

/// What a socket and the task that drives it tell each other, past the libraries in between.
struct Flow {
    /// The last write had to wait.
    clogged: AtomicBool,
    /// What may be read before other tasks have had a turn.
    turn_bytes_left: AtomicUsize,
    calls: Arc<NewCalls>,
}

impl Socket {
    /// The stream follows its connection, or the old thread would still wake for each of its packets.
    fn stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let here = thread::current().id();
        if std::mem::replace(&mut self.thread, here) != here {
            self.stream =
                self.stream.take().map(|stream| TcpStream::from_std(stream.into_std()?)).transpose()?;
        }
        self.stream.as_mut().map(Pin::new).ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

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
        ready!(self.flow.calls.poll_room(cx));
        let left = self.flow.turn_bytes_left.load(Relaxed);
        if left == 0 || !self.caller.enforce() {
            // Calls that have ended, and connections that were closed, need only a turn to give their bytes back.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(self.stream()?.poll_read(cx, buffer))?;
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
        let result = self.stream()?.poll_write(cx, bytes);
        self.wrote(result)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let result = self.stream()?.poll_write_vectored(cx, slices);
        self.wrote(result)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.as_ref().is_some_and(TcpStream::is_write_vectored)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(cx)
    }
}
