//! A new client asks every address that it has whether there has been a recovery or a change of members, once, before its first answer.
//!
//! A proof of freshness is only as good as its keys. If the old machines of a whole quorum run on after a recovery, cut off
//! from the new ones, the same keys attest both chains. One outdated address must not then decide what a client believes.
//!
//! A new client asks every address in `network.toml` about recoveries. It waits for a quorum of replies, or for at most a
//! second.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::link::Link;
use crate::{Client, Error};

/// How long the first answer waits for silent addresses. A client must work though it can reach only one validator.
const SILENCE_MAX: Duration = Duration::from_secs(1);

/// Ends with whether so many addresses have answered that one of them would have sealed any recovery.
type Look = Shared<BoxFuture<'static, bool>>;

#[derive(Default)]
pub(crate) struct FirstLook {
    is_over: AtomicBool,
    newest: Mutex<Option<Look>>,
}

impl Client {
    /// Runs `read`, and holds a good answer back until the look is over. The caller must then see whether it has brought news.
    pub(crate) async fn beside_first_look<T>(
        &self,
        read: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let is_over = &self.shared.first_look.is_over;
        let early = (self.only.is_none() && !is_over.load(Ordering::Acquire)).then(|| self.look());
        let answer = read.await?;
        if let Some(early) = early {
            // The read may have outlasted an outage in which the early look found nobody.
            let look = async { early.await || self.look().await };
            timeout(SILENCE_MAX.min(self.timeout / 4), look).await.ok();
            is_over.store(true, Ordering::Release);
        }
        Ok(answer)
    }

    fn look(&self) -> Look {
        let mut newest = self.shared.first_look.newest.lock();
        newest.take_if(|look| look.peek() == Some(&false));
        let start = || {
            let needed = self.epochs().current().attesters_needed();
            // An observer can show a recovery, but it seals none, so its lack of one counts for nothing.
            let ask = |link: Arc<Link>| async move {
                link.chain.take_recovery(&link.api).await.ok().and(link.require_validator().ok())
            };
            let answers: FuturesUnordered<_> = self
                .validators()
                .chain(self.observers())
                .map(|source| ask(self.shared.links.get(source).clone()))
                .collect();
            let counted = tokio::spawn(timeout(self.timeout, answers.filter_map(ready).take(needed).count()));
            counted.map(move |count| matches!(count, Ok(Ok(count)) if count == needed)).boxed().shared()
        };
        newest.get_or_insert_with(start).clone()
    }
}
