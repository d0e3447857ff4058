//! What a validator expects of its relay group for one author's shards: who passes them on, and how long to wait for them.
//!
//! Shards that are sent in place of late ones are wasted, and on a full uplink they make others late. So the wait grows with each
//! wasted shard and shrinks with each payload. It settles where a fixed part of the bytes is wasted, however long the queues are.
//! Shards that are really lost cause no waste, and are soon made up for.

use std::time::Duration;

use switchyard_types::{ValidatorId, ValidatorSet};

use crate::tuning::{RESERVE_PATIENCE_IDLE, RESERVE_PATIENCE_MAX, RESERVE_PATIENCE_MIN};
use crate::wire::Shape;

/// Of a payload's shards.
const WASTED_SHARE: f64 = 0.1;
/// The wait grows by this part if as many shards are wasted as are needed. Waste shows only several payloads later, so more would swing.
const GAIN: f64 = 0.4;
const SPREAD_KEPT: f64 = 0.97;
/// A relay counts as active for at least so many payloads, since its dispersers may fail it in a few.
const ACTIVE_PAYLOADS: usize = 4;

pub struct Neighbours {
    patience: Duration,
    /// About the longest that the group has lately taken from a payload's first shard to its last.
    spread: Duration,
    /// How long frames wait on this validator's own uplink.
    pub queueing: Duration,
    pub blamed: ValidatorSet,
    /// Who has passed on a shard in this run of payloads, and in it or the one before.
    heard: [ValidatorSet; 2],
    payloads: usize,
}

impl Default for Neighbours {
    fn default() -> Self {
        Self {
            patience: RESERVE_PATIENCE_MIN,
            spread: Duration::ZERO,
            queueing: Duration::ZERO,
            blamed: ValidatorSet::default(),
            heard: Default::default(),
            payloads: 0,
        }
    }
}

impl Neighbours {
    pub fn hear(&mut self, relay: ValidatorId) {
        if !self.blamed.contains(relay) {
            self.heard.iter_mut().for_each(|heard| _ = heard.insert(relay));
        }
    }

    /// An uplink with room may as well be used.
    pub fn reserve_patience(&self) -> Duration {
        self.patience.min(RESERVE_PATIENCE_IDLE + self.queueing * 2)
    }

    /// Waste does not lengthen it beyond the relays' own wait, since liars can send their reserves for nothing.
    pub fn reserve_time(&self) -> Duration {
        self.reserve_patience().max(self.spread / 2).min(RESERVE_PATIENCE_MAX)
    }

    /// The relay group has completed a payload, so long after its first shard.
    pub fn note_whole(&mut self, took: Duration) {
        self.spread = self.spread.max(took);
    }

    pub fn active(&self) -> ValidatorSet {
        self.heard[1]
    }

    pub fn note_payload(&mut self) {
        self.patience = self.patience.mul_f64(1.0 - GAIN * WASTED_SHARE).max(RESERVE_PATIENCE_MIN);
        self.spread = self.spread.mul_f64(SPREAD_KEPT);
        self.payloads += 1;
        if self.payloads.is_multiple_of(ACTIVE_PAYLOADS) {
            self.heard = [ValidatorSet::default(), self.heard[0]];
        }
    }

    /// A shard of a small payload costs little, and a group cannot be sent less than one.
    pub fn note_waste(&mut self, shape: &Shape) {
        self.patience =
            self.patience.mul_f64(1.0 + GAIN / shape.needed.max(32) as f64).min(RESERVE_PATIENCE_MAX);
    }
}
