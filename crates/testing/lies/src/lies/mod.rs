//! Lies that are told in frames: a file for each.

mod bequeath;
mod boast;
mod censor;
mod crumbs;
mod epochs;
mod equivocate;
mod flood_bytes;
mod flood_future;
mod flood_hashes;
mod forge;
mod improviser;
mod junk;
mod late;
mod medley;
mod mislead;
mod mute;
mod nearby;
mod pad;
mod panel;
mod parrot;
mod relay;
mod rivals;
mod shards;
mod shy;
mod silent;
mod slow;
mod snapshots;
mod strangers;
mod turncoat;
mod two_faced;
mod usurp;
mod withhold;

use std::time::Duration;

pub use bequeath::Bequeath;
pub use boast::Boast;
pub use censor::Censor;
pub use crumbs::Crumbs;
pub use epochs::{Rejoining, Rekeying};
pub use equivocate::Equivocate;
pub use flood_bytes::FloodBytes;
pub use flood_future::FloodFuture;
pub use flood_hashes::FloodHashes;
pub use forge::Forge;
pub use improviser::{Deed, Habit, Improviser};
pub use junk::Junk;
pub use late::Late;
pub use medley::{Medley, Scheme};
pub use mislead::Mislead;
pub use mute::Mute;
pub use nearby::Nearby;
pub use pad::Pad;
pub use panel::{Gerrymander, WithholdPrepares};
pub use parrot::Parrot;
pub use relay::{DeadRelay, FickleRelay, ForgingRelay, LateRelay, SelectiveRelay, TricklingRelay};
pub use shards::{Beg, Echo, FalsePlan, Flatten, Misdeal, ShortDeal};
pub use shy::Shy;
pub use silent::Silent;
pub use slow::Slow;
pub use snapshots::{FeignPruning, Unseal};
pub use strangers::Strangers;
use switchyard_engine::Dispersal;
use switchyard_engine::wire::Message;
use switchyard_types::{Time, ValidatorId};
pub use turncoat::Turncoat;
pub use two_faced::TwoFaced;
pub use usurp::Usurp;
pub use withhold::Withhold;

use crate::pen::Pen;

/// The least time between two calls of [`Lie::tick`], which bounds every flood.
pub const TICK: Duration = Duration::from_millis(20);

/// By default each method tells the truth.
pub trait Lie: Send {
    /// Sees each peer's message, even before the lies begin.
    fn watch(&mut self, _pen: &Pen, _from: ValidatorId, _message: &Message) {}

    /// What the liar's own engine gets of a peer's message.
    fn hear(&mut self, _pen: &mut Pen, _from: ValidatorId, message: Message) -> Option<Message> {
        Some(message)
    }

    /// Sends something in place of the engine's message.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        pen.send(to, &message);
    }

    /// True if it has sent something in place of the liar's own payload. If not, [`Self::say`] gets its messages.
    fn disperse(&mut self, _pen: &mut Pen, _dispersal: &Dispersal) -> bool {
        false
    }

    fn tick(&mut self, _pen: &mut Pen) {}
}

/// Spaces out a lie that is told less often than every tick.
#[derive(Default)]
struct Metronome(Time);

impl Metronome {
    fn beats(&mut self, now: Time, gap: Duration) -> bool {
        let is_due = now >= self.0 || now + gap < self.0;
        if is_due {
            self.0 = now + gap;
        }
        is_due
    }
}
