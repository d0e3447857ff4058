//! The overseer, and its restrictions of debits and credits.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, InstitutionId, Registry, Roster, ValidatorId};

/// The accounts that a restriction covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Account(AccountId),
    /// Those that the member has opened or cares for, apart from those of open institutions.
    Member(ValidatorId),
    Institution(InstitutionId),
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Account(account) => write!(f, "account {account}"),
            Self::Member(member) => write!(f, "the accounts of member {member}"),
            Self::Institution(institution) => write!(f, "the accounts of institution {institution}"),
        }
    }
}

/// What the overseer has stopped.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Restriction {
    pub debits: bool,
    pub credits: bool,
}

impl Restriction {
    pub const NONE: Self = Self { debits: false, credits: false };
    pub const BOTH: Self = Self { debits: true, credits: true };

    #[must_use]
    pub fn or(self, other: Self) -> Self {
        Self { debits: self.debits || other.debits, credits: self.credits || other.credits }
    }

    /// Whether it stops a change of an account's money by this `net` amount.
    pub fn stops(self, net: i128) -> bool {
        self.debits && net < 0 || self.credits && net > 0
    }
}

impl fmt::Display for Restriction {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match (self.debits, self.credits) {
            (true, true) => "debits and credits",
            (true, false) => "debits",
            (false, true) => "credits",
            (false, false) => "nothing",
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Oversight {
    /// One that has retired can give no order.
    pub overseer: Option<ValidatorId>,
    /// A rollback may have undone restrictions, so every account waits until the overseer has resumed.
    pub is_awaited: bool,
    /// In ascending order of their targets.
    pub restrictions: Vec<(Target, Restriction)>,
}

impl Oversight {
    /// The restriction that names this very `target`.
    pub fn of(&self, target: Target) -> Restriction {
        self.place_of(target).map_or(Restriction::NONE, |place| self.restrictions[place].1)
    }

    pub fn set(&mut self, target: Target, restriction: Restriction) {
        match (self.place_of(target), restriction) {
            (Ok(place), Restriction::NONE) => _ = self.restrictions.remove(place),
            (Ok(place), _) => self.restrictions[place].1 = restriction,
            (Err(_), Restriction::NONE) => {}
            (Err(place), _) => self.restrictions.insert(place, (target, restriction)),
        }
    }

    fn place_of(&self, target: Target) -> Result<usize, usize> {
        self.restrictions.binary_search_by_key(&target, |(its, _)| *its)
    }

    /// The overseer, while every account waits for it.
    pub fn awaited(&self) -> Option<ValidatorId> {
        self.overseer.filter(|_| self.is_awaited)
    }
}

impl Registry {
    /// All that is stopped for an `account` of this `member` and this `institution`.
    pub fn restriction_on(
        &self,
        account: AccountId,
        (member, institution): (ValidatorId, Option<InstitutionId>),
        roster: &Roster,
    ) -> Restriction {
        let oversight = self.oversight();
        let by_holder = match institution.and_then(|its| self.institution(its)) {
            // Nobody could freeze or re-key its accounts.
            Some(record) if roster.keeper(record.sponsor).is_none() => Restriction::BOTH,
            Some(record) if record.is_open() => Restriction::NONE,
            _ => self.restriction_of_member(member, roster),
        };
        let by_institution = institution.map(|its| oversight.of(Target::Institution(its)));
        by_holder.or(oversight.of(Target::Account(account))).or(by_institution.unwrap_or_default())
    }

    /// What is stopped for the own accounts of `member`, by its number or by its keeper's.
    pub fn restriction_of_member(&self, member: ValidatorId, roster: &Roster) -> Restriction {
        let of = |member| self.oversight().of(Target::Member(member));
        of(member).or(roster.keeper(member).filter(|keeper| *keeper != member).map(of).unwrap_or_default())
    }
}
