//! Bounds on connections, and on what their clients leave unread.

use std::convert::Infallible;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body_util::BodyExt;
use switchyard_api::{Cause, Refusal};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::service::Routes;
use tonic::transport::server::Connected;
use tower::ServiceExt;

use crate::allowance::{Allowance, Held};
use crate::limits::*;

pub struct Connection {
    socket: TcpStream,
    unread: Arc<Allowance>,
    _place: OwnedSemaphorePermit,
}

/// Connections past the limit are closed at once, so that their clients try another validator.
pub fn accept(listener: TcpListener) -> ReceiverStream<io::Result<Connection>> {
    let (accepted, connections) = mpsc::channel(1);
    let places = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    tokio::spawn(async move {
        while let Ok(slot) = accepted.reserve().await {
            match listener.accept().await.and_then(|(socket, _)| socket.set_nodelay(true).map(|()| socket)) {
                Ok(socket) => {
                    let Ok(_place) = places.clone().try_acquire_owned() else { continue };
                    slot.send(Ok(Connection {
                        socket,
                        unread: Allowance::new(CONNECTION_UNREAD_BYTES_MAX),
                        _place,
                    }));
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
    type ConnectInfo = Arc<Allowance>;

    fn connect_info(&self) -> Arc<Allowance> {
        self.unread.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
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

/// Counts a read's reply against its connection until it is written to the socket, and replaces it with
/// `busy` while that connection has too much unread.
pub async fn meter_reads(routes: Routes, request: Request<Body>) -> Result<Response<Body>, Infallible> {
    let is_read = request.uri().path().starts_with("/switchyard.v1.Validator/Get");
    let unread = request.extensions().get::<Arc<Allowance>>().filter(|_| is_read).cloned();
    let response = routes.oneshot(request).await?;
    let Some(unread) = unread else { return Ok(response) };
    if unread.is_spent() {
        let refusal = Refusal::new(Cause::Busy, 0, "too many replies are unread on this connection");
        return Ok(Status::from(refusal).into_http());
    }
    let meter = move |bytes: Bytes| Bytes::from_owner(Metered { _held: unread.charge(bytes.len()), bytes });
    Ok(response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&meter)))))
}

struct Metered {
    bytes: Bytes,
    _held: Held,
}

impl AsRef<[u8]> for Metered {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub type Replies<T> = ReceiverStream<Result<T, Status>>;

/// The sending end of a stream of replies, which holds one message.
pub struct Outlet<T>(mpsc::Sender<Result<T, Status>>);

impl<T: Send + 'static> Outlet<T> {
    /// Runs `produce` until it ends or the client leaves. Its error ends the stream.
    pub fn spawn<F>(place: OwnedSemaphorePermit, produce: impl FnOnce(Self) -> F) -> Replies<T>
    where
        F: Future<Output = Result<(), Status>> + Send + 'static,
    {
        let (sender, receiver) = mpsc::channel(2);
        let last_word = sender.clone().try_reserve_owned().expect("the channel is new");
        let producing = produce(Self(sender.clone()));
        tokio::spawn(async move {
            tokio::select! {
                result = producing => if let Err(status) = result {
                    last_word.send(Err(status));
                },
                () = sender.closed() => {}
            }
            drop(place);
        });
        ReceiverStream::new(receiver)
    }

    pub async fn send(&self, message: T) -> Result<(), Status> {
        let unread = |_| Status::aborted(format!("the client read nothing for {UNREAD_TIME_MAX:?}"));
        self.0.send_timeout(Ok(message), UNREAD_TIME_MAX).await.map_err(unread)
    }
}

#[cfg(test)]
mod tests {
    use tokio_stream::StreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_holds_one_message_and_is_then_ended() {
        let places = Arc::new(Semaphore::new(1));
        let mut replies = Outlet::spawn(places.clone().try_acquire_owned().unwrap(), |outlet| async move {
            loop {
                outlet.send(()).await?;
            }
        });
        let _freed = places.acquire().await.unwrap();
        replies.next().await.unwrap().unwrap();
        assert_eq!(replies.next().await.unwrap().unwrap_err().code(), tonic::Code::Aborted);
        assert!(replies.next().await.is_none());
    }
}
