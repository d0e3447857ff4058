//! What the commands for a network's users share.

pub mod answers;
pub mod holder;
pub mod line_receipt;
pub mod lines;
pub mod opened;
pub mod payment;
pub mod period;
pub mod receipts;
pub mod rows;
pub mod sending;
pub mod signing;
pub mod spool;
