//! A submission's way: [`call`], the [`Door`], [`Intake`], [`Pending`], then [`answer`] or [`Retries`].
//! What no block could include leaves the way at the intake, for [`Junk`].

mod answers;
pub mod call;
mod door;
mod intake;
mod junk;
mod pending;
mod retries;
mod ticket;

pub use answers::answer;
pub use door::Door;
pub use intake::Intake;
pub use junk::Junk;
pub use pending::Pending;
pub use retries::Retries;

pub const BUSY: &str = "too much is waiting at this validator";
pub const BEHIND: &str = "this validator is recovering or catching up";
