//! Gets the newest block off a disk that stands still, before a decision is drafted.
//!
//! Such a validator knows later keys than the decision goes back to, so it may lose its links once its peers have their old
//! keys, or the decision. New machines, which otherwise wait for the decision, must copy from it before that.

use std::time::Duration;

use futures_util::future::join_all;
use switchyard_client::Client;
use switchyard_node::survey::{View, survey};
use switchyard_types::Approved;
use switchyard_user_io::Failure;
use switchyard_user_io::values::list;
use tokio::time::{Instant, sleep};

use super::findings::Findings;
use super::{DELIVERY_INTERVAL, Inquiry};

const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

/// Shows a draft to the validators that lack the certified block, if only a standstill holds that, and waits until they have
/// it. False if there was no need.
pub async fn copy_from(client: &Client, inquiry: &Inquiry, findings: &Findings) -> Result<bool, Failure> {
    let (draft, height) = (findings.draft(true, 0), findings.certified.height);
    let (hasty, deadline) = (client.with_timeout(DELIVERY_INTERVAL), Instant::now() + inquiry.timeout);
    let named = draft.named();
    let draft = Approved { motion: draft, approvals: Vec::new() };
    let mut has_begun = false;
    loop {
        let mut views: Vec<_> = survey(client, ANSWER_WAIT_MAX).await.into_iter().flatten().collect();
        views.retain(|view| named.contains(&view.validator));
        let (mut sources, movers): (Vec<View>, _) =
            views.into_iter().partition(|view| view.engine.stands_still);
        sources.retain(|view| view.engine.height >= height);
        let (holders, laggards): (Vec<View>, _) =
            movers.into_iter().partition(|view| view.engine.height >= height);
        // Once one has the block, the rest can still get it from that one.
        let may_go_on = !holders.is_empty() && (!has_begun || Instant::now() > deadline);
        if sources.is_empty() || laggards.is_empty() || may_go_on {
            return Ok(has_begun);
        }
        if Instant::now() > deadline {
            return Err(not_copied(findings, &sources, &laggards));
        }
        has_begun = true;
        join_all(laggards.iter().map(|laggard| hasty.recover(laggard.validator, &draft))).await;
        sleep(DELIVERY_INTERVAL).await;
    }
}

/// Says what keeps the `laggards` from the `sources`, whose links take the keys of the last epoch in their logs.
fn not_copied(findings: &Findings, sources: &[View], laggards: &[View]) -> Failure {
    let numbers = |views: &[View]| views.iter().map(|view| view.validator).collect::<Vec<_>>();
    let (height, newest, behind) = (findings.certified.height, &findings.linked, numbers(laggards));
    let hears_a_source = |view: &View| {
        sources.iter().any(|source| {
            view.engine.peers.iter().any(|peer| peer.live && peer.validator == source.validator)
        })
    };
    let has_other_key =
        |view: &&View| view.engine.key.is_some_and(|key| key != newest.keys[view.validator.index()]);
    let mut other_key: Vec<_> =
        sources.iter().chain(laggards).filter(has_other_key).map(|view| view.validator).collect();
    other_key.sort();
    let mut cut_off = behind.clone();
    cut_off.retain(|laggard| !other_key.contains(laggard));
    let mut message = format!(
        "only a validator in a standstill holds block {height}, and these have yet to copy it: {}",
        list(&behind)
    );
    if laggards.iter().any(hears_a_source) {
        message += ". Leave each running as it is, and propose again. If replaced keys have certified that block, \
                    they copy it only once they are started with --trust-backups";
        return Failure::not_now("not_enough_validators", message).with("behind", behind);
    }
    if !other_key.is_empty() {
        message += &format!(
            "\nThese run with a key that its log does not end with, as when a backup is older than their keys: {}. Start \
             each with the validator key that it had in epoch {}, and replace that again afterwards",
            list(&other_key),
            newest.epoch
        );
    }
    // A source with another key has no link to mend.
    if numbers(sources).iter().all(|source| other_key.contains(source)) {
        cut_off.clear();
    }
    if !cut_off.is_empty() {
        message += &format!(
            "\nThese have no link to it: {}. Mend their links to validator {}",
            list(&cut_off),
            list(&numbers(sources))
        );
    }
    let failure = Failure::not_now("not_enough_validators", message).with("behind", behind);
    failure.with("other_key", other_key).with("cut_off", cut_off).with("height", height)
}
