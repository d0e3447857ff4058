//! Blocks, their ancestry, handoffs and heights.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::*;
use switchyard_types::{Block, Digest, EpochNumber, Height, Timestamp, encode};

use super::closing;
use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::room::{CallSort, Caller};
use crate::stored::{self, StoredBlock, behind};

/// A block counts as this many reads.
const BLOCK_TURNS: usize = 16;

pub async fn block(
    context: &Arc<Context>,
    caller: &Caller,
    request: BlockRequest,
) -> Result<BlockReply, Refusal> {
    let turn = context.turn(caller, Quota::Blocks, BLOCK_TURNS).await?;
    let height = Height(request.height);
    context.require(height)?;
    let read = move |context: &Context| match height {
        Height(0) => {
            let block = Block { header: context.sources.genesis.header(), entries: Vec::new() };
            Ok(BlockReply { height: 0, block: encode(&block).into(), finality: Bytes::new() })
        }
        _ => Ok(block_reply(&StoredBlock::read(context, height)?)),
    };
    let reply = turn.read(Source::Disk, read).await?;
    let held = caller.calls_of(CallSort::Blocks).charge(reply.block.len() + reply.finality.len());
    if !caller.has_room_for_block(held.bytes()) {
        return Err(context.refusal(Cause::Busy, "this connection has no room for the block"));
    }
    context.turns.uplink.admit(held.bytes()).await;
    Ok(reply)
}

pub fn block_reply(stored: &StoredBlock) -> BlockReply {
    let (block, finality) = (encode(&stored.block).into(), stored.finality.bytes.clone());
    BlockReply { height: stored.height().0, block, finality }
}

pub async fn ancestry(
    context: &Arc<Context>,
    caller: &Caller,
    request: AncestryRequest,
) -> Result<AncestryReply, Refusal> {
    let (height, anchor) = (Height(request.height), Height(request.anchor_height));
    let hash = request.anchor_hash[..].try_into().ok().filter(|_| height < anchor).map(Digest);
    drop(request);
    let hash = hash
        .ok_or_else(|| context.refusal(Cause::Malformed, "give a later block, and its hash of 32 bytes"))?;
    let turn = context.turn(caller, Quota::Blocks, BLOCK_TURNS).await?;
    context.require(anchor)?;
    let read = move |context: &Context| {
        let header_at = |height| {
            let finality = context.sources.reader.finality(height).map_err(stored::refusal)?;
            finality.header(height).cloned().ok_or_else(|| stored::at_odds(height))
        };
        let missing = |detail| context.refusal(Cause::NotFound, detail);
        let anchor = Some(header_at(anchor)?).filter(|own| own.hash() == hash);
        let anchor = anchor
            .ok_or_else(|| missing("this validator's chain has another block at the anchor's height"))?;
        let ancestry = anchor.ancestry_of(height, header_at)?;
        ancestry.ok_or_else(|| missing("no header commits to the blocks before the upgrade to version 3"))
    };
    Ok(AncestryReply { ancestry: encode(&turn.read(Source::Disk, read).await?).into() })
}

pub async fn handoffs(
    context: &Arc<Context>,
    caller: &Caller,
    request: HandoffsRequest,
) -> Result<HandoffsReply, Refusal> {
    let turn = context.turn(caller, Quota::Handoffs, 1).await?;
    // In this order, the handoffs reach as far as the height.
    let (height, kept) = (context.view.height(), context.view.handoffs());
    let memory = &context.sources.memory;
    let kept = if request.remembered { Arc::new(memory.handoffs()) } else { kept };
    let kept =
        memory.checkpoint().filter(|_| request.pinned).map_or(kept, |its| its.handoffs().clone().into());
    let proofs = memory.rollback_proofs();
    let no_proof = || context.refusal(Cause::NotFound, "this validator can prove fewer rollbacks");
    let proof =
        request.rollback.map(|number| proofs.get(number as usize).ok_or_else(no_proof)).transpose()?;
    let kept = proof.map_or(kept, |its| its.epochs.handoffs().clone().into());
    let count = |context: &Context| Ok(context.sources.reader.ledger().read().accounts());
    let accounts = match request.remembered {
        true => turn.read(Source::Ledger, count).await?.max(memory.accounts()),
        false => 0,
    };
    let finality = match request.header.map(Height) {
        Some(height) => super::accounts::finality(context, height).await?,
        None => Bytes::new(),
    };
    let page =
        kept.after(EpochNumber(request.known_epoch)).chunks(REPLY_HANDOFFS_MAX).next().unwrap_or_default();
    let recovery = page.iter().rfind(|handoff| handoff.recovery().is_some());
    let approved = recovery.and_then(|handoff| memory.decision(handoff.certificate.statement.slot.round));
    let approved = proof.map(|its| its.decision.clone()).or(approved);
    let (decision, approvals) =
        approved.map(|its| (encode(&its.motion), encode(&its.approvals))).unwrap_or_default();
    let orders = request.orders_from.map(|first| memory.orders(first as usize)).unwrap_or_default();
    let bytes = borsh::object_length(page).expect("counting cannot fail")
        + orders.iter().map(Vec::len).sum::<usize>()
        + decision.len()
        + approvals.len()
        + finality.len();
    let held = caller.reserve_reply(bytes).await;
    let _held =
        held.ok_or_else(|| context.refusal(Cause::Busy, "this connection has no room for the handoffs"))?;
    let handoffs = page.iter().map(|handoff| encode(handoff).into()).collect();
    Ok(HandoffsReply {
        handoffs,
        epoch: kept.epoch().0,
        height: height.0,
        decision: decision.into(),
        approvals: approvals.into(),
        finality,
        accounts,
        orders: orders.into_iter().map(Into::into).collect(),
        rollbacks: proofs.len() as u32,
    })
}

/// An answer that a later block could change is given only from a fresh state.
pub async fn height_at(
    context: &Arc<Context>,
    caller: &Caller,
    request: HeightAtRequest,
) -> Result<HeightAtReply, Refusal> {
    let turn = context.turn(caller, Quota::Blocks, BLOCK_TURNS).await?;
    let time = Timestamp(request.time_us);
    let mut reply = turn.read(Source::Disk, move |context| last_before(context, time, Height(0))).await?;
    if !reply.closed {
        let fresh = context.fresh_height().await?;
        reply = turn.read(Source::Disk, move |context| last_before(context, time, fresh)).await?;
    }
    if request.close && !reply.closed {
        closing::ask_for_block(context, time);
    }
    context.catch_up(Height(reply.height)).await?;
    Ok(reply)
}

fn last_before(context: &Context, time: Timestamp, needed: Height) -> Result<HeightAtReply, Refusal> {
    let history = context.sources.reader.history();
    let tip = history.tip();
    if tip.height < needed {
        return Err(behind(tip.height));
    }
    if tip.time < time {
        return Ok(HeightAtReply { height: tip.height.0, closed: false });
    }
    if time <= context.sources.genesis.time {
        return Ok(HeightAtReply { height: 0, closed: true });
    }
    let first = history.height_at(time).map_err(stored::refusal)?;
    Ok(HeightAtReply { height: first.0.saturating_sub(1), closed: true })
}
