//! Whether a stream may go on where its client says that an earlier one ended. After a recovery, that height may
//! be one of a chain that was given up.

use std::sync::Arc;
use std::time::Duration;

use switchyard_api::{Cause, Refusal, Span};
use switchyard_types::{Header, Height};
use tokio::time::timeout;

use super::turns::Source;
use crate::context::Context;
use crate::stored;

/// A recovery may come while a stream waits for its first block.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Waits for the first block of `span`, unless the client may have read one that was given up. No later block
/// needs a check, since a running validator's chain never goes back.
pub async fn await_first_block(context: &Arc<Context>, span: &Span) -> Result<(), Refusal> {
    let from = Height(span.from_height);
    if from <= Height(1) || span.last_block.is_empty() && span.until_height.is_some() {
        return Ok(());
    }
    loop {
        let (has_come, handoffs) = (context.view.height() >= from, context.view.handoffs());
        if let Some(recovery) = handoffs.recoveries().next().filter(|first| first.header.height <= from)
            && (span.last_block.is_empty() || !is_canonical(context, from, &span.last_block).await?)
        {
            let height = recovery.header.height;
            let detail = format!(
                "there has been a recovery, the first at block {height}, and last_block does not show that your blocks \
                 stand: go back to the newest whose hash is that of this chain, and undo what you took from the rest"
            );
            return Err(Refusal::new(Cause::GivenUp, height.0, detail));
        }
        if has_come {
            return Ok(());
        }
        timeout(RECHECK_INTERVAL, context.view.reached(from)).await.ok();
    }
}

/// Whether `hash` is that of block `from`, or of the one before.
async fn is_canonical(context: &Arc<Context>, from: Height, hash: &[u8]) -> Result<bool, Refusal> {
    let read = |height| {
        context.read(Source::Disk, move |context| {
            context.sources.reader.history().header(height).map_err(stored::refusal)
        })
    };
    let matches = |header: Header| {
        header.height.next() >= from && header.hash().0 == hash
            || header.height == from && header.parent.0 == hash
    };
    if matches(read(from.min(context.view.height())).await?) {
        return Ok(true);
    }
    Ok(matches(read(from.min(context.fresh_height().await?)).await?))
}
