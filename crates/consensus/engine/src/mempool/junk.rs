//! Limits *junk*: submissions that no block can include, and that their validator's gateway should have refused.
//! A validator that has had too much of it ordered gets no batches taken for a while.
//!
//! No gateway can foresee `OutOfOrder` or `Overtaken`, since a lying leader can bring them about by its choice of order.
//! So they are never charged. They take a key with authority, and their origin's turns, just as a payment does.

use std::time::Duration;

use switchyard_limits::Debt;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::{
    AccountId, AccountOrder, Action, BatchRef, Committee, Fate, Header, INSTITUTION_FENCES, MemberOrder,
    PublicKey, Scope, Step, Submission, Time, Timestamp, ValidatorId,
};

use crate::Set;

/// An honest admission queue lets junk through only by a rare race.
const BURST_BYTES: usize = 2 << 20;
const BYTES_PER_SECOND: f64 = 32e3;
/// Longer than a validator keeps a batch of its own.
const BATCH_AGE_MAX: Duration = ID_LATE_MAX.saturating_mul(2);
/// Accounts share so many records of when their keys changed. That can only excuse junk, and never charge for more.
const KEY_RECORDS: usize = 1024;

pub struct Rations {
    /// For each validator's junk.
    debts: Vec<Debt>,
    /// A block time that had been certified before any batch that an honest validator still keeps was made.
    known_at_admission: Timestamp,
    /// The next such time, and since when it has been certified.
    next_known: (Timestamp, Time),
    /// Until when an honest validator may keep a batch that passed its admission queue under an account's old key,
    stale_account_keys: Vec<Time>,
    /// or under a validator's or an operator's,
    stale_member_keys: Time,
    /// or before a key's fence was raised,
    stale_fences: Vec<Time>,
    /// or in the generation before.
    stale_generation: Time,
}

fn key_record(account: AccountId) -> usize {
    account.0 as usize % KEY_RECORDS
}

fn fence_record(key: &PublicKey) -> usize {
    usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % KEY_RECORDS
}

fn may_be_junk(fate: &Fate) -> bool {
    use Fate::*;
    matches!(fate, UnknownPayer | Unauthorised | Late | OtherGeneration | Fenced | HistoryUnknown)
}

fn price(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)
}

impl Rations {
    pub fn new(committee: Committee) -> Self {
        let debts = vec![Debt::default(); committee.numbers()];
        Self {
            debts,
            known_at_admission: Timestamp(0),
            next_known: (Timestamp(0), Time(0)),
            stale_account_keys: vec![Time(0); KEY_RECORDS],
            stale_member_keys: Time(0),
            stale_fences: vec![Time(0); KEY_RECORDS],
            stale_generation: Time(0),
        }
    }

    pub fn reseat(&mut self, committee: Committee) {
        self.debts.resize_with(committee.numbers(), Default::default);
    }

    fn note_new_keys(&mut self, now: Time, step: &Step) {
        let until = now + BATCH_AGE_MAX;
        for submission in step.included_orders() {
            match submission.content.action {
                Action::Member { order: MemberOrder::RekeyAccount { account, .. }, .. } => {
                    self.stale_account_keys[key_record(account)] = until;
                }
                Action::Member { order: MemberOrder::ChangeOperator(_), .. } => {
                    self.stale_member_keys = until
                }
                // An institution's fence stands for keys that the order does not name.
                Action::Account { order: AccountOrder::RaiseFence { number }, .. }
                    if INSTITUTION_FENCES.contains(&number) =>
                {
                    self.stale_fences.fill(until)
                }
                Action::Member { order: MemberOrder::Registry(_), .. } => self.stale_fences.fill(until),
                Action::Account { order: AccountOrder::RaiseFence { .. }, .. } => {
                    self.stale_fences[fence_record(&submission.key)] = until;
                }
                _ => {}
            }
        }
        if let Some(Header { generation, next_epoch: Some(next), .. }) = step.execution.headers.last() {
            self.stale_member_keys = until;
            if next.generation != *generation {
                self.stale_generation = until;
            }
        }
    }

    /// Whoever can change a key can make a submission lose the race from the admission queue to the ledger, as often as it likes.
    fn may_have_lost_its_key(&self, now: Time, submission: &Submission) -> bool {
        submission.content.action.actors().into_iter().any(|(actor, _)| match actor {
            Scope::Account(account) => now < self.stale_account_keys[key_record(account)],
            Scope::Member(_) => now < self.stale_member_keys,
        })
    }

    /// What lapsed or lost its key while it waited is not its validator's fault.
    fn is_junk(&self, now: Time, submission: &Submission, fate: &Fate) -> bool {
        match fate {
            Fate::Late => submission.content.last_time() < self.known_at_admission,
            Fate::OtherGeneration => now >= self.stale_generation,
            Fate::Fenced => now >= self.stale_fences[fence_record(&submission.key)],
            Fate::Unauthorised => !self.may_have_lost_its_key(now, submission),
            fate => may_be_junk(fate),
        }
    }

    /// Charges the junk in `step` to its origins. The proposer's word on an origin counts only if it `is_true`.
    /// A batch counts once, however often the proposer names it.
    pub fn charge(&mut self, now: Time, step: &Step, is_true: impl Fn(BatchRef) -> bool) {
        if let Some(header) = step.execution.headers.last()
            && now - self.next_known.1 > BATCH_AGE_MAX
        {
            (self.known_at_admission, self.next_known) = (self.next_known.0, (header.time, now));
        }
        self.note_new_keys(now, step);
        if !step.execution.fates.iter().any(may_be_junk) {
            return;
        }
        let (mut fates, mut charged) = (step.execution.fates.iter(), Set::default());
        for (batch, &named) in step.batches.iter().zip(&step.proposal.batches) {
            let suspects = batch.glances().zip(&mut fates).filter(|(_, fate)| may_be_junk(fate));
            let junk = suspects.filter(|(glance, fate)| self.is_junk(now, &glance.decode(), fate));
            let bytes = junk.map(|(glance, _)| glance.encoding.len()).sum();
            if is_true(named) && charged.insert(named.id) {
                self.debts[named.source.index()].charge(now, price(bytes));
            }
        }
    }

    pub fn is_used_up(&self, now: Time, origin: ValidatorId) -> bool {
        self.debts[origin.index()].owed(now) > price(BURST_BYTES)
    }
}
