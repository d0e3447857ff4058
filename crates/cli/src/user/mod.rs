//! What the commands for a network's users share.

pub mod document;
pub mod receipts;
pub mod signing;
pub mod table;
pub mod values;
