//! What waits for the members after a rollback of version 5.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{
    AccountId, Committee, CurrencyId, EpochConfig, FaultModel, Height, HolderCell, Outcome, ValidatorId,
    ValidatorSet,
};

use crate::lines::{Verdict, require};
use crate::state::State;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Suspension {
    /// By the member that has opened the accounts. So those of a leaver wait even if their new keeper has resumed its own.
    members: ValidatorSet,
    /// The members of the rollback's time, until a quorum of them has resumed. Any such quorum has an honest member that knows of each
    /// motion which the rollback has undone. A later newcomer need not know of it.
    awaited: ValidatorSet,
    /// For each currency that a rollback has left without an issuer, the last that it had.
    pub dismissed: BTreeMap<CurrencyId, AccountId>,
}

impl Suspension {
    /// Suspends everybody, if the block at `height` is that of a rollback which has begun this `epoch`.
    pub fn begin(&mut self, epoch: &EpochConfig, height: Height) {
        if epoch.last_suspension() == Some(height) {
            self.members = (0..epoch.validators.len() as u16).map(ValidatorId).collect();
            self.awaited = epoch.committee().validators().collect();
        }
    }
}

impl State {
    /// The accounts of a member that has left without a successor are frozen, and suspended only once they have one.
    #[inline]
    pub fn is_suspended(&self, holder: HolderCell) -> bool {
        let suspended = &self.governance.suspension.members;
        let member = match holder.institution {
            Some(_) if !suspended.is_empty() => self.answering_member(holder),
            _ => holder.member,
        };
        self.oversight().is_awaited || suspended.contains(member) && self.has_keeper(member)
    }

    /// A number that a rollback has retired has no accounts, and no keeper either.
    fn has_keeper(&self, member: ValidatorId) -> bool {
        self.added.members.roster.keeper(member).is_some_and(|keeper| self.committee().has(keeper))
    }

    pub fn may_suspend_anybody(&self) -> bool {
        self.oversight().is_awaited || !self.governance.suspension.members.is_empty()
    }

    pub fn suspended(&self) -> ValidatorSet {
        self.governance.suspension.members.iter().filter(|member| self.has_keeper(*member)).collect()
    }

    pub fn check_resumed(&self, account: AccountId) -> Result<(), Outcome> {
        require(!self.accounts.holder(account).is_some_and(|its| self.is_suspended(its)), Outcome::Paused)
    }

    /// An issuer's own member may be the very one that a lost motion has taken the currency from. So issuers wait for a quorum.
    pub fn are_issuers_suspended(&self) -> bool {
        let Suspension { members, awaited, .. } = &self.governance.suspension;
        let present = || awaited.iter().filter(|member| self.committee().has(*member));
        let (size, resumed) = (present().count(), present().filter(|its| !members.contains(*its)).count());
        size > 0 && resumed < Committee::new(size).quorum(FaultModel::Byzantine)
    }

    pub fn resume_member(&mut self, member: ValidatorId) -> Verdict {
        let is_awaited = self.oversight().awaited() == Some(member);
        if is_awaited {
            self.appoint(Some(member), false);
        }
        let (roster, before) = (&self.added.members.roster, self.governance.suspension.members);
        require(is_awaited || roster.keepers(before).contains(member), Outcome::Lapsed)?;
        let stays = |other: &ValidatorId| {
            roster.keeper(*other).is_none_or(|keeper| keeper != member && self.has_keeper(*other))
        };
        let members = before.iter().filter(stays).collect();
        self.governance_mut().suspension.members = members;
        if !self.are_issuers_suspended() {
            self.governance_mut().suspension.awaited = ValidatorSet::default();
        }
        Ok(Outcome::Settled)
    }
}
