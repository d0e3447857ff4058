//! What block time does to holds and deals: it ends the open ones, and later forgets the ended ones.

use std::time::Duration;

use foldhash::HashMap;
use switchyard_types::limits::{BLOCK_TRANSFERS_MAX, END_REMEMBERED, PROPOSAL_EXPIRIES_MAX};
use switchyard_types::{
    Account, AccountId, Content, DealState, FormatVersion, HoldKind, HoldLabels, HoldRecord, HoldState,
    LineRef, Operation, Release, Timestamp, Transfer, ValidatorSet, share_id,
};

use super::table::Found;
use crate::lines::Occasion;
use crate::register::Stamp;
use crate::state::State;

/// More than a block can end, yet few enough that the first block after a quiet minute does not stall.
const FORGOTTEN_PER_BLOCK_MAX: usize = 2 * BLOCK_TRANSFERS_MAX;
/// A proposal may end one record for each such span since the block before it. So a backlog takes only a small part of
/// the ledger's time.
const SPAN_PER_EXPIRY: Duration = Duration::from_micros(20);
/// But it may always end this many,
const EXPIRIES_MIN: u128 = 64;
/// and never more than this. An idle network makes twenty proposals a second.
const EXPIRIES_MAX: u128 = PROPOSAL_EXPIRIES_MAX as u128;

/// An open record that is past its deadline.
pub struct Overdue {
    found: Found,
    /// A deal's own record holds no money.
    pub release: Option<Release>,
}

/// What payers get back only after a proposal's submissions, although its deadline has passed.
pub struct OverdueMoney {
    /// What this proposal releases.
    listed: HashMap<AccountId, u64>,
    /// The members with records that wait for later proposals. A list of those could be of any length, so all that their
    /// accounts have held may be overdue.
    backlogged: ValidatorSet,
    /// Before version 6, any member's backlog counts as everybody's.
    is_all_backlogged: bool,
}

/// How many records a proposal may end. The block before it has the time `since`.
fn expiries_allowed(since: Timestamp, now: Timestamp) -> usize {
    ((now - since).as_micros() / SPAN_PER_EXPIRY.as_micros()).clamp(EXPIRIES_MIN, EXPIRIES_MAX) as usize
}

impl State {
    /// What the proposal is to end after its submissions, in the order of the entries. The block before it has the time
    /// `since`.
    pub fn overdue(&mut self, since: Timestamp, now: Timestamp) -> Vec<Overdue> {
        let found = self.holds.overdue(now, expiries_allowed(since, now));
        let release = |found @ &Found { record: HoldRecord { id, kind, .. }, .. }: &Found| match kind {
            HoldKind::Hold { payer, payee, amount, .. } => {
                Some(Release { payer, payee, amount, hold: id, labels: self.holds.labels(found), salt: None })
            }
            HoldKind::Share { account, amount } => {
                let (hold, labels) = (share_id(id, account), HoldLabels::BLANK);
                Some(Release { payer: account, payee: account, amount, hold, labels, salt: None })
            }
            HoldKind::Deal { .. } => None,
        };
        let mut overdue =
            Vec::from_iter(found.iter().map(|found| Overdue { found: *found, release: release(found) }));
        overdue.sort_by_key(|overdue| overdue.release);
        overdue
    }

    pub fn overdue_money(&mut self, since: Timestamp, now: Timestamp) -> Option<OverdueMoney> {
        let allowed = expiries_allowed(since, now);
        // Members take turns, so one more round shows each that has any left.
        let found = self.holds.overdue(now, allowed + self.committee().numbers());
        if found.is_empty() {
            return None;
        }
        let backlogged = found.iter().skip(allowed).map(|its| self.sponsor(its.record.room.member)).collect();
        let mut listed = HashMap::default();
        for release in self.overdue(since, now).into_iter().filter_map(|overdue| overdue.release) {
            *listed.entry(release.payer).or_default() += release.amount;
        }
        let is_all_backlogged = found.len() > allowed && !self.follows(FormatVersion::V6);
        Some(OverdueMoney { listed, backlogged, is_all_backlogged })
    }

    /// The most that `payer` has yet to get back.
    fn overdue_for(&self, payer: AccountId, overdue: &OverdueMoney) -> Option<u64> {
        let is_backlogged = |its: &Account| {
            overdue.is_all_backlogged || overdue.backlogged.contains(self.sponsor(its.member))
        };
        let has_backlog = !overdue.backlogged.is_empty();
        let backlogged = has_backlog.then(|| self.accounts.get(payer).filter(is_backlogged)).flatten();
        backlogged.map(|its| its.held).or_else(|| overdue.listed.get(&payer).copied())
    }

    /// Whether a line would lack funds only because `overdue` money is released after the submissions.
    pub fn needs_overdue_money(&self, content: &Content, overdue: &OverdueMoney) -> bool {
        use Operation::*;
        let spends = |line: &LineRef| matches!(line.detail.operation, Pay | Hold { .. } | Join(_) | Redeem);
        let mut balances = HashMap::default();
        content.lines().filter(spends).any(|LineRef { transfer: &Transfer { from, amount, .. }, .. }| {
            let Some(released @ 1..) = self.overdue_for(from, overdue) else { return false };
            let left = balances.entry(from).or_insert_with(|| self.accounts.balance(from));
            let lacking = amount.saturating_sub(*left);
            *left = left.checked_sub(amount).unwrap_or(*left);
            (1..=released).contains(&lacking)
        })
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
        let horizon = Timestamp(now.0.saturating_sub(END_REMEMBERED.as_micros() as u64));
        let keeps_deals = self.follows(FormatVersion::V5);
        self.holds.take_ended(horizon, FORGOTTEN_PER_BLOCK_MAX, |record| {
            if record.is_named || keeps_deals && matches!(record.kind, HoldKind::Deal { .. }) {
                self.book.record_end(&record.id, record);
            }
        });
    }
}
