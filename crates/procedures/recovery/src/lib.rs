//! Going on in a new epoch after more disks are lost than the network can spare, by a decision that members approve.
//!
//! Under `raft`, 25 of 49 validators can certify a block. If a rollback goes back from `raft` to a Byzantine protocol, then 16
//! liars and 9 validators that missed the recovery could keep the old chain going. Such a recovery therefore needs 41 seals
//! instead of 33, which leaves at most 8 honest validators out. This applies when a validator's file `epochs`, or the
//! drafter's checkpoint, shows the switch to `raft`.
//!
//! The validators check the approvals, and seal one empty block that ends the epoch. A validator refuses a decision that
//! leaves out a block which it knows to be certified, or one that it has sealed unless a rollback gives that seal up by name.

mod approval;
mod chains;
mod findings;
mod inquiry;
mod kept;
mod open_holds;
mod orders;
mod outside;
mod proofs;
mod standstill;
mod submit;
mod summonses;

use std::time::Duration;

use switchyard_types::FormatVersion;

pub use self::approval::{require_complete, require_covered};
pub use self::inquiry::{Inquiry, Proposal};
pub use self::outside::Outside;
pub use self::proofs::gather_proofs;

/// A rollback goes on in this version at least. In an earlier one it would bring back replaced keys and suspend nobody. It must
/// not name a later one unasked, since that would stop the validators of release 0.9.0 just when a quorum is scarce.
const ROLLBACK_VERSION_MIN: FormatVersion = FormatVersion::V5;
/// Validators may first have to catch up, so the decision is given to them again this often.
const DELIVERY_INTERVAL: Duration = Duration::from_millis(500);
