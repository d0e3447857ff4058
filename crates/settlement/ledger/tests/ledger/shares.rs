//! What one member, or one account, can use up.

use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::*;

use crate::chain::*;

fn with(capacity: Capacity, mut chain: Chain) -> Chain {
    chain.ledger = chain.ledger.with_capacity(capacity);
    chain
}

/// Opens accounts until the member is refused, and returns how many it got.
fn open_all(chain: &mut Chain, member: u16) -> u32 {
    let before = chain.ledger.accounts();
    loop {
        let opens: Vec<_> =
            (0..800).map(|_| chain.order(member, MemberOrder::OpenAccount { key: key(0) })).collect();
        chain.wait(Duration::from_millis(40));
        if chain.settle(&opens).outcomes.contains(&Outcome::LedgerFull) {
            return chain.ledger.accounts() - before;
        }
    }
}

#[test]
fn one_member_cannot_use_up_all_accounts() {
    let mut chain = with(Capacity { accounts: 10_000, ..Capacity::default() }, Chain::new(2_000));
    assert_eq!(open_all(&mut chain, 3), 5_000);
    let open = chain.order(0, MemberOrder::OpenAccount { key: key(1) });
    assert!(chain.outcome(&open).is_success(), "no other member can ever open an account");
    assert_eq!([0, 1, 2].map(|member| open_all(&mut chain, member)), [999, 1_000, 1_000]);
    assert_eq!(chain.ledger.accounts(), 10_000);
}

#[test]
#[ignore = "takes minutes and about 2 GB"]
fn one_member_cannot_use_up_all_accounts_of_a_full_sized_table() {
    let mut chain = Chain::new(2_000_000);
    open_all(&mut chain, 3);
    let open = chain.order(0, MemberOrder::OpenAccount { key: key(1) });
    assert!(chain.outcome(&open).is_success(), "no other member can ever open an account");
}

/// Accounts 0, 4, 8 and 12 are at one member, which has two reserved ids a second.
#[test]
fn one_account_cannot_use_up_the_ids_of_its_member_or_of_another() {
    let capacity = Capacity { ids: 100, ids_reserved_per_second: 8, ..Capacity::default() };
    let mut chain = with(capacity, Chain::new(16));
    for _ in 0..3 {
        let flood: Vec<_> = (0..200).map(|_| chain.pay(0, 1, 0)).collect();
        assert_eq!(chain.settle(&flood).fates.last(), Some(&Fate::Full));
        let freeze = chain.order(0, MemberOrder::FreezeAccount { account: AccountId(12), frozen: true });
        let others = [
            chain.rejoin(0, 1),
            freeze,
            chain.pay(12, 1, 1),
            chain.pay(4, 1, 1),
            chain.pay(8, 1, 1),
            chain.pay(1, 2, 1),
        ];
        let included =
            chain.settle(&others).fates.iter().map(|fate| *fate == Fate::Included).collect::<Vec<_>>();
        assert_eq!(included, [true, true, false, true, false, true]);
        chain.wait(Duration::from_secs(1));
    }
}

/// How many of `count` requests take effect, if one is made every `VALIDATOR_REST_MIN`.
fn granted(chain: &mut Chain, count: u32, mut request: impl FnMut(&mut Chain, u32) -> Submission) -> u32 {
    let is_granted = |&number: &u32| {
        chain.wait(VALIDATOR_REST_MIN);
        let request = request(chain, number);
        chain.outcome(&request) == Outcome::Settled
    };
    (0..count).filter(is_granted).count() as u32
}

#[test]
fn rejoins_are_rationed_until_the_key_is_replaced() {
    let mut chain = Chain::new(4);
    assert_eq!(granted(&mut chain, 40, |chain, _| chain.rejoin(1, 7)), REJOINS.burst);
    assert_eq!(granted(&mut chain, 1, |chain, _| chain.rejoin(2, 7)), 1);
    chain.wait(REJOINS.period);
    assert_eq!(granted(&mut chain, 5, |chain, _| chain.rejoin(1, 7)), 1);
    assert_eq!(granted(&mut chain, 1, |chain, _| chain.order(1, rekey_validator(key(7)))), 1);
    assert_eq!(granted(&mut chain, 5, |chain, _| Submission { key: key(7), ..chain.rejoin(1, 7) }), 5);
}

#[test]
fn after_two_new_keys_a_member_gets_one_a_day() {
    let mut chain = Chain::new(4);
    assert_eq!(granted(&mut chain, 5, |chain, number| chain.order(1, rekey_validator(key(number)))), 2);
    chain.wait(Duration::from_secs(24 * 3600));
    assert_eq!(granted(&mut chain, 5, |chain, number| chain.order(1, rekey_validator(key(5 + number)))), 1);
}

#[test]
fn the_accounts_that_a_ledger_starts_with_count_against_nobody() {
    let mut chain = with(Capacity { accounts: 900, ..Capacity::default() }, Chain::new(820));
    assert_eq!([0, 3].map(|member| open_all(&mut chain, member)), [50, 10]);
}
