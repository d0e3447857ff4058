//! The replica and the store together, fed by a seeded chain with real blocks and certificates.

mod activity;
mod anchors;
mod chain;
mod damage;
mod deltas;
mod download;
mod faults;
mod formats;
mod gaps;
mod given_up;
mod history;
mod machine;
mod mending;
mod names;
mod owners;
mod restarts;
mod rewinds;
mod snapshots;
mod turns;
mod upgrade;
