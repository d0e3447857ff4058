//! All that submissions can make a validator keep, and each member's share of it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::formats::*;
use crate::memo::{ID_MEMO_BYTES, turn_key};
use crate::names::NameLimits;
use crate::register::{KEY_BYTES, Key, Stamp};
use crate::state::State;

const VERSION_1_IDS_MAX: u64 = 24_000_000;
const SECOND_MICROS: u64 = 1_000_000;

/// How much the ledger holds at most. It decides fates, so all validators must have the same.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub accounts: u32,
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
            ids: 64_000_000,
            ids_reserved_per_second: 25_000,
            names: NameLimits::default(),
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

    fn add(&mut self, member: ValidatorId) {
        let counts = Arc::make_mut(&mut self.0);
        counts.resize(counts.len().max(member.index() + 1), 0);
        counts[member.index()] += 1;
    }
}

/// What members have used of their shares in version 2. What they held before counts against nobody.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    accounts_opened: Counts,
    /// The second of block time in which `reserved_ids` were used.
    second: u64,
    reserved_ids: Counts,
}

/// Leave to use an id from the reserve. It is remembered like an id, so its signer has only one a second.
pub struct Turn {
    key: Key,
    /// Whose reserve it draws on. A member's own orders and rejoins draw on none.
    member: Option<ValidatorId>,
}

impl State {
    pub fn open_account(&mut self, member: ValidatorId, key: PublicKey) -> Outcome {
        if self.version() == FormatVersion::V1 {
            return self.accounts.open(member, key);
        }
        if !self.has_room_for_account(member) {
            return Outcome::LedgerFull;
        }
        let outcome = self.accounts.open(member, key);
        if outcome.is_success() {
            self.added.shares.accounts_opened.add(member);
        }
        outcome
    }

    fn has_room_for_account(&self, member: ValidatorId) -> bool {
        let (opened, members) = (&self.added.shares.accounts_opened, self.operators().len() as u32);
        let inherited = self.accounts.count - opened.0.iter().sum::<u32>();
        let room = self.charter.capacity.accounts.saturating_sub(inherited);
        let own = room / 2 / members;
        let pooled: u32 = opened.0.iter().map(|count| count.saturating_sub(own)).sum();
        opened.of(member) < own || pooled < room - own * members
    }

    /// Finds room for the id of a submission for which `member` answers: in the pool, or else by a turn.
    pub fn admit_id(
        &self,
        content: &Content,
        member: ValidatorId,
        now: Timestamp,
    ) -> Result<Option<Turn>, Fate> {
        let (capacity, extent) = (&self.charter.capacity, self.ids.extent());
        if self.version() == FormatVersion::V1 {
            return if extent.len() < capacity.ids.min(VERSION_1_IDS_MAX) {
                Ok(None)
            } else {
                Err(Fate::Full)
            };
        }
        if extent.len() < capacity.ids {
            return Ok(None);
        }
        let (shares, second) = (&self.added.shares, now.0 / SECOND_MICROS);
        let is_order = matches!(content.action, Action::Member { .. });
        let key = turn_key(content.scope(), is_order, second);
        let payer = transfers_of(content).first().and_then(|transfer| self.accounts.get(transfer.from));
        let used = if shares.second == second { shares.reserved_ids.of(member) } else { 0 };
        // A member stops one of its accounts from drawing on its reserve by freezing it.
        let may_draw = |payer: Account| {
            !payer.frozen && used < capacity.ids_reserved_per_second / self.operators().len() as u32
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
        member.into_iter().for_each(|member| shares.reserved_ids.add(member));
    }
}
