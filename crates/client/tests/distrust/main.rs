//! The client against validators that fail and lie.

mod fake;
mod ledger;
mod reads;
mod standing;
mod submissions;
mod witnesses;
