//! The motion that admits or retires one member, and a newcomer's application.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use switchyard_crypto::{Context, Purpose};

use crate::limits::{NAME_BYTES_MAX, VALIDATORS_MAX};
use crate::{
    Approvable, Contact, EpochConfig, FaultModel, FormatVersion, Member, NetworkId, Outcome, PublicKey,
    Roster, SecretKey, Signature, Switch, ValidatorId, ValidatorSet, encode,
};

/// It takes effect when the epoch ends. Only one can wait for that at a time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MembershipMotion {
    /// Must equal [`Header::motions`] when it is ordered, so approvals are used once and lapse.
    pub number: u64,
    /// For an admission, the next number that has never been given out. From version 4 on it may pass over
    /// [numbers of a lost chain](EpochChain::next_member), which are then retired.
    pub member: ValidatorId,
    pub change: MembershipChange,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum MembershipChange {
    Admit(Box<MemberApplication>),
    /// Without a `successor`, the accounts in the member's care are frozen. A later motion can retire the same member
    /// again, to name one.
    Retire {
        successor: Option<ValidatorId>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberApplication {
    pub member: Member,
    pub contact: Contact,
    /// Of both fields above, by the validator key and then by the operator key.
    pub signatures: [Signature; 2],
}

impl Approvable for MembershipMotion {
    const PURPOSE: Purpose = Purpose::Membership;
}

impl MemberApplication {
    pub fn sign(
        network: &NetworkId,
        name: String,
        contact: Contact,
        validator: &SecretKey,
        operator: &SecretKey,
    ) -> Self {
        let member =
            Member { name, validator_key: validator.public_key(), operator_key: operator.public_key() };
        let sign = |context, part: &(Member, Contact)| {
            Ok::<_, std::convert::Infallible>(operator.sign(&context, &encode(part)))
        };
        let Ok(application) = Self::sign_with(network, (member, contact), validator, sign);
        application
    }

    /// The same, for an operator whose key signs elsewhere and may fail to.
    pub fn sign_with<E>(
        network: &NetworkId,
        part: (Member, Contact),
        validator: &SecretKey,
        operator: impl FnOnce(Context, &(Member, Contact)) -> Result<Signature, E>,
    ) -> Result<Self, E> {
        let context = Context::new(Purpose::Application, network);
        let signatures = [validator.sign(&context, &encode(&part)), operator(context, &part)?];
        Ok(Self { member: part.0, contact: part.1, signatures })
    }

    pub fn keys(&self) -> [PublicKey; 2] {
        [self.member.validator_key, self.member.operator_key]
    }

    #[must_use]
    pub fn is_signed_for(&self, network: &NetworkId) -> bool {
        let (context, message) =
            (Context::new(Purpose::Application, network), encode(&(&self.member, &self.contact)));
        self.keys()
            .iter()
            .zip(&self.signatures)
            .all(|(key, signature)| key.verifies(&context, &message, signature))
    }

    /// Why no submission may hold it.
    pub fn flaw(&self) -> Option<&'static str> {
        let name = &self.member.name;
        if !(1..=NAME_BYTES_MAX).contains(&name.len()) || name.contains(char::is_control) {
            Some("a member's name has 1 to 64 bytes, and no control characters")
        } else if self.contact.peer.is_none() || self.contact.api.is_none() {
            Some("an application gives both of the validator's addresses")
        } else {
            self.contact.flaw()
        }
    }
}

/// What a [`MembershipMotion`] is judged against.
pub struct Membership<'a> {
    pub founders: &'a [Member],
    pub epoch: &'a EpochConfig,
    pub roster: &'a Roster,
    pub motions: u64,
    pub pending_switch: Option<&'a Switch>,
}

impl MembershipMotion {
    pub fn application(&self) -> Option<&MemberApplication> {
        match &self.change {
            MembershipChange::Admit(application) => Some(application),
            MembershipChange::Retire { .. } => None,
        }
    }

    /// How many members it leaves of the `present` ones, within what a network can have.
    pub fn size_after(&self, present: ValidatorSet) -> usize {
        let others = present.iter().filter(|member| *member != self.member).count();
        (others + usize::from(self.application().is_some())).clamp(1, VALIDATORS_MAX)
    }

    /// Gives or takes the seat. The motion must have no [flaw](Self::flaw) in that epoch.
    pub fn apply_to(&self, epoch: &mut EpochConfig) {
        match self.application().map(MemberApplication::keys) {
            Some([validator, operator]) => {
                epoch.retire_numbers_below(self.member.0);
                epoch.admit(validator, operator);
            }
            None => epoch.retire(self.member),
        }
    }

    /// Why it is unsafe in this `epoch`, whatever its version. A majority of an earlier set of members could go on beside the
    /// present one, and liars could join it after the pilot.
    pub fn hazard(&self, epoch: &EpochConfig) -> Option<&'static str> {
        let changes_seats = self.application().is_some() || epoch.committee().has(self.member);
        (changes_seats && epoch.model == FaultModel::Crash).then_some(
            "the members cannot change under `raft`. Switch to a Byzantine protocol first, or hand a seat over by replacing its operator key",
        )
    }

    /// The outcome with which the ledger refuses the motion, however many approve it, and the reason.
    pub fn flaw(&self, present: &Membership) -> Option<(Outcome, &'static str)> {
        if self.number != present.motions {
            return Some((Outcome::Lapsed, "a motion has been carried since this one was written"));
        }
        if present.pending_switch.is_some_and(|switch| switch.model > present.epoch.model) {
            return Some((
                Outcome::SwitchPending,
                "the members cannot change while a switch to a Byzantine protocol is pending",
            ));
        }
        if let Some(hazard) =
            self.hazard(present.epoch).filter(|_| present.epoch.version >= FormatVersion::V5)
        {
            return Some((Outcome::UnsuitableProtocol, hazard));
        }
        match &self.change {
            MembershipChange::Admit(application) => present.bar_to_admitting(self.member, application),
            MembershipChange::Retire { successor } => {
                present.bar_to_retiring(self.member, *successor).map(|reason| (Outcome::Lapsed, reason))
            }
        }
    }
}

impl Membership<'_> {
    fn bar_to_admitting(
        &self,
        member: ValidatorId,
        application: &MemberApplication,
    ) -> Option<(Outcome, &'static str)> {
        let (committee, keys) = (self.epoch.committee(), application.keys());
        let is_unfit = |key: &PublicKey| {
            key.is_weak() || self.epoch.validators.contains(key) || self.epoch.operators.contains(key)
        };
        let has_its_name = |other| self.roster.name(self.founders, other) == Some(&application.member.name);
        Some(match () {
            _ if member.index() < committee.numbers() => {
                (Outcome::Lapsed, "the next member gets another number")
            }
            _ if member.index() > committee.numbers() && self.epoch.version < FormatVersion::V4 => (
                Outcome::Lapsed,
                "only version 4 can pass over a number, such as one that a lost chain has given out. Activate it first",
            ),
            _ if member.index() >= VALIDATORS_MAX => {
                (Outcome::LedgerFull, "all the members' numbers have been given out")
            }
            _ if keys[0] == keys[1] || keys.iter().any(is_unfit) => (
                Outcome::WeakKey,
                "the newcomer needs two sound keys that no other member has, and no retired one",
            ),
            _ if committee.validators().any(has_its_name) => {
                (Outcome::Lapsed, "a member has that name already")
            }
            _ => return None,
        })
    }

    fn bar_to_retiring(&self, member: ValidatorId, successor: Option<ValidatorId>) -> Option<&'static str> {
        let committee = self.epoch.committee();
        let departure = self.roster.departures.iter().rfind(|departure| departure.member == member);
        let thaws = successor.is_some() && departure.is_some_and(|departure| departure.successor.is_none());
        Some(match () {
            _ if !committee.has(member) && !thaws => "there is no such member, or it has retired already",
            _ if successor.is_some_and(|successor| successor == member || !committee.has(successor)) => {
                "the successor must be another of the present members"
            }
            _ if committee.has(member) && committee.size() == 1 => "the last member cannot retire",
            _ => return None,
        })
    }
}
