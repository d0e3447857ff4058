//! Tells a validator that has fallen silent from a network that is slow.
//!
//! While a validator owes answers on a stream, it sends pulses. When they stop, the client calls a few other
//! validators. If one of those replies first, the fault is not in this process or on its line, and one of the first stands in.
//! A stalled network keeps its pulses, so it gets no copies this way.

use std::future::{pending, ready};
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use switchyard_api::{PULSES_HEADER, Submissions};
use switchyard_types::ValidatorId;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tonic::Request;
use tonic::metadata::MetadataValue;

use crate::channel::Channels;
use crate::health::Health;
use crate::link::Link;

/// Beyond a round trip. In this time TCP mends the loss of two or three pulses.
const SILENCE_MIN: Duration = Duration::from_millis(120);
/// It outlasts the longest on earth.
const ROUND_TRIP_ASSUMED: Duration = Duration::from_millis(500);
/// Each alarm doubles the silence that a link is allowed, so a bad line causes few.
const ALARMS_MAX: u32 = 5;
/// One alarm is forgotten in each such time without another.
const ALARM_MEMORY: Duration = Duration::from_secs(15);
/// With a third of the validators frozen, fewer than one call in 700 finds no other.
const CALLED_BY_CHANCE: usize = 6;
/// A client that knows the distances also calls so many of the nearest, which reaches beyond a lost region.
const CALLED_NEAREST: usize = 24;
/// Those that reply this soon after the first are as near. All of a member's clients thus hear the same ones.
const REPLIES_SPAN: Duration = Duration::from_millis(8);
/// A stream's first pulse may have to wait for TCP's handshake and for TLS's.
const OPENING_ROUND_TRIPS: u32 = 4;

pub(crate) fn with_pulses<T>(mut request: Request<T>) -> Request<T> {
    request.metadata_mut().insert(PULSES_HEADER, MetadataValue::from_static("1"));
    request
}

/// Watches one link.
pub(crate) struct Lookout {
    channels: Arc<Channels>,
    pub health: Arc<Health>,
    /// Reads have no pulses, and would take far longer to find the silence.
    reads: Arc<Health>,
    /// How many there were at the last one, and when that was.
    alarms: Mutex<(u32, Instant)>,
}

impl Lookout {
    pub fn new(channels: Arc<Channels>, health: Arc<Health>, reads: Arc<Health>) -> Self {
        Self { channels, health, reads, alarms: Mutex::new((0, Instant::now())) }
    }

    /// Returns once the link's validator is found silent, and is a suspect. Drop it when a message comes.
    /// The `round_trip` is unknown before the stream's first message.
    pub async fn await_silence(&self, link: &Link, round_trip: Option<Duration>) {
        let mut listening_since = Instant::now();
        loop {
            let quiet_since = listening_since.max(link.await_debt().await);
            let quiet_since = link.line.heard_since(quiet_since).unwrap_or(quiet_since);
            let opening = self.health.distances.to(link.validator).map(|its| its * OPENING_ROUND_TRIPS);
            let allowed =
                (SILENCE_MIN + round_trip.or(opening).unwrap_or(ROUND_TRIP_ASSUMED)) * (1 << self.alarms());
            sleep_until(quiet_since + allowed).await;
            let is_quiet = || link.line.heard_since(quiet_since).is_none();
            if !is_quiet() || link.debt_since().is_none_or(|since| since > quiet_since) {
                continue;
            }
            // A suspect is asked as a probe or for want of anyone else, and must get the time to answer.
            if self.health.is_suspected(link.validator) {
                return pending().await;
            }
            let alarms = ALARMS_MAX.min(self.alarms() + 1);
            *self.alarms.lock() = (alarms, Instant::now());
            listening_since = Instant::now();
            if let Ok(Some(living)) =
                timeout(2 * allowed, self.call_others(link.validator, round_trip.is_none())).await
                && is_quiet()
            {
                let silent_by = quiet_since + SILENCE_MIN / 2;
                // They are suspects only if all others are.
                living.iter().for_each(|&other| self.health.pardon(other));
                self.reads.replace(link.validator, silent_by, &living);
                self.health.replace(link.validator, silent_by, &living);
                // Ending the stream would lose the answers of calls that can get no other.
                if Arc::strong_count(&link.bound_calls) == 1 {
                    return;
                }
            }
        }
    }

    fn alarms(&self) -> u32 {
        let (alarms, last) = *self.alarms.lock();
        alarms.saturating_sub(last.elapsed().div_duration_f64(ALARM_MEMORY) as u32)
    }

    /// The first to accept an empty stream, which are likely to be near ones. To replace a validator whose first pulse is
    /// missing, each must also send its own.
    async fn call_others(&self, silent: ValidatorId, needs_pulse: bool) -> Option<Vec<ValidatorId>> {
        let others = self.channels.committee().validators().filter(|other| *other != silent);
        let (suspects, sound): (Vec<_>, _) = others.partition(|other| self.health.is_suspected(*other));
        // After an outage all others may still be suspects, since only a preferred validator is probed.
        let mut others = if sound.is_empty() { suspects } else { sound };
        let distance = |other: &ValidatorId| self.health.distances.to(*other);
        others.sort_by_cached_key(|other| distance(other).unwrap_or(Duration::MAX));
        let rest = others.split_off(others.iter().map_while(distance).take(CALLED_NEAREST).count());
        others.extend(rest.into_iter().sample(&mut rand::rng(), CALLED_BY_CHANCE));
        let call = |other| {
            let mut api = self.channels.api(other);
            async move {
                let request = with_pulses(Request::new(stream::empty::<Submissions>()));
                let mut replies = api.submit_stream(request).await.ok()?.into_inner();
                let is_alive =
                    !needs_pulse || matches!(replies.message().await, Ok(Some(reply)) if reply.pulse);
                is_alive.then_some(other)
            }
        };
        let mut living = FuturesUnordered::from_iter(others.into_iter().map(call)).filter_map(ready);
        let first = living.next().await?;
        Some(living.take_until(sleep(REPLIES_SPAN)).chain(stream::iter([first])).collect().await)
    }
}
