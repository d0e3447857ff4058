//! All that submissions can make a validator keep, and each member's share of it.
//!
//! Every table has a minimum that each member can count on, whatever the others do. The rest is pooled, since
//! equal shares would stop the busiest member.
//!
//! | What grows | Pooled | A member's own | An account's own |
//! |---|---|---|---|
//! | Accounts | half of [`Capacity::accounts`] that is free | an equal part of the other half | |
//! | Accounts opened in a day, keys | see [`Allowance`] | | |
//! | Holds and deals | see [`Allowance`] | | a part for its key; see `holds/room.rs` |
//! | Ids | [`Capacity::ids`] | an equal part of [`Capacity::ids_reserved_per_second`], an order and a rejoin a second | one submission a second, from its member's |
//! | Names | see [`NameLimits`] | | |
//! | Epochs and eras | | see [`crate::seats`] | |
//! | The log | | | |
//!
//! The parts are those of the epoch's members. What a member holds beyond its part counts against the pool, so nothing is
//! taken from anybody when a newcomer makes the parts smaller. A retired member has no part of its own.
//!
//! The log takes whatever is ordered, for which origins take turns. Its pruning follows its bytes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{
    ACCOUNTS_MAX, Action, Committee, Content, Fate, HolderCell, NO_MEMBER, PublicKey, Scope, Timestamp,
    ValidatorId,
};

use crate::memo::{ID_MEMO_BYTES, turn_key};
use crate::names::{NameLimits, day_of};
use crate::register::{KEY_BYTES, Key, Stamp};
use crate::state::State;

const SECOND_MICROS: u64 = 1_000_000;

/// How much the ledger holds at most. It decides fates, so all validators must have the same.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub accounts: u32,
    /// An account takes 22 bytes, so a day adds about a gigabyte at most.
    pub accounts_per_day: Allowance,
    /// Beyond those of the founding accounts.
    pub keys: Allowance,
    /// Records of holds and deals that live for minutes. Two keys can place 28,000 a second each, beside 14,000
    /// of the other members, if each record is kept for 100 seconds.
    pub short_holds: Allowance,
    pub long_holds: Allowance,
    /// An id lives for 65 seconds, so the default carries 984,000 submissions a second.
    pub ids: u64,
    /// What is still admitted once that many are remembered.
    pub ids_reserved_per_second: u32,
    pub names: NameLimits,
}

impl Default for Capacity {
    fn default() -> Self {
        Self {
            accounts: ACCOUNTS_MAX,
            accounts_per_day: Allowance { own: 16_000_000, pool: 32_000_000 },
            keys: Allowance { own: 16_000_000, pool: 32_000_000 },
            short_holds: Allowance { own: 2_000_000, pool: 16_000_000 },
            long_holds: Allowance { own: 2_000_000, pool: 4_000_000 },
            ids: 64_000_000,
            ids_reserved_per_second: 25_000,
            names: NameLimits::default(),
        }
    }
}

/// Room of which each member has an equal part, and a pool beyond that. A member may hold no more of the pool than
/// stays free, so the busiest gets half of it at most, and whoever comes next still finds room.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// For all the members together.
    pub own: u32,
    pub pool: u32,
}

impl Allowance {
    pub(crate) fn own_part(self, members: Committee, member: ValidatorId) -> u32 {
        if members.has(member) { self.own / members.size() as u32 } else { 0 }
    }

    /// How much of what each member has `used` lies beyond its own part, in all.
    fn drawn_by_all(self, used: &[u32], members: Committee) -> u32 {
        (0..)
            .zip(used)
            .map(|(member, count)| count.saturating_sub(self.own_part(members, ValidatorId(member))))
            .sum()
    }

    /// How much more of the pool a member may have, if it has `drawn` so much of what is `drawn_by_all`.
    pub(crate) fn left_in_pool(self, drawn: u32, drawn_by_all: u32) -> u32 {
        self.pool.saturating_sub(drawn_by_all + drawn) / 2
    }

    /// Whether `member` may have so many `more` than it has `used`.
    fn admits(self, used: &[u32], members: Committee, member: ValidatorId, more: u32) -> bool {
        let beyond_own = |count: u32| count.saturating_sub(self.own_part(members, member));
        let has = used.get(member.index()).copied().unwrap_or_default();
        let (drawn, wanted) = (beyond_own(has), beyond_own(has + more));
        wanted == 0 || wanted - drawn <= self.left_in_pool(drawn, self.drawn_by_all(used, members))
    }
}

/// How many of a table's cells count against each member, as far as the last that has had any.
#[derive(Default)]
pub struct Tally(Vec<u32>);

impl Tally {
    pub fn of(&self, member: ValidatorId) -> u32 {
        self.0.get(member.index()).copied().unwrap_or_default()
    }

    pub fn change(&mut self, member: ValidatorId, change: i32) {
        if member != NO_MEMBER {
            self.0.resize(self.0.len().max(member.index() + 1), 0);
            self.0[member.index()] = self.0[member.index()].strict_add_signed(change);
        }
    }
}

/// A count for each member, as far as the last that has any.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Counts(Arc<Vec<u32>>);

impl Counts {
    fn of(&self, member: ValidatorId) -> u32 {
        self.0.get(member.index()).copied().unwrap_or_default()
    }

    fn add(&mut self, member: ValidatorId, more: u32) {
        let counts = Arc::make_mut(&mut self.0);
        counts.resize(counts.len().max(member.index() + 1), 0);
        counts[member.index()] += more;
    }
}

/// What members have used of their shares. What they held at the genesis or the upgrade counts against nobody.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    accounts_opened: Counts,
    /// The day of block time on which `opened_that_day` were opened.
    day: u16,
    opened_that_day: Counts,
    /// The second of block time in which `reserved_ids` were used.
    second: u64,
    reserved_ids: Counts,
}

impl Shares {
    pub fn count_accounts(&mut self, member: ValidatorId, count: u32, now: Timestamp) {
        if std::mem::replace(&mut self.day, day_of(now)) != self.day {
            self.opened_that_day = Counts::default();
        }
        self.opened_that_day.add(member, count);
        self.accounts_opened.add(member, count);
    }
}

/// Leave to use an id from the reserve. It is remembered like an id, so its signer has only one a second.
pub struct Turn {
    key: Key,
    /// Whose reserve it draws on. A member's own orders and rejoins draw on none.
    member: Option<ValidatorId>,
}

impl State {
    pub fn has_room_for_accounts(&self, member: ValidatorId, count: u32, now: Timestamp) -> bool {
        let (shares, capacity, members) = (&self.added.shares, &self.charter.capacity, self.committee());
        let opened = &shares.accounts_opened;
        let inherited = self.accounts.count - opened.0.iter().sum::<u32>();
        let room = capacity.accounts.saturating_sub(inherited);
        let own = room / 2 / members.size() as u32 * members.size() as u32;
        let allowance = Allowance { own, pool: room - own };
        let drawn =
            count.min((opened.of(member) + count).saturating_sub(allowance.own_part(members, member)));
        let today = if shares.day == day_of(now) { &shares.opened_that_day.0[..] } else { &[] };
        self.accounts.count + count <= capacity.accounts
            && (drawn == 0 || allowance.drawn_by_all(&opened.0, members) + drawn <= allowance.pool)
            && capacity.accounts_per_day.admits(today, members, member, count)
    }

    pub fn has_room_for_key(&self, member: ValidatorId, key: &PublicKey) -> bool {
        let (keys, allowance) = (&self.accounts.keys, self.charter.capacity.keys);
        keys.find(key).is_some() || allowance.admits(&keys.sponsored().0, self.committee(), member, 1)
    }

    /// Finds room for the id of a submission for which `member` answers: in the pool, or else by a turn.
    pub fn admit_id(
        &self,
        content: &Content,
        member: ValidatorId,
        now: Timestamp,
    ) -> Result<Option<Turn>, Fate> {
        let (capacity, extent) = (&self.charter.capacity, self.ids.extent());
        if extent.len() < capacity.ids {
            return Ok(None);
        }
        let (shares, second, member) = (&self.added.shares, now.0 / SECOND_MICROS, self.sponsor(member));
        let is_order = matches!(content.action, Action::Member { .. });
        let key = turn_key(content.scope(), is_order, second);
        let payer = match content.scope() {
            Scope::Account(actor) => self.accounts.holder(actor),
            Scope::Member(_) => None,
        };
        let used = if shares.second == second { shares.reserved_ids.of(member) } else { 0 };
        // A member stops one of its accounts from drawing on its reserve by freezing it.
        let may_draw = |payer: HolderCell| {
            !self.is_frozen(payer) && used < capacity.ids_reserved_per_second / self.committee().size() as u32
        };
        if self.ids.find(&key, &extent).is_some() || !payer.is_none_or(may_draw) {
            return Err(Fate::Full);
        }
        Ok(Some(Turn { key, member: payer.map(|_| member) }))
    }

    pub fn take_turn(&mut self, Turn { key, member }: Turn, stamp: Stamp) {
        let mut memo = [0; ID_MEMO_BYTES];
        memo[..KEY_BYTES].copy_from_slice(&key);
        self.ids.push(memo, stamp);
        let (shares, second) = (&mut self.added.shares, stamp.time.0 / SECOND_MICROS);
        if std::mem::replace(&mut shares.second, second) != second {
            shares.reserved_ids = Counts::default();
        }
        member.into_iter().for_each(|member| shares.reserved_ids.add(member, 1));
    }
}
