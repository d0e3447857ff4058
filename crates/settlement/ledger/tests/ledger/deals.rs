//! Deals among parties that distrust each other.

use std::time::Duration;

use switchyard_ledger::{Capacity, NameLimits, Names};
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;

fn deal(chain: &Chain, nonce: u8, parties: impl IntoIterator<Item = (u32, i128)>) -> Deal {
    let parties =
        parties.into_iter().map(|(account, net)| Party { account: AccountId(account), net }).collect();
    Deal { nonce: [nonce; 16], until: chain.in_seconds(10), parties }
}

#[test]
fn euros_against_dollars_settle_with_the_last_party() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    let deal = deal(&chain, 0, [(2, -100), (3, 100), (6, 110), (7, -110)]);
    assert_eq!([2, 6, 3, 2].map(|party| chain.run(join(&deal, party))), [Held, Held, Held, AlreadyJoined]);
    assert_eq!([2, 3, 6, 7].map(|party| chain.position(party)), [(-100, 100), (0, 0), (0, 0), (0, 0)]);
    assert_eq!(chain.run(join(&deal, 7)), Settled);
    assert_eq!([2, 3, 6, 7].map(|party| chain.position(party)), [(-100, 0), (100, 0), (110, 0), (-110, 0)]);
    assert_eq!([join(&deal, 2), cancel(&deal, 2)].map(|line| chain.run(line)), [AlreadySettled; 2]);
    chain.wait(Duration::from_secs(76));
    assert_eq!(chain.run(join(&deal, 2)), UnknownHold, "a forgotten settlement is no expiry");
}

#[test]
fn euros_do_not_balance_dollars() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    assert_eq!(chain.run(join(&deal(&chain, 0, [(2, -100), (7, 100)]), 2)), Unbalanced);
}

#[test]
fn a_netting_cycle_with_one_debtor_short_moves_nothing() {
    let mut chain = Chain::new(49);
    let short = i128::from(OPENING_BALANCE) + 1;
    let cycle = deal(&chain, 0, (0..47).map(|party| (party, -10)).chain([(47, -short), (48, short + 470)]));
    let outcomes: Vec<_> = (0..49).map(|party| chain.run(join(&cycle, party))).collect();
    assert_eq!(outcomes, [&[Held; 47][..], &[InsufficientFunds, Held]].concat());
    chain.wait(Duration::from_secs(11));
    assert_eq!(chain.settle(&[]).releases.len(), 48);
    assert!((0..49).all(|party| chain.position(party) == (0, 0)));
    let expired = HoldKind::Deal { parties: 49, joined: 48, state: DealState::Expired };
    assert_eq!(
        (chain.record(&cycle.id()).unwrap().kind, chain.run(join(&cycle, 47))),
        (expired, DeadlinePassed)
    );
}

#[test]
fn a_latecomer_cannot_complete_both_an_abandoned_cycle_and_its_successor() {
    let mut chain = Chain::new(4);
    let [abandoned, redone] = [0, 1].map(|nonce| deal(&chain, nonce, [(0, -30), (1, -20), (2, 50)]));
    assert_eq!(
        [join(&abandoned, 0), join(&abandoned, 1), cancel(&abandoned, 0)].map(|line| chain.run(line)),
        [Held, Held, Released]
    );
    assert_eq!(
        [0, 1].map(|party| chain.position(party)),
        [(0, 0); 2],
        "the cancelling block frees the shares"
    );
    assert_eq!([0, 1].map(|party| chain.run(join(&redone, party))), [Held; 2]);
    assert_eq!([&abandoned, &redone].map(|deal| chain.run(join(deal, 2))), [AlreadyCancelled, Settled]);
    assert_eq!(chain.position(2), (50, 0));
}

#[test]
fn a_cancel_that_overtakes_every_join_still_ends_the_deal() {
    let mut chain = Chain::new(4);
    let deal = deal(&chain, 0, [(0, -30), (1, 30)]);
    let outcomes = [cancel(&deal, 0), join(&deal, 0), join(&deal, 1)].map(|line| chain.run(line));
    assert_eq!(outcomes, [Released, AlreadyCancelled, AlreadyCancelled]);
}

#[test]
fn a_party_that_is_frozen_after_it_joined_stops_the_deal() {
    let mut chain = Chain::new(4);
    let deal = deal(&chain, 0, [(0, -30), (1, 30)]);
    chain.run(join(&deal, 0));
    chain.freeze(0, true);
    assert_eq!([join(&deal, 1), cancel(&deal, 0)].map(|line| chain.run(line)), [Frozen, Released]);
    assert_eq!(chain.position(0), (0, 0));
}

#[test]
fn a_cancel_never_takes_the_deal_for_the_share_of_a_party_that_does_not_exist() {
    let mut chain = Chain::new(4);
    let [lawful, malformed] =
        [ACCOUNTS_MAX - 1, u32::MAX].map(|stranger| deal(&chain, 0, [(0, -30), (stranger, 30)]));
    assert_eq!(chain.run(cancel(&lawful, 0)), Released);
    assert_eq!(share_id(malformed.id(), AccountId(u32::MAX)), malformed.id());
    assert!(chain.lines(&[cancel(&malformed, 0)]).content.check_limits().is_err());
}

#[test]
fn each_deal_whose_end_a_name_keeps_for_good_uses_a_daily_name() {
    let mut chain = Chain::new(4);
    let names = NameLimits { own: 4, account_max: 4, ..NameLimits::default() };
    chain.ledger = chain.ledger.with_capacity(Capacity { names, ..Capacity::default() });
    let deals = [0, 1, 2].map(|nonce| deal(&chain, nonce, [(0, -1), (1, 1)]));
    let [first, last] = [0, 1].map(|party| chain.lines(&deals.each_ref().map(|deal| join(deal, party))));
    let further = named(chain.pay(1, 2, 1), "further", 0, 0);
    let execution = chain.settle(&[first, named(last, "three deals", 0, 0), further]);
    assert_eq!((&execution.outcomes[3..], execution.fates[2]), (&[Settled; 3][..], Fate::OutOfNames));
}

#[test]
fn a_deal_that_lists_an_account_twice_is_malformed() {
    let mut chain = Chain::new(4);
    for (third, is_sound) in [(2, true), (1, false)] {
        let deal = deal(&chain, 0, [(0, -2), (1, 1), (third, 1)]);
        assert_eq!(chain.lines(&[join(&deal, 0)]).content.check_limits().is_ok(), is_sound);
    }
}

#[test]
fn the_first_line_of_a_deal_takes_a_name_or_a_spare_one_even_if_it_has_none() {
    let mut chain = Chain::new(4);
    let names = NameLimits { own: 1, account_max: 1, spare: 1, ..NameLimits::default() };
    chain.ledger = chain.ledger.with_capacity(Capacity { names, ..Capacity::default() });
    let deals = [0, 1, 2].map(|nonce| deal(&chain, nonce, [(0, -1), (1, 1)]));
    let undone = chain.lines(&[linked(join(&deals[0], 0)), transfer(0, 1, 0).into()]);
    assert_eq!(chain.outcome(&undone), LinkedFailed);
    assert_eq!(deals.each_ref().map(|deal| chain.run(join(deal, 0))), [Held, Held, TooManyHolds]);
    assert_eq!(chain.run(cancel(&deals[2], 0)), TooManyHolds);
    let later = [cancel(&deals[0], 0), join(&deals[2], 1), join(&deals[2], 0)];
    assert_eq!(later.map(|line| chain.run(line)), [Released, Held, Settled]);
}

#[test]
fn the_end_of_a_deal_whose_lines_had_no_names_is_kept() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    let deal = deal(&chain, 0, [(2, -100), (3, 100)]);
    assert_eq!([join(&deal, 2), cancel(&deal, 2)].map(|line| chain.run(line)), [Held, Released]);
    assert!(chain.record(&deal.id()).is_some());
    chain.wait(Duration::from_secs(76));
    assert!(!chain.run(join(&deal, 3)).is_success());
    let end = chain.record(&deal.id()).or(chain.ledger.end_of(&deal.id()).unwrap());
    assert!(end.is_some(), "the deal's end is forgotten");
}
