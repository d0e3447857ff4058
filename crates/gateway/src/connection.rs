//! A bounded number of connections, each with an allowance of bytes.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, oneshot};
use tokio_stream::wrappers::ReceiverStream;
use tonic::transport::server::Connected;

use crate::allowance::Allowance;
use crate::limits::*;

/// What a connection's calls know of it.
pub struct Caller {
    pub allowance: Arc<Allowance>,
    has_called: AtomicBool,
}

impl Caller {
    /// A call comes only after the TLS handshake, so it shows that the client is authorised.
    pub fn keep_place(&self) {
        self.has_called.store(true, Relaxed);
    }
}

pub struct Connection {
    socket: TcpStream,
    caller: Arc<Caller>,
    /// Closed when its place goes to another.
    place: oneshot::Receiver<Infallible>,
}

/// Oldest first.
struct Places {
    taken: Vec<(Arc<Caller>, oneshot::Sender<Infallible>)>,
    count_max: usize,
}

impl Places {
    /// When all are taken, the oldest connection that has made no call gives way, so that strangers cannot
    /// keep clients out by holding connections open.
    fn admit(&mut self, socket: TcpStream) -> Option<Connection> {
        self.taken.retain(|(_, place)| !place.is_closed());
        if self.taken.len() == self.count_max {
            let stranger = self.taken.iter().position(|(caller, _)| !caller.has_called.load(Relaxed))?;
            self.taken.remove(stranger);
        }
        let allowance = Allowance::new(CONNECTION_BYTES_MAX);
        let caller = Arc::new(Caller { allowance, has_called: AtomicBool::new(false) });
        let (holder, place) = oneshot::channel();
        self.taken.push((caller.clone(), holder));
        Some(Connection { socket, caller, place })
    }
}

/// A connection that finds no place is closed at once, so that its client tries another validator.
pub fn accept(listener: TcpListener) -> ReceiverStream<io::Result<Connection>> {
    let (accepted, connections) = mpsc::channel(1);
    let mut places = Places { taken: Vec::new(), count_max: CONNECTIONS_MAX };
    tokio::spawn(async move {
        while let Ok(slot) = accepted.reserve().await {
            match listener.accept().await.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
                Ok(socket) => {
                    let Some(connection) = places.admit(socket) else { continue };
                    slot.send(Ok(connection));
                }
                Err(error) => {
                    tracing::warn!(%error, "a client's connection was not accepted");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    });
    ReceiverStream::new(connections)
}

impl Connected for Connection {
    type ConnectInfo = Arc<Caller>;

    fn connect_info(&self) -> Arc<Caller> {
        self.caller.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.place.is_terminated() || Pin::new(&mut self.place).poll(cx).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_connection_that_has_made_no_call_gives_way_and_one_that_has_does_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = async || TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let mut places = Places { taken: Vec::new(), count_max: 2 };
        let first = places.admit(socket().await).unwrap();
        first.caller.keep_place();
        let mut stranger = places.admit(socket().await).unwrap();
        let second = places.admit(socket().await).unwrap();
        assert_eq!(stranger.read_u8().await.unwrap_err().kind(), io::ErrorKind::ConnectionAborted);

        second.caller.keep_place();
        assert!(places.admit(socket().await).is_none());
        drop(first);
        assert!(places.admit(socket().await).is_some());
    }
}
