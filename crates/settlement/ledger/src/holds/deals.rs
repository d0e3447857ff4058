//! Joining and cancelling a deal. The deal has one record, and so has each party that waits for the others.

use std::collections::BTreeSet;

use switchyard_types::limits::{CURRENCIES_MAX, END_REMEMBERED};
use switchyard_types::{
    AccountId, Deal, DealId, DealState, Digest, FormatVersion, HoldKind, HoldRecord, Line, Operation,
    Outcome, Timestamp, Transfer, ValidatorId, share_id,
};

use super::table::Found;
use crate::lines::{Occasion, Verdict, require};
use crate::state::State;

fn unjoined(deal: &Deal) -> HoldKind {
    HoldKind::Deal { parties: deal.parties.len() as u16, joined: 0, state: DealState::Open }
}

impl State {
    /// The deal's record, if it can still be joined. It has none until its first line.
    fn open_deal(&self, id: &DealId, deal: &Deal, now: Timestamp) -> Result<Option<Found>, Outcome> {
        let found = self.holds.find(id);
        match found.map(|found| found.record.kind) {
            Some(HoldKind::Deal { state: DealState::Settled, .. }) => Err(Outcome::AlreadySettled),
            Some(HoldKind::Deal { state: DealState::Cancelled, .. }) => Err(Outcome::AlreadyCancelled),
            // It may have settled and been forgotten, which must not look like an expiry.
            None if now > deal.until + END_REMEMBERED => Err(Outcome::UnknownHold),
            _ => require(now <= deal.until, Outcome::DeadlinePassed).map(|()| found),
        }
    }

    fn check_deal(&self, deal: &Deal) -> Result<(), Outcome> {
        let holders: Option<Vec<_>> =
            deal.parties.iter().map(|party| self.accounts.holder(party.account)).collect();
        let holders = holders.ok_or(Outcome::UnknownAccount)?;
        require(holders.iter().all(|holder| !self.is_frozen(*holder)), Outcome::Frozen)?;
        let mut parties = holders.iter().zip(&deal.parties);
        require(
            !parties.any(|(holder, its)| self.is_restricted(its.account, *holder, its.net)),
            Outcome::Frozen,
        )?;
        let mut sums = [0; CURRENCIES_MAX];
        for (holder, party) in holders.iter().zip(&deal.parties) {
            sums[usize::from(holder.currency.0)] += party.net;
        }
        require(sums[..self.currencies.len()].iter().all(|sum| *sum == 0), Outcome::Unbalanced)?;
        holders.iter().try_for_each(|holder| self.check_running(*holder))
    }

    fn with_member(&self, account: AccountId) -> (AccountId, ValidatorId) {
        (account, self.accounts.holder(account).expect("the party's key has been checked").member)
    }

    /// From version 5 on, every deal's end is kept for good. So its first line takes a name even if it has none.
    fn may_begin_deal(&self, party: AccountId, Occasion { stamp, is_named }: Occasion) -> bool {
        is_named || !self.follows(FormatVersion::V5) || self.has_name_or_spare(party, stamp.time)
    }

    /// The places of the `lines` on deals that have no record yet, with those deals' ids, if such a line takes a name.
    pub fn new_deals(
        &self,
        lines: &[Line],
        records: &[Option<Digest>],
        occasion: Occasion,
    ) -> Vec<(usize, DealId)> {
        if occasion.is_named || !self.follows(FormatVersion::V5) {
            return Vec::new();
        }
        let is_on_deal =
            |line: &Line| matches!(line.detail.operation, Operation::Join(_) | Operation::Cancel(_));
        let places = (0..lines.len()).filter(|place| is_on_deal(&lines[*place]));
        places
            .filter_map(|place| Some((place, records[place].filter(|id| self.holds.find(id).is_none())?)))
            .collect()
    }

    /// For the [`Self::new_deals`], once their `lines` have had these `outcomes`.
    pub fn charge_new_deals(
        &mut self,
        new: Vec<(usize, DealId)>,
        lines: &[Line],
        outcomes: &[Outcome],
        now: Timestamp,
    ) {
        let mut begun = BTreeSet::new();
        for (place, id) in new {
            if outcomes[place].is_success() && begun.insert(id) {
                self.charge_name_or_spare(lines[place].transfer.from, now);
            }
        }
    }

    pub fn join_deal(
        &mut self,
        id: &DealId,
        deal: &Deal,
        transfer: &Transfer,
        occasion: Occasion,
    ) -> Verdict {
        let &Transfer { from: account, amount, .. } = transfer;
        let found = self.open_deal(id, deal, occasion.stamp.time)?;
        require(self.holds.find(&share_id(*id, account)).is_none(), Outcome::AlreadyJoined)?;
        // A rollback may have undone the deal's cancellation, and its debts may have been settled in another way.
        let last_rollback = self.governance.epoch.last_rollback();
        require(found.is_none_or(|found| Some(found.record.placed) > last_rollback), Outcome::Lapsed)?;
        self.check_deal(deal)?;
        self.check_funds(transfer)?;
        if let Some(found) = found
            && matches!(found.record.kind, HoldKind::Deal { parties, joined, .. } if joined + 1 == parties)
        {
            self.shares_of(id, deal).iter().for_each(|share| self.holds.remove(share));
            self.advance_deal(&found, 1, DealState::Settled, occasion);
            return Ok(Outcome::Settled);
        }
        let share = (&share_id(*id, account), deal.until, HoldKind::Share { account, amount });
        let needed = 1 + u32::from(found.is_none());
        let share = self.new_record(share, self.with_member(account), needed, occasion)?;
        require(found.is_some() || self.may_begin_deal(account, occasion), Outcome::TooManyHolds)?;
        let found =
            found.unwrap_or_else(|| self.holds.insert(HoldRecord { id: *id, kind: unjoined(deal), ..share }));
        self.holds.insert(share);
        self.advance_deal(&found, 1, DealState::Open, occasion);
        Ok(Outcome::Held)
    }

    /// A deal that nobody has joined gets a record too, since the canceller's own join may still be on its way.
    pub fn cancel_deal(&mut self, id: &DealId, deal: &Deal, party: AccountId, occasion: Occasion) -> Verdict {
        let found = self.open_deal(id, deal, occasion.stamp.time)?;
        self.check_resumed(party)?;
        let found = match found {
            Some(found) => found,
            None => {
                let record = (id, deal.until, unjoined(deal));
                let record = self.new_record(record, self.with_member(party), 1, occasion)?;
                require(self.may_begin_deal(party, occasion), Outcome::TooManyHolds)?;
                self.holds.insert(record)
            }
        };
        for share in self.shares_of(id, deal) {
            self.holds.replace(&share, &HoldRecord { until: Timestamp(0), ..share.record });
        }
        self.advance_deal(&found, 0, DealState::Cancelled, occasion);
        Ok(Outcome::Released)
    }

    fn shares_of(&self, id: &DealId, deal: &Deal) -> Vec<Found> {
        deal.parties.iter().filter_map(|party| self.holds.find(&share_id(*id, party.account))).collect()
    }

    pub(super) fn advance_deal(&mut self, found: &Found, joins: u16, next: DealState, occasion: Occasion) {
        let HoldKind::Deal { parties, joined, state: DealState::Open } = found.record.kind else {
            unreachable!("a deal ends only once")
        };
        let record = HoldRecord {
            kind: HoldKind::Deal { parties, joined: joined + joins, state: next },
            ended: (next != DealState::Open).then_some(occasion.stamp.height),
            is_named: found.record.is_named || occasion.is_named,
            ..found.record
        };
        self.holds.replace(found, &record);
    }
}
