//! How many new names an account may use in a day. Names are kept for good, so this bounds how fast the
//! validators' disks can be filled with them.
//!
//! An account's first names are its own. Further ones come from its member's share, and then from a pool.
//! Every count only rises within a day, so a refusal holds for the rest of that day.
//!
//! An account that is out of names has some spare ones for claims, so that it holds up no other payer of a list.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_types::{AccountId, Digest, Timestamp, ValidatorId};

use crate::accounts::Words;
use crate::column::Undo;
use crate::pages::Page;

const DAY_MICROS: u64 = 24 * 3600 * 1_000_000;

/// New names in one day of block time, which starts at midnight UTC.
#[derive(Clone, Copy, Debug)]
pub struct NameLimits {
    /// What each account can count on, whatever others do.
    pub own: u16,
    /// The most for one account. It is less than a member's share, so no one account can use that up.
    pub account_max: u32,
    pub member_share: u32,
    pub pool: u32,
    /// The claims that an account may still make once it is out of names.
    pub spare: u16,
    /// What a member's orders may use for each purpose.
    pub orders: u32,
}

impl Default for NameLimits {
    fn default() -> Self {
        Self {
            own: 10_000,
            account_max: 1_000_000,
            member_share: 2_000_000,
            pool: 50_000_000,
            spare: 2_000,
            orders: 1_000_000,
        }
    }
}

pub fn day_of(time: Timestamp) -> u16 {
    (time.0 / DAY_MICROS) as u16
}

/// One account's cell.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Count {
    day: u16,
    /// The names of submissions whose every transfer was of zero or met a frozen account. An account that has
    /// spent as many like this as are its own gets no more, so its member can stop it by freezing it.
    /// Beyond that number, it counts the spare names that were used.
    idle: u16,
    used: u32,
}

/// What accounts have used beyond their own.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Drawn {
    day: u16,
    /// By member, as far as the last that has drawn any.
    shares: Vec<u32>,
    pool: u32,
}

impl Drawn {
    fn on(&self, day: u16, member: ValidatorId) -> (u32, u32) {
        if self.day != day {
            return (0, 0);
        }
        (self.shares.get(member.index()).copied().unwrap_or_default(), self.pool)
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct QuotaOutline {
    /// The table reaches only as far as the highest account that has used a name.
    pub cells: u32,
    pub root: Digest,
    drawn: Arc<Drawn>,
}

pub struct Quota {
    /// A [`Count`] for each account, in a table of the same shape as the balances.
    pub counts: Words,
    cells: u32,
    drawn: Arc<Drawn>,
}

impl Quota {
    pub fn new(outline: QuotaOutline, pages: Vec<Page>) -> Self {
        let QuotaOutline { cells, drawn, .. } = outline;
        Self { counts: Words::new(pages), cells, drawn }
    }

    /// It lacks the root.
    pub fn outline(&self) -> QuotaOutline {
        QuotaOutline { cells: self.cells, root: Digest::ZERO, drawn: self.drawn.clone() }
    }

    fn count(&self, account: AccountId, day: u16) -> Count {
        let cell = (account.0 < self.cells).then(|| self.counts.get(account.0));
        let count = cell.map(|cell| borsh::from_slice::<Count>(cell).expect("a count fills its cell"));
        count.filter(|count| count.day == day).unwrap_or(Count { day, ..Count::default() })
    }

    pub fn has_room(&self, account: AccountId, member: ValidatorId, day: u16, limits: &NameLimits) -> bool {
        let (Count { idle, used, .. }, (share, pool)) =
            (self.count(account, day), self.drawn.on(day, member));
        let may_draw = used < limits.account_max && idle < limits.own;
        used < limits.own.into() || may_draw && (share < limits.member_share || pool < limits.pool)
    }

    pub fn has_spare(&self, account: AccountId, day: u16, limits: &NameLimits) -> bool {
        self.count(account, day).idle.saturating_sub(limits.own) < limits.spare
    }

    /// Counts a claim of an account that has no room. It takes nothing from what others share.
    pub fn charge_spare(&mut self, account: AccountId, day: u16, limits: &NameLimits) {
        let count = self.count(account, day);
        self.set_count(account, Count { idle: count.idle.max(limits.own) + 1, ..count });
    }

    /// Counts one name. It `is_idle` if each of the account's transfers was of zero or met a frozen account.
    pub fn charge(
        &mut self,
        (account, member): (AccountId, ValidatorId),
        day: u16,
        is_idle: bool,
        limits: &NameLimits,
    ) {
        let Count { idle, used, .. } = self.count(account, day);
        if used >= limits.own.into() {
            self.draw(member, day, limits);
        }
        self.set_count(account, Count { day, idle: idle + u16::from(is_idle), used: used + 1 });
    }

    fn set_count(&mut self, account: AccountId, count: Count) {
        if self.cells <= account.0 {
            self.cells = (account.0 + 1).next_multiple_of(Words::PAGE_CELLS as u32);
            self.counts.extend_to(self.cells);
        }
        let mut cell = [0; 8];
        borsh::to_writer(&mut cell[..], &count).expect("a count fills its cell");
        self.counts.set(account.0, cell);
    }

    fn draw(&mut self, member: ValidatorId, day: u16, limits: &NameLimits) {
        let drawn = Arc::make_mut(&mut self.drawn);
        if drawn.day != day {
            *drawn = Drawn { day, ..Drawn::default() };
        }
        drawn.shares.resize(drawn.shares.len().max(member.index() + 1), 0);
        match &mut drawn.shares[member.index()] {
            share if *share < limits.member_share => *share += 1,
            _ => drawn.pool += 1,
        }
    }

    pub fn undo(&mut self, undo: &Undo<8>, before: &QuotaOutline) {
        self.counts.undo(undo, before.cells);
        (self.cells, self.drawn) = (before.cells, before.drawn.clone());
    }
}
