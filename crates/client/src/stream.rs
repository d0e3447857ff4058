//! Reads a validator's answers off a stream of submissions, and checks their proofs.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures_util::Stream;
use switchyard_api::{Lengthener, SHORT_INCLUSIONS_HEADER, STREAM_FINALITIES_KEPT, Submissions, answer};
use tokio::time::Instant;
use tonic::Request;
use tonic::metadata::MetadataValue;

use crate::Confirmation;
use crate::link::Link;
use crate::setback::{Setback, decode};
use crate::silence::{Lookout, with_pulses};

/// An honest validator's pulses lie five times further apart.
const IDLE_MESSAGE_GAP_MIN: Duration = Duration::from_millis(5);
/// The pulses of a long pause may arrive together.
const IDLE_BURST_MAX: Duration = Duration::from_secs(10);

/// Runs until the stream breaks, falls silent, floods or brings a false certificate.
pub(crate) async fn run(
    link: &Link,
    requests: impl Stream<Item = Submissions> + Send + 'static,
) -> Result<Infallible, Setback> {
    let (opened_at, mut request) = (Instant::now(), Request::new(requests));
    request.metadata_mut().insert(SHORT_INCLUSIONS_HEADER, MetadataValue::from_static("1"));
    if link.lookout.is_some() {
        request = with_pulses(request);
    }
    let (mut api, mut lookout) = (link.api.clone(), link.lookout.as_ref());
    let mut replies = unless_silent(link, lookout, None, api.submit_stream(request)).await?.into_inner();
    // The shortest wait for a first sign of life. There is none until the validator has shown that it sends pulses.
    let mut round_trip: Option<Duration> = None;
    let (mut newest_first, mut answered, mut idle_until) = (VecDeque::new(), 0, opened_at);
    while let Some(reply) = unless_silent(link, lookout, round_trip, replies.message()).await? {
        round_trip = round_trip.or(reply.pulse.then(|| opened_at.elapsed()));
        lookout = link.lookout.as_ref().filter(|_| round_trip.is_some());
        if let (Some(shortest), Some(since)) = (&mut round_trip, link.debt_since()) {
            *shortest = since.elapsed().min(*shortest);
        }
        if let Some(lookout) = link.lookout.as_ref().filter(|_| reply.slow) {
            lookout.health.relieve(link.validator);
        }
        answered += reply.answers.len() as u64;
        if answered > link.sent() || reply.finalities.len() > reply.answers.len() {
            return Err(Setback::lie("it answers what was not sent"));
        }
        // Only a watched link is left for its conduct. The others carry long messages, or lead to a chosen validator.
        if reply.answers.is_empty() && link.lookout.is_some() {
            idle_until = idle_until.max(Instant::now()) + IDLE_MESSAGE_GAP_MIN;
            if idle_until > Instant::now() + IDLE_BURST_MAX {
                return Err(Setback::lie("it floods its stream"));
            }
        }
        for finality in &reply.finalities {
            newest_first.push_front(link.chain.prove_for_receipts(decode(finality)?, &link.api).await?);
            newest_first.truncate(STREAM_FINALITIES_KEPT);
        }
        let mut short = Lengthener::default();
        let check = |inclusion: &[u8]| {
            Confirmation::check(link.validator, decode(inclusion)?, newest_first.iter().flatten())
        };
        for answer in reply.answers {
            if let Some(answer::Result::ShortInclusion(bytes)) = &answer.result {
                short.take(bytes).ok_or_else(|| Setback::lie("its short inclusion is malformed"))?;
            }
            link.deliver(answer.number, |sent| match answer.result {
                Some(answer::Result::Inclusion(inclusion)) => check(&inclusion),
                Some(answer::Result::ShortInclusion(_)) => check(&short.inclusion(sent)),
                Some(answer::Result::Refusal(refusal)) => Err(refusal.into()),
                None => Err(Setback::lie("it is empty")),
            });
        }
    }
    Err(Setback::unreachable("it ended the stream"))
}

async fn unless_silent<T>(
    link: &Link,
    lookout: Option<&Lookout>,
    round_trip: Option<Duration>,
    reply: impl Future<Output = tonic::Result<T>>,
) -> Result<T, Setback> {
    let Some(lookout) = lookout else {
        return Ok(reply.await?);
    };
    tokio::select! {
        biased;
        reply = reply => Ok(reply?),
        () = lookout.await_silence(link, round_trip) => Err(Setback::unreachable("it has fallen silent")),
    }
}
