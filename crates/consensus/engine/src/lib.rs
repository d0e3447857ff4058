//! The protocol-agnostic core, as a state machine without I/O, threads or a clock.
//!
//! [`Engine`] pairs the epoch's module with the parts below, each of which owns its state and its term of
//! the buffer cap. The files under `flow/` connect them.

pub mod budget;
mod chain;
mod clock_wait;
mod coder;
mod engine;
mod flow;
mod intervals;
mod io;
mod mempool;
mod peers;
mod routing;
mod stagger;
mod status;
mod sync;
mod tuning;
mod uplink;
mod voting;
mod waste;
pub mod wire;

pub use clock_wait::{ClockNeeds, ClockWait};
pub use coder::{CodeJob, Coded};
pub use engine::Engine;
pub use flow::high_water_of;
pub use io::*;
pub use status::*;
pub use switchyard_protocol::Recipient;
pub use sync::REPLAY_BLOCKS_MAX;
pub use tuning::{DRAIN_MAX, INTERVAL_FLOOR};
pub use waste::ByCause;

/// Has a fixed seed, so that a simulated run repeats. Every one is bounded in size.
type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
type Set<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

const fn ms(milliseconds: u64) -> std::time::Duration {
    std::time::Duration::from_millis(milliseconds)
}
