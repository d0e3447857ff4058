//! Fetches the members' decision for the newest recovery. The gateway shows it, as a validator's does, to clients for
//! which that recovery has gone back to keys that they know as replaced.

use std::convert::Infallible;

use switchyard_api::HandoffsRequest;
use switchyard_client::decision_in;
use switchyard_replica::Memory;
use switchyard_types::*;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::lookout::LOOK_INTERVAL;
use super::{Observer, Reached, SOURCE_WAIT_MAX};

/// Nobody has the decisions of earlier releases, so after a whole round in vain it waits this many times as long.
const SLOWING: u32 = 20;

pub(super) async fn run(
    observer: &Observer,
    reached: &watch::Sender<Reached>,
    memory: &Memory,
) -> Infallible {
    let mut misses = 0;
    loop {
        // Only its decision may prove that a recovery which this observer lacks has given up its chain.
        let (own, known) = (reached.borrow().epochs.clone(), observer.client.epochs());
        let epochs = if own.has_missed_a_recovery_of(&known) { known } else { own };
        let newest = epochs.handoffs().recoveries().next_back();
        if let Some(recovery) = newest.filter(|_| memory.decision_for(epochs.handoffs()).is_none()) {
            let sources = observer.sources();
            let source = sources[misses % sources.len()];
            match ask(observer, source, recovery.header.epoch).await {
                Some(approved) if memory.note_decision_of(&epochs, &approved) => {}
                _ => misses += 1,
            }
        } else {
            misses = 0;
        }
        sleep(LOOK_INTERVAL * if misses > observer.sources().len() { SLOWING } else { 1 }).await;
    }
}

async fn ask(observer: &Observer, source: ValidatorId, epoch: EpochNumber) -> Option<Approved<Decision>> {
    let request = HandoffsRequest { known_epoch: epoch.0, ..Default::default() };
    let reply = timeout(SOURCE_WAIT_MAX, observer.client.api(source).ok()?.get_handoffs(request)).await;
    decision_in(&reply.ok()?.ok()?.into_inner())
}
