//! A bank pays again after `RJCT`, `NOOR`, 404 or 422, so it hears none of those while its payment may have been made.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;
use switchyard_types::FormatVersion;

use super::iso_banks::*;
use super::json::{order, with};
use super::messages::{SETTLED, expect, send};
use super::service::{Adapter, Http};
use super::{eventually, start_adapter, start_net, start_net_in};
use crate::calendar::{Calendar, DAY};

/// A request whose route has begun to read its body.
struct Arriving(TcpStream, String);

impl Arriving {
    fn at(adapter: &Http, request: &str, kind: &str, body: String) -> Self {
        let mut socket = TcpStream::connect(&adapter.address).unwrap();
        let headers = format!("host: localhost\r\nconnection: close\r\ncontent-type: application/{kind}");
        let length = body.len();
        write!(
            socket,
            "{request} HTTP/1.1\r\n{headers}\r\nexpect: 100-continue\r\ncontent-length: {length}\r\n\r\n"
        )
        .unwrap();
        let mut invitation = [0; 25];
        socket.read_exact(&mut invitation).unwrap();
        assert_eq!(&invitation, b"HTTP/1.1 100 Continue\r\n\r\n");
        Self(socket, body)
    }

    fn finish(mut self) -> String {
        self.0.write_all(self.1.as_bytes()).unwrap();
        std::io::read_to_string(self.0).unwrap()
    }
}

#[test]
fn a_question_waits_for_the_requests_that_are_still_arriving() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, _b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let let_it_answer =
        |round| (0..5).for_each(|key| _ = a.pay(&format!("{round}-{key}"), &order(8, 1, "0.01")).json(200));
    std::thread::scope(|scope| {
        let message = Arriving::at(&a, "POST /v1/iso20022/messages", "xml", pacs_009(A, B, &uetr(1)));
        let enquiry = scope.spawn(|| send(&a, &pacs_028(&[&original(&uetr(1)), &agents(A, B)])));
        let_it_answer(1);
        expect(&message.finish(), "<TxSts>ACSC<");
        expect(&enquiry.join().unwrap(), SETTLED);

        let payment = Arriving::at(&a, "PUT /v1/payments/late", "json", order(0, 1, "1").to_string());
        let question = scope.spawn(|| a.get("/v1/payments/late?from=0"));
        let_it_answer(2);
        assert!(payment.finish().starts_with("HTTP/1.1 200"));
        assert_eq!(question.join().unwrap().json(200)["status"], "settled");
    });
}

#[test]
fn an_adapter_that_has_not_noticed_its_successor_rejects_nothing() {
    let (net, mut banks) = (start_net(), Banks::new());
    let whole = std::mem::take(&mut banks.directory);
    banks.directory = banks.entry(A, 0) + &banks.entry(B, 1);
    let first = banks.start(&net.folder, 0, "first");
    let message = pacs_009(A, C, &uetr(1));
    expect(&send(&first, &message), "RJCT</TxSts><StsRsnInf><Rsn><Cd>RC01<");

    banks.directory = whole;
    let successor = banks.launch(|line| net.folder.command(line), &net.folder, 0, "successor");
    successor.pay("any", &order(0, 1, "1")).json(200);
    expect(&send(&first, &message), "PDNG</TxSts><StsRsnInf><Rsn><Cd>NARR</Cd></Rsn><AddtlInf>superseded");
}

#[test]
fn a_message_that_was_not_read_gives_no_status_of_its_transactions() {
    let (net, banks) = (start_net(), Banks::new());
    let [a, _b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    let message = pacs_009(A, B, &uetr(1));
    expect(&send(&a, &message), "<TxSts>ACSC<");
    let broken = message.replace("</FICdtTrf>", "<CdtTrfTxInf></FICdtTrf>");
    for report in [send(&a.with("content-type", "text/plain"), &message), send(&a, &broken)] {
        expect(&report, "<AddtlInf>This gives no status");
        assert!(!report.contains("Sts>RJCT"), "{report}");
    }
}

/// Release 0.9.0 gives the repeat of such a message `RJCT` as a whole.
#[test]
fn an_incomplete_transaction_lets_no_other_be_paid_while_an_adapter_can_step_back() {
    for (version, new_status) in [(FormatVersion::V5, "RJCT"), (FormatVersion::V6, "ACSC")] {
        let (net, banks) = (start_net_in(version), Banks::new());
        let [a, _b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
        let transaction = |ids: &str| {
            let message = pacs_009(A, B, ids);
            message[message.find("<CdtTrfTxInf>").unwrap()..message.find("</FICdtTrf>").unwrap()].to_string()
        };
        let paid = pacs_009(A, B, &uetr(1));
        expect(&send(&a, &paid), "<TxSts>ACSC<");
        let others = transaction(&uetr(2)) + &transaction("") + "</FICdtTrf>";
        let report = send(&a, &paid.replace("</FICdtTrf>", &others).replace("Txs>1<", "Txs>3<"));
        let statuses = Vec::from_iter(report.split("<TxSts>").skip(1).map(|rest| &rest[..4]));
        assert_eq!(statuses, ["ACSC", new_status, "RJCT"], "{report}");
    }
}

#[test]
fn an_answer_whose_result_is_unknown_is_pending() {
    let (mut net, banks) = (start_net(), Banks::new());
    let [a, b] = [(0, "a"), (1, "b")].map(|(member, dir)| banks.start(&net.folder, member, dir));
    hold(&a, &b, pacs_008(A, B, &uetr(1)));
    drop(b);
    net.processes.kill_all();
    let impatient = |line: &str| net.folder.command(&line.replace("--timeout 100", "--timeout 1"));
    let b = banks.launch(impatient, &net.folder, 1, "b");
    expect(&send(&b, &pacs_002("ACCP", &[&original(&uetr(1))])), "<TxSts>PDNG<");
}

#[test]
fn the_repeat_of_an_issue_or_an_accept_needs_no_key_and_a_new_one_is_not_refused_without_it() {
    let net = start_net();
    let issuer = net.folder.run("currency list").done()["currencies"][0]["issuer"].as_u64().unwrap() as u32;
    let (member, payer) = (issuer as u16 % 4, issuer % 4 + 8);
    let adapter = start_adapter(&net.folder, member, "a");
    let held = with(order(payer, issuer, "3.00"), "hold_seconds", 600);
    let holds = ["old", "new"].map(|key| adapter.pay(key, &held).json(200)["hold"].take());
    let issue = json!({"issuer": issuer, "to": 9, "amount": "5.00", "currency": "EUR"});
    let requests = |name: &str, hold: &serde_json::Value| {
        let accept = format!("/v1/holds/{}/accept", hold.as_str().unwrap());
        [adapter.put(&format!("/v1/issues/{name}"), &issue), adapter.put(&accept, &json!({}))]
    };
    requests("old", &holds[0]).iter().for_each(|reply| assert_eq!(reply.json(200)["repeat"], false));

    let key = net.folder.run("keygen --out next.key").done()["public_key"].take();
    net.folder
        .run(&format!("account rekey {issuer} --member {member} --public-key {}", key.as_str().unwrap()))
        .done();
    requests("old", &holds[0]).iter().for_each(|reply| assert_eq!(reply.json(200)["repeat"], true));
    requests("new", &holds[1]).iter().for_each(|reply| reply.fails(503, "wrong_key"));
}

/// The first bank paid the second 43 days ago, through the folders `a` and `lost`.
fn long_after_a_payment() -> (Calendar, Banks) {
    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    let start = |calendar: &Calendar, member, dir| {
        banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
    };
    {
        let [a, _b] = [(0, "a"), (1, "lost")].map(|(member, dir)| start(&calendar, member, dir));
        expect(&send(&a, &pacs_009(A, B, &uetr(1)).replace("EUR", "XXX")), "<TxSts>ACSC<");
    }
    for days in [1, 1, 30, 10, 1] {
        calendar.pass(days * DAY);
        (0..10).for_each(|_| _ = calendar.run("transfer --from 8 --to 9 --amount 1").done());
    }
    (calendar, banks)
}

fn start_late((calendar, banks): &(Calendar, Banks), member: usize, dir: &str) -> Adapter {
    banks.start_by(|line| calendar.command(line), &calendar.net.folder, member, dir)
}

/// A known issue: a payee's index keeps no trace of what has come before its oldest line.
#[test]
#[should_panic(expected = "the payment is denied")]
fn known_bug_a_payee_gets_noor_for_a_payment_from_before_its_index() {
    let later = long_after_a_payment();
    let answer = send(&start_late(&later, 1, "new"), &pacs_028(&[&original(&uetr(1)), &agents(A, B)]));
    assert!(!answer.contains("<Cd>NOOR<"), "the payment is denied");
}

/// A known issue with the same cause. The payer's adapter still has the payment.
#[test]
#[should_panic(expected = "the recall is refused")]
fn known_bug_a_payees_new_database_refuses_the_recall_of_a_payment_from_before_its_index() {
    let later @ (calendar, banks) = &long_after_a_payment();
    let keeping_longer = |line: &str| {
        calendar.net.folder.write("a/adapter.toml", "keep_days = 60");
        calendar.command(line)
    };
    let _b = start_late(later, 1, "new");
    let a = banks.start_by(keeping_longer, &calendar.net.folder, 0, "a");
    let sample = std::fs::read_to_string("../adapter/samples/camt.056.xml").unwrap();
    let (head, rest) = sample.split_once("<OrgnlUETR>").unwrap();
    let recall = [head, &original(&uetr(1)), rest.split_once("</OrgnlIntrBkSttlmAmt>").unwrap().1].concat();
    let is_tried = |answer: &String| !answer.contains("once the other bank's adapter answers");
    let answer = eventually(|| Some(send(&a, &recall)).filter(is_tried));
    assert!(!answer.contains("It was refused"), "the recall is refused");
    expect(&answer, "<StsCd>COMP<");
}
