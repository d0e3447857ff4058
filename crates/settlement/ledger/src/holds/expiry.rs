//! What block time does to holds and deals: it ends the open ones, and later forgets the ended ones.

use std::time::Duration;

use switchyard_types::limits::*;
use switchyard_types::*;

use super::table::Found;
use crate::lines::Occasion;
use crate::register::Stamp;
use crate::state::State;

/// So long after the deadline, no submission that was in time for it can still be included.
pub const END_REMEMBERED: Duration = ID_EARLY_MAX.saturating_add(ID_LATE_MAX);
/// More than a block can end, yet few enough that the first block after a quiet minute does not stall.
const FORGOTTEN_PER_BLOCK_MAX: usize = 2 * BLOCK_TRANSFERS_MAX;

/// An open record that is past its deadline.
pub struct Overdue {
    found: Found,
    /// A deal's own record holds no money.
    pub release: Option<Release>,
}

impl State {
    /// What the proposal is to end after its submissions, in the order of the entries.
    pub fn overdue(&self, now: Timestamp) -> Vec<Overdue> {
        let release = |HoldRecord { id, kind, .. }| match kind {
            HoldKind::Hold { payer, payee, amount, .. } => Some(Release { payer, payee, amount, hold: id }),
            HoldKind::Share { account, amount } => {
                Some(Release { payer: account, payee: account, amount, hold: share_id(id, account) })
            }
            HoldKind::Deal { .. } => None,
        };
        let found = self.holds.overdue(now, self.charter.capacity.releases_per_proposal);
        let mut overdue: Vec<_> =
            found.into_iter().map(|found| Overdue { found, release: release(found.record) }).collect();
        overdue.sort_by_key(|overdue| overdue.release);
        overdue
    }

    /// The caller moves the money, by the release's line.
    pub fn expire(&mut self, Overdue { found, .. }: &Overdue, stamp: Stamp) {
        match found.record.kind {
            HoldKind::Hold { .. } => self.end_hold(found, HoldState::Expired, stamp.height),
            HoldKind::Deal { .. } => {
                self.advance_deal(found, 0, DealState::Expired, Occasion { stamp, is_named: false });
            }
            HoldKind::Share { .. } => self.holds.remove(found),
        }
    }

    pub fn forget_holds(&mut self, now: Timestamp) {
        for _ in 0..FORGOTTEN_PER_BLOCK_MAX {
            let is_old = |found: &Found| now > found.record.until + END_REMEMBERED;
            let Some(found) = self.holds.first_ended().filter(is_old) else { return };
            self.holds.remove(&found);
            if found.record.is_named {
                self.book.record_end(&found.record.id, &found.record);
            }
        }
    }
}
