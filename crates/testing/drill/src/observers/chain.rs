//! The chain: followed at one validator after another while it grows, and fetched from each at the end.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use switchyard_api::{Cause, Refusal, Span};
use switchyard_types::{Block, Height, ValidatorId};
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::record::{Event, History, Sighting};
use crate::scene::{Scene, plain_hash};

/// A validator that sends no block for this long is left for the next.
const FOLLOW_PATIENCE: Duration = Duration::from_millis(500);
const FOLLOW_PAUSE: Duration = Duration::from_millis(5);
const HISTORY_PATIENCE: Duration = Duration::from_secs(20);
/// A validator has a minute in all to fetch blocks that it has skipped, or cannot read.
const MENDING_WAIT: Duration = Duration::from_millis(500);
const MENDING_WAITS_MAX: u32 = 120;
/// Each validator keeps certificates with signers of its own, too many to check them all.
const HISTORY_FINALITY_STRIDE: u64 = 16;

/// Runs until it is dropped.
pub async fn follow(scene: Arc<Scene>) {
    for validator in scene.honest.iter().rev().cycle() {
        follow_at(&scene, *validator).await.ok();
        sleep(FOLLOW_PAUSE).await;
    }
}

async fn follow_at(scene: &Scene, validator: ValidatorId) -> anyhow::Result<()> {
    let mut tip = scene.tip.lock().clone();
    // After a recovery, validators serve only a follower that names its last block.
    let span = Span {
        from_height: tip.height.next().0,
        last_block: tip.hash().0.to_vec().into(),
        ..Span::default()
    };
    let mut replies = timeout(FOLLOW_PATIENCE, scene.api(validator).follow_blocks(span)).await??.into_inner();
    while let Some(reply) = timeout(FOLLOW_PATIENCE, replies.message()).await?? {
        let (at, block): (_, Block) = (scene.recorder.now(), borsh::from_slice(&reply.block)?);
        scene.take_finality(&reply.finality)?;
        let mut shared = scene.tip.lock();
        anyhow::ensure!(*shared == tip, "a recovery has set the follower back");
        (*shared, tip) = (block.header.clone(), block.header.clone());
        scene.recorder.note(Event::Block(Sighting { at, block }));
    }
    Ok(())
}

pub async fn fetch_history(scene: Arc<Scene>, validator: ValidatorId, from: Height, until: Height) {
    let mut history = History { validator, from, blocks: Vec::new(), pruned: 0, waits: 0, failure: None };
    while let Err(error) = fetch_rest(&scene, &mut history, until).await {
        let next = next_height(&history);
        let refusal = error.downcast_ref::<Status>().and_then(Refusal::from_status);
        match refusal.map(|refusal| (refusal.cause(), refusal.height)) {
            Some((Cause::Pruned, oldest)) if scene.pruning && oldest > next => {
                history.pruned += oldest.min(until.0 + 1) - next;
            }
            Some((Cause::Pruned | Cause::Busy, _)) if history.waits < MENDING_WAITS_MAX => {
                history.waits += 1;
                sleep(MENDING_WAIT).await;
            }
            _ => {
                history.failure = Some(format!("at block {next}: {error:#}"));
                break;
            }
        }
    }
    scene.recorder.note(Event::History(history));
}

fn next_height(history: &History) -> u64 {
    history.from.0 + history.blocks.len() as u64 + history.pruned
}

async fn fetch_rest(scene: &Scene, history: &mut History, until: Height) -> anyhow::Result<()> {
    let span = Span { from_height: next_height(history), until_height: Some(until.0), ..Span::default() };
    let mut api = scene.api(history.validator);
    let mut replies = timeout(HISTORY_PATIENCE, api.follow_blocks(span)).await??.into_inner();
    while let Some(reply) = timeout(HISTORY_PATIENCE, replies.message()).await?? {
        if (reply.height + u64::from(history.validator.0)).is_multiple_of(HISTORY_FINALITY_STRIDE) {
            scene.take_finality(&reply.finality).context("a finality cannot be decoded")?;
        }
        history.blocks.push((Height(reply.height), plain_hash(&reply.block)));
    }
    Ok(())
}
