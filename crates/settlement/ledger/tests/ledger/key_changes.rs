//! A key that returns to an account. Each test also shows what version 4 does, which replays must keep.

use std::time::Duration;

use switchyard_types::Fate::{Fenced, Included};
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;
use crate::keys::{new_key, rekey};
use crate::names::restart;
use crate::version_4::{activate_version, shelve};

/// Accounts 1 and 17 share their key, and account 4 has one of its own.
fn in_both<T>(story: impl Fn(&mut Chain) -> T) -> [T; 2] {
    [4, 5].map(|version| story(&mut Chain::of(Genesis { version, ..genesis(20) })))
}

fn raise(chain: &mut Chain, account: u32) {
    assert_eq!(chain.account_order(account, AccountOrder::RaiseFence { number: 7 }), Settled);
}

#[test]
fn a_key_that_returns_revives_nothing_that_was_signed_before() {
    for (absence, restarts) in [(0, false), (10, true), (3600, false), (3600, true)] {
        let [old, new] = in_both(|chain| {
            rekey(chain, 1, new_key(1));
            shelve(chain, restarts);
            chain.wait(Duration::from_secs(absence));
            let earlier = [
                chain.pay(1, 2, 5),
                chain.pay_all(vec![transfer(17, 2, 5), transfer(1, 2, 5)]),
                chain.submission(
                    key(1),
                    Action::Account { account: AccountId(1), order: AccountOrder::ResumeCurrency },
                ),
                chain.pay(17, 2, 5),
            ];
            chain.wait(Duration::from_secs(1));
            assert_eq!(rekey(chain, 1, key(1)), Settled);
            if restarts {
                restart(chain);
            }
            let junk = chain.ledger.junk_fates(&earlier);
            chain.wait(Duration::from_secs(5));
            let later = chain.pay(1, 2, 5);
            (junk[0], chain.settle(&[&earlier[..], &[later]].concat()).fates.clone())
        });
        assert_eq!(old, (None, vec![Included; 5]));
        assert_eq!(new, (Some(Fenced), vec![Fenced, Fenced, Fenced, Included, Included]));
    }
}

#[test]
fn nor_does_it_revive_what_a_fast_clock_has_dated_after_its_return() {
    let fates = in_both(|chain| {
        let mut payment = chain.pay(1, 2, 5);
        payment.content.id = SubmissionId::new(chain.in_seconds(4), &[1; 10]);
        rekey(chain, 1, new_key(1));
        rekey(chain, 1, key(1));
        chain.fate(&payment)
    });
    assert_eq!(fates, [Included, Fenced]);
}

#[test]
fn a_later_key_returns_again_and_again_as_the_first_does() {
    let mut chain = Chain::new(20);
    rekey(&mut chain, 1, new_key(1));
    for is_shelved in [false, true, false] {
        rekey(&mut chain, 1, new_key(2));
        shelve(&mut chain, is_shelved);
        chain.wait(Duration::from_secs(3600));
        let payment = chain.submission(new_key(1), Action::Transfers(vec![transfer(1, 2, 5)]));
        chain.wait(Duration::from_secs(1));
        assert_eq!((rekey(&mut chain, 1, new_key(1)), chain.fate(&payment)), (Settled, Fenced));
    }
}

#[test]
fn a_new_key_pays_at_once_and_the_same_key_again_changes_nothing() {
    let fates = in_both(|chain| {
        let in_flight = chain.pay(1, 2, 5);
        raise(chain, 1);
        assert_eq!([rekey(chain, 1, key(1)), rekey(chain, 1, key(1)), rekey(chain, 2, key(1))], [Settled; 3]);
        let first = chain.submission(key(1), Action::Transfers(vec![transfer(2, 3, 5)]));
        chain.settle(&[in_flight, first]).fates.clone()
    });
    assert_eq!(fates, [[Included; 2]; 2]);
}

#[test]
fn a_key_with_a_raised_fence_does_not_return_although_other_accounts_share_it() {
    for is_shelved in [false, true] {
        let outcomes = in_both(|chain| {
            raise(chain, 17);
            rekey(chain, 1, new_key(1));
            shelve(chain, is_shelved);
            chain.wait(Duration::from_secs(3600));
            [rekey(chain, 1, key(1)), rekey(chain, 2, key(1))]
        });
        assert_eq!(outcomes, [[Settled, Settled], [WeakKey, Settled]]);
    }
}

#[test]
fn no_account_gets_a_key_whose_fence_nobody_could_raise_meanwhile() {
    let outcomes = in_both(|chain| {
        raise(chain, 4);
        rekey(chain, 4, new_key(1));
        [rekey(chain, 2, key(4)), chain.obey(3, MemberOrder::OpenAccount { key: key(4) })]
    });
    assert_eq!(outcomes, [[Settled, Opened(AccountId(20))], [WeakKey; 2]]);
}

#[test]
fn a_key_that_a_rollback_brings_back_revives_nothing_and_can_be_replaced_again() {
    let mut chain = Chain::new(20);
    raise(&mut chain, 1);
    let in_flight = chain.pay(1, 2, 5);
    let order = chain.order(1, MemberOrder::RekeyAccount { account: AccountId(1), key: new_key(1) });
    chain.execute(&[&[order]]);
    chain.accept_loss(20);
    assert_eq!((chain.account(1).key, chain.fate(&in_flight)), (key(1), Fate::OtherGeneration));
    assert_eq!([new_key(1), key(1)].map(|key| rekey(&mut chain, 1, key)), [Settled, WeakKey]);
}

/// The memos of the first generation are still there. A restart raises the bounds that spare the look-up of those memos.
#[test]
fn a_key_that_is_given_again_after_a_recovery_pays_whether_or_not_the_validator_has_restarted() {
    let fates = [false, true].map(|restarts| {
        let mut chain = Chain::new(20);
        assert_eq!([new_key(1), key(1)].map(|key| rekey(&mut chain, 1, key)), [Settled; 2]);
        chain.wait(Duration::from_secs(20));
        rekey(&mut chain, 1, new_key(2));
        chain.accept_loss(20);
        assert_eq!(rekey(&mut chain, 1, key(1)), Settled);
        if restarts {
            restart(&mut chain);
        }
        let payment = chain.pay(1, 2, 5);
        (chain.ledger.junk_fate(&payment), chain.fate(&payment))
    });
    assert_eq!(fates, [(None, Included); 2], "two validators differ");
}

/// Account 1 has given up the key that it shared with account 17, behind whose fence a service runs.
fn after_a_replacement_in_version_4() -> Chain {
    let mut chain = Chain::of(Genesis { version: 4, ..genesis(20) });
    raise(&mut chain, 17);
    rekey(&mut chain, 1, new_key(1));
    activate_version(&mut chain, FormatVersion::V5);
    chain.wait(Duration::from_secs(3600));
    chain
}

#[test]
fn a_shared_key_that_was_replaced_before_version_5_revives_nothing_behind_its_fence() {
    let mut chain = after_a_replacement_in_version_4();
    assert_eq!(chain.account_order(17, AccountOrder::RaiseFence { number: 8 }), Settled);
    let mut earlier = chain.pay(1, 2, 5);
    earlier.content.terms.fence = Some(8);
    chain.wait(Duration::from_secs(1));
    assert_eq!(rekey(&mut chain, 1, key(1)), Settled);
    chain.wait(Duration::from_secs(1));
    assert_eq!(chain.fate(&earlier), Fenced);
}

#[test]
fn a_raise_in_a_proposal_that_is_given_up_lets_no_old_key_return() {
    for restarts in [false, true] {
        let mut chain = after_a_replacement_in_version_4();
        shelve(&mut chain, restarts);
        let raise = Action::Account { account: AccountId(17), order: AccountOrder::RaiseFence { number: 8 } };
        let back = MemberOrder::RekeyAccount { account: AccountId(1), key: key(1) };
        let orders = [chain.submission(key(1), raise), chain.order(1, back)];
        assert_eq!(chain.execute(&[&orders]).execution.outcomes, [Settled; 2]);
        chain.uncommitted.clear();
        assert_eq!(chain.outcome(&orders[1]), WeakKey);
    }
}

/// Version 4 has not noted which keys an account has had, so the return looks like a move to a running service's key.
#[test]
fn a_shared_key_that_was_replaced_before_version_5_lets_no_stale_service_sign_anew() {
    for restarts in [false, true] {
        let mut chain = after_a_replacement_in_version_4();
        let pays_again = |chain: &mut Chain| {
            chain.wait(Duration::from_secs(1));
            let mut stale = chain.pay(1, 2, 5);
            stale.content.terms.fence = Some(7);
            chain.fate(&stale) == Included
        };
        assert_eq!(rekey(&mut chain, 1, key(1)), WeakKey);
        assert!(!pays_again(&mut chain), "the stale service pays again");
        for number in [8, 9] {
            assert_eq!(chain.account_order(17, AccountOrder::RaiseFence { number }), Settled);
            shelve(&mut chain, restarts);
        }
        assert_eq!(rekey(&mut chain, 1, key(1)), Settled);
        assert!(!pays_again(&mut chain), "the stale service pays again");
    }
}

#[test]
fn only_a_long_step_raises_a_guarded_fence() {
    let (start, step) = (1 << 52, 1_250_000);
    let outcomes = in_both(|chain| {
        [start - 1, start, start + step, start + step + 1, 2 * start, 2 * start + 1]
            .map(|number| chain.account_order(1, AccountOrder::RaiseFence { number }))
    });
    assert_eq!(outcomes, [[Settled; 6], [Settled, Settled, Lapsed, Settled, Settled, Settled]]);
}

/// The libraries sign no generation beyond a rollback with an earlier fence. A program that signs its own bytes may.
#[test]
#[should_panic(expected = "the service that was shut out pays again")]
fn known_bug_a_rollback_brings_back_a_fence_for_a_program_that_signs_its_own_bytes() {
    let mut chain = Chain::new(20);
    raise(&mut chain, 1);
    let undone = Action::Account { account: AccountId(1), order: AccountOrder::RaiseFence { number: 8 } };
    let undone = [chain.submission(key(1), undone)];
    assert_eq!(chain.execute(&[&undone]).execution.outcomes, [Settled]);
    chain.accept_loss(20);
    let mut payment = chain.pay(1, 2, 5);
    payment.content.terms.fence = Some(7);
    assert_ne!(chain.fate(&payment), Included, "the service that was shut out pays again");
}
