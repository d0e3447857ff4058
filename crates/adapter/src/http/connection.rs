//! One connection and its requests: what they are charged, and whether anybody still waits for an answer.

use std::io::{self, IoSlice};
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::room::{Holder, Place};
use crate::caller::STRANGER;

/// A request's task and its state, apart from its head and its bodies.
const REQUEST_BYTES: usize = 6 << 10;
/// HTTP/2 keeps this much for good, for each request that was ever open at the same time.
const STREAM_BYTES: usize = 2 << 10;

pub struct Connection {
    pub place: Place,
    address: IpAddr,
    socket: Mutex<Option<TcpStream>>,
    /// The socket, once the server has said its last.
    shut: Mutex<Option<TcpStream>>,
    is_callers: AtomicBool,
    requests: AtomicUsize,
    most_requests: AtomicUsize,
}

impl Connection {
    pub fn open(socket: TcpStream, address: IpAddr, place: Place) -> (Arc<Self>, Wire) {
        let connection = Arc::new(Self {
            place,
            address,
            socket: Mutex::new(Some(socket)),
            shut: Mutex::default(),
            is_callers: false.into(),
            requests: 0.into(),
            most_requests: 0.into(),
        });
        (connection.clone(), Wire { connection, has_read: false, is_backed_up: false, is_shut: false })
    }

    pub fn begin(self: &Arc<Self>, head_bytes: usize) -> Arc<Visit> {
        let open = self.requests.fetch_add(1, Relaxed) + 1;
        if self.most_requests.fetch_max(open, Relaxed) < open {
            self.place.change(STREAM_BYTES as isize);
        }
        let visit = Visit {
            connection: self.clone(),
            bytes: 0.into(),
            is_cancelled: false.into(),
            caller: OnceLock::new(),
        };
        visit.charge(REQUEST_BYTES + head_bytes);
        visit.into()
    }

    pub fn is_idle(&self) -> bool {
        self.requests.load(Relaxed) == 0
    }

    /// Throws away what the other end still sends, until that closes too. Closing with bytes unread would reset the connection,
    /// and a caller that reads only after it has sent a refused body would lose the answer.
    pub async fn linger(&self) {
        let socket = self.shut.lock().take();
        if let Some(mut socket) = socket {
            tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.ok();
        }
    }

    /// The system knows that the other end has closed even while bytes from before are unread.
    fn is_open(&self) -> bool {
        self.socket.lock().as_ref().is_some_and(|socket| {
            poll(&mut [PollFd::new(socket, PollFlags::RDHUP)], Some(&Timespec::default())) != Ok(1)
        })
    }
}

/// One request, until all work on it has ended and its answer has been sent.
pub struct Visit {
    connection: Arc<Connection>,
    bytes: AtomicUsize,
    is_cancelled: AtomicBool,
    caller: OnceLock<&'static str>,
}

impl Visit {
    pub fn charge(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, Relaxed);
        self.connection.place.change(bytes as isize);
    }

    /// A connection belongs to the first caller that uses it.
    pub fn is_from(&self, caller: Holder, name: &'static str) {
        self.caller.get_or_init(|| name);
        if !self.connection.is_callers.swap(true, Relaxed) {
            self.connection.place.hand_to(caller);
        }
    }

    pub fn caller(&self) -> &'static str {
        self.caller.get().unwrap_or(&STRANGER)
    }

    pub fn address(&self) -> IpAddr {
        self.connection.address
    }

    pub fn is_evicted(&self) -> bool {
        self.connection.place.is_evicted()
    }

    pub fn holder(&self) -> Option<Holder> {
        self.connection.place.holder()
    }

    pub fn is_awaited(&self) -> bool {
        !self.is_cancelled.load(Relaxed) && self.connection.is_open()
    }
}

impl Drop for Visit {
    fn drop(&mut self) {
        self.connection.requests.fetch_sub(1, Relaxed);
        self.connection.place.change(-(*self.bytes.get_mut() as isize));
    }
}

/// The server drops it when the request is cancelled, which tasks that the request has spawned would not notice.
pub struct Awaiting(pub Arc<Visit>);

impl Drop for Awaiting {
    fn drop(&mut self) {
        self.0.is_cancelled.store(true, Relaxed);
    }
}

/// The connection's bytes. HTTP/2 takes in all that it can read before any request is charged, and queues answers that have
/// no body for free. So a stranger's bytes are read a piece at a time, and not at all while it leaves answers unread.
pub struct Wire {
    connection: Arc<Connection>,
    has_read: bool,
    is_backed_up: bool,
    is_shut: bool,
}

impl Wire {
    fn with_socket<T>(&self, call: impl FnOnce(Pin<&mut TcpStream>) -> T) -> T {
        call(Pin::new(self.connection.socket.lock().as_mut().expect("the socket stays as long as the wire")))
    }
}

impl Drop for Wire {
    fn drop(&mut self) {
        *self.connection.shut.lock() = self.connection.socket.lock().take().filter(|_| self.is_shut);
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if !self.connection.is_callers.load(Relaxed) {
            ready!(self.connection.place.poll_cleared(context));
            if self.is_backed_up {
                return Poll::Pending;
            }
            if std::mem::take(&mut self.has_read) {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
        let read = self.with_socket(|socket| socket.poll_read(context, buffer));
        self.has_read = read.is_ready();
        read
    }
}

impl AsyncWrite for Wire {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = self.with_socket(|socket| socket.poll_write_vectored(context, pieces));
        if std::mem::replace(&mut self.is_backed_up, written.is_pending()) && written.is_ready() {
            context.waker().wake_by_ref();
        }
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.with_socket(|socket| socket.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.is_shut = true;
        self.with_socket(|socket| socket.poll_shutdown(context))
    }
}
