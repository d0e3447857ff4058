//! The records of holds and deals: from the ledger with proofs while it has them, and from the book of names after that.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::*;
use switchyard_ledger::Names;
use switchyard_types::{Digest, Height, HoldRecord, encode, labels_id};

use super::quotas::{Quota, Turn};
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;

/// This many ids count as one read.
const IDS_PER_TURN: usize = 16;
/// One reply lists the open records among so many cells, which count as [`PAGE_TURNS`] reads.
const PAGE_CELLS: u32 = 1024;
const PAGE_TURNS: usize = 4;

pub async fn holds(
    context: &Arc<Context>,
    caller: &Caller,
    request: HoldsRequest,
) -> Result<HoldsReply, Refusal> {
    let (ids, rest) = request.ids.as_chunks();
    if !rest.is_empty() || !(1..=READ_HOLDS_MAX).contains(&ids.len()) {
        return Err(
            context.refusal(Cause::Malformed, format!("give 1 to {READ_HOLDS_MAX} ids of 32 bytes each"))
        );
    }
    let turn = &context.turn(caller, Quota::Other, 1 + ids.len() / IDS_PER_TURN).await?;
    let ids: Arc<[_]> = ids.iter().copied().map(Digest).collect();
    let read = |needed| read(turn, ids.clone(), needed);
    let (reply, freshness) = context.read_latest(context.nonce_if_any(&request.nonce)?, read).await?;
    Ok(HoldsReply { block: reply.block.map(|block| LatestBlock { freshness, ..block }), ..reply })
}

async fn read(turn: &Turn<'_>, ids: Arc<[Digest]>, needed: Height) -> Result<HoldsReply, Refusal> {
    let (Turn { context, caller, .. }, first) = (turn, ids[0]);
    let (height, proofs) = turn.read(Source::Ledger, move |context| prove(context, &ids, needed)).await?;
    let _read = caller.charge(proofs.iter().map(Bytes::len).sum());
    // An end goes from the ledger into the book, so it cannot slip between two reads in this order.
    let end = match proofs[0].is_empty() {
        true => turn.read(Source::Disk, move |context| recall(context, &first, height)).await?,
        false => Bytes::new(),
    };
    Ok(HoldsReply { block: Some(context.latest_block(height).await?), proofs, end, ..HoldsReply::default() })
}

fn prove(context: &Context, ids: &[Digest], needed: Height) -> Result<(Height, Vec<Bytes>), Refusal> {
    let height = context.with_ledger(|ledger| Ok(needed.max(ledger.certified().height)))?;
    let prove = |id| {
        let found = context.with_ledger(|ledger| match ledger.hold(id, height)? {
            Some((_, proof)) => Ok(Some(proof)),
            None => ledger.hold_labels(&labels_id(*id), height),
        })?;
        Ok(found.map(|proof| encode(&proof).into()).unwrap_or_default())
    };
    Ok((height, ids.iter().map(prove).collect::<Result<_, Refusal>>()?))
}

fn recall(context: &Context, id: &Digest, needed: Height) -> Result<Bytes, Refusal> {
    let end = context.names(needed)?.end_of::<HoldRecord>(id);
    let end = end.map_err(|error| context.refusal(Cause::Busy, error.to_string()))?;
    Ok(end.map(|record| encode(&record).into()).unwrap_or_default())
}

pub async fn open_holds(
    context: &Arc<Context>,
    caller: &Caller,
    request: OpenHoldsRequest,
) -> Result<OpenHoldsReply, Refusal> {
    let turn = &context.turn(caller, Quota::Other, PAGE_TURNS).await?;
    let (height, start, end) =
        (Height(request.height), request.start, request.start.saturating_add(PAGE_CELLS));
    let list = move |context: &Context| context.with_ledger(|ledger| ledger.open_holds(start..end, height));
    let page = turn.read(Source::Ledger, list).await?;
    let records = page.iter().flatten().map(crate::stored::encode_tightly).collect();
    Ok(OpenHoldsReply { records, next: page.map(|_| end) })
}
