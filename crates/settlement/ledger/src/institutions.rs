//! The orders that enrol an institution, give it accounts, open its record, and raise its one fence.

use std::ops::Range;
use std::time::Duration;

use switchyard_types::limits::{INSTITUTIONS_MAX, SETTLEMENT_ACCOUNTS_MAX};
use switchyard_types::{
    Account, AccountId, AccountOrder, BankNames, Height, HolderCell, INSTITUTION_FENCES, Institution,
    InstitutionId, InstitutionPost, OPENING_FENCE, Outcome, Restriction, Timestamp, ValidatorId,
};

use crate::lines::{Verdict, require};
use crate::register::Stamp;
use crate::seats::POSTS;
use crate::state::State;

/// A key's fence can be raised to the highest number, and the key replaced. An institution keeps its fence for good, so a thief
/// must not be able to use that up.
const FENCE_LEAD_MAX: Duration = Duration::from_secs(24 * 3600);
/// Places in [`Institution::debts`].
const OF_POSTS: usize = 0;
const OF_SIGN_OFFS: usize = 1;

impl State {
    /// The member whose keeper freezes and re-keys the account, and resumes it after a rollback.
    pub fn answering_member(&self, holder: HolderCell) -> ValidatorId {
        self.registry().open_record(holder.institution).map_or(holder.member, |record| record.sponsor)
    }

    fn record_of(&self, id: InstitutionId) -> Result<Institution, Outcome> {
        self.registry().institution(id).cloned().ok_or(Outcome::UnknownAccount)
    }

    fn sponsored_by(&self, member: ValidatorId, id: InstitutionId) -> Result<Institution, Outcome> {
        let record = self.record_of(id)?;
        require(self.sponsor(record.sponsor) == member, Outcome::NotHeld).map(|()| record)
    }

    fn store(&mut self, id: InstitutionId, record: Institution) -> Verdict {
        self.amend_registry(|registry| registry.replace_institution(id, record));
        Ok(Outcome::Settled)
    }

    pub fn enrol(&mut self, overseer: ValidatorId, member: ValidatorId, names: &BankNames) -> Verdict {
        self.check_overseer(overseer)?;
        require(self.committee().has(self.sponsor(member)), Outcome::UnknownAccount)?;
        require(self.registry().bar_to_names(None, names, false).is_none(), Outcome::Lapsed)?;
        require(self.registry().institutions().count() < INSTITUTIONS_MAX, Outcome::LedgerFull)?;
        let record = Institution { member, sponsor: member, names: names.clone(), ..Institution::default() };
        self.amend_registry(|registry| registry.enrol(record));
        Ok(Outcome::Settled)
    }

    pub fn name_institution(
        &mut self,
        overseer: ValidatorId,
        id: InstitutionId,
        names: &BankNames,
    ) -> Verdict {
        self.check_overseer(overseer)?;
        let record = Institution { names: names.clone(), ..self.record_of(id)? };
        require(self.registry().bar_to_names(Some(id), names, false).is_none(), Outcome::Lapsed)?;
        self.store(id, record)
    }

    /// Until its record is open, an institution's accounts are its member's own, and no other may take them.
    pub fn weigh_sponsor(&self, id: InstitutionId) -> Result<(), Outcome> {
        require(self.record_of(id)?.is_open(), Outcome::Lapsed)
    }

    pub fn change_sponsor(&mut self, id: InstitutionId, sponsor: ValidatorId) {
        let record = self.record_of(id).expect("the motion has been weighed");
        let changed = Institution { sponsor, debts: Default::default(), ..record };
        self.amend_registry(|registry| registry.replace_institution(id, changed));
    }

    /// An open institution adopts nothing, since whoever has followed its accounts would lack the new one's past.
    pub fn adopt(&mut self, member: ValidatorId, id: InstitutionId, runs: &[Range<AccountId>]) -> Verdict {
        let record = self.sponsored_by(member, id)?;
        require(!record.is_open(), Outcome::Lapsed)?;
        self.check_adoptable((id, &record), runs)?;
        self.take_in((id, record), runs)
    }

    fn check_adoptable(
        &self,
        (id, record): (InstitutionId, &Institution),
        runs: &[Range<AccountId>],
    ) -> Result<(), Outcome> {
        // No run can reach the last number, so such a one has no length.
        require(runs.iter().all(|run| run.start.0 < self.accounts.count), Outcome::UnknownAccount)?;
        numbers_in(runs).try_for_each(|account| {
            let holder = self.accounts.holder(account).ok_or(Outcome::UnknownAccount)?;
            let is_free = holder.institution.is_none() && holder.member == record.member && !record.is_open();
            require(is_free || holder.institution == Some(id), Outcome::NotHeld)
        })
    }

    fn take_in(
        &mut self,
        (id, mut record): (InstitutionId, Institution),
        runs: &[Range<AccountId>],
    ) -> Verdict {
        for account in numbers_in(runs) {
            if let Some(holder) = self.accounts.holder(account).filter(|its| its.institution.is_none()) {
                self.accounts.holders.set(account.0, HolderCell { institution: Some(id), ..holder }.bytes());
                record.accounts_since = Some(Height(0));
            }
        }
        self.store(id, record)
    }

    pub fn post_record(
        &mut self,
        (member, id): (ValidatorId, InstitutionId),
        post: &InstitutionPost,
        runs: &[Range<AccountId>],
        stamp: Stamp,
    ) -> Verdict {
        let mut record = self.sponsored_by(member, id)?;
        require(POSTS.take(&mut record.debts[OF_POSTS], stamp.time), Outcome::TooSoon)?;
        self.check_adoptable((id, &record), runs)?;
        for &account in &post.accounts {
            let holder = self.accounts.holder(account).expect("it has been checked");
            record.settle_through(account, holder.currency, stamp.time);
        }
        require(record.accounts.len() <= SETTLEMENT_ACCOUNTS_MAX, Outcome::LedgerFull)?;
        record.adapter = post.adapter.clone().unwrap_or(record.adapter);
        record.adapter_certificates =
            post.adapter_certificates.clone().unwrap_or(record.adapter_certificates);
        record.client_certificates = post.client_certificates.clone().unwrap_or(record.client_certificates);
        if !record.is_open() {
            self.check_opening(id, &record)?;
            (record.opened, record.fence) = (Some(stamp.height), OPENING_FENCE);
        }
        self.take_in((id, record), runs)
    }

    fn check_opening(&self, id: InstitutionId, record: &Institution) -> Result<(), Outcome> {
        // The opening would take the accounts out of their member's restriction.
        let restriction = self.registry().restriction_of_member(record.member, &self.added.members.roster);
        require(restriction == Restriction::NONE, Outcome::Frozen)?;
        let is_whole = record.bic().is_some() && !record.accounts.is_empty() && !record.adapter.is_empty();
        require(
            is_whole && self.registry().bar_to_names(Some(id), &record.names, true).is_none(),
            Outcome::Lapsed,
        )
    }

    /// `account` is the state in which each starts.
    pub fn open_institutions_accounts(
        &mut self,
        member: ValidatorId,
        account: Account,
        count: u32,
        stamp: Stamp,
    ) -> Verdict {
        let id = account.institution.expect("the order names one");
        let record = self.sponsored_by(member, id)?;
        require(record.member == account.member, Outcome::NotHeld)?;
        let opened = self.open_accounts_like(member, account, count, stamp.time)?;
        if record.accounts_since.is_none() {
            self.store(id, Institution { accounts_since: Some(stamp.height), ..record })?;
        }
        Ok(opened)
    }

    /// Also signs the institution off or on, as some numbers do.
    pub fn raise_institutions_fence(
        &mut self,
        id: InstitutionId,
        account: AccountId,
        number: u64,
        now: Timestamp,
    ) -> Verdict {
        let mut record = self.record_of(id)?;
        require(record.settlement_accounts().any(|its| its.account == account), Outcome::NotHeld)?;
        match (AccountOrder::RaiseFence { number }) {
            AccountOrder::SIGN_OFF => {
                require(!std::mem::replace(&mut record.is_signed_off, true), Outcome::Lapsed)?;
                require(POSTS.take(&mut record.debts[OF_SIGN_OFFS], now), Outcome::TooSoon)?;
            }
            AccountOrder::SIGN_ON => require(std::mem::take(&mut record.is_signed_off), Outcome::Lapsed)?,
            _ => {
                require(number > record.fence, Outcome::Lapsed)?;
                let lead = number - INSTITUTION_FENCES.start;
                require(
                    lead <= (now + FENCE_LEAD_MAX).0 && INSTITUTION_FENCES.contains(&number),
                    Outcome::TooSoon,
                )?;
                record.fence = number;
            }
        }
        self.store(id, record)
    }
}

fn numbers_in(runs: &[Range<AccountId>]) -> impl Iterator<Item = AccountId> {
    runs.iter().flat_map(|run| run.start.0..run.end.0).map(AccountId)
}
