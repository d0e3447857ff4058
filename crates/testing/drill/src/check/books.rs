//! A replay of the chain by the rules of crates/settlement/ledger/README.md. The model says what each line does, and this file says whether its
//! submission may be in the block at all. A drill's network opens and re-keys no account.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use switchyard_harness::model::{Holding, Model};
use switchyard_harness::replay::is_timely;
use switchyard_types::{
    Account, AccountId, AccountOrder, Action, After, Block, Content, Currency, Cut, Entry, Header, Height,
    LineRef, MemberOrder, Name, Offset, Outcome, Scope, Submission, SubmissionId, TestNetwork, Transfer,
    ValidatorId, ValidatorSet, limits,
};

use super::chain::Chain;
use super::crypto::{SUBMISSION, Signatures, account_key};
use super::{Findings, Promise, map_in_parallel};
use crate::record::{IncidentKind, Record, Sighting};

/// A proposal may release as few as 64 holds, and may make several blocks before it does. A drill has too few holds to need more
/// blocks than this.
const RELEASE_BLOCKS_MAX: u64 = 16;

/// How many lines had each operation and outcome.
pub type Operations = BTreeMap<&'static str, BTreeMap<&'static str, u64>>;

/// An id in its scope.
pub type Key = (Scope, SubmissionId);

pub fn key_of(submission: &Submission) -> Key {
    (submission.content.scope(), submission.content.id)
}

/// A value at the end of block 0, and of each block that changed it.
struct Changes<T>(Vec<(Height, T)>);

impl<T: Clone + PartialEq> Changes<T> {
    fn new(first: T) -> Self {
        Self(vec![(Height(0), first)])
    }

    fn set(&mut self, height: Height, value: &T) {
        if self.at(height) != value {
            self.0.pop_if(|(changed, _)| *changed == height);
            self.0.push((height, value.clone()));
        }
    }

    /// The value at `height`, and all the later ones.
    fn since(&self, height: Height) -> &[(Height, T)] {
        &self.0[self.0.partition_point(|(changed, _)| *changed <= height) - 1..]
    }

    fn at(&self, height: Height) -> &T {
        &self.since(height)[0].1
    }
}

pub struct Books<'a> {
    test: TestNetwork,
    /// As it stands after the last block.
    pub model: Model,
    /// All but the ledger's own releases.
    pub entries: HashMap<Key, (Height, &'a Entry)>,
    pub operations: Operations,
    /// Only those that some entry has named.
    accounts: HashMap<AccountId, Changes<Holding>>,
    currencies: Changes<Vec<Currency>>,
    suspension: Changes<(ValidatorSet, bool)>,
    /// By the lowest account that has the key.
    fences: HashMap<u32, Changes<u64>>,
    /// For each actor and label, the job and the offset that its next submission must have.
    names: HashMap<(Scope, &'a str), ([u8; 16], Offset)>,
}

impl<'a> Books<'a> {
    pub fn check(
        record: &Record,
        chain: &Chain<'a>,
        model: Model,
        test: TestNetwork,
        findings: &mut Findings,
    ) -> Self {
        let (entries, operations, accounts, fences, names) = Default::default();
        let currencies = Changes::new(model.currencies.clone());
        let suspension = Changes::new(model.suspension());
        let mut books =
            Self { test, model, entries, operations, accounts, currencies, suspension, fences, names };
        for Sighting { block: Block { header, entries }, .. } in chain.blocks {
            for entry in entries {
                books.admit(header, entry, findings);
                books.run(header, entry, findings);
            }
            books.model.end_block(header);
            if chain.rollbacks.contains(header) {
                books.keep_freezes(record, header.height);
            }
            books.currencies.set(header.height, &books.model.currencies);
            books.suspension.set(header.height, &books.model.suspension());
            if header.height.0.is_multiple_of(RELEASE_BLOCKS_MAX)
                && let Some(earlier) = chain.block(Height(header.height.0.saturating_sub(RELEASE_BLOCKS_MAX)))
            {
                findings.require(Promise::Ledger, books.has_released_all_due_at(&earlier.header), || {
                    format!(
                        "money that was due at block {} is still held at {}",
                        earlier.header.height, header.height
                    )
                });
            }
        }
        books.check_owners(chain, findings);
        if record.setup.faults_known && record.end.is_some() {
            books.check_all_were_sent(record, findings);
        }
        books
    }

    /// Applies the freezes that the members' decision has kept, if its rollback is the block at `height`.
    fn keep_freezes(&mut self, record: &Record, height: Height) {
        let frozen = record.incidents.iter().rev().find_map(|incident| match &incident.kind {
            IncidentKind::Recovered { undoes_after: Some(kept), frozen } if kept.next() == height => {
                Some(frozen)
            }
            _ => None,
        });
        for &account in frozen.into_iter().flatten() {
            let holding = self.model.account_mut(account);
            let changes = self.accounts.entry(account).or_insert_with(|| Changes::new(*holding));
            holding.frozen = true;
            changes.set(height, holding);
        }
    }

    pub fn holding(&self, account: AccountId, height: Height) -> Option<Holding> {
        let changed = self.accounts.get(&account).map(|changes| changes.at(height));
        changed.copied().or(self.model.accounts.get(account))
    }

    pub fn is_account(&self, id: AccountId, height: Height, read: &Account) -> bool {
        self.holding(id, height) == Some(Holding::from(*read)) && self.fence(id, height) == read.fence
    }

    pub fn currencies_since(&self, height: Height) -> impl Iterator<Item = &Vec<Currency>> {
        self.currencies.since(height).iter().map(|(_, currencies)| currencies)
    }

    pub fn is_suspended(&self, account: AccountId, height: Height) -> bool {
        self.suspension.at(height).0.contains(self.model.accounts.member_of(account))
    }

    pub fn are_issuers_suspended(&self, height: Height) -> bool {
        self.suspension.at(height).1
    }

    pub fn fence(&self, account: AccountId, height: Height) -> u64 {
        self.fences.get(&(account.0 % self.test.key_count())).map_or(0, |fences| *fences.at(height))
    }

    fn admit(&mut self, header: &Header, entry: &'a Entry, findings: &mut Findings) {
        let (height, content @ Content { id, terms, .. }) = (header.height, &entry.submission.content);
        let mut require = |holds, flaw: &str| {
            findings.require(Promise::Ledger, holds, || format!("{id} is in block {height}, {flaw}"))
        };
        require(is_timely(content, header), "outside its window, its deadline or its generation");
        if entry.submission.is_release() {
            return require(content.weight() == 1, "a release among other lines");
        }
        if let Some(After { scope, id }) = terms.after {
            require(self.entries.contains_key(&(scope, id)), "before the one that it must follow");
        }
        if let (Some(fence), Scope::Account(account)) = (terms.fence, content.scope()) {
            require(fence >= self.fence(account, height), "behind its key's fence");
            require(fence <= self.fence(account, height), "ahead of its key's fence");
        }
        if let Some(name) = &content.name {
            require(self.use_name(name, &content.action), "out of its turn in its name's job");
            require(!entry.outcomes.contains(&Outcome::Paused), "where a pause has used up its name");
        }
        let first = self.entries.entry(key_of(&entry.submission)).or_insert((height, entry));
        let describe = || format!("{id} is in blocks {} and {height}", first.0);
        findings.require(Promise::Ledger, std::ptr::eq(first.1, entry), describe);
    }

    /// Counts the lines of `action`, and says whether they are the next of each actor.
    fn use_name(&mut self, name: &'a Name, action: &Action) -> bool {
        let (Cut::Offsets(offsets), actors) = (&name.cut, action.actors()) else { return true };
        let mut is_next = offsets.len() == actors.len();
        for ((actor, lines), &offset) in actors.into_iter().zip(offsets) {
            let next =
                self.names.entry((actor, &name.label)).or_insert((name.job, Offset { first: 0, ..offset }));
            is_next &= *next == (name.job, offset) && offset.first + lines <= offset.total;
            next.1.first += lines;
        }
        is_next
    }

    fn run(&mut self, header: &Header, entry: &Entry, findings: &mut Findings) {
        let (height, content, mut right) = (header.height, &entry.submission.content, Vec::new());
        let exists = |account: &AccountId| account.0 < self.model.accounts.count();
        let frozen = match content.action {
            Action::Member { order: MemberOrder::FreezeAccount { account, .. }, .. } => Some(account),
            _ => None,
        };
        let named: Vec<_> =
            content.lines().flat_map(LineRef::accounts).chain(frozen).filter(exists).collect();
        for account in &named {
            self.accounts
                .entry(*account)
                .or_insert_with(|| Changes::new(self.model.accounts.get(*account).expect("it exists")));
        }
        match content.action {
            Action::Account { account, order: AccountOrder::RaiseFence { number } } => {
                right.push(self.raise_fence(account, number, height))
            }
            _ => self.model.run(header, entry, &mut right),
        }
        for account in named {
            let holding = &self.model.accounts.get(account).expect("it exists");
            self.accounts.entry(account).and_modify(|changes| changes.set(height, holding));
        }
        for (outcome, right) in entry.outcomes.iter().zip(right) {
            findings.require(Promise::Ledger, *outcome == right, || {
                format!("{} in block {height} is {outcome:?} and not {right:?}", content.id)
            });
        }
        for (line, outcome) in content.lines().zip(&entry.outcomes) {
            *self
                .operations
                .entry(line.detail.operation.name())
                .or_default()
                .entry(outcome.name())
                .or_default() += 1;
        }
    }

    fn raise_fence(&mut self, account: AccountId, number: u64, height: Height) -> Outcome {
        if number <= self.fence(account, height) {
            return Outcome::Lapsed;
        }
        self.fences.entry(account.0 % self.test.key_count()).or_insert(Changes::new(0)).set(height, &number);
        Outcome::Settled
    }

    fn has_released_all_due_at(&self, &Header { time, height, .. }: &Header) -> bool {
        self.model.holds.values().all(|hold| hold.ended.is_some() || hold.until >= time)
            && self.model.deals.values().all(|deal| {
                deal.debits.is_empty()
                    || deal.until >= time && deal.end.is_none_or(|(_, ended)| ended > height)
            })
    }

    fn check_owners(&self, chain: &Chain, findings: &mut Findings) {
        let owners = |submission: &Submission| {
            let account = |(actor, _)| if let Scope::Account(account) = actor { Some(account) } else { None };
            submission.content.action.actors().into_iter().filter_map(account)
        };
        let payers: HashSet<_> =
            self.entries.values().flat_map(|(_, entry)| owners(&entry.submission)).collect();
        let derive = |payer: &AccountId| (*payer, account_key(self.test, *payer));
        let keys: HashMap<_, _> = map_in_parallel(&Vec::from_iter(payers), derive).into_iter().collect();
        let is_authorised = |sighting: &Sighting| {
            let mut signatures = Signatures::new(SUBMISSION, &chain.network);
            let mut signed = sighting.block.entries.iter().filter(|entry| !entry.submission.is_release());
            let owned = signed.all(|Entry { submission, .. }| {
                signatures.add(&submission.key, &submission.content, &submission.signature);
                owners(submission).all(|owner| keys.get(&owner) == Some(&submission.key))
            });
            owned && signatures.are_good()
        };
        for (height, good) in (1..).zip(map_in_parallel(chain.blocks, is_authorised)) {
            findings.require(Promise::Ledger, good, || {
                format!("block {height} holds what its owner did not sign")
            });
        }
    }

    fn check_all_were_sent(&self, record: &Record, findings: &mut Findings) {
        let sent: HashSet<_> = record.writes.iter().map(|write| key_of(&write.submission)).collect();
        for (key, (height, entry)) in
            self.entries.iter().filter(|((scope, _), _)| matches!(scope, Scope::Account(_)))
        {
            let is_junk =
                || record.setup.liars.iter().any(|liar| is_junk_of(*liar, &entry.submission.content));
            findings.require(Promise::Ledger, sent.contains(key) || is_junk(), || {
                format!("nobody sent {}, in block {height}", key.1)
            });
        }
    }
}

/// A liar sends one kind of transfer, from the account that has its own number.
fn is_junk_of(liar: ValidatorId, content: &Content) -> bool {
    let reference = "x".repeat(limits::REFERENCE_BYTES_MAX);
    let junk = Transfer { from: AccountId(liar.0.into()), to: AccountId(1), amount: 0, reference };
    content.name.is_none() && content.lines().all(|line| line == LineRef::from(&junk))
}

#[cfg(test)]
mod tests {
    use switchyard_types::{Digest, Generation, Terms};

    use super::*;

    #[test]
    fn no_other_transfer_of_zero_from_a_liars_account_is_excused() {
        let is_excused = |to, reference: String| {
            let transfer = Transfer { from: AccountId(2), to: AccountId(to), amount: 0, reference };
            let action = Action::Transfers(vec![transfer]);
            is_junk_of(
                ValidatorId(2),
                &Content {
                    id: SubmissionId([0; 16]),
                    terms: Terms::of(Generation(Digest::ZERO)),
                    name: None,
                    action,
                },
            )
        };
        assert!(is_excused(1, "x".repeat(35)));
        assert!(!is_excused(3, "x".repeat(35)) && !is_excused(1, String::new()));
    }
}
