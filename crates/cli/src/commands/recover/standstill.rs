//! Gets the newest block off a disk that stands still, before a decision is drafted.
//!
//! Such a validator knows later keys than the decision goes back to, so it may lose its links once its peers have their old
//! keys, or the decision. New machines, which otherwise wait for the decision, must copy from it before that.

use std::time::Duration;

use futures_util::future::join_all;
use switchyard_client::Client;
use switchyard_harness::survey::{View, survey};
use switchyard_types::*;
use tokio::time::{Instant, sleep};

use super::findings::list;
use super::{Asking, DELIVERY_INTERVAL};
use crate::failure::Failure;

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// Shows the `draft` to the validators that lack `height`, if only a standstill holds that, and waits until they have it.
/// False if there was no need.
pub async fn copy_from(
    client: &Client,
    asking: &Asking,
    draft: Decision,
    height: Height,
) -> Result<bool, Failure> {
    let (hasty, deadline) = (client.with_timeout(DELIVERY_INTERVAL), Instant::now() + asking.net.timeout);
    let named: Vec<_> = draft.starts.iter().map(|(validator, _)| *validator).collect();
    let draft = Approved { motion: draft, approvals: Vec::new() };
    let mut has_begun = false;
    loop {
        let mut views: Vec<_> = survey(client, ANSWER_WAIT_MAX).await.into_iter().flatten().collect();
        views.retain(|view| named.contains(&view.validator));
        let has_source = views.iter().any(|view| view.engine.stands_still && view.engine.height >= height);
        let movers = views.into_iter().filter(|view| !view.engine.stands_still);
        let (holders, laggards): (Vec<View>, _) = movers.partition(|view| view.engine.height >= height);
        let laggards: Vec<_> = laggards.iter().map(|view| view.validator).collect();
        // Once one has the block, the rest can still get it from that one.
        let may_go_on = !holders.is_empty() && (!has_begun || Instant::now() > deadline);
        if !has_source || laggards.is_empty() || may_go_on {
            return Ok(has_begun);
        }
        if Instant::now() > deadline {
            let message = format!(
                "only a validator in a standstill holds block {height}, and these have yet to copy it: {}. Leave each \
                 running with its newest key, and propose again",
                list(&laggards)
            );
            return Err(Failure::not_now("not_enough_validators", message).with("behind", laggards));
        }
        has_begun = true;
        join_all(laggards.iter().map(|laggard| hasty.recover(*laggard, &draft))).await;
        sleep(DELIVERY_INTERVAL).await;
    }
}
