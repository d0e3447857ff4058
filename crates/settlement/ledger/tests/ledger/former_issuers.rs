//! The names of issuers from before version 4, which bind their successors from version 5 on.

use std::sync::Arc;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

use switchyard_application::Application;
use switchyard_ledger::{BookRecord, NameKey, Shelf, Unreadable};
use switchyard_types::Fate::{HistoryUnknown, Included, Overtaken};
use switchyard_types::Outcome::{Opened, Settled};
use switchyard_types::*;

use crate::chain::*;
use crate::currencies::set_currency;
use crate::keys::rekey;
use crate::version_4::{activate_version, issue, shelve, whole};

fn appoint(chain: &mut Chain, expected: u32) {
    assert_eq!(set_currency(chain, 0, "EUR", 2), Opened(AccountId(expected)));
}

fn list(chain: &mut Chain, label: &str, issuer: u32, formers: &[u32]) {
    let lines = Vec::from_iter(
        formers.iter().map(|former| Line::new(Operation::Issue, transfer(issuer, *former, 0))),
    );
    let list = whole(chain, &format!("{FORMER_ISSUERS_LABEL}{label}"), &lines);
    assert_eq!(chain.fate(&list), Included);
}

fn in_version_3() -> Chain {
    Chain::of(Genesis { version: 3, ..genesis_with_currencies(48) })
}

fn activate_both(chain: &mut Chain) {
    [FormatVersion::V4, FormatVersion::V5].into_iter().for_each(|version| activate_version(chain, version));
}

#[test]
fn a_name_that_has_issued_before_the_activation_binds_later_issuers() {
    for shelvings in 0..4 {
        let chain = &mut in_version_3();
        issue(chain, "changed", 0, 1, 5);
        issue(chain, "retried", 0, 99, 5);
        issue(chain, "retried+refused", 0, 1, 5);
        issue(chain, "refused", 0, 99, 5);
        issue(chain, "dollars", 6, 7, 5);
        for (issuer, label) in [(48, "funding"), (49, "last")] {
            appoint(chain, issuer);
            issue(chain, label, issuer, 1, 5);
        }
        activate_both(chain);
        appoint(chain, 50);
        shelve(chain, shelvings & 1 != 0);
        assert_eq!(
            ["funding", "last", "new"].map(|label| issue(chain, label, 50, 1, 6)),
            [HistoryUnknown, Overtaken, HistoryUnknown]
        );
        list(chain, "by a former issuer", 49, &[49]);
        assert_eq!(issue(chain, "funding", 50, 1, 5), HistoryUnknown);
        list(chain, "first", 50, &[6, 48, 48, 50, 999]);
        list(chain, "second", 50, &[50]);
        let later = whole(chain, "rent", &[transfer(0, 1, 5).into()]);
        chain.fate(&later);
        shelve(chain, shelvings == 2);
        appoint(chain, 51);
        let fates = ["changed", "retried", "funding", "last"].map(|label| issue(chain, label, 51, 1, 6));
        assert_eq!(fates, [Overtaken; 4], "one name has issued twice");
        assert_eq!(
            ["refused", "dollars", "rent", "new"].map(|label| issue(chain, label, 51, 1, 6)),
            [Included; 4]
        );
    }
}

#[test]
fn a_founding_issuer_and_its_successors_since_version_4_need_no_list() {
    let chain = &mut in_version_3();
    issue(chain, "funding", 0, 1, 5);
    activate_both(chain);
    assert_eq!(issue(chain, "own", 0, 1, 5), Included);
    appoint(chain, 48);
    assert_eq!(
        ["funding", "own", "new"].map(|label| issue(chain, label, 48, 1, 6)),
        [Overtaken, Overtaken, Included]
    );
}

#[test]
fn a_former_issuers_job_with_another_payer_is_no_conflict() {
    let [old, new] = [4, 5].map(|version| {
        let chain = &mut Chain::of(Genesis { version, ..genesis_with_currencies(48) });
        let run = |chain: &mut Chain, issuer| {
            let job = whole(
                chain,
                "funding",
                &[Line::new(Operation::Issue, transfer(issuer, 1, 5)), transfer(16, 1, 5).into()],
            );
            chain.fate(&job)
        };
        assert_eq!(run(chain, 0), Included);
        appoint(chain, 48);
        run(chain, 48)
    });
    assert_eq!((old, new), (Fate::Conflict { first: Height(1) }, Overtaken));
}

#[test]
fn one_submission_does_not_issue_again_in_two_currencies_whose_issuers_are_both_new() {
    for is_shelved in [false, true] {
        let chain = &mut in_version_3();
        let run = |chain: &mut Chain, label, issuers: [u32; 2]| {
            let lines = [(issuers[0], 1), (issuers[1], 7)]
                .map(|(issuer, to)| Line::new(Operation::Issue, transfer(issuer, to, 5)));
            let job = whole(chain, label, &lines);
            chain.fate(&job)
        };
        rekey(chain, 6, key(0));
        assert_eq!(run(chain, "funding", [0, 6]), Included);
        activate_both(chain);
        appoint(chain, 48);
        assert_eq!(set_currency(chain, 1, "USD", 2), Opened(AccountId(49)));
        assert_eq!(
            chain.obey(2, MemberOrder::RekeyAccount { account: AccountId(49), key: key(48) }),
            Settled
        );
        shelve(chain, is_shelved);
        assert_eq!(["funding", "new"].map(|label| run(chain, label, [48, 49])), [Overtaken, Included]);
    }
}

#[test]
fn a_further_list_adds_the_issuer_that_the_first_has_left_out() {
    for is_shelved in [false, true] {
        let chain = &mut in_version_3();
        appoint(chain, 48);
        issue(chain, "funding", 48, 1, 5);
        appoint(chain, 49);
        activate_both(chain);
        list(chain, "wrong", 49, &[49]);
        assert_eq!(issue(chain, "new", 49, 1, 5), Included);
        appoint(chain, 50);
        shelve(chain, is_shelved);
        list(chain, "right", 50, &[48]);
        shelve(chain, !is_shelved);
        assert_eq!(issue(chain, "funding", 50, 1, 5), Overtaken, "one name has issued twice");
    }
}

/// Every issue looks up each listed account on the disk, so a long list would let an issuer slow every validator down.
#[test]
fn a_list_that_is_too_long_counts_for_nothing() {
    let chain = &mut in_version_3();
    let count = FORMER_ISSUERS_MAX as u32;
    chain.obey(0, MemberOrder::OpenAccounts { key: key(0), currency: CurrencyId(0), count });
    let issuer = 48 + count;
    appoint(chain, issuer);
    activate_both(chain);
    list(chain, "with the founder, one too many", issuer, &Vec::from_iter(48..issuer));
    assert_eq!(issue(chain, "new", issuer, 1, 5), HistoryUnknown);
    list(chain, "full", issuer, &Vec::from_iter(49..issuer));
    assert_eq!(issue(chain, "new", issuer, 1, 5), Included);
}

/// It fails at one read, counted from 0.
struct Damaged(Arc<dyn Shelf>, AtomicI32);

impl Shelf for Damaged {
    fn pages(&self) -> u64 {
        self.0.pages()
    }

    fn find(&self, keys: &[NameKey], pages: u64) -> Result<Vec<(NameKey, BookRecord)>, Unreadable> {
        if self.1.fetch_sub(1, Relaxed) == 0 { Err(Unreadable) } else { self.0.find(keys, pages) }
    }
}

#[test]
fn damage_among_the_names_of_former_issuers_gives_an_error_and_no_block() {
    let chain = &mut in_version_3();
    issue(chain, "funding+refused", 0, 99, 5);
    appoint(chain, 48);
    issue(chain, "funding", 48, 1, 5);
    appoint(chain, 49);
    shelve(chain, true);
    activate_both(chain);
    list(chain, "all", 49, &[48]);
    let pieces = Vec::from_iter(pieces_of(&chain.ledger));
    let (tip, rerun) =
        (chain.tip(), whole(chain, "funding", &[Line::new(Operation::Issue, transfer(49, 1, 5))]));
    let Step { proposal, batches, execution } = chain.execute(&[&[rerun]]);
    assert_eq!(execution.fates, [Overtaken]);
    for failing in 0.. {
        let shelf = Arc::new(Damaged(chain.shelf.clone(), failing.into()));
        let mut ledger = chain.restore(&tip, pieces.iter().cloned()).unwrap().with_shelf(shelf.clone());
        let first = ledger.fetch_and_execute(&proposal, &batches);
        assert_eq!(first.is_err(), shelf.1.swap(-1, Relaxed) < 0);
        assert_eq!(ledger.fetch_and_execute(&proposal, &batches).unwrap(), *execution);
        if let Ok(first) = first {
            return assert_eq!((first, failing > 3), (Execution::clone(&execution), true));
        }
    }
}
