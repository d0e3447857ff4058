//! Which accounts are one member's, of those that the genesis does not list. An account never changes its member.
//!
//! A few are cheapest to read one by one. A busy network names millions, so they are then learned by ranges, a bit for each.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use switchyard_api::READ_MEMBERSHIP_MAX;
use switchyard_types::AccountId;

const SINGLES_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Membership {
    singles: HashMap<AccountId, bool>,
    /// By the first number of each, which is a multiple of [`READ_MEMBERSHIP_MAX`].
    pages: HashMap<u32, Page>,
}

#[derive(Default)]
struct Page {
    /// So many of its numbers are known, from the first on.
    known: u32,
    is_own: Vec<u64>,
}

fn locate(number: u32) -> (u32, u32) {
    (number - number % READ_MEMBERSHIP_MAX, number % READ_MEMBERSHIP_MAX)
}

impl Membership {
    pub fn is_own(&self, account: AccountId) -> Option<bool> {
        let (first, offset) = locate(account.0);
        match self.pages.get(&first).filter(|page| offset < page.known) {
            Some(page) => Some(page.is_own[offset as usize / 64] >> (offset % 64) & 1 == 1),
            None => self.singles.get(&account).copied(),
        }
    }

    /// The ranges to read for these `strangers`, unless they are few. Accounts are numbered densely, so all in them exist.
    pub fn ranges_for(&self, strangers: &[AccountId]) -> Option<Vec<Range<u32>>> {
        let end =
            strangers.iter().max().filter(|_| self.singles.len() + strangers.len() > SINGLES_MAX)?.0 + 1;
        let rest = |account: &AccountId| {
            let (first, _) = locate(account.0);
            let known = self.pages.get(&first).map_or(0, |page| page.known);
            (first, first + known..end.min(first + READ_MEMBERSHIP_MAX))
        };
        Some(BTreeMap::from_iter(strangers.iter().map(rest)).into_values().collect())
    }

    pub fn learn_singles(&mut self, found: impl Iterator<Item = (AccountId, bool)>) {
        self.singles.extend(found);
    }

    /// Takes the member's `own` accounts in one of the [ranges](Self::ranges_for).
    pub fn learn_range(&mut self, range: Range<u32>, own: &[AccountId]) {
        let (first, _) = locate(range.start);
        let page = self.pages.entry(first).or_default();
        page.known = range.end - first;
        page.is_own.resize(page.known.div_ceil(64) as usize, 0);
        for offset in own.iter().map(|account| account.0 - first) {
            page.is_own[offset as usize / 64] |= 1 << (offset % 64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_lines_among_four_million_accounts_take_a_few_thousand_single_reads_and_a_few_ranges() {
        const ACCOUNTS: u64 = 4_000_000;
        let is_own = |account: &AccountId| account.0 % 49 == 1;
        let (mut membership, mut singles, mut ranges) = (Membership::default(), 0, 0);
        for block in 0..1_000u64 {
            let line = |number: u64| AccountId(((block * 1_000 + number) * 2_654_435_761 % ACCOUNTS) as u32);
            let named = Vec::from_iter((0..1_000).map(line));
            let strangers =
                Vec::from_iter(named.iter().copied().filter(|its| membership.is_own(*its).is_none()));
            let wanted = membership.ranges_for(&strangers);
            if wanted.is_none() {
                singles += strangers.len();
                membership.learn_singles(strangers.iter().map(|its| (*its, is_own(its))));
            }
            for range in wanted.into_iter().flatten() {
                assert!(!range.is_empty() && u64::from(range.end) <= ACCOUNTS);
                membership.learn_range(range.clone(), &Vec::from_iter(range.map(AccountId).filter(is_own)));
                ranges += 1;
            }
            assert!(named.iter().all(|its| membership.is_own(*its) == Some(is_own(its))));
        }
        assert!(singles <= SINGLES_MAX && ranges < 50, "{singles} single reads and {ranges} ranges");
    }
}
