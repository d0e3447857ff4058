//! Lies that are told in frames: a file for each.

mod boast;
mod censor;
mod equivocate;
mod flood_bytes;
mod flood_future;
mod flood_hashes;
mod forge;
mod mislead;
mod mute;
mod shy;
mod silent;
mod slow;
mod usurp;
mod withhold;

use std::time::Duration;

pub use boast::Boast;
pub use censor::Censor;
pub use equivocate::Equivocate;
pub use flood_bytes::FloodBytes;
pub use flood_future::FloodFuture;
pub use flood_hashes::FloodHashes;
pub use forge::Forge;
pub use mislead::Mislead;
pub use mute::Mute;
pub use shy::Shy;
pub use silent::Silent;
pub use slow::Slow;
use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;
pub use usurp::Usurp;
pub use withhold::Withhold;

use crate::pen::Pen;

/// The least time between two calls of [`Lie::tick`], which bounds every flood.
pub const TICK: Duration = Duration::from_millis(20);

/// By default each method tells the truth.
pub trait Lie: Send {
    /// What the liar's own engine gets of a peer's message.
    fn hear(&mut self, _pen: &mut Pen, _from: ValidatorId, message: Message) -> Option<Message> {
        Some(message)
    }

    /// Sends something in place of the engine's message.
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], message: Message) {
        pen.send(to, &message);
    }

    fn tick(&mut self, _pen: &mut Pen) {}
}

pub struct Truth;

impl Lie for Truth {}
