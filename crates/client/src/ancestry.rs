//! Fetches the proof that a checkpoint descends from an older block.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use prost::Message;
use switchyard_api::question::Call;
use switchyard_api::{AncestryReply, AncestryRequest, Cause, Question, Refusal, WitnessRequest};
use switchyard_types::{Committee, Digest, Header, ValidatorId};
use tokio::time::timeout;

use crate::channel::Api;
use crate::observers::put;
use crate::setback::{Setback, decode};

const CARRIED_AT_ONCE: usize = 4;
const CARRIED_WAIT_MAX: Duration = Duration::from_secs(2);

/// If `source` has pruned the headers in between, it carries the question to the `members`.
pub(crate) async fn fetch_ancestry(
    header: &Header,
    pin: &Header,
    source: &Api,
    members: Committee,
) -> Result<Vec<Digest>, Setback> {
    let (height, anchor_hash) = (header.height.0, pin.hash().0.to_vec().into());
    let request = AncestryRequest { height, anchor_height: pin.height.0, anchor_hash };
    let check = |reply: AncestryReply| {
        let ancestry: Vec<_> = decode(&reply.ancestry)?;
        match pin.descends_from(header, &ancestry) {
            true => Ok(ancestry),
            false => Err(Setback::lie(format!("the checkpoint does not descend from its block {height}"))),
        }
    };
    let pruned = match source.clone().get_ancestry(request.clone()).await {
        Err(status) if Refusal::from_status(&status).is_some_and(|its| its.cause() == Cause::Pruned) => {
            status
        }
        reply => return check(reply?.into_inner()),
    };
    let question = Question { challenge: vec![0; 16].into(), call: Some(Call::GetAncestry(request)) };
    let proxied_requests =
        Vec::from_iter(members.validators().map(|member| carry(source, &question, member)));
    let mut replies = stream::iter(proxied_requests).buffer_unordered(CARRIED_AT_ONCE);
    while let Some(reply) = replies.next().await {
        if let Some(Ok(ancestry)) = reply.map(check) {
            return Ok(ancestry);
        }
    }
    Err(pruned.into())
}

/// An ancestry proves itself, so it does not matter who has signed the answer.
async fn carry(source: &Api, question: &Question, member: ValidatorId) -> Option<AncestryReply> {
    let request =
        WitnessRequest { question: question.encode_to_vec().into(), validator: Some(member.0.into()) };
    let (testimony, _) =
        timeout(CARRIED_WAIT_MAX, put(std::slice::from_ref(source), request)).await.ok()?.ok()?;
    AncestryReply::decode(testimony.answer).ok().filter(|_| !testimony.refused)
}
