//! This validator as a witness.

use switchyard_api::{Refusal, Witness};

use crate::context::Context;

/// Signing counts as one read, on top of the call whose answer is signed.
pub async fn witness(context: &Context) -> Result<Witness<'_>, Refusal> {
    drop(context.turns.reads.turn(context, 1).await?);
    let handoffs = context.view.handoffs();
    Ok(Witness {
        network: &context.network,
        validator: context.config.me.0,
        epoch: handoffs.epoch().0,
        generation: handoffs.generation(&context.network).0,
        key: &context.sources.key,
    })
}
