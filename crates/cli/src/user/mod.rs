//! What the commands for a network's users share.

pub mod accounts_file;
pub mod answers;
pub mod carried;
pub mod currencies;
pub mod deal_file;
pub mod destination;
pub mod document;
pub mod holder;
pub mod line_receipt;
pub mod lines;
pub mod lost_chains;
pub mod money_file;
pub mod motion_file;
pub mod opened;
pub mod operations;
pub mod order_file;
pub mod payment;
pub mod payment_file;
pub mod receipts;
pub mod registry;
pub mod rows;
pub mod sending;
pub mod signing;
pub mod spool;
pub mod table;
pub mod values;
