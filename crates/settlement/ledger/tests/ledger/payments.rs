//! Transfers, ids, names and reads.

use std::time::Duration;

use switchyard_ledger::{Ledger, ReadError};
use switchyard_types::limits::*;
use switchyard_types::*;

use crate::chain::*;

const MOMENT: Duration = Duration::from_millis(1);

#[test]
fn a_burst_fills_blocks_and_cuts_between_submissions() {
    let mut chain = Chain::new(4);
    let batch = [1_200, 800, 1, 2_000, 1].map(|count| chain.pay_all(vec![transfer(0, 1, 1); count]));
    let execution = chain.settle(&batch);
    let sizes: Vec<_> = execution.headers.iter().map(|header| (header.part, header.transfers)).collect();
    assert_eq!(sizes, [(0, 2_000), (1, 1), (2, 2_000), (3, 1)]);
}

#[test]
fn an_empty_proposal_makes_no_block() {
    assert_eq!(Chain::new(4).settle(&[]).headers, []);
}

#[test]
fn a_batch_that_recurs_moves_money_once() {
    let mut chain = Chain::new(4);
    let batch = [chain.pay(0, 1, 5)];
    let duplicate = Fate::Duplicate { first: Height(1) };
    assert_eq!(chain.execute(&[&batch, &batch]).execution.fates, [Fate::Included, duplicate]);
    assert_eq!(chain.fate(&batch[0]), duplicate);
    assert_eq!(chain.balance(1), OPENING_BALANCE + 5);
}

#[test]
fn an_id_is_remembered_for_as_long_as_it_can_be_ordered() {
    let mut chain = Chain::new(4);
    let start = chain.now;
    chain.wait(ID_EARLY_MAX + MOMENT);
    let payment = chain.pay(0, 1, 5);
    chain.now = start;
    assert_eq!(chain.fate(&payment), Fate::Early);
    chain.wait(MOMENT);
    assert_eq!(chain.fate(&payment), Fate::Included);
    chain.wait(ID_EARLY_MAX + ID_LATE_MAX);
    assert_eq!(chain.fate(&payment), Fate::Duplicate { first: Height(2) });
    chain.wait(MOMENT);
    assert_eq!(chain.fate(&payment), Fate::Late);
    chain.now = start;
    assert_eq!(chain.fate(&payment), Fate::Late, "block time does not go back");
}

#[test]
fn a_stranger_can_neither_pay_nor_use_up_an_id() {
    let mut chain = Chain::new(4);
    let payment = chain.pay(0, 1, 5);
    let with_a_foreign_debit = chain.pay_all(vec![transfer(0, 1, 5), transfer(1, 0, 5)]);
    assert_eq!(chain.fate(&with_a_foreign_debit), Fate::Unauthorised);
    assert_eq!(chain.fate(&Submission { key: key(1), ..payment.clone() }), Fate::Unauthorised);
    assert_eq!(chain.fate(&payment), Fate::Included);
}

#[test]
fn a_retry_finds_its_receipt_after_the_account_is_rekeyed() {
    let mut chain = Chain::new(4);
    let payment = chain.pay(0, 1, 5);
    let rekey = chain.order(0, MemberOrder::RekeyAccount { account: AccountId(0), key: key(9) });
    let later = chain.pay(0, 1, 5);
    let fates = chain.settle(&[payment.clone(), rekey, payment, later]).fates.clone();
    assert_eq!(fates[2..], [Fate::Duplicate { first: Height(1) }, Fate::Unauthorised]);
}

#[test]
fn one_account_can_hold_all_the_money_there_can_be() {
    let mut chain = Chain::new(2);
    chain.genesis.accounts[0].balance = u64::MAX - OPENING_BALANCE;
    chain.ledger = Ledger::new(&genesis(2), chain.genesis.accounts.iter().copied());
    let batch = [chain.pay(1, 0, OPENING_BALANCE), chain.pay(0, 0, u64::MAX), chain.pay(1, 0, 1)];
    assert_eq!(
        chain.settle(&batch).outcomes,
        [Outcome::Settled, Outcome::Settled, Outcome::InsufficientFunds]
    );
    assert_eq!(chain.balance(0), u64::MAX);
}

#[test]
fn parts_go_in_order_and_belong_to_one_job() {
    let mut chain = Chain::new(4);
    let batch = [(1, 1), (0, 1), (0, 2), (1, 2), (1, 1)]
        .map(|(part, job)| named(chain.pay(0, 1, 5), "wages", part, job));
    let conflict = Fate::Conflict { first: Height(1) };
    assert_eq!(
        chain.settle(&batch).fates,
        [Fate::OutOfOrder, Fate::Included, conflict, conflict, Fate::Included]
    );
}

#[test]
fn reads_do_not_see_what_is_only_executed() {
    let mut chain = Chain::new(4);
    let batch = [chain.pay(0, 1, 5), chain.order(0, MemberOrder::OpenAccount { key: key(0) })];
    let id = batch[0].content.id;
    let view = |chain: &Chain| {
        (chain.balance(1), chain.ledger.accounts(), chain.ledger.find_id(Scope::Account(AccountId(0)), &id))
    };
    chain.execute(&[&batch]);
    assert_eq!(view(&chain), (OPENING_BALANCE, 4, None));
    chain.commit(1);
    assert_eq!(view(&chain), (OPENING_BALANCE + 5, 5, Some(Height(1))));
}

#[test]
fn the_last_twelve_seconds_stay_readable() {
    let mut chain = Chain::new(4);
    for _ in 0..500 {
        chain.wait(Duration::from_millis(40));
        let payment = chain.pay(0, 1, 1);
        chain.fate(&payment);
    }
    let oldest = Height(200);
    assert_eq!(
        chain.ledger.read(AccountId(1), Some(oldest)).unwrap().account.unwrap().balance,
        OPENING_BALANCE + 200
    );
    assert_eq!(chain.ledger.read(AccountId(1), Some(Height(199))), Err(ReadError::Forgotten { oldest }));
}

#[test]
fn a_proof_with_any_byte_changed_proves_nothing() {
    let mut chain = Chain::new(100);
    let payment = chain.pay(0, 1, 5);
    let header = chain.settle(&[payment]).headers[0].clone();
    for id in [AccountId(1), AccountId(100)] {
        let bytes = encode(&chain.ledger.read(id, None).unwrap().proof);
        for place in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[place] ^= 1;
            let verdict = borsh::from_slice::<AccountProof>(&changed).map(|proof| proof.check(id, &header));
            assert!(!matches!(verdict, Ok(Ok(_))), "byte {place} is not covered");
        }
    }
}

#[test]
fn a_joint_proof_is_shorter_and_proves_nothing_with_any_byte_changed_or_for_other_accounts() {
    let mut chain = Chain::new(600);
    let payment = chain.pay(0, 140, 5);
    let header = chain.settle(&[payment]).headers[0].clone();
    let ids = [140, 1, 600, 2, 33, 599, 140].map(AccountId);
    let singles = ids.map(|id| (id, chain.ledger.read(id, None).unwrap().proof));
    let joint = AccountsProof::join(singles.clone()).unwrap();
    assert_eq!(joint.check(&ids, &header), Ok(ids.map(|id| chain.ledger.account(id)).into()));
    let bytes = encode(&joint);
    assert!(2 * bytes.len() < encode(&singles).len());

    for place in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[place] ^= 1;
        let verdict = borsh::from_slice::<AccountsProof>(&changed).map(|proof| proof.check(&ids, &header));
        assert!(!matches!(verdict, Ok(Ok(_))), "byte {place} is not covered");
    }
    let bends: [fn(&mut Vec<LeafProof>, usize); 6] = [
        |leaves, place| drop(leaves.remove(place)),
        |leaves, place| leaves.push(leaves[place].clone()),
        |leaves, place| leaves[place].leaf.clear(),
        |leaves, place| leaves[place].leaf.push(0),
        |leaves, place| leaves[place].path.push([Digest::ZERO; 3]),
        |leaves, place| leaves[place].path.resize(Table::DEPTH + 1, [Digest([1; 32]); 3]),
    ];
    for (bend, place) in bends.iter().flat_map(|bend| (0..joint.leaves.len()).map(move |place| (bend, place)))
    {
        let mut bent = joint.clone();
        bend(&mut bent.leaves, place);
        assert!(bent.check(&ids, &header).is_err());
    }
    for others in [
        &[172, 1, 600, 2, 33, 599, 172][..],
        &[140, 33, 600, 2, 1, 599],
        &[140, 1],
        &[140, 1, 2, 33, 599, 300],
    ] {
        assert!(
            joint.check(&Vec::from_iter(others.iter().copied().map(AccountId)), &header).is_err(),
            "{others:?}"
        );
    }
}

#[test]
fn a_proof_serves_no_other_leaf_and_cannot_hide_an_account() {
    let mut chain = Chain::new(100);
    let payment = chain.pay(0, 1, 5);
    let header = chain.settle(&[payment]).headers[0].clone();
    let proof = chain.ledger.read(AccountId(1), None).unwrap().proof;
    let refused = Err(ProofError::WrongState { height: Height(1) });
    assert_eq!(proof.check(AccountId(33), &header), refused);
    assert_eq!(proof.check(AccountId(1 + ACCOUNTS_MAX), &header), refused);
    let AccountProof::Tables { summary, .. } = proof else { panic!("a new proof has the new form") };
    assert_eq!(AccountProof::Tables { summary, leaves: Vec::new() }.check(AccountId(1), &header), refused);
}

#[test]
fn what_comes_after_needs_that_accounts_submission_included_and_not_settled() {
    let mut chain = Chain::new(4);
    let (first, mut second) = (chain.pay(1, 2, OPENING_BALANCE + 1), chain.pay(1, 2, 1));
    second.content.terms.after = Some(After { scope: first.content.scope(), id: first.content.id });
    let mut strangers = chain.pay(3, 2, 1);
    strangers.content.id = first.content.id;
    assert_eq!((chain.outcome(&strangers), chain.fate(&second)), (Outcome::Settled, Fate::OutOfOrder));
    assert_eq!(
        [first, second].map(|its| chain.outcome(&its)),
        [Outcome::InsufficientFunds, Outcome::Settled]
    );
}
