//! Names: for good, across the upgrade, and within their daily limits.

use std::sync::Arc;
use std::time::Duration;

use switchyard_ledger::*;
use switchyard_types::limits::ID_LATE_MAX;
use switchyard_types::*;

use crate::chain::*;

pub const DAY: Duration = Duration::from_secs(24 * 3600);
const FIRST: Fate = Fate::Duplicate { first: Height(1) };
pub const SMALL: NameLimits = NameLimits { own: 2, account_max: 5, member_share: 4, pool: 3, orders: 30 };

fn wages(chain: &mut Chain, payer: u32, label: &str) -> Submission {
    named(chain.pay(payer, 1, 5), label, 0, 1)
}

fn fate_of(chain: &mut Chain, payer: u32, label: &str) -> Fate {
    let payment = wages(chain, payer, label);
    chain.fate(&payment)
}

/// Enough names to close several pages, and to take two blocks to move into the book.
pub fn use_many_names(chain: &mut Chain) {
    for batch in 0..10 {
        let payments: Vec<_> = (0..500).map(|i| wages(chain, 2, &format!("{batch}-{i}"))).collect();
        chain.settle(&payments);
    }
}

pub fn restart(chain: &mut Chain) {
    chain.ledger = chain.restore(&chain.tip(), chain.ledger.snapshot().unwrap().into_pieces()).unwrap();
}

fn first_use(chain: &Chain, payer: u32, label: &str) -> Option<FirstUse> {
    chain.ledger.recall(Scope::Account(AccountId(payer)), label, 0).first_use().unwrap()
}

pub fn with_small_limits(accounts: u32) -> Chain {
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

#[test]
fn a_name_binds_for_good_with_its_result_after_it_has_left_memory() {
    let mut chain = Chain::new(4);
    let transfers = [5, 5, 0, u64::MAX].map(|amount| transfer(0, 1, amount));
    let first = named(chain.pay_all(transfers.to_vec()), "wages", 0, 1);
    let outcomes = chain.settle(std::slice::from_ref(&first)).outcomes.clone();
    use_many_names(&mut chain);
    assert_eq!(chain.ledger.closed_name_pages(0).count(), 0, "the first page is still in memory");
    for days in [9, 3650] {
        chain.wait(days * DAY);
        let rerun = named(chain.pay_all(transfers.to_vec()), "wages", 0, 1);
        assert_eq!(chain.fate(&rerun), FIRST);
        assert_eq!(fate_of(&mut chain, 0, "wages"), Fate::Conflict { first: Height(1) });
        restart(&mut chain);
    }
    let result = first_use(&chain, 0, "wages").unwrap().result.unwrap();
    assert_eq!((result.id, result.outcomes().collect()), (first.content.id, outcomes));
    let next_part = named(chain.pay(0, 1, 5), "wages", 1, 1);
    assert_eq!(chain.fate(&next_part), Fate::Included);
}

#[test]
fn a_rival_proposal_frees_names_across_pages() {
    let (mut chain, mut witness) = (Chain::new(9_000), Chain::new(9_000).ledger);
    let payments: Vec<_> = (0..3_000).map(|i| wages(&mut chain, 3 * i, "wages")).collect();
    chain.execute(&payments.chunks(500).collect::<Vec<_>>());
    assert_eq!(first_use(&chain, 0, "wages"), None);
    chain.uncommitted.clear();
    let Step { proposal, batches, execution } = chain.execute(&[&payments[..1], &payments[1_500..1_600]]);
    assert_eq!(*execution, witness.execute(&proposal, &batches));
}

#[test]
fn nothing_is_executed_on_a_name_that_cannot_be_read() {
    struct Broken;
    impl Shelf for Broken {
        fn pages(&self) -> u64 {
            u64::MAX
        }
        fn find(&self, keys: &[NameKey], _: u64) -> Result<Vec<(NameKey, NameRecord)>, Unreadable> {
            if keys.is_empty() { Ok(Vec::new()) } else { Err(Unreadable) }
        }
    }
    let mut chain = Chain::new(4);
    use_many_names(&mut chain);
    let broken = chain.restore(&chain.tip(), chain.ledger.snapshot().unwrap().into_pieces());
    let broken = broken.unwrap().with_shelf(Arc::new(Broken));
    let (unnamed, rerun) = (chain.pay(0, 1, 5), wages(&mut chain, 2, "0-0"));
    for (payment, is_sound) in [(unnamed, true), (rerun, false)] {
        let Step { batches, .. } = chain.execute(&[&[payment]]);
        assert_eq!(broken.shelved().fetch(&batches).is_ok(), is_sound);
    }
}

#[test]
fn in_version_1_a_name_lapses_but_never_for_a_rerun_that_was_called_a_duplicate() {
    let mut chain = Chain::in_version(FormatVersion::V1, 4);
    assert_eq!(fate_of(&mut chain, 0, "wages"), Fate::Included);
    chain.wait(7 * DAY);
    let rerun = wages(&mut chain, 0, "wages");
    assert_eq!(chain.fate(&rerun), FIRST);
    chain.wait(ID_LATE_MAX);
    assert_eq!(chain.fate(&rerun), FIRST);
    assert_eq!(fate_of(&mut chain, 0, "wages"), Fate::Included);
}

#[test]
fn the_names_held_at_the_upgrade_bind_for_good_and_leave_memory() {
    let mut chain = Chain::in_version(FormatVersion::V1, 4);
    fate_of(&mut chain, 0, "weekly");
    chain.wait(7 * DAY + Duration::from_secs(1));
    assert_eq!(fate_of(&mut chain, 0, "weekly"), Fate::Included);
    use_many_names(&mut chain);
    let upgrade = Action::Upgrade { validator: ValidatorId(0), version: FormatVersion::V2 };
    let upgrade = chain.submission(chain.genesis.members[0].validator_key, upgrade);
    assert_eq!(chain.outcome(&upgrade), Outcome::Settled);
    let pieces = chain.ledger.snapshot().unwrap().piece_count();
    for _ in 0..3 {
        chain.wait(9 * DAY);
        let reruns = [wages(&mut chain, 0, "weekly"), wages(&mut chain, 2, "9-499")];
        assert_eq!(
            chain.settle(&reruns).fates,
            [2, 12].map(|first| Fate::Duplicate { first: Height(first) })
        );
        restart(&mut chain);
    }
    assert_eq!(
        first_use(&chain, 0, "weekly").map(|first| (first.height, first.result)),
        Some((Height(2), None))
    );
    assert!(chain.ledger.snapshot().unwrap().piece_count() < pieces);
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

/// The limit decides fates, so it must be the same when a log of release 0.3 is replayed.
#[test]
fn in_version_1_a_member_that_holds_a_million_names_leaves_the_others_theirs() {
    let mut chain = Chain::in_version(FormatVersion::V1, 8);
    for batch in 0..2000 {
        let payments: Vec<_> = (0..500).map(|i| wages(&mut chain, 0, &format!("{batch}-{i}"))).collect();
        assert!(chain.settle(&payments).fates.iter().all(|fate| *fate == Fate::Included));
    }
    assert_eq!([4, 1].map(|payer| fate_of(&mut chain, payer, "wages")), [Fate::Full, Fate::Included]);
}
