//! How members, and the keys of one member's accounts, share the room for holds and deals.

use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;

const SHORT: u64 = 10;
const LONG: u64 = 3_600;

/// Each member has 10 of its own, and up to 50 of the pool.
fn chain_with_little_room() -> Chain {
    let (mut chain, allowance) = (Chain::new(32), Allowance { own: 40, pool: 100 });
    let capacity = Capacity { short_holds: allowance, long_holds: allowance, ..Capacity::default() };
    chain.ledger = chain.ledger.with_capacity(capacity);
    chain
}

/// How many of 200 lines succeed before the room runs out.
fn flood(chain: &mut Chain, line: impl Fn(u8) -> Line) -> usize {
    let flood = chain.lines(&Vec::from_iter((0..200).map(line)));
    let outcomes = chain.settle(&[flood]).outcomes.clone();
    assert_eq!(outcomes[199], TooManyHolds);
    outcomes.iter().filter(|outcome| outcome.is_success()).count()
}

fn hold_all(chain: &mut Chain, payer: u32, seconds: u64) -> usize {
    let until = chain.in_seconds(seconds);
    flood(chain, |_| hold(payer, 31, 1, until))
}

#[test]
fn a_member_that_holds_all_it_can_leaves_room_for_the_others() {
    let mut chain = chain_with_little_room();
    let held_by = |chain: &mut Chain, member: u32, seconds| {
        [0, 4, 8, 12].map(|nth| hold_all(chain, member + nth, seconds)).iter().sum::<usize>()
    };
    let floods = [(0, LONG), (0, SHORT), (1, SHORT), (0, SHORT)];
    assert_eq!(floods.map(|(member, seconds)| held_by(&mut chain, member, seconds)), [59, 59, 35, 0]);
    chain.wait(Duration::from_secs(SHORT + 66));
    chain.settle(&[]);
    assert_eq!(held_by(&mut chain, 1, SHORT), 59);
}

#[test]
fn an_account_that_holds_all_it_can_leaves_room_for_its_members_other_accounts() {
    let mut chain = chain_with_little_room();
    for seconds in [LONG, SHORT] {
        // Account 16 has the key of account 0.
        let counts = [0, 16, 4, 8, 0].map(|payer| hold_all(&mut chain, payer, seconds));
        assert_eq!(counts, [38 + 8, 0, 6 + 1, 3 + 1, 0]);
    }
}

#[test]
fn a_key_leaves_room_for_its_members_others_although_other_members_then_fill_the_pool() {
    let mut chain = chain_with_little_room();
    for payer in [0].into_iter().chain((0..16).filter(|payer| payer % 4 != 0)).chain([0]) {
        hold_all(&mut chain, payer, LONG);
    }
    assert_eq!(hold_all(&mut chain, 4, LONG), 1);
}

#[test]
fn cancelling_new_deals_takes_no_more_room_than_holding() {
    let mut chain = chain_with_little_room();
    let parties = [(0, -1), (1, 1)].map(|(account, net)| Party { account: AccountId(account), net });
    let until = chain.in_seconds(LONG);
    let deal = |nonce| Deal { nonce: [nonce; 16], until, parties: parties.into() };
    assert_eq!(flood(&mut chain, |nonce| cancel(&deal(nonce), 0)), 46);
    assert_eq!([0, 4].map(|payer| hold_all(&mut chain, payer, LONG)), [0, 7]);
}

/// The busiest night has 50,000 holds a second. At worst two members each place 20,000 of them from one account. The
/// rates and the default room are both divided by `SCALE` here.
fn place_the_busiest_nights_holds_and_two_fifths_more(are_accepted: bool) {
    const SCALE: u32 = 500;
    let Allowance { own, pool } = Capacity::default().short_holds;
    let short_holds = Allowance { own: own / 49 * u32::from(MEMBERS) / SCALE, pool: pool / SCALE };
    let mut genesis = genesis(4);
    genesis.accounts.iter_mut().for_each(|account| account.balance = 1 << 32);
    let mut chain = Chain::of(genesis);
    chain.ledger = chain.ledger.with_capacity(Capacity { short_holds, ..Capacity::default() });
    // A record is kept for 35 and 65 seconds, so the table turns over twice.
    for _ in 0..300 {
        let until = chain.in_seconds(35);
        for (payer, thousands) in [(0, 28), (1, 28), (2, 7), (3, 7)] {
            let payee = (payer + 1) % 4;
            let accept = |hold| Line::new(Operation::Accept { hold, held: 1 }, transfer(payer, payee, 1));
            for _ in 0..thousands {
                let holds = chain.lines(&vec![hold(payer, payee, 1, until); (1_000 / SCALE) as usize]);
                let accepts = Vec::from_iter(holds.content.record_ids().into_iter().flatten().map(accept));
                let all =
                    Vec::from_iter([holds].into_iter().chain(are_accepted.then(|| chain.lines(&accepts))));
                let successes =
                    chain.settle(&all).outcomes.iter().filter(|outcome| outcome.is_success()).count();
                assert_eq!(successes, all.len() * accepts.len());
            }
        }
        chain.wait(Duration::from_secs(1));
    }
}

#[test]
fn the_busiest_night_fits_the_default_room_with_two_fifths_to_spare() {
    place_the_busiest_nights_holds_and_two_fifths_more(true);
}

#[test]
fn the_busiest_night_fits_although_no_payee_answers() {
    place_the_busiest_nights_holds_and_two_fifths_more(false);
}
