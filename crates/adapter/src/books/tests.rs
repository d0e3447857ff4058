use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use switchyard_client::{FeedBlock, now};
use switchyard_types::*;
use tempfile::TempDir;

use super::booked::Booked;
use super::index::{Among, Index};
use super::index_writer::IndexWriter;
use super::recall::{KeyLife, Traces};
use super::resolver::Found;
use super::retired::Unread;
use crate::caller::Caller;
use crate::config::{DAY, HISTORY};
use crate::tag::Tag;
use crate::time;

const KEY: Tag = Tag([1; 16]);
const OTHER: Tag = Tag([2; 16]);

/// An index that keeps five days, and gets a block for each line.
struct Books {
    index: Index,
    writer: IndexWriter,
    _folder: TempDir,
}

impl Books {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (index, writer) =
            Index::open(folder.path(), &Digest::ZERO, (ValidatorId(0), None), HISTORY).unwrap();
        Self { index, writer, _folder: folder }
    }

    fn add(&mut self, days_ago: u32, line: Line, outcome: Outcome) -> Booked {
        let (height, time) = (self.index.span().unwrap().tip.height.next(), time::ago(DAY * days_ago, now()));
        let hold = (outcome == Outcome::Held)
            .then_some(Digest([height.0 as u8; 32]))
            .or(line.detail.operation.record_id());
        let booked = Booked {
            height,
            time,
            index: 0,
            id: SubmissionId::new(time, &rand::random()),
            line,
            outcome,
            hold,
        };
        self.extend(&booked);
        booked
    }

    fn extend(&mut self, booked @ Booked { height, line, outcome, .. }: &Booked) {
        let rows = line.as_ref().effects(*outcome, |_| true).into_iter().map(|effect| booked.row(effect));
        self.writer
            .extend(&[FeedBlock { height: *height, bookmark: Digest::ZERO.into(), rows: rows.collect() }])
            .unwrap();
    }

    fn hold(&mut self, days_ago: u32, key: Tag) -> Booked {
        let mut line = line(key, 0, 1);
        line.detail.operation = Operation::Hold { until: now() };
        self.add(days_ago, line, Outcome::Held)
    }

    fn release(&mut self, days_ago: u32, placed: Booked) {
        let (operation, Line { transfer, detail }) =
            (Operation::Release { hold: placed.hold.unwrap() }, placed.line);
        let line = Line { transfer, detail: LineDetail { operation, ..detail } };
        self.add(days_ago, line, Outcome::Released);
    }

    /// Lets running time pass, and adds a line of today, which prunes.
    fn run_for(&mut self, span: Duration) {
        for seconds in [1, span.as_secs() as i64] {
            let sql = "INSERT INTO ages SELECT (SELECT max(running) FROM ages) + ?, tip FROM span";
            self.writer.database.write(|transaction| transaction.execute(sql, [seconds])).unwrap();
        }
        self.add(0, line(OTHER, 0, 1), Outcome::Settled);
    }

    fn knows(&self, key: Tag) -> bool {
        self.index.resolve(Among::Sent(key), |_| true).unwrap().any().is_some()
    }
}

fn line(key: Tag, from: u32, to: u32) -> Line {
    let transfer =
        Transfer { from: AccountId(from), to: AccountId(to), amount: 100, reference: String::new() };
    Line { transfer, detail: key.stamp(None, None, Operation::Pay) }
}

#[test]
fn a_key_is_forgotten_only_once_it_is_old_by_running_time_too() {
    let mut books = Books::new();
    books.add(40, line(KEY, 0, 1), Outcome::Settled);
    books.run_for(4 * DAY);
    assert!(books.knows(KEY));
    books.run_for(DAY);
    assert!(!books.knows(KEY));
    books.run_for(6 * DAY);
    assert_eq!(books.index.span().unwrap().base, Height(1), "the others are young by the clock");
}

#[test]
fn the_key_of_a_hold_is_kept_until_five_days_after_its_end() {
    let mut books = Books::new();
    let placed = books.hold(30, KEY);
    books.run_for(20 * DAY);
    assert!(books.knows(KEY));
    books.release(10, placed);
    books.run_for(4 * DAY);
    assert!(books.knows(KEY));
    books.run_for(DAY);
    assert!(!books.knows(KEY));
}

#[test]
fn a_rollback_undoes_payments_but_no_rejection() {
    let (mut books, expired, paused) = (Books::new(), Tag([3; 16]), Tag([4; 16]));
    books.add(0, line(KEY, 0, 1), Outcome::Frozen);
    books.add(0, line(OTHER, 0, 1), Outcome::Settled);
    books.add(0, line(paused, 0, 1), Outcome::Paused);
    let placed = books.hold(0, expired);
    books.release(0, placed);
    books.writer.go_back(Height(0), &Digest::ZERO.into(), None, true).unwrap();
    assert_eq!([KEY, expired, OTHER, paused].map(|key| books.knows(key)), [true, true, false, false]);
}

#[test]
fn undone_blocks_count_as_read_only_if_the_index_keeps_their_rejections() {
    for (retired, read) in [(1, 3), (2, 1)] {
        let (mut books, rollback) = (Books::new(), Digest([7; 32]));
        for (key, outcome) in [(OTHER, Outcome::Settled), (KEY, Outcome::Frozen), (OTHER, Outcome::Paused)] {
            books.add(0, line(key, 0, 1), outcome);
        }
        books.writer.disown(Height(retired), now()).unwrap();
        books.writer.go_back(Height(1), &Digest::ZERO.into(), Some(rollback), true).unwrap();
        assert_eq!(books.knows(KEY), read == 3);
        assert_eq!(books.index.crossing(rollback).unwrap().unwrap().tip, Height(read));
    }
}

#[test]
fn last_months_payment_hides_no_rejection_of_its_key() {
    for (days_ago, is_rejected) in [(30, true), (4, false)] {
        let mut books = Books::new();
        books.add(days_ago, line(KEY, 0, 1), Outcome::Settled);
        books.add(0, line(KEY, 0, 1), Outcome::Frozen);
        let found = books.index.resolve(Among::Sent(KEY), |_| true).unwrap();
        assert_eq!(found.only().unwrap().unwrap().is_rejected(), is_rejected);
    }
}

#[test]
fn a_return_counts_only_against_what_was_paid_before_it() {
    let mut books = Books::new();
    let back = Line { detail: OTHER.stamp(Some(KEY), None, Operation::Pay), ..line(KEY, 1, 0) };
    for (line, left) in [(back.clone(), None), (line(KEY, 0, 1), Some(100)), (back, Some(0))] {
        books.add(0, line, Outcome::Settled);
        assert_eq!(books.index.returnable(KEY, AccountId(0), AccountId(1), &[]), Ok(left));
    }
}

#[test]
fn with_three_keys_for_everybody_an_answer_agrees_with_all_that_was_asked() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let draw = |random: &mut ChaCha8Rng| {
        line(Tag([random.random_range(0..3); 16]), random.random_range(0..2), random.random_range(2..4))
    };
    for _ in 0..20 {
        let (mut books, mut chain) = (Books::new(), Vec::new());
        for _ in 0..30 {
            let outcome = [Outcome::Settled, Outcome::Frozen, Outcome::Paused][random.random_range(0..3)];
            chain.push(books.add(0, draw(random), outcome));
            let (Line { transfer: asked, detail }, names): (_, [bool; 2]) = (draw(random), random.random());
            let fits = |Booked { line: Line { transfer, .. }, .. }: &Booked| {
                (!names[0] || transfer.from == asked.from) && (!names[1] || transfer.to == asked.to)
            };
            let with = |outcome| {
                Vec::from_iter(
                    chain
                        .iter()
                        .filter(|its| its.outcome == outcome && its.line.detail == detail && fits(its)),
                )
            };
            let (paid, key) = (with(Outcome::Settled), Tag::key_of(&detail).unwrap());
            let all = [paid.clone(), with(Outcome::Frozen)].concat();
            let is_clear =
                paid.len() < 2 && all.iter().all(|its| its.line.transfer.from == all[0].line.transfer.from);
            for among in [Among::Sent(key), Among::Tagged(key)] {
                let found = books.index.resolve(among, fits).unwrap();
                assert_eq!(matches!(found, Found::Several(_)), !is_clear);
                assert_eq!(found.any().map(|payment| payment.first).as_ref(), all.first().copied());
            }
        }
    }
}

#[test]
fn the_resolver_reads_on_to_its_answer_and_no_further() {
    let (mut books, seen) = (Books::new(), std::cell::Cell::new(0));
    (0..600).for_each(|payer| drop(books.add(0, line(KEY, payer, 1000), Outcome::Settled)));
    let last = books.index.resolve(Among::Tagged(KEY), |its| its.line.transfer.from == AccountId(599));
    assert!(matches!(last, Ok(Found::One(_))));
    let any = books.index.resolve(Among::Tagged(KEY), |_| seen.replace(seen.get() + 1) >= 0);
    assert!(matches!((any, seen.get()), (Ok(Found::Several(_)), 2)));
}

#[test]
fn blocks_that_release_0_7_0_has_dropped_leave_a_gap_among_the_keys() {
    let mut books = Books::new();
    books.add(40, line(KEY, 0, 1), Outcome::Settled);
    books.run_for(HISTORY);
    assert_eq!(books.index.retired(&KEY.0).unwrap(), [((Height(1), 0), AccountId(0))]);
    assert_eq!(books.index.unread_keys().unwrap(), []);

    (0..2).for_each(|_| drop(books.add(0, line(OTHER, 0, 1), Outcome::Settled)));
    let prune = "DELETE FROM lines; DELETE FROM blocks; UPDATE span SET base = tip";
    books.writer.database.write(|transaction| transaction.execute_batch(prune)).unwrap();
    let unread = |after, last| Unread { after: Height(after), last: Height(last) };
    assert_eq!(books.index.unread_keys().unwrap(), [unread(1, 4)]);
    books.writer.add_keys(Height(2), Height(3), &[]).unwrap();
    assert_eq!(books.index.unread_keys().unwrap(), [unread(3, 4), unread(1, 2)]);
    books.writer.add_keys(Height(1), Height(4), &[]).unwrap();
    assert_eq!(books.index.unread_keys().unwrap(), []);
    books.writer.disown(Height(2), now()).unwrap();
    assert_eq!(books.index.unread_keys().unwrap(), [unread(0, 2)]);
}

#[test]
fn a_transaction_id_of_the_last_five_days_stays_used_if_a_gap_has_retired_its_line() {
    let mut books = Books::new();
    books.add(1, line(KEY, 0, 1), Outcome::Settled);
    books.writer.disown(Height(1), now()).unwrap();
    let traces = books.index.traces(KEY, KeyLife::WhileIndexed, |_| true, |_| true).unwrap();
    assert!(matches!(traces, Traces::Old { .. }));
}

#[test]
fn a_rejection_that_a_rollback_has_undone_lasts_as_long_as_its_key() {
    let mut books = Books::new();
    books.add(0, line(KEY, 0, 1), Outcome::Frozen);
    books.writer.go_back(Height(0), &Digest::ZERO.into(), None, true).unwrap();
    (0..2).for_each(|_| drop(books.add(40, line(OTHER, 0, 1), Outcome::Settled)));
    books.run_for(HISTORY);
    let traces = [KeyLife::ForGood, KeyLife::WhileIndexed]
        .map(|life| books.index.traces(KEY, life, |_| true, |_| true).unwrap());
    assert!(matches!(traces, [Traces::Plain(Found::One(_)), Traces::Plain(Found::None)]));
}

#[test]
fn a_hold_that_a_second_rollback_brings_back_is_no_longer_rejected() {
    let mut books = Books::new();
    let placed = books.hold(0, KEY);
    books.release(0, placed.clone());
    books.writer.go_back(Height(0), &Digest::ZERO.into(), None, true).unwrap();
    assert!(books.index.payment_of(placed.clone()).unwrap().is_rejected());
    books.extend(&placed);
    assert!(!books.index.payment_of(placed).unwrap().is_rejected());
}

#[test]
fn a_tag_has_the_end_of_a_hold_whose_first_block_is_pruned() {
    let tagged =
        |books: &Books, since| books.index.tagged(&Caller::of_all_accounts(), KEY, since).unwrap().len();
    let (mut whole, mut released, mut accepted) = (Books::new(), Books::new(), Books::new());
    let placed = whole.hold(10, KEY);
    [&mut whole, &mut released].into_iter().for_each(|books| books.release(0, placed.clone()));
    let mut accept = placed.line;
    accept.detail.operation = Operation::Accept { hold: placed.hold.unwrap(), held: accept.transfer.amount };
    accepted.add(0, accept.clone(), Outcome::Frozen);
    accepted.add(0, accept, Outcome::Settled);
    let all = [&whole, &released, &accepted];
    assert_eq!(all.map(|books| tagged(books, Timestamp(0))), [2, 1, 1], "the hold's end is missing");
    assert_eq!(all.map(|books| tagged(books, Timestamp(u64::MAX))), [2, 1, 0], "a payee has chosen the tag");
}

/// A known issue: the index has only the place of the first payment, and nothing of its earlier returns.
#[test]
#[should_panic = "the return has counted against the second payment"]
fn a_late_return_of_a_dropped_payment_leaves_a_later_one_with_its_tag_alone() {
    let mut books = Books::new();
    books.add(40, line(KEY, 0, 1), Outcome::Settled);
    books.run_for(HISTORY);
    assert!(!books.knows(KEY));
    books.add(0, line(KEY, 0, 1), Outcome::Settled);
    books.add(
        0,
        Line { detail: OTHER.stamp(Some(KEY), None, Operation::Pay), ..line(KEY, 1, 0) },
        Outcome::Settled,
    );
    let left = books.index.returnable(KEY, AccountId(0), AccountId(1), &[]).unwrap();
    assert_eq!(left, Some(100), "the return has counted against the second payment");
}

#[test]
fn a_commit_is_synced_if_it_has_a_rejection() {
    let mut books = Books::new();
    let is_synced = |books: &Books, first: &Booked| {
        books.index.has_synced(&books.index.complete(first.clone()).unwrap()).unwrap()
    };
    let settled = books.add(0, line(OTHER, 0, 1), Outcome::Settled);
    let held = books.hold(0, Tag([3; 16]));
    assert!(!is_synced(&books, &settled));
    let rejected = books.add(0, line(KEY, 0, 1), Outcome::InsufficientFunds);
    assert!(is_synced(&books, &rejected));
    books.release(0, held.clone());
    assert!(is_synced(&books, &held));

    books.writer.go_back(held.height, &Digest::ZERO.into(), None, true).unwrap();
    assert!(is_synced(&books, &rejected));
    assert_eq!(books.index.unpaid_end(held.hold.unwrap()), Ok(Some(HoldState::Expired)));
}
