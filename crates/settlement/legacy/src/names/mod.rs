//! Names. From version 2 on, each is written into the book with its result, and binds for good.
//!
//! Version 1 kept a name in a register for a week. After the upgrade, each block moves some of the names that
//! the register still holds into the book, and until then they bind from where they are.

mod book;
mod orders;
mod page;
mod quota;
mod rules;

pub use book::{Book, BookEnd, Fetched, Shelf};
pub use orders::OrderQuota;
pub use page::{NamePage, NameRecord};
pub use quota::{NameLimits, Quota, QuotaOutline};
