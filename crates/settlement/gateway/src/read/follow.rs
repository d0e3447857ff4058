//! Streams of history. Old and new blocks alike come from disk, so there is no seam between them and a slow
//! follower holds nothing back.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use switchyard_api::{Cause, Refusal, Span};
use switchyard_types::Height;

use super::chain::block_reply;
pub use super::commits::{commits_in_pieces, whole_commits};
use super::freshness::Checker;
use super::resumption::await_first_block;
use super::turns::Source;
use crate::Seat;
use crate::context::Context;
use crate::framed::Framed;
use crate::outlet::{Outlet, Replies};
use crate::room::Caller;
use crate::stored::StoredBlock;

/// A commit from a catch-up has hundreds of blocks, and the reply for each holds the headers of all. Charged
/// at once, they would overdraw the room and close the connection.
const REPLIES_BYTES_AMPLE: usize = 1 << 20;

pub fn blocks(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    span: Span,
) -> Result<Replies<Bytes>, Refusal> {
    follow(context, caller, checker, span, |context, heights| {
        each_block(context, heights, |stored| Ok(Some(block_reply(stored)))).map(framed)
    })
}

/// What `reply` makes of the first few blocks of `heights`, and the last block that it has seen.
pub fn each_block<T: Message>(
    context: &Context,
    heights: RangeInclusive<Height>,
    reply: impl Fn(&StoredBlock) -> Result<Option<T>, Refusal>,
) -> Result<(Vec<T>, Height), Refusal> {
    let blocks = StoredBlock::read_commit(context, *heights.start())?;
    let (mut replies, mut bytes) = (Vec::new(), 0);
    for stored in blocks.iter().filter(|stored| heights.contains(&stored.height())) {
        let Some(reply) = reply(stored)? else { continue };
        bytes += reply.encoded_len();
        replies.push(reply);
        if bytes >= REPLIES_BYTES_AMPLE {
            return Ok((replies, stored.height()));
        }
    }
    Ok((replies, blocks[0].finality.last.min(*heights.end())))
}

pub fn framed((replies, last): (Vec<impl Message>, Height)) -> (Bytes, Height) {
    (Framed::encode(&replies), last)
}

/// `read` is given the heights that remain. It returns [`framed`] replies for the first few, and the last that it covered.
pub fn follow(
    context: &Arc<Context>,
    caller: Arc<Caller>,
    checker: Checker,
    span: Span,
    read: impl Fn(&Context, RangeInclusive<Height>) -> Result<(Bytes, Height), Refusal> + Send + Sync + 'static,
) -> Result<Replies<Bytes>, Refusal> {
    let (mut next, until) = (Height(span.from_height.max(1)), Height(span.until_height.unwrap_or(u64::MAX)));
    if until.next() < next {
        return Err(context.refusal(Cause::Malformed, "the span ends before it starts"));
    }
    // Its clients keep to it, and would take its silence for an idle network.
    let is_observer = matches!(context.sources.seat, Seat::Observer(_));
    if is_observer && next > context.view.height() && !(context.sources.health)().problems.is_empty() {
        return Err(context.refusal(Cause::Behind, "this observer is not up to date"));
    }
    let (place, context, read) =
        (context.place_among(&context.turns.followers, &caller)?, context.clone(), Arc::new(read));
    // The call itself has waited for a proof.
    let mut proved = context.view.height();
    let mut produce = async move |context: &Arc<Context>, outlet: Outlet<Bytes>| {
        await_first_block(context, &span).await?;
        while next <= until {
            context.view.reached(next).await;
            if next > proved {
                proved = context.view.height();
                context.require_canonical(&outlet.caller, checker).await?;
            }
            let read = read.clone();
            let (replies, last) =
                context.read(Source::Follower, move |context| read(context, next..=until)).await?;
            let held = outlet.caller.charge(replies.len());
            context.turns.uplink.admit(held.bytes()).await;
            drop(held);
            outlet.send_framed(replies).await?;
            next = last.next();
        }
        Ok(())
    };
    let usage = caller.usage.clone();
    let contained = |outlet| async move { context.contain_call(produce(&context, outlet)).await? };
    Ok(Outlet::spawn(caller, place, |outlet| usage.govern(contained(outlet))))
}
