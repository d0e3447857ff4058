//! Many submissions at once, without a task or a future for each.

use std::future::poll_fn;
use std::task::{Context, Poll};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use slab::Slab;
use switchyard_dispatch::Id;
use switchyard_types::{Submission, ValidatorId};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinSet;

use super::{Start, Way};
use crate::canonical::Asking;
use crate::streams::{Ended, Waiter};
use crate::{Client, Confirmation, Error};

/// So many at most are returned together, so that their caller soon gets back to sending.
const FINISHED_MAX: usize = 512;

/// Takes submissions one by one, and returns them with their results as they end. Each is treated just as by
/// [`Client::submit`]. Dropping it gives up those that are open, which may still settle.
///
/// ```no_run
/// # use switchyard_client::Client;
/// # async fn pay(client: &Client, signed: Vec<switchyard_types::Submission>) {
/// let mut pipeline = client.pipeline();
/// for (row, submission) in signed.into_iter().enumerate() {
///     pipeline.push(submission, None, row);
/// }
/// while !pipeline.is_empty() {
///     for finished in pipeline.finished().await {
///         println!("{}: {:?}", finished.tag, finished.result.map(|receipt| receipt.height()));
///     }
/// }
/// # }
/// ```
pub struct Pipeline<T> {
    client: Client,
    on_streams: Slab<Open<T>>,
    ends: (UnboundedSender<KeyedEnd>, UnboundedReceiver<KeyedEnd>),
    /// Those that take more than one answer from the streams.
    others: JoinSet<Finished<T>>,
}

/// A submission that has left its [`Pipeline`].
pub struct Finished<T> {
    pub submission: Submission,
    pub tag: T,
    pub result: Result<Confirmation, Error>,
}

type KeyedEnd = (usize, Ended);

struct Open<T> {
    submission: Submission,
    tag: T,
    start: Start,
    asking: Asking,
    id: Id,
}

impl Client {
    /// For a program that submits many thousands a second. `T` is whatever it needs to know a submission again.
    pub fn pipeline<T>(&self) -> Pipeline<T> {
        Pipeline {
            client: self.clone(),
            on_streams: Slab::new(),
            ends: unbounded_channel(),
            others: JoinSet::new(),
        }
    }
}

impl<T> Pipeline<T> {
    /// How many have been pushed and not yet returned.
    pub fn len(&self) -> usize {
        self.on_streams.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl<T: Send + 'static> Pipeline<T> {
    /// Starts `submission` at `prefer`, or else at the validator of the payer's member. It needs a Tokio runtime.
    pub fn push(&mut self, submission: Submission, prefer: Option<ValidatorId>, tag: T) {
        if !matches!(self.client.require_own_name(&submission.content).now_or_never(), Some(Ok(()))) {
            return self
                .spawn(submission, tag, move |client, submission| client.submit(submission, prefer).boxed());
        }
        match self.client.set_out(&submission, prefer) {
            Ok((start, asking, Way::Streams(request, generation))) => {
                let waiter = Waiter::Pipeline(self.ends.0.clone(), self.on_streams.vacant_key());
                let id = self.client.streams().begin(request, generation, waiter);
                let id = id.expect("the streams are open while any clone of their client lives");
                self.on_streams.insert(Open { submission, tag, start, asking, id });
            }
            Ok((_, _, Way::Race(outgoing, prefer))) => {
                self.spawn(submission, tag, move |client, submission| {
                    Box::pin(async move {
                        client
                            .unless_lapsed(&submission.content, client.race_for(outgoing, prefer).await?)
                            .await
                    })
                })
            }
            Err(error) => _ = self.others.spawn(async { Finished { submission, tag, result: Err(error) } }),
        }
    }

    /// Waits until at least one has ended, and so for ever if it [is empty](Self::is_empty). Cancelling it loses nothing.
    pub async fn finished(&mut self) -> Vec<Finished<T>> {
        poll_fn(|context| self.poll_finished(context)).await
    }

    pub fn poll_finished(&mut self, context: &mut Context) -> Poll<Vec<Finished<T>>> {
        let (mut ends, mut finished) = (Vec::new(), Vec::new());
        while finished.is_empty() && self.ends.1.poll_recv_many(context, &mut ends, FINISHED_MAX).is_ready() {
            finished.reserve(ends.len());
            finished.extend(ends.drain(..).filter_map(|(key, ended)| self.take(key, ended)));
        }
        while let Poll::Ready(Some(other)) = self.others.poll_join_next(context) {
            finished.push(other.unwrap_or_else(|failure| std::panic::resume_unwind(failure.into_panic())));
        }
        if finished.is_empty() { Poll::Pending } else { Poll::Ready(finished) }
    }

    fn take(&mut self, key: usize, ended: Ended) -> Option<Finished<T>> {
        let Open { submission, tag, start, asking, .. } = self.on_streams.remove(key);
        match self.client.if_enough(&submission.content, start, asking, ended) {
            Ok(receipt) => return Some(Finished { submission, tag, result: Ok(receipt) }),
            Err(ended) => self.spawn(submission, tag, move |client, submission| {
                Box::pin(async move {
                    let receipt = client.conclude(submission, start, asking, *ended).await?;
                    client.unless_lapsed(&submission.content, receipt).await
                })
            }),
        }
        None
    }

    fn spawn<F>(&mut self, submission: Submission, tag: T, see_through: F)
    where
        F: for<'a> FnOnce(&'a Client, &'a Submission) -> BoxFuture<'a, Result<Confirmation, Error>>,
        F: Send + 'static,
    {
        let client = self.client.clone();
        self.others.spawn(async move {
            let result = see_through(&client, &submission).await;
            Finished { submission, tag, result }
        });
    }
}

impl<T> Drop for Pipeline<T> {
    fn drop(&mut self) {
        self.on_streams.iter().for_each(|(_, open)| self.client.streams().cancel(open.id));
    }
}
