//! Names. Each included submission is written into the book with its results, for every actor, and binds for good.

mod book;
mod claims;
mod fetch;
mod issues;
mod keys;
mod lineage;
mod notes;
mod orders;
mod page;
mod quota;
mod reading;
mod record;
mod retries;
mod rules;

pub use book::{Book, BookEnd, Recall, Shelf, Unreadable};
pub use fetch::{Fetched, Shelved};
pub use keys::{end_key, name_key, rival_key};
pub use orders::OrderQuota;
pub use page::{NAME_PAGE_BYTES_MAX, NamePage};
pub use quota::{NameLimits, Quota, QuotaOutline, day_of};
pub use reading::{NameReader, Names, Wanted, fate_by_name};
pub use record::{BookRecord, CutRecord};
