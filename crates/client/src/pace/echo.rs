//! Measures how long answers wait on this client's own line and for its own processor.
//!
//! It makes a short call to three validators, and takes the median of what they need beyond their usual round trips. So one that
//! lies or lags cannot slow the reads. The calls follow the reads on their connections, since a line that is shared fairly
//! delays only the connections that are busy.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, timeout_at};

use crate::Client;
use crate::distances::time_call;
use crate::health::Want;
use crate::race::Kind;

/// It is under a tenth of a payment's wait in a wide-area network.
pub(super) const DELAY_TOLERATED: Duration = Duration::from_millis(15);
pub(super) const DELAY_MAX: Duration = Duration::from_millis(120);
pub(super) const INTERVAL_MIN: Duration = Duration::from_millis(20);
const CALLED: usize = 3;
const SOURCE_MEMORY: Duration = Duration::from_secs(1);

/// Those that were read last, and when, the newest first.
#[derive(Default)]
pub(super) struct Sources(Vec<(ValidatorId, Instant)>);

impl Sources {
    pub fn note(&mut self, source: ValidatorId, now: Instant) {
        self.0.retain(|(other, read_at)| *other != source && now - *read_at < SOURCE_MEMORY);
        self.0.insert(0, (source, now));
        self.0.truncate(CALLED);
    }

    /// Near validators make up the number, if the client may ask them.
    pub fn to_call(&self, client: &Client) -> ValidatorSet {
        let mut called = ValidatorSet::from_iter(self.0.iter().map(|(source, _)| *source));
        let may_add = client.only.is_none() && !called.iter().any(|one| client.is_observer(one));
        while may_add
            && called.len() < CALLED
            && let Some(near) = client.health(Kind::Read).pick(&called, Want::Speed, Instant::now())
        {
            called.insert(near);
        }
        called
    }
}

/// It gives no delay if no byte arrives meanwhile, since an idle line has no queue.
pub(super) fn send(client: &Client, called: ValidatorSet) -> impl Future<Output = Option<Duration>> + use<> {
    let links = Vec::from_iter(called.iter().map(|one| client.link(one).clone()));
    let (distances, began) = (client.health(Kind::Read).distances.clone(), Instant::now());
    let farthest = links.iter().filter_map(|link| distances.to(link.validator)).max();
    async move {
        let mut calls = FuturesUnordered::new();
        for link in &links {
            let (mut api, validator, distances) = (link.api.clone(), link.validator, distances.clone());
            // It outlives the echo, so that the distance of a far validator becomes known.
            calls.push(tokio::spawn(async move { distances.excess(validator, time_call(&mut api).await?) }));
        }
        let (mut delays, middle) = (vec![DELAY_MAX; links.len()], (links.len() - 1) / 2);
        while delays[middle] > DELAY_TOLERATED
            && let Ok(Some(delay)) = timeout_at(began + farthest? + DELAY_MAX, calls.next()).await
        {
            *delays.last_mut()? = delay.ok().flatten().unwrap_or_default().min(DELAY_MAX);
            delays.sort_unstable();
        }
        links.iter().any(|link| link.line.heard_since(began).is_some()).then_some(delays[middle])
    }
}
