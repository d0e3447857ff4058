//! Authenticated links between validators.
//!
//! A [`Connector`] dials, accepts and authenticates on a thread of its own, so strangers never reach the
//! thread that votes. That thread drives a [`Transport`]:
//!
//! 1. [`Transport::poll`] sleeps until there is work, and hands over frames in fair turns.
//! 2. [`Transport::send`] queues the answers.
//! 3. [`Transport::flush`] sends them. Frames for one peer share packets and system calls.

mod alarm;
mod backlog;
mod bucket;
mod clamp;
mod connector;
mod envelope;
mod fairness;
mod flow;
mod hello;
mod inbox;
mod kernel;
mod link;
mod lobby;
mod lull;
mod notice;
mod outlet;
mod porter;
mod route;
mod send_queue;
mod stalls;
mod stream;
mod tls;
mod transport;
mod twins;
mod udp;
mod wan;

pub use connector::{Connection, Connector, Link, Options};
pub use hello::{LinkError, Refusal};
pub use lobby::Lobby;
pub use mio::Waker;
pub use notice::{Notice, Noticer};
pub use route::Resolver;
pub use transport::{Counters, Event, Transport};
pub use wan::{Wan, WanError};

/// One for the networks of up to 64 validators that the intervals here were chosen for, and one more for each further 64.
fn scale(committee: switchyard_types::Committee) -> u32 {
    committee.size().div_ceil(64) as u32
}
