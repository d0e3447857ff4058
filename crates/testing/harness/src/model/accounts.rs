//! The model's accounts. One that is still as it was founded or opened takes no memory.

use std::ops::Range;

use foldhash::HashMap;
use switchyard_types::{AccountId, CurrencyId, Genesis, NO_MEMBER, TestNetwork, ValidatorId};

use super::Holding;

pub struct Accounts {
    test: TestNetwork,
    members: u32,
    currencies: u32,
    count: u32,
    /// For each run of accounts that was added after the genesis: its first number, and how its accounts began.
    added: Vec<(u32, Holding)>,
    /// Those that have changed since [`Self::compact`], or in more than their balance.
    changed: HashMap<AccountId, Holding>,
    /// The balances of the other changed ones. As bytes they need no alignment, which saves a quarter of the memory.
    balances: HashMap<AccountId, [u8; 8]>,
    /// The runs of accounts that members have opened, in order.
    pub(super) opened: Vec<(Range<AccountId>, ValidatorId)>,
    /// Those that have retired without a successor.
    pub(super) frozen_members: Vec<ValidatorId>,
}

impl Accounts {
    pub fn founded(genesis: &Genesis, test: TestNetwork) -> Self {
        let (members, currencies) = (genesis.members.len() as u32, genesis.currencies.len().max(1) as u32);
        let (added, changed, balances, opened, frozen_members) = Default::default();
        Self {
            test,
            members,
            currencies,
            count: test.accounts,
            added,
            changed,
            balances,
            opened,
            frozen_members,
        }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// What the genesis has given out of the currency with this `number`.
    pub(super) fn founding_supply(&self, number: u32) -> u64 {
        let round = self.members * self.currencies;
        let in_last_round =
            (self.test.accounts % round).saturating_sub(number * self.members).min(self.members);
        u64::from(self.test.accounts / round * self.members + in_last_round) * self.test.opening_balance
    }

    pub fn get(&self, account: AccountId) -> Option<Holding> {
        let is_orphan =
            !self.frozen_members.is_empty() && self.frozen_members.contains(&self.member_of(account));
        self.stored(account).map(|holding| Holding { frozen: holding.frozen || is_orphan, ..holding })
    }

    pub fn member_of(&self, account: AccountId) -> ValidatorId {
        match self.opened.get(self.opened.partition_point(|(run, _)| run.end <= account)) {
            _ if account.0 < self.test.accounts => ValidatorId((account.0 % self.members) as u16),
            Some((run, member)) if run.contains(&account) => *member,
            _ => NO_MEMBER,
        }
    }

    fn stored(&self, account: AccountId) -> Option<Holding> {
        let unchanged = || (account.0 < self.count).then(|| self.compacted(account));
        self.changed.get(&account).copied().or_else(unchanged)
    }

    /// Panics if there is no such account.
    pub fn get_mut(&mut self, account: AccountId) -> &mut Holding {
        let holding = self.stored(account).expect("the account exists");
        self.changed.entry(account).or_insert(holding)
    }

    /// Adds accounts until there are `count`.
    pub fn extend_to(&mut self, count: u32, each: Holding) {
        if count > self.count {
            self.added.push((std::mem::replace(&mut self.count, count), each));
        }
    }

    /// Changes no account, and frees memory.
    pub fn compact(&mut self) {
        let mut changed = std::mem::take(&mut self.changed);
        let is_plain = |account: &AccountId, now: &mut Holding| {
            *now == Holding { balance: now.balance, ..self.initial(*account) }
        };
        let plain: Vec<_> =
            changed.extract_if(is_plain).map(|(account, now)| (account, now.balance.to_le_bytes())).collect();
        for (account, balance) in plain {
            self.balances.insert(account, balance);
        }
        self.changed = changed;
    }

    fn compacted(&self, account: AccountId) -> Holding {
        let initial = self.initial(account);
        let balance = self.balances.get(&account).copied().map_or(initial.balance, u64::from_le_bytes);
        Holding { balance, ..initial }
    }

    fn initial(&self, AccountId(number): AccountId) -> Holding {
        if number >= self.test.accounts {
            return self.added[self.added.partition_point(|(first, _)| *first <= number) - 1].1;
        }
        let currency = CurrencyId((number / self.members % self.currencies) as u8);
        Holding { balance: self.test.opening_balance, currency, ..Holding::default() }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use switchyard_types::{Committee, FaultModel, Timestamp};

    use super::*;
    use crate::model::totals;

    fn founded(count: u32) -> Accounts {
        let test = TestNetwork::new(1, count, 10);
        let genesis = test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
        Accounts::founded(&genesis.with_test_currencies(&[("EUR".into(), 2), ("JPY".into(), 0)]), test)
    }

    fn all(accounts: &Accounts) -> Vec<Holding> {
        (0..).map_while(|number| accounts.get(AccountId(number))).collect()
    }

    #[test]
    fn the_founding_supplies_are_the_sums_of_the_accounts() {
        for accounts in (8..30).map(founded) {
            let supplies = [0, 1].map(|number| u128::from(accounts.founding_supply(number)));
            assert_eq!(Vec::from_iter(totals(all(&accounts)).into_values()), supplies);
        }
    }

    #[test]
    fn it_behaves_as_a_plain_list_however_often_it_is_compacted() {
        let (mut accounts, mut rng) = (founded(20), rand_chacha::ChaCha8Rng::seed_from_u64(1));
        let mut list = all(&accounts);
        for _ in 0..2_000 {
            let number = rng.random_range(0..list.len());
            let (balance, held, frozen) = (rng.random(), rng.random_range(0..2), rng.random_bool(0.2));
            list[number] = Holding { balance, held, frozen, ..list[number] };
            *accounts.get_mut(AccountId(number as u32)) = list[number];
            if rng.random_bool(0.01) {
                list.resize(list.len() + 3, list[number]);
                accounts.extend_to(list.len() as u32, list[number]);
            }
            if rng.random_bool(0.1) {
                accounts.compact();
            }
            assert_eq!(all(&accounts), list);
        }
    }
}
