//! The replicated state machine: it cuts ordered proposals into blocks and applies them to the accounts.
//!
//! The [`Ledger`] runs ahead of the decision and can undo whatever is not committed. Reads and snapshots
//! see committed state only. It starts no threads, has no clock, reads a disk only through a [`Shelf`] of old names, and
//! every result is a function of the chain.
//!
//! An execution has three stages, which may run on three threads: [`Preparer::prepare`], [`Ledger::decide`] and
//! [`Decided::finish`]. Only the second needs the ledger.

mod account_orders;
mod accounts;
mod admission;
mod application;
mod column;
mod currencies;
mod cutter;
mod delta;
mod entries;
mod genesis;
mod governance;
mod hashing;
mod hazards;
mod holds;
mod import;
mod index;
mod inherit;
mod institutions;
mod junk;
mod key_changes;
mod keys;
mod ledger;
mod lines;
mod lookahead;
mod members;
mod memo;
mod names;
mod oversight;
mod pages;
mod prepare;
mod reads;
mod register;
mod replay;
mod restore;
mod salvage;
mod seats;
mod shares;
mod slots;
mod snapshot;
mod state;
mod suspension;
mod tables;
mod versions;
mod work;

pub use delta::{Changes, Delta, DeltaBase, DeltaMaker};
pub use genesis::{GenesisError, check_addition, check_genesis};
pub use governance::EPOCH_SPAN_MIN;
pub use hashing::Decided;
pub use import::Import;
pub use inherit::Inheritance;
pub use ledger::Ledger;
pub use names::{
    BookRecord, CutRecord, Fetched, NAME_PAGE_BYTES_MAX, NameLimits, NamePage, NameReader, Names, Recall,
    Shelf, Shelved, Unreadable, Wanted, end_key, fate_by_name, name_key, rival_key,
};
pub use prepare::{Prepared, Preparer};
pub use reads::{ReadError, Reading};
pub use register::Key as NameKey;
pub use replay::{FollowedAccounts, Replay};
pub use restore::{PieceError, Restorer, account_in_snapshot, fences_in_snapshot, piece_checker};
pub use seats::{POSTS, REJOINS, REKEYS, Ration, VALIDATOR_REST_MIN};
pub use shares::{Allowance, Capacity};
pub use snapshot::PIECE_BYTES_MAX;
pub use switchyard_application::{Restore, Snapshot};
pub use work::counted_steps;
