//! What an adapter has called unpaid stays so after a rollback.

use serde_json::json;
use switchyard_harness::testnet::Spec;
use switchyard_types::FaultModel;

use crate::adapter::iso_banks::*;
use crate::adapter::messages::{expect, rejected, send};
use crate::adapter::service::Adapter;
use crate::fixture::Net;
use crate::given_up::{ALL, Doomed};

fn start(doomed: &Doomed, dir: &str) -> Adapter {
    Adapter::start(
        doomed
            .net
            .folder
            .command(&format!("adapter --member 0 --listen 127.0.0.1:0 --timeout 100 --dir {dir}")),
    )
}

#[test]
fn a_rejected_issue_stays_rejected_and_none_is_made_while_the_gap_is_open() {
    let mut spec = Spec::local(4, 40, "pbft", FaultModel::Byzantine).unwrap();
    (spec.test.opening_balance, spec.currencies) = (1000, vec![("EUR".into(), 2)]);
    let mut net = Net::write(&spec);
    net.start_all();
    let mut doomed = Doomed::of(net);
    let issuer = doomed.run("currency list").done()["currencies"][0]["issuer"].take();
    let order = |amount: &str| json!({"issuer": issuer, "to": 9, "amount": amount, "currency": "EUR"});
    let (adapter, standby) = (start(&doomed, "a"), start(&doomed, "b --standby"));
    doomed.run("account freeze 9 --member 1").done();
    assert_eq!(adapter.put("/v1/issues/first", &order("5.00")).json(422)["cause"], "frozen");
    doomed.run("account unfreeze 9 --member 1").done();
    adapter.put("/v1/issues/second", &order("5.00")).json(200);
    standby.get("/v1/feed").json(200);
    drop((adapter, standby));

    doomed.recover(&ALL);
    doomed.run("account unfreeze 9 --member 1");
    doomed.run("currency resume EUR").done();
    let adapter = start(&doomed, "a");
    adapter.put("/v1/issues/second", &order("5.00")).fails(503, "history_missing");
    adapter.accept_gaps();
    let repeat = adapter.put("/v1/issues/first", &order("5.00")).json(422);
    assert_eq!((&repeat["cause"], &repeat["repeat"]), (&json!("frozen"), &json!(true)));
    adapter.put("/v1/issues/first", &order("6.00")).fails(409, "conflict");
    assert_eq!(adapter.put("/v1/issues/second", &order("5.00")).json(200)["repeat"], false);
    let successor = start(&doomed, "b");
    successor.accept_gaps();
    successor.put("/v1/issues/first", &order("5.00")).json(422);
    assert_eq!(doomed.run("balance 9").done()["balance"], 1500);
}

#[test]
fn a_rejection_that_one_database_has_kept_holds_at_an_adapter_that_has_never_seen_it() {
    let mut doomed = Doomed::start();
    let order = json!({"from": 0, "to": 9, "amount": "100", "currency": "XXX"});
    let first = start(&doomed, "first");
    doomed.run("account freeze 9 --member 1").done();
    first.pay("rejected", &order).json(422);
    drop(first);

    crate::suspension::lose(&mut doomed);
    let first = start(&doomed, "first --standby");
    doomed.net.folder.await_status(|_| first.get("/v1/feed").body.contains("linked_failed"));
    doomed.net.folder.resume_members();
    doomed.run("account unfreeze 9 --member 1");
    let second = start(&doomed, "second");
    second.accept_gaps();
    assert_eq!(second.pay("rejected", &order).json(422)["repeat"], true);
    assert_eq!(first.pay("rejected", &order).json(422)["cause"], "frozen");
    second.pay("replacement", &order).json(200);
    assert_eq!(doomed.run("balance 9").done()["balance"], 1100);
}

/// Gives the payee's adapter, once a rollback has undone its rejection of a pacs.008 and has kept the hold.
fn after_an_undone_rejection() -> (Doomed, Banks, Adapter) {
    let (mut doomed, mut banks) = (Doomed::start(), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let [a, c] = [(0, "a"), (2, "c")].map(|(member, dir)| banks.start(&doomed.net.folder, member, dir));
    let paying = hold(&a, &c, pacs_008(A, C, &uetr(1)).replace("EUR", "XXX"));
    doomed.back_up(&doomed.pay(2)["height"]);
    expect(&send(&c, &pacs_002("RJCT", &[&original(&uetr(1))])), &rejected("MS03"));
    expect(&paying.join().unwrap(), &rejected("MS03"));

    doomed.recover(&ALL);
    (doomed, banks, c)
}

/// A known issue: the hold is open again, and only the database that has seen its rejection refuses to accept it.
#[test]
#[should_panic(expected = "the rejected payment has settled")]
fn known_bug_a_payees_new_database_accepts_a_hold_whose_rejection_was_undone() {
    let (doomed, banks, _) = after_an_undone_rejection();
    let payee = banks.start(&doomed.net.folder, 2, "new");
    let answer = send(&payee, &pacs_002("ACCP", &[&original(&uetr(1))]));
    assert!(!answer.contains("<TxSts>ACSC<"), "the rejected payment has settled");
}

#[test]
fn a_payee_accepts_no_hold_that_it_has_rejected_and_denies_no_payment_while_its_gap_is_open() {
    let (doomed, _banks, c) = after_an_undone_rejection();
    let unknown = original(&uetr(2));
    let questions = [pacs_028(&[&unknown, &agents(A, C)]), pacs_002("ACCP", &[&unknown])];
    c.await_gaps();
    questions.iter().for_each(|question| expect(&send(&c, question), "<AddtlInf>history_missing"));
    c.accept_gaps();
    questions.iter().for_each(|question| expect(&send(&c, question), "<Cd>NOOR<"));
    expect(&send(&c, &pacs_002("ACCP", &[&original(&uetr(1))])), &rejected("MS03"));
    assert_eq!(doomed.run("balance 2").done()["balance"], 1000);
}
