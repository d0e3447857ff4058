//! What a validator expects of its circle for one author's pieces: who passes them on, and how long to wait for them.
//!
//! Pieces that are sent in place of late ones are wasted, and on a full line they make others late. So the wait grows with each
//! wasted piece and shrinks with each parcel. It settles where a fixed part of the bytes is wasted, however long the queues are.
//! Pieces that are really lost cause no waste, and are soon made up for.

use std::time::Duration;

use switchyard_types::{ValidatorId, ValidatorSet};

use crate::tuning::{RESERVE_PATIENCE_IDLE, RESERVE_PATIENCE_MAX, RESERVE_PATIENCE_MIN};
use crate::wire::Shape;

/// Of a parcel's pieces.
const WASTED_SHARE: f64 = 0.1;
/// The wait grows by this part if as many pieces are wasted as are needed. Waste shows only several parcels later, so more would swing.
const GAIN: f64 = 0.4;
const SPREAD_KEPT: f64 = 0.97;
/// A relay counts as active for at least so many parcels, since its dealers may fail it in a few.
const ACTIVE_PARCELS: usize = 4;

pub struct Neighbours {
    patience: Duration,
    /// About the longest that the circle has lately taken from a parcel's first piece to its last.
    spread: Duration,
    /// How long frames wait on this validator's own line.
    pub queueing: Duration,
    pub blamed: ValidatorSet,
    /// Who has passed on a piece in this run of parcels, and in it or the one before.
    heard: [ValidatorSet; 2],
    parcels: usize,
}

impl Default for Neighbours {
    fn default() -> Self {
        Self {
            patience: RESERVE_PATIENCE_MIN,
            spread: Duration::ZERO,
            queueing: Duration::ZERO,
            blamed: ValidatorSet::default(),
            heard: Default::default(),
            parcels: 0,
        }
    }
}

impl Neighbours {
    pub fn hear(&mut self, relay: ValidatorId) {
        if !self.blamed.contains(relay) {
            self.heard.iter_mut().for_each(|heard| _ = heard.insert(relay));
        }
    }

    /// A line with room may as well be used.
    pub fn reserve_patience(&self) -> Duration {
        self.patience.min(RESERVE_PATIENCE_IDLE + self.queueing * 2)
    }

    /// Waste does not lengthen it beyond the relays' own wait, since liars can send their reserves for nothing.
    pub fn reserve_time(&self) -> Duration {
        self.reserve_patience().max(self.spread / 2).min(RESERVE_PATIENCE_MAX)
    }

    /// The circle has completed a parcel, so long after its first piece.
    pub fn note_whole(&mut self, took: Duration) {
        self.spread = self.spread.max(took);
    }

    pub fn active(&self) -> ValidatorSet {
        self.heard[1]
    }

    pub fn note_parcel(&mut self) {
        self.patience = self.patience.mul_f64(1.0 - GAIN * WASTED_SHARE).max(RESERVE_PATIENCE_MIN);
        self.spread = self.spread.mul_f64(SPREAD_KEPT);
        self.parcels += 1;
        if self.parcels.is_multiple_of(ACTIVE_PARCELS) {
            self.heard = [ValidatorSet::default(), self.heard[0]];
        }
    }

    /// A piece of a small parcel costs little, and a circle cannot be sent less than one.
    pub fn note_waste(&mut self, shape: &Shape) {
        self.patience =
            self.patience.mul_f64(1.0 + GAIN / shape.needed.max(32) as f64).min(RESERVE_PATIENCE_MAX);
    }
}
