//! What a rollback keeps of the blocks that it gives up: all that took authority away from somebody.
//!
//! The decision lists it, so every approver signs it, and the recovery's block applies it. That takes version 4.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Contact, CurrencyId, Digest, EpochConfig, FormatVersion, Height, PublicKey, Role, Rollback,
    ValidatorId, encode,
};

/// The epoch's extension that holds the height of the last rollback.
const LAST_ROLLBACK: u16 = 4;
/// The epoch's extension that holds the [`Leaver`]s who have yet to lose their seats again.
const LEAVERS: u16 = 6;
/// The epoch's extension, with no bytes, which says that a rollback [awaits its confirmation](EpochConfig::awaits_confirmation).
const AWAITS_CONFIRMATION: u16 = 16;

/// An order whose effect lasts until its member gives another on the same subject.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum StandingOrder {
    Post(Contact),
    Freeze {
        account: AccountId,
    },
    Rekey {
        account: AccountId,
        key: PublicKey,
    },
    /// A motion has made the account `successor` the issuer. That account is lost, so the rollback only takes the currency from the
    /// issuer before it. This takes version 5.
    Dismiss {
        currency: CurrencyId,
        successor: AccountId,
    },
    /// A motion has named this overseer, or none. This takes version 5.
    Oversee {
        overseer: Option<ValidatorId>,
    },
}

impl StandingOrder {
    /// The first version in which a rollback keeps it.
    pub fn version(&self) -> FormatVersion {
        if let Self::Dismiss { .. } | Self::Oversee { .. } = self {
            FormatVersion::V5
        } else {
            FormatVersion::V4
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leaver {
    pub member: ValidatorId,
    pub successor: Option<ValidatorId>,
}

/// Applying it twice does no more than applying it once, since one decision may end two epochs.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Salvage {
    pub validator_keys: Vec<(ValidatorId, PublicKey)>,
    pub operator_keys: Vec<(ValidatorId, PublicKey)>,
    /// One handoff takes only one seat, so each of the epochs after the recovery retires the next of these. They replace those
    /// of an earlier rollback, whom the quorum may need by now.
    pub leavers: Vec<Leaver>,
    pub orders: Vec<(ValidatorId, StandingOrder)>,
    /// The base is the block of an earlier decision, and an honest validator has sealed it. So the members have approved
    /// whatever that one keeps.
    pub adopts_base: bool,
}

impl Salvage {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Whether a rollback that names this `version` can hold it.
    pub(crate) fn suits(&self, version: Option<FormatVersion>) -> bool {
        self.orders.iter().all(|(_, order)| Some(order.version()) <= version)
    }

    pub fn keys(&self, role: Role) -> &[(ValidatorId, PublicKey)] {
        if role == Role::Validator { &self.validator_keys } else { &self.operator_keys }
    }

    /// Whether its approvers have also approved the `earlier` one, on which their decision builds.
    pub(crate) fn covers(&self, earlier: &Self) -> bool {
        fn has_all<T: PartialEq>(own: &[T], earlier: &[T]) -> bool {
            earlier.iter().all(|its| own.contains(its))
        }
        let Self { validator_keys, operator_keys, leavers, orders, adopts_base: _ } = earlier;
        self.adopts_base
            || has_all(&self.validator_keys, validator_keys)
                && has_all(&self.operator_keys, operator_keys)
                && self.leavers.starts_with(leavers)
                && has_all(&self.orders, orders)
    }
}

impl EpochConfig {
    /// Makes this the first epoch after a `rollback`, whose block has this `height`.
    pub fn take_rollback(&mut self, rollback: &Rollback, height: Height) {
        self.retire_numbers_below(rollback.next_member);
        self.version = self.version.max(rollback.version.unwrap_or(self.version));
        if self.version < FormatVersion::V4 {
            return;
        }
        self.extensions.set(LAST_ROLLBACK, encode(&height));
        let (members, Salvage { validator_keys, operator_keys, leavers, .. }) =
            (self.committee(), &rollback.salvage);
        for (keys, newer) in [(&mut self.validators, validator_keys), (&mut self.operators, operator_keys)] {
            for (member, key) in newer.iter().filter(|(member, _)| members.has(*member)) {
                keys[member.index()] = *key;
            }
        }
        self.set_leavers(leavers.clone());
        // Such a rollback names its version. A block that only activates version 5 is made as release 0.8.0 makes it.
        if rollback.version >= Some(FormatVersion::V5) && !(validator_keys.is_empty() && leavers.is_empty()) {
            self.extensions.set(AWAITS_CONFIRMATION, Vec::new());
        }
    }

    /// The block of the last rollback that has led into version 4 or a later one.
    pub fn last_rollback(&self) -> Option<Height> {
        borsh::from_slice(self.extensions.get(LAST_ROLLBACK)?).ok()
    }

    /// The members whose retirement a rollback has undone, and who still have their seats.
    pub fn leavers(&self) -> Vec<Leaver> {
        self.extensions.get(LEAVERS).and_then(|bytes| borsh::from_slice(bytes).ok()).unwrap_or_default()
    }

    /// Retired keys have sealed a rollback, and prove nothing to a checker that knows better. So once the last leaver has gone, one
    /// more epoch ends by itself, in a handoff that only the present keys seal.
    pub fn awaits_confirmation(&self) -> bool {
        self.extensions.get(AWAITS_CONFIRMATION).is_some()
    }

    /// Whether a rollback has yet to retire a member or to be confirmed. Payments and orders wait for that.
    pub fn is_completing_a_rollback(&self) -> bool {
        self.awaits_confirmation() || !self.leavers().is_empty()
    }

    /// For the configuration that follows `ended` by an ordinary proposal. If that handoff confirms a rollback, it begins an era, so
    /// that every checkpoint and every source keeps it.
    pub fn confirm_rollback(&mut self, ended: &Self, parent: &Digest) {
        if ended.awaits_confirmation() && ended.leavers().is_empty() {
            self.extensions.remove(AWAITS_CONFIRMATION);
            self.begin_era(parent);
        }
    }

    /// The caller retires it.
    pub fn take_leaver(&mut self) -> Option<Leaver> {
        let mut leavers = self.leavers().into_iter();
        let next = leavers.next()?;
        self.set_leavers(leavers.collect());
        Some(next)
    }

    /// Keeps only retirements that can be carried out. A successor that leaves too hands the accounts on to its own.
    fn set_leavers(&mut self, mut leavers: Vec<Leaver>) {
        let mut staying = Vec::from_iter(self.committee().validators());
        leavers
            .retain(|its| staying.len() > 1 && staying.extract_if(.., |one| *one == its.member).count() > 0);
        let named = leavers.clone();
        let next = |one: &ValidatorId| named.iter().find(|its| its.member == *one)?.successor;
        for Leaver { successor, .. } in &mut leavers {
            *successor =
                std::iter::successors(*successor, next).take(named.len()).find(|one| staying.contains(one));
        }
        match leavers.is_empty() {
            true => self.extensions.remove(LEAVERS),
            false => self.extensions.set(LEAVERS, encode(&leavers)),
        }
    }
}
