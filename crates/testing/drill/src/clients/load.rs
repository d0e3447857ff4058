//! The reference workload, sent open loop through the Rust client.

use std::sync::Arc;
use std::time::Duration;

use switchyard_harness::schedule::{SLICE, Schedule};
use switchyard_types::SubmissionId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::pass_on_panic;
use crate::record::Span;
use crate::scene::Scene;

/// How long before it is due a transfer is signed.
const SIGNING_LEAD: Duration = Duration::from_millis(50);

/// Sends until the load is over, waits for every answer, and returns the time in which it was sending.
pub async fn send(scene: Arc<Scene>) -> Span {
    let (start, start_wall) = (Instant::now() + SIGNING_LEAD, switchyard_client::now() + SIGNING_LEAD);
    let mut outstanding = JoinSet::new();
    for slice in (0..).take_while(|_| scene.is_loading()) {
        sleep_until(start + SLICE * slice - SIGNING_LEAD).await;
        for planned in scene.workload.slice(slice) {
            let scene = scene.clone();
            outstanding.spawn(async move {
                let id = SubmissionId::new(start_wall + planned.due, &rand::random());
                let (submission, due) = (scene.sign(id, planned.transfers), start + planned.due);
                sleep_until(due).await;
                scene.submit_by_client(submission, scene.recorder.time_of(due.into_std())).await;
            });
        }
        while outstanding.try_join_next().map(pass_on_panic).is_some() {}
    }
    let span = scene.recorder.since(scene.recorder.time_of(start.into_std()));
    while outstanding.join_next().await.map(pass_on_panic).is_some() {}
    span
}
