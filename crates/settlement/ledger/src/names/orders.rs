//! How many new names a member's orders may use in a day.
//!
//! Each purpose has a ration of its own, so a program that opens accounts without end keeps no freeze from being
//! named, and neither keeps a key from being replaced. An order without a name is never held up.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{MemberOrder, Outcome, PublicKey, ValidatorId};

use super::NameLimits;

const PURPOSES: usize = 3;

fn purpose_of(order: &MemberOrder) -> usize {
    use MemberOrder::*;
    match order {
        OpenAccount { .. } | OpenAccounts { .. } | FreezeAccount { frozen: false, .. } => 0,
        FreezeAccount { frozen: true, .. } | RekeyAccount { .. } => 1,
        RekeyValidator { .. }
        | RekeyValidatorAlone { .. }
        | Switch(_)
        | ChangeOperator(_)
        | SetCurrency(_)
        | Activate(_)
        | ChangeMembers(_)
        | PostContact(_)
        | ImportNames(_)
        | Registry(_) => 2,
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct OrderQuota {
    day: u16,
    /// By member, as far as the last that has used any.
    used: Arc<Vec<[u32; PURPOSES]>>,
}

impl OrderQuota {
    pub fn has_room(&self, member: ValidatorId, order: &MemberOrder, day: u16, limits: &NameLimits) -> bool {
        let used = self.used.get(member.index()).filter(|_| self.day == day);
        used.is_none_or(|used| used[purpose_of(order)] < limits.orders)
    }

    /// A refused order counts for so many that a member can waste no more names than an account can.
    pub fn charge(
        &mut self,
        (member, order): (ValidatorId, &MemberOrder),
        day: u16,
        outcome: Outcome,
        limits: &NameLimits,
    ) {
        if self.day != day {
            *self = Self { day, ..Self::default() };
        }
        let used = Arc::make_mut(&mut self.used);
        used.resize(used.len().max(member.index() + 1), [0; PURPOSES]);
        used[member.index()][purpose_of(order)] +=
            if outcome.is_success() { 1 } else { limits.orders.div_ceil(limits.own.into()) };
    }

    /// A member whose operator key is replaced starts anew, since a thief may have used its names up.
    pub fn forgive_replaced(&mut self, before: &[PublicKey], after: &[PublicKey]) {
        for (used, keys) in Arc::make_mut(&mut self.used).iter_mut().zip(before.iter().zip(after)) {
            if keys.0 != keys.1 {
                *used = [0; PURPOSES];
            }
        }
    }
}
