//! What each banking call has told its caller, against the chain and the model.

use std::collections::BTreeMap;
use std::time::Duration;

use switchyard_client::Hold;
use switchyard_harness::hashes::hash;
use switchyard_harness::model::{DealProgress, Holding, supplies, totals};
use switchyard_types::{
    AccountId, AccountOrder, Action, Content, Deal, DealState, Entry, Height, HoldId, HoldKind, HoldState,
    LineRef, Operation, Outcome, Scope,
};

use super::books::key_of;
use super::order::Known;
use super::{Case, Findings, Promise, at};
use crate::record::{Call, Failure, FinalLine, Inventory, Told};

/// A banking drill is incomplete unless its chain has each of these operations with that outcome.
const ESSENTIALS: [(&str, &str); 14] = [
    ("pay", "linked_failed"),
    ("hold", "held"),
    ("accept", "settled"),
    ("accept", "already_accepted"),
    ("accept", "deadline_passed"),
    ("reject", "released"),
    ("reject", "already_rejected"),
    ("release", "released"),
    ("join", "held"),
    ("join", "settled"),
    ("join", "already_joined"),
    ("cancel", "released"),
    ("issue", "settled"),
    ("redeem", "settled"),
];

pub fn check(case: &Case, findings: &mut Findings) {
    let known = Known::of(case);
    for call in &case.record.calls {
        let describe =
            || format!("a call {} was told {:.300}", at(call.span.began), format!("{:?}", call.told));
        let hearing = Hearing { case, call, floor: known.before(call.span.began) };
        match &call.told {
            Told::Failed { kind, message } => {
                findings.require(
                    Promise::Refusals,
                    *kind == Failure::Unknown || !hearing.took_effect(),
                    describe,
                );
                let is_excused = case.timeline.meets_outage(call.span)
                    || case.timeline.is_overloaded(call.span)
                    || is_truly_refused_for_now(&hearing, message);
                let is_final = *kind == Failure::Refused && !message.contains("paused: ");
                findings.require(Promise::Progress, is_final || is_excused, describe);
            }
            Told::Inventory(inventory) => check_inventory(case, inventory, findings),
            _ if case.rollbacks.may_have_undone(call.span) => {}
            told => findings.require(promise_of(told), hearing.is_true(), describe),
        }
    }
    if !case.record.calls.is_empty() {
        check_completeness(case, findings);
    }
}

/// Whether enough validators have refused it for now, and the replay bears that out for the time at which the call began.
/// A rollback pauses currencies, suspends accounts, and can undo the raise of a fence that a call signs.
fn is_truly_refused_for_now(Hearing { case, call, floor }: &Hearing, message: &str) -> bool {
    let is_paused = |account| {
        let (holding, currencies) =
            (case.books.holding(account, *floor), case.books.currencies_since(*floor).next());
        holding.zip(currencies).is_some_and(|(its, all)| all[usize::from(its.currency.0)].paused)
    };
    // A job reads the pause before it signs anything, and names one of its own payers.
    if let Some((_, rest)) = message.split_once("paused: the currency of account ") {
        let named = rest.split(' ').next().and_then(|number| number.parse().ok()).map(AccountId);
        return named.is_some_and(|account| call.payers.contains(&account) && is_paused(account));
    }
    let is_suspended = |account| case.books.is_suspended(account, *floor);
    if let Some((_, rest)) = message.split_once("paused: account ") {
        return rest
            .split(' ')
            .next()
            .and_then(|number| number.parse().ok())
            .map(AccountId)
            .is_some_and(is_suspended);
    }
    let is_stopped = |line: LineRef| match line.detail.operation {
        _ if is_suspended(line.actor()) => true,
        Operation::Accept { .. } | Operation::Join(_) if line.accounts().any(is_suspended) => true,
        Operation::Issue | Operation::Redeem => case.books.are_issuers_suspended(*floor),
        Operation::Pay | Operation::Hold { .. } | Operation::Accept { .. } => is_paused(line.actor()),
        Operation::Join(_) => line.accounts().any(is_paused),
        _ => false,
    };
    let is_borne_out = |content: &Content| match (content.scope(), content.terms.fence) {
        (Scope::Account(payer), Some(fence)) if message.contains("unauthorised: ") => {
            fence > case.books.fence(payer, *floor)
        }
        _ if content.is_claim() => {
            message.contains("paused: ") && content.lines().any(|line| is_suspended(line.actor()))
        }
        _ => message.contains("paused: ") && content.lines().any(is_stopped),
    };
    let mut submissions = case.record.writes.iter().map(|write| &write.submission);
    // One whose deadline has passed during the call is still told its first cause. An id's time is in whole milliseconds.
    let has_true_ending = |content: &Content| {
        let latest = content.id.time() + call.span.length() + Duration::from_millis(1);
        message.contains("It can still settle")
            || message.contains("it can no longer settle") && content.last_time() <= latest
    };
    submissions.any(|its| {
        call.signed.contains(&key_of(its)) && is_borne_out(&its.content) && has_true_ending(&its.content)
    })
}

fn promise_of(told: &Told) -> Promise {
    match told {
        Told::Answered { outcome, .. } | Told::Acted { outcome, .. } if !outcome.is_success() => {
            Promise::Refusals
        }
        Told::Lines(_) | Told::Answered { .. } | Told::Acted { .. } | Told::FenceRaised(_) => {
            Promise::Durable
        }
        _ => Promise::SameState,
    }
}

struct Hearing<'a> {
    case: &'a Case<'a>,
    call: &'a Call,
    /// The highest block that anybody knew when the call began. A read of the latest state is no older.
    floor: Height,
}

impl Hearing<'_> {
    fn is_true(&self) -> bool {
        let books = &self.case.books;
        match &self.call.told {
            Told::Lines(lines) => lines.iter().all(|line| self.has_line(line)),
            &Told::Answered { hold, end, outcome, repeat } => {
                self.is_hold_answer(hold, end, outcome) && self.took_effect() == (outcome.is_success() && !repeat)
            }
            Told::Acted { deal, party, outcome, repeat } => {
                self.is_deal_answer(deal, *party, *outcome) && self.took_effect() == (outcome.is_success() && !repeat)
            }
            &Told::FenceRaised(number) => self.own_entries().any(|entry| {
                let order = AccountOrder::RaiseFence { number };
                entry.outcomes == [Outcome::Settled]
                    && matches!(&entry.submission.content.action, Action::Account { order: own, .. } if *own == order)
            }),
            Told::Hold { id, state } => self.is_hold_state(books.model.holds.get(id), *state),
            Told::Deal { deal, state, joined } => self.is_deal_state(deal, *state, joined),
            Told::Accounts { height, accounts } => {
                (self.floor..=self.case.chain.height()).contains(height)
                    && accounts.iter().all(|(id, account)| books.is_account(*id, *height, account))
            }
            Told::Currencies(read) => books.currencies_since(self.floor).any(|currencies| currencies == read),
            Told::Failed { .. } | Told::Inventory(_) => unreachable!("they are checked apart"),
        }
    }

    fn own_entries(&self) -> impl Iterator<Item = &Entry> {
        self.call.signed.iter().filter_map(|key| Some(self.case.books.entries.get(key)?.1))
    }

    fn took_effect(&self) -> bool {
        self.own_entries().flat_map(|entry| &entry.outcomes).any(|outcome| outcome.is_success())
    }

    fn got(&self, outcome: Outcome) -> bool {
        self.own_entries().any(|entry| entry.outcomes == [outcome])
    }

    fn has_line(&self, told: &FinalLine) -> bool {
        let Some((height, entry)) = self.case.books.entries.get(&told.key) else { return false };
        let line = entry.submission.content.lines().zip(&entry.outcomes).nth(told.position as usize);
        line.is_some_and(|(line, outcome)| (line.transfer, *outcome) == (&told.transfer, told.outcome))
            && (*height, entry.index + told.position) == (told.height, told.index)
            && told.repeat != self.call.signed.contains(&told.key)
    }

    fn is_hold_answer(&self, id: HoldId, wanted: HoldState, outcome: Outcome) -> bool {
        let Some(Hold { state, .. }) = self.case.books.model.holds.get(&id) else { return self.got(outcome) };
        match outcome {
            Outcome::Settled | Outcome::Released => *state == wanted,
            Outcome::AlreadyAccepted => matches!(state, HoldState::Accepted { .. }) && *state != wanted,
            Outcome::AlreadyRejected => matches!(state, HoldState::Rejected { .. }) && *state != wanted,
            Outcome::DeadlinePassed => matches!(state, HoldState::Open | HoldState::Expired),
            _ => self.got(outcome),
        }
    }

    fn is_hold_state(&self, hold: Option<&Hold>, told: Option<HoldState>) -> bool {
        match told {
            None => hold.is_none_or(|hold| hold.placed > self.floor),
            Some(HoldState::Open) => {
                hold.is_some_and(|hold| hold.ended.is_none_or(|ended| ended > self.floor))
            }
            Some(end) => hold.is_some_and(|hold| hold.state == end),
        }
    }

    fn progress(&self, deal: &Deal) -> DealProgress {
        self.case.books.model.deals.get(&hash("deal", deal)).cloned().unwrap_or_default()
    }

    fn is_deal_answer(&self, deal: &Deal, party: AccountId, outcome: Outcome) -> bool {
        let end = match outcome {
            Outcome::Held => return self.progress(deal).joined.contains_key(&party),
            Outcome::Settled | Outcome::AlreadySettled => DealState::Settled,
            Outcome::Released | Outcome::AlreadyCancelled => DealState::Cancelled,
            Outcome::DeadlinePassed => DealState::Expired,
            _ => return self.got(outcome),
        };
        self.is_deal_state(deal, end, &[])
    }

    fn is_deal_state(&self, deal: &Deal, state: DealState, told: &[(AccountId, Height)]) -> bool {
        let (DealProgress { end, joined, .. }, chain) = (self.progress(deal), &self.case.chain);
        let is_past = |height| chain.block(height).is_some_and(|block| block.header.time > deal.until);
        match state {
            DealState::Open => {
                end.is_none_or(|(_, height)| height > self.floor)
                    && !is_past(self.floor)
                    && told.iter().all(|(party, height)| joined.get(party) == Some(height))
                    && joined.into_iter().all(|party| party.1 > self.floor || told.contains(&party))
            }
            DealState::Expired => end.is_none() && is_past(chain.height()),
            _ => end.is_some_and(|(end, _)| end == state),
        }
    }
}

/// The first two sums use only what the validator has said, and the rest compares that with the model.
fn check_inventory(case: &Case, inventory: &Inventory, findings: &mut Findings) {
    let Inventory { validator, height, accounts, open, currencies } = inventory;
    let mut require = |holds, flaw: &str| {
        findings.require(Promise::SameState, holds, || {
            format!("at validator {validator} and height {height}, {flaw}")
        })
    };
    let money = totals(accounts.iter().copied().map(Holding::from));
    require(money == supplies(currencies), "the money does not add up to the supply");

    let (mut reserved, numbered) = (BTreeMap::<_, u64>::new(), || (0..).map(AccountId).zip(accounts));
    for record in open {
        if let HoldKind::Hold { payer: account, amount, .. } | HoldKind::Share { account, amount } =
            record.kind
        {
            *reserved.entry(account).or_default() += amount;
        }
    }
    let adds_up = numbered().all(|(id, account)| account.held == reserved.get(&id).copied().unwrap_or(0));
    require(adds_up, "the open holds and deals do not add up to what is held");

    require(
        numbered().all(|(id, account)| case.books.is_account(id, *height, account)),
        "an account is not as replayed",
    );
    let is_open = |hold: &&Hold| hold.placed <= *height && hold.ended.is_none_or(|ended| ended > *height);
    let as_placed = |hold: &Hold| (hold.id, Hold { state: HoldState::Open, ended: None, ..*hold });
    let replayed: BTreeMap<_, _> = case.books.model.holds.values().filter(is_open).map(as_placed).collect();
    let listed = open.iter().filter_map(|record| Some((record.id, Hold::of(*record)?)));
    require(replayed == listed.collect(), "the open holds are not as replayed");
}

fn check_completeness(case: &Case, findings: &mut Findings) {
    for (operation, outcome) in ESSENTIALS {
        let is_seen = case.books.operations.get(operation).is_some_and(|seen| seen.contains_key(outcome));
        findings.require(Promise::Complete, is_seen, || format!("no {operation} was {outcome}"));
    }
    for &validator in &case.honest {
        let is_its =
            |call: &Call| matches!(&call.told, Told::Inventory(taken) if taken.validator == validator);
        findings.require(Promise::Complete, case.record.calls.iter().any(is_its), || {
            format!("validator {validator} has no inventory")
        });
    }
}
