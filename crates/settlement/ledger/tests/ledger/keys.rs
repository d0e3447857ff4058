//! Fences, and the room for keys and for accounts that are opened in bulk.

use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;

pub fn new_key(number: u8) -> PublicKey {
    SecretKey::from_seed(&[number; 32]).public_key()
}

pub fn rekey(chain: &mut Chain, account: u32, key: PublicKey) -> Outcome {
    chain
        .obey(chain.account(account).member.0, MemberOrder::RekeyAccount { account: AccountId(account), key })
}

#[test]
fn a_fence_stops_what_any_account_of_the_key_has_in_flight() {
    let mut chain = Chain::new(20);
    let in_flight =
        [(17, Some(4)), (17, Some(5)), (17, None), (2, Some(0)), (17, Some(6))].map(|(payer, fence)| {
            let mut payment = chain.pay(payer, 3, 5);
            payment.content.terms.fence = fence;
            payment
        });
    let outcomes = [5, 5, 4].map(|number| chain.account_order(1, AccountOrder::RaiseFence { number }));
    assert_eq!(outcomes, [Settled, Lapsed, Lapsed]);
    assert_eq!(chain.ledger.junk_fate(&in_flight[0]), Some(Fate::Fenced));
    assert_eq!(
        chain.settle(&in_flight).fates,
        [Fate::Fenced, Fate::Included, Fate::Included, Fate::Included, Fate::Unauthorised]
    );
}

#[test]
fn junk_is_told_by_the_certified_keys_whatever_has_been_executed_since() {
    let mut chain = Chain::new(4);
    let payments = [(4, new_key(2)), (1, new_key(1)), (1, key(1))]
        .map(|(payer, key)| chain.submission(key, Action::Transfers(vec![transfer(payer, 3, 5)])));
    let orders = [
        MemberOrder::OpenAccount { key: new_key(2) },
        MemberOrder::RekeyAccount { account: AccountId(1), key: new_key(1) },
    ];
    for order in orders {
        let order = chain.order(1, order);
        chain.execute(&[&[order]]);
        assert_eq!(
            chain.ledger.junk_fates(&payments),
            [Some(Fate::UnknownPayer), Some(Fate::Unauthorised), None]
        );
    }
    chain.commit(1);
    assert_eq!(chain.ledger.junk_fates(&payments), [None, Some(Fate::Unauthorised), None]);
    chain.commit(1);
    assert_eq!(chain.ledger.junk_fates(&payments), [None, None, Some(Fate::Unauthorised)]);
}

#[test]
fn before_version_5_a_fence_outlives_the_last_account_of_its_key() {
    let mut chain = Chain::of(Genesis { version: 4, ..genesis(4) });
    chain.account_order(1, AccountOrder::RaiseFence { number: 7 });
    rekey(&mut chain, 1, new_key(1));
    rekey(&mut chain, 2, key(1));
    chain.obey(3, MemberOrder::OpenAccount { key: key(1) });
    assert_eq!([1, 2, 4].map(|account| chain.account(account).fence), [0, 7, 7]);
}

#[test]
fn a_member_without_room_for_further_keys_can_still_replace_one() {
    let mut chain = Chain::new(4);
    chain.ledger =
        chain.ledger.with_capacity(Capacity { keys: Allowance { own: 4, pool: 2 }, ..Capacity::default() });
    let mut open = |(member, number)| {
        chain.obey(member, MemberOrder::OpenAccount { key: new_key(number) }) != LedgerFull
    };
    assert_eq!([(0, 1), (0, 2), (0, 3), (0, 2), (1, 3)].map(&mut open), [true, true, false, true, true]);
    assert!((10..30).all(|number| rekey(&mut chain, u32::from(number) % 2 * 4, new_key(number)) == Settled));
    assert_eq!(rekey(&mut chain, 5, new_key(30)), LedgerFull, "account 6 keeps the old key");
}

#[test]
fn a_member_opens_only_so_many_accounts_in_a_day() {
    let mut chain = Chain::new(4);
    let accounts_per_day = Allowance { own: 400, pool: 1_000 };
    chain.ledger = chain.ledger.with_capacity(Capacity { accounts_per_day, ..Capacity::default() });
    let open = |count| MemberOrder::OpenAccounts { key: key(1), currency: CurrencyId(0), count };
    let outcomes =
        [(0, 601), (0, 600), (0, 1), (1, 350)].map(|(member, count)| chain.obey(member, open(count)));
    assert_eq!(outcomes, [LedgerFull, Opened(AccountId(4)), LedgerFull, Opened(AccountId(604))]);
    chain.wait(Duration::from_secs(24 * 3600));
    assert_eq!(chain.obey(0, open(600)), Opened(AccountId(954)));
    assert_eq!(chain.account(1_553), Account::new(ValidatorId(0), key(1), 0));
}
