//! Whole networks of production engines, modules, ledgers and stores on a virtual clock, network and disk.
//! One seed gives one run.

mod agenda;
mod check;
mod cluster;
mod gullible;
mod hardware;
pub mod liars;
mod map;
mod network;
mod night;
pub mod suite;
mod trace;

pub use check::{Books, Chain, Funds, PEER_MESSAGES_BYTES_MAX, Violation, Witness};
pub use cluster::*;
pub use hardware::{Costs, Hardware};
pub use map::Map;
use network::Network;
pub use network::{Effect, Rule, RuleId, Topic, Weather};
pub use night::Night;
pub use switchyard_lies::{Dice, Habit, Kind};
pub use trace::{Detail, Trace};
