//! The receipt of the line at one place.

use std::sync::Arc;

use switchyard_api::{Cause, LineReply, LineRequest, Refusal, line_reply};
use switchyard_types::{EpochNumber, Height};

use super::quotas::Quota;
use crate::context::Context;
use crate::room::Caller;
use crate::stored::NO_ROOM_FOR_RECEIPT;

/// It may load a block, so it counts as this many reads.
const LINE_TURNS: usize = 4;

pub async fn line_receipt(
    context: &Arc<Context>,
    caller: &Caller,
    request: LineRequest,
) -> Result<LineReply, Refusal> {
    let (turn, height) = (context.turn(caller, Quota::Receipts, LINE_TURNS).await?, Height(request.height));
    if height == Height(0) {
        return Err(no_line(request));
    }
    context.require(height)?;
    let block = turn.block(height, true, &[]).await?;
    let proof = block.prove(block.position_of(request.index).ok_or_else(|| no_line(request))?);
    drop(block);
    let receipt = proof.receipt(&context.view, caller, EpochNumber(u64::MAX)).await;
    let receipt = receipt.ok_or_else(|| context.refusal(Cause::Busy, NO_ROOM_FOR_RECEIPT))?.receipt;
    Ok(LineReply { proof: Some(line_reply::Proof::Receipt(receipt)) })
}

pub fn no_line(LineRequest { height, index }: LineRequest) -> Refusal {
    Refusal::new(Cause::NotFound, height, format!("block {height} has no line {index} for this client"))
}
