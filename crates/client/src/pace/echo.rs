//! Measures how long answers wait on this client's own line and for its own processor.
//!
//! It makes a short call to several validators. The least by which any exceeds its usual round trip is the client's own delay,
//! so one prompt validator is enough to keep liars from slowing the reads.

use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use switchyard_types::{ValidatorId, ValidatorSet};
use tokio::time::{Instant, timeout_at};

use crate::Client;
use crate::distances::time_call;
use crate::health::Want;
use crate::race::Kind;

/// It is well under a tenth of a payment's wait in a wide-area network.
pub(super) const DELAY_TOLERATED: Duration = Duration::from_millis(15);
pub(super) const INTERVAL_MIN: Duration = Duration::from_millis(20);
const DELAY_MAX: Duration = Duration::from_millis(150);

/// Calls `source`, which is being read, and a near validator. If the reads are `starved`, it also calls one by chance, which may
/// be far away. It gives nothing if it has learnt nothing.
pub(super) fn send(
    client: &Client,
    source: ValidatorId,
    is_starved: bool,
) -> impl Future<Output = Option<Duration>> + use<> {
    let (health, mut called) = (client.health(Kind::Read), ValidatorSet::from_iter([source]));
    if client.only.is_none() && !client.is_observer(source) {
        for want in [Want::Speed].into_iter().chain(is_starved.then_some(Want::Room)) {
            health.pick(&called, want, Instant::now()).inspect(|other| _ = called.insert(*other));
        }
    }
    let farthest = called.iter().filter_map(|one| health.distances.to(one)).max().unwrap_or_default();
    let call = |one| {
        let (mut api, distances) = (client.shared.links.get(one).api.clone(), health.distances.clone());
        async move { distances.excess(one, time_call(&mut api).await?) }
    };
    let mut calls = FuturesUnordered::from_iter(called.iter().map(call));
    async move {
        let (due, mut least) = (Instant::now() + farthest, None::<Duration>);
        if farthest.is_zero() {
            calls.count().await;
            return None;
        }
        while least.is_none_or(|least| least > DELAY_TOLERATED) {
            match timeout_at(due + least.unwrap_or(DELAY_MAX), calls.next()).await {
                Ok(Some(delay)) => least = least.into_iter().chain(delay).min(),
                Ok(None) => break,
                Err(_) => return least.or(Some(DELAY_MAX)),
            }
        }
        least
    }
}
