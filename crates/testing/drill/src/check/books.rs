//! A replay of the chain by the rules of docs/ledger.md. A drill's network opens, freezes and re-keys no
//! account.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use switchyard_types::*;

use super::chain::Chain;
use super::crypto::{SUBMISSION, Signatures, account_key};
use super::{Findings, Promise, map_in_parallel};
use crate::record::{Record, Sighting};

const EARLY_MAX: Duration = Duration::from_secs(5);
const LATE_MAX: Duration = Duration::from_secs(60);

/// An id in its scope.
pub type Key = (Scope, SubmissionId);

pub fn key_of(submission: &Submission) -> Key {
    (submission.content.scope(), submission.content.id)
}

pub struct Books<'a> {
    test: TestNetwork,
    pub entries: HashMap<Key, (Height, &'a Entry)>,
    /// Each account's balance at the end of each block that changed it.
    balances: HashMap<AccountId, Vec<(Height, u64)>>,
}

impl<'a> Books<'a> {
    pub fn check(record: &Record, chain: &Chain<'a>, test: TestNetwork, findings: &mut Findings) -> Self {
        let mut books = Self { test, entries: HashMap::default(), balances: HashMap::default() };
        for Sighting { block: Block { header, entries }, .. } in chain.blocks {
            entries.iter().for_each(|entry| books.replay(header, entry, findings));
        }
        books.check_owners(chain, findings);
        if record.setup.faults_known && record.end.is_some() {
            books.check_all_were_sent(record, findings);
        }
        books
    }

    pub fn balance(&self, account: AccountId, height: Height) -> u64 {
        let changes = self.balances.get(&account).map_or(&[][..], Vec::as_slice);
        let earlier = &changes[..changes.partition_point(|(changed, _)| *changed <= height)];
        earlier.last().map_or(self.test.opening_balance, |(_, balance)| *balance)
    }

    fn replay(&mut self, header: &Header, entry: &'a Entry, findings: &mut Findings) {
        let (height, id) = (header.height, entry.submission.content.id);
        let first = self.entries.entry(key_of(&entry.submission)).or_insert((height, entry));
        let describe = || format!("{id} is in blocks {} and {height}", first.0);
        findings.require(Promise::Ledger, std::ptr::eq(first.1, entry), describe);
        let timely = header.time <= id.time() + LATE_MAX && id.time() <= header.time + EARLY_MAX;
        findings
            .require(Promise::Ledger, timely, || format!("{id} is in block {height}, outside its window"));
        for (LineRef { transfer, .. }, outcome) in entry.submission.content.lines().zip(&entry.outcomes) {
            let right = self.pay(transfer, height);
            findings.require(Promise::Ledger, *outcome == right, || {
                format!("{id} is {outcome:?} and not {right:?}")
            });
        }
    }

    fn pay(&mut self, &Transfer { from, to, amount, .. }: &Transfer, height: Height) -> Outcome {
        if to.0 >= self.test.accounts {
            return Outcome::UnknownAccount;
        }
        if amount == 0 {
            return Outcome::ZeroAmount;
        }
        let Some(rest) = self.balance(from, height).checked_sub(amount) else {
            return Outcome::InsufficientFunds;
        };
        self.set(from, height, rest);
        self.set(to, height, self.balance(to, height) + amount);
        Outcome::Settled
    }

    fn set(&mut self, account: AccountId, height: Height, balance: u64) {
        let changes = self.balances.entry(account).or_default();
        changes.pop_if(|(changed, _)| *changed == height);
        changes.push((height, balance));
    }

    fn check_owners(&self, chain: &Chain, findings: &mut Findings) {
        let lines = self.entries.values().flat_map(|(_, entry)| entry.submission.content.lines());
        let payers = Vec::from_iter(lines.map(LineRef::actor).collect::<HashSet<_>>());
        let keys: HashMap<_, _> =
            map_in_parallel(&payers, |payer| (*payer, account_key(self.test, *payer))).into_iter().collect();
        let is_authorised = |sighting: &Sighting| {
            let mut signatures = Signatures::new(SUBMISSION, &chain.network);
            let owned = sighting.block.entries.iter().all(|Entry { submission, .. }| {
                signatures.add(&submission.key, &submission.content, &submission.signature);
                submission.content.lines().all(|line| keys.get(&line.actor()) == Some(&submission.key))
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
