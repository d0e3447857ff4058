//! What passes between a procedure and its user: results, failures, notes, values as people write them, and files.

pub mod causes;
pub mod checkpoint;
pub mod currencies;
mod destination;
mod document;
mod failure;
pub mod holds;
mod manner;
pub mod notes;
mod report;
pub mod table;
pub mod values;

pub use self::destination::{Destination, check_replaceable};
pub use self::document::Document;
pub use self::failure::{Exit, Failure};
pub use self::manner::Manner;
pub use self::report::Report;
