//! The rules that version 4 has for payments. Each test also shows what version 3 does, which replays must keep.

use std::time::Duration;

use switchyard_ledger::{Capacity, NameLimits};
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;
use crate::currencies::set_currency;
use crate::names::{restart, use_many_names};

/// What `story` comes to in versions 3 and 4.
fn in_both<T>(story: impl Fn(&mut Chain) -> T) -> [T; 2] {
    [3, 4].map(|version| story(&mut Chain::of(Genesis { version, ..genesis_with_currencies(48) })))
}

/// Has all the names so far leave memory, if `is_due`.
pub fn shelve(chain: &mut Chain, is_due: bool) {
    if is_due {
        use_many_names(chain);
        restart(chain);
    }
}

pub fn whole(chain: &mut Chain, label: &str, lines: &[Line]) -> Submission {
    let mut job = chain.submission(key(lines[0].as_ref().actor().0), Action::of_lines(lines.to_vec()));
    job.content.name = Some(Name::of_job(label, &job.content.action));
    job
}

fn claim(chain: &mut Chain, label: &str, place: usize, payer: u32, job: [u8; 16]) -> Fate {
    let mut claim = whole(chain, &claim_label(label, place), &[transfer(payer, payer, 0).into()]);
    claim.content.name.as_mut().unwrap().job = job;
    chain.fate(&claim)
}

#[test]
fn a_claim_keeps_out_every_job_without_a_place() {
    for is_shelved in [false, true] {
        let [old, new] = in_both(|chain| {
            for payer in [1, 3, 4] {
                claim(chain, "wages", 0, payer, [1; 16]);
                claim(chain, "wages", 1, payer, [2; 16]);
            }
            shelve(chain, is_shelved);
            let single = whole(chain, "wages", &[transfer(1, 2, 5).into()]);
            let cuts =
                [(3, 3), (4, 2), (5, 3)].map(|(payer, job)| named(chain.pay(payer, 2, 5), "wages", 0, job));
            chain.settle(&[&[single], &cuts[..]].concat()).fates.clone()
        });
        let taken = |height| Fate::Conflict { first: Height(height) };
        assert_eq!(old, [Fate::Included; 4]);
        assert_eq!(new, [taken(1), taken(3), Fate::Included, Fate::Included]);
    }
}

#[test]
fn a_job_in_one_submission_is_included_only_if_its_claims_have_won() {
    let mut payers = [1, 17].map(AccountId);
    sort_for_claims("wages", &mut payers);
    let are_included = in_both(|chain| {
        let jobs =
            [5, 6].map(|amount| whole(chain, "wages", &payers.map(|its| transfer(its.0, 2, amount).into())));
        for (place, job, payer) in [(0, 0, 0), (0, 1, 1), (1, 1, 0), (1, 0, 1)] {
            claim(chain, "wages", place, payers[payer].0, jobs[job].content.name.as_ref().unwrap().job);
        }
        [1, 0].map(|job| chain.fate(&jobs[job]) == Fate::Included)
    });
    assert_eq!(are_included, [[true, false], [false, true]]);
}

#[test]
fn a_submission_that_further_claims_can_let_in_is_no_conflict() {
    let chain = &mut Chain::of(Genesis { version: 4, ..genesis_with_currencies(48) });
    let mut payers = [1, 17].map(AccountId);
    sort_for_claims("wages", &mut payers);
    let [first, second] = payers.map(|payer| payer.0);
    let job = whole(chain, "wages", &[first, second].map(|payer| transfer(payer, 2, 5).into()));
    let part = named(chain.pay(3, 2, 5), "wages", 0, 2);
    let (own, rival) = (job.content.name.as_ref().unwrap().job, [1; 16]);
    [second, 3].into_iter().for_each(|payer| _ = claim(chain, "wages", 0, payer, rival));
    assert_eq!([&job, &part].map(|its| chain.fate(its)), [Fate::OutOfOrder; 2]);
    for (place, payer, job) in [(0, first, own), (1, first, rival), (1, second, own), (1, 3, [2; 16])] {
        claim(chain, "wages", place, payer, job);
    }
    assert_eq!([&job, &part].map(|its| chain.fate(its)), [Fate::Included; 2]);
}

fn limit_names(chain: &mut Chain, names: NameLimits) {
    chain.ledger = switchyard_ledger::Ledger::new(&chain.genesis, chain.genesis.accounts.iter().copied())
        .with_capacity(Capacity { names, ..Capacity::default() });
}

/// Has `payer` send `amount` under nine names, and returns how many it got.
fn use_up_names(chain: &mut Chain, payer: u32, amount: u64) -> usize {
    let is_included = |job: &u8| {
        let payment = whole(chain, &format!("rent {job}"), &[transfer(payer, 9, amount).into()]);
        chain.fate(&payment) == Fate::Included
    };
    (0..9).filter(is_included).count()
}

/// The first account wastes its names, the second reaches the most for one account, and the third empties the pool.
#[test]
fn an_account_that_is_out_of_names_has_spare_ones_for_claims_alone() {
    let [old, new] = in_both(|chain| {
        limit_names(
            chain,
            NameLimits { own: 3, account_max: 6, member_share: 0, pool: 4, spare: 2, orders: 1 },
        );
        [(1, 0), (2, 1), (3, 1)].map(|(payer, amount)| {
            let names = use_up_names(chain, payer, amount);
            let is_included = |job: &u8| claim(chain, &job.to_string(), 0, payer, [1; 16]) == Fate::Included;
            (names, (0..9).filter(is_included).count())
        })
    });
    assert_eq!(old, [(3, 0), (6, 0), (4, 0)]);
    assert_eq!(new, [(3, 2), (6, 2), (4, 2)]);
}

/// A known issue. A list pays nothing until it has claimed every payer.
#[test]
#[should_panic(expected = "the list is held up")]
fn an_account_without_spare_names_holds_up_no_list() {
    let chain = &mut Chain::of(Genesis { version: 4, ..genesis_with_currencies(48) });
    limit_names(chain, NameLimits { own: 3, spare: 1, ..NameLimits::default() });
    assert_eq!(use_up_names(chain, 1, 0), 3);
    assert_eq!(claim(chain, "wages", 0, 1, [1; 16]), Fate::Included);
    assert_eq!(claim(chain, "bonus", 0, 1, [1; 16]), Fate::Included, "the list is held up");
}

#[test]
fn only_a_frozen_accounts_claims_are_wasted_names() {
    let counts = in_both(|chain| {
        limit_names(chain, NameLimits { own: 3, account_max: 6, spare: 0, ..NameLimits::default() });
        chain.freeze(2, true);
        [1, 2].map(|payer| {
            (0..9).filter(|job| claim(chain, &job.to_string(), 0, payer, [1; 16]) == Fate::Included).count()
        })
    });
    assert_eq!(counts, [[3, 3], [6, 3]]);
}

#[test]
fn a_pause_stops_neither_a_claim_nor_a_payer_in_another_currency() {
    let [old, new] = in_both(|chain| {
        chain.accept_loss(0);
        chain.account_order(0, AccountOrder::ResumeCurrency);
        let euros = whole(chain, "wages", &[transfer(1, 2, 5).into(), transfer(1, 7, 5).into()]);
        let disguised = whole(chain, &claim_label("rent", 0), &[transfer(7, 6, 5).into()]);
        (
            [claim(chain, "wages", 0, 7, [1; 16]), chain.fate(&euros), chain.fate(&disguised)],
            chain.position(1).0,
        )
    });
    assert_eq!(old, ([Fate::Paused; 3], 0));
    assert_eq!(new, ([Fate::Included, Fate::Included, Fate::Paused], -5));
}

pub fn issue(chain: &mut Chain, label: &str, issuer: u32, to: u32, amount: u64) -> Fate {
    let issue = whole(chain, label, &[Line::new(Operation::Issue, transfer(issuer, to, amount))]);
    chain.fate(&issue)
}

#[test]
fn a_name_that_has_changed_a_supply_in_any_try_binds_the_later_issuers_of_that_currency() {
    let long = "n".repeat(64);
    for is_shelved in [false, true] {
        let [old, new] = in_both(|chain| {
            issue(chain, "dollars", 6, 7, 5);
            issue(chain, "both", 6, 7, 5);
            for label in ["refused", "retried", "retried+refused", &long] {
                issue(chain, label, 0, 7, 5);
            }
            for label in ["both".into(), refused_label(&refused_label("retried")), refused_label(&long)] {
                assert_eq!(issue(chain, &label, 0, 1, 5), Fate::Included);
            }
            assert_eq!(set_currency(chain, 0, "EUR", 2), Opened(AccountId(48)));
            shelve(chain, is_shelved);
            ["both", "retried", &long, "dollars", "refused"].map(|label| issue(chain, label, 48, 1, 6))
        });
        assert_eq!(old, [Fate::Included; 5]);
        assert_eq!((&new[..3], &new[3..]), (&[Fate::Overtaken; 3][..], &[Fate::Included; 2][..]));
    }
}

fn labelled(operation: Operation, reference: &str, tag: Option<u8>) -> Line {
    let mut line = Line::new(operation, Transfer { reference: reference.into(), ..transfer(1, 2, 100) });
    line.detail.tag = tag.map(|byte| [byte; 16]);
    line
}

fn place(chain: &mut Chain, reference: &str, tag: Option<u8>) -> HoldId {
    let placing = chain.lines(&[labelled(Operation::Hold { until: chain.in_seconds(100) }, reference, tag)]);
    assert_eq!(chain.outcome(&placing), Held);
    placing.content.record_ids()[0].unwrap()
}

#[test]
fn an_answer_has_its_holds_reference_and_tag_or_none() {
    let cases = [
        (("ORDER-1", Some(1)), ("ORDER-1", Some(1)), true),
        (("ORDER-1", Some(1)), ("", None), true),
        (("ORDER-1", Some(1)), ("ORDER-2", Some(1)), false),
        (("ORDER-1", Some(1)), ("", Some(2)), false),
        (("", None), ("ORDER-2", None), false),
    ];
    let answers =
        [|hold| Operation::Accept { hold, held: 100 }, |hold| Operation::Reject { hold, reason: *b"AC04" }];
    for ((placed, answered, is_taken), answer) in
        cases.into_iter().flat_map(|case| answers.map(|its| (case, its)))
    {
        let are_taken = in_both(|chain| {
            let hold = place(chain, placed.0, placed.1);
            restart(chain);
            assert_eq!(chain.record(&hold).unwrap().ended, None);
            chain.run(labelled(answer(hold), answered.0, answered.1)).is_success()
        });
        assert_eq!(are_taken, [true, is_taken], "{placed:?} {answered:?}");
    }
}

#[test]
fn an_answer_has_its_holds_digest_and_return_mark_or_no_identity() {
    let identified = |operation, (tag, digest, is_return): (Option<u8>, Option<u8>, bool)| {
        let Line { transfer, detail } = labelled(operation, "", tag);
        Line {
            transfer,
            detail: LineDetail { digest: digest.map(|byte| Digest([byte; 32])), is_return, ..detail },
        }
    };
    let placed = (Some(1), Some(1), false);
    let answers = [
        placed,
        (None, None, false),
        (Some(1), Some(2), false),
        (None, Some(2), false),
        (Some(1), Some(1), true),
    ];
    let are_taken = in_both(|chain| {
        answers.map(|answered| {
            let placing =
                chain.lines(&[identified(Operation::Hold { until: chain.in_seconds(100) }, placed)]);
            assert_eq!(chain.outcome(&placing), Held);
            let hold = placing.content.record_ids()[0].unwrap();
            chain.run(identified(Operation::Accept { hold, held: 100 }, answered)).is_success()
        })
    });
    assert_eq!(are_taken, [[true; 5], [true, true, false, false, false]]);
}

#[test]
fn a_proposal_is_later_than_the_block_before_it_whatever_its_leader_says() {
    let are_later = in_both(|chain| {
        let now = chain.now;
        let [first, second] = [(); 2].map(|()| {
            chain.now = now;
            let payment = chain.pay(1, 2, 5);
            chain.settle(&[payment]).headers[0].time
        });
        first < second
    });
    assert_eq!(are_later, [false, true]);
}

#[test]
fn a_refused_accept_ends_the_earlier_tries_for_good_and_no_later_one() {
    for (gap_ms, delay_s) in [(1, 0), (1, 59), (30_000, 29)] {
        let [old, new] = in_both(|chain| {
            let accept = [labelled(Operation::Accept { hold: place(chain, "", None), held: 100 }, "", None)];
            let earlier = chain.lines(&accept);
            chain.wait(Duration::from_millis(gap_ms));
            chain.freeze(2, true);
            assert_eq!(chain.run(accept[0].clone()), Frozen);
            chain.wait(Duration::from_secs(delay_s));
            chain.freeze(2, false);
            restart(chain);
            (chain.fate(&earlier), chain.run(accept[0].clone()))
        });
        assert_eq!([old, new], [(Fate::Included, AlreadyAccepted), (Fate::Late, Settled)]);
    }
}

#[test]
fn a_payment_waits_for_the_release_of_an_overdue_hold_if_that_would_fund_it() {
    let [old, new] = in_both(|chain| {
        place(chain, "", None);
        chain.wait(Duration::from_secs(101));
        let payments = [OPENING_BALANCE + 1, OPENING_BALANCE].map(|amount| chain.pay(1, 2, amount));
        [(); 2].map(|()| chain.settle(&payments).outcomes.clone())
    });
    assert_eq!(old, [vec![InsufficientFunds; 2], vec![]]);
    assert_eq!(new, [[InsufficientFunds], [Settled]]);
}

#[test]
fn a_retry_needs_a_first_try_that_has_not_settled() {
    for is_shelved in [false, true] {
        let [old, new] = in_both(|chain| {
            let firsts = [("paid", 5), ("short", u64::MAX)]
                .map(|(label, sum)| whole(chain, label, &[transfer(1, 2, sum).into()]));
            chain.settle(&firsts);
            shelve(chain, is_shelved);
            let retries = ["undone", "paid", "short"]
                .map(|label| whole(chain, &refused_label(label), &[transfer(1, 2, 5).into()]));
            chain.settle(&retries).fates.clone()
        });
        assert_eq!(old, [Fate::Included; 3]);
        assert_eq!(new, [Fate::OutOfOrder, Fate::Overtaken, Fate::Included]);
    }
}

fn activate(chain: &mut Chain) {
    activate_version(chain, FormatVersion::V4);
}

pub fn activate_version(chain: &mut Chain, version: FormatVersion) {
    for validator in (0..MEMBERS).map(ValidatorId) {
        let key = chain.genesis.members[validator.index()].validator_key;
        let announcement = chain.submission(key, Action::Upgrade { validator, version });
        assert_eq!(chain.outcome(&announcement), Settled);
    }
    chain.wait(Duration::from_secs(3));
    let activation =
        Activation { number: chain.ledger.certified().motions, version, threshold: Some(Threshold::Most) };
    chain.obey(0, MemberOrder::Activate(chain.approved(activation, 3)));
    assert_eq!(chain.ledger.certified().next_epoch.as_ref().unwrap().version, version);
}

#[test]
fn what_a_founding_issuer_has_issued_or_redeemed_before_the_activation_is_not_done_again() {
    let act = |chain: &mut Chain, label, operation, from, to| {
        let job = whole(chain, label, &[Line::new(operation, transfer(from, to, 5))]);
        chain.fate(&job)
    };
    for is_shelved in [false, true] {
        let chain = &mut Chain::of(Genesis { version: 3, ..genesis_with_currencies(48) });
        issue(chain, "funding", 0, 1, 5);
        issue(chain, "refused", 0, 99, 5);
        issue(chain, "dollars", 6, 7, 5);
        act(chain, "cash", Operation::Redeem, 0, 0);
        act(chain, "rent", Operation::Pay, 0, 1);
        shelve(chain, is_shelved);
        activate(chain);
        assert_eq!(set_currency(chain, 0, "EUR", 2), Opened(AccountId(48)));
        let again = [issue(chain, "funding", 48, 1, 5), act(chain, "cash", Operation::Redeem, 48, 48)];
        assert_eq!(again, [Fate::Overtaken; 2], "one name has changed the supply twice");
        for (label, payee) in [("refused", 99), ("dollars", 7), ("rent", 1)] {
            assert_eq!(issue(chain, label, 48, payee, 5), Fate::Included, "{label}");
        }
    }
}

#[test]
fn a_payment_waits_for_a_release_that_stands_in_a_backlog() {
    let mut chain = Chain::new(4);
    let holds = chain.lines(&vec![hold(1, 2, 1, chain.in_seconds(100)); 600]);
    assert_eq!(chain.settle(&[holds]).outcomes, [Held; 600]);
    chain.wait(Duration::from_secs(101));
    let payment = chain.pay(1, 2, OPENING_BALANCE);
    assert_eq!(chain.fate(&payment), Fate::Full, "it was refused before the release");
    let hopeless = chain.pay(1, 2, OPENING_BALANCE + 1);
    assert_eq!(chain.outcome(&hopeless), InsufficientFunds);
    chain.wait(Duration::from_secs(1));
    chain.settle(&[]);
    assert_eq!(chain.outcome(&payment), Settled);
}

/// The fate of a list whose second line lacks funds, while account 0 has a backlog of releases. Its `payer` has a hold that is
/// not due.
fn fate_beside_a_backlog(version: u32, payer: u32) -> Fate {
    let mut chain = Chain::of(Genesis { version, ..genesis(8) });
    let own = chain.lines(&[hold(payer, 2, OPENING_BALANCE - 10, chain.in_seconds(86_400))]);
    let backlog = chain.lines(&vec![hold(0, 2, 1, chain.in_seconds(100)); 600]);
    assert_eq!(chain.settle(&[own, backlog]).outcomes, [Held; 601]);
    chain.wait(Duration::from_secs(101));
    let list = chain.pay_all(vec![transfer(payer, 3, 1), transfer(payer, 3, 50)]);
    chain.fate(&list)
}

#[test]
fn from_version_6_on_no_payment_waits_for_the_backlog_of_another_member() {
    assert_eq!([5, 6].map(|version| fate_beside_a_backlog(version, 1)), [Fate::Full, Fate::Included]);
}

#[test]
#[should_panic(expected = "it waits for another customer's holds")]
fn known_bug_a_payment_that_lacks_funds_waits_for_the_backlog_of_its_own_member() {
    assert_eq!(
        fate_beside_a_backlog(6, MEMBERS.into()),
        Fate::Included,
        "it waits for another customer's holds"
    );
}

#[test]
fn a_payment_waits_for_its_own_release_beside_the_backlog_of_another_member() {
    let mut chain = Chain::new(4);
    let own = chain.lines(&[hold(1, 2, 5, chain.in_seconds(100))]);
    let backlog = chain.lines(&vec![hold(0, 2, 1, chain.in_seconds(100)); 600]);
    chain.settle(&[own, backlog]);
    chain.wait(Duration::from_secs(101));
    let payment = chain.pay(1, 2, OPENING_BALANCE);
    assert_eq!(chain.fate(&payment), Fate::Full);
    assert_eq!(chain.outcome(&payment), Settled);
}

#[test]
fn the_header_that_ends_an_old_version_is_stored_whole_if_it_keeps_a_post() {
    let mut chain = Chain::new(4);
    chain.execute_rollback(0);
    chain.commit(1);
    let header =
        Header { generation: None, extensions: Extensions::default(), ..chain.ledger.certified().clone() };
    let post =
        StandingOrder::Post(Contact { client_certificates: Some(Default::default()), ..Contact::default() });
    let inheritance = switchyard_ledger::Inheritance {
        header,
        accounts: &mut chain.genesis.accounts.iter().copied(),
        ids: &mut std::iter::empty(),
        name_pages: (0, vec![Default::default()]),
        may_lack_names: false,
        may_lack_names_of_orders: false,
        salvage: Salvage { orders: vec![(ValidatorId(0), post)], ..Salvage::default() },
    };
    let ledger = switchyard_ledger::Ledger::inherit(&chain.genesis, inheritance);
    assert_eq!(&borsh::from_slice::<Header>(&encode(ledger.certified())).unwrap(), ledger.certified());
}
