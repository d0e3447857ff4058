//! Shares out the room for records among the members, and a member's room among the keys of its accounts.
//!
//! A record goes into the pool if it can, and otherwise into its member's own part, as an id does. So that part is
//! still free when the pool runs out. In both, the first half of what a member may have goes to whoever comes. Of the
//! second half, a key may take no more than stays free.
//!
//! Keys are counted, and not accounts, because one institution can have a million accounts under its key. They are
//! counted only in the second half, so that a hold costs no look-up while there is plenty of room.

use std::collections::BTreeMap;

use switchyard_types::{AccountId, Committee, HoldRoom, ValidatorId};

use crate::shares::{Allowance, Capacity, Tally};
use crate::state::State;

/// The records of one kind of life.
#[derive(Default)]
struct Class {
    own: Tally,
    pooled: Tally,
    pooled_by_all: u32,
}

/// How many records count against each share.
#[derive(Default)]
pub struct Occupancy {
    /// The short-lived records, and the long-lived ones.
    classes: [Class; 2],
    by_key: BTreeMap<HoldRoom, u32>,
}

impl Occupancy {
    pub fn change(&mut self, room: HoldRoom, change: i32) {
        let class = &mut self.classes[usize::from(room.is_long)];
        if room.is_pooled {
            class.pooled.change(room.member, change);
            class.pooled_by_all = class.pooled_by_all.strict_add_signed(change);
        } else {
            class.own.change(room.member, change);
        }
        if room.key.is_some() {
            let count = self.by_key.entry(room).or_default();
            *count = count.strict_add_signed(change);
            if *count == 0 {
                self.by_key.remove(&room);
            }
        }
    }

    /// How many records the member has there, and how many more it may have.
    fn used_and_left(
        &self,
        room: HoldRoom,
        allowance: Allowance,
        members: impl Fn() -> Committee,
    ) -> (u32, u32) {
        let class = &self.classes[usize::from(room.is_long)];
        if room.is_pooled {
            let used = class.pooled.of(room.member);
            (used, allowance.left_in_pool(used, class.pooled_by_all))
        } else {
            let used = class.own.of(room.member);
            (used, allowance.own_part(members(), room.member).saturating_sub(used))
        }
    }
}

impl State {
    /// Where `count` more records fit that `account` of `member` has signed for.
    pub(super) fn find_room(
        &self,
        (account, member): (AccountId, ValidatorId),
        is_long: bool,
        count: u32,
    ) -> Option<HoldRoom> {
        let Capacity { short_holds, long_holds, .. } = self.charter.capacity;
        let (allowance, occupancy) = (if is_long { long_holds } else { short_holds }, self.holds.occupancy());
        [true, false].into_iter().find_map(|is_pooled| {
            let mut room = HoldRoom { member: self.sponsor(member), is_long, is_pooled, key: None };
            let (used, left) = occupancy.used_and_left(room, allowance, || self.committee());
            let mut by_key = 0;
            if used >= left {
                let key = self.accounts.get(account).expect("its key has been checked").key;
                room.key = key.0.first_chunk().copied();
                by_key = occupancy.by_key.get(&room).copied().unwrap_or_default();
            }
            (by_key + count <= left).then_some(room)
        })
    }
}
