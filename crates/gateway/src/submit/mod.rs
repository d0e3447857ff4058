//! A submission's way: [`call`], the [`Door`], [`Intake`], [`Pending`], then [`answer`] or [`Retries`].

mod answers;
pub mod call;
mod door;
mod intake;
mod pending;
mod retries;
mod ticket;

pub use answers::answer;
pub use door::Door;
pub use intake::Intake;
pub use pending::Pending;
pub use retries::Retries;

pub const BUSY: &str = "too much is waiting at this validator";
pub const BEHIND: &str = "this validator is recovering or catching up";
