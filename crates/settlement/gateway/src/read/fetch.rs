//! Answers an observer's download as a peer's would be answered. Only the replica knows what the bytes mean.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::{Cause, FetchReply, FetchRequest, Refusal};
use switchyard_engine::wire::Message;

use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::limits::FETCH_TURN_BYTES;
use crate::room::Caller;

pub async fn fetch(
    context: &Arc<Context>,
    caller: &Caller,
    request: FetchRequest,
) -> Result<FetchReply, Refusal> {
    let Ok(Message::Request(request)) = Message::decode(&request.frame) else {
        return Err(context.refusal(Cause::Malformed, "the frame holds no request that this release knows"));
    };
    let turn = context.turn(caller, Quota::Fetches, 1).await?;
    let served = turn.read(Source::Disk, move |context| Ok(context.sources.reader.serve(&request))).await?;
    context.turns.quotas[Quota::Fetches as usize].charge(served.read_bytes / FETCH_TURN_BYTES);
    let contents = |frame: Bytes| match Message::decode(&frame) {
        Ok(Message::Stored(bytes)) => Some(Bytes::from(bytes)),
        _ => None,
    };
    let stored: Vec<_> = served.frames.into_iter().filter_map(contents).collect();
    let bytes = stored.iter().map(Bytes::len).sum();
    let _read = caller.charge(bytes);
    context.turns.uplink.admit(bytes).await;
    match caller.reserve_reply(bytes).await {
        Some(_held) => Ok(FetchReply { stored }),
        None => Err(context.refusal(Cause::Busy, "this connection has no room for the reply")),
    }
}
