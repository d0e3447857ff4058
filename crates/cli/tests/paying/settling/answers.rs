//! What a payee's answer to a hold, or a party's join, is reported as.

use std::time::Duration;

use switchyard_client::{HoldAnswer, now};
use switchyard_types::*;

use super::Banks;
use crate::OPENING;

fn place(banks: &Banks) -> HoldId {
    let line = "hold place --from 1 --to 2 --amount 70 --reference ORDER-1 --expires-in 900 --name goods";
    banks.run(line).done()["hold"].as_str().unwrap().parse().unwrap()
}

fn placing(reference: &str) -> Line {
    Transfer { from: AccountId(1), to: AccountId(2), amount: 70, reference: reference.into() }.into()
}

#[test]
fn a_payers_statement_has_its_own_reference_on_the_debit_of_a_hold() {
    let banks = Banks::start();
    let hold = place(&banks);
    banks.0.folder.with_client(async |client, keys| {
        let answered = client.answer_hold(&*keys, hold, Some(placing("ORDER-2")), HoldAnswer::Accept(None));
        assert_eq!(answered.await.unwrap().outcome, Outcome::UnknownHold);
        let answered = client.answer_hold(&*keys, hold, None, HoldAnswer::Accept(None));
        assert_eq!(answered.await.unwrap().outcome, Outcome::Settled);
    });
    let rows = banks.statement("--account 1")["rows"].take();
    let debit = rows.as_array().unwrap().iter().find(|row| row["kind"] == "debit").unwrap();
    assert_ne!(debit["reference"], "ORDER-2", "the payee has relabelled the debit");
    assert_eq!(debit["reference"], "ORDER-1");
}

/// The first try is held up on its way, so its outcome is unknown when the second is refused.
#[test]
fn a_refused_join_ends_an_earlier_try() {
    let banks = Banks::start();
    let (debtor, debit) = (AccountId(1), OPENING + 1);
    banks.0.folder.with_client(async |client, keys| {
        let net = i128::from(debit);
        let parties = vec![Party { account: debtor, net: -net }, Party { account: AccountId(2), net }];
        let deal = client.make_deal(parties, now() + Duration::from_secs(900)).await.unwrap();
        assert_eq!(client.join_deal(&*keys, &deal, AccountId(2)).await.unwrap().outcome, Outcome::Held);
        let share = Transfer { from: debtor, to: debtor, amount: debit, reference: String::new() };
        let join = Action::Lines(vec![Line::new(Operation::Join(deal.clone().into()), share)]);
        let first = client.sign_with(client.terms(), &*keys, None, join).await.unwrap();
        assert_eq!(
            client.join_deal(&*keys, &deal, debtor).await.unwrap().outcome,
            Outcome::InsufficientFunds
        );
        banks.run("transfer --from 3 --to 1 --amount 1").done();
        client.submit(&first, None).await.ok();
    });
    assert_eq!(banks.money(2), (0, 0), "the deal has settled after its join was refused");
}

/// Another machine of the payee, whose clock is 4 s fast, keeps being refused. Each refusal ends all tries with earlier ids.
#[test]
fn an_accept_outlasts_the_refused_tries_of_a_fast_machine() {
    let banks = Banks::start();
    let hold = place(&banks);
    banks.run("account freeze 1 --member 1").done();
    let outcome = banks.0.folder.with_client(async |client, keys| {
        let action = Action::Lines(vec![HoldAnswer::Accept(None).line(hold, placing("ORDER-1"))]);
        let fast_try = async || {
            let id = SubmissionId::new(now() + Duration::from_secs(4), &rand::random());
            let signed = client.sign_with_id(id, client.terms(), &*keys, None, action.clone()).await.unwrap();
            assert_eq!(client.submit(&signed, None).await.unwrap().outcomes(), [Outcome::Frozen]);
        };
        client.connect().await;
        fast_try().await;
        let keep_trying = async {
            for _ in 0..10 {
                tokio::time::sleep(Duration::from_millis(350)).await;
                fast_try().await;
            }
        };
        tokio::join!(client.answer_hold(&*keys, hold, None, HoldAnswer::Accept(None)), keep_trying).0
    });
    assert_eq!(outcome.unwrap().outcome, Outcome::Frozen);
}
