//! Reads of the certified chain. Each waits for its turn, and none runs on the gateway's own thread if it
//! could wait for a disk or a lock.

mod accounts;
mod activity;
mod cache;
mod chain;
mod closing;
mod commits;
mod currencies;
mod fetch;
pub mod follow;
mod freshness;
mod holds;
mod line;
pub mod lists;
mod membership;
mod movements;
mod names;
mod outcomes;
mod questions;
mod quotas;
mod receipt;
mod resumption;
mod roster;
mod status;
mod turns;
mod witness;

pub use accounts::accounts;
pub use activity::keep_index;
pub use cache::{BlockCache, sweep_cache};
pub use chain::{ancestry, block, handoffs, height_at};
pub use currencies::currencies;
pub use fetch::fetch;
pub use freshness::{Checker, freshness};
pub use holds::{holds, open_holds};
pub use membership::member_accounts;
pub use movements::{movements, movements_digest};
pub use names::names;
pub use outcomes::outcomes;
pub use questions::{Freshness, Questions, channel as freshness_channel};
pub use quotas::{Lanes, Quota};
pub use receipt::receipt;
pub use roster::roster;
pub use status::status;
pub use turns::{Source, Turns};
pub use witness::witness;
