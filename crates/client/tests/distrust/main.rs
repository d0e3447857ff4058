//! The client against validators that fail and lie.

mod canonical;
mod clock;
mod failovers;
mod fake;
mod feeds;
mod ledger;
mod looks;
mod many;
mod names;
mod newer;
mod observers;
mod reads;
mod statuses;
mod submissions;
mod uplinks;
mod witnesses;
mod words;
