//! Every JSON route, between the adapters of two banks.

use serde_json::{Value, json};

use super::service::Http;
use super::{start_adapter, start_net};
use crate::fixture::Folder;
use crate::{OPENING, balance};

pub fn order(from: u32, to: u32, amount: &str) -> Value {
    json!({"from": from, "to": to, "amount": amount, "currency": "EUR"})
}

pub fn with(mut order: Value, field: &str, value: impl Into<Value>) -> Value {
    order[field] = value.into();
    order
}

#[test]
fn two_banks_pay_hold_return_and_keep_their_books() {
    let net = start_net();
    let (a, b) = (start_adapter(&net.folder, 0, "a"), start_adapter(&net.folder, 1, "b"));
    a_key_pays_once(&a, &net.folder);
    bad_orders_pay_nothing(&a, &net.folder);
    holds_end_once(&a, &b);
    returns_stay_within_the_original(&b);
    receipts_show_one_line_each(&a, &net.folder);
    the_books_agree(&a, &b);
}

fn a_key_pays_once(a: &Http, folder: &Folder) {
    let first = a.pay("invoice-17", &order(0, 1, "10.50")).json(200);
    assert!(first["status"] == "settled" && first["repeat"] == false, "{first}");
    let repeat = with(first, "repeat", true);
    assert_eq!(a.pay("invoice-17", &order(0, 1, "10.5")).json(200), repeat);
    assert_eq!(a.get("/v1/payments/invoice-17").json(200), repeat);
    for other in [order(0, 1, "10.51"), order(8, 1, "10.50"), with(order(0, 1, "10.50"), "hold_seconds", 9)] {
        a.pay("invoice-17", &other).fails(409, "conflict");
    }
    a.get("/v1/payments/invoice-18?from=0").fails(404, "not_found");
    assert_eq!(balance(folder, 1), OPENING + 1050);
    for (to, amount, cause) in
        [(1, "99999", "insufficient_funds"), (77, "1", "unknown_account"), (5, "1", "wrong_currency")]
    {
        for repeat in [false, true] {
            let refused = a.pay(cause, &order(16, to, amount)).json(422);
            assert!(
                refused["status"] == "rejected" && refused["cause"] == cause && refused["repeat"] == repeat
            );
        }
    }
}

fn bad_orders_pay_nothing(a: &Http, folder: &Folder) {
    let cases = [
        ("amount", json!("1.005"), 400, "too_many_decimals"),
        ("amount", json!("-1"), 400, "bad_amount"),
        ("amount", json!("0.00"), 400, "zero_amount"),
        ("amount", json!(1.5), 400, "malformed"),
        ("currency", json!("USD"), 400, "wrong_currency"),
        ("reference", json!("é".repeat(18)), 400, "malformed"),
        ("reference", json!("x".repeat(17_000)), 413, "too_large"),
        ("hold_second", json!(5), 400, "malformed"),
        ("from", json!(1), 403, "forbidden"),
        ("from", json!(400), 403, "forbidden"),
    ];
    for (field, value, status, error) in cases {
        a.pay("bad", &with(order(8, 2, "1"), field, value)).fails(status, error);
    }
    assert_eq!(balance(folder, 2), OPENING);
    assert_eq!(a.pay("bad", &order(8, 2, "1")).json(200)["repeat"], false);
}

fn holds_end_once(a: &Http, b: &Http) {
    let place = |key, seconds: u32| a.pay(key, &with(order(0, 1, "9"), "hold_seconds", seconds));
    let path =
        |key, seconds| format!("/v1/holds/{}", place(key, seconds).json(200)["hold"].as_str().unwrap());
    let (accepted, rejected) = (path("goods", 600), path("unwanted", 600));
    assert_eq!(a.get("/v1/accounts/0").json(200)["held"], "18.00");
    assert_eq!(b.get(&accepted).json(200)["status"], "held");
    a.put(&format!("{accepted}/accept"), &json!({})).fails(403, "forbidden");
    b.put(&format!("{accepted}/accept"), &json!({"amount": "9.01"})).fails(409, "exceeds_original");
    for repeat in [false, true] {
        assert_eq!(b.put(&format!("{accepted}/accept"), &json!({"amount": "7"})).json(200)["repeat"], repeat);
        assert_eq!(
            b.put(&format!("{rejected}/reject"), &json!({"reason": "AC04"})).json(200)["repeat"],
            repeat
        );
    }
    assert_eq!(b.put(&format!("{rejected}/accept"), &json!({})).json(422)["status"], "rejected");
    assert_eq!(place("goods", 600).json(200)["settled_amount"], "7.00");
    assert_eq!(place("unwanted", 600).json(422)["reason"], "AC04");

    let forgotten = path("forgotten", 3);
    while b.get(&forgotten).json(200)["status"] == "held" {
        a.get("/v1/feed?after=now&wait=1").json(200);
    }
    assert_eq!(b.put(&format!("{forgotten}/accept"), &json!({})).json(422)["cause"], "expired");
    assert_eq!(a.get("/v1/payments/forgotten").json(200)["cause"], "expired");
}

fn returns_stay_within_the_original(b: &Http) {
    let back = |amount, original: &str| with(order(1, 0, amount), "returns", original);
    let replies = std::thread::scope(|scope| {
        let send = |key| scope.spawn(move || b.pay(key, &back("3", "goods")));
        ["r1", "r2", "r3", "r4"].map(send).map(|sent| sent.join().unwrap())
    });
    let counts = [200, 409].map(|status| replies.iter().filter(|its| its.status == status).count());
    assert_eq!(counts, [2, 2], "{:?}", replies.map(|its| its.body));
    for repeat in [false, true] {
        assert_eq!(b.pay("rest", &back("1", "goods")).json(200)["repeat"], repeat);
    }
    b.pay("rest", &back("1", "invoice-17")).fails(409, "conflict");
    b.pay("more", &back("0.01", "goods")).fails(409, "exceeds_original");
    b.pay("more", &back("1", "unwanted")).fails(404, "not_found");
    b.pay("more", &with(back("1", "invoice-17"), "to", 2)).fails(404, "not_found");
}

/// Payments that are sent together share submissions.
fn receipts_show_one_line_each(a: &Http, folder: &Folder) {
    let paid: Vec<_> = std::thread::scope(|scope| {
        let pay = |nth| {
            a.pay(&format!("wage-{nth}"), &with(order(24, 3, "1"), "reference", format!("wage-{nth}.")))
        };
        let sent = Vec::from_iter((0..12).map(|nth| scope.spawn(move || pay(nth).json(200))));
        sent.into_iter().map(|sent| sent.join().unwrap()).collect()
    });
    for payment in paid {
        let receipt = a.get(&format!("/v1/receipts/{}/{}", payment["height"], payment["index"])).body;
        assert_eq!(receipt.matches(&hex::encode("wage-")).count(), 1);
        folder.write("receipt.json", &receipt);
        let checked = folder.run("verify --genesis genesis.json receipt.json").done();
        assert!(checked.to_string().contains(payment["reference"].as_str().unwrap()));
    }
    let foreign = folder.run("transfer --from 2 --to 3 --amount 1").done();
    a.get(&format!("/v1/receipts/{}/{}", foreign["height"], foreign["index"])).fails(404, "not_found");
}

fn the_books_agree(a: &Http, b: &Http) {
    let kinds = |entries: &[Value]| {
        Vec::from_iter(entries.iter().map(|entry| entry["kind"].as_str().unwrap())).join(" ")
    };
    let tagged = b.get("/v1/tags/goods").json(200);
    assert_eq!(kinds(tagged["entries"].as_array().unwrap()), "notice credit debit debit debit");

    let (mut cursor, statement) =
        ("0".to_string(), a.get("/v1/accounts/0/statement?since=2020-01-01").json(200));
    let followed = Vec::from_iter(a.follow(&mut cursor).into_iter().filter(|entry| entry["account"] == 0));
    assert_eq!(kinds(&followed), "debit held held debit released held released credit credit credit");
    assert_eq!(statement["entries"], json!(followed));
    assert!(statement["opening"]["balance"] == "10000.00" && statement["closing"]["balance"] == "9989.50");

    let awaited = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| a.get(&format!("/v1/feed?after={cursor}&wait=60")).json(200));
        b.pay("late", &order(1, 8, "2")).json(200);
        waiting.join().unwrap()
    });
    assert_eq!(kinds(awaited["entries"].as_array().unwrap()), "credit");
    a.get(&format!("/v1/feed?after=1-{}", "0".repeat(64))).fails(400, "malformed");
}

#[test]
fn no_route_ignores_a_parameter() {
    let net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    adapter.pay("order?hold_seconds=60", &order(0, 1, "5.00")).fails(400, "malformed");
    adapter.pay("order?from=0", &order(0, 1, "5.00")).fails(400, "malformed");
    adapter.get("/v1/payments/order?from=0").fails(404, "not_found");
    let description = adapter.get("/openapi.json").json(200);
    for (path, methods) in description["paths"].as_object().unwrap() {
        let path = Vec::from_iter(path.split('/').map(|part| if part.starts_with('{') { "0" } else { part }));
        for (method, route) in methods.as_object().unwrap() {
            let refuses = |query: &str, body: &str, fault: &str| {
                let reply =
                    adapter.call(&method.to_uppercase(), &(path.join("/") + query), body.as_bytes()).unwrap();
                assert!(reply.status == 400 && reply.body.contains(fault), "{method} {path:?}: {reply:?}");
            };
            refuses("?colour=red", "", "unknown parameter `colour`");
            if route["requestBody"].is_null() {
                refuses("", r#"{"colour": "red"}"#, "takes no body");
            } else if route["requestBody"]["content"]["application/json"].is_object() {
                refuses("", r#"{"colour": "red"}"#, "unknown field `colour`");
            }
        }
    }
}

#[test]
fn an_adapter_does_not_start_in_a_time_zone_that_it_cannot_find() {
    let net = start_net();
    let start = |zone: &str| {
        let mut command = net.folder.command("adapter --member 0 --dir a --listen 127.0.0.1:0");
        command.env("TZ", zone);
        super::service::Adapter::try_start(command).map(drop)
    };
    assert!(start("Asia/Atlantis").unwrap_err().to_string().contains("time zone Asia/Atlantis"));
    assert_eq!(["", "UTC", "JST-9"].map(start), [Ok(()), Ok(()), Ok(())]);
}
