//! What faulty validators say. A [`Liar`] stands between a true engine and its links, and has no sockets, clock
//! or randomness of its own, so the simulator and the drill's processes tell the same lies.

mod dice;
mod kind;
mod liar;
mod lies;
mod pen;
mod repack;

pub use dice::Dice;
pub use kind::Kind;
pub use liar::Liar;
pub use lies::Habit;
pub use pen::{Cast, Envelope};
pub use repack::redisperse;
