//! Keeps the index of accounts up with the history.

use std::sync::Arc;

use tokio::time::sleep;

use super::turns::Source;
use crate::context::Context;
use crate::limits::{INDEX_FAILURE_PAUSE, INDEX_INTERVAL, INDEX_STEP_TRANSFERS, INDEX_UNREADY_PAUSE};

pub async fn keep_index(context: Arc<Context>) {
    let step = |context: &Context| {
        let result = context.sources.reader.activity().step(INDEX_STEP_TRANSFERS);
        Ok(result.inspect_err(|error| tracing::warn!(%error, "the index of accounts falls behind")).is_ok())
    };
    loop {
        if !(context.sources.health)().problems.is_empty() {
            sleep(INDEX_UNREADY_PAUSE).await;
        }
        let stepped = context.read(Source::Disk, step).await == Ok(true);
        sleep(if stepped { INDEX_INTERVAL } else { INDEX_FAILURE_PAUSE }).await;
    }
}
