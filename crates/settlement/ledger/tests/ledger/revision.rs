//! The revised rules: when they begin, names with several payers, named orders, and ids from before a loss.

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

/// The proposal of a decision that is ranked at `time`, and does not date its block.
fn decision(chain: &Chain, time: Timestamp, accepts_loss: bool) -> Proposal {
    ranked(chain, time.0 & !RANK_STEP, accepts_loss)
}

/// The proposal of a decision that has a date just before `time`.
fn dated(chain: &Chain, time: Timestamp, accepts_loss: bool) -> Proposal {
    ranked(chain, rank_at(Timestamp(time.0 - 3 * RANK_STEP)), accepts_loss)
}

type Drafter = fn(&Chain, Timestamp, bool) -> Proposal;

fn with_and_without_date<T: Copy>(cases: &[T]) -> Vec<(Drafter, T)> {
    [decision, dated].into_iter().flat_map(|make| cases.iter().map(move |case| (make, *case))).collect()
}

fn ranked(chain: &Chain, rank: u64, accepts_loss: bool) -> Proposal {
    let Tip { header, anchor } = chain.tip();
    let (sequence, height, block) = (anchor.sequence, header.height, header.hash());
    let base = Frontier { round: Round(0), sequence, proposal: anchor.id, height, block };
    let (validators, starts, undone) = Default::default();
    let epoch = header.epoch;
    Decision { rank, validators, epoch, base, starts, accepts_loss, trusts_answers: true, undone }.proposal()
}

fn recover(chain: &mut Chain, proposal: Proposal) {
    chain.execute_proposal(proposal, Vec::new());
    chain.commit(1);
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

#[test]
fn only_a_recovery_of_this_release_that_accepts_loss_ends_what_was_signed_before_it() {
    for (decision, (accepts_loss, is_revised, fate)) in with_and_without_date(&[
        (true, true, Fate::Late),
        (false, true, Fate::Included),
        (true, false, Fate::Included),
    ]) {
        let mut chain = Chain::new(8);
        chain.is_revised = is_revised;
        let kept = chain.pay(0, 1, 5);
        chain.fate(&kept);
        let mut signed = vec![chain.pay(0, 1, 5), chain.order(1, freeze(5, true)), chain.rejoin(1, 1), kept];
        chain.wait(SECOND);
        let closing = decision(&chain, chain.now, accepts_loss);
        recover(
            &mut chain,
            if is_revised { closing } else { Proposal::under(Rules::Original, (*closing).clone()) },
        );
        restart(&mut chain);
        signed.push(chain.pay(0, 1, 5));
        // A liar may date its block so far back.
        chain.now.0 -= 4_000_000;
        let duplicate = Fate::Duplicate { first: Height(1) };
        assert_eq!(chain.settle(&signed).fates, [fate, fate, Fate::Included, duplicate, Fate::Included]);
    }
}

#[test]
fn a_loss_that_goes_back_to_version_1_ends_what_was_signed_before_it_in_both_versions() {
    for (decision, (is_revised, fate)) in
        with_and_without_date(&[(true, Fate::Late), (false, Fate::Included)])
    {
        let mut chain = Chain::in_version(FormatVersion::V1, 64);
        let [early, late] = [(); 2].map(|()| chain.pay(0, 1, 5));
        chain.wait(SECOND);
        let closing = decision(&chain, chain.now, true);
        recover(
            &mut chain,
            if is_revised { closing } else { Proposal::under(Rules::Original, (*closing).clone()) },
        );
        restart(&mut chain);
        assert_eq!(chain.fate(&early), fate);
        // The other revised rules still wait for version 2.
        assert_eq!(
            [&[16][..], &[0, 16]].map(|payers| fate_of(&mut chain, payers, 0, 1)),
            [Fate::Included; 2]
        );
        let upgrade = chain.upgrade(0);
        assert_eq!(chain.fate(&upgrade), Fate::Included);
        restart(&mut chain);
        let fresh = chain.pay(0, 1, 5);
        assert_eq!(chain.settle(&[late, fresh]).fates, [fate, Fate::Included]);
    }
}

#[test]
fn no_slow_clock_brings_back_what_a_dated_loss_has_ended() {
    let mut chain = Chain::new(8);
    let (undone, slow_time) = (chain.pay(0, 1, 5), chain.now);
    chain.wait(30 * SECOND);
    let closing = ranked(&chain, rank_at(chain.now), true);
    recover(&mut chain, closing);
    chain.now = slow_time;
    assert_eq!(chain.fate(&undone), Fate::Late);
}

#[test]
fn a_loss_after_a_block_from_the_future_leaps_past_the_undone_ids() {
    let mut chain = Chain::new(8);
    let date = chain.now;
    chain.wait(DAY + Duration::from_micros(500));
    let kept = chain.pay(0, 1, 5);
    chain.fate(&kept);
    let kept_at = chain.tip().header.time;
    chain.wait(LOSS_LEAP - SECOND);
    let undone = chain.pay(0, 1, 5);
    let closing = dated(&chain, date, true);
    recover(&mut chain, closing);
    restart(&mut chain);
    chain.now = chain.tip().header.time;
    assert_eq!(chain.now, kept_at + LOSS_LEAP);
    let payments = [undone, chain.pay(0, 1, 5)];
    assert_eq!(chain.settle(&payments).fates, [Fate::Late, Fate::Included]);
}

/// Earlier releases dated no decision's proposal, whatever its rank.
#[test]
fn no_other_recovery_moves_block_time_on() {
    for (accepts_loss, is_dated) in [(false, true), (true, false)] {
        let mut chain = Chain::new(8);
        let date = chain.now;
        chain.wait(DAY);
        let kept = chain.pay(0, 1, 5);
        chain.fate(&kept);
        let (kept_at, mut content) = (chain.tip().header.time, (*dated(&chain, date, accepts_loss)).clone());
        content.time = if is_dated { content.time } else { Timestamp(0) };
        recover(&mut chain, Proposal::new(content));
        assert_eq!(chain.tip().header.time, kept_at);
    }
}

/// A known issue. Block time got ahead only in the lost blocks, so nothing that is kept shows it.
#[test]
#[should_panic(expected = "an undone id has its minute yet to come")]
fn known_bug_a_loss_ends_no_untied_id_that_is_dated_after_its_block() {
    let mut chain = Chain::new(8);
    let date = chain.now;
    chain.wait(DAY);
    let undone = chain.pay(0, 1, 5);
    let closing = dated(&chain, date + SECOND, true);
    recover(&mut chain, closing);
    assert_eq!(chain.fate(&undone), Fate::Late, "an undone id has its minute yet to come");
}

#[test]
fn a_date_in_the_future_holds_up_no_payment_that_is_dated_by_its_block() {
    let mut chain = Chain::new(8);
    let before = chain.pay(0, 1, 5);
    let closing = dated(&chain, chain.now + DAY, true);
    recover(&mut chain, closing);
    chain.now = chain.tip().header.time;
    let payments = [before, chain.pay(0, 1, 5)];
    assert_eq!(chain.settle(&payments).fates, [Fate::Late, Fate::Included]);
}

#[test]
fn a_decision_that_is_dated_in_the_future_holds_up_no_payment() {
    let mut chain = Chain::new(8);
    let closing = decision(&chain, chain.now + DAY, true);
    recover(&mut chain, closing);
    let payment = chain.pay(0, 1, 5);
    chain.wait(SECOND);
    assert_eq!(chain.fate(&payment), Fate::Included);
}

/// A known issue.
#[test]
#[should_panic(expected = "what was signed before the loss settles")]
fn a_decision_that_is_dated_in_the_future_still_ends_what_was_signed_before_it() {
    let mut chain = Chain::new(8);
    let before = chain.pay(0, 1, 5);
    chain.wait(SECOND);
    let closing = decision(&chain, chain.now + DAY, true);
    recover(&mut chain, closing);
    let payments = [before, chain.pay(0, 1, 5)];
    let fates = chain.settle(&payments).fates.clone();
    assert_eq!(fates, [Fate::Late, Fate::Included], "what was signed before the loss settles");
}

#[test]
fn a_tied_id_outlives_no_recovery_however_it_is_dated() {
    for accepts_loss in [false, true] {
        let mut chain = Chain::new(8);
        let pay_in = |chain: &mut Chain, header: &Header, serial| {
            let mut payment = chain.pay(0, 1, 5);
            payment.content.id =
                SubmissionId::tied(chain.now, header.next_epoch.as_ref().unwrap().era, serial);
            chain.fate(&payment)
        };
        let first = chain.genesis.header();
        assert_eq!(pay_in(&mut chain, &first, 1), Fate::Included);
        let closing = decision(&chain, Timestamp(0), accepts_loss);
        recover(&mut chain, closing);
        let recovery = chain.tip().header;
        assert_eq!(
            [pay_in(&mut chain, &first, 2), pay_in(&mut chain, &recovery, 3)],
            [Fate::Late, Fate::Included]
        );
    }
}
