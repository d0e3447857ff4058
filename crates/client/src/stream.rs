//! Reads a validator's answers off a stream of submissions, and checks their proofs.

use std::collections::VecDeque;
use std::convert::Infallible;

use futures_util::Stream;
use switchyard_api::{STREAM_FINALITIES_KEPT, Submissions, answer};

use crate::Confirmation;
use crate::link::Link;
use crate::setback::{Setback, decode};

/// Runs until the stream breaks or brings a false certificate.
pub(crate) async fn run(
    link: &Link,
    requests: impl Stream<Item = Submissions> + Send + 'static,
) -> Result<Infallible, Setback> {
    let mut replies = link.api.clone().submit_stream(requests).await?.into_inner();
    let mut newest_first = VecDeque::new();
    while let Some(reply) = replies.message().await? {
        for finality in &reply.finalities {
            newest_first.push_front(link.chain.prove_for_receipts(decode(finality)?, &link.api).await?);
            newest_first.truncate(STREAM_FINALITIES_KEPT);
        }
        for answer in reply.answers {
            link.deliver(answer.number, || match answer.result {
                Some(answer::Result::Inclusion(inclusion)) => {
                    Confirmation::check(link.validator, decode(&inclusion)?, newest_first.iter().flatten())
                }
                Some(answer::Result::Refusal(refusal)) => Err(refusal.into()),
                None => Err(Setback::lie("it is empty")),
            });
        }
    }
    Err(Setback::unreachable("it ended the stream"))
}
