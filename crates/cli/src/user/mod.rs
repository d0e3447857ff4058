//! What the commands for a network's users share.

pub mod accounts_file;
pub mod carried;
pub mod destination;
pub mod document;
pub mod holder;
pub mod line_receipt;
pub mod money_file;
pub mod motion_file;
pub mod opened;
pub mod order_file;
pub mod payment_file;
pub mod receipts;
pub mod rows;
pub mod sending;
pub mod signing;
pub mod spool;
pub mod table;
pub mod values;
