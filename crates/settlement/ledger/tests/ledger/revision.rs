//! The revised rules: when they begin, names with several payers, and named orders.

use std::time::Duration;

use switchyard_types::*;

use crate::chain::*;
use crate::names::{DAY, SMALL, restart, use_many_names, with_small_limits};

const TAKEN: Fate = Fate::Conflict { first: Height(1) };
const SECOND: Duration = Duration::from_secs(1);

/// Accounts 0, 16, 32 and 48 share a key.
fn wages(chain: &mut Chain, payers: &[u32], part: u32, job: u8) -> Submission {
    named(chain.pay_all(payers.iter().map(|payer| transfer(*payer, 1, 5)).collect()), "wages", part, job)
}

fn fate_of(chain: &mut Chain, payers: &[u32], part: u32, job: u8) -> Fate {
    let payment = wages(chain, payers, part, job);
    chain.fate(&payment)
}

fn names_granted(chain: &mut Chain, member: u16, order: MemberOrder) -> usize {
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

#[test]
fn a_name_binds_each_payer_whichever_comes_first() {
    let mut chain = Chain::new(64);
    assert_eq!(fate_of(&mut chain, &[0, 16, 0, 16], 0, 1), Fate::Included);
    for _ in 0..2 {
        assert_eq!(fate_of(&mut chain, &[0, 16, 0, 16], 0, 1), Fate::Duplicate { first: Height(1) });
        for (payers, job) in [(&[16][..], 2), (&[16], 1), (&[16, 0], 1), (&[32, 16], 2), (&[32, 0], 1)] {
            assert_eq!(fate_of(&mut chain, payers, 0, job), TAKEN);
        }
        // The second time, its records are on the shelf.
        use_many_names(&mut chain);
        restart(&mut chain);
    }
    assert_eq!(fate_of(&mut chain, &[32], 0, 2), Fate::Included, "a refused submission has taken the name");
}

#[test]
fn a_payer_that_first_appears_in_a_later_part_is_bound_too() {
    let mut chain = Chain::new(64);
    assert_eq!(fate_of(&mut chain, &[48], 0, 2), Fate::Included);
    assert_eq!(fate_of(&mut chain, &[0, 16], 0, 1), Fate::Included);
    assert_eq!(fate_of(&mut chain, &[0, 48], 1, 1), TAKEN);
    assert_eq!(fate_of(&mut chain, &[0, 16, 32], 1, 1), Fate::Included);
    assert_eq!(fate_of(&mut chain, &[32], 0, 2), Fate::Conflict { first: Height(4) });
    assert_eq!(fate_of(&mut chain, &[32, 0], 2, 1), Fate::Included);
}

#[test]
fn each_payer_spends_one_of_its_names() {
    let mut chain = with_small_limits(64);
    let freeze = chain.order(0, freeze(48, true));
    chain.settle(&[freeze]);
    let mut pay = |payers: [u32; 2], label: &str| {
        let payment = named(wages(&mut chain, &payers, 0, 1), label, 0, 1);
        chain.fate(&payment)
    };
    let fates = [pay([0, 48], "a"), pay([16, 48], "b"), pay([32, 48], "c"), pay([32, 0], "c")];
    assert_eq!(fates, [Fate::Included, Fate::Included, Fate::OutOfNames, Fate::Included]);
}

#[test]
fn the_rules_hold_from_the_first_revised_proposal_that_is_not_undone_and_then_for_good() {
    let mut chain = with_small_limits(64);
    let payment = wages(&mut chain, &[32, 48], 0, 1);
    chain.execute(&[&[payment]]);
    chain.uncommitted.clear();
    chain.is_revised = false;
    assert_eq!([&[0, 16][..], &[16]].map(|payers| fate_of(&mut chain, payers, 0, 1)), [Fate::Included; 2]);
    restart(&mut chain);
    assert_eq!(names_granted(&mut chain, 0, freeze(1, true)), 100);
    chain.is_revised = true;
    assert_eq!(fate_of(&mut chain, &[0, 16], 0, 1), Fate::Duplicate { first: Height(1) });
    restart(&mut chain);
    chain.is_revised = false;
    assert_eq!(fate_of(&mut chain, &[32, 16], 0, 1), Fate::Conflict { first: Height(2) });
}

#[test]
fn a_members_orders_have_names_for_each_purpose_and_anew_each_day() {
    let mut chain = with_small_limits(8);
    let (all, wasted) = (SMALL.orders as usize, usize::from(SMALL.own));
    for _ in 0..2 {
        assert_eq!(names_granted(&mut chain, 0, MemberOrder::OpenAccount { key: key(1) }), all);
        assert_eq!(names_granted(&mut chain, 0, freeze(0, false)), 0);
        assert_eq!(names_granted(&mut chain, 0, freeze(0, true)), all);
        assert_eq!(names_granted(&mut chain, 0, rekey_validator(WEAK_KEY)), wasted);
        assert_eq!(names_granted(&mut chain, 1, freeze(0, true)), wasted);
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
        names_granted(&mut chain, member, freeze(0, true));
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
