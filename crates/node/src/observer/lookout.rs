//! Learns how far the chain reaches, since a source that holds commits back looks just like an idle network.

use std::time::Duration;

use switchyard_engine::Halt;
use switchyard_replica::Memory;
use switchyard_types::{EpochChain, Handoff, Precedence, Tip};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use super::{Observer, Reached};

/// Each look costs every validator one signature, however many observers follow this one.
pub(super) const LOOK_INTERVAL: Duration = Duration::from_millis(500);

/// Ends only once a recovery has given up the observer's chain.
pub(super) async fn run(
    Observer { client, progress, .. }: &Observer,
    reached: &watch::Sender<Reached>,
    memory: &Memory,
) -> Halt {
    let mut looks = interval(LOOK_INTERVAL);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        looks.tick().await;
        let latest = client.latest_header().await;
        let (own, known) = (reached.borrow(), client.epochs());
        let is_canonical = match own.epochs.precedence(&known, memory.decision_for(known.handoffs()).as_ref())
        {
            Precedence::Theirs => true,
            Precedence::Open => latest.is_ok(),
            Precedence::Own => false,
        };
        progress.note_latest(match own.has_parted_from(&known) {
            true if is_canonical => return own.halt_for(&known),
            true => Err("its sources are on another chain".into()),
            false => latest.map(|header| header.height).map_err(|error| error.to_string()),
        });
    }
}

impl Reached {
    /// Why to stop, now that a recovery of the `canonical` chain has given up this one's newest proposal.
    pub(super) fn halt_for(&self, canonical: &EpochChain) -> Halt {
        let (height, block) = (self.tip.header.height, self.tip.header.hash());
        match self.epochs.last_kept_by(canonical, height, Some(block)) {
            Some(_) => Halt::Stranded { height },
            None => Halt::Overshot { height },
        }
    }

    fn has_parted_from(&self, other: &EpochChain) -> bool {
        let (own, Tip { header, anchor }) = (self.epochs.current(), &self.tip);
        // Proposals that made no block show only in the sequence.
        let is_passed = |end: &Handoff| {
            end.header.epoch == own.epoch && end.certificate.statement.slot.sequence <= anchor.sequence
        };
        self.epochs.last_kept_by(other, header.height, Some(header.hash())).is_some()
            || other.handoffs().recoveries().any(is_passed)
    }
}
