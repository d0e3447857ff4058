//! The members' records or the registry, with the header that proves them.

use std::sync::Arc;

use bytes::Bytes;
use switchyard_api::*;
use switchyard_types::{Digest, Height, Registry, Roster, encode};

use super::quotas::Quota;
use super::turns::Source;
use crate::context::Context;
use crate::room::Caller;

/// Without a nonce it waits for no proof that the chain is canonical, since a stalled network's validators must be found too.
pub async fn roster(
    context: &Arc<Context>,
    caller: &Caller,
    request: RosterRequest,
) -> Result<RosterReply, Refusal> {
    let turn = &context.turn(caller, Quota::Other, 1).await?;
    let (wants_registry, known) = (request.registry, &request.known_pages);
    let read = |needed| async move {
        let (height, roster, registry) =
            turn.read(Source::Ledger, move |context| certified(context, needed)).await?;
        let records = match wants_registry {
            true => RosterReply { pages: pages_beside(&registry, known), ..RosterReply::default() },
            false => RosterReply { roster: encode(&*roster).into(), ..RosterReply::default() },
        };
        Ok((context.latest_block(height).await?, records))
    };
    let ((block, records), freshness) = match context.nonce_if_any(&request.nonce)? {
        None => (read(Height(0)).await?, Default::default()),
        nonce => context.read_latest(nonce, read).await?,
    };
    Ok(RosterReply { block: Some(LatestBlock { freshness, ..block }), ..records })
}

/// Those with the `known` digests are left empty.
fn pages_beside(registry: &Registry, known: &[u8]) -> Vec<Bytes> {
    let page = |(number, digest): (usize, Digest)| match known.as_chunks().0.get(number) {
        Some(its) if *its == digest.0 => Bytes::new(),
        _ => registry.page(number).into(),
    };
    registry.page_digests().into_iter().enumerate().map(page).collect()
}

fn certified(context: &Context, needed: Height) -> Result<(Height, Arc<Roster>, Arc<Registry>), Refusal> {
    context.with_ledger(|ledger| {
        let height = needed.max(ledger.certified().height);
        Ok((height, ledger.roster_at(height)?, ledger.registry_at(height)?))
    })
}
