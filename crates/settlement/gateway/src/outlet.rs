//! Streams of replies that a client cannot make grow.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use switchyard_limits::Charge;
use tokio::sync::{mpsc, oneshot};
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;
use tonic::codegen::BoxStream;

use crate::limits::{SHORT_REPLY_BYTES_MAX, UNREAD_TIME_MAX};
use crate::places::{PLACE_TAKEN, Place};
use crate::room::Caller;

pub type Replies<T> = BoxStream<T>;

/// The sending end of a stream of replies, which holds one message.
pub struct Outlet<T> {
    sender: mpsc::Sender<Result<(T, Charge), Status>>,
    pub caller: Arc<Caller>,
}

impl<T: Message + 'static> Outlet<T> {
    /// Runs `produce` until it ends, loses its place, or the client leaves. Its error ends the stream.
    pub fn spawn<F>(caller: Arc<Caller>, place: Place, produce: impl FnOnce(Self) -> F) -> Replies<T>
    where
        F: Future<Output = Result<(), Status>> + Send + 'static,
    {
        let (sender, receiver) = mpsc::channel(2);
        let last_word = sender.clone().try_reserve_owned().expect("the channel is new");
        let producing = produce(Self { sender: sender.clone(), caller });
        let ousted = || Err(Status::unavailable(PLACE_TAKEN));
        tokio::spawn(async move {
            tokio::select! {
                result = place.run(producing) => if let Err(status) = result.unwrap_or_else(ousted) {
                    last_word.send(Err(status));
                },
                () = sender.closed() => {}
            }
        });
        Box::pin(ReceiverStream::new(receiver).map(|reply| reply.map(|(message, _held)| message)))
    }

    /// All are charged to the connection from now until they are encoded.
    pub async fn send(&self, messages: Vec<T>) -> Result<(), Status> {
        let charge = |message: T| {
            let held = self.caller.charge(message.encoded_len());
            (message, held)
        };
        for charged in messages.into_iter().map(charge).collect::<Vec<_>>() {
            self.caller
                .while_reading(self.sender.send(Ok(charged)))
                .await
                .and_then(Result::ok)
                .ok_or_else(unread)?;
        }
        Ok(())
    }
}

impl Outlet<Bytes> {
    /// While room is short, it returns only once long `bytes` have left. So no stream then reads ahead of its client.
    pub async fn send_framed(&self, bytes: Bytes) -> Result<(), Status> {
        if bytes.len() <= SHORT_REPLY_BYTES_MAX {
            return self.send(Vec::from_iter(Some(bytes).filter(|its| !its.is_empty()))).await;
        }
        let (_unsent, left) = oneshot::channel();
        self.send(vec![Bytes::from_owner(Watched { bytes, _unsent })]).await?;
        if self.caller.is_room_short() {
            self.caller.while_reading(left).await.ok_or_else(unread)?.ok();
        }
        Ok(())
    }
}

/// Bytes whose sender learns when they are freed.
struct Watched {
    bytes: Bytes,
    _unsent: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn unread() -> Status {
    Status::aborted(format!("the client read nothing for {UNREAD_TIME_MAX:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::places::Places;
    use crate::room::{Room, tests::connect};

    #[tokio::test(start_paused = true)]
    async fn a_stream_that_is_not_read_holds_one_message_and_is_then_ended() {
        let (places, caller) = (Places::new(1), connect(&Room::new(1 << 20, usize::MAX)).unwrap());
        let mut replies = Outlet::spawn(caller.clone(), places.take(&caller).unwrap(), |outlet| async move {
            loop {
                outlet.send(vec![()]).await?;
            }
        });
        while places.take(&caller).is_none() {
            tokio::time::sleep(UNREAD_TIME_MAX).await;
        }
        replies.next().await.unwrap().unwrap();
        assert_eq!(replies.next().await.unwrap().unwrap_err().code(), tonic::Code::Aborted);
        assert!(replies.next().await.is_none());
    }
}
