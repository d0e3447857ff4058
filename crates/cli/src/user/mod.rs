//! What the commands for a network's users share.

pub mod destination;
pub mod document;
pub mod holder;
pub mod job;
pub mod motion_file;
pub mod order_file;
pub mod payment_file;
pub mod receipts;
pub mod sheet;
pub mod signing;
pub mod spool;
pub mod table;
pub mod values;
