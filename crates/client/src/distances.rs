//! How far each validator is from a busy client.
//!
//! Such a client must move thousands of requests at once when its validator fails, and has no time to look around then. So it
//! calls every validator now and then, which also leaves it a connection to each. A light client calls nobody.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_api::HandoffsRequest;
use switchyard_types::ValidatorId;
use switchyard_types::limits::VALIDATORS_MAX;
use tokio::time::{Instant, timeout};

use crate::channel::Api;
use crate::link::Link;
use crate::links::Links;

/// A client is busy if it begins so many requests within this time.
const BUSY_REQUESTS: u64 = 256;
const BUSY_SPAN: Duration = Duration::from_secs(4);
const SURVEY_INTERVAL: Duration = Duration::from_secs(60);
/// The first has to connect, and any may wait for this process's own processor.
const CALLS: usize = 4;
const CALL_WAIT_MAX: Duration = Duration::from_secs(2);
/// So many include some near ones, however large the network is.
const SURVEYED_MAX: usize = 128;

pub(crate) struct Distances {
    /// Zero for a validator that has not answered the last survey.
    round_trips_ns: Vec<AtomicU64>,
    requests: AtomicU64,
    /// When the count of requests was last full, and when the next survey may begin.
    times: Mutex<(Instant, Instant)>,
}

impl Distances {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            round_trips_ns: (0..VALIDATORS_MAX).map(|_| AtomicU64::new(0)).collect(),
            requests: AtomicU64::new(1),
            times: Mutex::new((Instant::now(), Instant::now())),
        })
    }

    /// The round trip. A liar can make it longer, but not shorter.
    pub fn to(&self, validator: ValidatorId) -> Option<Duration> {
        let nanos = self.round_trips_ns.get(validator.index())?.load(Relaxed);
        (nanos > 0).then(|| Duration::from_nanos(nanos))
    }

    pub fn set(&self, validator: ValidatorId, round_trip: Option<Duration>) {
        let nanos = round_trip.map_or(0, |time| time.as_nanos() as u64 + 1);
        self.round_trips_ns[validator.index()].store(nanos, Relaxed);
    }

    /// Starts a survey on the validators' `links` if one is due.
    pub fn count_request(self: &Arc<Self>, now: Instant, links: &Links) {
        if !self.requests.fetch_add(1, Relaxed).is_multiple_of(BUSY_REQUESTS) {
            return;
        }
        let (counted_at, survey_at) = &mut *self.times.lock();
        if now - std::mem::replace(counted_at, now) < BUSY_SPAN && now >= *survey_at {
            *survey_at = now + SURVEY_INTERVAL;
            links.to_members().take(SURVEYED_MAX).for_each(|link| self.measure(link));
        }
    }

    fn measure(self: &Arc<Self>, link: &Link) {
        let (distances, validator, mut api) = (self.clone(), link.validator, link.api.clone());
        tokio::spawn(async move {
            let mut round_trips = Vec::new();
            while round_trips.len() < CALLS {
                let Some(round_trip) = time_call(&mut api).await else { break };
                round_trips.push(round_trip);
            }
            distances.set(validator, round_trips.into_iter().min());
        });
    }
}

/// The round trip of a call that costs the validator next to nothing.
async fn time_call(api: &mut Api) -> Option<Duration> {
    let request = HandoffsRequest { known_epoch: u64::MAX, ..HandoffsRequest::default() };
    let began = Instant::now();
    timeout(CALL_WAIT_MAX, api.get_handoffs(request)).await.ok()?.ok().map(|_| began.elapsed())
}
