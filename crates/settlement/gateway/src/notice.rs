//! Lets a client rely for [`WORD_LIFE`] on this validator's word that there has been no further recovery.
//!
//! The engine is given no decision while such a word lasts. From a decision's arrival on, words promise nothing, and do
//! not last. A client hears one honest sealer of any recovery, so none comes about while all its words last.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_api::WORD_LIFE;
use switchyard_types::{Decision, EpochNumber, Height};
use tokio::time::{Instant, sleep_until};

/// For a client whose clock runs slower than this machine's.
const MARGIN: Duration = Duration::from_millis(250);

/// An epoch, and the height of a chain that is in it.
pub(crate) type Place = (EpochNumber, Height);

pub(crate) struct Notice(Mutex<State>);

struct State {
    promised_at: Instant,
    /// Where each approved decision ends an epoch.
    bases: BTreeSet<Place>,
}

impl Notice {
    /// An earlier process may have given its word just now.
    pub fn new() -> Self {
        Self(Mutex::new(State { promised_at: Instant::now(), bases: BTreeSet::new() }))
    }

    /// Whether a word about the chain up to `place` may last. If so, it is kept.
    pub fn promise(&self, place: Place) -> bool {
        let state = &mut *self.0.lock();
        let may_last = !state.bases.iter().any(|base| may_seal(place, *base));
        if may_last {
            state.promised_at = Instant::now();
        }
        may_last
    }

    /// Returns once a validator at `place` may act on `decision`, which the members have approved.
    pub async fn give(&self, decision: &Decision, place: Place) {
        let base = (decision.epoch, decision.base.height);
        let promised_at = {
            let state = &mut *self.0.lock();
            state.bases.insert(base);
            state.promised_at
        };
        if may_seal(place, base) {
            sleep_until(promised_at + WORD_LIFE + MARGIN).await;
        }
    }
}

/// A decision whose base is the last block of its epoch ends the next epoch too.
fn may_seal((epoch, height): Place, (base_epoch, base_height): Place) -> bool {
    (epoch <= base_epoch && height <= base_height) || (epoch == base_epoch.next() && height == base_height)
}
