//! Follows accounts through stored blocks, for heights that the ledger no longer holds.

use std::collections::{BTreeMap, BTreeSet};

use switchyard_types::{
    Account, AccountId, AccountOrder, Action, Block, Entry, INSTITUTION_FENCES, MemberOrder, Outcome,
    Posting, PublicKey, Salvage, StandingOrder, ValidatorId,
};

/// Each is None for as long as it does not exist.
pub type FollowedAccounts = BTreeMap<AccountId, Option<Account>>;

fn postings(entry: &Entry) -> impl Iterator<Item = Posting> {
    entry.submission.content.lines().zip(&entry.outcomes).flat_map(|(line, outcome)| line.postings(*outcome))
}

/// Takes some accounts from one height to a later one.
#[derive(Default)]
pub struct Replay {
    /// The fences that the blocks so far have raised.
    fences: BTreeMap<PublicKey, u64>,
    /// The accounts that those blocks have opened or given a key.
    keyed: Vec<AccountId>,
}

impl Replay {
    /// Applies the next block, but for its fences.
    pub fn follow(&mut self, accounts: &mut FollowedAccounts, block: &Block) {
        for entry in &block.entries {
            for Posting { account, balance, held } in postings(entry) {
                if let Some(Some(account)) = accounts.get_mut(&account) {
                    account.balance = account.balance.wrapping_add(balance as u64);
                    account.held = account.held.wrapping_add(held as u64);
                }
            }
            match (&entry.submission.content.action, &entry.outcomes[..]) {
                (Action::Member { member, order }, [outcome]) if outcome.is_success() => {
                    self.obey(accounts, *member, order, *outcome);
                }
                (Action::Account { order: AccountOrder::RaiseFence { number }, .. }, [Outcome::Settled])
                    if !(INSTITUTION_FENCES.contains(number) && block.header.has_institutions()) =>
                {
                    self.fences.insert(entry.submission.key, *number);
                }
                _ => {}
            }
        }
    }

    /// Applies the orders that a rollback has kept, which its block does not list.
    pub fn keep(&mut self, accounts: &mut FollowedAccounts, salvage: &Salvage) {
        for &(member, ref kept) in &salvage.orders {
            let (account, order) = match *kept {
                StandingOrder::Freeze { account } => {
                    (account, MemberOrder::FreezeAccount { account, frozen: true })
                }
                StandingOrder::Rekey { account, key } => {
                    (account, MemberOrder::RekeyAccount { account, key })
                }
                StandingOrder::Post(_) | StandingOrder::Dismiss { .. } | StandingOrder::Oversee { .. } => {
                    continue;
                }
            };
            if accounts.get(&account) != Some(&Some(Account::RETIRED)) {
                self.obey(accounts, member, &order, Outcome::Settled);
            }
        }
    }

    fn obey(
        &mut self,
        accounts: &mut FollowedAccounts,
        member: ValidatorId,
        order: &MemberOrder,
        outcome: Outcome,
    ) {
        if let Some((numbers, opened)) = order.opened(member, outcome) {
            for (id, account) in accounts.range_mut(numbers) {
                *account = Some(opened);
                self.keyed.push(*id);
            }
        }
        match *order {
            MemberOrder::FreezeAccount { account: id, frozen } => {
                accounts.get_mut(&id).into_iter().flatten().for_each(|account| account.frozen = frozen);
            }
            MemberOrder::Registry(ref order) => {
                let (institution, runs) = order.adopted().unwrap_or_default();
                for run in runs {
                    let adopted = accounts.range_mut(run).filter_map(|(_, account)| account.as_mut());
                    adopted.for_each(|account| account.institution = Some(institution));
                }
            }
            MemberOrder::RekeyAccount { account: id, key } => {
                if let Some(Some(account)) = accounts.get_mut(&id) {
                    account.key = key;
                    self.keyed.push(id);
                }
            }
            _ => {}
        }
    }

    /// Sets the fences. `fences_at_start` gives, for keys that the accounts did not have at first, those fences that
    /// had been raised before the first block.
    pub fn finish<E>(
        self,
        accounts: &mut FollowedAccounts,
        fences_at_start: impl FnOnce(BTreeSet<PublicKey>) -> Result<BTreeMap<PublicKey, u64>, E>,
    ) -> Result<(), E> {
        let keys = self.keyed.iter().filter_map(|id| accounts[id]).map(|account| account.key);
        let unknown: BTreeSet<_> = keys.filter(|key| !self.fences.contains_key(key)).collect();
        let earlier = if unknown.is_empty() { BTreeMap::new() } else { fences_at_start(unknown.clone())? };
        for account in accounts.values_mut().flatten() {
            let unchanged = if unknown.contains(&account.key) { 0 } else { account.fence };
            account.fence =
                self.fences.get(&account.key).or(earlier.get(&account.key)).map_or(unchanged, |fence| *fence);
        }
        Ok(())
    }
}
