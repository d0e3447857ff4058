//! One short drill with banking customers. The checker must fail on its record with one thing changed.

use std::sync::LazyLock;

use switchyard_drill::check::Promise;
use switchyard_drill::record::{Record, *};
use switchyard_types::*;

use crate::fixture::{assert_breaks, drill, report};

static TRUE_RECORD: LazyLock<Record> = LazyLock::new(|| {
    drill("--banking 30 --accounts 1000 --faults kill-leader,recover-from-backups,cut-most")
});

#[track_caller]
fn breaks(promise: Promise, words: &str, doctor: impl FnOnce(&mut Record)) {
    assert_breaks(&TRUE_RECORD, promise, words, doctor);
}

fn entries(record: &mut Record) -> impl Iterator<Item = &mut Entry> {
    record.blocks.iter_mut().flat_map(|sighting| &mut sighting.block.entries)
}

/// The first entry that begins with this operation and has these outcomes.
fn entry<'a>(record: &'a mut Record, operation: &str, outcomes: &[Outcome]) -> &'a mut Entry {
    let begins =
        |entry: &Entry| entry.submission.content.lines().next().map(|line| line.detail.operation.name());
    entries(record).find(|entry| begins(entry) == Some(operation) && entry.outcomes == outcomes).unwrap()
}

/// Puts `added` into the block of `entry`, just after it.
fn insert_after(record: &mut Record, entry: &Entry, added: Entry) {
    let mut blocks = record.blocks.iter_mut().map(|sighting| &mut sighting.block.entries);
    let entries = blocks.find(|entries| entries.contains(entry)).unwrap();
    entries.insert(entries.iter().position(|other| other == entry).unwrap() + 1, added);
}

/// Has an entry succeed again under another id.
fn repeat(record: &mut Record, operation: &str, outcome: Outcome) {
    let first = entry(record, operation, &[outcome]).clone();
    let mut second = first.clone();
    second.submission.content.id.0[15] ^= 1;
    insert_after(record, &first, second);
}

/// Changes the last call for which `doctor` returns something. That one is long after the rollback.
fn retell(record: &mut Record, doctor: impl Fn(&mut Told) -> Option<()>) {
    record.calls.iter_mut().rev().find_map(|call| doctor(&mut call.told)).unwrap();
}

fn inventory(record: &mut Record) -> &mut Inventory {
    let Told::Inventory(inventory) = &mut record.calls.last_mut().unwrap().told else { unreachable!() };
    inventory
}

/// The last block that the rollback kept, and when the members began to decide on it.
fn rollback() -> (Height, Time) {
    let rollback = |incident: &Incident| match incident.kind {
        IncidentKind::Recovered { undoes_after, .. } => Some((undoes_after?, incident.span.began)),
        _ => None,
    };
    TRUE_RECORD.incidents.iter().find_map(rollback).unwrap()
}

#[test]
fn a_kill_a_rollback_and_a_partition_break_no_promise() {
    assert_eq!(report(&TRUE_RECORD).broken(), []);
    breaks(Promise::Complete, "no hold was held", |record| {
        let blocks = record.blocks.iter_mut().map(|sighting| &mut sighting.block.entries);
        blocks.for_each(|entries| entries.retain(|entry| !entry.outcomes.contains(&Outcome::Held)));
    });
}

#[test]
fn a_hold_or_a_deal_that_ends_twice() {
    breaks(Promise::Ledger, "not AlreadyAccepted", |record| repeat(record, "accept", Outcome::Settled));
    breaks(Promise::Ledger, "not AlreadyRejected", |record| repeat(record, "reject", Outcome::Released));
    breaks(Promise::Ledger, "is Released and not", |record| repeat(record, "release", Outcome::Released));
    breaks(Promise::Ledger, "not AlreadySettled", |record| repeat(record, "join", Outcome::Settled));
    breaks(Promise::Ledger, "not AlreadyCancelled", |record| repeat(record, "cancel", Outcome::Released));
}

#[test]
fn a_hold_that_is_accepted_late_or_is_released_early_or_never() {
    breaks(Promise::Ledger, "is Settled and not DeadlinePassed", |record| {
        entry(record, "accept", &[Outcome::DeadlinePassed]).outcomes = vec![Outcome::Settled]
    });
    breaks(Promise::Ledger, "is Released and not Held", |record| {
        let placed = entry(record, "hold", &[Outcome::Held]).clone();
        let content = &placed.submission.content;
        let &Transfer { from: payer, to: payee, amount, .. } = content.lines().next().unwrap().transfer;
        let release = Release {
            payer,
            payee,
            amount,
            hold: content.record_ids()[0].unwrap(),
            labels: HoldLabels::BLANK,
            salt: None,
        };
        let submission =
            release.submission(content.id.time(), record.blocks[0].block.header.generation.unwrap());
        insert_after(record, &placed, Entry { submission, index: 0, outcomes: vec![Outcome::Released] });
    });
    breaks(Promise::Ledger, "is still held", |record| {
        let release = entry(record, "release", &[Outcome::Released]).clone();
        record
            .blocks
            .iter_mut()
            .for_each(|sighting| sighting.block.entries.retain(|entry| *entry != release));
    });
}

#[test]
fn half_of_a_linked_group_that_settles() {
    breaks(Promise::Ledger, "is Settled and not LinkedFailed", |record| {
        let mut outcomes = entries(record).flat_map(|entry| &mut entry.outcomes);
        *outcomes.find(|outcome| **outcome == Outcome::LinkedFailed).unwrap() = Outcome::Settled;
    });
}

#[test]
fn a_submission_that_is_included_against_its_name_or_its_terms() {
    breaks(Promise::Ledger, "out of its turn", |record| repeat(record, "issue", Outcome::Settled));
    fn last_fenced(record: &mut Record) -> &mut Terms {
        let contents = entries(record).map(|entry| &mut entry.submission.content);
        &mut contents.filter(|content| content.terms.fence > Some(0)).last().unwrap().terms
    }
    breaks(Promise::Ledger, "behind its key's fence", |record| last_fenced(record).fence = Some(0));
    breaks(Promise::Ledger, "its deadline", |record| last_fenced(record).not_after = Some(Timestamp(0)));
    let given_up = TRUE_RECORD.blocks[0].block.header.generation.unwrap().mark();
    breaks(Promise::Ledger, "its generation", |record| last_fenced(record).generation = Some(given_up));
    let after = After { scope: Scope::Account(AccountId(0)), id: SubmissionId([0; 16]) };
    breaks(Promise::Ledger, "must follow", |record| last_fenced(record).after = Some(after));
}

#[test]
fn money_that_does_not_add_up() {
    breaks(Promise::SameState, "up to the supply", |record| inventory(record).currencies[1].supply += 1);
    breaks(Promise::SameState, "up to what is held", |record| {
        let account = &mut inventory(record).accounts[999];
        (account.balance, account.held) = (account.balance - 1, account.held + 1);
    });
    breaks(Promise::SameState, "an account is not as replayed", |record| {
        inventory(record).accounts[2].fence += 1
    });
    breaks(Promise::SameState, "holds are not as replayed", |record| inventory(record).height = rollback().0);
}

#[test]
fn a_call_that_is_told_of_a_pause_that_has_ended() {
    for (kind, message) in [
        (Failure::Unknown, "paused: It can still settle"),
        (Failure::Unsent, "paused: the currency of account 0 has been paused"),
        (Failure::Refused, "paused: the currency of account 0 has been paused"),
        (Failure::Unsent, "paused: account 0 has been suspended"),
    ] {
        breaks(Promise::Progress, "paused", |record| {
            let has_answered =
                |call: &&mut Call| matches!(call.told, Told::Answered { .. }) && !call.signed.is_empty();
            let call = record.calls.iter_mut().rfind(has_answered).unwrap();
            (call.payers, call.told) = (vec![AccountId(0)], Told::Failed { kind, message: message.into() });
        });
    }
}

/// Whether the checker excuses the last call that has signed this `operation` alone, if it was for this `payer` and told the
/// `message`, and no issuer had ended the rollback's pause.
fn is_excused_in_a_pause(operation: &str, payer: u32, message: &str) -> bool {
    let mut record = TRUE_RECORD.clone();
    let resumes = |entry: &Entry| {
        matches!(entry.submission.content.action, Action::Account { order: AccountOrder::ResumeCurrency, .. })
    };
    record.blocks.iter_mut().for_each(|sighting| sighting.block.entries.retain(|entry| !resumes(entry)));
    let mut contents = TRUE_RECORD
        .writes
        .iter()
        .filter(|write| write.route == Route::Signed)
        .map(|write| &write.submission.content);
    // A pause rightly stops a reject that is linked to a payment.
    let id = contents
        .rfind(|its| its.lines().map(|line| line.detail.operation.name()).eq([operation]))
        .unwrap()
        .id;
    let call =
        record.calls.iter_mut().rfind(|call| call.signed.iter().any(|(_, signed)| *signed == id)).unwrap();
    call.payers = vec![AccountId(payer)];
    call.told = Told::Failed { kind: Failure::Unknown, message: message.into() };
    !report(&record).broken().contains(&Promise::Progress)
}

#[test]
fn a_call_that_is_told_of_the_pause_of_an_account_that_is_not_its_payer() {
    let message = "paused: the currency of account 0 has been paused";
    assert_eq!([0, 1].map(|payer| is_excused_in_a_pause("hold", payer, message)), [true, false]);
}

#[test]
fn a_call_that_is_told_of_a_pause_that_does_not_stop_its_lines() {
    let is_excused = |operation| is_excused_in_a_pause(operation, 0, "paused: It can still settle");
    assert_eq!(["hold", "reject"].map(is_excused), [true, false]);
}

#[test]
fn a_call_that_is_told_that_its_key_has_not_reached_a_fence_that_it_has() {
    breaks(Promise::Progress, "unauthorised", |record| {
        let mut contents = record.writes.iter().map(|write| &write.submission.content);
        let id = contents.rfind(|content| content.terms.fence.is_some()).unwrap().id;
        let mut calls = record.calls.iter_mut();
        calls.rfind(|call| call.signed.iter().any(|(_, signed)| *signed == id)).unwrap().told =
            Told::Failed { kind: Failure::Unknown, message: "unauthorised: It can still settle".into() };
    });
}

#[test]
fn a_call_that_reports_a_failure_and_has_settled() {
    for kind in [Failure::Refused, Failure::Unsent] {
        breaks(Promise::Refusals, "was told Failed", |record| {
            retell(record, |told| {
                matches!(told, Told::FenceRaised(_))
                    .then(|| *told = Told::Failed { kind, message: String::new() })
            })
        });
    }
    breaks(Promise::Refusals, "was told Answered", |record| {
        retell(record, |told| {
            let Told::Answered { outcome: outcome @ Outcome::Settled, repeat: true, .. } = told else {
                return None;
            };
            *outcome = Outcome::DeadlinePassed;
            Some(())
        })
    });
    breaks(Promise::Refusals, "was told Acted", |record| {
        retell(record, |told| {
            let Told::Acted { outcome: outcome @ Outcome::Settled, repeat: true, .. } = told else {
                return None;
            };
            *outcome = Outcome::AlreadyCancelled;
            Some(())
        })
    });
}

#[test]
fn a_call_that_reports_what_has_not_happened() {
    breaks(Promise::Durable, "was told Answered", |record| {
        retell(record, |told| {
            let Told::Answered { end: HoldState::Accepted { amount }, outcome: Outcome::Settled, .. } = told
            else {
                return None;
            };
            *amount += 1;
            Some(())
        })
    });
    breaks(Promise::Durable, "was told Lines", |record| {
        retell(record, |told| {
            let Told::Lines(lines) = told else { return None };
            lines.first_mut().map(|line| line.repeat ^= true)
        })
    });
}

#[test]
fn a_stale_read_of_a_hold_a_deal_or_a_supply() {
    let make_last = |record: &mut Record, wanted: fn(&Told) -> bool| {
        let last = record.calls.last().unwrap().span;
        record.calls.iter_mut().find(|call| wanted(&call.told)).unwrap().span = last;
    };
    breaks(Promise::SameState, "was told Hold", |record| {
        make_last(record, |told| matches!(told, Told::Hold { state: Some(HoldState::Open), .. }))
    });
    breaks(Promise::SameState, "was told Deal", |record| {
        make_last(record, |told| matches!(told, Told::Deal { state: DealState::Open, .. }))
    });
    breaks(Promise::SameState, "was told Currencies", |record| {
        make_last(record, |told| matches!(told, Told::Currencies(_)))
    });
}

#[test]
fn a_rollback_excuses_only_receipts_of_later_blocks_that_came_before_it() {
    let (kept, decided) = rollback();
    let receipt = |record: &Record, is_kept: bool| {
        let wanted = |write: &Write| write.answer.height().is_some_and(|height| (height <= kept) == is_kept);
        record.writes.iter().position(wanted).unwrap()
    };
    breaks(Promise::Durable, "in no block", |record| {
        let undone = receipt(record, false);
        record.writes[undone].span.ended = decided;
    });
    breaks(Promise::Durable, "in no block", |record| {
        let canonical = receipt(record, true);
        record.writes[canonical].submission.content.id.0[15] ^= 1;
    });
}
