//! The ledger of versions 1 and 2, as releases 0.3.0 to 0.6.0 ran it. It replays and audits the blocks that those
//! releases made, and then leaves its state to the ledger of version 3.
//!
//! **Its rules are frozen.** Any change to what they compute makes stored chains unreadable. No new submission is ever
//! executed under them: the first proposal of a later release ends the old epoch, through [`Ledger::bequeath`].

mod accounts;
mod admission;
mod column;
mod cutter;
mod estate;
mod forgotten;
mod formats;
mod governance;
mod ledger;
mod losses;
mod memo;
mod names;
mod pages;
mod register;
mod restore;
mod revision;
mod seats;
mod shares;
mod snapshot;
mod state;

pub use estate::Estate;
pub use forgotten::{forgotten_names, imported, keeps_all_names, may_have_lapsed};
pub use ledger::Ledger;
pub use losses::next_account;
pub use names::{Fetched, NamePage, NameRecord, Shelf};
pub use register::Key as NameKey;
pub use restore::{PieceChecker, Restorer, account_in_snapshot};
