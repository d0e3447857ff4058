//! Tables of amounts as spreadsheets save them, and paying one line by line.

pub mod accounts_file;
mod again;
pub mod deal_file;
mod job;
pub mod money_file;
mod payees;
pub mod payment_file;
mod refusals;
mod results;
mod without_details;

pub use self::job::{Progress, Request, pay};
