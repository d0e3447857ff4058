//! How many names an account or a member may use in a day.

use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::chain::*;
use crate::names::{DAY, wages};

const SECOND: Duration = Duration::from_secs(1);
const SMALL: NameLimits =
    NameLimits { own: 2, account_max: 5, member_share: 4, pool: 3, spare: 1, orders: 30 };

fn with_small_limits(accounts: u32) -> Chain {
    let mut chain = Chain::new(accounts);
    chain.ledger = chain.ledger.with_capacity(Capacity { names: SMALL, ..Capacity::default() });
    chain
}

/// How many new names the payer can use in a row, if each pays `amount`.
fn names_granted(chain: &mut Chain, payer: u32, amount: u64) -> usize {
    let label = |i| format!("{}-{i}", chain.now);
    let labels: Vec<_> = (0..10).map(label).collect();
    let payments: Vec<_> =
        labels.iter().map(|label| named(chain.pay(payer, 1, amount), label, 0, 0)).collect();
    let fates = chain.settle(&payments).fates.clone();
    let granted = fates.iter().take_while(|fate| **fate == Fate::Included).count();
    assert!(fates[granted..].iter().all(|fate| *fate == Fate::OutOfNames), "{fates:?}");
    granted
}

fn orders_granted(chain: &mut Chain, member: u16, order: MemberOrder) -> usize {
    let order = |_| {
        let order = chain.order(member, order.clone());
        let label = order.content.id.to_string();
        named(order, &label, 0, 0)
    };
    let orders: Vec<_> = (0..100).map(order).collect();
    chain.settle(&orders).fates.iter().filter(|fate| **fate == Fate::Included).count()
}

fn freeze(account: u32, frozen: bool) -> MemberOrder {
    MemberOrder::FreezeAccount { account: AccountId(account), frozen }
}

/// Accounts 0, 4, 8 and 12 are at one member, and account 2 at another.
#[test]
fn an_account_has_its_own_names_then_its_members_then_the_pool_and_all_anew_each_day() {
    let mut chain = with_small_limits(16);
    for _ in 0..2 {
        assert_eq!([0, 4, 8, 12, 2].map(|payer| names_granted(&mut chain, payer, 1)), [5, 5, 3, 2, 5]);
        let unnamed = chain.pay(0, 1, 5);
        assert_eq!(chain.outcome(&unnamed), Outcome::Settled);
        for i in 0..20 {
            let order =
                chain.order(0, MemberOrder::FreezeAccount { account: AccountId(0), frozen: i % 2 == 0 });
            assert_eq!(chain.outcome(&named(order, &format!("{}-{i}", chain.now), 0, 0)), Outcome::Settled);
        }
        chain.wait(DAY);
    }
}

#[test]
fn names_that_move_nothing_come_only_from_the_accounts_own() {
    let mut chain = with_small_limits(8);
    let freeze = chain.order(0, MemberOrder::FreezeAccount { account: AccountId(4), frozen: true });
    chain.settle(&[freeze]);
    assert_eq!([names_granted(&mut chain, 0, 0), names_granted(&mut chain, 4, 1)], [2, 2]);
}

#[test]
fn a_members_orders_that_change_nothing_run_out_of_names() {
    let mut chain = with_small_limits(8);
    let useless = MemberOrder::FreezeAccount { account: AccountId(1), frozen: true };
    let order = |number| named(chain.order(0, useless.clone()), &format!("order-{number}"), 0, 0);
    let orders: Vec<_> = (0..100).map(order).collect();
    let fates = chain.settle(&orders).fates.clone();
    assert!(fates.iter().any(|fate| *fate != Fate::Included), "every name was granted");
}

#[test]
fn a_submission_that_is_told_it_is_out_of_names_is_never_included() {
    let mut chain = with_small_limits(4);
    names_granted(&mut chain, 0, 1);
    let midnight = Timestamp(chain.now.0.next_multiple_of(DAY.as_micros() as u64));
    chain.wait(midnight - chain.now - ID_LATE_MAX - Duration::from_secs(1));
    let refused = wages(&mut chain, 0, "refused");
    chain.wait(Duration::from_secs(2));
    let payments = [refused, wages(&mut chain, 0, "delayed")];
    assert_eq!(chain.settle(&payments).fates, [Fate::OutOfNames, Fate::Full]);
    chain.now = midnight;
    assert_eq!(chain.settle(&payments).fates, [Fate::Late, Fate::Included]);
}

/// Accounts 0 and 4 are at the same member. Account 4 is frozen, and moves nothing.
#[test]
fn one_account_cannot_use_up_its_members_names() {
    let mut chain = Chain::new(8);
    let freeze = chain.order(0, MemberOrder::FreezeAccount { account: AccountId(4), frozen: true });
    assert_eq!(chain.outcome(&freeze), Outcome::Settled);
    for batch in 0..2000 {
        let junk: Vec<_> =
            (0..500).map(|i| named(chain.pay(4, 5, 0), &format!("{batch}-{i}"), 0, 0)).collect();
        chain.settle(&junk);
        // 20,000 a second.
        chain.wait(Duration::from_millis(25));
    }
    chain.wait(Duration::from_secs(6 * 24 * 3600));
    let payment = named(chain.pay(0, 1, 10), "invoice 17", 0, 0);
    assert_eq!(chain.fate(&payment), Fate::Included, "another customer's payment, six days later");
}

#[test]
fn each_payer_spends_one_of_its_names() {
    let mut chain = with_small_limits(64);
    let freeze = chain.order(0, freeze(48, true));
    chain.settle(&[freeze]);
    let mut pay = |payers: [u32; 2], label: &str| {
        let payment = named(chain.pay_all(payers.map(|payer| transfer(payer, 1, 5)).into()), label, 0, 1);
        chain.fate(&payment)
    };
    let fates = [pay([0, 48], "a"), pay([16, 48], "b"), pay([32, 48], "c"), pay([32, 0], "c")];
    assert_eq!(fates, [Fate::Included, Fate::Included, Fate::OutOfNames, Fate::Included]);
}

#[test]
fn a_members_orders_have_names_for_each_purpose_and_anew_each_day() {
    let mut chain = with_small_limits(8);
    let (all, wasted) = (SMALL.orders as usize, usize::from(SMALL.own));
    for _ in 0..2 {
        assert_eq!(orders_granted(&mut chain, 0, MemberOrder::OpenAccount { key: key(1) }), all);
        assert_eq!(orders_granted(&mut chain, 0, freeze(0, false)), 0);
        assert_eq!(orders_granted(&mut chain, 0, freeze(0, true)), all);
        assert_eq!(orders_granted(&mut chain, 0, rekey_validator(WEAK_KEY)), wasted);
        assert_eq!(orders_granted(&mut chain, 1, freeze(0, true)), wasted);
        let unnamed = chain.order(0, freeze(4, true));
        assert_eq!(chain.outcome(&unnamed), Outcome::Settled);
        chain.wait(DAY);
    }
}

#[test]
fn a_thief_of_a_key_leaves_the_next_operator_key_all_its_names() {
    let mut chain = with_small_limits(8);
    let rejoin = named(chain.rejoin(1, 1), "freeze", 0, 0);
    assert_eq!(chain.fate(&rejoin), Fate::OutOfNames);
    for member in [1, 2] {
        orders_granted(&mut chain, member, freeze(0, true));
    }
    let change = chain.approved(OperatorChange { number: 0, member: ValidatorId(1), key: key(9) }, 3);
    chain.wait(5 * SECOND);
    let change = chain.order(0, MemberOrder::ChangeOperator(change));
    assert_eq!(chain.outcome(&change), Outcome::Settled);
    let orders =
        [Submission { key: key(9), ..chain.order(1, freeze(1, true)) }, chain.order(2, freeze(2, true))];
    let fates = chain.settle(&orders.map(|order| named(order, "freeze", 0, 0))).fates.clone();
    assert_eq!(fates, [Fate::Included, Fate::OutOfNames]);
}

#[test]
fn each_cut_of_one_job_spends_a_name() {
    let mut chain = with_small_limits(4);
    let cuts: Vec<_> = (0..6).map(|nth| named(chain.pay(0, 1, 5), "wages", nth, 1)).collect();
    let fates = chain.settle(&cuts).fates.clone();
    assert_eq!((&fates[..5], fates[5]), (&[Fate::Included; 5][..], Fate::OutOfNames));
}
