//! Members' orders, and the motions that several members must approve: their files, their wording, and the checks before
//! one is sent.

pub mod carried;
mod check;
pub mod decision;
mod file;
mod kinds;
mod lost_chains;
pub mod members;
pub mod order_file;
pub mod registry;
pub mod switch;
pub mod upgrade;
pub mod words;

pub use self::check::{Waivers, check};
pub use self::file::{Business, MotionFile, OTHER_GENERATION};
pub use self::lost_chains::LostChains;
