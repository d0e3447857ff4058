//! A submission's way: [`call`], the admission queue, [`Intake`], [`Pending`], then [`answer`] or [`Retries`].
//! What no block could include leaves the way at the intake, for [`Junk`]. What came before its turn stays in
//! [`Waiting`], and then goes back to the admission queue.

mod answers;
pub mod call;
mod intake;
mod joint;
mod junk;
mod lender;
mod pending;
mod retries;
mod ticket;
mod waiting;

pub use answers::answer;
pub use intake::Intake;
pub use junk::Junk;
pub use pending::Pending;
pub use retries::Retries;
pub use ticket::Ticket;
pub use waiting::Waiting;

pub const BUSY: &str = "too much is waiting at this validator";
pub const BEHIND: &str = "this validator is recovering or catching up";
pub const HISTORY_UNKNOWN: &str =
    "an earlier version may have used the name, and the members have not imported the old names yet";
