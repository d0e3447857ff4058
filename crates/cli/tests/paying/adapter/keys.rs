//! What an adapter says of an idempotency key that is old, shared, used by hand, or given up by its caller.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::json;

use super::history::hurry;
use super::json::order;
use super::service::Adapter;
use super::{eventually, start_adapter, start_net};
use crate::calendar::{Calendar, DAY, OPENING};
use crate::fixture::{Net, signal};

const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";

#[test]
fn a_long_hold_keeps_its_key_and_its_end_after_a_lost_index() {
    let mut calendar = Calendar::start(None);
    let start = |calendar: &Calendar, dir: &str| {
        Adapter::start(calendar.command(&format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0")))
    };
    let hold = |days: u64| json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX", "hold_seconds": days * DAY.as_secs()});
    let first = start(&calendar, "first");
    let placed =
        [("open", 30), ("ended", 13)].map(|(key, days)| first.pay(key, &hold(days)).json(200)["hold"].take());
    drop(first);
    for days in [7, 7] {
        calendar.pass(days * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    let second = start(&calendar, "second");
    assert_eq!(second.pay("open", &hold(30)).json(200)["hold"], placed[0]);
    assert_eq!(second.get("/v1/payments/ended?from=2").json(200)["cause"], "expired");
    assert_eq!(
        second.get(&format!("/v1/holds/{}", placed[1].as_str().unwrap())).json(200)["cause"],
        "expired"
    );
    assert_eq!(second.get("/v1/tags/ended").json(200)["entries"][1]["operation"], "release");
}

#[test]
fn a_look_up_gives_the_named_payers_payment_and_prefers_one_that_has_paid() {
    let net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    let look_up = |query: &str| adapter.get(&format!("/v1/payments/{UETR}{query}"));
    net.folder.run("account freeze 1 --member 1").done();
    adapter.pay(UETR, &order(8, 1, "0.05")).json(422);
    look_up("?from=0").fails(404, "not_found");
    net.folder.run("account unfreeze 1 --member 1").done();
    for payer in [8, 0] {
        net.folder.run(&format!("transfer --from {payer} --to 1 --amount 5 --tag {UETR}")).done();
        for answer in [
            look_up(&format!("?from={payer}")).json(200),
            adapter.pay(UETR, &order(payer, 1, "0.05")).json(200),
        ] {
            assert_eq!(
                json!([answer["from"], answer["status"], answer["repeat"]]),
                json!([payer, "settled", true])
            );
        }
    }
    look_up("").fails(400, "incomplete");
}

#[test]
fn nothing_is_signed_for_a_caller_that_has_hung_up_and_a_cut_off_adapter_is_not_ready() {
    let mut net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    adapter.pay("first", &order(0, 1, "0.01")).json(200);
    signal(&adapter.process, Signal::STOP);
    let stat = format!("/proc/{}/task", adapter.process.id());
    let is_stopped = |task: std::fs::DirEntry| {
        std::fs::read_to_string(task.path().join("stat")).is_ok_and(|it| it.contains(") T "))
    };
    eventually(|| std::fs::read_dir(&stat).unwrap().flatten().all(is_stopped).then_some(()));
    let body = order(0, 1, "0.01").to_string();
    for key in 0..20 {
        let head = "HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length:";
        let request = format!("PUT /v1/payments/{key} {head} {}\r\n\r\n{body}", body.len());
        TcpStream::connect(&adapter.address).unwrap().write_all(request.as_bytes()).unwrap();
    }
    signal(&adapter.process, Signal::CONT);
    adapter.pay("second", &order(0, 1, "0.01")).json(200);
    (0..20).for_each(|key| adapter.get(&format!("/v1/payments/{key}?from=0")).fails(404, "not_found"));

    net.processes.kill_all();
    eventually(|| (adapter.get("/v1/status").status == 503).then_some(()));
}

#[test]
fn a_key_that_paid_nameless_money_is_still_known_once_that_has_a_name() {
    let net = Net::start(1000);
    let adapter = start_adapter(&net.folder, 2, "a");
    let order = json!({"from": 2, "to": 3, "amount": "7", "currency": "XXX"});
    adapter.pay("old", &order).json(200);
    net.folder.run("currency now --code EUR --issuer 0 --existing-money").done();
    eventually(|| (adapter.get("/v1/accounts/2").json(200)["currency"] == "EUR").then_some(()));
    assert_eq!(adapter.pay("old", &order).json(200)["repeat"], true);
    adapter.pay("new", &order).fails(400, "wrong_currency");
}

#[test]
fn a_key_that_was_signed_under_a_fast_clock_is_paid_once_that_is_right() {
    let mut calendar = Calendar::of(start_net());
    calendar.ahead = DAY;
    let (mut command, folder) = (
        calendar.command("adapter --member 0 --dir a --listen 127.0.0.1:0 --timeout 2"),
        &calendar.net.folder,
    );
    command.env("CLOCK_AHEAD_WHILE", folder.path("fast"));
    let adapter = Adapter::start(command);
    let insist = |key| eventually(|| (adapter.pay(key, &order(0, 1, "0.01")).status == 200).then_some(()));
    insist("first");
    folder.write("fast", "");
    adapter.pay("second", &order(0, 1, "0.01")).fails(504, "unknown");
    std::fs::remove_file(folder.path("fast")).unwrap();
    insist("second");
    assert_eq!(folder.run("balance 1").done()["balance"], crate::OPENING + 2);
}

#[test]
fn a_key_from_before_all_that_the_adapter_remembers_is_not_paid_again() {
    let mut calendar = Calendar::start(None);
    let start = |calendar: &Calendar, dir: &str| {
        Adapter::start(
            calendar.command(&format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0 --timeout 100")),
        )
    };
    let order = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX"});
    start(&calendar, "lost").pay("rent", &order).json(200);
    let paid_once = calendar.balance(3);
    for _ in 0..2 {
        calendar.pass(40 * DAY);
        calendar.run("transfer --from 8 --to 9 --amount 1").done();
    }
    start(&calendar, "new").pay("rent", &order);
    assert_eq!(calendar.balance(3), paid_once, "the key has paid twice");
}

#[test]
fn old_keys_get_their_results_whether_the_index_has_dropped_their_lines_or_never_had_them() {
    let mut calendar = Calendar::start(None);
    let start = |calendar: &Calendar, dir: &str| {
        Adapter::start(
            calendar.command(&format!("adapter --member 2 --dir {dir} --listen 127.0.0.1:0 --timeout 100")),
        )
    };
    let order = |amount: &str| json!({"from": 2, "to": 3, "amount": amount, "currency": "XXX"});
    let deposit = json!({"from": 2, "to": 3, "amount": "1", "currency": "XXX", "hold_seconds": 3600});
    let requests = [
        (UETR, order("1"), "settled"),
        ("deposit", deposit, "settled"),
        ("dear", order("99000000"), "rejected"),
    ];
    let first = start(&calendar, "kept");
    let answers = requests.each_ref().map(|(key, order, _)| first.pay(key, order));
    calendar.run(&format!("hold accept {}", answers[1].json(200)["hold"].as_str().unwrap())).done();
    first.get("/v1/payments/deposit").json(200);
    drop(first);
    for _ in 0..2 {
        calendar.pass(40 * DAY);
        calendar.run("transfer --from 6 --to 9 --amount 1").done();
    }
    // This refusal must not hide the payment whose tag it has.
    calendar.run("account freeze 3 --member 3").done();
    assert_eq!(
        calendar.run(&format!("transfer --from 2 --to 3 --amount 1 --tag {UETR}")).json["status"],
        "frozen"
    );
    calendar.run("account unfreeze 3 --member 3").done();
    hurry(&calendar, "kept", 35);

    for dir in ["kept", "new"] {
        let adapter = start(&calendar, dir);
        adapter.pay(dir, &order("100")).json(200);
        adapter.get("/v1/feed?after=0").fails(410, "too_old");
        for (key, request, status) in &requests {
            let found = adapter.get(&format!("/v1/payments/{key}?from=2")).json(200);
            assert_eq!(found["status"], *status, "{key} at {dir}");
            assert_eq!(adapter.pay(key, request).json(if *status == "settled" { 200 } else { 422 }), found);
            adapter.pay(key, &order("7")).fails(409, "conflict");
            adapter.get(&format!("/v1/payments/{key}?from=6")).fails(404, "not_found");
        }
    }
    assert_eq!(calendar.balance(3), OPENING + 202);
}

#[test]
fn an_old_uetr_pays_nothing_more_but_an_old_transaction_id_can_be_used_again() {
    use super::iso_banks::*;
    use super::messages::{expect, send};

    let (mut calendar, mut banks) = (Calendar::start(None), Banks::new());
    banks.directory = banks.directory.replace("EUR", "XXX");
    for (dir, inbox_messages) in [("lost", 2), ("new", 1)] {
        for _ in 0..2 {
            calendar.pass(40 * DAY);
            calendar.run("transfer --from 8 --to 9 --amount 1").done();
        }
        let [a, b] = [0, 1].map(|member| {
            banks.start_by(
                |line| calendar.command(line),
                &calendar.net.folder,
                member,
                &format!("{dir}-{member}"),
            )
        });
        for ids in [uetr(1), element("TxId", "1")] {
            expect(&send(&a, &pacs_009(A, B, &ids).replace("EUR", "XXX")), "<TxSts>ACSC<");
        }
        let enquired = send(&a, &pacs_028(&[&original(&uetr(1)), &agents(A, B)]));
        assert!(!enquired.contains("NOOR"), "{enquired}");
        eventually(|| {
            (inbox(&b, "after=0")["letters"].as_array().unwrap().len() >= inbox_messages).then_some(())
        });
        assert_eq!(inbox(&b, "after=0")["letters"].as_array().unwrap().len(), inbox_messages);
    }
    assert_eq!(calendar.balance(1), OPENING + 3 * 5);
}
