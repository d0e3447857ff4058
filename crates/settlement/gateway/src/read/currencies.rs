//! The currencies, with their proof.

use std::sync::Arc;

use switchyard_api::*;
use switchyard_types::{CurrenciesProof, Height, encode};

use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;

pub async fn currencies(
    context: &Arc<Context>,
    caller: &Caller,
    request: CurrenciesRequest,
) -> Result<CurrenciesReply, Refusal> {
    let turn = &context.turn(caller, Quota::Other, 1).await?;
    let read = |needed| async move {
        let (height, proof) = turn.read(Source::Ledger, move |context| prove(context, needed)).await?;
        Ok((context.latest_block(height).await?, encode(&proof).into()))
    };
    let ((block, proof), freshness) =
        context.read_latest(context.nonce_if_any(&request.nonce)?, read).await?;
    Ok(CurrenciesReply { block: Some(LatestBlock { freshness, ..block }), proof })
}

fn prove(context: &Context, needed: Height) -> Result<(Height, CurrenciesProof), Refusal> {
    context.with_ledger(|ledger| {
        let height = needed.max(ledger.certified().height);
        Ok((height, ledger.currencies(height)?))
    })
}
