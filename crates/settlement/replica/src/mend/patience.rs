//! How long a peer is given to answer. It follows the uplink, and the liars alone can move it neither way.

use std::time::Duration;

use switchyard_types::{Committee, ValidatorId, ValidatorSet};

const PATIENCE_MIN: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 4;

#[derive(Default)]
pub(super) struct Patience {
    doublings: u32,
    /// Since it last changed: those whose last answer did not come in time, and those that needed far less.
    late: ValidatorSet,
    prompt: ValidatorSet,
}

impl Patience {
    pub fn span(&self) -> Duration {
        PATIENCE_MIN * (1 << self.doublings)
    }

    /// What a slow uplink has added.
    pub fn excess(&self) -> Duration {
        self.span() - PATIENCE_MIN
    }

    pub fn note_silence(&mut self, peer: ValidatorId, committee: Committee) {
        self.late.insert(peer);
        if self.late.len() + committee.liars_max() >= committee.size() - 1 {
            *self = Self { doublings: DOUBLINGS_MAX.min(self.doublings + 1), ..Self::default() };
        }
    }

    pub fn note_answer(&mut self, peer: ValidatorId, wait: Duration, committee: Committee) {
        self.late.remove(peer);
        if wait < self.span() / 4 && self.prompt.insert(peer) && self.prompt.len() > committee.liars_max() {
            *self = Self { doublings: self.doublings.saturating_sub(1), ..Self::default() };
        }
    }
}
