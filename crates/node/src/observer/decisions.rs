//! Fetches the members' decision for the newest recovery. The gateway shows it, as a validator's does, to clients for
//! which that recovery has gone back to keys that they know as replaced.

use std::convert::Infallible;

use switchyard_api::HandoffsRequest;
use switchyard_client::decision_in;
use switchyard_replica::Memory;
use switchyard_types::{Approved, Decision, EpochNumber, Precedence, ValidatorId};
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
    let (mut asked, mut recovery) = (0, None);
    loop {
        // Only its decision may prove that a recovery which this observer lacks has given up its chain.
        let (own, known) = (reached.borrow().epochs.clone(), observer.client.epochs());
        let is_lacked = own.has_missed_a_recovery_of(&known);
        let epochs = if is_lacked { &known } else { &own };
        if std::mem::replace(&mut recovery, epochs.newest_recovery()) != recovery {
            asked = 0;
        }
        // A copy may lack the approvals by later keys, so every source is heard, and one that proves too little is left.
        let suffices =
            |copy: &Approved<Decision>| !is_lacked || own.precedence(&known, Some(copy)) != Precedence::Own;
        let sources = observer.sources();
        let is_done = asked >= sources.len()
            && memory.decision_for(epochs.handoffs()).is_some_and(|its| suffices(&its));
        if let Some(newest) = epochs.handoffs().recoveries().next_back().filter(|_| !is_done) {
            let copy = ask(observer, sources[asked % sources.len()], newest.header.epoch).await;
            if let Some(copy) = copy.filter(suffices) {
                memory.note_decision_of(epochs, &copy);
            }
            asked += 1;
        }
        sleep(LOOK_INTERVAL * if asked > sources.len() && !is_done { SLOWING } else { 1 }).await;
    }
}

async fn ask(observer: &Observer, source: ValidatorId, epoch: EpochNumber) -> Option<Approved<Decision>> {
    let request = HandoffsRequest { known_epoch: epoch.0, ..Default::default() };
    let reply = timeout(SOURCE_WAIT_MAX, observer.client.api(source).ok()?.get_handoffs(request)).await;
    decision_in(&reply.ok()?.ok()?.into_inner())
}
