//! The overseer's appointment, its orders, and what its restrictions stop.

use switchyard_types::limits::RESTRICTIONS_MAX;
use switchyard_types::{
    Account, AccountId, HolderCell, Outcome, Oversight, RegistryChange, RegistryMotion, RegistryOrder,
    Restriction, Target, ValidatorId,
};

use crate::lines::{Verdict, require};
use crate::register::Stamp;
use crate::state::State;

impl State {
    #[inline]
    pub fn oversight(&self) -> &Oversight {
        self.registry().oversight()
    }

    fn amend_oversight(&mut self, amend: impl FnOnce(&mut Oversight)) {
        self.amend_registry(|registry| registry.amend_oversight(amend));
    }

    /// The outcome that the motion would have with enough approvals.
    pub fn weigh_registry_motion(&self, motion: &RegistryMotion) -> Verdict {
        require(motion.number == self.governance.motions, Outcome::Lapsed)?;
        let member = match motion.change {
            RegistryChange::Overseer { member } => member,
            RegistryChange::Sponsor { institution, member } => {
                self.weigh_sponsor(institution).map(|()| Some(member))?
            }
        };
        require(member.is_none_or(|its| self.committee().has(its)), Outcome::Lapsed)
            .map(|()| Outcome::Settled)
    }

    /// Applies a motion that a quorum has approved, and that [`Self::weigh_registry_motion`] has passed.
    pub fn carry_registry_motion(&mut self, motion: &RegistryMotion) {
        match motion.change {
            // A new overseer takes over the wait, even if it has resumed its own accounts.
            RegistryChange::Overseer { member } => self.appoint(member, self.oversight().is_awaited),
            RegistryChange::Sponsor { institution, member } => self.change_sponsor(institution, member),
        }
        self.governance_mut().motions += 1;
    }

    pub fn appoint(&mut self, overseer: Option<ValidatorId>, is_awaited: bool) {
        self.amend_oversight(|its| {
            (its.overseer, its.is_awaited) = (overseer, is_awaited && overseer.is_some())
        });
    }

    /// For the block of a rollback. An overseer that had retired before has given no order in the lost blocks.
    pub fn await_overseer(&mut self) {
        if let Some(overseer) = self.oversight().overseer.filter(|its| self.committee().has(*its)) {
            self.appoint(Some(overseer), true);
        }
    }

    /// Any order but a motion.
    pub fn obey_registry_order(
        &mut self,
        member: ValidatorId,
        order: &RegistryOrder,
        stamp: Stamp,
    ) -> Verdict {
        let (_, runs) = order.adopted().unwrap_or_default();
        match *order {
            RegistryOrder::Move(_) => unreachable!("its approvals must be checked"),
            RegistryOrder::Restrict { target, restriction } => self.restrict(member, target, restriction),
            RegistryOrder::Enrol { member: sponsor, ref names } => self.enrol(member, sponsor, names),
            RegistryOrder::Name { institution, ref names } => {
                self.name_institution(member, institution, names)
            }
            RegistryOrder::Adopt { institution, .. } => self.adopt(member, institution, &runs),
            RegistryOrder::Post { institution, ref post } => {
                self.post_record((member, institution), post, &runs, stamp)
            }
            RegistryOrder::OpenAccounts { institution, member: holder, key, currency, count } => {
                let account =
                    Account { currency, institution: Some(institution), ..Account::new(holder, key, 0) };
                self.open_institutions_accounts(member, account, count, stamp)
            }
        }
    }

    pub fn check_overseer(&self, member: ValidatorId) -> Result<(), Outcome> {
        require(self.oversight().overseer == Some(member), Outcome::NotHeld)
    }

    fn restrict(&mut self, member: ValidatorId, target: Target, restriction: Restriction) -> Verdict {
        self.check_overseer(member)?;
        let exists = match target {
            Target::Account(account) => account.0 < self.accounts.count,
            Target::Member(member) => member.index() < self.committee().numbers(),
            Target::Institution(institution) => self.registry().institution(institution).is_some(),
        };
        require(exists, Outcome::UnknownAccount)?;
        let oversight = self.oversight();
        // Restrictions of single accounts must not keep a whole member or institution from being stopped.
        let takes_room = matches!(target, Target::Account(_))
            && restriction != Restriction::NONE
            && oversight.of(target) == Restriction::NONE;
        require(!takes_room || oversight.restrictions.len() < RESTRICTIONS_MAX, Outcome::LedgerFull)?;
        self.amend_oversight(|its| its.set(target, restriction));
        Ok(Outcome::Settled)
    }

    /// Whether a restriction stops a change of the account's money by this `net` amount.
    #[inline]
    pub fn is_restricted(&self, account: AccountId, holder: HolderCell, net: i128) -> bool {
        !self.oversight().restrictions.is_empty() && self.restriction_on(account, holder).stops(net)
    }

    #[inline(never)]
    fn restriction_on(&self, account: AccountId, holder: HolderCell) -> Restriction {
        self.registry().restriction_on(
            account,
            (holder.member, holder.institution),
            &self.added.members.roster,
        )
    }
}
