//! Streams of replies that a client cannot make grow.

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Status;

use crate::limits::UNREAD_TIME_MAX;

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
    use std::sync::Arc;

    use tokio::sync::Semaphore;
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
