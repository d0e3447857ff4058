//! What each kind of caller may do.

use serde_json::json;

use super::access::bearer;
use super::iso_banks::{A, B, Banks, await_status, pacs_009, uetr};
use super::json::{order, with};
use super::service::Adapter;
use super::{start_adapter, start_net};
use crate::fixture::Folder;
use crate::{OPENING, balance};

/// Each caller has a letter for its name, and its further settings.
fn list(folder: &Folder, dir: &str, callers: &[(&str, &str)]) {
    std::fs::create_dir_all(folder.path(dir)).unwrap();
    let entry = |(name, more): &(&str, &str)| {
        folder.write(&format!("{dir}/{name}.token"), &name.repeat(32));
        format!("[[callers]]\ntoken_file = '{name}.token'\naccounts = 'all'\n{more}\n")
    };
    folder.write(&format!("{dir}/adapter.toml"), &String::from_iter(callers.iter().map(entry)));
}

fn calling<const N: usize>(adapter: &Adapter, names: [&str; N]) -> [super::service::Http; N] {
    names.map(|name| adapter.with("authorization", &bearer(name)))
}

#[test]
fn a_caller_moves_only_what_its_role_and_its_limit_allow_and_still_hears_of_what_was_paid() {
    let (net, banks) = (start_net(), Banks::new());
    let folder = &net.folder;
    let callers = [
        ("f", ""),
        ("l", "amount_max = { EUR = '0.05' }"),
        ("r", "role = 'reader'"),
        ("o", "role = 'operator'"),
    ];
    let with_callers = |line: &str| {
        list(folder, "a", &callers);
        folder.command(line)
    };
    let (adapter, _payee) = (banks.launch(with_callers, folder, 0, "a"), banks.start(folder, 1, "b"));
    let [free, limited, reader, operator] = calling(&adapter, ["f", "l", "r", "o"]);
    await_status(&adapter, 200);

    limited.pay("small", &order(0, 1, "0.05")).json(200);
    limited.pay("large", &order(0, 1, "0.06")).fails(403, "over_limit");
    limited.pay("large", &with(order(0, 1, "0.06"), "hold_seconds", 60)).fails(403, "over_limit");
    limited.pay("dollars", &with(order(4, 5, "0.01"), "currency", "USD")).fails(403, "over_limit");
    free.pay("large", &order(0, 1, "0.06")).json(200);
    assert_eq!(limited.pay("large", &order(0, 1, "0.06")).json(200)["repeat"], true);

    let held = free.pay("held", &with(order(0, 8, "0.01"), "hold_seconds", 600)).json(200);
    let hold = format!("/v1/holds/{}", held["hold"].as_str().unwrap());
    for caller in [&reader, &operator] {
        caller.pay("new", &order(0, 1, "0.01")).fails(403, "forbidden");
        caller.put(&format!("{hold}/accept"), &json!({})).fails(403, "forbidden");
        caller.put(&format!("{hold}/reject"), &json!({ "reason": "AC04" })).fails(403, "forbidden");
        assert_eq!(caller.get(&hold).json(200)["status"], "held");
    }
    [&free, &reader]
        .iter()
        .for_each(|caller| caller.put("/v1/promotion", &json!({})).fails(403, "forbidden"));
    assert_eq!(operator.put("/v1/promotion", &json!({})).json(200)["repeat"], true);
    assert_eq!(balance(folder, 1), OPENING + 11);

    let message = pacs_009(A, B, &uetr(1));
    for (caller, answer) in
        [(&limited, "AM02"), (&reader, "AG01"), (&free, "ACSC"), (&limited, "ACSC"), (&reader, "ACSC")]
    {
        let reply = caller.call("POST", "/v1/iso20022/messages", message.as_bytes()).unwrap();
        assert!(reply.body.contains(answer), "{answer}: {}", reply.body);
    }
}

#[test]
fn settings_that_would_limit_nothing_are_refused() {
    let net = start_net();
    for (more, words) in [
        ("role = 'local'", "unknown variant"),
        ("amount_max = { eur = '1' }", "write the amount_max"),
        ("amount_max = { EUR = '-1' }", "write the amount_max"),
        ("role = 'issuer'\namount_max = { EUR = '1' }", "only the role `payer`"),
        ("name = 'a\"b'", "must be a word"),
        ("[[floors]]\naccount = 0\namount = '1,5'", "the floor of account 0"),
    ] {
        list(&net.folder, "a", &[("x", more)]);
        net.folder.run("adapter --member 0 --dir a --listen 127.0.0.1:0").fails(2, words);
    }
}

#[test]
fn an_issuer_issues_and_redeems_once_under_the_names_of_the_commands() {
    let net = start_net();
    let folder = &net.folder;
    let listed = folder.run("currency list").done();
    let account = listed["currencies"][0]["issuer"].as_u64().unwrap() as u32;
    list(folder, "a", &[("i", "role = 'issuer'"), ("p", "")]);
    let adapter = start_adapter(folder, account as u16 % 4, "a");
    let ([issuer, payer], before) = (calling(&adapter, ["i", "p"]), balance(folder, account));
    let redemption = |amount: &str| json!({ "issuer": account, "amount": amount, "currency": "EUR" });
    let issue = |amount| with(redemption(amount), "to", 9);

    payer.put("/v1/issues/monday", &issue("5.00")).fails(403, "forbidden");
    assert_eq!(
        [(); 2].map(|()| issuer.put("/v1/issues/monday", &issue("5.00")).json(200)["repeat"].clone()),
        [false, true]
    );
    issuer.put("/v1/issues/monday", &issue("6.00")).fails(409, "conflict");
    assert_eq!(folder.run("issue --to 9 --amount 500 --name monday").done()["repeat"], true);
    assert_eq!(balance(folder, 9), OPENING + 500);

    issuer.put("/v1/issues/tuesday", &redemption("1.00")).fails(400, "malformed");
    issuer.put("/v1/redemptions/tuesday", &issue("1.00")).fails(400, "malformed");
    issuer.put("/v1/issues/tuesday%20", &issue("1.00")).fails(400, "malformed");
    let astray = with(redemption("1.00"), "to", 5);
    assert_eq!(issuer.put("/v1/issues/astray", &astray).json(422)["cause"], "wrong_currency");
    assert_eq!(
        issuer.put("/v1/redemptions/much", &redemption("99999999999.00")).json(422)["cause"],
        "insufficient_funds"
    );
    (0..2).for_each(|_| _ = issuer.put("/v1/redemptions/tuesday", &redemption("0.01")).json(200));
    assert_eq!(balance(folder, account), before - 1);
}
