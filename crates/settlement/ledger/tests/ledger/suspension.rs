//! What waits for the members after a rollback of version 5.

use switchyard_ledger::EPOCH_SPAN_MIN;
use switchyard_types::Outcome::*;
use switchyard_types::*;

use crate::chain::*;
use crate::currencies::set_currency;
use crate::names::restart;

pub fn lose(chain: &mut Chain, undone: Undone) {
    chain.execute_undoing(undone);
    chain.commit(1);
}

pub fn resume(chain: &mut Chain, member: u16) -> Outcome {
    chain.obey(member, MemberOrder::RESUME)
}

fn suspended(chain: &Chain) -> Vec<u16> {
    chain.ledger.certified().suspended().iter().map(|member| member.0).collect()
}

pub fn issue(chain: &mut Chain, label: &str, issuer: u32) -> Submission {
    named(chain.lines(&[Line::new(Operation::Issue, transfer(issuer, 1, 5))]), label, 0, 0)
}

/// A hold from `payer` to `payee`, as the lines that accept it and that reject it.
pub fn answers(chain: &mut Chain, payer: u32, payee: u32) -> [Line; 2] {
    let placing = chain.lines(&[hold(payer, payee, 5, chain.in_seconds(60))]);
    assert_eq!(chain.outcome(&placing), Held);
    let hold = hold_id(chain.terms().generation.unwrap(), AccountId(payer), placing.content.id, 0);
    [Operation::Accept { hold, held: 5 }, Operation::Reject { hold, reason: *b"NARR" }]
        .map(|operation| Line::new(operation, transfer(payer, payee, 5)))
}

#[test]
fn a_suspended_account_can_only_be_paid_until_its_own_member_resumes() {
    let mut chain = Chain::new(4);
    let ([accept_its, _], [accept, reject]) = (answers(&mut chain, 1, 0), answers(&mut chain, 0, 1));
    lose(&mut chain, Undone::default());
    assert_eq!((resume(&mut chain, 0), resume(&mut chain, 0)), (Settled, Lapsed));
    restart(&mut chain);
    assert_eq!(suspended(&chain), [1, 2, 3]);

    let until = chain.in_seconds(30);
    let parties = [(0, -5), (1, 5)].map(|(id, net)| Party { account: AccountId(id), net });
    let deal = Deal { nonce: [0; 16], until, parties: parties.into() };
    let stopped = [
        transfer(1, 0, 5).into(),
        hold(1, 0, 5, until),
        accept_its,
        reject,
        accept,
        join(&deal, 0),
        cancel(&deal, 1),
    ];
    assert_eq!(stopped.clone().map(|line| chain.run(line)), [Paused; 7]);
    chain.wait(EPOCH_SPAN_MIN);
    let jobs = (0..).zip(stopped).map(|(job, line)| named(chain.lines(&[line]), &format!("job {job}"), 0, 0));
    let jobs = Vec::from_iter(jobs);
    assert_eq!(chain.settle(&jobs).fates, [Fate::Paused; 7]);
    assert_eq!([transfer(0, 1, 5).into(), hold(0, 1, 5, until)].map(|line| chain.run(line)), [Settled, Held]);

    assert_eq!(resume(&mut chain, 1), Settled);
    let outcomes = [Settled, Held, Settled, Released, AlreadyRejected, Held, Released];
    assert_eq!(chain.settle(&jobs).outcomes, outcomes, "no name was used up");
    assert_eq!((suspended(&chain), chain.run(transfer(2, 0, 5).into())), (vec![2, 3], Paused));
}

/// The key may be one that a lost block has replaced.
#[test]
fn a_suspended_accounts_key_can_neither_claim_a_name_nor_spend_one_on_an_order() {
    let mut chain = Chain::new(4);
    lose(&mut chain, Undone::default());
    let claim = named(chain.pay(1, 1, 0), &claim_label("rent", 0), 0, 0);
    assert!(claim.content.is_claim());
    let orders = [AccountOrder::RaiseFence { number: 1 }, AccountOrder::ResumeCurrency].map(|order| {
        let action = Action::Account { account: AccountId(1), order };
        named(chain.submission(claim.key, action), "rent", 0, 0)
    });
    assert_eq!([claim, orders[0].clone(), orders[1].clone()].map(|its| chain.fate(&its)), [Fate::Paused; 3]);
    assert_eq!(chain.account_order(1, AccountOrder::RaiseFence { number: 1 }), Settled);
    assert_eq!(resume(&mut chain, 1), Settled);
    let rent = named(chain.pay(1, 0, 5), "rent", 0, 0);
    assert_eq!(chain.outcome(&rent), Settled);
}

#[test]
fn an_order_to_resume_does_not_outlast_the_next_rollback() {
    let mut chain = Chain::new(4);
    lose(&mut chain, Undone::default());
    let order = chain.order(1, MemberOrder::RESUME);
    chain.resume_members();
    lose(&mut chain, Undone::default());
    assert_eq!((chain.fate(&order), suspended(&chain)), (Fate::OtherGeneration, vec![0, 1, 2, 3]));
}

fn after_a_rollback_in_version_4() -> Chain {
    let mut chain = Chain::of(Genesis { version: 4, ..genesis(4) });
    lose(&mut chain, Undone::default());
    assert_eq!((resume(&mut chain, 0), chain.run(transfer(1, 0, 5).into())), (UnknownAccount, Settled));
    chain
}

pub fn make_activation_due(chain: &mut Chain) {
    let activation = Activation { number: 0, version: FormatVersion::V5, threshold: Some(Threshold::Most) };
    assert_eq!(chain.obey(0, MemberOrder::Activate(chain.approved(activation, 3))), Settled);
    for (validator, member) in (0..).map(ValidatorId).zip(chain.genesis.members.clone()) {
        let ready =
            chain.submission(member.validator_key, Action::Upgrade { validator, version: FormatVersion::V5 });
        assert_eq!(chain.outcome(&ready), Settled);
    }
}

fn next_version(chain: &Chain) -> FormatVersion {
    chain.ledger.certified().next_epoch.as_ref().unwrap().version
}

#[test]
fn the_activation_suspends_nobody_for_an_earlier_rollback_and_a_new_rollback_everybody() {
    let mut chain = after_a_rollback_in_version_4();
    make_activation_due(&mut chain);
    chain.wait(EPOCH_SPAN_MIN);
    chain.settle(&[]);
    assert_eq!((next_version(&chain), suspended(&chain)), (FormatVersion::V5, vec![]));
    assert_eq!(chain.run(transfer(1, 0, 5).into()), Settled);
    lose(&mut chain, Undone::default());
    assert_eq!((chain.run(transfer(1, 0, 5).into()), suspended(&chain)), (Paused, vec![0, 1, 2, 3]));
}

#[test]
fn a_rollback_of_version_5_suspends_everybody_in_a_backup_of_version_4() {
    let mut chain = after_a_rollback_in_version_4();
    lose(&mut chain, Undone { version: Some(FormatVersion::V5), ..Undone::default() });
    restart(&mut chain);
    assert_eq!((chain.run(transfer(1, 0, 5).into()), suspended(&chain)), (Paused, vec![0, 1, 2, 3]));
}

/// Release 0.8.0 makes that block too.
#[test]
fn a_rollback_of_version_4_suspends_nobody_although_its_block_activates_version_5() {
    let mut chain = after_a_rollback_in_version_4();
    make_activation_due(&mut chain);
    lose(&mut chain, Undone::default());
    assert_eq!((next_version(&chain), suspended(&chain)), (FormatVersion::V5, vec![]));
}

#[test]
fn an_issuer_waits_for_a_quorum_so_its_own_member_cannot_bring_it_back() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    lose(&mut chain, Undone::default());
    let issued = issue(&mut chain, "more", 0);
    for member in 0..3 {
        let resumed = chain.account_order(0, AccountOrder::ResumeCurrency);
        assert_eq!((chain.fate(&issued), resumed), (Fate::Paused, Paused));
        assert_eq!(resume(&mut chain, member), Settled);
    }
    assert_eq!(
        (chain.outcome(&issued), chain.account_order(0, AccountOrder::ResumeCurrency)),
        (Settled, Settled)
    );
}

#[test]
fn a_rollback_takes_the_currency_from_a_replaced_issuer_and_remembers_its_names() {
    let mut chain = Chain::of(genesis_with_currencies(8));
    let first = issue(&mut chain, "monday", 0);
    assert_eq!(chain.outcome(&first), Settled);
    let orders =
        vec![(ValidatorId(0), StandingOrder::Dismiss { currency: CurrencyId(0), successor: AccountId(8) })];
    let salvage = Salvage { orders, ..Salvage::default() };
    let undone = Undone { next_account: 9, version: Some(FormatVersion::V5), salvage, ..Undone::default() };
    for undone in [undone.clone(), Undone::default()] {
        lose(&mut chain, undone);
        restart(&mut chain);
        chain.resume_members();
        assert!(matches!(chain.currencies()[0], Currency { issuer: None, paused: true, .. }));
    }
    let second = issue(&mut chain, "tuesday", 0);
    assert_eq!(
        (chain.outcome(&second), chain.account_order(0, AccountOrder::ResumeCurrency)),
        (NotIssuer, NotIssuer)
    );

    assert_eq!(set_currency(&mut chain, 0, "EUR", 2), Opened(AccountId(9)));
    let again = issue(&mut chain, "monday", 9);
    assert_eq!(chain.fate(&again), Fate::Overtaken);
    lose(&mut chain, undone.clone());
    assert_eq!(chain.currencies()[0].issuer, Some(AccountId(9)), "a later issuer stays");

    let of_version_4 = Undone { version: Some(FormatVersion::V4), ..undone };
    assert!(borsh::from_slice::<Undone>(&encode(&of_version_4)).is_err(), "0.8.0 could not apply it");
}
