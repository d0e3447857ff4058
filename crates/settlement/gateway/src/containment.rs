//! A read that panics fails by itself. Every validator has the same bug, and any client can send them all the same request.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use switchyard_server::panics;
use tonic::Status;

use crate::context::Context;

pub const PANICKED: &str = "a bug in this validator has ended the call: tell its operator, and ask another";

impl Context {
    /// None if `read` has panicked. It may have left a cache half changed, or have found one so.
    pub fn contain<T>(&self, read: impl FnOnce() -> T) -> Option<T> {
        let done = panics::contain(read);
        if done.is_none() {
            self.sources.figures.panics.fetch_add(1, Relaxed);
            self.blocks.clear();
            self.rows.clear();
        }
        done
    }

    /// The same for each poll of a call. The error names no cause, since a call to `Witness` may have submitted already.
    pub async fn contain_call<T>(&self, call: impl Future<Output = T>) -> Result<T, Status> {
        let mut call = pin!(call);
        poll_fn(|task| match self.contain(|| call.as_mut().poll(task)) {
            Some(polled) => polled.map(Ok),
            None => Poll::Ready(Err(Status::internal(PANICKED))),
        })
        .await
    }
}
