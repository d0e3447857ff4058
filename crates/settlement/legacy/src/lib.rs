//! The ledger of versions 1 and 2, as releases 0.3.0 to 0.6.0 ran it. It replays and audits the blocks that those
//! releases made, and then leaves its state to the ledger of version 3.
//!
//! **Its rules are frozen.** Any change to what they compute makes stored chains unreadable. No new submission is ever
//! executed under them: the first proposal of a later release ends the old epoch, through [`Ledger::bequeath`].
//!
//! The validators first finish any proposals that the old release left open, under the old rules. The first new proposal then
//! makes one empty block, the **upgrade block**. It ends the epoch, and the next epoch is in version 3 and begins a new
//! generation. If the network needs a recovery first, the recovery's block is the upgrade block.
//!
//! | | After the upgrade |
//! |---|---|
//! | Accounts | They keep their numbers, members, keys, balances and freezes. |
//! | Currencies | All accounts have currency 0. It has no code and no issuer until a motion gives it those. |
//! | A pending switch | It still takes effect at its height. |
//! | Daily names, and rations of rejoins and new keys | They start afresh. |
//! | A submission in the old bytes | It is never included again. If an old block holds it, sending it gives its receipt. |
//! | Earlier recoveries | They keep their order, and any new recovery supersedes them all. |
//! | Addresses and certificates | The network goes on with its files until members post theirs. Every validator admits the clients that a member posts. |
//! | Balances at older heights | They can still be read, but come without proofs. |
//!
//! A validator holds both the old and the new ledger in memory until the upgrade block is final.

mod accounts;
mod admission;
mod column;
mod cutter;
mod estate;
mod forgotten;
mod formats;
mod governance;
mod ledger;
mod memo;
mod names;
mod pages;
mod register;
mod restore;
mod revision;
mod rollbacks;
mod seats;
mod shares;
mod snapshot;
mod state;

pub use estate::Estate;
pub use forgotten::{forgotten_names, imported, keeps_all_names, may_have_lapsed};
pub use ledger::Ledger;
pub use names::{Fetched, NamePage, NameRecord, Shelf};
pub use register::Key as NameKey;
pub use restore::{PieceChecker, Restorer, account_in_snapshot};
pub use rollbacks::next_account;
