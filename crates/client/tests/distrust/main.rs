//! The client against validators that fail and lie.

mod clock;
mod fake;
mod feeds;
mod ledger;
mod lines;
mod looks;
mod many;
mod names;
mod newer;
mod observers;
mod reads;
mod stand_ins;
mod standing;
mod statuses;
mod submissions;
mod witnesses;
mod words;
