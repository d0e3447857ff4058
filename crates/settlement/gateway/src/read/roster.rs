//! The members' records, with the header that proves them.

use std::sync::Arc;

use switchyard_api::*;
use switchyard_types::*;

use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;

/// Without a nonce it waits for no proof that the chain stands, since a stalled network's validators must be found too.
pub async fn roster(
    context: &Arc<Context>,
    caller: &Caller,
    request: RosterRequest,
) -> Result<RosterReply, Refusal> {
    let turn = &context.turn(caller, Quota::Other, 1).await?;
    let read = |needed| async move {
        let (height, roster) = turn.read(Source::Ledger, move |context| certified(context, needed)).await?;
        Ok((context.latest_block(height).await?, encode(&*roster).into()))
    };
    let ((block, roster), freshness) = match context.nonce_if_any(&request.nonce)? {
        None => (read(Height(0)).await?, Default::default()),
        nonce => context.read_latest(nonce, read).await?,
    };
    Ok(RosterReply { block: Some(LatestBlock { freshness, ..block }), roster })
}

fn certified(context: &Context, needed: Height) -> Result<(Height, Arc<Roster>), Refusal> {
    context.with_ledger(|ledger| {
        let height = needed.max(ledger.certified().height);
        Ok((height, ledger.roster_at(height)?))
    })
}
